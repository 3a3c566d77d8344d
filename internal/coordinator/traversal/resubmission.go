package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const (
	// maxAgeError is the time by which the age of a resubmission may fall short, through rounding, transit and its commit.
	maxAgeError = 250 * time.Millisecond
	// maxCorrectionWait is the longest time for which a resubmission waits for the correction of the shard time.
	maxCorrectionWait = 2 * time.Second
)

// isComparable reports whether the shard time has counted all the time since the end of a stored period.
func (v *verifier) isComparable(stored *manifest.Manifest) bool {
	return stored.Facts.End >= v.termStart || v.tracker.IsClockCorrected()
}

func (e *Engine) awaitsCorrection(t *trace) bool {
	return t.isResubmitted && !e.tracker.IsClockCorrected() && e.now < t.startedAt+maxCorrectionWait
}

// postponeLoad reports whether the first load of t must be repeated, because matchResubmission cannot use its revisions yet.
func (e *Engine) postponeLoad(t *trace, revisions []model.Revision) bool {
	if t.isLoaded || !e.awaitsCorrection(t) {
		return false
	}
	if stored, isValid := decodeLastManifest(revisions); !isValid || e.verifier.isComparable(&stored) {
		return false
	}
	e.postponedLoads = append(e.postponedLoads, t)
	return true
}

func (e *Engine) startPostponedLoads() {
	e.postponedLoads = slices.DeleteFunc(e.postponedLoads, func(t *trace) bool {
		isDue := !e.awaitsCorrection(t)
		if isDue {
			e.startLoad(t, false)
		}
		return isDue
	})
}

// deferResubmission precedes deferTrigger for a named trigger that arrives during the commit of the status.
func (t *trace) deferResubmission(fedAt, age time.Duration) {
	t.isNextResubmitted, t.attemptedAt = age > 0 && (t.isNextResubmitted || !t.hasNextRound), max(t.attemptedAt, fedAt-age)
}

// matchResubmission recognizes a round whose triggers a stored revision has already recorded. Any other resubmission is
// accepted only now, so it is verified up to now.
func (v *verifier) matchResubmission(t *trace, stored *manifest.Manifest) {
	isNew := func(trigger model.Trigger) bool { return !containsTrigger(stored.Triggers, trigger) }
	t.isResubmitted = t.isResubmitted && v.isComparable(stored) && t.attemptedAt <= stored.Facts.End+maxAgeError && !slices.ContainsFunc(t.triggers, isNew)
	if t.hasResumedAge && stored.Status != model.StatusComplete { // The revision may be one of this round, whose answers are lost.
		t.isResubmitted = false
	}
	if t.isResubmitted {
		t.namedAt, t.isRepetition = stored.Facts.End, stored.Status == model.StatusComplete
		v.recordRepetition(t)
	}
}

func (v *verifier) recordRepetition(t *trace) {
	if t.isRepetition && !t.hasNextRound && t.absenceCount == v.tracker.CountAddedAbsences() {
		v.tracker.AddRepetition(v.now, t.id, t.triggerIndex)
	}
}

// joinRepetition replaces recordTrigger, and returns true, for a trigger that adds nothing to a round of resubmissions: a further
// attempt, or the renewal after an election.
func (e *Engine) joinRepetition(t *trace, trigger model.Trigger, fedAt, age time.Duration) bool {
	switch {
	case t.state == stateFinishing || !t.isResubmitted:
		return false
	case t.isResumedRepetition && trigger.Name == "" && trigger.Host == "":
		t.isResumedRepetition = false
	case !t.isRepetition || age == 0 || fedAt-age > t.namedAt+maxAgeError:
		return false
	default:
		if e.activateTrace(t); !containsTrigger(t.triggers, trigger) {
			return false
		}
	}
	wasRepetition := t.isRepetition
	e.verifier.recordTrigger(t, fedAt, 0, false)
	t.isRepetition = wasRepetition
	e.verifier.recordRepetition(t)
	return true
}

func containsTrigger(triggers []model.Trigger, trigger model.Trigger) bool {
	return slices.ContainsFunc(triggers, func(listed model.Trigger) bool { return listed.Name == trigger.Name && listed.Host == trigger.Host })
}

// keepsStatus reports whether the round would not exist without a resubmission, and has added nothing to the period. A host's
// later loss interval then does not count, as for any finished trace. The return of an expired host may correct such traces,
// and the search for those skips t.
func (v *verifier) keepsStatus(t *trace) bool {
	return t.isRepetition && t.facts.End == t.namedAt && t.absenceCount == v.tracker.CountAddedAbsences()
}
