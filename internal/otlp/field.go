// Package otlp reads and writes OTLP trace messages in their protobuf wire form, without decoding them into objects.
//
// The schema is opentelemetry-proto 1.x, opentelemetry/proto/trace/v1/trace.proto. TracesData and
// ExportTraceServiceRequest have the same encoding, so "request" means either. Returned slices alias the input.
// No function panics on malformed input, and readers allocate nothing per span.
package otlp

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// The low bits of a one-byte tag. Those of a varint field are zero.
const (
	bytesTag   = byte(protowire.BytesType)
	fixed64Tag = byte(protowire.Fixed64Type)
)

// field is one protobuf field.
type field struct {
	number   protowire.Number
	wireType protowire.Type
	integer  uint64 // The value of a varint or fixed-width field, otherwise zero.
	bytes    []byte // The value of a length-delimited field, otherwise nil.
}

// read decodes the first field of data and returns its encoded size, or 0 if it is malformed. Groups are malformed,
// because proto3 has none. After a truncated length-delimited field, bytes holds the part that is present.
func (f *field) read(data []byte) int {
	f.integer, f.bytes = 0, nil
	if len(data) >= 2 && data[0]&0x87 == bytesTag && data[0] != bytesTag && data[1] < 0x80 && int(data[1]) <= len(data)-2 {
		end := 2 + int(data[1]) // The tag and the length have one byte each.
		f.number, f.wireType, f.bytes = protowire.Number(data[0]>>3), protowire.BytesType, data[2:end]
		return end
	}
	tag, tagSize := binary.Uvarint(data)
	if tagSize <= 0 || tag>>3 == 0 || tag>>3 > uint64(protowire.MaxValidNumber) {
		return 0
	}
	f.number, f.wireType = protowire.Number(tag>>3), protowire.Type(tag&7)
	data = data[tagSize:]
	switch f.wireType {
	case protowire.BytesType:
		length, size := binary.Uvarint(data)
		if size <= 0 {
			return 0
		}
		if f.bytes = data[size:]; length <= uint64(len(f.bytes)) {
			f.bytes = f.bytes[:length]
			return tagSize + size + int(length)
		}
	case protowire.VarintType:
		if value, size := binary.Uvarint(data); size > 0 {
			f.integer = value
			return tagSize + size
		}
	case protowire.Fixed64Type:
		if len(data) >= 8 {
			f.integer = binary.LittleEndian.Uint64(data)
			return tagSize + 8
		}
	case protowire.Fixed32Type:
		if len(data) >= 4 {
			f.integer = uint64(binary.LittleEndian.Uint32(data))
			return tagSize + 4
		}
	}
	return 0
}

// iterateChildren yields the values of the length-delimited fields with this number. It stops at a malformed field.
func iterateChildren(message []byte, number protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for child, rest := findChild(message, number); child != nil && yield(child); {
			child, rest = findChild(rest, number)
		}
	}
}

// findChild returns the value of the first length-delimited field with this number, or nil, and the fields after it.
func findChild(message []byte, number protowire.Number) (child, rest []byte) {
	var f field
	for size := f.read(message); size > 0; size = f.read(message) {
		message = message[size:]
		if f.number == number && f.wireType == protowire.BytesType {
			return f.bytes, message
		}
	}
	return nil, nil
}

func appendChild(destination []byte, number protowire.Number, child []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(destination, number, protowire.BytesType), child)
}

// cutShortField returns the value of the first field of data and the fields after it, if that field has this number,
// which must be below 16, and a length below 128. Otherwise value is nil. The compiler inlines it.
func cutShortField(data []byte, number protowire.Number) (value, rest []byte) {
	if len(data) < 2 || data[0] != byte(number)<<3|bytesTag || data[1] >= 0x80 || int(data[1]) > len(data)-2 {
		return nil, data
	}
	end := 2 + int(data[1])
	return data[2:end], data[end:]
}
