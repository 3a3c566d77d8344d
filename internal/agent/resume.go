package agent

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
)

const (
	// minPause exceeds the interval between two drains of a running agent.
	minPause = buffer.CheckInterval + buffer.MinStall
	// exportPriorityDuration covers the exports that fit the ring's reserve.
	exportPriorityDuration = 100 * time.Millisecond
)

// exportPriority lets the OTLP exports that waited during a pause use the ring's reserve before the waiting triggers are
// pinned, as the input of the Go library does. The queue of their exporter may be full, and then it drops each new span until
// an export succeeds. That overwrites nothing, because eviction waits for the readers of triggers.
type exportPriority struct{ drainedAt, endsAt time.Time }

// recordDrain returns the time until which the caller leaves the buffer to exports.
func (e *exportPriority) recordDrain(now time.Time, hasReceivedOTLP bool) (endsAt time.Time) {
	if hasReceivedOTLP && !e.drainedAt.IsZero() && now.Sub(e.drainedAt) >= minPause {
		e.endsAt = now.Add(exportPriorityDuration)
	}
	e.drainedAt = now
	return e.endsAt
}

// waitForExports returns at endsAt, or once the ring's reserve is used up. The caller holds no lock.
func (p *pipeline) waitForExports(endsAt time.Time) {
	for time.Until(endsAt) > 0 && !p.isFull.Load() {
		time.Sleep(time.Millisecond)
	}
}
