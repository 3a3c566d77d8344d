package table

import "github.com/dalmora-pay/retrace/internal/model"

// ListRows returns all rows, in the order they were added.
func (d Decoded) ListRows() []Row {
	rows := make([]Row, len(d.sections[sectionKeys])/keyBytes)
	for index := range rows {
		rows[index] = decodeRow(d.sections[sectionKeys], index)
	}
	return rows
}

// EncodeWithout returns the table without the rows for which isRemoved is true, and without the terms that only they
// have. The result is not longer than the original encoding.
func (d Decoded) EncodeWithout(isRemoved func(Row) bool) []byte {
	const removed = -1
	var b Builder
	rows := d.ListRows()
	newIndexes := make([]int, len(rows))
	for index, row := range rows {
		if newIndexes[index] = removed; !isRemoved(row) {
			newIndexes[index] = b.Count()
			b.keys, b.filters = appendRow(b.keys, row), append(b.filters, d.sections[sectionFilters][index*filterBytes:][:filterBytes]...)
		}
	}
	for _, bucket := range d.sections[firstBucketSection:] {
		for hash, deltas := range iterateBucket(bucket) {
			for row := range iteratePostings(deltas, len(rows)) {
				if newIndexes[row] != removed {
					list, _ := b.getPostingList(hash)
					list.addRow(newIndexes[row])
				}
			}
		}
	}
	for kind, value := range model.Terms(d.sections[sectionNames]).All() {
		if _, isUsed := b.listIndexes[hashTerm(kind, value)]; isUsed {
			b.names = model.AppendTerm(b.names, kind, value)
		}
	}
	return b.AppendTo(nil)
}
