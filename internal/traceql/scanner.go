package traceql

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// scanner reads the text of a query. After its first failure it is at the end of the text, so every loop of the parser ends.
type scanner struct {
	text   string
	offset int
	err    *Error
}

func (s *scanner) failAt(offset int, format string, arguments ...any) {
	if s.err == nil {
		before := s.text[:offset]
		line := before[strings.LastIndexByte(before, '\n')+1:]
		s.err = &Error{Line: strings.Count(before, "\n") + 1, Column: utf8.RuneCountInString(line) + 1, Message: fmt.Sprintf(format, arguments...)}
	}
	s.offset = len(s.text)
}

// failExpecting reports the text at the current offset.
func (s *scanner) failExpecting(expected string) {
	const maxQuotedLength = 20
	if rest := s.peek(); rest == "" {
		s.failAt(s.offset, "the query ends, expected %s", expected)
	} else {
		s.failAt(s.offset, "found %.*q, expected %s", maxQuotedLength, strings.Fields(rest)[0], expected)
	}
}

// peek skips space and comments, and returns the remaining text.
func (s *scanner) peek() string {
	for {
		rest := strings.TrimLeftFunc(s.text[s.offset:], unicode.IsSpace)
		s.offset = len(s.text) - len(rest)
		switch {
		case strings.HasPrefix(rest, "//"):
			_, rest, _ = strings.Cut(rest, "\n")
		case strings.HasPrefix(rest, "/*") && strings.Contains(rest[2:], "*/"):
			_, rest, _ = strings.Cut(rest[2:], "*/")
		default:
			return rest
		}
		s.offset = len(s.text) - len(rest)
	}
}

// getTokenOffset returns the offset of the next token.
func (s *scanner) getTokenOffset() int { return len(s.text) - len(s.peek()) }

// accept consumes symbol if the text continues with it.
func (s *scanner) accept(symbol string) bool {
	if !strings.HasPrefix(s.peek(), symbol) {
		return false
	}
	s.offset += len(symbol)
	return true
}

func (s *scanner) expect(symbol string) {
	if !s.accept(symbol) {
		s.failExpecting(strconv.Quote(symbol))
	}
}

// peekWhile returns the longest prefix of the next token whose characters satisfy isIncluded.
func (s *scanner) peekWhile(isIncluded func(rune) bool) string {
	rest := s.peek()
	return rest[:len(rest)-len(strings.TrimLeftFunc(rest, isIncluded))]
}

// peekWord returns the next keyword, function name, scope or intrinsic, or the empty string.
func (s *scanner) peekWord() string {
	return s.peekWhile(func(character rune) bool {
		return unicode.IsLetter(character) || unicode.IsDigit(character) || character == '_' || character == ':'
	})
}

func (s *scanner) acceptWord(word string) bool { return s.peekWord() == word && s.accept(word) }

// readString consumes a string in double quotes with the escapes of Go, or one in backquotes with none.
func (s *scanner) readString() string {
	quoted, err := strconv.QuotedPrefix(s.text[s.offset:])
	if err != nil {
		s.failAt(s.offset, "the string has no closing quote or an invalid escape; write a backslash twice, or use backquotes")
		return ""
	}
	s.offset += len(quoted)
	text, _ := strconv.Unquote(quoted) // QuotedPrefix has validated it.
	return text
}

// endsKey reports whether an attribute key can have the character only in quotes.
func endsKey(character rune) bool {
	return unicode.IsSpace(character) || strings.ContainsRune("{}()=~!<>&|^,", character)
}

// readKey consumes the key of an attribute, any part of which may be in double quotes.
func (s *scanner) readKey() string {
	var key strings.Builder
	startOffset := s.offset
	for s.offset < len(s.text) {
		character, size := utf8.DecodeRuneInString(s.text[s.offset:])
		if endsKey(character) {
			break
		}
		if character == '"' {
			key.WriteString(s.readString())
			continue
		}
		key.WriteString(s.text[s.offset : s.offset+size])
		s.offset += size
	}
	if s.offset == startOffset {
		s.failAt(startOffset, "expected the key of an attribute after the dot")
	}
	return key.String()
}
