package catalog

import (
	"cmp"
	"slices"
	"sort"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// Extent is the byte range [Start, End) of a pack or a fragment.
type Extent struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Length returns the number of bytes in the extent.
func (extent Extent) Length() int64 { return extent.End - extent.Start }

// ExtentSet is a sorted list of non-empty extents that neither overlap nor touch. No method modifies its receiver.
type ExtentSet []Extent

// NewExtentSet returns the union of non-empty extents. It reuses their memory.
func NewExtentSet(extents []Extent) ExtentSet {
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Compare(a.Start, b.Start) })
	union := extents[:0]
	for _, extent := range extents {
		if last := len(union) - 1; last >= 0 && extent.Start <= union[last].End {
			union[last].End = max(union[last].End, extent.End)
		} else {
			union = append(union, extent)
		}
	}
	return union
}

// CountBytes returns the number of bytes in the set.
func (set ExtentSet) CountBytes() (count int64) {
	for _, extent := range set {
		count += extent.Length()
	}
	return count
}

// GetEnd returns the end of the last extent, or zero for an empty set.
func (set ExtentSet) GetEnd() int64 {
	if len(set) == 0 {
		return 0
	}
	return set[len(set)-1].End
}

// Add returns the union of the set and added, which must not be empty.
func (set ExtentSet) Add(added Extent) ExtentSet {
	union := make(ExtentSet, 0, len(set)+1)
	for index, extent := range set {
		switch {
		case extent.End < added.Start:
			union = append(union, extent)
		case extent.Start > added.End:
			return append(append(union, added), set[index:]...)
		default:
			added = Extent{min(added.Start, extent.Start), max(added.End, extent.End)}
		}
	}
	return append(union, added)
}

// Subtract returns the bytes of the set that are not in removed.
func (set ExtentSet) Subtract(removed ExtentSet) ExtentSet {
	var difference ExtentSet
	for _, extent := range set {
		for len(removed) > 0 && removed[0].End <= extent.Start {
			removed = removed[1:]
		}
		for _, overlap := range removed {
			if overlap.Start >= extent.End {
				break
			}
			if overlap.Start > extent.Start {
				difference = append(difference, Extent{extent.Start, overlap.Start})
			}
			extent.Start = overlap.End
		}
		if extent.Length() > 0 {
			difference = append(difference, extent)
		}
	}
	return difference
}

// Intersect returns the bytes that are in both sets.
func (set ExtentSet) Intersect(other ExtentSet) ExtentSet { return set.Subtract(set.Subtract(other)) }

// Find returns the extent that contains offset.
func (set ExtentSet) Find(offset int64) (Extent, bool) {
	index := sort.Search(len(set), func(index int) bool { return set[index].End > offset })
	if index == len(set) || set[index].Start > offset {
		return Extent{}, false
	}
	return set[index], true
}

// Contains reports whether every byte of extent is in the set.
func (set ExtentSet) Contains(extent Extent) bool {
	enclosing, found := set.Find(extent.Start)
	return found && extent.End <= enclosing.End
}

func appendExtentSet(dst []byte, set ExtentSet) []byte {
	dst = appendIntegers(dst, int64(len(set)))
	for _, extent := range set {
		dst = appendIntegers(dst, extent.Start, extent.End)
	}
	return dst
}

func readExtent(reader *codec.Reader) Extent {
	extent := Extent{int64(reader.ReadUvarint32()), int64(reader.ReadUvarint32())}
	if extent.Length() <= 0 {
		reader.Fail()
	}
	return extent
}

func readExtentSet(reader *codec.Reader) ExtentSet {
	const minExtentBytes = 2
	var extents []Extent
	for range reader.ReadCount(minExtentBytes) {
		extents = append(extents, readExtent(reader))
	}
	return NewExtentSet(extents)
}
