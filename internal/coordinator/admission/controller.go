// Package admission decides which triggers a shard leader proposes. It is pure: the caller passes the time and
// serializes calls.
//
// The load of a shard is its backlog divided by the work it recently cleared in a target delay, at the leader and at the
// hosts, so there is no capacity setting. The trigger name with the highest admitted rate is refused from load 1, and a name
// with a rate near zero from load 2. Refusing the heaviest name first holds the load near 1, keeps every stage busy,
// and converges to max-min fair shares. Services within a name are ordered in the same way.
package admission

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// targetDelay is the backlog of bytes, as time to clear it, at which the heaviest name is refused.
	targetDelay = 1500 * time.Millisecond
	// Traces race the buffers until they are pinned, so their backlog may take only targetQueueDelay plus twice the
	// unloaded latency, which covers round trips between sites.
	targetQueueDelay = 250 * time.Millisecond
	minBacklogTraces = 256
	// A burst may add burstDelay at the peak rate, for the triggers that queue up during an election or a stall, but only
	// burstHistoryShare of the hosts' history. That allowance is used up in burstDuration above the target, and restored in
	// the same time once refusals have ended.
	burstDelay        = time.Second
	burstHistoryShare = 0.25
	burstDuration     = 3 * time.Second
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

// Controller holds the admission state of one shard leader for one term.
type Controller struct {
	backlog         Backlog
	traceRate       rateHistory
	storedRate      rateHistory // In traces.
	byteRate        rateHistory
	traceLimit      float64
	byteLimit       float64
	shares          shareTable
	hosts           hostWindow
	latency         unloadedLatency
	usedBurstShare  float64 // As of updatedAt.
	refusedAt       time.Duration
	updatedAt       time.Duration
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
	c := &Controller{traceRate: throughput.rate, inheritedTraces: float64(repeatsPerInheritedTrace * pendingCount), inheritedAt: now, hosts: newHostWindow(now)}
	c.updateLimits(now, Backlog{})
	return c
}

// Admit reports whether to propose a trigger, and if so adds it to the backlog. originPressure is the pin pressure of
// the host that submitted it.
func (c *Controller) Admit(now time.Duration, name, service string, originPressure float64) bool {
	nameShare := c.shares.getChild(name)
	serviceShare := nameShare.getChild(service)
	pressure := originPressure
	if now < nameShare.pressureExpiry {
		pressure = max(pressure, nameShare.pressure)
	}
	weight := c.shares.getRelativeUsage(nameShare) * (0.9 + 0.1*nameShare.getRelativeUsage(serviceShare))
	loads := c.computeLoads(pressure)
	if load := slices.Max(loads[:]); load >= 2-weight {
		c.refusedAt = now
		c.refusalCause = measureNames[slices.Index(loads[:], load)]
		nameShare.grant.refusedCount++
		return false
	}
	nameShare.grant.admittedCount++
	c.shares.chargeChild(nameShare)
	nameShare.chargeChild(serviceShare)
	c.hosts.admittedCount++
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
	c.storedRate.add(now, float64(traceCount))
	c.byteRate.add(now, float64(byteCount))
	c.bytesPerTrace = (c.bytesPerTrace*averagedTraceCount + float64(byteCount)) / float64(averagedTraceCount+traceCount)
}

// SetBacklog replaces the backlog with a measurement. What has left the backlog counts as cleared.
func (c *Controller) SetBacklog(now time.Duration, backlog Backlog) {
	clearedCount := float64(c.backlog.Traces - backlog.Traces)
	c.traceRate.add(now, clearedCount)
	c.latency.addSample(now, float64(backlog.Traces), clearedCount, c.GetLoad())
	c.hosts.setLag(now, backlog.HostLag)
	c.updateLimits(now, backlog)
}

func (c *Controller) updateLimits(now time.Duration, backlog Backlog) {
	if c.backlog = backlog; now-c.inheritedAt >= inheritanceDuration {
		c.inheritedTraces = 0
	}
	c.updateTraceLimit(now)
	storableBytes := max(c.byteRate.getPeakPerSecond(now)*targetDelay.Seconds(), c.inheritedTraces*c.bytesPerTrace)
	c.byteLimit = initialBacklogBytes*backlog.getFixedShare() + storableBytes
	c.updateGrants(now)
	c.shares.decayUntil(now)
}

func (c *Controller) updateTraceLimit(now time.Duration) {
	perSecond := max(c.traceRate.getMeanPerSecond(now), c.storedRate.getMeanPerSecond(now))
	target := minBacklogTraces*c.backlog.getFixedShare() + perSecond*(targetQueueDelay.Seconds()+2*c.latency.seconds)
	if step := (now - c.updatedAt).Seconds() / burstDuration.Seconds(); float64(c.backlog.Traces) > target {
		c.usedBurstShare = min(c.usedBurstShare+step, 1)
	} else if now-c.refusedAt >= enforcementDuration {
		c.usedBurstShare = max(c.usedBurstShare-step, 0)
	}
	burstSeconds := min(burstDelay.Seconds(), burstHistoryShare/c.backlog.EvictionRate)
	burst := max((initialBacklogTraces-minBacklogTraces)*c.backlog.getFixedShare(), c.traceRate.getPeakPerSecond(now)*burstSeconds)
	c.traceLimit, c.updatedAt = target+(burst+c.inheritedTraces)*(1-c.usedBurstShare), now
}

// GetLoad returns the highest ratio of a backlog measure to its limit.
func (c *Controller) GetLoad() float64 {
	loads := c.computeLoads(0)
	return slices.Max(loads[:])
}

// GetRefusalCause returns the measure that caused the last refusal.
func (c *Controller) GetRefusalCause() string { return c.refusalCause }

var measureNames = [...]string{"traces", "bytes", "memory", "inbox_delay", "pin_pressure", "host_lag"}

// computeLoads returns the ratio of each of measureNames to its limit.
func (c *Controller) computeLoads(pressure float64) [len(measureNames)]float64 {
	traces := float64(c.backlog.Traces)
	return [...]float64{
		min(traces/c.traceLimit, maxDelayLoad),
		max(float64(c.backlog.Bytes), traces*c.bytesPerTrace) / c.byteLimit,
		c.backlog.MemoryLoad,
		min(c.backlog.InboxDelay.Seconds()/burstDelay.Seconds(), maxDelayLoad),
		pressure / pressureThreshold,
		min(c.hosts.getLoad(), maxDelayLoad),
	}
}
