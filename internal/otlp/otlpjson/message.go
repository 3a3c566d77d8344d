package otlpjson

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// readField consumes a key. It returns nil, and consumes the value too, if the key is unknown or the value is null.
func (l *lexer) readField(message schema.Type) *schema.Field {
	f := findField(message, l.readKey())
	if f == nil {
		l.skipValue()
	} else if l.acceptNull() {
		return nil
	}
	return f
}

// appendMessage appends the protobuf fields of the next object, in the order of its keys.
func (l *lexer) appendMessage(dst []byte, message schema.Type, depth int) []byte {
	if depth > otlp.MaxNestingDepth {
		l.fail("at most " + strconv.Itoa(otlp.MaxNestingDepth) + " nested messages")
	}
	if message == schema.KeyValue && depth < otlp.MaxNestingDepth {
		if extended := l.appendCompactAttribute(dst); extended != nil {
			return extended
		}
	}
	for hasKey := l.enterList('{', '}'); hasKey; hasKey = l.continueList('}') {
		switch f := l.readField(message); {
		case f == nil:
		case f.IsRepeated:
			for hasElement := l.enterList('[', ']'); hasElement; hasElement = l.continueList(']') {
				dst = l.appendField(dst, f, depth+1, true)
			}
		default:
			dst = l.appendField(dst, f, depth+1, message == schema.AnyValue)
		}
	}
	return dst
}

// appendCompactAttribute is the fast path of appendMessage for a KeyValue as SDKs write it: without white space, and
// with a short string or integer. For any other text it returns nil and consumes nothing.
func (l *lexer) appendCompactAttribute(dst []byte) []byte {
	const keyTag, valueTag, stringTag, integerTag, maxLength = 0x0a, 0x12, 0x0a, 0x18, 0x7f
	rest := cutPrefix(l.text[l.offset:], `{"key":"`)
	key := cutPlainString(rest)
	if len(key) == 0 || len(key) > maxLength {
		return nil
	}
	alternative := cutPrefix(rest[len(key):], `","value":{"`)
	rest = cutPrefix(alternative, `stringValue":"`)
	isString := rest != nil
	if !isString {
		rest = cutPrefix(alternative, `intValue":"`)
	}
	text := cutPlainString(rest)
	if rest = cutPrefix(rest[len(text):], `"}}`); rest == nil || len(text) > maxLength-2 {
		return nil
	}
	dst = append(append(dst, keyTag, byte(len(key))), key...)
	if isString {
		dst = append(append(dst, valueTag, byte(2+len(text)), stringTag, byte(len(text))), text...)
	} else if value, err := parseSigned(text, 64); err == nil {
		dst = protowire.AppendVarint(append(dst, valueTag, byte(1+protowire.SizeVarint(value)), integerTag), value)
	} else {
		return nil
	}
	l.offset = len(l.text) - len(rest)
	return dst
}

// cutPrefix returns text after prefix, or nil.
func cutPrefix(text []byte, prefix string) []byte {
	if len(text) < len(prefix) || string(text[:len(prefix)]) != prefix {
		return nil
	}
	return text[len(prefix):]
}

// appendField appends the next value with its tag. It omits a scalar that is zero or empty, unless keepsDefault is set.
func (l *lexer) appendField(dst []byte, f *schema.Field, depth int, keepsDefault bool) []byte {
	if f.Type.GetWireType() != protowire.BytesType {
		return l.appendNumberField(dst, f, keepsDefault)
	}
	dst = append(dst, byte(protowire.EncodeTag(f.Number, protowire.BytesType)), 0)
	start := len(dst)
	switch f.Type {
	case schema.Name, schema.Text:
		dst = append(dst, l.readString()...)
	case schema.Bytes:
		dst = l.appendBase64(dst)
	case schema.TraceID:
		dst = l.appendID(dst, 16)
	case schema.SpanID:
		dst = l.appendID(dst, 8)
	default:
		dst, keepsDefault = l.appendMessage(dst, f.Type, depth), true
	}
	switch length := len(dst) - start; {
	case length == 0 && !keepsDefault:
		return dst[:start-2]
	case length < 0x80:
		dst[start-1] = byte(length)
		return dst
	default:
		return slices.Replace(dst, start-1, start, protowire.AppendVarint(make([]byte, 0, 8), uint64(length))...)
	}
}

// appendID accepts an empty ID, and pads one of 64 bits to idBytes.
func (l *lexer) appendID(dst []byte, idBytes int) []byte {
	const shortIDBytes = 8
	digits, start := l.readString(), len(dst)
	if len(digits) == 2*shortIDBytes {
		dst = append(dst, make([]byte, idBytes-shortIDBytes)...)
	}
	dst, err := hex.AppendDecode(dst, digits)
	if err != nil || len(digits) > 0 && len(dst)-start != idBytes {
		l.fail("an ID of " + strconv.Itoa(2*idBytes) + " hexadecimal digits")
	}
	return dst
}

func (l *lexer) appendBase64(dst []byte) []byte {
	text, encoding := bytes.TrimRight(l.readString(), "="), base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	dst, err := encoding.AppendDecode(dst, text)
	if err != nil {
		l.fail("base64")
	}
	return dst
}
