package agent

import (
	"context"
	"errors"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// diskPollInterval is the period at which eviction checks pins that wait for the spill file.
const diskPollInterval = time.Millisecond

var errRingFull = errors.New("the ring buffer has no free pages, because pins or triggers need its oldest records")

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

// waitForFreePages delays OTLP input while the ring has no free pages. Once input has waited for buffer.ExportTimeout, it
// records a loss and returns errRingFull, so that abandoned requests release their connections. Requests are decoded one at
// a time, so they share the deadline.
func (a *Agent) waitForFreePages() error {
	p := &a.pipeline
	for p.isFull.Load() && a.releasing.Err() == nil {
		now := time.Now()
		if deadline := p.freePagesDeadline.Load(); deadline == nil {
			p.freePagesDeadline.Store(new(now.Add(buffer.ExportTimeout)))
		} else if now.After(*deadline) {
			return errors.Join(errRingFull, otlpSink{a}.RecordDrop(buffer.ExportTimeout+p.requestBacklog.GetAge()))
		}
		a.evictAhead()
	}
	if p.freePagesDeadline.Load() != nil {
		p.freePagesDeadline.Store(nil)
	}
	return nil
}
