// Package receiver implements the OTLP/gRPC and OTLP/HTTP trace endpoints
// (https://opentelemetry.io/docs/specs/otlp/).
//
// Requests are read concurrently within a memory bound, and decoded one at a time in their own memory. Every valid span
// reaches the Sink before the response is sent, even if the rest of its request is malformed. The Sink is told of
// every span that is refused: by trace if its ID could be read, and otherwise as a loss on the whole host.
// A span that its sender gave no readable trace ID belongs to no trace (journal/otlp-ingest.md).
package receiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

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
	// RecordDrop records that records of an SDK plug-in from between `since` ago and now may be missing.
	RecordDrop(since time.Duration) error
	// RecordOverflow is RecordDrop for records that the plug-in has dropped.
	RecordOverflow(since time.Duration) error
	// RecordWatermark follows the spans and records of an SDK plug-in's request.
	RecordWatermark(watermark counted.Watermark)
	// MarkDropped records that the trace may lack a span.
	MarkDropped(id model.TraceID) error
	// MarkRefused records that a request with spans of these traces was refused. Its sender may repeat it. The sink
	// records a loss on the whole host if it cannot keep the IDs.
	MarkRefused(ids []model.TraceID) error
	// RecordLoss records that spans of unknown traces were refused just now.
	RecordLoss()
	// ExpectStockSpans gives the host the export wait of a stock SDK whose spans are refused.
	ExpectStockSpans()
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
	maxJSONSpanBytes int // It allows for the expansion of base64.
	decompressors    *decompressorPool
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
	memory := newRequestMemory(bufferBytes, budget, backlog)
	return &Receiver{
		sink: sink, getKey: getKey, backlog: backlog,
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "retrace_agent_otlp_requests_total", Help: "OTLP requests by result: success, partial, invalid, too_large or busy.",
		}, []string{"result"}),
		rejectedSpans: factory.NewCounter(prometheus.CounterOpts{
			Name: "retrace_agent_otlp_rejected_spans_total", Help: "Malformed spans in OTLP requests.",
		}),
		memory:           memory,
		decompressors:    newDecompressorPool(memory, bufferBytes),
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
	compression   compression
	isJSON        bool
	// setReadDeadline ends a blocked read of reader. It is nil if the transport cannot do that.
	setReadDeadline func(time.Time)
}

// readPayload fills content. After an error, it reports whether the sink has got every trace ID of the request.
func (receiver *Receiver) readPayload(ctx context.Context, sent payload, content *body) (areTracesMarked bool, err error) {
	u := &content.upload
	u.source, sent.reader = sent.reader, u
	if sent.setReadDeadline != nil {
		u.interrupt = func() { sent.setReadDeadline(time.Now()) }
	}
	receiver.memory.uploads.addUpload(u)
	defer receiver.memory.uploads.removeUpload(u)
	source, expectedBytes, heldBytes := sent.reader, sent.length, sent.bufferedBytes
	if sent.compression != compressionNone {
		u.holdsMemory.Store(sent.compression == compressionZstd)
		decompressed, release, err := receiver.decompressors.openContent(ctx, sent)
		defer release()
		if err != nil {
			return false, fmt.Errorf("decompress %s body: %w", sent.compression, err)
		}
		source, expectedBytes, heldBytes = decompressed, -1, heldBytes+gzipDecoderBytes // The budget has a zstd decoder already.
	}
	if err = content.readFrom(ctx, source, expectedBytes, heldBytes); err == nil {
		return false, nil
	}
	areTracesMarked, err = receiver.markRefusedTraces(ctx, sent, content.data, source, err)
	if sent.compression != compressionNone {
		err = fmt.Errorf("decompress %s body: %w", sent.compression, err)
	}
	return areTracesMarked, err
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
	areTracesMarked, err := receiver.readPayload(ctx, sent, &content)
	defer receiver.backlog.startWait(ctx)()
	receiver.decodeMutex.Lock()
	defer receiver.decodeMutex.Unlock()
	if err == nil {
		isForeign := isMislabelled(content.data, sent.isJSON) // The conversion of JSON overwrites the data.
		if err = receiver.storeSpans(content.data, sent.isJSON); isForeign && err != nil {
			receiver.recordUnreadableExport()
		}
	} else {
		receiver.recordUnreadRequest(content.data, sent, areTracesMarked, err)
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

// recordUnreadRequest follows a read that failed with readErr after prefix. Input without any span is not a loss, so that stray
// requests do not make the host's traces incomplete.
func (receiver *Receiver) recordUnreadRequest(prefix []byte, sent payload, areTracesMarked bool, readErr error) {
	// A sender that disconnects before its first byte has sent no export.
	isEmpty := len(prefix) == 0 && sent.compression == compressionNone && !isRetryable(readErr) && !errors.Is(readErr, errTooLarge)
	mayHoldSpans := errors.Is(readErr, errBusy) || mayBeOTLP(prefix, sent.isJSON) || receiver.containsSpan(prefix, sent.isJSON) || isMislabelled(prefix, sent.isJSON)
	if isEmpty || !mayHoldSpans {
		return
	}
	// The next batch will be refused too. A plug-in compresses nothing and stays within the size limit.
	if !isRetryable(readErr) && (sent.compression != compressionNone || errors.Is(readErr, errTooLarge)) {
		receiver.sink.ExpectStockSpans()
	}
	if !areTracesMarked {
		receiver.sink.RecordLoss()
	}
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
