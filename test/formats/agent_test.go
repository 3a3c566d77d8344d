// Package formats opens data that earlier releases wrote. Package e2e opens a whole coordinator directory.
package formats

import (
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The pinned traces exceed the arena, and the others exceed the recent log.
const pinnedTraceCount, traceCount, payloadBytes = 130, 330, 8000

// Only buffers from version 2 on have the state of the feed.
const feedPosition = 77

var overwrittenID, watchedID, arrivedID = model.TraceID{1}, model.TraceID{2}, model.TraceID{3}

// buildSpan gives all spans the same random payload, which is incompressible in a pin and small in an archive.
func buildSpan(id model.TraceID, payloadBytes int) []byte {
	payload := make([]byte, payloadBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return otlptest.Marshal(&tracepb.Span{
		TraceId: id[:], SpanId: []byte("12345678"), Name: "work", StartTimeUnixNano: 100, EndTimeUnixNano: 200,
		Attributes: []*commonpb.KeyValue{{Key: "data", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_BytesValue{BytesValue: payload}}}},
	})
}

// buildEvents returns a visit with one call and one span.
func buildEvents(id model.TraceID) []model.Event {
	visit := model.Visit{CallID: 3, Caller: model.HashHostName("caller")}
	return []model.Event{
		{TraceID: id, Kind: model.EventVisitStart, VisitID: 1, Visit: visit},
		{TraceID: id, Kind: model.EventCall, Call: model.Call{ID: 5, Callee: model.HashHostName("callee")}},
		{TraceID: id, Kind: model.EventVisitEnd, VisitID: 1, Visit: visit, SpanCount: 1, CallCount: 1},
	}
}

func openBuffer(t *testing.T, directory string) *buffer.Buffer {
	opened, err := buffer.Open(buffer.Options{
		Directory: directory, SpillDirectory: directory, SizeBytes: 8_000_000, SpillBytes: 1 << 20, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	require.NoError(t, err)
	return opened
}

// writeBuffer gives even traces a span from the Go library, and odd ones a span from OTLP.
func writeBuffer(t *testing.T, directory string) {
	written, now := openBuffer(t, directory), time.Now()
	defer written.Close()
	written.MarkDropped(overwrittenID)
	for number := range model.CallID(400_000) { // One summary that takes all of the pool compresses well in an archive.
		written.AddEvent(&model.Event{TraceID: model.TraceID{4}, Kind: model.EventCall, Call: model.Call{ID: number % 1024}})
	}
	written.SetCluster("cluster", 1)
	keys := model.FeedKeys{}.Append(watchedID.FeedKey()).Append(arrivedID.FeedKey())
	written.HandleFeed(&model.Feed{FeedHeader: model.FeedHeader{To: feedPosition}, Keys: keys}, func(*model.Report) {}, new(model.FeedAck))
	written.MarkDropped(arrivedID)
	for number := 1; number <= traceCount; number++ {
		id, isExact := otlptest.NewTraceID(number), number%2 == 0
		written.SetTime(now.Add(time.Duration(number) * 200 * time.Millisecond)) // Older blocks are compressed.
		written.AddSpan(otlptest.NewSource("checkout"), id, buildSpan(id, payloadBytes), []model.InputKind{model.InputLibrary, model.InputStock}[number%2])
		if isExact {
			for _, event := range buildEvents(id) {
				written.AddEvent(&event)
			}
		}
		if number <= pinnedTraceCount {
			written.Pin(&model.PinRequest{TraceID: id, TriggerIndex: 1})
		}
	}
}

// bindBuffer sets the header fields by which an agent detects a copy or a reboot, and returns the incarnation.
// docs/formats/buffer.md has the offsets.
func bindBuffer(t *testing.T, directory string) uint64 {
	getInode := func(name string) uint64 {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.NotZero(t, info.Size(), name)
		return info.Sys().(*syscall.Stat_t).Ino
	}
	content, err := os.ReadFile(filepath.Join(directory, "buffer"))
	require.NoError(t, err)
	for offset, value := range map[int]uint64{
		16: xxhash.Sum64String(mapped.GetBootID()), 24: getInode("buffer"), 56: uint64(time.Now().Add(time.Hour).UnixMicro()), 64: getInode("pins"),
	} {
		binary.LittleEndian.PutUint64(content[offset:], value)
	}
	identity := slices.Concat(content[:4], []byte{1}, content[5:40]) // The checksum takes the version as 1.
	binary.LittleEndian.PutUint32(content[40:], crc32.Checksum(identity, crc32.MakeTable(crc32.Castagnoli)))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "buffer"), content, 0o600))
	return binary.LittleEndian.Uint64(content[32:])
}

// pinTrace repeats a request until it has an answer, and returns that with its spans.
func pinTrace(t *testing.T, opened *buffer.Buffer, id model.TraceID) (report *model.Report, spans [][]byte) {
	for report == nil || report.Flags&model.ReportAnswer == 0 {
		report = opened.Pin(&model.PinRequest{TraceID: id, TriggerIndex: 1, Credit: 1 << 20})
	}
	require.NoError(t, new(block.Decoder).ForEachSpan(report.Data, func(source *otlp.Source, span []byte) error {
		require.Equal(t, otlptest.NewSource("checkout"), source)
		spans = append(spans, slices.Clone(span))
		return nil
	}))
	return report, spans
}

func TestBufferOfVersion1Opens(t *testing.T) { openAndCheckBuffer(t, "buffer-v1.zip") }

func TestBufferOfVersion2Opens(t *testing.T) {
	opened, ack := openAndCheckBuffer(t, "buffer-v2.zip"), new(model.FeedAck)
	opened.SetCluster("cluster", 1)
	opened.MarkDropped(watchedID)
	opened.HandleFeed(&model.Feed{Keys: model.FeedKeys{}.Append(overwrittenID.FeedKey())}, func(*model.Report) {}, ack)
	opened.FinishAck(func(*model.Report) {}, ack)
	require.EqualValues(t, feedPosition, ack.Position)
	require.Equal(t, []model.TraceID{arrivedID, watchedID}, ack.Matches)
	require.True(t, ack.HasCoverage)
	require.Less(t, opened.GetCoverage().HistoryAge, model.UnlimitedAge, "the history starts after the overwritten trace")
}

// openAndCheckBuffer reads and releases the traces of writeBuffer.
func openAndCheckBuffer(t *testing.T, archiveName string) *buffer.Buffer {
	directory := testutil.ExtractFixture(t, "../../testdata/formats/"+archiveName, writeBuffer)
	incarnation := bindBuffer(t, directory)
	opened := openBuffer(t, directory)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	require.Equal(t, incarnation, opened.Incarnation())
	require.EqualValues(t, pinnedTraceCount, opened.GetStatus().PinCount)
	for number := 1; number <= traceCount; number++ {
		id := otlptest.NewTraceID(number)
		report, actualSpans := pinTrace(t, opened, id)
		require.Equal(t, [][]byte{buildSpan(id, payloadBytes)}, actualSpans, "trace %d", number)
		require.Equal(t, []uint32{1, 0}, []uint32{report.SeenSpanCount, report.EvictedSpanCount}, "trace %d", number)
		require.Equal(t, []uint64{100, 200}, []uint64{report.StartUnixNano, report.EndUnixNano}, "trace %d", number)
		require.True(t, report.Terms.Contains(model.TermService, []byte("checkout")), "trace %d", number)
		require.Zero(t, report.Flags&^(model.ReportHintSpans|model.ReportAnswer), "trace %d", number)
		require.Equal(t, number%2 == 1, report.Flags&model.ReportHintSpans != 0, "trace %d", number)
		if events := buildEvents(id); number%2 == 0 {
			require.Equal(t, []model.Call{events[1].Call}, report.Calls)
			require.Equal(t, []model.Visit{{CallID: 3, Caller: events[0].Visit.Caller}}, report.Visits)
		}
		opened.Release(&model.Release{TraceID: id, TriggerIndex: 1, PinID: report.PinID, Version: report.Version, Offset: report.EndOffset, Final: true})
	}
	return opened
}

// buildQueuedSpans returns a span that fits in one record, and one that needs three fragments.
func buildQueuedSpans() (spans []queuetest.Span) {
	id := otlptest.NewTraceID(1)
	for _, payloadBytes := range []int{10, 11_000} {
		span := buildSpan(id, payloadBytes)
		spans = append(spans, queuetest.Span{Source: otlptest.NewSource("checkout"), TraceID: id, Encoded: slices.Repeat(span, 3)})
	}
	return spans
}

func writeQueue(t *testing.T, directory string) {
	agent, source := queuetest.NewAgent(t, "host"), otlptest.NewSource("checkout")
	agent.Options.Directory = directory
	agent.Start()
	producer := shmqueue.NewClient(shmqueue.ClientOptions{
		SocketPath: agent.Options.SocketPath, Resource: source.Resource, SubqueueCount: 2, MaxBacklogBytes: 1 << 20, OnError: func(error) {},
	})
	require.NoError(t, producer.WaitUntilConnected(t.Context()))
	agent.Stop()
	scope := producer.RegisterScope(source.Scope)
	for _, span := range buildQueuedSpans() {
		producer.WriteSpan(&scope, span.TraceID, span.Encoded)
	}
	for _, event := range buildEvents(otlptest.NewTraceID(1)) {
		producer.WriteEvent(&event)
	}
	require.NoError(t, producer.Close(t.Context()))
}

func TestQueueOfVersion1Opens(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.Directory = testutil.ExtractFixture(t, "../../testdata/formats/queue-v1.zip", writeQueue)
	actual := agent.Start().Drain()
	require.Equal(t, buildQueuedSpans(), actual.Spans)
	require.Equal(t, buildEvents(otlptest.NewTraceID(1)), actual.Events)
}
