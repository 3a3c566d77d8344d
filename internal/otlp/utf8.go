package otlp

import (
	"bytes"
	"encoding/binary"
	"unicode/utf8"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// HasValidUTF8 reports whether every string of a well-formed request is valid UTF-8.
func HasValidUTF8(request []byte) bool { return hasValidUTF8(request, schema.Request, -3) }

// hasValidUTF8 counts depth from the span, as validateMessage does.
func hasValidUTF8(data []byte, message schema.Type, depth int) bool {
	var f field
	for size := f.read(data); size > 0; size = f.read(data) {
		data = data[size:]
		switch fieldType := message.GetFieldType(f.number); {
		case fieldType == schema.Name || fieldType == schema.Text:
			if !utf8.Valid(f.bytes) {
				return false
			}
		case !fieldType.IsMessage() || fieldType == schema.KeyValue && isASCII(f.bytes):
		case depth >= MaxNestingDepth || !hasValidUTF8(f.bytes, fieldType, depth+1):
			return false
		}
	}
	return len(data) == 0
}

// isASCII returns false for fewer than 8 bytes.
func isASCII(data []byte) bool {
	if len(data) < 8 {
		return false
	}
	bits := binary.LittleEndian.Uint64(data[len(data)-8:])
	for ; len(data) > 8; data = data[8:] {
		bits |= binary.LittleEndian.Uint64(data)
	}
	return bits&0x8080808080808080 == 0
}

// RepairUTF8 returns a copy of request that a strict protobuf decoder accepts: each run of invalid UTF-8 in a string
// is replaced by U+FFFD. Malformed spans are omitted, and the error describes the first of them.
func RepairUTF8(request []byte) ([]byte, error) {
	repair := func(text []byte) []byte {
		if utf8.Valid(text) {
			return text
		}
		return bytes.ToValidUTF8(text, []byte(string(utf8.RuneError)))
	}
	var (
		rewriter       = Rewriter{ReplaceName: repair, ReplaceText: repair}
		builder        Builder
		repairedSource Source
		repairedSpan   []byte
	)
	err := ScanRequest(request, func(source *Source, _ model.TraceID, span []byte) {
		rewriter.RewriteSource(&repairedSource, source)
		repairedSpan = rewriter.AppendSpan(repairedSpan[:0], span)
		builder.Add(&repairedSource, repairedSpan)
	})
	return builder.AppendRequest(make([]byte, 0, builder.Size())), err
}
