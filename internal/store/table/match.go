package table

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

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

func (set rowSet) iterate() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range set {
			for ; word != 0; word &= word - 1 {
				if !yield(index<<6 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// Match returns the rows that satisfy the query's terms, status, loss and duration, in the order they were added.
// It ignores the query's time bounds, cursor and limit.
func (r *Reader) Match(query *model.Query) ([]Row, error) {
	matches := newFullRowSet(r.rowCount)
	for kind, value := range query.Terms.All() {
		var err error
		if matches, err = r.intersectTerm(matches, hashTerm(kind, value)); err != nil || matches.countRows() == 0 {
			return nil, err
		}
	}
	if hasFilter(query) {
		if err := r.applyFilter(matches, query); err != nil || matches.countRows() == 0 {
			return nil, err
		}
	}
	keys, err := r.readTransientSection(sectionKeys)
	if err != nil {
		return nil, err
	}
	rows := make([]Row, 0, matches.countRows())
	for row := range matches.iterate() {
		rows = append(rows, decodeRow(keys, row))
	}
	return rows, nil
}

func (r *Reader) intersectTerm(matches rowSet, termHash uint64) (rowSet, error) {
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

func (r *Reader) applyFilter(matches rowSet, query *model.Query) error {
	filters, err := r.readTransientSection(sectionFilters)
	if err != nil {
		return err
	}
	condition := compileFilter(query)
	for index, word := range matches {
		for remaining := word; remaining != 0; remaining &= remaining - 1 {
			bit := bits.TrailingZeros64(remaining)
			if !condition.matches(binary.LittleEndian.Uint64(filters[(index<<6+bit)*filterBytes:])) {
				word &^= 1 << bit
			}
		}
		matches[index] = word
	}
	return nil
}
