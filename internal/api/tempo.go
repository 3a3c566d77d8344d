package api

import (
	"net/http"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

const tempoProtobufType = "application/protobuf"

// The fields of Tempo's TraceByIDResponse. Its Trace message has the encoding of OTLP TracesData.
const (
	tempoTraceField    protowire.Number = 1
	tempoStatusField   protowire.Number = 3
	tempoMessageField  protowire.Number = 4
	tempoStatusPartial                  = 1
	// tempoTraceFieldBytes is the size from which a trace continues in another occurrence of its field. Decoders merge them.
	tempoTraceFieldBytes = 2 << 20
)

func echoTempo(writer http.ResponseWriter, _ *http.Request) error {
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, _ = writer.Write([]byte("echo")) // Fails only if the client is gone.
	return nil
}

// convertForTempo encodes with pdata, which writes resource, scope and status even if they are empty. Grafana requires that.
func (s *responseStream) convertForTempo(trace *client.Trace, spans *assembly.Assembler, write func(tracesData []byte) error) error {
	return s.convertForViewer(trace, spans, func(traces ptrace.Traces) error {
		encoded, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
		if err != nil {
			return err
		}
		return write(encoded)
	})
}

// getTempoTraceV1 serves the older Grafana versions, which request only protobuf.
func (e endpoints) getTempoTraceV1(writer http.ResponseWriter, request *http.Request) error {
	stream := e.newStream(writer, request, tempoProtobufType)
	return stream.finishResponse(e.visitTrace(request, func(trace *client.Trace, spans *assembly.Assembler) error {
		return stream.convertForTempo(trace, spans, func(tracesData []byte) error {
			_, err := stream.Write(tracesData)
			return err
		})
	}))
}

func (e endpoints) getTempoTraceV2(writer http.ResponseWriter, request *http.Request) error {
	if strings.Contains(request.Header.Get("Accept"), tempoProtobufType) {
		stream := e.newStream(writer, request, tempoProtobufType)
		return stream.finishResponse(e.visitTrace(request, stream.writeTempoProtobuf))
	}
	stream := e.newStream(writer, request, jsonContentType)
	return stream.finishResponse(e.visitTrace(request, stream.writeTempoJSON))
}

func (s *responseStream) writeTempoProtobuf(trace *client.Trace, spans *assembly.Assembler) error {
	writeField := func(number protowire.Number, content []byte) {
		s.Write(protowire.AppendBytes(protowire.AppendTag(s.AvailableBuffer(), number, protowire.BytesType), content))
	}
	var pending []byte
	err := s.convertForTempo(trace, spans, func(tracesData []byte) error {
		if len(pending) >= tempoTraceFieldBytes {
			writeField(tempoTraceField, pending)
			pending = pending[:0]
		}
		pending = append(pending, tracesData...)
		return nil
	})
	writeField(tempoTraceField, pending)
	if sentences := describeIncompleteness(trace); len(sentences) > 0 {
		s.Write(protowire.AppendVarint(protowire.AppendTag(nil, tempoStatusField, protowire.VarintType), tempoStatusPartial))
		writeField(tempoMessageField, []byte(strings.ToValidUTF8(strings.Join(sentences, " "), "\uFFFD")))
	}
	return err
}

// writeTempoJSON uses the standard protobuf mapping, as Tempo does. Unlike OTLP/JSON it has IDs in base64.
func (s *responseStream) writeTempoJSON(trace *client.Trace, spans *assembly.Assembler) error {
	if sentences := describeIncompleteness(trace); len(sentences) > 0 {
		s.writeJSON(`{"status":"PARTIAL","message":`, strings.Join(sentences, " "))
	} else {
		s.WriteString(`{"status":"COMPLETE"`)
	}
	s.WriteString(`,"trace":{"resourceSpans":[`)
	resources := jsonList{stream: s}
	err := s.convertForTempo(trace, spans, func(tracesData []byte) error {
		var traces tracepb.TracesData
		if err := proto.Unmarshal(tracesData, &traces); err != nil {
			return err
		}
		document, err := protojson.Marshal(&traces)
		if err == nil {
			resources.startElement().Write(extractResourceSpans(document))
		}
		return err
	})
	s.WriteString("]}}\n")
	return err
}
