package receiver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/model"
)

// refusalSink records the arguments of MarkRefused.
type refusalSink struct {
	recordingSink
	refusedIDs        []model.TraceID
	expectsStockSpans bool
}

func (sink *refusalSink) ExpectStockSpans() { sink.expectsStockSpans = true }

func (sink *refusalSink) MarkRefused(ids []model.TraceID) error {
	sink.refusedIDs = append(sink.refusedIDs, ids...)
	return nil
}

func (sink *recordingSink) MarkRefused(ids []model.TraceID) error {
	sink.update(func() { sink.IsRefused = sink.IsRefused || len(ids) > 0 })
	return nil
}

func newSmallReceiver(sink Sink) *Receiver {
	return New(sink, getTestKey, 8*bytesize.MB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
}

// encodeTraces returns a request with one span of each of 1,000 traces, in two resources. The name of span 500 has paddingBytes.
func encodeTraces(t *testing.T, paddingBytes int, isJSON bool) (request []byte, ids []model.TraceID) {
	traces := ptrace.NewTraces()
	var spans ptrace.SpanSlice
	for index := range 1000 {
		if index%600 == 0 {
			resource := traces.ResourceSpans().AppendEmpty()
			resource.Resource().Attributes().PutStr("service.name", "16 bytes of text")
			spans = resource.ScopeSpans().AppendEmpty().Spans()
		}
		id, span := model.TraceID{1, byte(index >> 8), byte(index)}, spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID(id))
		span.SetKind(ptrace.SpanKindServer)
		span.SetFlags(1)
		span.Links().AppendEmpty().SetTraceID(pcommon.TraceID{2})
		span.Attributes().PutStr(`"[{\`, `\"]`)
		span.SetStartTimestamp(1)
		if ids = append(ids, id); index == 500 {
			span.SetName(strings.Repeat("x", paddingBytes))
		}
	}
	var marshaler ptrace.Marshaler = new(ptrace.ProtoMarshaler)
	if isJSON {
		marshaler = new(ptrace.JSONMarshaler)
	}
	request, err := marshaler.MarshalTraces(traces)
	require.NoError(t, err)
	return request, ids
}

func TestSinkGetsEveryTraceIDOfARefusedRequest(t *testing.T) {
	for expected, paddingBytes := range map[error]int{errTooLarge: 4_300_000, errBusy: 3_000_000} {
		for _, format := range []payload{{}, {isJSON: true}, {compression: compressionGzip}, {isJSON: true, compression: compressionGzip}} {
			t.Run(fmt.Sprintf("%v is_json=%v compression=%v", expected, format.isJSON, format.compression), func(t *testing.T) {
				sink := new(refusalSink)
				receiver := newSmallReceiver(sink)
				receiver.searchTimeout = readTimeout
				request, ids := encodeTraces(t, paddingBytes, format.isJSON)
				if format.compression == compressionGzip {
					request = compressBody(request)
				}
				if paddingBytes < receiver.memory.maxRequestBytes {
					receiver.memory.maxWaitingBytes = 0
				}
				format.reader, format.length = bytes.NewReader(request), int64(len(request))
				_, err := receiver.ingestRequest(t.Context(), format)
				require.ErrorIs(t, err, expected)
				slices.SortFunc(sink.refusedIDs, func(a, b model.TraceID) int { return bytes.Compare(a[:], b[:]) })
				require.Equal(t, ids, slices.Compact(sink.refusedIDs))
				require.False(t, sink.HostLoss, "the refusal concerns only these traces")
			})
		}
	}
}

func TestRefusedRequestThatIsNotSearchedToItsEndIsALossOfAllTraces(t *testing.T) {
	sink := new(refusalSink)
	receiver := newSmallReceiver(sink)
	require.True(t, receiver.searchSlots.TryAcquire(maxSearchCount))
	request, _ := encodeTraces(t, 4_300_000, false)
	_, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: int64(len(request))})
	require.ErrorIs(t, err, errTooLarge)
	require.True(t, sink.HostLoss)
}

func TestStalledSenderOfAnOversizedRequestGetsItsRefusal(t *testing.T) {
	receiver := newSmallReceiver(new(recordingSink))
	server := httptest.NewServer(receiver)
	defer server.Close()
	request, _ := encodeTraces(t, 4_300_000, false)
	stalledReader, stalledWriter := io.Pipe()
	ctx, cancel := context.WithTimeout(t.Context(), readTimeout*3/4)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = stalledWriter.Close() })
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+exportPath, io.MultiReader(bytes.NewReader(request[:3_000_000]), stalledReader))
	require.NoError(t, err)
	post.Header.Set("Content-Type", contentTypeProtobuf)
	post.ContentLength = int64(len(request))
	response, err := server.Client().Do(post)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
}

func TestOversizedRequestIsNotRetryableWhileMemoryIsShort(t *testing.T) {
	for expected, excessBytes := range map[error]int{errBusy: 0, errTooLarge: 1} {
		receiver := newSmallReceiver(new(refusalSink))
		receiver.searchTimeout, receiver.memory.maxWaitingBytes = readTimeout, 0
		request := compressBody(make([]byte, receiver.memory.maxRequestBytes+excessBytes))
		_, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: int64(len(request)), compression: compressionGzip})
		require.ErrorIs(t, err, expected)
	}
}

func TestOversizedRequestThatGetsNoMemoryIsALoss(t *testing.T) {
	for _, isJSON := range []bool{false, true} {
		sink := new(refusalSink)
		receiver := newSmallReceiver(sink)
		receiver.searchTimeout, receiver.memory.maxWaitingBytes = readTimeout, 0
		require.True(t, receiver.memory.pooledBytes.TryAcquire(minPoolBytes))
		request, ids := encodeTraces(t, 4_300_000, isJSON)
		_, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: int64(len(request)), isJSON: isJSON})
		require.ErrorIs(t, err, errTooLarge)
		require.Subset(t, sink.refusedIDs, ids, "isJSON=%v", isJSON)
	}
}
