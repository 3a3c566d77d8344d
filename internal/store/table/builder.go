package table

import (
	"encoding/binary"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// postingList holds the rows that have one term.
type postingList struct {
	hash uint64
	// nextRow is one more than the last row. Each uvarint in deltas is a row minus the value of nextRow before it.
	nextRow int
	deltas  []byte
}

func (list *postingList) addRow(row int) {
	if row >= list.nextRow {
		list.deltas = binary.AppendUvarint(list.deltas, uint64(row-list.nextRow))
		list.nextRow = row + 1
	}
}

// addPostings adds the encoded rows of another table of rowCount rows, whose first row becomes firstRow.
func (list *postingList) addPostings(deltas []byte, firstRow, rowCount int) {
	extended := postingList{list.hash, list.nextRow, slices.Grow(list.deltas, len(deltas))} // On the stack, it needs no write barriers.
	for row := range iteratePostings(deltas, rowCount) {
		extended.addRow(firstRow + row)
	}
	*list = extended
}

// Builder accumulates rows. The zero value is empty.
type Builder struct {
	keys, filters      []byte
	names              model.Terms
	lists              []postingList
	listIndexes        map[uint64]int32
	mergedPostingBytes int
}

// Count returns the number of rows.
func (b *Builder) Count() int { return len(b.keys) / keyBytes }

// GetRow returns the row at index.
func (b *Builder) GetRow(index int) Row { return decodeRow(b.keys, index) }

// Grow makes room for rowCount more rows.
func (b *Builder) Grow(rowCount int) {
	b.keys, b.filters = slices.Grow(b.keys, rowCount*keyBytes), slices.Grow(b.filters, rowCount*filterBytes)
}

// Reset removes all rows. It keeps the memory unless that is much larger than the rows, because a Builder in constant use
// would otherwise keep the size of the largest burst.
func (b *Builder) Reset() {
	const maxCapacityRatio, smallCapacity = 32, 16 << 10
	if cap(b.keys) > max(maxCapacityRatio*len(b.keys), smallCapacity) {
		*b = Builder{}
	}
	b.keys, b.filters, b.names, b.lists = b.keys[:0], b.filters[:0], b.names[:0], b.lists[:0]
	clear(b.listIndexes)
	b.mergedPostingBytes = 0
}

// ResetAndFreeTerms is Reset, but keeps no memory for terms.
func (b *Builder) ResetAndFreeTerms() {
	*b = Builder{keys: b.keys, filters: b.filters}
	b.Reset()
}

// EstimateMergedBytes returns the heap that the rows and terms need, if Merge has added all of them.
func (b *Builder) EstimateMergedBytes() int {
	const bytesPerList = 96 // A postingList, its entry in listIndexes and its smallest allocation, with spare capacity.
	return len(b.keys) + len(b.filters) + len(b.names) + len(b.lists)*bytesPerList + b.mergedPostingBytes
}

// Add appends the row of one revision.
func (b *Builder) Add(header *model.TraceHeader, pageOffset, pageLength int) {
	row := b.Count()
	b.keys = appendRow(b.keys, Row{header.TraceID, header.AcceptedAtUnixMicro, uint32(pageOffset), uint32(pageLength)})
	b.filters = binary.LittleEndian.AppendUint64(b.filters, encodeFilter(header))
	for kind, value := range header.Terms.All() {
		b.addTerm(kind, value).addRow(row)
	}
}

// addTerm keeps the text of a new term, except that of an attribute, which is often unique to one trace.
func (b *Builder) addTerm(kind model.TermKind, value []byte) *postingList {
	list, isNew := b.getPostingList(hashTerm(kind, value))
	if isNew && kind != model.TermAttribute {
		b.names = model.AppendTerm(b.names, kind, value)
	}
	return list
}

func (b *Builder) getPostingList(hash uint64) (list *postingList, isNew bool) {
	if index, found := b.listIndexes[hash]; found {
		return &b.lists[index], false
	}
	if b.listIndexes == nil {
		b.listIndexes = make(map[uint64]int32)
	}
	index := len(b.lists)
	b.listIndexes[hash] = int32(index)
	b.lists = slices.Grow(b.lists, 1)[:index+1]
	b.lists[index] = postingList{hash: hash, deltas: b.lists[index].deltas[:0]}
	return &b.lists[index], true
}

// Merge appends the rows of source, and adds baseOffset to their page offsets.
func (b *Builder) Merge(source Decoded, baseOffset int64) {
	firstRow := b.Count()
	keys := source.sections[sectionKeys]
	rowCount := len(keys) / keyBytes
	b.Grow(rowCount)
	for index := range rowCount {
		row := decodeRow(keys, index)
		row.PageOffset += uint32(baseOffset)
		b.keys = appendRow(b.keys, row)
	}
	b.filters = append(b.filters, source.sections[sectionFilters]...)
	for kind, value := range model.Terms(source.sections[sectionNames]).All() {
		b.addTerm(kind, value)
	}
	for _, bucket := range source.sections[firstBucketSection:] {
		for hash, deltas := range iterateBucket(bucket) {
			list, _ := b.getPostingList(hash)
			previousLength := len(list.deltas)
			list.addPostings(deltas, firstRow, rowCount)
			b.mergedPostingBytes += len(list.deltas) - previousLength
		}
	}
}

func (b *Builder) listColumns() [firstBucketSection][]byte {
	return [...][]byte{b.keys, b.filters, b.names}
}

// GetMaxEncodedSize returns an upper bound of the bytes that AppendTo appends.
func (b *Builder) GetMaxEncodedSize() int {
	const maxSectionCount, maxListHeaderBytes = firstBucketSection + maxBucketCount, 8 + binary.MaxVarintLen32
	size := getDirectorySize(maxSectionCount) + maxSectionCount*checksum.Size + len(b.keys) + len(b.filters) + len(b.names)
	for index := range b.lists {
		size += maxListHeaderBytes + len(b.lists[index].deltas)
	}
	return size
}

// AppendTo appends the encoded table to dst. It does not modify the Builder.
func (b *Builder) AppendTo(dst []byte) []byte {
	bucketCount := min(maxBucketCount, 1+min(len(b.lists), b.Count())/termsPerBucket)
	start := len(dst)
	dst = append(dst, make([]byte, getDirectorySize(firstBucketSection+bucketCount))...)
	directory := append(make([]byte, 0, len(dst)-start), formatVersion, byte(bucketCount))
	sectionStart := len(dst)
	endSection := func() {
		dst = checksum.Append(dst, sectionStart)
		sectionStart = len(dst)
		directory = binary.LittleEndian.AppendUint32(directory, uint32(len(dst)-start))
	}
	for _, section := range b.listColumns() {
		dst = append(dst, section...)
		endSection()
	}
	// Each bucket is a linked list of indexes into b.lists, stored plus one.
	var heads [maxBucketCount]int32
	next := make([]int32, len(b.lists))
	for index := range b.lists {
		head := &heads[b.lists[index].hash%uint64(bucketCount)]
		next[index], *head = *head, int32(index+1)
	}
	for _, link := range heads[:bucketCount] {
		for ; link != 0; link = next[link-1] {
			list := &b.lists[link-1]
			dst = codec.AppendBytes(binary.LittleEndian.AppendUint64(dst, list.hash), list.deltas)
		}
		endSection()
	}
	copy(dst[start:], checksum.Append(directory, 0))
	return dst
}
