package spanindex

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// processorsPerTurn gives indexing at most a quarter of the processors.
const processorsPerTurn = 4

// yieldingPauseFactor leaves the indexes of a node in a storm a fiftieth of one processor, so they never stop altogether.
const yieldingPauseFactor = 49

// Scheduler lets the indexes of a node take turns on a few processors, in steps of a few milliseconds, and slows them while collection
// needs the processors. It is safe for concurrent use.
type Scheduler struct {
	turn chan struct{}
	// reads admits the indexes that add pages and one that reads its next ones, so that the others hold no memory for that.
	reads      *semaphore.Weighted
	isYielding atomic.Bool
}

// NewScheduler returns a Scheduler that is not yielding.
func NewScheduler() *Scheduler {
	turnCount := max(1, runtime.NumCPU()/processorsPerTurn)
	return &Scheduler{turn: make(chan struct{}, turnCount), reads: semaphore.NewWeighted(int64(turnCount) + 1)}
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
		remaining := yieldingPauseFactor * time.Duration(cap(s.turn)) * time.Since(startTime)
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
