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

type readableSample struct {
	request   workload.Request // Without visits.
	spanBytes int
	nextPoll  time.Duration
	latency   time.Duration // InfiniteLatency until a read returns the finished trace.
}

func (sample *readableSample) isReadable() bool { return sample.latency != report.InfiniteLatency }

// MeasureReadableLatency polls for a sample of the accepted requests until the end of the drain. By trigger name, it
// returns the times from the trigger until a read returned the finished trace. Polling can only overestimate them.
func (c *Checker) MeasureReadableLatency(ctx context.Context, reader TraceReader) map[string]*report.Histogram {
	builder := c.workload.NewBuilder()
	latencies := map[string]*report.Histogram{}
	var cursors []*workload.Cursor
	for _, stream := range c.workload.GetPhaseStreams() {
		latencies[stream.Phase.Name] = &report.Histogram{}
		cursors = append(cursors, stream.NewCursor())
	}
	var samples, pending []*readableSample
	recentLatencies := make([]time.Duration, recentLatencyCount)
	for now := time.Duration(0); now < c.endTime && c.clock.WaitUntil(ctx, now); {
		for _, cursor := range cursors {
			added := c.selectSamples(builder, cursor, now)
			samples, pending = append(samples, added...), append(pending, added...)
		}
		c.pollSamples(ctx, reader, pending, now)
		for _, sample := range pending {
			if sample.isReadable() {
				recentLatencies = append(recentLatencies[1:], sample.latency)
			}
		}
		pending = slices.DeleteFunc(pending, (*readableSample).isReadable)
		now = max(now+max(minPollInterval, slices.Min(recentLatencies)/pollBackoffDivisor), c.clock.GetTime())
	}
	for _, sample := range samples {
		if _, isAccepted := c.findFirstTrigger(&sample.request, nil); isAccepted {
			latencies[sample.request.Stream.Phase.Name].AddSample(sample.latency)
		}
	}
	return latencies
}

// selectSamples advances cursor to now.
func (c *Checker) selectSamples(builder *workload.Builder, cursor *workload.Cursor, now time.Duration) (samples []*readableSample) {
	stride := int(math.Ceil(cursor.Stream.RatePerS / samplesPerS))
	for ; cursor.Start <= now; cursor.Advance() {
		if cursor.Index%stride != 0 {
			continue
		}
		if request := *builder.BuildRequest(cursor.Arrival); c.machine.HasHost(request.Sources[0].Host) {
			spanBytes := request.EstimateSpanBytes()
			request.Visits, request.Sources = nil, slices.Clone(request.Sources)
			samples = append(samples, &readableSample{request: request, spanBytes: spanBytes, latency: report.InfiniteLatency})
		}
	}
	return samples
}

// pollSamples reads the samples that are due, as many as fit in one request.
func (c *Checker) pollSamples(ctx context.Context, reader TraceReader, pending []*readableSample, now time.Duration) {
	var due []*readableSample
	var ids []client.TraceID
	var batchBytes int
	for _, sample := range pending {
		if sample.nextPoll > now || len(ids) == client.MaxBatchSize || batchBytes >= targetBatchBytes {
			continue
		}
		triggerTime, isAccepted := c.findFirstTrigger(&sample.request, nil)
		sample.nextPoll = max(triggerTime, now+(now-triggerTime)/pollBackoffDivisor)
		if isAccepted {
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
	for index, trace := range traces {
		if trace != nil && trace.Status != client.StatusCollecting {
			// During the run, the ledger lacks the answers to other machines' triggers.
			triggerTime, _ := c.findFirstTrigger(&due[index].request, trace.Triggers)
			due[index].latency = c.clock.GetTime() - triggerTime
		}
	}
}
