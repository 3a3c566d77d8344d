// Package clock converts between scenario time and the clocks of the machines in a run.
package clock

import (
	"context"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// Clock follows the local monotonic clock, so a step of the wall clock during a run does not change the schedule.
type Clock struct {
	// Epoch is scenario time 0 on a correct wall clock. It is equal on all machines.
	Epoch time.Time

	localEpoch time.Time
	offset     time.Duration
}

// New returns the clock of a run. The wall clock of any machine, including this one, may be wrong by offset. The
// magnitude of a non-zero offset must be more than twice the time between epoch and any timestamp of the run.
func New(epoch time.Time, offset time.Duration) *Clock {
	c := &Clock{Epoch: epoch.Round(0), offset: offset}
	now := time.Now()
	c.localEpoch = now.Add(-c.ConvertTimestamp(now))
	return c
}

// GetTime returns the current scenario time.
func (c *Clock) GetTime() time.Duration { return time.Since(c.localEpoch) }

// ConvertTimestamp returns the scenario time of a timestamp from any machine.
func (c *Clock) ConvertTimestamp(timestamp time.Time) time.Duration {
	elapsed := timestamp.Sub(c.Epoch)
	if corrected := elapsed - c.offset; corrected.Abs() < elapsed.Abs() {
		return corrected
	}
	return elapsed
}

// WaitUntil blocks until a scenario time. It returns false if ctx ends first.
func (c *Clock) WaitUntil(ctx context.Context, scenarioTime time.Duration) bool {
	return wait.Sleep(ctx, scenarioTime-c.GetTime())
}
