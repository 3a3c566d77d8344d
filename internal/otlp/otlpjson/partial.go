package otlpjson

import (
	"encoding/json"
	"errors"
	"regexp"
	"strings"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// envelope is a request whose resources, scopes and spans are not decoded.
type envelope struct {
	ResourceSpans []resourceSpans `json:"resourceSpans"`
}

type resourceSpans struct {
	Resource   json.RawMessage `json:"resource,omitempty"`
	SchemaURL  json.RawMessage `json:"schemaUrl,omitempty"`
	ScopeSpans []scopeSpans    `json:"scopeSpans"`
}

type scopeSpans struct {
	Scope     json.RawMessage   `json:"scope,omitempty"`
	SchemaURL json.RawMessage   `json:"schemaUrl,omitempty"`
	Spans     []json.RawMessage `json:"spans"`
}

// placeholderSpan is the smallest valid span. It carries a source through the conversion.
const placeholderSpan = `{"traceId":"00000000000000000000000000000001","spanId":"0000000000000001"}`

var (
	traceIDPattern      = regexp.MustCompile(`"trace(?:Id|_id)"\s*:\s*"([[:xdigit:]]{1,32})"`)
	shortTraceIDPattern = regexp.MustCompile(`([{,]\s*"traceId"\s*:\s*")([[:xdigit:]]{16}")`)
)

// ConvertValidSpans is ConvertToProtobuf, except that it passes a span that cannot be decoded to reject and converts
// the others. It also pads a 64-bit trace ID. The id of a rejected span is zero if it is unreadable.
func ConvertValidSpans(document []byte, reject func(id model.TraceID, cause error)) ([]byte, error) {
	request, err := ConvertToProtobuf(document)
	var parts envelope
	if err == nil || json.Unmarshal(document, &parts) != nil {
		return request, err
	}
	var builder otlp.Builder
	for _, resource := range parts.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			convertScope(&builder, resource, scope, reject)
		}
	}
	if builder.Count() == 0 {
		return nil, err
	}
	return builder.AppendRequest(nil), nil
}

func convertScope(builder *otlp.Builder, resource resourceSpans, scope scopeSpans, reject func(model.TraceID, error)) {
	source, _, sourceErr := convertSpan(resource, scope, []byte(placeholderSpan))
	padding := []byte("${1}" + strings.Repeat("0", 16) + "${2}")
	for _, document := range scope.Spans {
		_, span, err := convertSpan(resourceSpans{}, scopeSpans{}, document)
		if err != nil {
			_, span, err = convertSpan(resourceSpans{}, scopeSpans{}, shortTraceIDPattern.ReplaceAll(document, padding))
		}
		if err = errors.Join(sourceErr, err); err == nil {
			builder.Add(&source, span)
			continue
		}
		var identity struct {
			TraceID model.TraceID `json:"traceId"`
		}
		_ = json.Unmarshal(document, &identity) // An unreadable trace ID stays zero.
		reject(identity.TraceID, err)
	}
}

// convertSpan converts the request that has only this resource, scope and span.
func convertSpan(resource resourceSpans, scope scopeSpans, spanDocument []byte) (source otlp.Source, span []byte, err error) {
	scope.Spans = []json.RawMessage{spanDocument}
	resource.ScopeSpans = []scopeSpans{scope}
	document, err := json.Marshal(envelope{ResourceSpans: []resourceSpans{resource}})
	if err != nil {
		return source, nil, err
	}
	request, err := ConvertToProtobuf(document)
	if err != nil {
		return source, nil, err
	}
	err = otlp.ScanRequest(request, func(scannedSource *otlp.Source, _ model.TraceID, scannedSpan []byte) {
		source, span = *scannedSource, scannedSpan
	})
	return source, span, err
}

// FindTraceIDs returns the trace IDs, of spans and of links, that appear in text that need not be valid JSON.
func FindTraceIDs(text []byte) []model.TraceID {
	var ids []model.TraceID
	for _, match := range traceIDPattern.FindAllSubmatch(text, -1) {
		if id, err := model.ParseTraceID(string(match[1])); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
