package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// The shard time lacks an outage until the first host that has outlived it answers. A trigger or a record that precedes that
// answer ends a period on the old clock, which may be before the request began. The leader may fail before or after the answer.

// ClockJump says that Missed was added to the shard time when that was At. The shard time had lacked it since From.
type ClockJump struct {
	From   time.Duration `json:"from"`
	At     time.Duration `json:"at"`
	Missed time.Duration `json:"missed"`
}

// Apply converts a time to the clock after the jump.
func (jump ClockJump) Apply(at time.Duration) time.Duration {
	if at < jump.From || at > jump.At {
		return at
	}
	return at + jump.Missed
}

// clockRecord is the part of a record from which a new leader corrects the times of earlier terms.
type clockRecord struct {
	// UncorrectedSince is the start of the first term that had a trigger before a host had corrected the shard time, or nil.
	UncorrectedSince *time.Duration `json:"uncorrected_since,omitempty"`
	ClockJumps       []ClockJump    `json:"clock_jumps,omitempty"` // Those of the late window.
}

// recordUncorrectedTrigger makes a record due at the first trigger that precedes the correction.
func (t *Tracker) recordUncorrectedTrigger() {
	if h := &t.history; !t.IsClockCorrected() && h.clock.UncorrectedSince == nil {
		h.clock.UncorrectedSince, h.recordedAt = new(h.termStart), never
	}
}

func (t *Tracker) getClockRecord(now time.Duration) clockRecord {
	clock := &t.history.clock
	clock.ClockJumps = slices.DeleteFunc(clock.ClockJumps, func(jump ClockJump) bool { return now-jump.At-jump.Missed > model.LateWindow })
	if t.IsClockCorrected() {
		return clockRecord{ClockJumps: clock.ClockJumps}
	}
	return *clock
}

func (t *Tracker) addClockJump(now, missed time.Duration) ClockJump {
	h := &t.history
	jump := ClockJump{h.termStart, now - missed, missed}
	if h.clock.UncorrectedSince != nil {
		jump.From, h.recordedAt = *h.clock.UncorrectedSince, never
	}
	h.clock.ClockJumps, h.hasChanged = append(h.clock.ClockJumps, jump), true
	return jump
}

// CorrectTime converts a stored time to the current clock.
func (t *Tracker) CorrectTime(at time.Duration) time.Duration {
	for _, jump := range t.history.clock.ClockJumps {
		at = jump.Apply(at)
	}
	return at
}
