package api

import (
	"net/http"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/httpapi"
)

const (
	maxBatchRequestBytes = 128 << 10
	batchFlushBytes      = 256 << 10
	batchContentType     = "application/vnd.retrace.trace-batch"
)

// getTraceBatch streams its response, which may be far larger than the stored traces.
func (e endpoints) getTraceBatch(writer http.ResponseWriter, request *http.Request) error {
	var batch client.BatchRequest
	if !httpapi.ReadJSON(writer, request, maxBatchRequestBytes, &batch) {
		return nil
	}
	if len(batch.TraceIDs) > client.MaxBatchSize {
		return newInvalidError("trace_ids has %d elements, expected at most %d", len(batch.TraceIDs), client.MaxBatchSize)
	}
	if index := slices.Index(batch.TraceIDs, client.TraceID{}); index >= 0 {
		return newInvalidError("element %d of trace_ids is null, expected a trace ID", index)
	}
	// The deadline releases the traces of a client that stops reading.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(2 * requestTimeout))
	buffer, isStarted := []byte{client.BatchFormatVersion}, false
	err := e.forEachTrace(request.Context(), batch.TraceIDs, func(trace *client.Trace) error {
		isStarted = true
		if buffer = client.AppendBatchRecord(buffer, trace); len(buffer) >= batchFlushBytes {
			writeBody(writer, batchContentType, buffer)
			buffer = buffer[:0]
		}
		return request.Context().Err()
	})
	if err != nil && !isStarted {
		return err
	}
	if err != nil {
		buffer = client.AppendBatchError(buffer, convertError(err))
	}
	writeBody(writer, batchContentType, buffer)
	return nil
}
