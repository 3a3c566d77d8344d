package spanindex

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// yieldingPauseFactor leaves the indexes of a node in a storm a fiftieth of one processor, so they never stop altogether.
const yieldingPauseFactor = 49

// Scheduler lets the indexes of a node take turns on one processor, in steps of a few milliseconds, and slows them while collection
// needs the processors. It is safe for concurrent use.
type Scheduler struct {
	turn chan struct{}
	// reads admits one index that adds pages and one that reads its next ones, so that the others hold no memory for that.
	reads      *semaphore.Weighted
	isYielding atomic.Bool
}

// NewScheduler returns a Scheduler that is not yielding.
func NewScheduler() *Scheduler {
	return &Scheduler{turn: make(chan struct{}, 1), reads: semaphore.NewWeighted(2)}
}

// SetYielding says whether collection needs the processors.
func (s *Scheduler) SetYielding(isYielding bool) { s.isYielding.Store(isYielding) }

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
		remaining := yieldingPauseFactor * time.Since(startTime)
		for remaining > 0 && s.isYielding.Load() && wait.Sleep(ctx, min(remaining, pollInterval)) {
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
