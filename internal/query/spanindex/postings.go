package spanindex

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
)

const (
	// termsPerBucket makes a bucket about 400 bytes, which a lookup decodes up to its term. Its offset and checksum are 2% of that.
	termsPerBucket = 128
	offsetBytes    = 4
)

// postingsLayout has the parameters of a file's postings, which list the rows of each term.
type postingsLayout struct {
	RowCount   uint32
	TermCount  uint32
	BucketBits uint8 // The upper bits of a term that select its bucket.
	GapBits    uint8 // The Rice parameter of the gaps between short terms.
	// HasWildcards saves most files the lookup of wildcardTerm.
	HasWildcards bool
	// TableOffset is where the table starts that has the file offset of each bucket, and of the end of the last.
	TableOffset uint32
}

func (l *postingsLayout) getBucket(t term) int {
	return int(t >> (shortBits + extensionBits - l.BucketBits))
}

func (l *postingsLayout) getFirstTerm(bucket int) term {
	return term(bucket) << (shortBits + extensionBits - l.BucketBits)
}

func (l *postingsLayout) getRowBits() int { return bits.Len32(max(l.RowCount, 1) - 1) }

// getRowGapBits returns the Rice parameter for a list of count rows.
func (l *postingsLayout) getRowGapBits(count int) int {
	return bits.Len32(max(l.RowCount/uint32(count), 1)) - 1
}

// postingsWriter writes the terms of a file in ascending order.
type postingsWriter struct {
	postingsLayout
	output          *sectionWriter
	bucket          bitWriter
	bucketTermCount int
	previous        term
	offsets         []byte
	section         []byte
}

func newPostingsWriter(output *sectionWriter, rowCount, expectedTermCount int) *postingsWriter {
	layout := postingsLayout{
		RowCount:   uint32(rowCount),
		BucketBits: uint8(bits.Len(uint(expectedTermCount / (termsPerBucket * 3 / 2)))),
		GapBits:    uint8(bits.Len(uint(max(1<<shortBits/max(expectedTermCount, 1), 1))) - 1),
	}
	return &postingsWriter{postingsLayout: layout, output: output}
}

// addTerm takes at least one row, in ascending order.
func (w *postingsWriter) addTerm(t term, rows []uint32) {
	w.finishBucketsBelow(w.getBucket(t))
	w.bucket.writeRice(uint64(t>>extensionBits-w.previous>>extensionBits), int(w.GapBits))
	w.previous = t
	w.bucketTermCount++
	w.TermCount++
	w.HasWildcards = w.HasWildcards || t == wildcardTerm
	if len(rows) == 1 && t == t.shorten() { // Nearly all terms are such.
		w.bucket.writeBits(uint64(rows[0])<<1|1, 1+w.getRowBits())
		return
	}
	if t == t.shorten() {
		w.bucket.writeBits(0b00, 2)
	} else {
		w.bucket.writeBits(uint64(t&extensionMask)<<2|0b10, 2+extensionBits)
	}
	w.bucket.writeGamma(uint64(len(rows)))
	gapBits := w.getRowGapBits(len(rows))
	var nextRow uint32
	for _, row := range rows {
		w.bucket.writeRice(uint64(row-nextRow), gapBits)
		nextRow = row + 1
	}
}

func (w *postingsWriter) finishBucketsBelow(bucket int) {
	for len(w.offsets) < bucket*offsetBytes {
		w.section = append(binary.AppendUvarint(w.section[:0], uint64(w.bucketTermCount)), w.bucket.finish()...)
		w.offsets = binary.LittleEndian.AppendUint32(w.offsets, w.output.writeSection(w.section).Start)
		w.bucketTermCount = 0
		w.previous = w.getFirstTerm(len(w.offsets) / offsetBytes)
	}
}

func (w *postingsWriter) finish() postingsLayout {
	w.finishBucketsBelow(1 << w.BucketBits)
	w.TableOffset = w.output.writeSection(binary.LittleEndian.AppendUint32(w.offsets, uint32(w.output.offset))).Start
	return w.postingsLayout
}

// bucketReader decodes the terms of one bucket.
type bucketReader struct {
	layout         *postingsLayout
	bits           bitReader
	remainingCount uint64
	term           term
	rows           []uint32 // Of term.
}

func (r *bucketReader) reset(layout *postingsLayout, bucket int, content []byte) {
	count, size := binary.Uvarint(content)
	*r = bucketReader{layout: layout, bits: bitReader{data: content[max(size, 0):]}, remainingCount: count, term: layout.getFirstTerm(bucket), rows: r.rows}
}

// readTerm sets term and rows, or reports false at the end of the bucket.
func (r *bucketReader) readTerm() (found bool, err error) {
	if r.remainingCount == 0 {
		return false, nil
	}
	r.remainingCount--
	r.term = r.term.shorten() + term(r.bits.readRice(int(r.layout.GapBits)))<<extensionBits
	var endRow uint64 // One more than the last row.
	if r.bits.readBits(1) == 1 {
		row := r.bits.readBits(r.layout.getRowBits())
		r.rows = append(r.rows[:0], uint32(row))
		endRow = row + 1
	} else {
		endRow = r.readLongEntry()
	}
	if endRow > uint64(r.layout.RowCount) || r.bits.isBeyondEnd() {
		return false, fmt.Errorf("%w: postings end at row %d of %d, or beyond their bucket", checksum.ErrCorrupt, endRow, r.layout.RowCount)
	}
	return true, nil
}

func (r *bucketReader) readLongEntry() (endRow uint64) {
	if r.bits.readBits(1) == 1 {
		r.term |= term(r.bits.readBits(extensionBits))
	}
	count := r.bits.readGamma()
	if count > uint64(r.layout.RowCount) {
		return count
	}
	r.rows = slices.Grow(r.rows[:0], int(count))[:count]
	gapBits := r.layout.getRowGapBits(int(count))
	for index := range r.rows {
		endRow += r.bits.readRice(gapBits) + 1
		r.rows[index] = uint32(endRow - 1)
	}
	return endRow
}

// termMatch says which stored terms a lookup accepts.
type termMatch uint8

const (
	// matchFull accepts only the same full term. It suits the values of a dictionary, and keys.
	matchFull termMatch = iota
	// matchShort also accepts the short term, which is all that remains of a value that is in no dictionary.
	matchShort
)

func (r *fileReader) readBucket(bucket int) ([]byte, error) {
	var offsets [2 * offsetBytes]byte
	if _, err := r.source.ReadAt(offsets[:], int64(r.file.Postings.TableOffset)+int64(bucket)*offsetBytes); err != nil {
		return nil, err
	}
	// The table has no checksum of its own. An altered offset fails that of the section, which covers its extent.
	return r.readSection(extent{binary.LittleEndian.Uint32(offsets[:]), binary.LittleEndian.Uint32(offsets[offsetBytes:])})
}

// forEachPosting calls visit with the rows of a term, which it may do several times.
func (r *fileReader) forEachPosting(expected term, match termMatch, visit func(rows []uint32)) error {
	layout := &r.file.Postings
	bucket := layout.getBucket(expected)
	content, err := r.readBucket(bucket)
	if err != nil {
		return err
	}
	for r.bucket.reset(layout, bucket, content); ; {
		found, err := r.bucket.readTerm()
		if !found || r.bucket.term > expected {
			return err
		}
		if r.bucket.term == expected || match == matchShort && r.bucket.term == expected.shorten() {
			visit(r.bucket.rows)
		}
	}
}
