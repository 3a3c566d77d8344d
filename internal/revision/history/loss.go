package history

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// The cause of a gap with model.ReasonStorageLost says what ends the loss:
//
//   - manifest.CauseLostSegment says that a whole revision may be absent. Only a backup that covers the segment ends it.
//   - manifest.CauseUnfinishedBackup ends with the revision that followed in the source cluster.
//   - manifest.CauseEarlierStorageLoss repeats the losses of earlier revisions, and ends with them.
//   - Any other concerns one copy of one revision, and ends with an intact copy of that revision.

// storageHost is the host of every such gap.
const storageHost = "store"

// encodedStorageHost is in every encoded manifest with such a gap, in all versions.
var encodedStorageHost = codec.AppendBytes(nil, storageHost)

// Loss is the certainty that stored spans are lost.
type Loss uint8

// The values of Loss are ordered, so max combines two of them.
const (
	NoLoss Loss = iota
	PossibleLoss
	ConfirmedLoss
)

// NewLoss converts two flags to a Loss.
func NewLoss(isFound, isConfirmed bool) Loss {
	switch {
	case !isFound:
		return NoLoss
	case isConfirmed:
		return ConfirmedLoss
	}
	return PossibleLoss
}

// lossSet holds the storage losses of one or more revisions, by what ends them.
type lossSet struct{ data, segment, unfinished, inherited Loss }

func (set lossSet) getHighest() Loss {
	return max(set.data, set.segment, set.unfinished, set.inherited)
}

func isStorageGap(gap manifest.Missing) bool { return gap.Reason == model.ReasonStorageLost }

func findLosses(revisions ...model.Revision) (set lossSet) {
	for index := range revisions {
		revision := &revisions[index]
		if revision.Header.Status == model.StatusComplete || !bytes.Contains(revision.Manifest, encodedStorageHost) {
			continue
		}
		stored, _ := manifest.Decode(revision.Manifest) // Package assembly reports a damaged manifest.
		for _, gap := range stored.Gaps {
			field := &set.data
			switch gap.Cause {
			case manifest.CauseLostSegment:
				field = &set.segment
			case manifest.CauseUnfinishedBackup:
				field = &set.unfinished
			case manifest.CauseEarlierStorageLoss:
				field = &set.inherited
			}
			*field = max(*field, NewLoss(isStorageGap(gap), gap.Confirmed))
		}
	}
	return set
}

// HasStorageLoss reports whether any of revisions has a gap with model.ReasonStorageLost.
func HasStorageLoss(revisions ...model.Revision) bool {
	return findLosses(revisions...).getHighest() != NoLoss
}

// HasLostSegment reports whether the revision has a gap with manifest.CauseLostSegment.
func HasLostSegment(revision *model.Revision) bool { return findLosses(*revision).segment != NoLoss }

// editGaps replaces the revision's gaps by the result of edit, and derives the status of a finished revision again.
func editGaps(revision *model.Revision, edit func([]manifest.Missing) []manifest.Missing) error {
	stored, err := manifest.Read(revision)
	if err != nil {
		return fmt.Errorf("read trace %s: %w", revision.Header.TraceID, err)
	}
	stored.Gaps = edit(stored.Gaps)
	encodeManifest(revision, &stored)
	return nil
}

// encodeManifest derives the status from stored.Gaps, unless both stored and the header of revision are collecting.
func encodeManifest(revision *model.Revision, stored *manifest.Manifest) {
	if revision.Header.Status != model.StatusCollecting || stored.Status != model.StatusCollecting {
		stored.Status = stored.ComputeStatus()
	}
	stored.Write(revision)
}

func newStorageGap(loss Loss, cause manifest.Cause) manifest.Missing {
	return manifest.Missing{Host: storageHost, Reason: model.ReasonStorageLost, Confirmed: loss == ConfirmedLoss, Cause: cause}
}

// MarkStorageLoss makes a revision say that stored spans are, or may be, lost. A collecting revision keeps its status.
func MarkStorageLoss(revision *model.Revision, loss Loss, cause manifest.Cause) error {
	if loss == NoLoss {
		return nil
	}
	return editGaps(revision, func(gaps []manifest.Missing) []manifest.Missing {
		gaps = slices.DeleteFunc(gaps, func(gap manifest.Missing) bool {
			isReplaced := isStorageGap(gap) && (gap.Cause == cause || gap.Cause == manifest.CauseEarlierStorageLoss && cause == manifest.CauseLostSegment)
			loss = max(loss, NewLoss(isReplaced, gap.Confirmed))
			return isReplaced
		})
		return append(gaps, newStorageGap(loss, cause))
	})
}

// CreateLostRevision returns the only revision of a trace whose revisions were all in lost segments. Its number is 0.
func CreateLostRevision(id model.TraceID, writtenAtUnixMicro int64) model.Revision {
	stored := manifest.Manifest{
		Status: model.StatusIncomplete, StoredAtUnixMicro: writtenAtUnixMicro,
		Evidence: manifest.EvidenceInferred, Gaps: []manifest.Missing{newStorageGap(ConfirmedLoss, manifest.CauseLostSegment)},
	}
	header := model.TraceHeader{TraceID: id, Status: stored.Status, ConfirmedLoss: true, Gap: model.GapConfirmed, AcceptedAtUnixMicro: writtenAtUnixMicro}
	return model.Revision{Header: header, Manifest: stored.Append(nil)}
}

// MarkInheritedLoss converts the storage losses that a leader has copied into a new revision to one inherited loss, so that
// they end with their originals. It reports whether it changed revision.
func MarkInheritedLoss(revision *model.Revision) bool {
	set, cause := findLosses(*revision), manifest.CauseEarlierStorageLoss
	if set.segment != NoLoss { // No earlier revision may be left to record it.
		cause = manifest.CauseLostSegment
	}
	return set.getHighest() != NoLoss && editGaps(revision, func(gaps []manifest.Missing) []manifest.Missing {
		return append(slices.DeleteFunc(gaps, isStorageGap), newStorageGap(set.getHighest(), cause))
	}) == nil
}

// propagateLoss makes the last revision repeat the storage losses of the others.
func propagateLoss(revisions []model.Revision) error {
	last := len(revisions) - 1
	if loss := findLosses(revisions[:last]...).getHighest(); loss != NoLoss && loss > findLosses(revisions[last]).getHighest() {
		return MarkStorageLoss(&revisions[last], loss, manifest.CauseEarlierStorageLoss)
	}
	return nil
}

// ExtractSegmentLoss returns a copy of revisions without the losses that concern the whole trace, and the loss of whole
// revisions among them. An inherited loss with no original counts as such.
func ExtractSegmentLoss(revisions []model.Revision) ([]model.Revision, Loss, error) {
	set := findLosses(revisions...)
	if max(set.data, set.unfinished) == NoLoss {
		set.segment = max(set.segment, set.inherited)
	}
	revisions = slices.Clone(revisions)
	for index := range revisions {
		if own := findLosses(revisions[index]); max(own.segment, own.inherited) == NoLoss {
			continue
		}
		err := editGaps(&revisions[index], func(gaps []manifest.Missing) []manifest.Missing {
			return slices.DeleteFunc(gaps, func(gap manifest.Missing) bool {
				return isStorageGap(gap) && slices.Contains([]manifest.Cause{manifest.CauseLostSegment, manifest.CauseEarlierStorageLoss}, gap.Cause)
			})
		})
		if err != nil {
			return nil, NoLoss, err
		}
	}
	return revisions, set.segment, nil
}

// AppendUnfinishedMarker finishes a history from a backup that ends with a collecting revision. The marker is an incomplete
// revision with no span data.
func AppendUnfinishedMarker(revisions []model.Revision) ([]model.Revision, error) {
	marker := revisions[len(revisions)-1]
	marker.Header.Revision++
	marker.Header.Status, marker.Data = model.StatusIncomplete, nil
	err := editGaps(&marker, func(gaps []manifest.Missing) []manifest.Missing {
		return append(slices.DeleteFunc(gaps, isStorageGap), newStorageGap(PossibleLoss, manifest.CauseUnfinishedBackup))
	})
	return append(revisions, marker), err
}

func isUnfinishedMarker(revision *model.Revision) bool {
	return findLosses(*revision).unfinished != NoLoss
}

// removeObsoleteMarkers removes each result of AppendUnfinishedMarker for which revisions or others has the real revision.
func removeObsoleteMarkers(revisions, others []model.Revision) []model.Revision {
	for index := len(revisions) - 1; index > 0; index-- {
		marker := &revisions[index]
		if isUnfinishedMarker(marker) && (hasRemovedMarker(others, marker) || replacesMarker(slices.Concat(revisions, others), marker)) {
			revisions = slices.Delete(revisions, index, index+1)
		}
	}
	return revisions
}

// hasRemovedMarker reports whether revisions continues, without marker, after the revision that marker was derived from.
func hasRemovedMarker(revisions []model.Revision, marker *model.Revision) bool {
	keys, markerKey := listKeys(revisions), getKey(marker)
	sourceKey := markerKey
	sourceKey.number--
	heads, _ := findHeads(revisions)
	index := slices.Index(keys, sourceKey)
	return index >= 0 && !slices.Contains(keys, markerKey) && !slices.ContainsFunc(heads, func(head int) bool { return keys[head] == sourceKey })
}

// replacesMarker reports whether revisions has the revision that marker was derived from, with its status or with a certain successor.
func replacesMarker(revisions []model.Revision, marker *model.Revision) bool {
	keys := listKeys(slices.DeleteFunc(slices.Clone(revisions), func(revision model.Revision) bool { return isUnfinishedMarker(&revision) }))
	markerKey := getKey(marker)
	sourceKey := markerKey
	sourceKey.number--
	isSettledSource := func(revision model.Revision) bool {
		return revision.Header.Status != model.StatusCollecting && !isUnfinishedMarker(&revision) && getKey(&revision) == sourceKey
	}
	if slices.ContainsFunc(revisions, isSettledSource) {
		return true
	}
	isAmbiguous := slices.ContainsFunc(keys, func(key revisionKey) bool { return key != sourceKey && key.hasSameNumber(sourceKey) })
	return !isAmbiguous && slices.Contains(keys, sourceKey) && slices.ContainsFunc(keys, markerKey.hasSameNumber)
}
