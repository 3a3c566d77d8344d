package collector

import (
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
)

// This file reports the event loop's measurements to admission.

const (
	// The shards that a node leads share nodeDataBudgetBytes for span data in traversals and unwritten segments.
	nodeDataBudgetBytes = 2 * traversal.DataBudgetBytes
	minDataBudgetBytes  = 32 << 20
	// recoveryDuration is the time after a host has lagged in which its pin pressure refuses no other host's triggers.
	recoveryDuration = 30 * time.Second
)

func (l *eventLoop) reportBacklog() {
	budget := min(max(nodeDataBudgetBytes/l.options.LeaderCount.Load(), minDataBudgetBytes), traversal.DataBudgetBytes)
	l.engine.SetDataBudget(max(budget-l.segments.countBytes(), 0))
	stats := l.engine.GetStats()
	backlog := admission.Backlog{
		Traces:       stats.AwaitingTraces,
		Bytes:        stats.UnfetchedBytes + l.segments.countBytes(),
		ActiveTraces: stats.ActiveTraces,
		InboxDelay:   l.now - l.handledUntil,
		HostLag:      l.tracker.GetHostLag(),
		ParkedTraces: stats.ParkedTraces,
		MemoryLoad:   l.options.GetMemoryLoad(),
		LeaderCount:  int(l.options.LeaderCount.Load()),
	}
	l.hasReportedBacklog = backlog.Traces+backlog.ActiveTraces+backlog.ParkedTraces > 0
	l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
		unstartedCount := l.intake.submittedCount - l.startedCount
		backlog.Traces += unstartedCount
		backlog.ActiveTraces += unstartedCount
		controller.SetBacklog(now, backlog)
		l.load = controller.GetLoad()
		l.tracker.SetGrants(controller.GetGrants())
	})
	l.options.Metrics.recordBacklog(strconv.Itoa(l.options.Shard), l.load, backlog)
	l.options.Metrics.pinRequests.Add(float64(l.pinRequestCount))
	l.pinRequestCount = 0
}

// chargePressure makes the trigger names of a trace answer for the pin pressure of a host that reported it.
func (l *eventLoop) chargePressure(host *fleetHost, id model.TraceID) {
	if pressure := host.agent.GetStatus().PinPressure; admission.IsChargeable(pressure) && l.now-host.view.GetLagTime() >= recoveryDuration {
		triggers := l.options.State.GetTriggers(id)
		l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
			for _, trigger := range triggers {
				controller.ChargePressure(now, trigger.Name, pressure)
			}
		})
	}
}

func (l *eventLoop) countRefusals(refusals []model.RefusalCount) {
	for _, refusal := range refusals {
		l.options.Metrics.countTriggers(refusal.Name, model.OutcomeOverloaded, int(refusal.Count))
		l.intake.updateAdmission(func(controller *admission.Controller, _ time.Duration) {
			controller.RecordHostRefusals(refusal.Name, int(refusal.Count))
		})
	}
}
