package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	maxRepetitionCount = 256
	// repetitionRetention is the longest time for which a trace is pending.
	repetitionRetention = 40 * time.Second
)

// repetition says that the pending triggers of a trace, up to Position, only resubmit those of its complete revision. The shard's
// state has the age only of a single submission, so a new leader would otherwise verify several like new triggers.
type repetition struct {
	TraceID  model.TraceID `json:"trace_id"`
	Position uint64        `json:"position"`
	addedAt  time.Duration
}

// AddRepetition adds a repetition to the records of this term. The return of an expired host removes it.
func (t *Tracker) AddRepetition(now time.Duration, id model.TraceID, position uint64) {
	h := &t.history
	if h.expireRepetitions(now); len(h.repetitions) < maxRepetitionCount {
		h.repetitions, h.hasChanged = append(h.repetitions, repetition{id, position, now}), true
	}
}

// HasRepetition reports whether the previous leader has recorded a repetition with these values.
func (t *Tracker) HasRepetition(id model.TraceID, position uint64) bool {
	return slices.Contains(t.history.inherited.Repetitions, repetition{TraceID: id, Position: position})
}

func (h *history) expireRepetitions(now time.Duration) {
	h.repetitions = slices.DeleteFunc(h.repetitions, func(listed repetition) bool { return now-listed.addedAt > repetitionRetention })
}
