package traversal

import "time"

// The shard time lacks an outage until the first host that has outlived it answers. A trigger or a record that precedes that
// answer ends a period on the old clock, which may be before the request began.

// clockJump says that missed was added to the shard time when that was at.
type clockJump struct{ at, missed time.Duration }

// HandleClockJump says that the shard time has advanced by the length of an outage, missed, to now.
func (e *Engine) HandleClockJump(now, missed time.Duration) {
	e.now = now
	e.tracker.HandleClockJump(now, missed)
	jump := clockJump{now - missed, missed}
	e.verifier.clockJumps = append(e.verifier.clockJumps, jump)
	for _, t := range e.traces {
		t.facts.End, t.namedAt = e.verifier.applyJump(t.facts.End, jump), e.verifier.applyJump(t.namedAt, jump)
		t.attemptedAt += missed // It is an age before a time on the old clock.
	}
}

func (v *verifier) applyJump(at time.Duration, jump clockJump) time.Duration {
	if at < v.termStart || at > jump.at {
		return at
	}
	return at + jump.missed
}

// correctEnd returns the end of a stored period on the current clock.
func (v *verifier) correctEnd(end time.Duration) time.Duration {
	for _, jump := range v.clockJumps {
		end = v.applyJump(end, jump)
	}
	return end
}
