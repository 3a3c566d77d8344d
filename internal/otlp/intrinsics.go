package otlp

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// This file reads the fields that only queries need.

const (
	scopeVersion   protowire.Number = 2
	eventName      protowire.Number = 2
	linkSpanID     protowire.Number = 2
	linkAttributes protowire.Number = 4
)

// GetInteger returns an integer value.
func (value Value) GetInteger() (integer int64, ok bool) {
	if value.IsPlainInteger() {
		if unsigned, size := binary.Uvarint(value[1:]); size == len(value)-1 {
			return int64(unsigned), true
		}
	}
	f := value.getAlternative()
	return int64(f.integer), f.number == valueInt
}

// IsPlainInteger reports whether the value starts as an integer, which makes GetInteger worth trying first.
func (value Value) IsPlainInteger() bool { return len(value) >= 2 && value[0] == byte(valueInt)<<3 }

// GetBool returns a Boolean value.
func (value Value) GetBool() (result, ok bool) {
	f := value.getAlternative()
	return f.integer != 0, f.number == valueBool
}

// GetStatusMessage returns the message of the status of an encoded Span, or nil.
func GetStatusMessage(span []byte) []byte {
	status, _ := findChild(span, spanStatus)
	message, _ := findChild(status, statusMessage)
	return message
}

// GetScopeVersion returns the version of the source's instrumentation scope, or nil.
func GetScopeVersion(source *Source) []byte {
	scope, _ := findChild(source.Scope, groupHeader)
	version, _ := findChild(scope, scopeVersion)
	return version
}

// ScopeAttributes iterates over the attributes of the source's instrumentation scope.
func ScopeAttributes(source *Source) iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		yieldChildAttributes(source.Scope, groupHeader, scopeAttributes, yield)
	}
}

// LinkAttributes iterates over the attributes of all links of an encoded Span.
func LinkAttributes(span []byte) iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) { yieldChildAttributes(span, spanLinks, linkAttributes, yield) }
}

// EventNames iterates over the names of the events of an encoded Span.
func EventNames(span []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) { yieldGrandchildren(span, spanEvents, eventName, yield) }
}

// LinkedSpanIDs iterates over the span IDs of the links of an encoded Span.
func LinkedSpanIDs(span []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) { yieldGrandchildren(span, spanLinks, linkSpanID, yield) }
}

// yieldGrandchildren yields one field of each child of message with childNumber, or nil if the child lacks it.
func yieldGrandchildren(message []byte, childNumber, fieldNumber protowire.Number, yield func([]byte) bool) {
	for child := range iterateChildren(message, childNumber) {
		content, _ := findChild(child, fieldNumber)
		if !yield(content) {
			return
		}
	}
}
