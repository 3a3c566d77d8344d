// Package jaegerjson converts OTLP spans to the JSON model of Jaeger's HTTP query API. Tags follow the
// OpenTelemetry specification's mapping to non-OTLP formats.
package jaegerjson

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const (
	serviceNameKey = "service.name"
	// maxSafeInteger is the largest integer that a JavaScript client reads exactly.
	maxSafeInteger = 1<<53 - 1
)

// Span has its times in microseconds.
type Span struct {
	TraceID       string      `json:"traceID"`
	SpanID        string      `json:"spanID"`
	OperationName string      `json:"operationName"`
	References    []Reference `json:"references"`
	StartTime     uint64      `json:"startTime"`
	Duration      uint64      `json:"duration"`
	Tags          []Tag       `json:"tags"`
	Logs          []Log       `json:"logs"`
	ProcessID     string      `json:"processID"`
	Warnings      []string    `json:"warnings"`
}

// Reference is a span's parent or link.
type Reference struct {
	RefType string `json:"refType"`
	TraceID string `json:"traceID"`
	SpanID  string `json:"spanID"`
}

// Process is a resource.
type Process struct {
	ServiceName string `json:"serviceName"`
	Tags        []Tag  `json:"tags"`
}

// Log is a span event.
type Log struct {
	Timestamp uint64 `json:"timestamp"`
	Fields    []Tag  `json:"fields"`
}

// Tag is an attribute.
type Tag struct {
	Key   string `json:"key"`
	Type  string `json:"type"`
	Value any    `json:"value"`
}

// Converter converts the chunks of one trace.
type Converter struct {
	// Processes holds the encoded Process for each ProcessID so far.
	Processes       map[string]json.RawMessage
	processIDByJSON map[string]string
}

// NewConverter returns a Converter with no processes.
func NewConverter() *Converter {
	return &Converter{map[string]json.RawMessage{}, map[string]string{}}
}

// ForEachSpan calls visit with each converted span. No attribute of traces may be NaN or infinite.
func (c *Converter) ForEachSpan(traces ptrace.Traces, visit func(span *Span, isRoot bool)) error {
	for _, resource := range traces.ResourceSpans().All() {
		encoded, err := json.Marshal(convertResource(resource.Resource()))
		if err != nil {
			return err
		}
		processID := cmp.Or(c.processIDByJSON[string(encoded)], fmt.Sprintf("p%d", len(c.Processes)+1))
		c.processIDByJSON[string(encoded)], c.Processes[processID] = processID, encoded
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				visit(new(convertSpan(span, scope.Scope(), span.TraceID().String(), processID)), span.ParentSpanID().IsEmpty())
			}
		}
	}
	return nil
}

func convertResource(resource pcommon.Resource) Process {
	var process Process
	if value, found := resource.Attributes().Get(serviceNameKey); found {
		process.ServiceName = value.AsString()
	}
	process.Tags = slices.DeleteFunc(convertAttributes(resource.Attributes()), func(tag Tag) bool { return tag.Key == serviceNameKey })
	return process
}

func convertSpan(span ptrace.Span, scope pcommon.InstrumentationScope, traceID, processID string) Span {
	converted := Span{
		TraceID: traceID, SpanID: formatSpanID(span.SpanID()), OperationName: span.Name(), ProcessID: processID,
		StartTime:  convertToMicroseconds(span.StartTimestamp()),
		Duration:   convertToMicroseconds(max(span.EndTimestamp(), span.StartTimestamp()) - span.StartTimestamp()),
		References: []Reference{}, Tags: listSpanTags(span, scope), Logs: []Log{},
	}
	if !span.ParentSpanID().IsEmpty() {
		converted.References = append(converted.References, Reference{"CHILD_OF", traceID, formatSpanID(span.ParentSpanID())})
	}
	for _, link := range span.Links().All() {
		converted.References = append(converted.References, Reference{"FOLLOWS_FROM", link.TraceID().String(), formatSpanID(link.SpanID())})
	}
	for _, event := range span.Events().All() {
		fields := slices.Insert(convertAttributes(event.Attributes()), 0, Tag{"event", "string", event.Name()})
		converted.Logs = append(converted.Logs, Log{Timestamp: convertToMicroseconds(event.Timestamp()), Fields: fields})
	}
	return converted
}

func listSpanTags(span ptrace.Span, scope pcommon.InstrumentationScope) []Tag {
	tags := append(convertAttributes(span.Attributes()), convertAttributes(scope.Attributes())...)
	addText := func(key, value string) {
		if value != "" {
			tags = append(tags, Tag{key, "string", value})
		}
	}
	if span.Kind() != ptrace.SpanKindUnspecified {
		addText("span.kind", strings.ToLower(span.Kind().String()))
	}
	if span.Status().Code() != ptrace.StatusCodeUnset {
		addText("otel.status_code", strings.ToUpper(span.Status().Code().String()))
	}
	if span.Status().Code() == ptrace.StatusCodeError {
		tags = append(tags, Tag{"error", "bool", true})
	}
	addText("otel.status_description", span.Status().Message())
	addText("otel.scope.name", scope.Name())
	addText("otel.scope.version", scope.Version())
	addText("w3c.tracestate", span.TraceState().AsRaw())
	return tags
}

// convertAttributes uses a string for every value that a JSON number or boolean cannot hold exactly.
func convertAttributes(attributes pcommon.Map) []Tag {
	tags := make([]Tag, 0, attributes.Len())
	for key, value := range attributes.All() {
		switch kind := value.Type(); {
		case kind == pcommon.ValueTypeBool:
			tags = append(tags, Tag{key, "bool", value.Bool()})
		case kind == pcommon.ValueTypeInt && value.Int() >= -maxSafeInteger && value.Int() <= maxSafeInteger:
			tags = append(tags, Tag{key, "int64", value.Int()})
		case kind == pcommon.ValueTypeDouble:
			tags = append(tags, Tag{key, "float64", value.Double()})
		default:
			tags = append(tags, Tag{key, "string", value.AsString()})
		}
	}
	return tags
}

func convertToMicroseconds(nanoseconds pcommon.Timestamp) uint64 { return uint64(nanoseconds / 1000) }

// formatSpanID returns 16 digits for the zero ID too, unlike SpanID.String.
func formatSpanID(id pcommon.SpanID) string { return hex.EncodeToString(id[:]) }
