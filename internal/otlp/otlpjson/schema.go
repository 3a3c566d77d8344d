package otlpjson

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// valueType is a scalar type or, from typeRequest on, a message type of opentelemetry-proto 1.x.
type valueType uint8

const (
	typeString valueType = iota
	typeBase64
	typeTraceID
	typeSpanID
	typeBool
	typeDouble
	typeInt64
	typeUint32
	typeFixed32
	typeFixed64
	typeSpanKind
	typeStatusCode
	typeRequest
	typeResourceSpans
	typeScopeSpans
	typeSpan
	typeResource
	typeEntityRef
	typeScope
	typeEvent
	typeLink
	typeStatus
	typeKeyValue
	typeAnyValue
	typeArrayValue
	typeKeyValueList
	typeCount
)

const single, repeated = false, true

type field struct {
	name       string
	number     protowire.Number
	valueType  valueType
	isRepeated bool
}

var schema = [typeCount][]field{
	typeRequest: {
		{"resourceSpans", 1, typeResourceSpans, repeated},
	},
	typeResourceSpans: {
		{"resource", 1, typeResource, single},
		{"scopeSpans", 2, typeScopeSpans, repeated},
		{"schemaUrl", 3, typeString, single},
		{"instrumentationLibrarySpans", 2, typeScopeSpans, repeated},
	},
	typeScopeSpans: {
		{"scope", 1, typeScope, single},
		{"spans", 2, typeSpan, repeated},
		{"schemaUrl", 3, typeString, single},
		{"instrumentationLibrary", 1, typeScope, single},
	},
	typeSpan: {
		{"traceId", 1, typeTraceID, single},
		{"spanId", 2, typeSpanID, single},
		{"traceState", 3, typeString, single},
		{"parentSpanId", 4, typeSpanID, single},
		{"name", 5, typeString, single},
		{"kind", 6, typeSpanKind, single},
		{"startTimeUnixNano", 7, typeFixed64, single},
		{"endTimeUnixNano", 8, typeFixed64, single},
		{"attributes", 9, typeKeyValue, repeated},
		{"droppedAttributesCount", 10, typeUint32, single},
		{"events", 11, typeEvent, repeated},
		{"droppedEventsCount", 12, typeUint32, single},
		{"links", 13, typeLink, repeated},
		{"droppedLinksCount", 14, typeUint32, single},
		{"status", 15, typeStatus, single},
		{"flags", 16, typeFixed32, single},
	},
	typeResource: {
		{"attributes", 1, typeKeyValue, repeated},
		{"droppedAttributesCount", 2, typeUint32, single},
		{"entityRefs", 3, typeEntityRef, repeated},
	},
	typeEntityRef: {
		{"schemaUrl", 1, typeString, single},
		{"type", 2, typeString, single},
		{"idKeys", 3, typeString, repeated},
		{"descriptionKeys", 4, typeString, repeated},
	},
	typeScope: {
		{"name", 1, typeString, single},
		{"version", 2, typeString, single},
		{"attributes", 3, typeKeyValue, repeated},
		{"droppedAttributesCount", 4, typeUint32, single},
	},
	typeEvent: {
		{"timeUnixNano", 1, typeFixed64, single},
		{"name", 2, typeString, single},
		{"attributes", 3, typeKeyValue, repeated},
		{"droppedAttributesCount", 4, typeUint32, single},
	},
	typeLink: {
		{"traceId", 1, typeTraceID, single},
		{"spanId", 2, typeSpanID, single},
		{"traceState", 3, typeString, single},
		{"attributes", 4, typeKeyValue, repeated},
		{"droppedAttributesCount", 5, typeUint32, single},
		{"flags", 6, typeFixed32, single},
	},
	typeStatus: {
		{"message", 2, typeString, single},
		{"code", 3, typeStatusCode, single},
	},
	typeKeyValue: {
		{"key", 1, typeString, single},
		{"value", 2, typeAnyValue, single},
	},
	typeAnyValue: {
		{"stringValue", 1, typeString, single},
		{"boolValue", 2, typeBool, single},
		{"intValue", 3, typeInt64, single},
		{"doubleValue", 4, typeDouble, single},
		{"arrayValue", 5, typeArrayValue, single},
		{"kvlistValue", 6, typeKeyValueList, single},
		{"bytesValue", 7, typeBase64, single},
	},
	typeArrayValue: {
		{"values", 1, typeAnyValue, repeated},
	},
	typeKeyValueList: {
		{"values", 1, typeKeyValue, repeated},
	},
}

// enumNames lists the names of an enum in the order of their numbers.
var enumNames = [typeCount][]string{
	typeSpanKind:   {"SPAN_KIND_UNSPECIFIED", "SPAN_KIND_INTERNAL", "SPAN_KIND_SERVER", "SPAN_KIND_CLIENT", "SPAN_KIND_PRODUCER", "SPAN_KIND_CONSUMER"},
	typeStatusCode: {"STATUS_CODE_UNSET", "STATUS_CODE_OK", "STATUS_CODE_ERROR"},
}

// findField returns the field whose name is key, in camel case or snake case, or nil.
func findField(message valueType, key []byte) *field {
	fields := schema[message]
	for index := range fields {
		if fields[index].name == string(key) {
			return &fields[index]
		}
	}
	for index := range fields {
		if isSnakeCaseOf(fields[index].name, key) {
			return &fields[index]
		}
	}
	return nil
}

func isSnakeCaseOf(name string, key []byte) bool {
	converted := make([]byte, 0, 32)
	for _, c := range []byte(name) {
		if c < 'a' {
			converted, c = append(converted, '_'), c+'a'-'A'
		}
		converted = append(converted, c)
	}
	return bytes.Equal(converted, key)
}
