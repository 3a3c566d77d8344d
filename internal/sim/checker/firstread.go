package checker

import (
	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// firstReadPrefix starts the kind of each violation at the first finished read of a trace.
const firstReadPrefix = "first_read_"

// firstReadLoss is a loss at the first finished read of a trace. It is a violation if the span had reached its agent
// before the trigger, which is known only after the run.
type firstReadLoss struct {
	Loss
	sample  report.Sample
	trigger workload.Source
}

// checkFirstRead follows compareSpans, whose result is found.
func (p *poller) checkFirstRead(request *workload.Request, trace *client.Trace, trigger workload.Source, found *violation) {
	if found == nil {
		found = p.verifyMissingEntries(request, trace)
	}
	if found != nil {
		p.result.violations.AddRequest(firstReadPrefix+found.kind, func() report.Sample { return newSample(request, trigger.Time, found.detail) })
		return
	}
	for _, loss := range p.listLosses(request, trace, trigger.Time) {
		p.result.losses = append(p.result.losses, firstReadLoss{loss, newSample(request, trigger.Time, loss.Detail), trigger})
	}
}

// RecordPolling adds the latencies and violations of polled to outcomes.
func (c *Checker) RecordPolling(outcomes *report.Outcomes, polled *PollResult, faults []report.Fault) {
	for name, latencies := range polled.latencies {
		outcomes.Triggers[name].ReadableLatency, outcomes.Triggers[name].StoredLatency = latencies.finished, latencies.stored
	}
	outcomes.Violations.Merge(polled.violations)
	index, isReported := c.newFaultIndex(faults), map[client.TraceID]bool{}
	for _, loss := range polled.losses {
		if !isReported[loss.sample.TraceID] && !index.explainsLoss(&loss.Loss) && c.hadReachedAgent(&loss, index) {
			isReported[loss.sample.TraceID] = true
			outcomes.Violations.AddRequest(firstReadPrefix+loss.Kind, func() report.Sample { return loss.sample })
		}
	}
}

func (c *Checker) hadReachedAgent(loss *firstReadLoss, faults *faultIndex) bool {
	submissionTime := c.getHostLog(loss.trigger.Host).GetWriteTime(loss.trigger.Time)
	deliveryTime := c.getHostLog(int(loss.Host)).GetDeliveryTime(int(loss.Host), loss.SpanTime)
	if !loss.WasWritten || deliveryTime > submissionTime || submissionTime == workload.Never {
		return false
	}
	return !c.workload.Hosts[loss.Host].Ingest.UsesQueue() || !faults.stopsByHost[loss.Host].coversInterval(deliveryTime+queueReadDelay, submissionTime)
}
