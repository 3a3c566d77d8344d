// Package receiver implements the OTLP/gRPC and OTLP/HTTP trace endpoints
// (https://opentelemetry.io/docs/specs/otlp/).
//
// Requests are read concurrently and decoded one at a time, so at most one decompressed body exists. Every valid span
// reaches the Sink before the response is sent, even if the rest of its request is malformed. The Sink is told of
// every span that is refused: by trace where the trace ID is readable, and otherwise as a loss on the whole host.
package receiver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpjson"
)

// MaxRequestBytes limits a request, before and after decompression.
const MaxRequestBytes = 32 << 20

const (
	// admissionTimeout limits the wait for the memory that other requests hold.
	admissionTimeout = 5 * time.Second
	// prefixBytes is the part of a refused request that is searched for spans.
	prefixBytes = 64 << 10
	// maxJSONBraces limits the memory of the JSON decoder, which allocates up to 300 bytes for an empty object.
	maxJSONBraces = 1 << 20
)

var (
	errTooLarge = fmt.Errorf("request exceeds %d bytes after decompression, or %d JSON objects: send smaller batches", MaxRequestBytes, maxJSONBraces)
	errBusy     = errors.New("too many requests are in progress: retry later")
)

// Span is a span that passed otlp.ValidateSpan.
type Span struct {
	Data   []byte
	Fields otlp.SpanFields
}

// Sink stores spans. Its methods must be safe for concurrent use and must not keep their arguments.
type Sink interface {
	// AddSpans stores spans that have one source.
	AddSpans(source *otlp.Source, spans []Span)
	// MarkDropped records that the trace may lack a span.
	MarkDropped(id model.TraceID)
	// RecordLoss records that spans of unknown traces were refused just now.
	RecordLoss()
	// FinishRequest follows the last span of a request.
	FinishRequest()
}

// Receiver decodes requests into a Sink.
type Receiver struct {
	sink          Sink
	requests      *prometheus.CounterVec
	rejectedSpans prometheus.Counter
	buffers       sync.Pool           // Of *bytes.Buffer.
	httpBytes     *semaphore.Weighted // Reserved by large HTTP bodies.
	grpcSlots     *semaphore.Weighted // Held by gRPC requests.

	decodeMutex sync.Mutex
	gzipReader  gzip.Reader
	scanner     otlp.Scanner
	batcher     batcher
}

// New returns a Receiver that writes to sink.
func New(sink Sink, registry prometheus.Registerer) *Receiver {
	factory := promauto.With(registry)
	return &Receiver{
		sink: sink,
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "retrace_agent_otlp_requests_total", Help: "OTLP requests by result: success, partial, invalid, too_large or busy.",
		}, []string{"result"}),
		rejectedSpans: factory.NewCounter(prometheus.CounterOpts{
			Name: "retrace_agent_otlp_rejected_spans_total", Help: "Malformed spans in OTLP requests.",
		}),
		buffers:   sync.Pool{New: func() any { return new(bytes.Buffer) }},
		httpBytes: semaphore.NewWeighted(MaxRequestBytes),
		grpcSlots: semaphore.NewWeighted(maxConcurrentGRPCRequests),
		batcher:   batcher{sink: sink},
	}
}

// payload is a request body as it was sent.
type payload struct {
	data   []byte
	isGzip bool
	isJSON bool
	// readErr says why data is only a prefix of the body.
	readErr error
}

func (receiver *Receiver) getBuffer() *bytes.Buffer {
	buffer := receiver.buffers.Get().(*bytes.Buffer)
	buffer.Reset()
	return buffer
}

// export stores the valid spans of a request and reports the others to the sink.
func (receiver *Receiver) export(body payload) (ptraceotlp.ExportResponse, error) {
	defer receiver.sink.FinishRequest()
	receiver.decodeMutex.Lock()
	defer receiver.decodeMutex.Unlock()
	if body.isGzip {
		buffer := receiver.getBuffer()
		defer receiver.buffers.Put(buffer)
		body = receiver.decompress(body, buffer)
	}
	response := ptraceotlp.NewExportResponse()
	err := receiver.storeSpans(body)
	rejectedCount, cause := receiver.batcher.finish()
	receiver.rejectedSpans.Add(float64(rejectedCount))
	switch {
	case err != nil:
		receiver.countFailure(err)
	case rejectedCount > 0:
		response.PartialSuccess().SetRejectedSpans(rejectedCount)
		response.PartialSuccess().SetErrorMessage(formatError(cause))
		receiver.requests.WithLabelValues("partial").Inc()
	default:
		receiver.requests.WithLabelValues("success").Inc()
	}
	return response, err
}

// decompress inflates body into buffer. Of a body that is refused anyway, it inflates only a prefix.
func (receiver *Receiver) decompress(body payload, buffer *bytes.Buffer) payload {
	// A gzip stream ends with its inflated size. That is only a hint: it is modulo 2^32, and a stream may be truncated.
	sizeHint := 0
	if body.readErr == nil && len(body.data) >= 4 {
		sizeHint = int(binary.LittleEndian.Uint32(body.data[len(body.data)-4:]))
	}
	err := receiver.gzipReader.Reset(bytes.NewReader(body.data))
	limited := &io.LimitedReader{R: &receiver.gzipReader, N: MaxRequestBytes + 1}
	switch {
	case err != nil:
	case body.readErr == nil && sizeHint <= MaxRequestBytes:
		buffer.Grow(sizeHint + bytes.MinRead)
		_, err = buffer.ReadFrom(limited)
	default:
		if _, err = buffer.ReadFrom(io.LimitReader(limited, prefixBytes)); err == nil {
			_, err = io.Copy(io.Discard, limited)
		}
	}
	switch body.data = buffer.Bytes(); {
	case body.readErr != nil:
	case limited.N == 0:
		body.readErr = errTooLarge
	case err != nil:
		body.readErr = fmt.Errorf("decompress gzip body: %w", err)
	}
	return body
}

func (receiver *Receiver) storeSpans(body payload) error {
	if body.isJSON && bytes.Count(body.data, []byte("{")) > maxJSONBraces {
		body.readErr = errTooLarge
	}
	if body.readErr != nil {
		// Input without any span is not a loss, so that stray requests do not make the host's traces incomplete.
		if len(receiver.findTraceIDs(body)) > 0 {
			receiver.sink.RecordLoss()
		}
		return body.readErr
	}
	request := body.data
	var err error
	if body.isJSON {
		request, err = otlpjson.ConvertValidSpans(body.data, receiver.batcher.RejectSpan)
	}
	if err == nil {
		err = receiver.scanner.Scan(request, &receiver.batcher)
	}
	if err != nil {
		// The unreadable part may hold further spans of any trace in the request.
		for id := range receiver.findTraceIDs(body) {
			receiver.sink.MarkDropped(id)
		}
	}
	return err
}

// findTraceIDs returns the trace IDs that are readable in a malformed or incomplete body.
func (receiver *Receiver) findTraceIDs(body payload) traceIDSet {
	ids := traceIDSet{}
	if body.isJSON {
		for _, id := range otlpjson.FindTraceIDs(body.data) {
			ids[id] = struct{}{}
		}
	} else {
		_ = receiver.scanner.Scan(body.data, ids) // The caller already has an error.
	}
	delete(ids, model.TraceID{})
	return ids
}

func (receiver *Receiver) countFailure(err error) {
	result := "invalid"
	if errors.Is(err, errTooLarge) {
		result = "too_large"
	} else if errors.Is(err, errBusy) {
		result = "busy"
	}
	receiver.requests.WithLabelValues(result).Inc()
}

// formatError returns text that a protobuf string can hold. Decoder errors may quote the request.
func formatError(err error) string { return strings.ToValidUTF8(err.Error(), "?") }
