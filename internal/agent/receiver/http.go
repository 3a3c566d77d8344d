package receiver

import (
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const (
	exportPath = "/v1/traces"

	contentTypeProtobuf = "application/x-protobuf"
	contentTypeJSON     = "application/json"
)

// ServeHTTP implements POST /v1/traces. It refuses any other path as an export with a wrong endpoint.
func (receiver *Receiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := parseContentHeaders(request.Header)
	statusCode := http.StatusUnsupportedMediaType
	if request.URL.Path != exportPath {
		statusCode, err = http.StatusNotFound, fmt.Errorf("path is %q, expected %s", request.URL.Path, exportPath)
	}
	if err != nil {
		receiver.recordRefusedExport(writer, request)
		receiver.countFailure(err)
		writeMessage(writer, statusCode, body.isJSON, convertError(err).Proto())
		return
	}
	// The deadline is best effort: not every ResponseWriter supports one.
	body.setReadDeadline = func(deadline time.Time) { _ = http.NewResponseController(writer).SetReadDeadline(deadline) }
	body.setReadDeadline(time.Now().Add(readTimeout))
	body.reader, body.length = request.Body, request.ContentLength
	switch response, err := receiver.ingestRequest(request.Context(), body); {
	case errors.Is(err, errTooLarge):
		writeMessage(writer, http.StatusRequestEntityTooLarge, body.isJSON, convertError(err).Proto())
	case isRetryable(err):
		writer.Header().Set("Retry-After", "1")
		writeMessage(writer, http.StatusServiceUnavailable, body.isJSON, convertError(err).Proto())
	case err != nil:
		writeMessage(writer, http.StatusBadRequest, body.isJSON, convertError(err).Proto())
	default:
		writeMessage(writer, http.StatusOK, body.isJSON, response.toMessage())
	}
}

func parseContentHeaders(header http.Header) (payload, error) {
	contentType, _, _ := mime.ParseMediaType(header.Get("Content-Type")) // A malformed type is empty.
	coding, isKnown := compressionsByName[getContentEncoding(header)]
	body := payload{isJSON: contentType == contentTypeJSON, compression: coding}
	if !body.isJSON && contentType != contentTypeProtobuf {
		return body, fmt.Errorf("header Content-Type is %q, expected %s or %s", header.Get("Content-Type"), contentTypeProtobuf, contentTypeJSON)
	}
	if !isKnown {
		return body, fmt.Errorf("header Content-Encoding is %q, expected gzip, zstd or none", getContentEncoding(header))
	}
	return body, nil
}

func getContentEncoding(header http.Header) string {
	return strings.ToLower(header.Get("Content-Encoding"))
}

// writeMessage sends a response or a google.rpc.Status in the encoding of the request.
func writeMessage(writer http.ResponseWriter, statusCode int, isJSON bool, content proto.Message) {
	contentType, marshal := contentTypeProtobuf, proto.Marshal
	if isJSON {
		contentType, marshal = contentTypeJSON, protojson.Marshal
	}
	message, err := marshal(content)
	if err != nil {
		http.Error(writer, "encode response: "+err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", contentType)
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(message) // The status is sent, so a write error cannot be reported.
}
