package model

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// TermKind says what a search term describes. Its values are stored.
type TermKind uint8

// TermSeparator joins the two parts of a term value.
const TermSeparator = "\x00"

const (
	// TermService has a service.name as its value.
	TermService TermKind = iota + 1
	// TermOperation has the service, TermSeparator and the name of a span whose parent is not in the same process.
	TermOperation
	// TermRoot has the service, TermSeparator and the name of a span with no parent.
	TermRoot
	// TermAttribute has the key, TermSeparator and the text value of an indexed attribute.
	TermAttribute
	// TermTrigger has a trigger name as its value.
	TermTrigger
	// TermError has an empty value. Some span has status ERROR.
	TermError
	// TermUnreachable occurs only in the data of earlier releases, and is ignored.
	TermUnreachable
	// TermOverflow has an empty value. The trace has more distinct terms than are indexed, so a search may miss it.
	TermOverflow
)

// MaxTermValueBytes limits the value of a term. See ShortenTermValue.
const MaxTermValueBytes = 512

// ShortenTermValue returns value if it has at most MaxTermValueBytes. Otherwise it overwrites value with a prefix, an
// ellipsis and a hash of the whole. Indexing and search both apply it, so a value of any length can be found.
func ShortenTermValue(value []byte) []byte {
	if len(value) <= MaxTermValueBytes {
		return value
	}
	prefixBytes := MaxTermValueBytes - len("…") - 16
	for count := 1; count < utf8.UTFMax && !utf8.RuneStart(value[prefixBytes]); count++ {
		prefixBytes--
	}
	return fmt.Appendf(value[:prefixBytes], "…%016x", xxhash.Sum64(value))
}

// CutShortenedValue returns the prefix that ShortenTermValue has kept, if text ends as its results do.
func CutShortenedValue(text string) (prefix string, isShortened bool) {
	const hashDigitCount = 16
	hashOffset := max(len(text)-hashDigitCount, 0)
	prefix, hasEllipsis := strings.CutSuffix(text[:hashOffset], "…")
	return prefix, hasEllipsis && strings.Trim(text[hashOffset:], "0123456789abcdef") == ""
}

// Terms is an encoded list of search terms: for each, the kind, the value's length as a uvarint, and the value.
// The concatenation of two lists is a list.
type Terms []byte

// AppendTerm appends one term to terms.
func AppendTerm[Text string | []byte](terms Terms, kind TermKind, value Text) Terms {
	return append(binary.AppendUvarint(append(terms, byte(kind)), uint64(len(value))), value...)
}

// All iterates over the terms. The values alias terms. It stops at a truncated term.
func (terms Terms) All() iter.Seq2[TermKind, []byte] {
	return func(yield func(TermKind, []byte) bool) {
		for rest := terms; len(rest) >= 2; {
			length, size := binary.Uvarint(rest[1:])
			if size <= 0 || length > uint64(len(rest)-1-size) {
				return
			}
			end := 1 + size + int(length)
			if !yield(TermKind(rest[0]), rest[1+size:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// Contains reports whether the list has this term.
func (terms Terms) Contains(kind TermKind, value []byte) bool {
	for listedKind, listedValue := range terms.All() {
		if listedKind == kind && string(listedValue) == string(value) {
			return true
		}
	}
	return false
}

// ContainsAll reports whether the list has every term of others.
func (terms Terms) ContainsAll(others Terms) bool {
	for kind, value := range others.All() {
		if !terms.Contains(kind, value) {
			return false
		}
	}
	return true
}

// ListValues returns the sorted, distinct values of one kind. The result is not nil.
func (terms Terms) ListValues(kind TermKind) []string {
	values := []string{}
	for listedKind, value := range terms.All() {
		if listedKind == kind {
			values = append(values, string(value))
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// TermList holds sorted, distinct values of one kind of term.
type TermList struct {
	Values []string
	// Truncated says that older traces were not read, or that there are more values.
	Truncated bool
}
