// Package receiver implements the OTLP/gRPC and OTLP/HTTP trace endpoints
// (https://opentelemetry.io/docs/specs/otlp/).
//
// Requests are read concurrently within a memory bound, and decoded one at a time in their own memory. Every valid span
// reaches the Sink before the response is sent, even if the rest of its request is malformed. The Sink is told of
// every span that is refused: by trace if it is malformed, and as a loss on the whole host if its request was not read
// to the end. A span that its sender gave no readable trace ID belongs to no trace (journal/otlp-ingest.md).
package receiver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpjson"
)

const (
	// MaxHeaderBytes limits the headers of a request.
	MaxHeaderBytes = 16 << 10
	maxSourceBytes = 256 << 10
	// readTimeout limits the time to receive a request, including admissionTimeout.
	readTimeout = 20 * time.Second
	// inflaterBytes estimates the memory of an inflater.
	inflaterBytes      = 64 << 10
	inflaterInputBytes = 16 << 10
	// minInflaterCount inflaters are exempt from the budget.
	minInflaterCount = 8
)

// Span is a span that passed otlp.ValidateSpan.
type Span struct {
	Data   []byte
	Fields otlp.SpanFields
	Input  model.InputKind // InputPlugin or InputStock.
}

// Sink stores spans. Its methods must be safe for concurrent use and must not keep their arguments. An error says that the
// buffer may lack the input.
type Sink interface {
	// CanHold reports whether a span is small enough to be stored.
	CanHold(source *otlp.Source, span []byte) bool
	// AddSpans stores spans that have one source.
	AddSpans(source *otlp.Source, spans []Span) error
	// AddEvents stores breadcrumbs of an SDK plug-in.
	AddEvents(events []model.Event) error
	// RecordDrop records that an SDK plug-in lost records between `since` ago and now.
	RecordDrop(since time.Duration) error
	// RecordWatermark follows the spans and records of an SDK plug-in's request.
	RecordWatermark(watermark counted.Watermark)
	// MarkDropped records that the trace may lack a span.
	MarkDropped(id model.TraceID) error
	// MarkRefused records that a request with spans of these traces was refused. Its sender may repeat it.
	MarkRefused(ids []model.TraceID) error
	// RecordLoss records that spans of unknown traces were refused just now.
	RecordLoss()
	// FinishRequest follows the last span of a request.
	FinishRequest()
}

// Receiver decodes requests into a Sink.
type Receiver struct {
	sink             Sink
	getKey           func() *breadcrumb.Key
	backlog          *Backlog
	requests         *prometheus.CounterVec
	rejectedSpans    prometheus.Counter
	memory           *requestMemory
	maxJSONSpanBytes int          // It allows for the expansion of base64.
	inflaters        sync.Pool    // Of *inflater.
	inflaterCount    atomic.Int32 // In use.
	searchSlots      *semaphore.Weighted
	searchTimeout    time.Duration

	decodeMutex sync.Mutex
	scanner     otlp.Scanner
	batcher     batcher
	sequences   sequenceTable
	sequenceLog sequenceLog
}

// New returns a Receiver that writes to sink. Its memory limits follow bufferBytes, the size of the agent's buffer.
// getKey returns the key that verifies the breadcrumbs of SDK plug-ins.
func New(sink Sink, getKey func() *breadcrumb.Key, bufferBytes int64, budget *memlimit.Budget, backlog *Backlog, registry prometheus.Registerer) *Receiver {
	factory := promauto.With(registry)
	return &Receiver{
		sink: sink, getKey: getKey, backlog: backlog,
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "retrace_agent_otlp_requests_total", Help: "OTLP requests by result: success, partial, invalid, too_large or busy.",
		}, []string{"result"}),
		rejectedSpans: factory.NewCounter(prometheus.CounterOpts{
			Name: "retrace_agent_otlp_rejected_spans_total", Help: "Malformed spans in OTLP requests.",
		}),
		memory:           newRequestMemory(bufferBytes, budget, backlog),
		maxJSONSpanBytes: memlimit.GetMaxSpanBytes(bufferBytes) * 3 / 2,
		searchSlots:      semaphore.NewWeighted(maxSearchCount),
		searchTimeout:    searchTimeout,
		scanner:          otlp.Scanner{MaxSourceBytes: maxSourceBytes},
		batcher:          batcher{sink: sink},
	}
}

// payload is an unread request body.
type payload struct {
	reader io.Reader
	length int64 // As sent. It is negative if it is unknown.
	// bufferedBytes is the most that the transport holds of the body while it is not read.
	bufferedBytes int
	isGzip        bool
	isJSON        bool
	// setReadDeadline ends a blocked read of reader. It is nil if the transport cannot do that.
	setReadDeadline func(time.Time)
}

type inflater struct {
	gzip.Reader
	input           *bufio.Reader
	source          io.LimitedReader // It only counts: N starts at math.MaxInt64.
	compressedBytes int64            // Negative if it is unknown.
}

// estimateTotalBytes applies the compression ratio so far to compressedBytes. It is not positive if that is unknown.
func (i *inflater) estimateTotalBytes(readBytes int) int64 {
	consumedBytes := math.MaxInt64 - i.source.N - int64(i.input.Buffered())
	return min(i.compressedBytes, MaxRequestBytes) * int64(readBytes) / max(consumedBytes, 1)
}

func (receiver *Receiver) readPayload(ctx context.Context, sent payload, content *body) error {
	readContent := func(source io.Reader, expectedBytes int64, heldBytes int) error {
		err := content.readFrom(ctx, source, expectedBytes, heldBytes)
		if err != nil {
			err = receiver.markRefusedTraces(ctx, sent, content.data, source, err)
		}
		return err
	}
	if !sent.isGzip {
		return readContent(sent.reader, sent.length, sent.bufferedBytes)
	}
	activeCount := receiver.inflaterCount.Add(1)
	defer receiver.inflaterCount.Add(-1)
	pooled, _ := receiver.inflaters.Get().(*inflater)
	if pooled == nil {
		if activeCount > minInflaterCount && !receiver.memory.budget.CanAllocateForClient(inflaterBytes) {
			return errBusy
		}
		pooled = &inflater{input: bufio.NewReaderSize(nil, inflaterInputBytes)}
	}
	defer receiver.inflaters.Put(pooled)
	pooled.source, pooled.compressedBytes = io.LimitedReader{R: sent.reader, N: math.MaxInt64}, sent.length
	defer func() { pooled.source.R = nil }()
	pooled.input.Reset(&pooled.source)
	err := pooled.Reset(pooled.input)
	if err == nil {
		err = readContent(pooled, -1, sent.bufferedBytes+inflaterBytes)
	}
	if err != nil {
		return fmt.Errorf("decompress gzip body: %w", err)
	}
	return nil
}

// exportResponse has the count of rejected spans and the cause of the first.
type exportResponse struct {
	rejectedCount int64
	firstCause    error
}

// toMessage leaves partial_success unset after a full success, as OTLP requires.
func (response exportResponse) toMessage() *collectorpb.ExportTraceServiceResponse {
	message := new(collectorpb.ExportTraceServiceResponse)
	if response.rejectedCount > 0 {
		message.PartialSuccess = &collectorpb.ExportTracePartialSuccess{RejectedSpans: response.rejectedCount, ErrorMessage: formatError(response.firstCause)}
	}
	return message
}

// ingestRequest reads a request, stores its valid spans and reports the others to the sink.
func (receiver *Receiver) ingestRequest(ctx context.Context, sent payload) (exportResponse, error) {
	defer receiver.sink.FinishRequest()
	content := body{memory: receiver.memory, isUnsized: sent.length < 0}
	defer content.release()
	err := receiver.readPayload(ctx, sent, &content)
	defer receiver.backlog.startWait(ctx)()
	receiver.decodeMutex.Lock()
	defer receiver.decodeMutex.Unlock()
	if err == nil {
		err = receiver.storeSpans(content.data, sent.isJSON)
	} else if errors.Is(err, errBusy) || errors.Is(err, errTooLarge) && mayBeOTLP(content.data, sent.isJSON) ||
		receiver.containsSpan(content.data, sent.isJSON) {
		// Input without any span is not a loss, so that stray requests do not make the host's traces incomplete.
		receiver.sink.RecordLoss()
	}
	response, sinkErr := receiver.batcher.finishRequest()
	if sinkErr != nil {
		receiver.sink.RecordLoss()
		err = fmt.Errorf("%w: %w", errNotStored, sinkErr)
	}
	receiver.rejectedSpans.Add(float64(response.rejectedCount))
	switch {
	case err != nil:
		receiver.countFailure(err)
	case response.rejectedCount > 0:
		receiver.requests.WithLabelValues("partial").Inc()
	default:
		receiver.requests.WithLabelValues("success").Inc()
	}
	return response, err
}

func (receiver *Receiver) storeSpans(request []byte, isJSON bool) (err error) {
	if isJSON {
		receiver.memory.budget.PrepareToConvert(min(len(request), receiver.maxJSONSpanBytes) / 2)
		if request, err = otlpjson.ConvertInPlace(request, receiver.maxJSONSpanBytes, receiver.batcher.RejectSpan); err != nil {
			return err
		}
	}
	marker, isCounted, err := counted.FindMarker(request)
	if err != nil {
		receiver.batcher.RejectSpan(model.TraceID{}, err)
	}
	if !isCounted {
		return receiver.scanSpans(request, model.InputStock)
	}
	wasStarted, wasStored := receiver.sequenceLog.findMarker(marker)
	switch {
	case !receiver.sequences.addMarker(marker):
	case wasStored:
		receiver.sink.RecordWatermark(marker.GetWatermark())
	default:
		receiver.sequenceLog.recordStart(marker)
		if wasStarted { // Second copies can make up for a dropped span in the counts.
			receiver.batcher.sinkErr = receiver.sink.RecordDrop(malformedRecordAge)
		}
		key := receiver.getKey()
		receiver.batcher.addRecords(marker.RecordsBeforeSpans(key))
		err = receiver.scanSpans(request, model.InputPlugin)
		receiver.batcher.addRecords(marker.RecordsAfterSpans(key))
		if receiver.batcher.sinkErr != nil {
			receiver.sequences.removeMarker(marker)
			return err
		}
		receiver.sequenceLog.recordStored(marker)
		receiver.sink.RecordWatermark(marker.GetWatermark())
	}
	return err
}

func (receiver *Receiver) scanSpans(request []byte, input model.InputKind) (err error) {
	receiver.batcher.input = input
	defer receiver.batcher.flush()
	if err = receiver.scanner.Scan(request, &receiver.batcher); err != nil {
		// The unreadable part may hold further spans of any trace in the request.
		_ = receiver.scanner.Scan(request, traceVisitor(receiver.batcher.markDropped))
	}
	return err
}

// containsSpan searches the prefix of a request.
func (receiver *Receiver) containsSpan(prefix []byte, isJSON bool) (found bool) {
	if !isJSON {
		_ = receiver.scanner.Scan(prefix, traceVisitor(func(model.TraceID) { found = true })) // A prefix is malformed.
		return found
	}
	for range otlpjson.FindTraceIDs(prefix) {
		return true
	}
	return false
}

// mayBeOTLP reports whether the prefix of a request has the field resource_spans, or is empty because the request got no memory.
// Its first trace ID may follow the prefix.
func mayBeOTLP(prefix []byte, isJSON bool) bool {
	if len(prefix) == 0 {
		return true
	}
	if isJSON {
		return bytes.Contains(prefix, []byte(`"resourceSpans"`)) || bytes.Contains(prefix, []byte(`"resource_spans"`))
	}
	const resourceSpansTag = 0x0a
	return prefix[0] == resourceSpansTag
}

func (receiver *Receiver) countFailure(err error) {
	result := "invalid"
	if errors.Is(err, errTooLarge) {
		result = "too_large"
	} else if isRetryable(err) {
		result = "busy"
	}
	receiver.requests.WithLabelValues(result).Inc()
}

// formatError returns text that a protobuf string can hold. Decoder errors may quote the request.
func formatError(err error) string { return strings.ToValidUTF8(err.Error(), "?") }
