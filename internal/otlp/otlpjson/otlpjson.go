// Package otlpjson converts OTLP trace requests between protobuf and OTLP/JSON.
//
// Output uses pdata. Input is transcoded in one pass over the request's own memory, because pdata's decoder needs
// several times the size of the document and most of a core at a host's span rate (journal/otlp-ingest.md).
package otlpjson

import (
	"bytes"
	"fmt"
	"unicode/utf8"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

// ConvertToJSON returns the OTLP/JSON object {"resourceSpans": [...]} of a protobuf request, or {} if it is empty.
// JSON cannot hold invalid UTF-8, so each run of it becomes U+FFFD. The request's spans and sources must have passed
// otlp.ValidateSpan and otlp.ValidateSource; otherwise the conversion may fail as a whole.
func ConvertToJSON(request []byte) ([]byte, error) {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	if err != nil {
		return nil, fmt.Errorf("decode OTLP protobuf: %w", err)
	}
	document, err := new(ptrace.JSONMarshaler).MarshalTraces(traces)
	if err != nil {
		return nil, fmt.Errorf("encode OTLP/JSON: %w", err)
	}
	if !utf8.Valid(document) {
		document = bytes.ToValidUTF8(document, []byte(string(utf8.RuneError)))
	}
	return document, nil
}
