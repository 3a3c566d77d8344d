package history

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// ConvertReleasedLosses returns a copy of revisions, which must have their span data, with manifest.CauseLostSegment for each gap with
// manifest.CauseLostSegmentOrFragment. The gap of a revision without span data may have either cause. It stays, and counts as both in the last
// revision of a backup, in which those releases marked every page after a lost segment.
func ConvertReleasedLosses(revisions []model.Revision, isBackup bool) ([]model.Revision, error) {
	isReleasedGap := func(gap manifest.Missing) bool {
		return isStorageGap(gap) && gap.Cause == manifest.CauseLostSegmentOrFragment
	}
	revisions = slices.Clone(revisions)
	for index := range revisions {
		revision := &revisions[index]
		hasData := countDataBytes(revision) > 0
		if findLosses(*revision).data == NoLoss || !hasData && (!isBackup || index < len(revisions)-1) {
			continue
		}
		err := editGaps(revision, func(gaps []manifest.Missing) []manifest.Missing {
			rank := slices.IndexFunc(gaps, isReleasedGap)
			if rank < 0 {
				return gaps
			}
			converted := newStorageGap(NewLoss(true, gaps[rank].Confirmed), manifest.CauseLostSegment)
			if hasData {
				gaps = slices.DeleteFunc(gaps, isReleasedGap)
			}
			return append(gaps, converted)
		})
		if err != nil {
			return nil, err
		}
	}
	return revisions, nil
}
