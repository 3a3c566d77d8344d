// Package schema describes the trace messages of opentelemetry-proto 1.x, for the protobuf validator and the JSON
// decoder. Its tables are constant after initialization.
package schema

import "google.golang.org/protobuf/encoding/protowire"

// MaxFieldNumber is the highest number of a field in any message.
const MaxFieldNumber = 16

// Type is a scalar type or, from Request on, a message type. The types from Bytes on are length-delimited.
type Type uint8

// The scalar types and the messages.
const (
	Unknown Type = iota
	Bool
	Int64
	Uint32
	SpanKind
	StatusCode
	Fixed32
	Fixed64
	Double
	Bytes
	Name // A string that identifies something: an attribute key, a scope, a schema.
	Text // A string that may hold user data.
	TraceID
	SpanID
	Request
	ResourceSpans
	ScopeSpans
	Resource
	EntityRef
	Scope
	Span
	Event
	Link
	Status
	KeyValue
	AnyValue
	ArrayValue
	KeyValueList
	typeCount
)

// Field is a field of a message.
type Field struct {
	JSONName   string // Empty if the JSON decoder ignores the field.
	Number     protowire.Number
	Type       Type
	IsRepeated bool
}

// fieldTypes indexes messages by field number.
var fieldTypes = indexFieldTypes()

func indexFieldTypes() (types [typeCount][MaxFieldNumber + 1]Type) {
	for messageType, message := range messages {
		for _, field := range message.fields {
			types[messageType][field.Number] = field.Type
		}
	}
	return types
}

// String returns the name of a message.
func (t Type) String() string { return messages[t].name }

// ListFields returns the fields of a message. The caller must not modify them.
func (t Type) ListFields() []Field { return messages[t].fields }

// ListEnumNames returns the names of an enum in the order of their numbers. The caller must not modify them.
func (t Type) ListEnumNames() []string { return enumNames[t] }

// GetFieldType returns the type of a message's field, or Unknown.
func (t Type) GetFieldType(number protowire.Number) Type {
	if number > MaxFieldNumber {
		return Unknown
	}
	return fieldTypes[t][number]
}

// IsMessage reports whether the type has fields.
func (t Type) IsMessage() bool { return t >= Request }

// GetWireType returns the protobuf encoding of the type.
func (t Type) GetWireType() protowire.Type {
	if t >= Bytes {
		return protowire.BytesType
	}
	return [Bytes]protowire.Type{Fixed32: protowire.Fixed32Type, Fixed64: protowire.Fixed64Type, Double: protowire.Fixed64Type}[t]
}
