package otlpjson

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// lexer reads JSON tokens. After an error its methods return zero values until rewind.
type lexer struct {
	maxValueBytes int // Limits the text of a value that is copied to the heap.
	text          []byte
	offset        int
	err           error
	unescaped     []byte
}

func (l *lexer) fail(expected string) {
	if l.err == nil {
		l.err = fmt.Errorf("decode OTLP/JSON: expected %s at offset %d", expected, l.offset)
	}
	l.offset = len(l.text)
}

func (l *lexer) rewind(offset int) { l.offset, l.err = offset, nil }

// peekByte skips white space and returns the next byte, or zero at the end.
func (l *lexer) peekByte() byte {
	for ; l.offset < len(l.text); l.offset++ {
		if c := l.text[l.offset]; c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
	}
	return 0
}

func (l *lexer) acceptByte(c byte) bool {
	if l.peekByte() != c {
		return false
	}
	l.offset++
	return true
}

func (l *lexer) requireByte(c byte) {
	if !l.acceptByte(c) {
		l.fail(strconv.QuoteRune(rune(c)))
	}
}

func (l *lexer) acceptNull() bool {
	if l.peekByte() != 'n' {
		return false
	}
	if string(l.readScalar()) != "null" {
		l.fail("a value")
	}
	return true
}

// enterList consumes the start of an object or an array, and reports whether it has an element.
func (l *lexer) enterList(opening, closing byte) bool {
	l.requireByte(opening)
	return !l.acceptByte(closing) && l.err == nil
}

// continueList reports whether another element follows. Otherwise it consumes the end of the list.
func (l *lexer) continueList(closing byte) bool {
	if l.acceptByte(',') {
		return true
	}
	l.requireByte(closing)
	return false
}

// readKey is readString followed by a colon.
func (l *lexer) readKey() []byte {
	key := l.readString()
	l.requireByte(':')
	return key
}

// readString returns the content of a string, which is valid until the next call. It does not check UTF-8.
func (l *lexer) readString() []byte {
	l.requireByte('"')
	if content := cutPlainString(l.text[l.offset:]); content != nil {
		l.offset += len(content) + 1
		return content
	}
	return l.unescapeString()
}

// cutPlainString returns text up to its first quote. It returns nil if a backslash or the last 8 bytes come first.
// Most strings are so short that testing 8 bytes at a time is faster than a call of bytes.IndexByte.
func cutPlainString(text []byte) []byte {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for offset := 0; offset+8 <= len(text); offset += 8 {
		word := binary.LittleEndian.Uint64(text[offset:])
		quotes, backslashes := word^(ones*'"'), word^(ones*'\\')
		if zeroBytes := ((quotes-ones)&^quotes | (backslashes-ones)&^backslashes) & highBits; zeroBytes != 0 {
			if offset += bits.TrailingZeros64(zeroBytes) / 8; text[offset] == '"' {
				return text[:offset]
			}
			break
		}
	}
	return nil
}

// skipStringContent moves past the closing quote, or to the end of the text.
func (l *lexer) skipStringContent() {
	for isEscaped := false; l.offset < len(l.text); {
		c := l.text[l.offset]
		if l.offset++; c == '"' && !isEscaped {
			return
		}
		isEscaped = c == '\\' && !isEscaped
	}
}

func (l *lexer) unescapeString() []byte {
	const escapes, values = `"\/bfnrt`, "\"\\/\b\f\n\r\t"
	start := l.offset
	if l.skipStringContent(); l.offset == len(l.text) || l.offset-start > l.maxValueBytes {
		l.fail("the end of a string")
		return nil
	}
	for l.unescaped, l.offset = slices.Grow(l.unescaped[:0], l.offset-start), start; l.offset < len(l.text); {
		c := l.text[l.offset]
		if c == '"' {
			l.offset++
			return l.unescaped
		}
		if c != '\\' || l.offset+1 == len(l.text) {
			l.unescaped, l.offset = append(l.unescaped, c), l.offset+1
		} else if index := strings.IndexByte(escapes, l.text[l.offset+1]); index >= 0 {
			l.unescaped, l.offset = append(l.unescaped, values[index]), l.offset+2
		} else {
			l.unescaped = utf8.AppendRune(l.unescaped, l.readEscapedRune())
		}
	}
	l.fail("the end of a string")
	return nil
}

const unicodeEscapeBytes = len(`\u0000`)

func (l *lexer) readEscapedRune() rune {
	first := parseUnicodeEscape(l.text[l.offset:])
	if first < 0 {
		l.fail("an escape sequence")
		return 0
	}
	l.offset += unicodeEscapeBytes
	if pair := utf16.DecodeRune(first, parseUnicodeEscape(l.text[l.offset:])); pair != utf8.RuneError {
		l.offset += unicodeEscapeBytes
		return pair
	}
	return first
}

// parseUnicodeEscape returns the code unit at the start of text, or -1.
func parseUnicodeEscape(text []byte) rune {
	if len(text) >= unicodeEscapeBytes && string(text[:2]) == `\u` {
		if unit, err := strconv.ParseUint(string(text[2:unicodeEscapeBytes]), 16, 16); err == nil {
			return rune(unit)
		}
	}
	return -1
}

// readScalar returns the content of a string, or the text of a number or a literal. The caller validates it.
func (l *lexer) readScalar() []byte {
	if l.peekByte() == '"' {
		return l.readString()
	}
	start := l.offset
	for ; l.offset < len(l.text); l.offset++ {
		if c := l.text[l.offset]; c <= ' ' || c == ',' || c == '}' || c == ']' {
			break
		}
	}
	return l.text[start:l.offset]
}

// skipValue consumes any valid value and returns its text.
func (l *lexer) skipValue() []byte {
	first := l.peekByte()
	start := l.offset
	switch {
	case first == '{' || first == '[':
		l.skipList()
	case l.acceptByte('"'):
		l.skipStringContent()
	default:
		l.readScalar()
	}
	value := l.text[start:l.offset]
	if !json.Valid(value) {
		l.offset = start
		l.fail("a complete and valid value")
	}
	return value
}

func (l *lexer) skipList() {
	for depth := 0; l.offset < len(l.text); {
		switch l.text[l.offset] {
		case '"':
			l.offset++
			l.skipStringContent()
			continue
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		}
		if l.offset++; depth == 0 {
			return
		}
	}
}
