package api

import (
	"bytes"
	"net/http"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpjson"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

func (e endpoints) getTrace(writer http.ResponseWriter, request *http.Request) error {
	stream := e.newStream(writer, request, jsonContentType)
	return stream.finishResponse(e.visitTrace(request, func(trace *client.Trace, spans *assembly.Assembler) error {
		if stream.writeJSON("", trace); request.URL.Query().Get("spans") == "false" {
			return nil
		}
		release, err := stream.reserveConversion(trace.TraceID, spans)
		if err != nil {
			return err
		}
		defer release()
		stream.Truncate(stream.Len() - len("}"))
		stream.WriteString(`,"resourceSpans":[`)
		resources := jsonList{stream: stream}
		err = stream.convertChunks(spans.ForEachChunk, func(protobuf []byte) error {
			document, err := otlpjson.ConvertToJSON(protobuf)
			if err == nil {
				resources.startElement().Write(extractResourceSpans(document))
			}
			return err
		})
		stream.WriteString("]}\n")
		return err
	}))
}

// extractResourceSpans returns the elements of the array in a document of the form {"resourceSpans": [...]}.
func extractResourceSpans(document []byte) []byte {
	return document[bytes.IndexByte(document, '[')+1 : bytes.LastIndexByte(document, ']')]
}
