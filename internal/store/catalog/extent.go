package catalog

// Extent is the byte range [Start, End) of a pack.
type Extent struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Length returns the number of bytes in the extent.
func (extent Extent) Length() int64 { return extent.End - extent.Start }

// ExtentSet is a sorted list of non-empty extents that neither overlap nor touch. No method modifies its receiver.
type ExtentSet []Extent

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
	for _, extent := range set {
		if extent.Start <= offset && offset < extent.End {
			return extent, true
		}
	}
	return Extent{}, false
}

// Contains reports whether every byte of extent is in the set.
func (set ExtentSet) Contains(extent Extent) bool {
	enclosing, found := set.Find(extent.Start)
	return found && extent.End <= enclosing.End
}
