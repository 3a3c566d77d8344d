package buffer

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
)

const unlimitedCredit = 1 << 30

// fixture is a Buffer with a clock that the test advances.
type fixture struct {
	*Buffer
	t           testing.TB
	now         time.Time
	source      *otlp.Source
	fillerCount uint64
}

func makeOptions(directory string) Options {
	return Options{
		Directory: filepath.Join(directory, "memory"), SpillDirectory: filepath.Join(directory, "disk"),
		SizeBytes: MinSizeBytes, SpillBytes: 64 << 20,
	}
}

func newFixture(t testing.TB, changes ...func(*Options)) *fixture {
	options := makeOptions(t.TempDir())
	for _, change := range changes {
		change(&options)
	}
	f := &fixture{t: t, source: makeSource("checkout")}
	f.openBuffer(options)
	t.Cleanup(func() { _ = f.Close() }) // The test may have closed it.
	return f
}

func (f *fixture) openBuffer(options Options) {
	f.t.Helper()
	opened, err := Open(options)
	require.NoError(f.t, err)
	f.Buffer, f.now = opened, time.Now()
	f.SetTime(f.now)
	f.SetCluster("cluster", 1)
}

// restartBuffer closes the buffer, runs the functions and opens it again.
func (f *fixture) restartBuffer(whileClosed ...func()) {
	f.t.Helper()
	f.SetTime(time.Now()) // An agent sets the time before each write. A test may have run long without doing so.
	require.NoError(f.t, f.Close())
	for _, run := range whileClosed {
		run()
	}
	f.openBuffer(f.options)
}

// AddSpan evicts ahead of the input, as an agent does.
func (f *fixture) AddSpan(source *otlp.Source, id model.TraceID, span []byte, kind model.InputKind) {
	for f.NeedsEviction() && !f.EvictAhead() {
		f.arena.WaitForDisk(time.Minute)
	}
	var fields otlp.SpanFields
	if otlp.ScanSpan(span, &fields) == nil && fields.TraceID == id {
		f.AddScannedSpan(source, span, &fields, kind)
	} else {
		f.Buffer.AddSpan(source, id, span, kind)
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.SetTime(f.now)
}

func requireEqual[T any](t testing.TB, name string, expected, actual T) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

func requireSpans(t testing.TB, expected [][]byte, data []byte) {
	t.Helper()
	if actual := decodeSpans(t, data); !slices.EqualFunc(expected, actual, bytes.Equal) {
		t.Fatalf("expected %d spans, actual %d spans or different content", len(expected), len(actual))
	}
}

func decodeSpans(t testing.TB, data []byte) (spans [][]byte) {
	t.Helper()
	require.NoError(t, new(block.Decoder).ForEachSpan(data, func(_ *otlp.Source, span []byte) error {
		spans = append(spans, slices.Clone(span))
		return nil
	}))
	return spans
}

func makeTraceID(number uint64) (id model.TraceID) {
	binary.LittleEndian.PutUint64(id[:], number*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(id[8:], (number+1)*0xbf58476d1ce4e5b9)
	return id
}

func marshalMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

func makeAttribute(key, value string) *commonpb.KeyValue {
	return &commonpb.KeyValue{Key: key, Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: value}}}
}

func makeSource(service string) *otlp.Source {
	return &otlp.Source{
		Resource: marshalMessage(&tracepb.ResourceSpans{Resource: &resourcepb.Resource{Attributes: []*commonpb.KeyValue{makeAttribute("service.name", service)}}}),
		Scope:    marshalMessage(&tracepb.ScopeSpans{Scope: &commonpb.InstrumentationScope{Name: "test"}}),
	}
}

// makeSpan returns a span whose content depends only on the arguments. Its payload is random unless compressible.
func makeSpan(id model.TraceID, number uint64, payloadBytes int, compressible bool) []byte {
	payload := make([]byte, payloadBytes+8)
	for random, offset := rand.NewPCG(id.Hash(), number), 0; !compressible && offset < payloadBytes; offset += 8 {
		binary.LittleEndian.PutUint64(payload[offset:], random.Uint64())
	}
	value := &commonpb.AnyValue{Value: &commonpb.AnyValue_BytesValue{BytesValue: payload[:payloadBytes]}}
	return marshalMessage(&tracepb.Span{
		TraceId: id[:], SpanId: binary.BigEndian.AppendUint64(nil, number+1), Name: "work",
		Attributes: []*commonpb.KeyValue{{Key: "data", Value: value}},
	})
}

func (f *fixture) startVisit(id model.TraceID, visitID uint64) {
	f.AddEvent(&model.Event{TraceID: id, Kind: model.EventVisitStart, VisitID: visitID, Visit: model.Visit{Flags: model.VisitRoot}})
}

func (f *fixture) endVisit(id model.TraceID, visitID uint64, spanCount, callCount int) {
	f.AddEvent(&model.Event{
		TraceID: id, Kind: model.EventVisitEnd, VisitID: visitID, Visit: model.Visit{Flags: model.VisitRoot},
		SpanCount: uint32(spanCount), CallCount: uint32(callCount),
	})
}

func (f *fixture) addVisitSpans(id model.TraceID, visitID uint64, spans [][]byte) {
	f.startVisit(id, visitID)
	for _, span := range spans {
		f.AddSpan(f.source, id, span, model.InputLibrary)
	}
	f.endVisit(id, visitID, len(spans), 0)
}

// addVisit adds a whole visit with incompressible spans, and returns them.
func (f *fixture) addVisit(id model.TraceID, visitID uint64, spanCount, payloadBytes int) (spans [][]byte) {
	for index := range spanCount {
		spans = append(spans, makeSpan(id, visitID<<32|uint64(index), payloadBytes, false))
	}
	f.addVisitSpans(id, visitID, spans)
	return spans
}

// fillUntil adds other traces until condition holds.
func (f *fixture) fillUntil(payloadBytes int, condition func() bool) {
	for !condition() {
		f.fillerCount++
		f.advanceTime(time.Microsecond)
		f.addVisit(makeTraceID(1<<40+f.fillerCount), 1, 1, payloadBytes)
	}
}

// evictEverything adds other traces until no earlier summary is left.
func (f *fixture) evictEverything() {
	start := f.clock.Now
	f.fillUntil(500, func() bool { return f.ring.GetEvictionTime() > start })
}

func cloneReport(report *model.Report) *model.Report {
	clone := *report
	clone.Visits, clone.Calls, clone.Hints = slices.Clone(report.Visits), slices.Clone(report.Calls), slices.Clone(report.Hints)
	clone.Terms, clone.Data = slices.Clone(report.Terms), slices.Clone(report.Data)
	return &clone
}

func (f *fixture) requestPin(id model.TraceID) *model.Report {
	return cloneReport(f.Pin(&model.PinRequest{TraceID: id, TriggerIndex: 1, Credit: unlimitedCredit}))
}

func (f *fixture) pinTrace(id model.TraceID) *model.Report { return f.pinForTrigger(id, 1) }

// pinForTrigger repeats the request until the pin has copied the whole trace.
func (f *fixture) pinForTrigger(id model.TraceID, triggerIndex uint64) *model.Report {
	for {
		if report := f.Pin(&model.PinRequest{TraceID: id, TriggerIndex: triggerIndex, Credit: unlimitedCredit}); report.TriggerIndex != 0 {
			return cloneReport(report)
		}
		f.arena.WaitForDisk(time.Minute)
	}
}

func (f *fixture) releaseReport(report *model.Report, final bool) {
	f.Release(&model.Release{
		TraceID: report.TraceID, TriggerIndex: report.TriggerIndex, PinID: report.PinID, Version: report.Version,
		Offset: report.EndOffset, Final: final,
	})
}

// collectReports advances the time and returns the reports that are then due.
func (f *fixture) collectReports(after time.Duration) (reports []*model.Report) {
	f.advanceTime(after)
	f.arena.WaitForDisk(time.Minute)
	f.FlushReports(func(report *model.Report) { reports = append(reports, cloneReport(report)) })
	return reports
}

func (f *fixture) requireOneReport(after time.Duration) *model.Report {
	f.t.Helper()
	reports := f.collectReports(after)
	requireEqual(f.t, "report count", 1, len(reports))
	return reports[0]
}

func (f *fixture) requireNoPins() {
	f.t.Helper()
	requireEqual(f.t, "pin count", 0, f.GetStatus().PinCount)
	requireEqual(f.t, "arena bytes in use", 0, f.arena.GetUsedBytes())
}
