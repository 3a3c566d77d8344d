package collector

import (
	"slices"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

// This file reports the event loop's measurements to admission.

const (
	// The shards that a node leads share nodeDataBudgetBytes for span data in the engine and unwritten segments.
	nodeDataBudgetBytes = 2 * collect.DataBudgetBytes
	minDataBudgetBytes  = 32 << 20
	// These divide --memory-limit into upper bounds of the two. Storing span data takes about four times its size.
	nodeBudgetDivisor, minBudgetDivisor = 12, 24
	// recoveryDuration is the time after a host has lagged in which its pin pressure refuses no other host's triggers.
	recoveryDuration = 30 * time.Second
)

// getDataBudget returns the span data that one of leaderCount shards may hold. A memoryLimitBytes of zero means no limit.
func getDataBudget(memoryLimitBytes, leaderCount int64) int64 {
	nodeBytes, minBytes := int64(nodeDataBudgetBytes), int64(minDataBudgetBytes)
	if memoryLimitBytes > 0 {
		nodeBytes, minBytes = min(nodeBytes, memoryLimitBytes/nodeBudgetDivisor), min(minBytes, memoryLimitBytes/minBudgetDivisor)
	}
	return min(max(nodeBytes/leaderCount, minBytes), collect.DataBudgetBytes)
}

func (l *eventLoop) reportBacklog() {
	dataBudget := getDataBudget(l.options.MemoryLimitBytes, l.options.LeaderCount.Load())
	l.engine.SetDataBudget(max(dataBudget-l.segments.countBytes(), 0))
	stats := l.engine.GetStats()
	l.unsettledCount.Store(int64(stats.UnsettledTraces))
	backlog := admission.Backlog{
		CreditedTraces: stats.CreditedTraces, GrantedTraces: stats.GrantedTraces, DeferredTraces: l.options.State.CountDeferred(),
		Bytes: stats.UnfetchedBytes + l.segments.countBytes(), MemoryLoad: l.options.GetMemoryLoad(), HostLag: l.tracker.GetHostLag(),
		NetworkDelay: l.options.Hub.GetWorstDelay(), StoreDelay: max(l.segments.getDelay(), l.now-l.handledUntil),
		AreMostHostsBehind: !l.tracker.AreMostHostsCurrent(),
		LeaderCount:        int(l.options.LeaderCount.Load()), ProcessorCount: budget.GetProcessorCount(), MaxDeferral: time.Duration(l.settings.MaxDeferral),
	}
	var backlogCount, promotedCount int
	var drainTime time.Duration
	var windowShare float64
	l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
		backlog.CreditedTraces, backlog.UnstartedTriggers = backlog.CreditedTraces+l.intake.unstartedCredits, l.intake.unstartedCount
		controller.RecordStored(now, l.engine.TakeReleasedCount(), l.storedBytes)
		controller.SetBacklog(now, backlog)
		l.load, drainTime, windowShare = controller.GetLoad(), controller.GetDrainTime(), controller.GetWindowShare()
		l.tracker.SetGrants(controller.GetGrants())
		backlogCount, promotedCount = controller.CountGrantable()
	})
	l.engine.GrantTraces(backlogCount, promotedCount)
	l.hasReportedBacklog = backlog.UnstartedTriggers+stats.ActiveTraces > 0
	l.options.Metrics.recordBacklog(strconv.Itoa(l.options.Shard), l.load, windowShare, drainTime, backlog, stats)
	l.options.Metrics.pinRequests.Add(float64(l.pinRequestCount))
	l.options.Metrics.deferredTriggers.Add(float64(l.deferredCount))
	l.pinRequestCount, l.deferredCount, l.storedBytes = 0, 0, 0
}

// samplePin makes the trigger names of a trace answer for the pin pressure of a host that has reported it. Reading the host's status
// misses the cache, so a busy node skips one report for each millisecond of its tick.
func (l *eventLoop) samplePin(host *fleetHost, id model.TraceID) {
	if l.skippedPinCount < int(l.tracker.Tick.Milliseconds()) {
		l.skippedPinCount++
		return
	}
	status := host.agent.GetStatus()
	l.skippedPinCount = 0
	if admission.IsChargeable(status.PinPressure) && l.now-host.view.GetLagTime() >= recoveryDuration {
		triggers, pressure := l.options.State.GetTriggers(id), status.PinPressure
		l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
			for _, trigger := range triggers {
				controller.ChargePressure(now, trigger.Name, pressure)
			}
		})
	}
}

func (l *eventLoop) countRefusals(refusals []model.RefusalCount) {
	for _, refusal := range refusals {
		if refusal.IsMuted {
			countRefusals(l.options, refusal.Name, model.OutcomeMuted, int(refusal.Count))
			continue
		}
		countRefusals(l.options, refusal.Name, model.OutcomeOverloaded, int(refusal.Count))
		l.intake.updateAdmission(func(controller *admission.Controller, _ time.Duration) {
			// A refusal without a grant says nothing about the load of this shard.
			if slices.ContainsFunc(controller.GetGrants(), func(grant model.Grant) bool { return grant.Name == refusal.Name }) {
				controller.RecordHostRefusals(refusal.Name, int(refusal.Count))
			}
		})
	}
}
