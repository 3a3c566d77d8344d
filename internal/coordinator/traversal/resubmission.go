package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// maxAgeError is the time by which the age of a resubmission may fall short, through rounding, transit and its commit.
const maxAgeError = 250 * time.Millisecond

// matchResubmission recognizes a round whose triggers a stored revision has already recorded. Any other resubmission is
// accepted only now, so it is verified up to now.
func (v *verifier) matchResubmission(t *trace, stored *manifest.Manifest) {
	isNew := func(trigger model.Trigger) bool {
		return !slices.ContainsFunc(stored.Triggers, func(listed model.Trigger) bool { return listed.Name == trigger.Name && listed.Host == trigger.Host })
	}
	isComparable := stored.Facts.End >= v.termStart || v.tracker.IsClockCorrected() // The shard time may still lack an outage.
	t.isResubmitted = t.isResubmitted && isComparable && t.attemptedAt <= stored.Facts.End+maxAgeError && !slices.ContainsFunc(t.triggers, isNew)
	if t.isResubmitted {
		t.namedAt, t.matchedReturnCount = stored.Facts.End, v.tracker.ReturnCount
		t.isRepetition = stored.Status == model.StatusComplete && len(v.tracker.ListAbsences()) == 0
	}
}

// keepsStatus reports whether the round would not exist without a resubmission, and has added nothing to the period. A host's
// later loss interval then does not count, as for any finished trace. The return of an expired host may correct such traces.
func (v *verifier) keepsStatus(t *trace) bool {
	return t.isRepetition && t.facts.End == t.namedAt && t.matchedReturnCount == v.tracker.ReturnCount
}
