package spanindex

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// saturatedPauseFactor leaves the indexes of a saturated node a fiftieth of one processor, so they never stop altogether.
const saturatedPauseFactor = 49

// Scheduler lets the indexes of a node take turns on one processor, in steps of a few milliseconds, and slows them while collection
// needs the processors. It is safe for concurrent use.
type Scheduler struct {
	turn        chan struct{}
	isSaturated atomic.Bool
}

// NewScheduler returns the Scheduler of a node that is not saturated.
func NewScheduler() *Scheduler { return &Scheduler{turn: make(chan struct{}, 1)} }

// SetSaturated says whether the node is short of processor time.
func (s *Scheduler) SetSaturated(isSaturated bool) { s.isSaturated.Store(isSaturated) }

// runStep calls compute in its turn. compute should not wait for the network.
func (s *Scheduler) runStep(ctx context.Context, compute func() error) error {
	return s.runSteps(ctx, func(func() error) error { return compute() })
}

// runSteps is runStep for longer work, which calls pause between its steps.
func (s *Scheduler) runSteps(ctx context.Context, compute func(pause func() error) error) error {
	var startTime time.Time // Zero while the work does not have the turn.
	startStep := func() error {
		select {
		case s.turn <- struct{}{}:
			startTime = time.Now()
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	endStep := func() {
		if startTime.IsZero() {
			return
		}
		const pollInterval = 100 * time.Millisecond
		remaining := saturatedPauseFactor * time.Since(startTime)
		for remaining > 0 && s.isSaturated.Load() && wait.Sleep(ctx, min(remaining, pollInterval)) {
			remaining -= pollInterval
		}
		startTime = time.Time{}
		<-s.turn
	}
	if err := startStep(); err != nil {
		return err
	}
	defer endStep()
	return compute(func() error {
		endStep()
		return startStep()
	})
}
