package traversal

import "time"

// HandleClockJump says that the shard time has advanced by the length of an outage, missed, to now.
func (e *Engine) HandleClockJump(now, missed time.Duration) {
	e.now = now
	jump := e.tracker.HandleClockJump(now, missed)
	for _, t := range e.traces {
		t.facts.End, t.namedAt, t.nextNamedAt = jump.Apply(t.facts.End), jump.Apply(t.namedAt), jump.Apply(t.nextNamedAt)
		t.attemptedAt += missed // It is an age before a time on the old clock.
	}
}
