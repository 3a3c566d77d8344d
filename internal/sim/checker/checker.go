// Package checker classifies every triggered request of a run by the outcome table of scenarios/FORMAT.md.
//
// It rebuilds the expected spans from the seed and reads the stored traces through the public API. It imports nothing
// of the coordinator, so a mistake in the coordinator's completeness logic cannot hide itself.
//
// A request is classified on the machine of its first source. That machine does not see the answers to other machines'
// triggers, so it takes one as accepted if the trace lists it. A machine whose later source was accepted checks the one
// case that this leaves open: that the trace exists.
package checker

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const (
	targetBatchBytes = 4 << 20
	shardsPerRead    = 4
	sizeSampleCount  = 200
	// faultMargin is the time after a request's last span or trigger in which an agent fault still affects it.
	faultMargin = 5 * time.Second
	// continuousRangeLength bounds how long a continuous check delays a request in order to fill a batch.
	continuousRangeLength = time.Second
)

// TraceReader has the contract of client.Client.GetTraces.
type TraceReader interface {
	GetTraces(ctx context.Context, ids []client.TraceID) ([]*client.Trace, error)
}

// Checker checks the requests that one machine triggered.
type Checker struct {
	// ShardCount, if set, lets each read go to few shards. It has no effect on outcomes.
	ShardCount int

	workload       *workload.Workload
	machine        workload.Machine
	answers        *ledger.Ledger
	clock          *clock.Clock
	endTime        time.Duration
	drainExtension time.Duration
	isContinuous   bool
	hostIndexes    map[string]int
	isLocal        []bool // By host index.
	checkedCount   atomic.Int64
}

// New returns the checker of a machine whose generator records into answers.
func New(w *workload.Workload, machine workload.Machine, answers *ledger.Ledger, runClock *clock.Clock) *Checker {
	c := &Checker{workload: w, machine: machine, answers: answers, clock: runClock, endTime: w.Scenario.GetEndTime(), hostIndexes: map[string]int{}}
	for index, name := range w.HostNames {
		c.hostIndexes[name] = index
		c.isLocal = append(c.isLocal, machine.HasHost(index))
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
	hostFaults := make([][]report.Fault, len(c.isLocal))
	for _, fault := range faults {
		for _, name := range fault.Nodes {
			if host, found := c.hostIndexes[name]; found && fault.Agent {
				hostFaults[host] = append(hostFaults[host], fault)
			}
		}
	}
	ranges := make(chan arrivalRange)
	workers := make([]*worker, workerCount)
	var running sync.WaitGroup
	for index := range workers {
		workers[index] = c.newWorker(hostFaults, newOutcomes())
		running.Go(func() {
			for next := range ranges {
				workers[index].checkRange(ctx, reader, next)
			}
		})
	}
	c.splitArrivals(ctx, ranges)
	running.Wait()
	outcomes := newOutcomes()
	for _, finished := range workers {
		outcomes.Merge(finished.outcomes)
	}
	return outcomes
}

// arrivalRange is up to count consecutive arrivals of a phase.
type arrivalRange struct {
	cursor workload.Cursor
	count  int
	// batchSize is the number of traces in one read.
	batchSize int
}

func (c *Checker) splitArrivals(ctx context.Context, ranges chan<- arrivalRange) {
	defer close(ranges)
	var phases sync.WaitGroup
	defer phases.Wait()
	for _, stream := range c.workload.GetPhaseStreams() {
		phases.Go(func() { c.splitStream(ctx, stream, ranges) })
	}
}

func (c *Checker) splitStream(ctx context.Context, stream *workload.Stream, ranges chan<- arrivalRange) {
	batchSize, drain := c.chooseBatchSize(stream), scenario.ToDuration(c.workload.Scenario.DrainS)
	rangeSize := batchSize * c.machine.Count * max(1, c.ShardCount/shardsPerRead)
	maxRangeLength := c.endTime
	if c.isContinuous {
		maxRangeLength = continuousRangeLength
	}
	for cursor := stream.NewCursor(); cursor.IsValid() && ctx.Err() == nil; {
		next, lastStart := arrivalRange{cursor: *cursor, batchSize: batchSize}, cursor.Start
		for ; next.count < rangeSize && cursor.Start <= next.cursor.Start+maxRangeLength; cursor.Advance() {
			next.count, lastStart = next.count+1, cursor.Start
		}
		if !c.isContinuous || c.clock.WaitUntil(ctx, lastStart+drain) {
			ranges <- next
		}
	}
}

func (c *Checker) chooseBatchSize(stream *workload.Stream) int {
	builder := c.workload.NewBuilder()
	requestCount, spanBytes := 0, 1
	for cursor := stream.NewCursor(); cursor.IsValid() && requestCount < sizeSampleCount; cursor.Advance() {
		requestCount++
		spanBytes += builder.BuildRequest(cursor.Arrival).EstimateSpanBytes()
	}
	return min(max(1, targetBatchBytes*requestCount/spanBytes), client.MaxBatchSize)
}

func (c *Checker) isFinished(trace *client.Trace) bool {
	return trace != nil && trace.Status != client.StatusCollecting && c.clock.ConvertTimestamp(trace.FinishedAt) <= c.endTime+c.drainExtension
}

func (c *Checker) isAccepted(request *workload.Request, sourceIndex int, trace *client.Trace) bool {
	if host := request.Sources[sourceIndex].Host; !c.isLocal[host] {
		return c.hasTriggerFrom(trace, host)
	}
	return c.answers.GetAnswer(ledger.NewKey(request.Index, sourceIndex)) == ledger.Accepted
}

func (c *Checker) hasTriggerFrom(trace *client.Trace, host int) bool {
	return trace != nil && slices.ContainsFunc(trace.Triggers, func(trigger client.Trigger) bool {
		return trigger.Host == c.workload.HostNames[host]
	})
}

// findFirstTrigger returns the scheduled time of the first accepted trigger, or else of the first trigger.
func (c *Checker) findFirstTrigger(request *workload.Request, trace *client.Trace) (triggerTime time.Duration, isAccepted bool) {
	triggerTime = request.Sources[0].Time
	for index, source := range request.Sources {
		accepted := c.isAccepted(request, index, trace)
		if accepted && !isAccepted || accepted == isAccepted && source.Time < triggerTime {
			triggerTime, isAccepted = source.Time, accepted
		}
	}
	return triggerTime, isAccepted
}
