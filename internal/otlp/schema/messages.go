package schema

const single, repeated = false, true

type message struct {
	name   string
	fields []Field
}

// messages lists the names that OTLP 0.19 replaced after the current ones.
var messages = [typeCount]message{
	Request: {"ExportTraceServiceRequest", []Field{
		{"resourceSpans", 1, ResourceSpans, repeated},
	}},
	ResourceSpans: {"ResourceSpans", []Field{
		{"resource", 1, Resource, single},
		{"scopeSpans", 2, ScopeSpans, repeated},
		{"schemaUrl", 3, Name, single},
		{"instrumentationLibrarySpans", 2, ScopeSpans, repeated},
	}},
	ScopeSpans: {"ScopeSpans", []Field{
		{"scope", 1, Scope, single},
		{"spans", 2, Span, repeated},
		{"schemaUrl", 3, Name, single},
		{"instrumentationLibrary", 1, Scope, single},
	}},
	Span: {"Span", []Field{
		{"traceId", 1, TraceID, single},
		{"spanId", 2, SpanID, single},
		{"traceState", 3, Text, single},
		{"parentSpanId", 4, SpanID, single},
		{"name", 5, Text, single},
		{"kind", 6, SpanKind, single},
		{"startTimeUnixNano", 7, Fixed64, single},
		{"endTimeUnixNano", 8, Fixed64, single},
		{"attributes", 9, KeyValue, repeated},
		{"droppedAttributesCount", 10, Uint32, single},
		{"events", 11, Event, repeated},
		{"droppedEventsCount", 12, Uint32, single},
		{"links", 13, Link, repeated},
		{"droppedLinksCount", 14, Uint32, single},
		{"status", 15, Status, single},
		{"flags", 16, Fixed32, single},
	}},
	Resource: {"Resource", []Field{
		{"attributes", 1, KeyValue, repeated},
		{"droppedAttributesCount", 2, Uint32, single},
		{"entityRefs", 3, EntityRef, repeated},
	}},
	EntityRef: {"EntityRef", []Field{
		{"schemaUrl", 1, Name, single},
		{"type", 2, Name, single},
		{"idKeys", 3, Name, repeated},
		{"descriptionKeys", 4, Name, repeated},
	}},
	Scope: {"InstrumentationScope", []Field{
		{"name", 1, Name, single},
		{"version", 2, Name, single},
		{"attributes", 3, KeyValue, repeated},
		{"droppedAttributesCount", 4, Uint32, single},
	}},
	Event: {"Event", []Field{
		{"timeUnixNano", 1, Fixed64, single},
		{"name", 2, Text, single},
		{"attributes", 3, KeyValue, repeated},
		{"droppedAttributesCount", 4, Uint32, single},
	}},
	Link: {"Link", []Field{
		{"traceId", 1, TraceID, single},
		{"spanId", 2, SpanID, single},
		{"traceState", 3, Text, single},
		{"attributes", 4, KeyValue, repeated},
		{"droppedAttributesCount", 5, Uint32, single},
		{"flags", 6, Fixed32, single},
	}},
	Status: {"Status", []Field{
		{"message", 2, Text, single},
		{"code", 3, StatusCode, single},
	}},
	KeyValue: {"KeyValue", []Field{
		{"key", 1, Name, single},
		{"value", 2, AnyValue, single},
		{"", 3, Uint32, single}, // An index into the string table of a profile.
	}},
	AnyValue: {"AnyValue", []Field{
		{"stringValue", 1, Text, single},
		{"boolValue", 2, Bool, single},
		{"intValue", 3, Int64, single},
		{"doubleValue", 4, Double, single},
		{"arrayValue", 5, ArrayValue, single},
		{"kvlistValue", 6, KeyValueList, single},
		{"bytesValue", 7, Bytes, single},
		{"", 8, Uint32, single}, // An index into the string table of a profile.
	}},
	ArrayValue: {"ArrayValue", []Field{
		{"values", 1, AnyValue, repeated},
	}},
	KeyValueList: {"KeyValueList", []Field{
		{"values", 1, KeyValue, repeated},
	}},
}

var enumNames = [typeCount][]string{
	SpanKind:   {"SPAN_KIND_UNSPECIFIED", "SPAN_KIND_INTERNAL", "SPAN_KIND_SERVER", "SPAN_KIND_CLIENT", "SPAN_KIND_PRODUCER", "SPAN_KIND_CONSUMER"},
	StatusCode: {"STATUS_CODE_UNSET", "STATUS_CODE_OK", "STATUS_CODE_ERROR"},
}
