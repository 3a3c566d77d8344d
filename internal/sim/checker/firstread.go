package checker

import (
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// firstReadPrefix starts the kind of each violation at the first finished read of a trace.
const firstReadPrefix = "first_read_"

// FirstReadLoss is a loss at the first finished read of a trace. It is a violation if the span had reached its agent
// before the trigger, which only the machine of Host knows.
type FirstReadLoss struct {
	Loss
	Sample      report.Sample
	TriggerHost int
	TriggerTime time.Duration
}

// DeliveryLog has the contract of generator.Generator.
type DeliveryLog interface {
	GetWriteTime(eventTime time.Duration) time.Duration
	GetDeliveryTime(host int, spanTime time.Duration) time.Duration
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
		p.result.Losses = append(p.result.Losses, FirstReadLoss{loss, newSample(request, trigger.Time, loss.Detail), trigger.Host, trigger.Time})
	}
}

// RecordPolling adds the latencies and violations of polled to outcomes. polled.Losses must hold those of all machines.
func (c *Checker) RecordPolling(outcomes *report.Outcomes, polled *PollResult, deliveries DeliveryLog, faults []report.Fault) {
	for name, latencies := range polled.latencies {
		outcomes.Triggers[name].ReadableLatency, outcomes.Triggers[name].StoredLatency = latencies.finished, latencies.stored
	}
	outcomes.Violations.Merge(polled.violations)
	index, isReported := c.newFaultIndex(faults), map[client.TraceID]bool{}
	for _, loss := range polled.Losses {
		if !isReported[loss.Sample.TraceID] && !index.excusesLoss(&loss.Loss) && c.hadReachedAgent(&loss, deliveries, index) {
			isReported[loss.Sample.TraceID] = true
			outcomes.Violations.AddRequest(firstReadPrefix+loss.Kind, func() report.Sample { return loss.Sample })
		}
	}
}

func (c *Checker) hadReachedAgent(loss *FirstReadLoss, deliveries DeliveryLog, faults *faultIndex) bool {
	submissionTime, deliveryTime := loss.TriggerTime, deliveries.GetDeliveryTime(int(loss.Host), loss.SpanTime)
	if c.machine.HasHost(loss.TriggerHost) {
		submissionTime = deliveries.GetWriteTime(loss.TriggerTime)
	}
	if deliveryTime > submissionTime {
		return false
	}
	return c.workload.Hosts[loss.Host].Ingest != scenario.IngestLibrary || !faults.stopsByHost[loss.Host].coversInterval(deliveryTime+queueReadDelay, submissionTime)
}
