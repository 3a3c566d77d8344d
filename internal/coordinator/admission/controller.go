// Package admission decides which triggers a shard leader proposes. It is pure: the caller passes the time and
// serializes calls.
//
// There is no capacity setting. A shard's backlog is limited to the work that it recently finished in a target delay, which
// absorbs bursts. In lasting overload a pacer also limits the rate, and holds the queueing delay at the leader and at the hosts
// near a target. The load of a shard is the highest ratio of such a measure to its limit. The trigger name with the highest
// admitted rate is refused from load 1, and a name with a rate near zero from load 2. Refusing the heaviest name first holds
// the load near 1, keeps every stage busy, and converges to max-min fair shares. Services within a name are ordered in the same way.
package admission

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// targetDelay is the backlog of bytes, as time to clear it, at which the heaviest name is refused.
	targetDelay = 1500 * time.Millisecond
	// The latency is the time in the backlog that refusals cannot shorten, such as round trips and fsyncs. Its estimate is the
	// lowest recent time in the backlog, up to maxLatency, and rises by the elapsed time over latencyRiseDivisor.
	maxLatency         = 250 * time.Millisecond
	latencyRiseDivisor = 10
	// wakeupsPerTrace converts the scheduling delay to a queueing delay: a trace waits for a processor at each stage.
	wakeupsPerTrace = 8
	// minBacklogTraces is the backlog that never counts as queueing.
	minBacklogTraces = 64
	// A burst may add burstDelay at the peak rate, for the triggers that queue up during an election or a stall, but only
	// burstHistoryShare of the hosts' history, because traces race the buffers until they are pinned.
	burstDelay        = time.Second
	burstHistoryShare = 0.25
	// burstBudget is the integral of the queueing delay above targetQueueDelay, in square seconds, from which a backlog is no burst.
	// A stall of burstDelay and an equally long recovery use 1. It is restored in burstDelay, after refusalTimeout with no refusal.
	burstBudget    = 1.2
	maxBurstWeight = 4
	refusalTimeout = 500 * time.Millisecond
	// A node that is short of CPU at minOverloadWeight times the stored rate has no burst allowance.
	minOverloadWeight = 1.5
	// A new leader repeats all pending traces at once, and agents repeat those of their triggers that had no answer. For
	// inheritanceDuration, both add to the limits.
	inheritanceDuration      = 10 * time.Second
	repeatsPerInheritedTrace = 2
	// A shard that has cleared nothing recently accepts this backlog. The limit grows from there with throughput.
	initialBacklogTraces = 2048
	initialBacklogBytes  = 32 << 20

	// maxDelayLoad bounds the measures of delay, so that they admit each name with under half the rate of the heaviest.
	maxDelayLoad = 1.5
	// pressureThreshold is the pin pressure at which the heaviest name is refused. All are refused at twice that.
	pressureThreshold = 0.4
	// pressureChargeDuration is how long a pin on a host makes the trigger name answer for that host's pressure.
	pressureChargeDuration = time.Second
)

// Backlog is the work that a leader has admitted and not yet done.
type Backlog struct {
	// Traces counts those that wait for the log, a responsive agent's answer or data, or their earlier revisions. It
	// excludes those that wait for a running request, the feed, a lagging host or a segment write.
	Traces int
	// Bytes is the pinned data that is not yet stored.
	Bytes int64
	// InboxDelay is the time for which the oldest unhandled message may have waited.
	InboxDelay time.Duration
	// SchedulingDelay is the time for which the node's goroutines wait for a processor.
	SchedulingDelay time.Duration
	// MemoryLoad is the heap that collection uses, relative to its share of the memory limit.
	MemoryLoad float64
	// HostLag is the time by which the hosts of most traces are behind the feed or their input.
	HostLag time.Duration
	// EvictionRate is the mean, over recent pins, of the share of its history that the host overwrites per second.
	EvictionRate float64
	// LeaderCount is the number of shards that the node leads.
	LeaderCount int
}

// getFixedShare scales the fixed allowances, so that a node has those of at most two shards.
func (b *Backlog) getFixedShare() float64 { return 2 / float64(max(b.LeaderCount, 2)) }

// getProcessorWait covers the stages after the backlog too, which take most of the CPU time of a trace.
func (b *Backlog) getProcessorWait() time.Duration { return wakeupsPerTrace * b.SchedulingDelay }

// Controller holds the admission state of one shard leader for one term.
type Controller struct {
	backlog   Backlog
	updatedAt time.Duration
	shares    shareTable

	clearedRate, storedRate, byteRate rateHistory
	traceLimit, byteLimit             float64
	latency                           time.Duration
	usedBurstShare                    float64

	pacer           pacer
	pacerCause      string        // The measure whose delay the pacer has.
	refusingUntil   time.Duration // refusalTimeout after the last refusal.
	inheritedTraces float64
	inheritedAt     time.Duration
	// bytesPerTrace estimates the size of an admitted trace until its hosts have reported.
	bytesPerTrace float64
	refusalCause  string

	grants          []model.Grant
	grantsUpdatedAt time.Duration
}

// NewController returns the Controller of a leader that inherits pendingCount traces.
func NewController(now time.Duration, throughput Throughput, pendingCount int) *Controller {
	c := &Controller{
		updatedAt: now, clearedRate: throughput.rate, storedRate: throughput.rate,
		pacer:           pacer{meanPerSecond: throughput.rate.getPeakPerSecond(now), updatedAt: now},
		inheritedTraces: float64(repeatsPerInheritedTrace * pendingCount), inheritedAt: now,
	}
	c.SetBacklog(now, Backlog{})
	return c
}

// Admit reports whether to propose a trigger, and if so adds it to the backlog. originPressure is the pin pressure of
// the host that submitted it.
func (c *Controller) Admit(now time.Duration, name, service string, originPressure float64) bool {
	c.pacer.advanceTime(now)
	nameShare := c.shares.getChild(name)
	serviceShare := nameShare.getChild(service)
	pressure := originPressure
	if now < nameShare.pressureExpiry {
		pressure = max(pressure, nameShare.pressure)
	}
	weight := c.shares.getRelativeUsage(nameShare) * (0.9 + 0.1*nameShare.getRelativeUsage(serviceShare))
	if load, cause := c.findHighestLoad(pressure); load >= 2-weight {
		c.refusalCause, c.refusingUntil = cause, now+refusalTimeout
		nameShare.grant.refusedCount++
		return false
	}
	nameShare.grant.admittedCount++
	c.shares.usage++
	c.shares.chargeChild(nameShare)
	nameShare.chargeChild(serviceShare)
	c.pacer.addTrace()
	c.backlog.Traces++
	return true
}

// ChargePressure records that a trace with this trigger name was pinned on a host with this pin pressure.
func (c *Controller) ChargePressure(now time.Duration, name string, pressure float64) {
	nameShare := c.shares.getChild(name)
	if now >= nameShare.pressureExpiry || pressure > nameShare.pressure {
		nameShare.pressure, nameShare.pressureExpiry = pressure, now+pressureChargeDuration
	}
}

// IsChargeable reports whether a host with this pin pressure can cause a refusal.
func IsChargeable(pressure float64) bool { return pressure >= pressureThreshold }

// RecordStored counts a committed segment, of which traceCount revisions have span data.
func (c *Controller) RecordStored(now time.Duration, traceCount int, byteCount int64) {
	const averagedTraceCount = 1000
	c.storedRate.addAmount(now, float64(traceCount))
	c.byteRate.addAmount(now, float64(byteCount))
	c.bytesPerTrace = (c.bytesPerTrace*averagedTraceCount + float64(byteCount)) / float64(averagedTraceCount+traceCount)
}

// SetBacklog replaces the backlog with a measurement. What has left the backlog counts as cleared.
func (c *Controller) SetBacklog(now time.Duration, backlog Backlog) {
	c.clearedRate.addAmount(now, float64(c.backlog.Traces-backlog.Traces))
	if c.backlog = backlog; now-c.inheritedAt >= inheritanceDuration {
		c.inheritedTraces = 0
	}
	// The mean alone is too low while the rate rises, and while the traces of a past storm store late spans.
	perSecond := max(c.pacer.meanPerSecond, c.clearedRate.getRecentPerSecond(now), c.storedRate.getRecentPerSecond(now), 1)
	queueDelay := c.measureQueueDelay(now, perSecond)
	c.chargeBurstBudget(now, queueDelay, perSecond)
	c.updateTraceLimit(now)
	c.updatePacer(now, queueDelay)
	storableBytes := max(c.byteRate.getPeakPerSecond(now)*targetDelay.Seconds(), c.inheritedTraces*c.bytesPerTrace)
	c.byteLimit = initialBacklogBytes*backlog.getFixedShare() + storableBytes
	c.updateGrants(now)
	c.shares.decayUntil(now)
	c.updatedAt = now
}

// measureQueueDelay returns the time in the backlog, by Little's law, without the latency, or the wait for processors if that is
// longer. It updates the estimate of the latency.
func (c *Controller) measureQueueDelay(now time.Duration, perSecond float64) time.Duration {
	traces := max(float64(c.backlog.Traces-minBacklogTraces)-c.inheritedTraces, 0)
	backlogTime := time.Duration(traces / perSecond * float64(time.Second))
	c.latency = min(c.latency+(now-c.updatedAt)/latencyRiseDivisor, backlogTime, maxLatency)
	if c.backlog.InboxDelay >= targetQueueDelay/2 { // The node is short of CPU.
		c.latency = 0
	}
	return max(backlogTime-c.latency, c.backlog.getProcessorWait())
}

// chargeBurstBudget charges more at a rate that the shard has not stored yet. Most of a trace's cost comes after it has left
// the backlog, so that rate may already be a multiple of the capacity.
func (c *Controller) chargeBurstBudget(now, queueDelay time.Duration, perSecond float64) {
	if elapsed := (now - c.updatedAt).Seconds(); queueDelay > targetQueueDelay {
		weight := min(max(perSecond/c.storedRate.getPeakPerSecond(now), 1), maxBurstWeight)
		c.usedBurstShare = min(c.usedBurstShare+weight*elapsed*queueDelay.Seconds()/burstBudget, 1)
		if weight >= minOverloadWeight && c.backlog.getProcessorWait() > targetQueueDelay {
			c.usedBurstShare = 1
		}
	} else if now >= c.refusingUntil {
		c.usedBurstShare = max(c.usedBurstShare-elapsed/burstDelay.Seconds(), 0)
	}
}

func (c *Controller) updateTraceLimit(now time.Duration) {
	perSecond, burstSeconds := c.clearedRate.getPeakPerSecond(now), min(burstDelay.Seconds(), burstHistoryShare/c.backlog.EvictionRate)
	c.traceLimit = c.inheritedTraces + perSecond*targetQueueDelay.Seconds() + max(initialBacklogTraces*c.backlog.getFixedShare(), perSecond*burstSeconds)
}

// updatePacer passes the longer of the hosts' lag and the leader's queueing delay to the pacer. The latter counts once
// burstBudget is used up. The hosts have no such budget, because an agent that lags loses input.
func (c *Controller) updatePacer(now, delay time.Duration) {
	if c.pacerCause = "traces"; c.usedBurstShare < 1 || c.backlog.HostLag > delay {
		delay, c.pacerCause = c.backlog.HostLag, "host_lag"
	}
	c.pacer.setDelay(now, delay, now < c.refusingUntil)
}

// GetLoad returns the highest ratio of a backlog measure to its limit.
func (c *Controller) GetLoad() float64 {
	load, _ := c.findHighestLoad(0)
	return load
}

// GetRefusalCause returns the measure that caused the last refusal.
func (c *Controller) GetRefusalCause() string { return c.refusalCause }

// findHighestLoad returns the result of GetLoad and the name of that measure.
func (c *Controller) findHighestLoad(pressure float64) (load float64, cause string) {
	traces := float64(c.backlog.Traces)
	for _, measure := range [...]struct {
		name string
		load float64
	}{
		{"traces", min(traces/c.traceLimit, maxDelayLoad)},
		{"bytes", max(float64(c.backlog.Bytes), traces*c.bytesPerTrace) / c.byteLimit},
		{"memory", c.backlog.MemoryLoad},
		{"inbox_delay", min(c.backlog.InboxDelay.Seconds()/burstDelay.Seconds(), maxDelayLoad)},
		{"pin_pressure", pressure / pressureThreshold},
		{c.pacerCause, min(c.pacer.getLoad(), maxDelayLoad)},
	} {
		if measure.load > load {
			load, cause = measure.load, measure.name
		}
	}
	return load, cause
}
