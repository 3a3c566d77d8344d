// Package admission decides which triggers a shard leader collects at once, defers or refuses. It is pure: the caller passes the time
// and serializes calls.
//
// There is no capacity setting. A trigger holds credit from its admission until its spans are committed, and the shards that a node leads
// have equal parts of one window of credit. The window follows the rate at which they store. A trigger that gets no credit is deferred:
// the hosts pin its trace, and send it when the leader grants it. A trigger is refused only if the hosts cannot pin it in time, or if the
// backlog would take too long.
//
// Each decision compares a load with 2 minus the name's weight, which is 1 for the name with the highest admitted rate and near 0 for a
// rare one. That holds the load near 1, and converges to max-min fair shares. Services within a name are ordered in the same way.
package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// windowDuration times the peak stored rate is the window. It is twice the latency of a busy node, so that the rate can grow, and
	// leaves a rare name half of the 2 s in which it should be stored.
	windowDuration = time.Second
	// The least window of a node with minWindowProcessors takes a step to 60,000 triggers/s on 21 nodes. A smaller node has its share.
	minWindowTraces     = 4096
	minWindowBytes      = 64 << 20
	minWindowProcessors = 8
	// A trace also holds its credit while its hosts lag, and deferring it would add to their work. So the window grows with the lag, up to a
	// limit, because a coordinator that is short of CPU makes its hosts seem to lag.
	lagGrowthPerSecond, maxLagGrowth = 6, 4
	// burstLoad is the load of the window up to which no name is deferred while there is no backlog and no congestion. That lets traces
	// outlast a stall of the hosts of about a second, in which their deferral would only add work and delay. The rest up to 2 is for rare names.
	burstLoad = 1.75
	// minDrainShare of the least window per second is the drain rate that a shard expects while it stores less, as when the feed of a
	// storm fills its network.
	minDrainShare = 0.5
	// backlogShare is the part of the window that deferred traces may fill.
	backlogShare = 0.5
	// promotionLoad is the load up to which a deferred trace is granted that a reader or a host asks for.
	promotionLoad = 1.5
	// maxUnstartedTriggers bounds the memory of a node's triggers that wait for the log or the event loop.
	maxUnstartedTriggers = 1 << 18

	// maxPacerLoad admits each name with under half the rate of the heaviest, however far the hosts lag.
	maxPacerLoad = 1.5
	// refusalTimeout is the time after a refusal in which the shard counts as refusing.
	refusalTimeout = 500 * time.Millisecond
	// The heaviest name is refused from the pin pressure minRefusedPressure, at which a host also asks for grants, and all names from
	// maxAdmittedPressure.
	minRefusedPressure, maxAdmittedPressure = 0.5, 0.9
	// pressureChargeDuration is how long a pin on a host makes the trigger name answer for that host's pressure.
	pressureChargeDuration = time.Second
)

// Decision is the result of Admit.
type Decision uint8

// The package comment describes the decisions.
const (
	DecisionCollect Decision = iota
	DecisionDefer
	DecisionRefuse
)

// Backlog is the work that a leader has admitted and not yet done.
type Backlog struct {
	// CreditedTraces holds credit, and GrantedTraces is the part of it that was deferred.
	CreditedTraces, GrantedTraces int
	DeferredTraces                int
	// UnstartedTriggers waits for the log or the event loop.
	UnstartedTriggers int
	// Bytes is the data that hosts have reported and that is not yet stored.
	Bytes int64
	// MemoryLoad is the heap that collection uses, relative to its share of the memory limit.
	MemoryLoad float64
	// HostLag is the time by which the hosts of most traces are behind the feed or their input.
	HostLag time.Duration
	// NetworkDelay is the time for which data queues at the most congested node.
	NetworkDelay time.Duration
	// StoreDelay is the age of the oldest uncommitted segment beyond the time of the fastest commit, or that of the oldest unhandled report.
	StoreDelay time.Duration
	// AreMostHostsBehind says that a grant would bring few spans in time. The others would arrive later, with no credit.
	AreMostHostsBehind bool
	// LeaderCount is the number of shards that the node leads, and ProcessorCount that of its processors.
	LeaderCount, ProcessorCount int
	// MaxDeferral is the setting max_deferral.
	MaxDeferral time.Duration
}

// Controller holds the admission state of one shard leader for one term.
type Controller struct {
	backlog   Backlog
	updatedAt time.Duration
	shares    shareTable

	storedRate, byteRate                      rateHistory
	windowTraces, windowBytes, drainPerSecond float64
	// bytesPerTrace estimates the size of an admitted trace until its hosts have reported.
	bytesPerTrace float64

	congestion congestion
	// windowShare is the load at which the heaviest name is deferred.
	windowShare float64

	pacer         pacer
	refusingUntil time.Duration // refusalTimeout after the last refusal.
	refusalCause  string

	grants          []model.Grant
	grantsUpdatedAt time.Duration
}

// NewController returns the Controller of a new leader.
func NewController(now time.Duration, throughput Throughput, backlog Backlog) *Controller {
	c := &Controller{updatedAt: now, storedRate: throughput.rate, pacer: pacer{meanPerSecond: throughput.rate.getPeakPerSecond(now), updatedAt: now}}
	c.SetBacklog(now, backlog)
	return c
}

// Admit decides on a trigger, and adds it to the backlog unless it is refused. originPressure is the pin pressure of the host that
// submitted it.
func (c *Controller) Admit(now time.Duration, name, service string, originPressure float64) Decision {
	c.pacer.advanceTime(now)
	nameShare := c.shares.getChild(name)
	serviceShare := nameShare.getChild(service)
	pressure := originPressure
	if now < nameShare.pressureExpiry {
		pressure = max(pressure, nameShare.pressure)
	}
	weight := c.shares.getRelativeUsage(nameShare) * (0.9 + 0.1*nameShare.getRelativeUsage(serviceShare))
	maxLoad := 2 - weight
	isBurst := c.backlog.DeferredTraces == 0 && c.congestion.isCalm() && now >= c.refusingUntil && c.backlog.MemoryLoad < 1 && c.getWindowLoad(c.windowShare) < burstLoad
	isDeferred := c.getWindowLoad(math.Pow(c.windowShare, weight)) >= maxLoad && !isBurst
	load, cause := c.findHighestLoad(pressure, isDeferred)
	if load >= maxLoad {
		c.refusalCause, c.refusingUntil = cause, now+refusalTimeout
		nameShare.grant.refusedCount++
		return DecisionRefuse
	}
	nameShare.grant.admittedCount++
	c.shares.usage++
	c.shares.chargeChild(nameShare)
	nameShare.chargeChild(serviceShare)
	c.pacer.addTrace()
	c.backlog.UnstartedTriggers++
	if isDeferred {
		c.backlog.DeferredTraces++
		return DecisionDefer
	}
	c.backlog.CreditedTraces++
	return DecisionCollect
}

// CountGrantable returns how many deferred traces may be granted now, and how many if a reader or a host asks for them.
func (c *Controller) CountGrantable() (backlogCount, promotedCount int) {
	window, load, share := c.windowTraces, c.getWindowLoad(c.windowShare), backlogShare
	if c.backlog.AreMostHostsBehind {
		share *= minWindowShare / c.windowShare
	}
	if c.bytesPerTrace > 0 {
		window = min(window, c.windowBytes/c.bytesPerTrace)
	}
	window *= c.windowShare
	backlogCount = int(math.Ceil(min((1-load)*window, share*window-float64(c.backlog.GrantedTraces))))
	if c.backlog.HostLag >= targetQueueDelay { // Pins come first on the hosts.
		backlogCount = 0
	}
	return max(backlogCount, 0), max(int(math.Ceil((promotionLoad-load)*window)), 0)
}

// GetDrainTime returns the expected time for the deferred traces.
func (c *Controller) GetDrainTime() time.Duration {
	return time.Duration(float64(c.backlog.DeferredTraces) / c.drainPerSecond * float64(time.Second))
}

// ChargePressure records that a trace with this trigger name was pinned on a host with this pin pressure.
func (c *Controller) ChargePressure(now time.Duration, name string, pressure float64) {
	nameShare := c.shares.getChild(name)
	if now >= nameShare.pressureExpiry || pressure > nameShare.pressure {
		nameShare.pressure, nameShare.pressureExpiry = pressure, now+pressureChargeDuration
	}
}

// IsChargeable reports whether a host with this pin pressure can cause a refusal.
func IsChargeable(pressure float64) bool { return pressure >= minRefusedPressure }

// RecordStored counts the traces that have returned their credit, and the bytes of committed segments.
func (c *Controller) RecordStored(now time.Duration, traceCount int, byteCount int64) {
	const averagedTraceCount = 1000
	c.storedRate.addAmount(now, float64(traceCount))
	c.byteRate.addAmount(now, float64(byteCount))
	c.bytesPerTrace = min((c.bytesPerTrace*averagedTraceCount+float64(byteCount))/float64(averagedTraceCount+traceCount), c.windowBytes*backlogShare)
}

// SetBacklog replaces the backlog with a measurement.
func (c *Controller) SetBacklog(now time.Duration, backlog Backlog) {
	backlog.LeaderCount = max(backlog.LeaderCount, 1)
	if c.backlog = backlog; now > c.updatedAt {
		c.congestion.addDelay(max(backlog.NetworkDelay, backlog.StoreDelay/storeDelayDivisor), now-c.updatedAt, c.getCreditLoad())
	}
	backlog.HostLag = c.congestion.excuseLag(backlog.HostLag)
	c.backlog, c.updatedAt, c.windowShare = backlog, now, c.congestion.getShare()
	share := float64(min(cmp.Or(backlog.ProcessorCount, minWindowProcessors), minWindowProcessors)) / minWindowProcessors / float64(backlog.LeaderCount)
	peakPerSecond := c.storedRate.getPeakPerSecond(now)
	growth := min(1+lagGrowthPerSecond*backlog.HostLag.Seconds(), maxLagGrowth)
	c.windowTraces = growth * max(share*minWindowTraces, peakPerSecond*windowDuration.Seconds())
	c.windowBytes = growth * max(share*minWindowBytes, c.byteRate.getPeakPerSecond(now)*windowDuration.Seconds())
	c.drainPerSecond = max(share*minWindowTraces*minDrainShare, peakPerSecond)
	c.pacer.setDelay(now, backlog.HostLag, now < c.refusingUntil)
	c.updateGrants(now)
	c.shares.decayUntil(now)
}

// GetLoad returns the load of the window or, if that is higher, the load from which triggers are refused.
func (c *Controller) GetLoad() float64 {
	load, _ := c.findHighestLoad(0, false)
	return max(load, c.getWindowLoad(c.windowShare))
}

// GetWindowShare returns the part of the window that congestion leaves to the heaviest name and the backlog.
func (c *Controller) GetWindowShare() float64 { return c.windowShare }

// GetRefusalCause returns the measure that caused the last refusal.
func (c *Controller) GetRefusalCause() string { return c.refusalCause }

// getWindowLoad returns the load of a share of the window.
func (c *Controller) getWindowLoad(share float64) float64 {
	return max(c.getCreditLoad()/share, c.backlog.MemoryLoad)
}

func (c *Controller) getCreditLoad() float64 {
	traces := float64(c.backlog.CreditedTraces)
	return max(traces/c.windowTraces, max(float64(c.backlog.Bytes), traces*c.bytesPerTrace)/c.windowBytes)
}

// findHighestLoad returns the highest of the loads that refuse a trigger, and its name.
func (c *Controller) findHighestLoad(pressure float64, isDeferred bool) (load float64, cause string) {
	var deferralLoad float64
	if isDeferred {
		deferralLoad = 2
		if c.backlog.MaxDeferral > 0 {
			deferralLoad = c.GetDrainTime().Seconds() / c.backlog.MaxDeferral.Seconds()
		}
	}
	for _, measure := range [...]struct {
		name string
		load float64
	}{
		{"max_deferral", deferralLoad},
		{"uncommitted", float64(c.backlog.UnstartedTriggers*c.backlog.LeaderCount) / maxUnstartedTriggers},
		{"pin_pressure", 1 + (pressure-minRefusedPressure)/(maxAdmittedPressure-minRefusedPressure)},
		{"host_lag", min(c.pacer.getLoad(), maxPacerLoad)},
	} {
		if measure.load > load {
			load, cause = measure.load, measure.name
		}
	}
	return load, cause
}
