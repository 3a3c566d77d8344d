package spanindex

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// A key with a value for each span has no dictionary, so its hashes cannot answer a substring. Its token column can rule out nearly
// every row: it has the distinct tokens of each row's values, at four bits for a character. That is the entropy of a hexadecimal ID, and
// a search runs on those bytes as they are. The tokens of a substring are parts of the tokens of a value that has it.

const (
	// tokenChunkBytes is the unit in which a column is read. It takes about as long to search as one trace to read.
	tokenChunkBytes = 128 << 10
	// recentTokenCount is the size of the cache that drops most repetitions of a token in one row.
	recentTokenCount = 1024
	// minPatternLength characters have a whole byte at either alignment. Fewer would rule out no row.
	minPatternLength = 3

	// A separator ends a token. The characters within addresses, times and UUIDs are ignored, because their parts are too short to select.
	codeSeparator, codeIgnored = 16, 17
)

// characterCodes gives each byte one of those codes, or four bits. Hexadecimal digits have distinct ones.
var characterCodes = func() (codes [256]byte) {
	for index := range codes {
		switch character, lowerCase := byte(index), byte(index)|0x20; {
		case character >= '0' && character <= '9' || character >= 0x80:
			codes[index] = character % 16
		case lowerCase >= 'a' && lowerCase <= 'z':
			codes[index] = (lowerCase - 'a' + 10) % 16
		case bytes.IndexByte([]byte("-.:_"), character) >= 0:
			codes[index] = codeIgnored
		default:
			codes[index] = codeSeparator
		}
	}
	return codes
}()

// appendToken appends the first token of text with two characters in a byte, the first in the upper half. It returns the count of those
// characters, and what follows the token's separator.
func appendToken(packed, text []byte) (_ []byte, length int, rest []byte) {
	var pair byte
	for index, character := range text {
		code := characterCodes[character]
		if code == codeSeparator {
			rest = text[index+1:]
			break
		}
		if code == codeIgnored {
			continue
		}
		pair = pair<<4 | code
		if length++; length%2 == 0 {
			packed = append(packed, pair)
		}
	}
	if length%2 == 1 {
		packed = append(packed, pair<<4)
	}
	return packed, length, rest
}

// tokenColumn collects the tokens of one key in a builder.
type tokenColumn struct {
	packed []byte
	rows   []tokenRow
	recent [recentTokenCount]uint64
}

type tokenRow struct{ number, endOffset uint32 }

func (c *tokenColumn) countBytes() int { return len(c.packed) + 8*(len(c.rows)+len(c.recent)) }

// addText takes the values of the rows in ascending order.
func (c *tokenColumn) addText(row uint32, text []byte) {
	for len(text) > 0 {
		start := len(c.packed)
		c.packed, _, text = appendToken(c.packed, text)
		hash := xxh3.Hash(c.packed[start:]) + uint64(row)
		if slot := &c.recent[hash%recentTokenCount]; *slot != hash {
			*slot = hash
		} else {
			c.packed = c.packed[:start]
		}
	}
	if len(c.rows) == 0 || c.rows[len(c.rows)-1].number != row {
		c.rows = append(c.rows, tokenRow{number: row})
	}
	c.rows[len(c.rows)-1].endOffset = uint32(len(c.packed))
}

// tokenChunk locates the tokens of one key in some rows from FirstRow to LastRow. A row that is in no chunk can have any.
type tokenChunk struct {
	Key               keyHash
	FirstRow, LastRow uint32
	Extent            extent
}

// tokenWriter writes the token columns of a file.
type tokenWriter struct {
	output  *sectionWriter
	chunks  []tokenChunk
	content []byte // Of the last chunk.
}

// addRow takes the rows of one key in ascending order.
func (w *tokenWriter) addRow(key keyHash, row uint32, packed []byte) {
	if len(w.content) == 0 || len(w.content) >= tokenChunkBytes || w.chunks[len(w.chunks)-1].Key != key {
		w.finishChunk()
		w.chunks = append(w.chunks, tokenChunk{Key: key, FirstRow: row, LastRow: row})
	}
	last := &w.chunks[len(w.chunks)-1]
	w.content = codec.AppendBytes(binary.AppendUvarint(w.content, uint64(row-last.LastRow)), packed)
	last.LastRow = row
}

func (w *tokenWriter) addColumn(key keyHash, column *tokenColumn) {
	var startOffset uint32
	for _, row := range column.rows {
		w.addRow(key, row.number, column.packed[startOffset:row.endOffset])
		startOffset = row.endOffset
	}
}

func (w *tokenWriter) finishChunk() {
	if len(w.content) > 0 {
		w.chunks[len(w.chunks)-1].Extent = w.output.writeSection(w.content)
	}
	w.content = w.content[:0]
}

// finish takes the file whose footer precedes the columns, and returns the file that includes them.
func (w *tokenWriter) finish(core *file) (*file, error) {
	if w.finishChunk(); len(w.chunks) == 0 {
		return core, w.output.err
	}
	content := core.footer
	content.CoreBytes = uint32(core.size)
	content.Tokens = w.output.writeSection(encodeFixed(w.chunks))
	return w.output.finish(content)
}

func (r *fileReader) readTokenChunks() ([]tokenChunk, error) {
	if !r.file.hasTokens() {
		return nil, nil
	}
	content, err := r.readSection(r.file.Tokens)
	if err != nil {
		return nil, err
	}
	chunks := make([]tokenChunk, len(content)/binary.Size(tokenChunk{}))
	return chunks, decodeFixed(content, chunks)
}

func (r *fileReader) forEachTokenRow(chunk tokenChunk, visit func(row uint32, packed []byte)) error {
	content, err := r.readSection(chunk.Extent)
	if err != nil {
		return err
	}
	reader := codec.NewReader(content)
	for row := uint64(chunk.FirstRow); reader.HasMore(); {
		if row += uint64(reader.ReadUvarint32()); row >= uint64(r.file.Postings.RowCount) {
			reader.Fail()
			break
		}
		visit(uint32(row), reader.ReadBytes())
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: tokens of the rows from %d: %w", checksum.ErrCorrupt, chunk.FirstRow, err)
	}
	return nil
}

// tokenPattern finds one token of a substring, which may start in either half of a byte.
type tokenPattern [2]alignedPattern

// alignedPattern has the whole bytes of a token, and the half before and after those. A mask of zero stands for no such half.
type alignedPattern struct {
	whole                                []byte
	before, beforeMask, after, afterMask byte
}

// compilePatterns returns those that the tokens of every value with substring have, the longest first.
func compilePatterns(substring []byte) (patterns []tokenPattern) {
	for len(substring) > 0 {
		even, length, rest := appendToken(nil, substring)
		odd, _, _ := appendToken(nil, append([]byte{'0'}, substring[:len(substring)-len(rest)]...))
		if substring = rest; length >= minPatternLength {
			shifted := newAlignedPattern(odd[1:], length-1)
			shifted.before = odd[0]
			shifted.beforeMask = 0x0f
			patterns = append(patterns, tokenPattern{newAlignedPattern(even, length), shifted})
		}
	}
	slices.SortStableFunc(patterns, func(a, b tokenPattern) int { return len(b[0].whole) - len(a[0].whole) })
	return patterns
}

func newAlignedPattern(packed []byte, length int) alignedPattern {
	if length%2 == 0 {
		return alignedPattern{whole: packed}
	}
	return alignedPattern{whole: packed[:length/2], after: packed[length/2], afterMask: 0xf0}
}

func (p *alignedPattern) occursIn(packed []byte) bool {
	for offset := 0; ; offset++ {
		index := bytes.Index(packed[offset:], p.whole)
		if index < 0 {
			return false
		}
		offset += index
		end := offset + len(p.whole)
		hasBefore := p.beforeMask == 0 || offset > 0 && packed[offset-1]&p.beforeMask == p.before
		hasAfter := p.afterMask == 0 || end < len(packed) && packed[end]&p.afterMask == p.after
		if hasBefore && hasAfter {
			return true
		}
	}
}

func hasPatterns(packed []byte, patterns []tokenPattern) bool {
	for index := range patterns {
		if !patterns[index][0].occursIn(packed) && !patterns[index][1].occursIn(packed) {
			return false
		}
	}
	return true
}
