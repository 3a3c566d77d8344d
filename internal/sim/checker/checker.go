// Package checker classifies every triggered request of a run by the outcome table of scenarios/FORMAT.md.
//
// It rebuilds the expected spans from the seed and reads the stored traces through the public API. It imports nothing
// of the coordinator, so a mistake in the coordinator's completeness logic cannot hide itself.
//
// Each machine of a run classifies an equal share of the requests, so its ledger must hold the answers of all machines.
package checker

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// TraceReader has the contract of client.Client.GetTracesWithoutPromotion.
type TraceReader interface {
	GetTraces(ctx context.Context, ids []client.TraceID) ([]*client.Trace, error)
}

// FinishedTrace is a checked request. Request is valid only during the call that passes it.
type FinishedTrace struct {
	Request                 *workload.Request
	Trace                   *client.Trace
	TriggerTime, PinLatency time.Duration
}

// Checker checks one machine's share of the requests.
type Checker struct {
	// OnFinishedTrace, if set, gets each accepted request that has a finished trace and no violation. Calls are concurrent.
	OnFinishedTrace func(FinishedTrace)

	workload       *workload.Workload
	machine        workload.Machine
	answers        *ledger.Ledger
	getHostLog     func(host int) *hostlog.Log
	clock          *clock.Clock
	endTime        time.Duration
	peak           report.Interval
	drainExtension time.Duration
	isContinuous   bool
	hostIndexes    map[string]int
	checkedCount   atomic.Int64
}

// New returns the checker of a machine whose generator records into answers. getHostLog returns the log of a host's
// machine, and is called only for a host with a stock SDK, a host whose span is absent, and the source of that request.
func New(w *workload.Workload, machine workload.Machine, answers *ledger.Ledger, getHostLog func(host int) *hostlog.Log, runClock *clock.Clock) *Checker {
	c := &Checker{
		workload: w, machine: machine, answers: answers, getHostLog: getHostLog, clock: runClock,
		endTime: w.Scenario.GetEndTime(), peak: report.FindPeak(w.Scenario), hostIndexes: map[string]int{},
	}
	for index, name := range w.HostNames {
		c.hostIndexes[name] = index
	}
	return c
}

// ExtendDrain waits until extension after the end of the drain, and accepts traces that finished by then.
func (c *Checker) ExtendDrain(ctx context.Context, extension time.Duration) {
	c.drainExtension = extension
	c.clock.WaitUntil(ctx, c.endTime+extension)
}

// EnableContinuousCheck makes CheckRequests read each request drain_s after its start, before retention can delete its
// trace. CheckRequests must then start with the run.
func (c *Checker) EnableContinuousCheck() { c.isContinuous = true }

// GetCheckedCount returns the number of requests that CheckRequests has read so far.
func (c *Checker) GetCheckedCount() int64 { return c.checkedCount.Load() }

// CheckRequests returns the outcomes as of the end of the drain, and must not start before it unless the check is
// continuous. An accepted request whose read fails is a violation, so reader should retry. newOutcomes returns an
// empty accumulator.
func (c *Checker) CheckRequests(ctx context.Context, reader TraceReader, faults []report.Fault, workerCount int, newOutcomes func() *report.Outcomes) *report.Outcomes {
	faultIndex, outcomes := c.newFaultIndex(faults), newOutcomes()
	batches := make(chan []workload.Arrival)
	workers := make([]*worker, workerCount)
	var running sync.WaitGroup
	for index := range workers {
		workers[index] = c.newWorker(faultIndex, newOutcomes())
		running.Go(func() {
			for batch := range batches {
				workers[index].checkBatch(ctx, reader, batch)
			}
		})
	}
	c.sendBatches(ctx, len(outcomes.Shards), batches)
	running.Wait()
	for _, finished := range workers {
		outcomes.Merge(finished.outcomes)
	}
	return outcomes
}

func (c *Checker) isFinished(trace *client.Trace) bool {
	return trace != nil && trace.Status != client.StatusCollecting && !c.isAfterDrain(cmp.Or(trace.FirstFinishedAt, trace.FinishedAt))
}

func (c *Checker) getFirstFinishTime(trace *client.Trace) time.Duration {
	return c.clock.ConvertTimestamp(cmp.Or(trace.FirstFinishedAt, trace.FinishedAt))
}

func (c *Checker) isAfterDrain(timestamp time.Time) bool {
	return c.clock.ConvertTimestamp(timestamp) > c.endTime+c.drainExtension
}

// isAccepted reports whether the ledger has the source's trigger as accepted, or recorded lists its host.
func (c *Checker) isAccepted(request *workload.Request, sourceIndex int, recorded []client.Trigger) bool {
	host := c.workload.HostNames[request.Sources[sourceIndex].Host]
	return c.answers.GetAnswer(ledger.NewKey(request.Index, sourceIndex)).IsAccepted() ||
		slices.ContainsFunc(recorded, func(trigger client.Trigger) bool { return trigger.Host == host })
}

// findFirstTrigger returns the first accepted trigger, or else the first trigger.
func (c *Checker) findFirstTrigger(request *workload.Request, recorded []client.Trigger) (first workload.Source, isAccepted bool) {
	first = request.Sources[0]
	for index, source := range request.Sources {
		accepted := c.isAccepted(request, index, recorded)
		if accepted && !isAccepted || accepted == isAccepted && source.Time < first.Time {
			first, isAccepted = source, accepted
		}
	}
	return first, isAccepted
}

func newSample(request *workload.Request, triggerTime time.Duration, detail string) report.Sample {
	return report.Sample{TraceID: request.TraceID, Trigger: request.Stream.Phase.Name, AtS: triggerTime.Seconds(), Detail: detail}
}
