package checker

import (
	"time"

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
	if found == nil {
		for _, loss := range p.listLosses(request, trace, trigger.Time) {
			p.losses = append(p.losses, firstReadLoss{loss, newSample(request, trigger.Time, loss.Detail), trigger})
		}
		found = p.verifyGap(request, trace)
	}
	if found != nil {
		p.violations.AddRequest(firstReadPrefix+found.kind, func() report.Sample { return newSample(request, trigger.Time, found.detail) })
	}
}

func (c *Checker) recordFirstReadLosses(outcomes *report.Outcomes, losses []firstReadLoss, faults *faultIndex) {
	isReported := map[client.TraceID]bool{}
	for _, loss := range losses {
		if isReported[loss.sample.TraceID] || !loss.WasWritten || faults.explainsLoss(&loss.Loss) {
			continue
		}
		if c.hadReachedAgent(int(loss.Host), loss.SpanTime, loss.trigger, faults) {
			isReported[loss.sample.TraceID] = true
			outcomes.Violations.AddRequest(firstReadPrefix+loss.Kind, func() report.Sample { return loss.sample })
		}
	}
}

// hadReachedAgent reports whether the agent of host had the span of spanTime when trigger was submitted.
func (c *Checker) hadReachedAgent(host int, spanTime time.Duration, trigger workload.Source, faults *faultIndex) bool {
	submissionTime := c.getHostLog(trigger.Host).GetWriteTime(trigger.Time)
	deliveryTime := c.getHostLog(host).GetDeliveryTime(host, spanTime)
	if deliveryTime > submissionTime || submissionTime == workload.Never {
		return false
	}
	return !c.workload.Hosts[host].Ingest.UsesQueue() || !faults.stopsByHost[host].coversInterval(deliveryTime+queueReadDelay, submissionTime)
}
