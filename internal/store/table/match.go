package table

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// rowSet is a bitmap of row indexes.
type rowSet []uint64

func newFullRowSet(rowCount int) rowSet {
	return append(slices.Repeat(rowSet{^uint64(0)}, rowCount/64), 1<<(rowCount%64)-1)
}

func (set rowSet) countRows() (count int) {
	for _, word := range set {
		count += bits.OnesCount64(word)
	}
	return count
}

func (set rowSet) iterateBackward() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range slices.Backward(set) {
			for word != 0 {
				bit := bits.Len64(word) - 1
				if word &^= 1 << bit; !yield(index<<6 + bit) {
					return
				}
			}
		}
	}
}

// Match returns the rows of ForEachMatch in the order they were added.
func (r *Reader) Match(query *model.Query) (rows []Row, err error) {
	err = r.ForEachMatch(query, func(row Row, _ model.Cursor) { rows = append(rows, row) })
	slices.Reverse(rows)
	return rows, err
}

// ForEachMatch calls visit with each row that satisfies the query's terms, status, loss and duration, and with its sort
// key. It starts at the last row. It ignores the query's time bounds, cursor and limit.
func (r *Reader) ForEachMatch(query *model.Query, visit func(Row, model.Cursor)) (err error) {
	matches := newFullRowSet(r.rowCount)
	for kind, value := range query.Terms.All() {
		if matches, err = r.intersectTerm(matches, hashTerm(kind, value)); err != nil || matches.countRows() == 0 {
			return err
		}
	}
	var filters []byte
	if ReadsFilters(query) {
		if filters, err = r.readTransientSection(sectionFilters); err != nil {
			return err
		}
		if applyFilter(matches, filters, compileFilter(query)); matches.countRows() == 0 {
			return nil
		}
	}
	keys, err := r.readTransientSection(sectionKeys)
	if err != nil {
		return err
	}
	for index := range matches.iterateBackward() {
		row := decodeRow(keys, index)
		cursor := model.Cursor{AcceptedAtUnixMicro: row.AcceptedAtUnixMicro, TraceID: row.TraceID}
		if query.SlowestFirst {
			cursor.Duration = time.Duration(binary.LittleEndian.Uint64(filters[index*filterBytes:]) >> durationShift)
		}
		visit(row, cursor)
	}
	return nil
}

func (r *Reader) intersectTerm(matches rowSet, termHash uint64) (rowSet, error) {
	if r.builder != nil {
		if index, found := r.builder.listIndexes[termHash]; found {
			return intersectPostings(matches, r.builder.lists[index].deltas, r.rowCount), nil
		}
		return nil, nil
	}
	bucketCount := uint64(len(r.offsets) - 1 - firstBucketSection)
	bucket, err := r.readTransientSection(firstBucketSection + int(termHash%bucketCount))
	if err != nil {
		return nil, err
	}
	for hash, deltas := range iterateBucket(bucket) {
		if hash == termHash {
			return intersectPostings(matches, deltas, r.rowCount), nil
		}
	}
	return nil, nil
}

// intersectPostings returns the rows of matches that a posting list has.
func intersectPostings(matches rowSet, deltas []byte, rowCount int) rowSet {
	intersection := make(rowSet, len(matches))
	for row := range iteratePostings(deltas, rowCount) {
		intersection[row>>6] |= 1 << (row & 63)
	}
	for index := range intersection {
		intersection[index] &= matches[index]
	}
	return intersection
}

func applyFilter(matches rowSet, filters []byte, condition filterCondition) {
	for index, word := range matches {
		for remaining := word; remaining != 0; remaining &= remaining - 1 {
			bit := bits.TrailingZeros64(remaining)
			if !condition.matches(binary.LittleEndian.Uint64(filters[(index<<6+bit)*filterBytes:])) {
				word &^= 1 << bit
			}
		}
		matches[index] = word
	}
}
