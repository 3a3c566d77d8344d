package index

import (
	"cmp"
	"iter"
	"slices"
)

const memtableBucketBits = 16

// memtable holds the entries of the pack that is being indexed. It is a chained hash table on the leading bits of
// the hash, so that the buckets are already in the order of a run.
type memtable struct {
	entries []entry
	// heads and next hold indexes into entries, plus one. A chain is in descending order of position.
	heads [1 << memtableBucketBits]int32
	next  []int32
}

func (m *memtable) add(item entry) {
	head := &m.heads[item.hash>>(64-memtableBucketBits)]
	m.entries, m.next = append(m.entries, item), append(m.next, *head)
	*head = int32(len(m.entries))
}

func (m *memtable) reset() {
	m.entries, m.next = m.entries[:0], m.next[:0]
	clear(m.heads[:])
}

func (m *memtable) appendLocations(dst []Location, hash uint64) []Location {
	start := len(dst)
	for link := m.heads[hash>>(64-memtableBucketBits)]; link != 0; link = m.next[link-1] {
		if item := &m.entries[link-1]; item.hash == hash {
			dst = append(dst, item.Location)
		}
	}
	slices.Reverse(dst[start:])
	return dst
}

func (m *memtable) iterateSorted() iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		var bucket []entry
		for _, link := range &m.heads {
			for bucket = bucket[:0]; link != 0; link = m.next[link-1] {
				bucket = append(bucket, m.entries[link-1])
			}
			if len(bucket) > 1 {
				slices.SortFunc(bucket, func(a, b entry) int {
					return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.Position, b.Position))
				})
			}
			for _, item := range bucket {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}
