package api

import (
	"encoding/json"
	"net/http"
	"strings"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/httpapi"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const tempoProtobufType = "application/protobuf"

// The fields of Tempo's TraceByIDResponse. Its Trace message has the encoding of OTLP TracesData.
const (
	tempoTraceField    protowire.Number = 1
	tempoStatusField   protowire.Number = 3
	tempoMessageField  protowire.Number = 4
	tempoStatusPartial                  = 1
)

// tempoResponse has a message exactly when the trace is partial.
type tempoResponse struct {
	tracesData []byte
	message    string
}

func echoTempo(writer http.ResponseWriter, _ *http.Request) error {
	writeBody(writer, "text/plain; charset=utf-8", []byte("echo"))
	return nil
}

func (e endpoints) loadTempoResponse(request *http.Request) (response tempoResponse, err error) {
	trace, err := e.loadTrace(request)
	if err != nil {
		return response, err
	}
	if response.tracesData, err = otlp.RepairUTF8(trace.Protobuf); err != nil {
		return response, newInternalError(err)
	}
	response.message = strings.Join(describeIncompleteness(trace), " ")
	return response, nil
}

// getTempoTraceV1 serves the older Grafana versions, which request only protobuf.
func (e endpoints) getTempoTraceV1(writer http.ResponseWriter, request *http.Request) error {
	response, err := e.loadTempoResponse(request)
	if err == nil {
		writeBody(writer, tempoProtobufType, response.tracesData)
	}
	return err
}

func (e endpoints) getTempoTraceV2(writer http.ResponseWriter, request *http.Request) error {
	response, err := e.loadTempoResponse(request)
	if err != nil {
		return err
	}
	if strings.Contains(request.Header.Get("Accept"), tempoProtobufType) {
		writeBody(writer, tempoProtobufType, response.encodeProtobuf())
		return nil
	}
	document, err := response.buildJSON()
	if err != nil {
		return newInternalError(err)
	}
	httpapi.WriteJSON(writer, http.StatusOK, document)
	return nil
}

func (r tempoResponse) encodeProtobuf() []byte {
	encoded := protowire.AppendBytes(protowire.AppendTag(nil, tempoTraceField, protowire.BytesType), r.tracesData)
	if r.message != "" {
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, tempoStatusField, protowire.VarintType), tempoStatusPartial)
		encoded = protowire.AppendString(protowire.AppendTag(encoded, tempoMessageField, protowire.BytesType), r.message)
	}
	return encoded
}

// buildJSON uses the standard protobuf mapping, as Tempo does. Unlike OTLP/JSON it has IDs in base64.
func (r tempoResponse) buildJSON() (map[string]any, error) {
	var traces tracepb.TracesData
	if err := proto.Unmarshal(r.tracesData, &traces); err != nil {
		return nil, err
	}
	encoded, err := protojson.Marshal(&traces)
	document := map[string]any{"trace": json.RawMessage(encoded), "status": "COMPLETE"}
	if r.message != "" {
		document["status"], document["message"] = "PARTIAL", r.message
	}
	return document, err
}
