package collector

import (
	"slices"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/model"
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
	// minHistory bounds the weight of one host in the mean of averagedSampleCount samples.
	minHistory          = 500 * time.Millisecond
	averagedSampleCount = 256
)

// pinSamples is the state of the sampling of reports.
type pinSamples struct {
	skippedCount int
	evictionRate float64 // admission.Backlog.EvictionRate.
}

// getDataBudget returns the span data that one of leaderCount shards may hold. A memoryLimitBytes of zero means no limit.
func getDataBudget(memoryLimitBytes, leaderCount int64) int64 {
	nodeBytes, minBytes := int64(nodeDataBudgetBytes), int64(minDataBudgetBytes)
	if memoryLimitBytes > 0 {
		nodeBytes, minBytes = min(nodeBytes, memoryLimitBytes/nodeBudgetDivisor), min(minBytes, memoryLimitBytes/minBudgetDivisor)
	}
	return min(max(nodeBytes/leaderCount, minBytes), collect.DataBudgetBytes)
}

func (l *eventLoop) reportBacklog() {
	budget := getDataBudget(l.options.MemoryLimitBytes, l.options.LeaderCount.Load())
	l.engine.SetDataBudget(max(budget-l.segments.countBytes(), 0))
	stats := l.engine.GetStats()
	l.unsettledCount.Store(int64(stats.UnsettledTraces))
	backlog := admission.Backlog{
		Traces:          stats.AwaitingTraces + l.countOverdueTriggers(),
		Bytes:           stats.UnfetchedBytes + l.segments.countBytes(),
		InboxDelay:      l.now - l.handledUntil,
		SchedulingDelay: l.options.Hub.GetSchedulingDelay(),
		HostLag:         l.tracker.GetHostLag(),
		MemoryLoad:      l.options.GetMemoryLoad(),
		EvictionRate:    l.samples.evictionRate,
		LeaderCount:     int(l.options.LeaderCount.Load()),
	}
	l.hasReportedBacklog = backlog.Traces+stats.ActiveTraces > 0
	l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
		unstartedCount := l.intake.submittedCount - l.startedCount
		backlog.Traces += unstartedCount
		stats.ActiveTraces += unstartedCount
		controller.SetBacklog(now, backlog)
		l.load = controller.GetLoad()
		l.tracker.SetGrants(controller.GetGrants())
	})
	l.options.Metrics.recordBacklog(strconv.Itoa(l.options.Shard), l.load, backlog, stats)
	l.options.Metrics.pinRequests.Add(float64(l.pinRequestCount))
	l.pinRequestCount = 0
}

// countOverdueTriggers counts the triggers whose acceptance a gateway or its link delays. A few slow hosts cause a shorter wait.
func (l *eventLoop) countOverdueTriggers() (count int) {
	if l.tracker.IsResyncing() { // The hosts may be dead, and a silent host causes no refusal.
		return 0
	}
	settledAt := l.tracker.GetSettledTime()
	for _, batch := range l.unaccepted {
		if batch.fedAt > settledAt && l.now-batch.fedAt >= l.tracker.GetSettleTimeout() {
			count += len(batch.waiters)
		}
	}
	return count
}

// samplePin records the history of a host that has reported a trace, and makes the trace's trigger names answer for the
// host's pin pressure. Reading the host's status misses the cache, so a busy node skips one report for each millisecond
// of its tick.
func (l *eventLoop) samplePin(host *fleetHost, id model.TraceID) {
	if l.samples.skippedCount < int(l.tracker.Tick.Milliseconds()) {
		l.samples.skippedCount++
		return
	}
	status, evictionRate := host.agent.GetStatus(), 0.0
	if status.Wrapped {
		evictionRate = 1 / max(status.SpanHistory, minHistory).Seconds()
	}
	l.samples = pinSamples{evictionRate: l.samples.evictionRate + (evictionRate-l.samples.evictionRate)/averagedSampleCount}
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
