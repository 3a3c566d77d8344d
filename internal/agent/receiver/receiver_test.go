package receiver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/client_golang/prometheus"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"golang.org/x/sync/errgroup"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcgzip "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const exportMethod = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"

// effects is what one request did, as its client and the sink saw it.
type effects struct {
	Code          codes.Code
	RejectedCount int64
	SpanCount     int
	Dropped       []model.TraceID
	HostLoss      bool
	IsRefused     bool // Some trace was marked as refused.
}

type recordingSink struct {
	mutex sync.Mutex
	effects
	calls []string
	spans [][]byte
}

func (sink *recordingSink) update(change func()) effects {
	sink.mutex.Lock()
	defer sink.mutex.Unlock()
	change()
	return sink.effects
}

func (sink *recordingSink) AddSpans(_ *otlp.Source, spans []Span) error {
	sink.update(func() {
		sink.SpanCount += len(spans)
		sink.recordCountedSpans(spans)
	})
	return nil
}

func (sink *recordingSink) MarkDropped(id model.TraceID) error {
	sink.update(func() {
		if !slices.Contains(sink.Dropped, id) {
			sink.Dropped = append(sink.Dropped, id)
		}
	})
	return nil
}

func (sink *recordingSink) RecordLoss() { sink.update(func() { sink.HostLoss = true }) }

func (*recordingSink) CanHold(_ *otlp.Source, span []byte) bool { return len(span) < 1<<20 }

func (*recordingSink) FinishRequest() {}

func (*recordingSink) ExpectStockSpans() {}

func compressBody(body []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(body)
	writer.Close()
	return compressed.Bytes()
}

func postBody(sink Sink, contentType, encoding string, body io.Reader) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, "/v1/traces", body)
	request.Header = http.Header{"Content-Type": {contentType}, "Content-Encoding": {encoding}}
	recorder := httptest.NewRecorder()
	newLargeReceiver(sink).ServeHTTP(recorder, request)
	return recorder
}

// newLargeReceiver searches a refused request to its end, however slow the machine is.
func newLargeReceiver(sink Sink) *Receiver {
	receiver := New(sink, getTestKey, bytesize.GB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	receiver.searchTimeout = time.Hour
	return receiver
}

func exportHTTP(t *testing.T, body []byte, useGzip bool) effects {
	sink, encoding := new(recordingSink), ""
	if useGzip {
		body, encoding = compressBody(body), "gzip"
	}
	recorder := postBody(sink, contentTypeProtobuf, encoding, bytes.NewReader(body))
	var (
		response collectorpb.ExportTraceServiceResponse
		failure  statuspb.Status
		message  proto.Message = &failure
	)
	if recorder.Code == http.StatusOK {
		message = &response
	}
	err := proto.Unmarshal(recorder.Body.Bytes(), message)
	sink.Code, sink.RejectedCount = codes.Code(failure.Code), response.GetPartialSuccess().GetRejectedSpans()
	if expected := map[codes.Code]int{codes.OK: 200, codes.InvalidArgument: 400, codes.ResourceExhausted: 413}[sink.Code]; err != nil || recorder.Code != expected {
		t.Errorf("expected status %d, actual %d and error %v", expected, recorder.Code, err)
	}
	return sink.effects
}

func startGRPC(t *testing.T, sink Sink, authorize func(string, string) error) *grpc.ClientConn {
	return connectToServer(t, newLargeReceiver(sink).NewGRPCServer(authorize))
}

func exportGRPC(t *testing.T, body []byte, useGzip bool) effects {
	var (
		sink     recordingSink
		request  emptypb.Empty
		response collectorpb.ExportTraceServiceResponse
		options  []grpc.CallOption
	)
	if useGzip {
		options = append(options, grpc.UseCompressor(grpcgzip.Name))
	}
	request.ProtoReflect().SetUnknown(body)
	var err error
	// The subtest's cleanup waits for the handler: grpc-go answers an oversized message before the handler sees it.
	t.Run("export", func(t *testing.T) {
		err = startGRPC(t, &sink, func(string, string) error { return nil }).Invoke(t.Context(), exportMethod, &request, &response, options...)
	})
	if response.PartialSuccess != nil && response.PartialSuccess.RejectedSpans == 0 {
		t.Error("a full success sets partial_success")
	}
	return sink.update(func() {
		sink.Code, sink.RejectedCount = status.Code(err), response.GetPartialSuccess().GetRejectedSpans()
	})
}

func TestExport(t *testing.T) {
	valid, other := otlptest.Marshal(otlptest.NewSpan(1, "valid")), otlptest.Marshal(otlptest.NewSpan(2, "other"))
	large := otlptest.NewRequest("service", otlptest.Marshal(otlptest.NewSpan(1, strings.Repeat("x", 16000))))
	pair := otlptest.NewRequest("service", valid, valid)
	for name, test := range map[string]struct {
		body     []byte
		expected effects
	}{
		"valid":         {pair, effects{SpanCount: 2}},
		"empty":         {nil, effects{}},
		"16 MB":         {bytes.Repeat(large, 1050), effects{SpanCount: 1050}},
		"invalid UTF-8": {bytes.Replace(pair, []byte("valid"), []byte("va\xffid"), 1), effects{SpanCount: 2}},
		"malformed span": {
			otlptest.NewRequest("service", valid, other[:len(other)-1], valid),
			effects{RejectedCount: 1, SpanCount: 2, Dropped: []model.TraceID{otlptest.NewTraceID(2)}},
		},
		"span without trace ID": {otlptest.NewRequest("service", other[18:], valid), effects{RejectedCount: 1, SpanCount: 1}},
		"span too large for the buffer": {
			otlptest.NewRequest("service", valid, otlptest.Marshal(otlptest.NewSpan(2, strings.Repeat("x", 1<<20)))),
			effects{RejectedCount: 1, SpanCount: 1, Dropped: []model.TraceID{otlptest.NewTraceID(2)}},
		},
		"resource too large": {
			otlptest.NewRequest(strings.Repeat("x", maxSourceBytes), other),
			effects{RejectedCount: 1, Dropped: []model.TraceID{otlptest.NewTraceID(2)}},
		},
		"trace ID of 8 bytes": {
			otlptest.NewRequest("service", append([]byte{0x0a, 8}, other[10:]...)),
			effects{RejectedCount: 1, Dropped: []model.TraceID{otlptest.NewTraceID(2)}},
		},
		"truncated":                {pair[:len(pair)-1], effects{Code: codes.InvalidArgument, Dropped: []model.TraceID{otlptest.NewTraceID(1)}}},
		"not protobuf":             {[]byte("not protobuf"), effects{Code: codes.InvalidArgument}},
		"spans above the size cap": {bytes.Repeat(large, 2100), effects{Code: codes.ResourceExhausted, IsRefused: true}},
	} {
		for protocol, export := range map[string]func(*testing.T, []byte, bool) effects{"http": exportHTTP, "grpc": exportGRPC} {
			t.Run(name+"/"+protocol, func(t *testing.T) {
				for _, useGzip := range []bool{false, true} {
					if actual := export(t, test.body, useGzip); !reflect.DeepEqual(test.expected, actual) {
						t.Errorf("gzip=%t: expected %+v, actual %+v", useGzip, test.expected, actual)
					}
				}
			})
		}
	}
}

func TestStalledLargeRequestDelaysOnlyLargeRequests(t *testing.T) {
	sink := new(recordingSink)
	receiver := New(sink, getTestKey, 8*bytesize.MB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	small := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, 512)...)
	repeatCount := receiver.memory.maxPooledBytes/len(small) + 2
	large := bytes.Repeat(small, repeatCount)
	exportBody := func(ctx context.Context, reader io.Reader) error {
		_, err := receiver.ingestRequest(ctx, payload{reader: reader, length: -1})
		return err
	}
	reader, writer := io.Pipe()
	stalledResult := make(chan error)
	go func() { stalledResult <- exportBody(t.Context(), reader) }()
	_, _ = writer.Write(large)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := exportBody(ctx, bytes.NewReader(large)); !errors.Is(err, errBusy) || !sink.IsRefused {
		t.Errorf("expected errBusy and a loss, actual %v and %+v", err, sink.effects)
	}
	err := errors.Join(exportBody(t.Context(), bytes.NewReader(small)), writer.Close(), <-stalledResult, exportBody(t.Context(), bytes.NewReader(large)))
	if expected := (2*repeatCount + 1) * 512; err != nil || sink.SpanCount != expected {
		t.Errorf("expected %d spans, actual %d and error %v", expected, sink.SpanCount, err)
	}
	if !receiver.memory.pooledBytes.TryAcquire(minPoolBytes) {
		t.Error("finished requests still hold memory")
	}
}

func TestLargeGzipRequestWaitsWithoutFillingThePool(t *testing.T) {
	receiver := New(new(recordingSink), getTestKey, 64*bytesize.MB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	receiver.memory.mappingSlot.TryAcquire(1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	readSpans := func(spanCount int) (int, error) {
		compressed := compressBody(otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, spanCount)...))
		content := body{memory: receiver.memory}
		defer content.release()
		_, err := receiver.readPayload(ctx, payload{reader: bytes.NewReader(compressed), length: int64(len(compressed)), compression: compressionGzip}, &content)
		return cap(content.data), err
	}
	if heldBytes, err := readSpans(16_000); !errors.Is(err, errBusy) || heldBytes > 4*minBodyBytes {
		t.Errorf("large request: expected errBusy and at most %d bytes, actual %v and %d bytes", 4*minBodyBytes, err, heldBytes)
	}
	if _, err := readSpans(2048); err != nil {
		t.Errorf("request of about 1 MB: expected no wait for mappingSlot, actual %v", err)
	}
}

func TestWaitingRequestsOfUnknownLengthDoNotFillThePool(t *testing.T) {
	const requestCount, spanCount = 8, 6000
	large := compressBody(otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, spanCount)...))
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		sink := new(recordingSink)
		receiver := New(sink, getTestKey, 64*bytesize.MB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
		memory := receiver.memory
		memory.mappingSlot.TryAcquire(1)
		var senders errgroup.Group
		for range requestCount {
			senders.Go(func() error {
				_, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(large), length: -1, compression: compressionGzip})
				return err
			})
		}
		synctest.Wait()
		if maxBytes := int64(minUnsizedBytes + requestCount*minBodyBytes); !memory.pooledBytes.TryAcquire(minPoolBytes - maxBytes) {
			t.Errorf("the waiting requests hold more than %d pooled bytes", maxBytes)
		}
		memory.mappingSlot.Release(1)
		if err := senders.Wait(); err != nil || sink.SpanCount != requestCount*spanCount || memory.waitingBytes.Load() != 0 {
			t.Errorf("expected %d spans and waitingBytes=0, actual %d, %d and error %v", requestCount*spanCount, sink.SpanCount, memory.waitingBytes.Load(), err)
		}
	})
}

func TestExhaustedBudgetRefusesOnlyLargeRequests(t *testing.T) {
	previousLimit := debug.SetMemoryLimit(0)
	defer debug.SetMemoryLimit(previousLimit)
	sink := new(recordingSink)
	receiver := New(sink, getTestKey, 8*bytesize.MB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	usual := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, 512)...)
	if _, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(usual), length: -1}); err != nil || sink.HostLoss {
		t.Errorf("expected success, actual %v and %+v", err, sink.effects)
	}
	if _, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(bytes.Repeat(usual, 8)), length: -1}); !errors.Is(err, errBusy) || !sink.IsRefused {
		t.Errorf("expected errBusy and a loss, actual %v and %+v", err, sink.effects)
	}
}

func TestHTTPContent(t *testing.T) {
	const document = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"00000000000000000000000000000001","spanId":"0000000000000001"}]}]}]}`
	for name, test := range map[string]struct {
		contentType, encoding, body string
		expectedStatus              int
		expectedText                string
		expected                    effects
	}{
		"JSON":            {"application/json; charset=utf-8", "", document, 200, "{}", effects{SpanCount: 1}},
		"compressed JSON": {contentTypeJSON, "GZIP", string(compressBody([]byte(document))), 200, "{", effects{SpanCount: 1}},
		"malformed span":  {contentTypeJSON, "", strings.Replace(document, `"spans":[`, `"spans":[{"traceId":"x"},`, 1), 200, `"rejectedSpans":"1"`, effects{SpanCount: 1}},
		"span too large": {
			contentTypeJSON, "", strings.Replace(document, `"spanId"`, `"name":"`+strings.Repeat("x", 16<<20)+`","spanId"`, 1),
			400, "expected at most", effects{Dropped: []model.TraceID{otlptest.NewTraceID(1)}},
		},
		"truncated JSON": {contentTypeJSON, "", document[:100], 400, "decode OTLP/JSON", effects{Dropped: []model.TraceID{otlptest.NewTraceID(1)}}},
		"empty objects":  {contentTypeJSON, "", `{"resourceSpans":[` + strings.Repeat("{},", 1<<20) + "{}]}", 200, "{", effects{}},
		"inflating body": {contentTypeProtobuf, "gzip", string(compressBody(make([]byte, 2*MaxRequestBytes))), 413, "smaller batches", effects{}},
		"not gzip":       {contentTypeJSON, "gzip", document, 400, "decompress gzip", effects{HostLoss: true}},
		"content type":   {"text/plain", "", document, 415, "Content-Type", effects{HostLoss: true}},
		"encoding":       {contentTypeJSON, "br", document, 415, "Content-Encoding", effects{HostLoss: true}},
		"unknown length": {contentTypeProtobuf, "", strings.Repeat("\x00", MaxRequestBytes+1), 413, "smaller batches", effects{}},
	} {
		sink := new(recordingSink)
		recorder := postBody(sink, test.contentType, test.encoding, io.MultiReader(strings.NewReader(test.body)))
		if recorder.Code != test.expectedStatus || !strings.Contains(recorder.Body.String(), test.expectedText) || !reflect.DeepEqual(test.expected, sink.effects) {
			t.Errorf("%s: status %d, body %q, effects %+v", name, recorder.Code, recorder.Body, sink.effects)
		}
	}
}

func TestGRPCAuthorization(t *testing.T) {
	connection := startGRPC(t, new(recordingSink), func(authorization, _ string) error {
		if authorization != "Bearer valid" {
			return errors.New("invalid token")
		}
		return nil
	})
	for token, expected := range map[string]codes.Code{"valid": codes.OK, "other": codes.Unauthenticated} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
		if actual := status.Code(connection.Invoke(ctx, exportMethod, new(emptypb.Empty), new(emptypb.Empty))); actual != expected {
			t.Errorf("token %s: expected %s, actual %s", token, expected, actual)
		}
	}
}

func TestExportAllocatesNothingPerSpan(t *testing.T) {
	receiver := New(new(recordingSink), getTestKey, bytesize.GB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	body := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, 2000)...)
	exportBody := func() {
		_, _ = receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(body), length: int64(len(body))})
	}
	if allocationCount := testing.AllocsPerRun(5, exportBody); allocationCount > 10 {
		t.Errorf("a request with 2000 spans made %v allocations", allocationCount)
	}
}

func TestStalledGRPCClientsBlockNoOtherRequest(t *testing.T) {
	started := make(chan struct{}, maxStreamsPerConnection)
	connection := startGRPC(t, new(recordingSink), func(string, string) error { started <- struct{}{}; return nil })
	for range maxStreamsPerConnection - 1 {
		if _, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, exportMethod); err != nil {
			t.Fatal(err)
		}
		<-started
	}
	if err := connection.Invoke(t.Context(), exportMethod, new(emptypb.Empty), new(emptypb.Empty)); err != nil {
		t.Error(err)
	}
}
