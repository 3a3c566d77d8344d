package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const (
	jsonContentType = "application/json"
	flushBytes      = 256 << 10
	// writeTimeout releases the memory of a client that stops reading.
	writeTimeout = 30 * time.Second
	// The conversion of a chunk reserves its memory if otlp.EstimateDecodedBytes exceeds maxUnreservedBytes, which no trace
	// below minEstimatedTraceBytes does. It waits for up to reservationTimeout.
	maxUnreservedBytes     = 16 << 20
	minEstimatedTraceBytes = 32 << 10
	reservationTimeout     = 5 * time.Second
)

// responseStream sends a 200 response in parts. Until its first flush, a failure can still become an error response.
type responseStream struct {
	bytes.Buffer
	writer      http.ResponseWriter
	ctx         context.Context
	budget      *budget.Budget
	contentType string
	isStarted   bool
}

func (e endpoints) newStream(writer http.ResponseWriter, request *http.Request, contentType string) *responseStream {
	return &responseStream{writer: writer, ctx: request.Context(), budget: e.Budget, contentType: contentType}
}

// flushIfFull returns an error once the client has left.
func (s *responseStream) flushIfFull() error {
	if err := s.ctx.Err(); err != nil || s.Len() < flushBytes {
		return err
	}
	if err := s.flushBuffer(); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush() // Compression would hold the part back.
}

func (s *responseStream) flushBuffer() (err error) {
	s.isStarted = true
	s.writer.Header().Set("Content-Type", s.contentType)
	s.writer.Header().Set("X-Content-Type-Options", "nosniff")
	for err == nil && s.Len() > 0 {
		_ = http.NewResponseController(s.writer).SetWriteDeadline(time.Now().Add(writeTimeout)) // Write reports a closed connection.
		_, err = s.writer.Write(s.Next(2 * flushBytes))
	}
	s.Reset()
	return err
}

// finishResponse returns the result of an endpoint. A failure after the start closes the connection, so that the client
// cannot take a part of the response for the whole.
func (s *responseStream) finishResponse(err error) error {
	if err != nil && !s.isStarted {
		return err
	}
	if err != nil && !errors.Is(s.ctx.Err(), context.Canceled) {
		slog.Warn("read failed after its response had started", "error", err)
	}
	if err != nil || s.flushBuffer() != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

// writeJSON appends prefix and then value, which must be encodable.
func (s *responseStream) writeJSON(prefix string, value any) {
	s.WriteString(prefix)
	if err := json.NewEncoder(s).Encode(value); err != nil {
		panic(err)
	}
	s.Truncate(s.Len() - len("\n"))
}

// jsonList appends the elements of an array or the members of an object.
type jsonList struct {
	stream *responseStream
	count  int
}

// startElement appends the separator that precedes an element.
func (l *jsonList) startElement() *responseStream {
	if l.count++; l.count > 1 {
		l.stream.WriteByte(',')
	}
	return l.stream
}

// chunkSource is the signature of assembly.Assembler.ForEachChunk.
type chunkSource func(ctx context.Context, visit func(protobuf []byte) error) error

// reserveConversion reserves the memory for the chunk of spans that needs the most. It precedes the trace's first flush, so
// that a refusal can be reported.
func (s *responseStream) reserveConversion(id model.TraceID, spans *assembly.Assembler) (release func(), err error) {
	var neededBytes int64
	if spans.GetProtobufSize() >= minEstimatedTraceBytes {
		err = spans.ForEachChunk(s.ctx, func(protobuf []byte) error {
			neededBytes = max(neededBytes, otlp.EstimateDecodedBytes(protobuf))
			return s.ctx.Err()
		})
	}
	if err != nil || neededBytes <= maxUnreservedBytes {
		return func() {}, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, reservationTimeout)
	defer cancel()
	if release, err = s.budget.Reserve(ctx, neededBytes); err != nil {
		return nil, &model.TraceMemoryError{TraceID: id, Cause: err}
	}
	return release, nil
}

// convertChunks calls convert, which appends to the stream, within the readers' share of the processors.
func (s *responseStream) convertChunks(forEachChunk chunkSource, convert func(protobuf []byte) error) error {
	return forEachChunk(s.ctx, func(protobuf []byte) error {
		if err := s.budget.RunTask(s.ctx, func() error { return newInternalError(convert(protobuf)) }); err != nil {
			return err
		}
		return s.flushIfFull()
	})
}

// traceVisitor receives a trace without its spans, and the Assembler that yields them.
type traceVisitor func(*client.Trace, *assembly.Assembler) error

var errDeferred = errors.New("the trace is deferred")

// forEachTrace calls visit in the order of ids, with nil for an unknown trace. At the first deferred trace it promotes that and the
// following ones, unless the request has promote=false.
func (e endpoints) forEachTrace(request *http.Request, ids []model.TraceID, visit traceVisitor) error {
	mayPromote, err := strconv.ParseBool(cmp.Or(request.URL.Query().Get("promote"), "true"))
	if err != nil {
		return newInvalidError("promote is %q, expected true or false", request.URL.Query().Get("promote"))
	}
	var assembler assembly.Assembler
	ctx, visitedCount := request.Context(), 0
	visitStored := func(id model.TraceID, stored model.StoredTrace) error {
		if stored.IsDeferred && mayPromote {
			return errDeferred
		}
		defer assembler.Reset()
		trace, err := assembler.Describe(ctx, id, stored)
		if err != nil {
			return err
		}
		visitedCount++
		return visit(trace, &assembler)
	}
	if err := e.Backend.ForEachTrace(ctx, ids, visitStored); !errors.Is(err, errDeferred) {
		return err
	}
	ids, mayPromote = ids[visitedCount:], false
	e.Backend.PromoteTraces(ctx, ids)
	return e.Backend.ForEachTrace(ctx, ids, visitStored)
}

// visitTrace reads the trace that the path parameter trace_id names.
func (e endpoints) visitTrace(request *http.Request, visit traceVisitor) error {
	id, err := client.FindTraceID(request.PathValue("trace_id"))
	if err != nil {
		return newInvalidError("%v", err)
	}
	auditTraces(request, "", []model.TraceID{id})
	return e.forEachTrace(request, []model.TraceID{id}, func(trace *client.Trace, spans *assembly.Assembler) error {
		if trace == nil {
			return newNotFoundError("trace %s has no accepted trigger, was deleted, or retention expired it", id)
		}
		return visit(trace, spans)
	})
}
