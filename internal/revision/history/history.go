// Package history combines the revisions of one trace, so that a read, a search, an export and a backup agree on them. It
// reads no clock and performs no I/O.
//
// A history lists revisions in commit order. A head is a revision whose content no later one has taken over. A history has
// several heads if its revisions were written independently: in two clusters, before and after a forced recovery, or by a
// release that started again at revision 1.
//
// Invariant: the last revision that Summarize or Merge returns has the losses and the search terms of all heads.
package history

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// revisionKey is equal for all copies of one revision, whichever storage losses they record.
type revisionKey struct {
	acceptedAtUnixMicro, storedAtUnixMicro int64
	number, spanCount                      uint32
	manifestHash                           uint64 // Zero unless the manifest cannot be decoded.
}

func getKey(revision *model.Revision) revisionKey {
	key := revisionKey{acceptedAtUnixMicro: revision.Header.AcceptedAtUnixMicro, number: revision.Header.Revision, spanCount: revision.Header.SpanCount}
	if stored, err := manifest.Decode(revision.Manifest); err == nil {
		key.storedAtUnixMicro = stored.StoredAtUnixMicro
	} else {
		key.manifestHash = xxhash.Sum64(revision.Manifest)
	}
	return key
}

func listKeys(revisions []model.Revision) []revisionKey {
	keys := make([]revisionKey, len(revisions))
	for index := range revisions {
		keys[index] = getKey(&revisions[index])
	}
	return keys
}

func (key revisionKey) precedes(other revisionKey) bool {
	return key.acceptedAtUnixMicro == other.acceptedAtUnixMicro && key.number < other.number
}

func (key revisionKey) hasSameNumber(other revisionKey) bool {
	return key.acceptedAtUnixMicro == other.acceptedAtUnixMicro && key.number == other.number
}

// sequencePosition is the earliest acceptance time of a history, and the highest revision number with that time. A revision
// with that time and a higher number was written by a leader or a merge that knew the whole history.
type sequencePosition struct {
	acceptedAtUnixMicro int64
	number              uint32
}

// findHeads returns ascending indexes into revisions.
func findHeads(revisions []model.Revision) (heads []int, end sequencePosition) {
	for index := range revisions {
		header := &revisions[index].Header
		if index == 0 || header.AcceptedAtUnixMicro < end.acceptedAtUnixMicro {
			heads, end = append(heads, index), sequencePosition{header.AcceptedAtUnixMicro, header.Revision}
			continue
		}
		switch previous := &revisions[index-1]; {
		case header.AcceptedAtUnixMicro == end.acceptedAtUnixMicro && header.Revision > end.number:
			heads, end.number = append(heads[:0], index), header.Revision
		case header.AcceptedAtUnixMicro == previous.Header.AcceptedAtUnixMicro &&
			(header.Revision > previous.Header.Revision || getKey(previous) == getKey(&revisions[index])):
			heads[len(heads)-1] = index
		default:
			heads = append(heads, index)
		}
	}
	return heads, end
}

// Summarize makes the last revision describe the whole history. A leader continues from that revision. It modifies
// revisions.
func Summarize(revisions []model.Revision) ([]model.Revision, error) {
	if len(revisions) < 2 {
		return revisions, nil
	}
	revisions = removeObsoleteMarkers(revisions, nil)
	last := &revisions[len(revisions)-1]
	if heads, end := findHeads(revisions); len(heads) > 1 {
		others := make([]model.Revision, len(heads)-1)
		for rank := range others {
			others[rank] = revisions[heads[rank]]
		}
		if combineHeads(last, others) == nil { // Otherwise package assembly reports the damaged manifest.
			last.Header.AcceptedAtUnixMicro, last.Header.Revision = end.acceptedAtUnixMicro, end.number
		}
	}
	return revisions, propagateLoss(revisions)
}

// HasSeveralHeads reports whether the last revision describes only a part of the history.
func HasSeveralHeads(revisions []model.Revision) bool {
	heads, _ := findHeads(revisions)
	return len(heads) > 1
}

// IsLinear reports whether each revision directly follows the one before it.
func IsLinear(revisions []model.Revision) bool {
	for index := 1; index < len(revisions); index++ {
		previous, header := &revisions[index-1].Header, &revisions[index].Header
		if header.AcceptedAtUnixMicro != previous.AcceptedAtUnixMicro || header.Revision != previous.Revision+1 {
			return false
		}
	}
	return true
}

// HasPrefix reports whether revisions starts with copies of the revisions of prefix.
func HasPrefix(revisions, prefix []model.Revision) bool {
	return len(prefix) <= len(revisions) && slices.Equal(listKeys(revisions[:len(prefix)]), listKeys(prefix))
}

// ContainsAll reports whether revisions has a copy of each of others, except those from AppendUnfinishedMarker.
func ContainsAll(revisions, others []model.Revision) bool {
	keys := listKeys(revisions)
	return !slices.ContainsFunc(others, func(other model.Revision) bool {
		return !slices.Contains(keys, getKey(&other)) && !isUnfinishedMarker(&other)
	})
}

func countDataBytes(revision *model.Revision) (count int) {
	for _, data := range revision.Data {
		count += len(data.Blocks)
	}
	return count
}
