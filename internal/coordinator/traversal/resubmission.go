package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// maxAgeError is the time by which the age of a resubmission may fall short, through rounding, transit and its commit.
const maxAgeError = 250 * time.Millisecond

// matchResubmission recognizes a round whose triggers a complete revision has already finished.
func (v *verifier) matchResubmission(t *trace, stored *manifest.Manifest) {
	isNew := func(trigger model.Trigger) bool {
		return !slices.ContainsFunc(stored.Triggers, func(listed model.Trigger) bool { return listed.Name == trigger.Name && listed.Host == trigger.Host })
	}
	if t.isResubmitted && stored.Status == model.StatusComplete && t.namedAt <= stored.Facts.End+maxAgeError && !slices.ContainsFunc(t.triggers, isNew) {
		t.namedAt, t.isRepetition, t.matchedReturnCount = stored.Facts.End, len(v.tracker.ListAbsences()) == 0, v.tracker.ReturnCount
	}
}

// keepsStatus reports whether the round would not exist without a resubmission, and has added nothing to the period. A host's
// later loss interval then does not count, as for any finished trace. The return of an expired host may correct such traces.
func (v *verifier) keepsStatus(t *trace) bool {
	return t.isRepetition && t.facts.End == t.namedAt && t.matchedReturnCount == v.tracker.ReturnCount
}
