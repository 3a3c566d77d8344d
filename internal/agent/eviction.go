package agent

import (
	"context"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// diskPollInterval is the period at which eviction checks pins that wait for the spill file.
const diskPollInterval = time.Millisecond

// runIngest drains the producer queues and keeps the ring's reserve of free pages until ctx ends. The readers of
// triggers drain too, but only into that reserve, so they never overwrite anything.
func (a *Agent) runIngest(ctx context.Context) {
	p := &a.pipeline
	timer := time.NewTimer(buffer.CheckInterval)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.ingestDue:
		case <-timer.C:
		}
		timer.Reset(buffer.CheckInterval)
		p.DrainInput()
		a.uplink.Activate()
		if wasFull := p.isFull.Load(); p.needsEviction.Load() && (!a.evictAhead() || wasFull) {
			p.ingestDue.Notify()
		}
	}
}

// evictAhead restores the ring's reserve once no trigger waits and no pin needs the oldest records. It returns false if
// that does not happen within buffer.CheckInterval. The caller holds no lock.
func (a *Agent) evictAhead() (isDone bool) {
	p := &a.pipeline
	ctx, cancel := context.WithTimeout(a.releasing, buffer.CheckInterval)
	defer cancel()
	for p.gate.Wait(ctx) {
		if !a.runAsOwner(func() { p.runLocked(func() { isDone = p.EvictAhead() }) }) || isDone || !wait.Sleep(ctx, diskPollInterval) {
			break
		}
	}
	return isDone
}

// waitForFreePages delays OTLP input while the ring has no free pages.
func (a *Agent) waitForFreePages() {
	for a.pipeline.isFull.Load() && a.releasing.Err() == nil {
		a.evictAhead()
	}
}
