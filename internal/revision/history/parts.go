package history

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A restore commits a large trace in parts. The last revision of each part but the final one has a part mark: a gap that ends with the
// revision that followed in the backup.

func isPartMark(gap manifest.Missing) bool {
	return isStorageGap(gap) && (gap.Cause == manifest.CauseFinishedPart || gap.Cause == manifest.CauseCollectingPart)
}

// AddPartMark makes a revision incomplete until its successor is restored.
func AddPartMark(revision *model.Revision) error {
	cause := manifest.CauseFinishedPart
	if revision.Header.Status == model.StatusCollecting {
		revision.Header.Status, cause = model.StatusIncomplete, manifest.CauseCollectingPart
	}
	return MarkStorageLoss(revision, PossibleLoss, cause)
}

// removePartMark is the inverse of AddPartMark. It reports whether revision had a mark.
func removePartMark(revision *model.Revision) (isRemoved bool) {
	if findLosses(*revision).data == NoLoss {
		return false
	}
	stored, err := manifest.Read(revision)
	index := slices.IndexFunc(stored.Gaps, isPartMark)
	if err != nil || index < 0 {
		return false
	}
	unmarked := *revision
	if stored.Gaps[index].Cause == manifest.CauseCollectingPart {
		unmarked.Header.Status, stored.Status = model.StatusCollecting, model.StatusCollecting
	}
	stored.Gaps = slices.Delete(stored.Gaps, index, index+1)
	encodeManifest(&unmarked, &stored)
	*revision = unmarked
	return true
}

// HasPartMark reports whether a restore stored revision as the end of a part.
func HasPartMark(revision model.Revision) bool { return removePartMark(&revision) }

// RemoveLastPartMark returns revisions without the part mark of the last one, and whether it had one. It does not modify revisions.
func RemoveLastPartMark(revisions []model.Revision) (_ []model.Revision, isRemoved bool) {
	if len(revisions) == 0 {
		return revisions, false
	}
	last := revisions[len(revisions)-1]
	if !removePartMark(&last) {
		return revisions, false
	}
	return append(slices.Clone(revisions[:len(revisions)-1]), last), true
}

// RemoveObsoletePartMarks removes the mark of each revision whose successor was restored. A successor from a leader or a merge
// repeats the loss, so the mark then stays. It modifies revisions.
func RemoveObsoletePartMarks(revisions []model.Revision) {
	for index := 1; index < len(revisions); index++ {
		previous, successor := revisions[index-1], revisions[index]
		if !removePartMark(&previous) || !IsLinear(revisions[index-1:index+1]) {
			continue
		}
		if removePartMark(&successor); !HasStorageLoss(successor) {
			revisions[index-1] = previous
		}
	}
}
