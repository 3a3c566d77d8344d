package api

import (
	"net/http"
	"slices"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

const (
	maxBatchRequestBytes = 128 << 10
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
	auditTraces(request, "", batch.TraceIDs)
	stream, isInRecord := e.newStream(writer, request, batchContentType), false
	version := byte(min(max(batch.FormatVersion, client.DefaultBatchFormatVersion), client.BatchFormatVersion))
	stream.WriteByte(version)
	err := e.forEachTrace(request, batch.TraceIDs, func(trace *client.Trace, spans *assembly.Assembler) error {
		if trace == nil {
			stream.Write(client.AppendBatchRecord(stream.AvailableBuffer(), version, nil))
			return nil
		}
		stream.Write(client.AppendBatchRecordStart(stream.AvailableBuffer(), version, trace, spans.GetProtobufSize()))
		err := spans.ForEachChunk(request.Context(), func(protobuf []byte) error {
			stream.Write(protobuf)
			return stream.flushIfFull()
		})
		isInRecord = err != nil
		return err
	})
	if err != nil && stream.isStarted && !isInRecord {
		stream.Write(client.AppendBatchError(nil, convertError(err)))
		err = nil
	}
	return stream.finishResponse(err)
}
