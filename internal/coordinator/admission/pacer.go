package admission

import (
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/pacing"
)

const (
	// targetQueueDelay is well below the second after which the producers of a lagging agent drop spans.
	targetQueueDelay = 250 * time.Millisecond
	// A change of the rate shows in the delay about 0.4 s later. A lower maxQueueDelay or meanTimeConstant raises the gain,
	// and the rate then oscillates. See journal/admission.md.
	maxQueueDelay    = time.Second
	meanTimeConstant = 2 * time.Second
	// maxIntegratedError bounds the fall of the mean while a long queue drains, when the admitted rate is far below the capacity.
	maxIntegratedError = 0.3
	// The rate is enforced from a delay of targetQueueDelay, for enforcementDuration and until refusals have ended.
	enforcementDuration = 2 * time.Second
	minPacedPerSecond   = 16
	// bucketDuration covers two of the node's longest ticks, because triggers arrive in batches.
	bucketDuration = 2 * pacing.MaxTick
	// minBucketTraces covers the bursts in which lagging hosts send a low rate: minPacedPerSecond for twice maxQueueDelay.
	minBucketTraces = 32
)

// pacer is a leaky bucket whose rate holds the hosts' lag at targetQueueDelay. That rate is the mean admitted rate times a
// factor that falls linearly with the delay, through 1 at targetQueueDelay to 0 at maxQueueDelay. The mean integrates the
// factor, so this is a proportional-integral controller whose gain does not depend on the capacity.
type pacer struct {
	meanPerSecond, factor float64
	level                 float64 // In traces.
	updatedAt, queuedAt   time.Duration
	isEnforced            bool
}

func (p *pacer) advanceTime(now time.Duration) {
	if elapsed := (now - p.updatedAt).Seconds(); elapsed > 0 {
		p.level = max(min(p.level, maxPacerLoad*p.getBucketSize())-elapsed*(minPacedPerSecond+p.factor*p.meanPerSecond), 0)
		p.meanPerSecond *= math.Exp(-elapsed * min(p.factor+maxIntegratedError, 1) / meanTimeConstant.Seconds())
		p.updatedAt = now
	}
}

func (p *pacer) addTrace() {
	p.level++
	p.meanPerSecond += 1 / meanTimeConstant.Seconds()
}

// setDelay sets the factor. isRefusing says that the shard has recently refused a trigger.
func (p *pacer) setDelay(now, delay time.Duration, isRefusing bool) {
	p.advanceTime(now)
	if delay >= targetQueueDelay || delay >= targetQueueDelay/2 && isRefusing {
		p.queuedAt, p.isEnforced = now, true
	} else if !isRefusing && now-p.queuedAt >= enforcementDuration {
		p.isEnforced = false
	}
	// With no queue the capacity is unknown. The cubic term adds little in the first second, and ends any limit within a few more.
	probe := (now - p.queuedAt).Seconds() / enforcementDuration.Seconds()
	p.factor = float64(max(maxQueueDelay-delay, 0))/float64(maxQueueDelay-targetQueueDelay) + probe*probe*probe
}

func (p *pacer) getBucketSize() float64 {
	return max(minBucketTraces, (minPacedPerSecond+p.meanPerSecond)*bucketDuration.Seconds())
}

func (p *pacer) getLoad() float64 {
	if !p.isEnforced {
		return 0
	}
	return p.level / p.getBucketSize()
}
