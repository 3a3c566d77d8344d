package index

import (
	"cmp"
	"iter"
	"slices"

	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const memtableBucketBits = 16

var entryPool = bufferpool.NewSlicePool[entry](false)

// memtable holds the entries of the pack that is being indexed. It is a chained hash table on the leading bits of
// the hash.
type memtable struct {
	entries []entry
	// heads and next hold indexes into entries, plus one. A chain is in descending order of position.
	heads [1 << memtableBucketBits]int32
	next  []int32
}

func getBucket(hash uint64) uint64 { return hash >> (64 - memtableBucketBits) }

func (m *memtable) add(item entry) {
	head := &m.heads[getBucket(item.hash)]
	m.entries, m.next = append(m.entries, item), append(m.next, *head)
	*head = int32(len(m.entries))
}

func (m *memtable) reset() {
	m.entries, m.next = m.entries[:0], m.next[:0]
	clear(m.heads[:])
}

func (m *memtable) appendLocations(dst []Location, hash uint64) []Location {
	start := len(dst)
	for link := m.heads[getBucket(hash)]; link != 0; link = m.next[link-1] {
		if item := &m.entries[link-1]; item.hash == hash {
			dst = append(dst, item.Location)
		}
	}
	slices.Reverse(dst[start:])
	return dst
}

// iterateSorted uses a counting sort by bucket, because each step along a chain misses the CPU cache.
func (m *memtable) iterateSorted() iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		sorted := entryPool.Get(len(m.entries))[:len(m.entries)]
		defer entryPool.Put(sorted)
		offsets := new([len(m.heads) + 1]int32)
		for _, item := range m.entries {
			offsets[getBucket(item.hash)+1]++
		}
		for bucket := range m.heads {
			offsets[bucket+1] += offsets[bucket]
		}
		for _, item := range m.entries {
			offset := &offsets[getBucket(item.hash)]
			sorted[*offset] = item
			*offset++
		}
		start := int32(0)
		for _, end := range offsets[:len(m.heads)] {
			if end-start > 1 { // The entries of one hash are already in order of position.
				slices.SortStableFunc(sorted[start:end], func(a, b entry) int { return cmp.Compare(a.hash, b.hash) })
			}
			start = end
		}
		for _, item := range sorted {
			if !yield(item, nil) {
				return
			}
		}
	}
}
