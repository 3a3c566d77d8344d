package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
)

// The shard time lacks an outage until the first host that has outlived it answers. A trigger or a record that precedes that
// answer ends a period on the old clock, which may be before the request began. The leader may fail before or after the answer.

// clockRecord is the part of a record from which a new leader corrects the times of earlier terms.
type clockRecord struct {
	// UncorrectedSince is the start of the oldest term since which no host has corrected the shard time, or nil.
	UncorrectedSince *time.Duration       `json:"uncorrected_since,omitempty"`
	ClockJumps       []coverage.ClockJump `json:"clock_jumps,omitempty"` // Those of the late window.
}

// startClockRecord makes a record due, which must precede the triggers of the term in the log. A new shard has had no outage.
func (t *Tracker) startClockRecord(now time.Duration, inherited clockRecord) {
	h := &t.history
	h.clock, h.termStart, h.recordedAt = inherited, now, never
	if h.clock.UncorrectedSince == nil && t.options.CommittedAt > 0 {
		h.clock.UncorrectedSince = new(now)
	}
}

func (t *Tracker) getClockRecord(now time.Duration) clockRecord {
	clock := &t.history.clock
	clock.ClockJumps = slices.DeleteFunc(clock.ClockJumps, func(jump coverage.ClockJump) bool { return now-jump.At-jump.Missed > model.LateWindow })
	if t.IsClockCorrected() {
		return clockRecord{ClockJumps: clock.ClockJumps}
	}
	return *clock
}

// boundDeparture returns the latest time at which a host may have left. While the shard time lacks an outage, a departure in that outage
// seems to precede the traces before it.
func (t *Tracker) boundDeparture(host *Host) time.Duration {
	if host.isDepartureUncorrected && t.history.clock.UncorrectedSince != nil && !t.IsClockCorrected() {
		return max(host.LeftAt, t.history.termStart)
	}
	return host.LeftAt
}

func (t *Tracker) addClockJump(now, missed time.Duration) coverage.ClockJump {
	h := &t.history
	jump := coverage.ClockJump{From: h.termStart, At: now - missed, Missed: missed}
	if h.clock.UncorrectedSince != nil {
		jump.From = *h.clock.UncorrectedSince
	}
	h.clock.ClockJumps, h.recordedAt = append(h.clock.ClockJumps, jump), never
	return jump
}

// CorrectTime converts a stored time to the current clock.
func (t *Tracker) CorrectTime(at time.Duration) time.Duration {
	for _, jump := range t.history.clock.ClockJumps {
		at = jump.Apply(at)
	}
	return at
}
