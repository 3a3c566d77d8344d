package traversal

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A host that returns after its expiry may have lost its buffer, its input or its history meanwhile. It then knows no key of the
// traces that finished without it, so the caller searches the store for them.

// ListAbsences returns the absences to check, and those among them whose host has a loss. The caller passes the latter to
// RecheckAbsences with each stored trace of the late window. It calls FinishAbsences once that and the search for TakeOverwrites are done.
func (e *Engine) ListAbsences() (absences, withLoss []feed.Absence) {
	if absences = e.tracker.ListAbsences(); len(absences) == 0 {
		return nil, nil
	}
	withLoss = slices.DeleteFunc(slices.Clone(absences), func(absence feed.Absence) bool {
		return !e.tracker.HasLossDuring(absence, absence.LeftAt, manifest.MaxTime)
	})
	for _, t := range e.traces { // The search may precede the commit of a revision in flight.
		if t.state == stateFinishing && (len(e.replayedOverwrites[t.id.FeedKey()]) > 0 || e.lacksAbsentHost(&t.facts, nil, withLoss)) {
			t.needsVerification = true
		}
	}
	return absences, withLoss
}

// RecheckAbsences reopens a finished trace whose missing entries lack a host that cannot account for its period.
func (e *Engine) RecheckAbsences(id model.TraceID, facts *manifest.Facts, missing []manifest.Missing, absences []feed.Absence) {
	if e.traces[id] == nil && e.lacksAbsentHost(facts, missing, absences) {
		e.effects.Reopen(id, "")
	}
}

// FinishAbsences takes a result of ListAbsences.
func (e *Engine) FinishAbsences(absences []feed.Absence) { e.tracker.RemoveAbsences(absences) }

func (e *Engine) lacksAbsentHost(facts *manifest.Facts, missing []manifest.Missing, absences []feed.Absence) bool {
	return slices.ContainsFunc(absences, func(absence feed.Absence) bool {
		isLoss := func(entry manifest.Missing) bool {
			return entry.Host == absence.Host && entry.Reason != model.ReasonUnreachable
		}
		return e.tracker.HasLossDuring(absence, facts.Start, facts.End) && !slices.ContainsFunc(missing, isLoss)
	})
}
