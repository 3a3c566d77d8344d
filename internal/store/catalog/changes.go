package catalog

import "slices"

// A shard has thousands of packs and blobs, of which a command changes one or two. Background tasks therefore keep the catalog
// that they have processed, and ask what differs. Two catalogs share the memory of their lists unless a command between them
// has copied a list, so the comparison usually takes time in proportion to the differences.

// ListPacksChangedSince returns, in commit order, the packs that are open or absent in one of the two catalogs, or whose
// extents differ. previous may be nil, which stands for an empty catalog.
func (c *Catalog) ListPacksChangedSince(previous *Catalog) []PackID {
	if previous == nil {
		previous = new(Catalog)
	}
	ids := listDifferences(previous.Sealed, c.Sealed, func(pack *Pack) PackID { return pack.ID }, func(a, b *Pack) bool {
		return a.Length == b.Length && len(a.Losses) == len(b.Losses) && slices.Equal(a.Erased, b.Erased) && slices.Equal(a.Removed, b.Removed)
	})
	for _, open := range []*Pack{&previous.Open, &c.Open} {
		if open.Length > 0 {
			ids = append(ids, open.ID)
		}
	}
	slices.SortFunc(ids, PackID.Compare)
	return slices.Compact(ids)
}

// ListClosedBlobsChangedSince returns, in order, the blobs that are closed in only one of the two catalogs, or whose descriptions differ.
func (c *Catalog) ListClosedBlobsChangedSince(previous *Catalog) []BlobID {
	return listDifferences(previous.ClosedBlobs, c.ClosedBlobs, func(blob *Blob) BlobID { return blob.ID }, func(a, b *Blob) bool {
		return a.Generation == b.Generation && a.IsLossAccepted == b.IsLossAccepted
	})
}

// listDifferences compares two lists that are sorted by ID, and whose elements are never modified.
func listDifferences[Element any](first, second []Element, getID func(*Element) PackID, isEqual func(a, b *Element) bool) (ids []PackID) {
	for len(first) > 0 && len(second) > 0 {
		a, b := &first[0], &second[0]
		switch order := getID(a).Compare(getID(b)); {
		case a == b:
			sharedCount := min(len(first), len(second))
			first = first[sharedCount:]
			second = second[sharedCount:]
		case order < 0:
			ids = append(ids, getID(a))
			first = first[1:]
		case order > 0:
			ids = append(ids, getID(b))
			second = second[1:]
		default:
			if !isEqual(a, b) {
				ids = append(ids, getID(a))
			}
			first = first[1:]
			second = second[1:]
		}
	}
	for _, rest := range [][]Element{first, second} {
		for index := range rest {
			ids = append(ids, getID(&rest[index]))
		}
	}
	return ids
}

// Worklist holds the packs that a background task has yet to look at. The zero value lists every pack. It is not safe for concurrent use.
type Worklist struct {
	seen *Catalog
	ids  map[PackID]struct{}
}

// Add lists a pack, which the catalog need not have.
func (w *Worklist) Add(id PackID) {
	if w.ids == nil {
		w.ids = make(map[PackID]struct{})
	}
	w.ids[id] = struct{}{}
}

// Remove unlists a pack until it changes, or is added.
func (w *Worklist) Remove(id PackID) {
	if delete(w.ids, id); len(w.ids) == 0 {
		w.ids = nil // An iteration takes time in proportion to the peak size of a map.
	}
}

// Update adds the packs that have changed since the previous call, and returns all listed ones in commit order.
func (w *Worklist) Update(state *Catalog) []PackID {
	ids := w.Peek(state)
	w.seen = state
	w.ids = make(map[PackID]struct{}, len(ids))
	for _, id := range ids {
		w.ids[id] = struct{}{}
	}
	return ids
}

// Peek returns the result of Update, and changes nothing.
func (w *Worklist) Peek(state *Catalog) []PackID {
	ids := state.ListPacksChangedSince(w.seen)
	for id := range w.ids {
		ids = append(ids, id)
	}
	slices.SortFunc(ids, PackID.Compare)
	return slices.Compact(ids)
}
