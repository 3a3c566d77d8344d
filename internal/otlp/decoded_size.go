package otlp

import "github.com/dalmora-pay/retrace/internal/otlp/schema"

// The memory of one element while it is decoded and converted to JSON, apart from its strings.
const (
	decodedMessageBytes = 640
	decodedValueBytes   = 256
	decodedNameBytes    = 64
)

// EstimateDecodedBytes returns the memory that the elements of a request need for their conversion. An element of two bytes
// can need hundreds, so the size of the request is no measure of it.
func EstimateDecodedBytes(request []byte) int64 {
	return estimateFieldBytes(request, schema.Request, 0)
}

func estimateFieldBytes(data []byte, message schema.Type, depth int) (byteCount int64) {
	var f field
	for size := f.read(data); size > 0 && depth <= MaxNestingDepth; size = f.read(data) {
		child := message.GetFieldType(f.number)
		switch {
		case child == schema.AnyValue:
			byteCount += decodedValueBytes
		case child == schema.Name:
			byteCount += decodedNameBytes
		case child.IsMessage():
			byteCount += decodedMessageBytes
		}
		if child.IsMessage() {
			byteCount += estimateFieldBytes(f.bytes, child, depth+1)
		}
		data = data[size:]
	}
	return byteCount
}
