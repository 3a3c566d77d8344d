package checker

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// sample is a polled request. It is stored once a read has returned every span that was written up to its trigger.
type sample struct {
	request   workload.Request
	spanBytes int
	nextPoll  time.Duration
	// wasAnsweredStored says that the first source had the answer stored: true before the latest read.
	wasAnsweredStored bool
	// awaitsOnlyExports says that the latest read lacked only spans of stock SDKs.
	awaitsOnlyExports bool
	hasFinalRead      bool

	trigger  workload.Source
	deferral deferral
	// storedTimes has, by visit, the end of the first read with all its spans up to the trigger, or workload.Never.
	storedTimes []time.Duration
	// lastMissTime is the start of the latest read that lacked such a span.
	lastMissTime    time.Duration
	finishedLatency time.Duration // InfiniteLatency until it is measured.
	// earlyAnswer is the earliest span of the first source's host that a read lacked after the answer stored: true.
	earlyAnswer *absentSpan
}

type absentSpan struct {
	visit int
	time  time.Duration
}

func newPolledSample(request *workload.Request) *sample {
	added := &sample{
		request: *request, spanBytes: request.EstimateSpanBytes(), trigger: request.Sources[0], finishedLatency: report.InfiniteLatency,
		storedTimes: slices.Repeat([]time.Duration{workload.Never}, len(request.Visits)),
	}
	added.request.Visits = slices.Clone(request.Visits)
	added.request.Calls = slices.Clone(request.Calls)
	added.request.Sources = slices.Clone(request.Sources)
	return added
}

func (s *sample) getStoredTime() time.Duration { return slices.Max(s.storedTimes) }
func (s *sample) isStored() bool               { return s.getStoredTime() != workload.Never }
func (s *sample) isFinished() bool             { return s.finishedLatency != report.InfiniteLatency }
func (s *sample) isDone() bool                 { return s.hasFinalRead }

// hasLostSpan reports whether a finished trace has lacked a span for so long that no later revision is expected.
func (s *sample) hasLostSpan(now time.Duration) bool {
	return now-s.trigger.Time-s.finishedLatency >= maxFinishTime
}

func (c *Checker) isAnsweredStored(request *workload.Request) bool {
	return c.answers.GetAnswer(ledger.NewKey(request.Index, 0)) == ledger.Accepted
}

// recordStoredVisits follows compareSpans.
func (p *poller) recordStoredVisits(polled *sample, read interval) {
	polled.awaitsOnlyExports = true
	source := polled.request.Sources[0]
	for index, lossTime := range p.lossTimes {
		host := polled.request.Visits[index].Host
		if lossTime > polled.trigger.Time {
			polled.storedTimes[index] = min(polled.storedTimes[index], read.end)
			continue
		}
		polled.lastMissTime = read.start
		if p.workload.Hosts[host].Ingest != scenario.IngestOTLP {
			polled.awaitsOnlyExports = false
		}
		isEarliest := polled.earlyAnswer == nil || lossTime < polled.earlyAnswer.time
		if polled.wasAnsweredStored && int(host) == source.Host && isEarliest {
			polled.earlyAnswer = &absentSpan{visit: index, time: lossTime}
		}
	}
}

// RecordPolling adds the latencies and violations of polled to outcomes, which have the results of CheckRequests.
func (c *Checker) RecordPolling(outcomes *report.Outcomes, polled *PollResult, faults []report.Fault) {
	index := c.newFaultIndex(faults)
	for _, p := range polled.pollers {
		outcomes.Violations.Merge(p.violations)
		c.recordFirstReadLosses(outcomes, p.losses, index)
		for _, next := range p.samples {
			if _, isAccepted := c.findFirstTrigger(&next.request, nil); isAccepted {
				p.recordSample(outcomes, next, index)
				c.checkEarlyAnswer(outcomes, next, index)
			}
		}
	}
}

func (p *poller) recordSample(outcomes *report.Outcomes, polled *sample, faults *faultIndex) {
	trigger := outcomes.Triggers[p.stream.Phase.Name]
	trigger.ReadableLatency.AddSample(polled.finishedLatency)
	latency := p.measureStoredLatency(polled)
	if faults.isSampleUnaffected(polled) {
		trigger.StoredLatency.AddSample(latency)
		if latency != report.InfiniteLatency {
			trigger.Storage.AddStoredTime(p.peak, polled.trigger.Time, polled.trigger.Time+latency)
		}
		if latency != report.InfiniteLatency && p.peak.Contains(polled.trigger.Time) {
			shard := &outcomes.Shards[polled.request.TraceID.Shard(len(outcomes.Shards))]
			shard.Extend(report.PhaseEnds{LastStoredS: (polled.trigger.Time + latency).Seconds()})
		}
	}
	if polled.isStored() {
		// The trace was stored between two reads, or between the trigger and the first read.
		storedTime := (max(polled.lastMissTime, polled.trigger.Time) + polled.getStoredTime()) / 2
		trigger.Storage.CorrectEstimate(p.peak, polled.deferral.getCollectionStart(polled.trigger.Time), storedTime, p.stride)
	}
}

// measureStoredLatency returns the longest time from the trigger, or from a later export of a stock SDK, until a visit was stored.
func (c *Checker) measureStoredLatency(polled *sample) (latency time.Duration) {
	if !polled.isStored() {
		return report.InfiniteLatency
	}
	for index, storedTime := range polled.storedTimes {
		latency = max(latency, storedTime-c.getArrivalTime(&polled.request, &polled.request.Visits[index], polled.trigger.Time))
	}
	return latency
}

// getArrivalTime returns triggerTime, or the later time at which a stock SDK exported the spans that visit had written by then.
func (c *Checker) getArrivalTime(request *workload.Request, visit *workload.Visit, triggerTime time.Duration) time.Duration {
	if c.workload.Hosts[visit.Host].Ingest != scenario.IngestOTLP {
		return triggerTime
	}
	spanTime, hasSpan := request.FindLatestSpanTime(visit, triggerTime)
	if !hasSpan {
		return triggerTime
	}
	exportTime := c.getHostLog(int(visit.Host)).GetExportTime(int(visit.Host), spanTime)
	if exportTime == workload.Never {
		return triggerTime
	}
	return max(triggerTime, exportTime)
}

// checkEarlyAnswer requires that stored: true covers what the triggering host's agent held. That the span was stored
// later proves that the agent held it. Another host may have lagged, which the answer allows.
func (c *Checker) checkEarlyAnswer(outcomes *report.Outcomes, polled *sample, faults *faultIndex) {
	absent := polled.earlyAnswer
	if absent == nil || polled.storedTimes[absent.visit] == workload.Never {
		return
	}
	if source := polled.request.Sources[0]; c.hadReachedAgent(source.Host, absent.time, source, faults) {
		outcomes.Violations.AddRequest(violationEarlyAnswer, func() report.Sample {
			return newSample(&polled.request, source.Time, "a read after the answer lacked a span of the triggering host "+c.workload.HostNames[source.Host])
		})
	}
}
