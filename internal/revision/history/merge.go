package history

import (
	"context"
	"errors"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// Merge returns the union of two histories of a trace, with the best copy of each revision. If they have diverged, it
// appends a revision that combines their heads. imported must not be empty. Neither argument is modified.
func Merge(ctx context.Context, stored, imported []model.Revision) ([]model.Revision, error) {
	stored, storedLoss, storedErr := ExtractSegmentLoss(stored)
	imported, importedLoss, importedErr := ExtractSegmentLoss(imported)
	if err := errors.Join(storedErr, importedErr); err != nil {
		return nil, err
	}
	storedKeys := listKeys(stored)
	// Markers count, because their successors do not know the revisions that replace them.
	hasDiverged := slices.ContainsFunc(listKeys(imported), func(key revisionKey) bool {
		return slices.ContainsFunc(storedKeys, key.hasSameNumber) && !slices.Contains(storedKeys, key)
	})
	stored = removeObsoleteMarkers(stored, imported)
	imported = removeObsoleteMarkers(imported, stored)
	headKeys := listRemainingHeads(imported, stored, hasDiverged)
	for _, key := range listRemainingHeads(stored, imported, hasDiverged) {
		headKeys = append(slices.DeleteFunc(headKeys, func(other revisionKey) bool { return other == key }), key)
	}
	var union revisionSet
	union.addRevisions(stored)
	union.addRevisions(imported)
	merged := union.revisions
	if heads, end := findHeads(merged); len(heads) > 1 || len(headKeys) > 1 || len(headKeys) == 1 && headKeys[0] != union.keys[heads[0]] {
		if len(headKeys) == 0 { // Each history lacks the revision that precedes the head of the other.
			headKeys = union.keys
		}
		combined, err := union.createMergeRevision(ctx, headKeys, end)
		if err != nil {
			return nil, err
		}
		merged = append(merged, combined)
	}
	if err := MarkStorageLoss(&merged[len(merged)-1], max(storedLoss, importedLoss), manifest.CauseLostSegment); err != nil {
		return nil, err
	}
	return merged, propagateLoss(merged)
}

// IsEquivalent reports whether two histories have the same revisions, span data and storage losses.
func IsEquivalent(first, second []model.Revision) bool {
	var a, b revisionSet
	a.addRevisions(first)
	b.addRevisions(second)
	_, firstLoss, _ := ExtractSegmentLoss(first) // A manifest with a loss has been decoded.
	_, secondLoss, _ := ExtractSegmentLoss(second)
	return firstLoss == secondLoss && slices.Equal(a.keys, b.keys) && slices.EqualFunc(a.revisions, b.revisions, func(a, b model.Revision) bool {
		return countDataBytes(&a) == countDataBytes(&b) && findLosses(a).data == findLosses(b).data
	})
}

// listRemainingHeads returns the heads of revisions that no revision of others has taken over.
func listRemainingHeads(revisions, others []model.Revision, hasDiverged bool) (remaining []revisionKey) {
	heads, _ := findHeads(revisions)
	otherHeads, _ := findHeads(others)
	otherKeys := listKeys(others)
	for _, index := range heads {
		key := getKey(&revisions[index])
		isOtherHead := slices.ContainsFunc(otherHeads, func(index int) bool { return otherKeys[index] == key })
		successor := slices.IndexFunc(otherKeys, key.precedes)
		isAbsentPredecessor := successor >= 0 && !hasDiverged && containsTerms(others[successor].Header.Terms, revisions[index].Header.Terms)
		if isOtherHead || !isAbsentPredecessor && !slices.Contains(otherKeys, key) {
			remaining = append(remaining, key)
		}
	}
	return remaining
}

// revisionSet holds the best copy of each revision of one trace.
type revisionSet struct {
	revisions []model.Revision
	keys      []revisionKey
}

// addRevisions keeps the order of revisions, and inserts each new one before its known successors. It prefers a copy with
// no loss, and then one with more span data.
func (set *revisionSet) addRevisions(revisions []model.Revision) {
	start := 0
	for _, added := range revisions {
		key := getKey(&added)
		index := slices.Index(set.keys, key)
		if index < 0 {
			if index = start + slices.IndexFunc(set.keys[start:], key.precedes); index < start {
				index = len(set.keys)
			}
			set.revisions, set.keys = slices.Insert(set.revisions, index, added), slices.Insert(set.keys, index, key)
		} else if known := &set.revisions[index]; index != start-1 && findLosses(*known).data != NoLoss { // Not a repetition without data.
			if findLosses(added).data == NoLoss || countDataBytes(&added) > countDataBytes(known) {
				*known = added
			}
		} else if known.Header.Status == model.StatusCollecting && index != start-1 && findLosses(added).data == NoLoss {
			known.Header, known.Manifest, known.Shared = added.Header, added.Manifest, added.Shared // It may have got its status since.
		}
		start = index + 1
	}
}

// createMergeRevision returns a revision with no span data that follows all of the set. A leader continues from the
// progress of the last head that has a host.
func (set *revisionSet) createMergeRevision(ctx context.Context, headKeys []revisionKey, end sequencePosition) (model.Revision, error) {
	var heads []model.Revision
	baseIndex, isUnfinished := 0, false
	for index, key := range headKeys {
		head := set.revisions[slices.Index(set.keys, key)]
		if heads = append(heads, head); head.Header.HostCount > 0 {
			baseIndex = index
		}
		isUnfinished = isUnfinished || head.Header.Status == model.StatusCollecting
	}
	combined := heads[baseIndex]
	combined.Header.Status, combined.Data = model.StatusIncomplete, nil
	if err := combineHeads(&combined, slices.Delete(heads, baseIndex, baseIndex+1)); err != nil {
		return combined, err
	}
	combined.Header.AcceptedAtUnixMicro, combined.Header.Revision = end.acceptedAtUnixMicro, end.number+1
	stored, err := manifest.Read(&combined)
	if err != nil {
		return combined, err
	}
	for _, key := range set.keys {
		stored.StoredAtUnixMicro = max(stored.StoredAtUnixMicro, key.storedAtUnixMicro+int64(len(set.keys))) // Makes the key unique.
	}
	if stored.Gaps = slices.DeleteFunc(stored.Gaps, isStorageGap); isUnfinished {
		stored.Gaps = append(stored.Gaps, newStorageGap(PossibleLoss, manifest.CauseUnfinishedCollection))
	}
	// The headers cannot tell whether two heads hold the same spans. A read reports damaged span data.
	if trace, err := new(assembly.Assembler).Describe(ctx, combined.Header.TraceID, model.StoredTrace{Revisions: set.revisions}); err == nil {
		var spanCount uint32
		for _, host := range trace.Hosts {
			spanCount += uint32(host.SpanCount)
			if index := findHost(stored.Hosts, host.Host); index >= 0 {
				stored.Hosts[index].SpanCount = max(stored.Hosts[index].SpanCount, uint32(host.SpanCount))
			}
		}
		combined.Header.SpanCount = spanCount
	}
	stored.FinishedAtUnixMicro = 0 // It finishes when it is stored.
	encodeManifest(&combined, &stored)
	return combined, ctx.Err()
}
