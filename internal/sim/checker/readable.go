package checker

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/report"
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

// PollResult is what polling finds during a run.
type PollResult struct {
	losses     []firstReadLoss
	violations report.Findings
	latencies  map[string]*pollLatencies // By trigger name.
}

// pollLatencies are the times from the trigger until a read returned every earlier span, and a finished status.
type pollLatencies struct{ stored, finished report.Histogram }

type readableSample struct {
	request                        workload.Request
	spanBytes                      int
	nextPoll                       time.Duration
	storedLatency, finishedLatency time.Duration // InfiniteLatency until they are measured.
}

func (sample *readableSample) isStored() bool { return sample.storedLatency != report.InfiniteLatency }
func (sample *readableSample) isFinished() bool {
	return sample.finishedLatency != report.InfiniteLatency
}

type poller struct {
	verifier
	result                       PollResult
	recentStored, recentFinished []time.Duration
}

// PollSamples polls for a sample of the accepted requests until the end of the drain, and checks the first finished
// read of each. Polling can only overestimate their latencies.
func (c *Checker) PollSamples(ctx context.Context, reader TraceReader) *PollResult {
	p := &poller{
		verifier: c.newVerifier(), result: PollResult{violations: report.Findings{}, latencies: map[string]*pollLatencies{}},
		recentStored: make([]time.Duration, recentLatencyCount), recentFinished: make([]time.Duration, recentLatencyCount),
	}
	var cursors []*workload.Cursor
	for _, stream := range c.workload.GetPhaseStreams() {
		p.result.latencies[stream.Phase.Name] = &pollLatencies{}
		cursors = append(cursors, stream.NewCursor())
	}
	var pending []*readableSample
	builder := c.workload.NewBuilder()
	for now := time.Duration(0); now < c.endTime && c.clock.WaitUntil(ctx, now); {
		for _, cursor := range cursors {
			pending = append(pending, c.selectSamples(builder, cursor, now)...)
		}
		p.readSamples(ctx, reader, pending, now)
		pending = slices.DeleteFunc(pending, (*readableSample).isFinished)
		now = max(now+max(minPollInterval, slices.Min(p.recentStored)/pollBackoffDivisor), c.clock.GetTime())
	}
	for _, sample := range pending {
		if _, isAccepted := c.findFirstTrigger(&sample.request, nil); isAccepted {
			p.recordLatencies(sample)
		}
	}
	return &p.result
}

func (p *poller) recordLatencies(sample *readableSample) {
	latencies := p.result.latencies[sample.request.Stream.Phase.Name]
	latencies.stored.AddSample(sample.storedLatency)
	latencies.finished.AddSample(sample.finishedLatency)
}

// selectSamples advances cursor to now.
func (c *Checker) selectSamples(builder *workload.Builder, cursor *workload.Cursor, now time.Duration) (samples []*readableSample) {
	stride := int(math.Ceil(cursor.Stream.RatePerS / samplesPerS))
	for ; cursor.Start <= now; cursor.Advance() {
		if cursor.Index%stride != 0 {
			continue
		}
		if request := *builder.BuildRequest(cursor.Arrival); c.machine.HasHost(request.Sources[0].Host) {
			request.Visits, request.Calls, request.Sources = slices.Clone(request.Visits), slices.Clone(request.Calls), slices.Clone(request.Sources)
			samples = append(samples, &readableSample{
				request: request, spanBytes: request.EstimateSpanBytes(), storedLatency: report.InfiniteLatency, finishedLatency: report.InfiniteLatency,
			})
		}
	}
	return samples
}

// readSamples reads the samples that are due, as many as fit in one request.
func (p *poller) readSamples(ctx context.Context, reader TraceReader, pending []*readableSample, now time.Duration) {
	var due []*readableSample
	var ids []client.TraceID
	var batchBytes int
	for _, sample := range pending {
		if sample.nextPoll > now || len(ids) == client.MaxBatchSize || batchBytes >= targetBatchBytes {
			continue
		}
		trigger, isAccepted := p.findFirstTrigger(&sample.request, nil)
		age := now - trigger.Time
		if sample.isStored() {
			age = max(age, slices.Min(p.recentFinished))
		}
		if sample.nextPoll = max(trigger.Time, now+age/pollBackoffDivisor); isAccepted {
			due, ids = append(due, sample), append(ids, sample.request.TraceID)
			batchBytes += sample.spanBytes
		}
	}
	if len(due) == 0 {
		return
	}
	traces, err := reader.GetTraces(ctx, ids)
	if err != nil {
		return // The traces are not readable yet.
	}
	readTime := p.clock.GetTime()
	for index, trace := range traces {
		if trace != nil {
			p.inspectTrace(due[index], trace, readTime)
		}
	}
}

func (p *poller) inspectTrace(sample *readableSample, trace *client.Trace, readTime time.Duration) {
	// During the run, the ledger lacks the answers to other machines' triggers.
	trigger, _ := p.findFirstTrigger(&sample.request, trace.Triggers)
	found := p.compareSpans(&sample.request, trace.Protobuf)
	if !sample.isStored() && found == nil && !p.hasLostSpan(trigger.Time) {
		sample.storedLatency = readTime - trigger.Time
		p.recentStored = append(p.recentStored[1:], sample.storedLatency)
	}
	if trace.Status != client.StatusCollecting {
		sample.finishedLatency = readTime - trigger.Time
		p.recentFinished = append(p.recentFinished[1:], sample.finishedLatency)
		p.recordLatencies(sample)
		p.checkFirstRead(&sample.request, trace, trigger, found)
	}
}
