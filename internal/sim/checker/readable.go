package checker

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const (
	// samplesPerS is the highest rate, over the whole fleet, at which the requests of one phase are sampled.
	samplesPerS     = 20
	minPollInterval = 4 * time.Millisecond
	// pollBackoffDivisor makes the poll interval this fraction of a sample's age, or of the lowest of the latest
	// recentLatencyCount latencies. That bounds both the relative error and the load that polling adds to the cluster.
	pollBackoffDivisor = 20
	recentLatencyCount = 32
)

// PollResult is what polling finds during a run. RecordPolling evaluates it, once the deliveries and faults are known.
type PollResult struct{ pollers []*poller }

// poller reads the samples of one phase, so that the backlog of a storm does not delay the reads of another phase.
type poller struct {
	verifier
	stream *workload.Stream
	// stride is the number of triggered requests for which one sample stands.
	stride           int
	samples, pending []*sample
	recentFinished   []time.Duration
	losses           []firstReadLoss
	violations       report.Findings
}

// PollSamples polls for a sample of the accepted requests until the end of the drain, and checks the first finished
// read of each. Polling can only overestimate their latencies.
func (c *Checker) PollSamples(ctx context.Context, reader TraceReader) *PollResult {
	var result PollResult
	var polling sync.WaitGroup
	for _, stream := range c.workload.GetPhaseStreams() {
		p := &poller{
			verifier: c.newVerifier(), stream: stream, stride: int(math.Ceil(stream.Phase.GetTriggerRate() / samplesPerS)),
			recentFinished: make([]time.Duration, recentLatencyCount), violations: report.Findings{},
		}
		result.pollers = append(result.pollers, p)
		polling.Go(func() { p.pollUntilFinished(ctx, reader) })
	}
	polling.Wait()
	return &result
}

func (p *poller) pollUntilFinished(ctx context.Context, reader TraceReader) {
	cursor, builder := p.stream.NewCursor(), p.workload.NewBuilder()
	for now := max(0, cursor.Start); now < p.endTime && p.clock.WaitUntil(ctx, now); {
		p.selectSamples(builder, cursor, now)
		for p.readSamples(ctx, reader, now) {
			p.pending = slices.DeleteFunc(p.pending, (*sample).isDone)
		}
		if !cursor.IsValid() && len(p.pending) == 0 {
			return
		}
		now = max(now+minPollInterval, p.clock.GetTime())
	}
}

// selectSamples advances cursor to now.
func (p *poller) selectSamples(builder *workload.Builder, cursor *workload.Cursor, now time.Duration) {
	for ; cursor.Start <= now; cursor.Advance() {
		if !cursor.IsTriggered() || cursor.Index%p.stride != 0 {
			continue
		}
		if request := builder.BuildRequest(cursor.Arrival); p.machine.HasHost(request.Sources[0].Host) {
			added := newPolledSample(request)
			p.samples, p.pending = append(p.samples, added), append(p.pending, added)
		}
	}
}

// readSamples reads the samples that are due at now, as many as fit in one request. It reports whether any was due.
func (p *poller) readSamples(ctx context.Context, reader TraceReader, now time.Duration) bool {
	due := p.takeDueSamples(now)
	if len(due) == 0 {
		return false
	}
	ids := make([]client.TraceID, len(due))
	for index, next := range due {
		ids[index] = next.request.TraceID
	}
	startTime := p.clock.GetTime()
	traces, err := reader.GetTraces(ctx, ids)
	if err != nil {
		return false // The traces are not readable yet.
	}
	endTime := p.clock.GetTime()
	for index, trace := range traces {
		p.inspectTrace(due[index], trace, interval{startTime, endTime})
	}
	return true
}

func (p *poller) takeDueSamples(now time.Duration) (due []*sample) {
	var batchBytes int
	for _, next := range p.pending {
		if len(due) == client.MaxBatchSize || batchBytes >= targetBatchBytes {
			break
		}
		if next.nextPoll > now {
			continue
		}
		trigger, isAccepted := p.findFirstTrigger(&next.request, nil)
		next.nextPoll = max(trigger.Time, now+max(1, p.getBackoffAge(next, now-trigger.Time)/pollBackoffDivisor))
		if isAccepted {
			due = append(due, next)
			next.wasAnsweredStored = p.isAnsweredStored(&next.request)
			if next.deferral.grantTime != workload.Never { // A trace that waits for its grant has no spans to read.
				batchBytes += next.spanBytes
			}
		}
	}
	return due
}

// getBackoffAge returns the duration of which the next poll interval is a fraction: at least the sample's age, and more
// if what it waits for is known to be slow.
func (p *poller) getBackoffAge(polled *sample, age time.Duration) time.Duration {
	switch {
	case polled.isStored():
		return max(age, slices.Min(p.recentFinished))
	case polled.awaitsOnlyExports:
		return max(age, scenario.ToDuration(p.workload.Scenario.ExportDelayMS/1000)/2)
	default:
		return age
	}
}

// inspectTrace takes the result of a read that lasted for the period read. trace is nil if it was not found.
func (p *poller) inspectTrace(polled *sample, trace *client.Trace, read interval) {
	request := &polled.request
	if trace == nil {
		trace = &client.Trace{Status: client.StatusCollecting}
	}
	// During the run, the ledger lacks the answers to other machines' triggers.
	polled.trigger, _ = p.findFirstTrigger(request, trace.Triggers)
	polled.deferral = p.findDeferral(request, trace)
	found := p.compareSpans(request, trace.Protobuf)
	if found == nil && !polled.isStored() {
		p.recordStoredVisits(polled, read)
	}
	if trace.Status != client.StatusCollecting && !polled.isFinished() {
		polled.finishedLatency = read.end - polled.trigger.Time
		p.recentFinished = append(p.recentFinished[1:], polled.finishedLatency)
		p.checkFirstRead(request, trace, polled.trigger, found)
	}
	// The spans of a paused service or a slow host can follow the status, in a later revision.
	polled.hasFinalRead = polled.isFinished() && (found != nil || polled.isStored() || polled.hasLostSpan(read.end))
}
