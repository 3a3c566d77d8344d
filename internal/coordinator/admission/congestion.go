package admission

import (
	"math"
	"time"
)

// Span data shares the coordinators' network with the feed and with Raft, and no priority applies inside it. So the heaviest name and the
// backlog get only the part of the window that leaves no standing queue there. See journal/congestion.md.
const (
	// targetNetworkDelay is paid about six times between a trigger and its pins. A machine with stolen processor time reaches half of it
	// with no load.
	targetNetworkDelay = 100 * time.Millisecond
	// storeDelayDivisor converts the delay of a segment, whose megabytes cross the network twice and then wait for a tick. It also shows
	// a queue at the disks, and one on the store's connections that the links do not meet.
	storeDelayDivisor = 8
	// The share grows by shareGainPerSecond with no delay, and falls as fast at twice the target. A change of the share shows in the delay
	// over a second later, so a higher gain oscillates more.
	shareGainPerSecond = 0.25
	maxFallPerSecond   = 1.5
	// After probeDelay with the delay far below its target, the capacity is unknown, and the share grows faster with each second.
	probeDelay = 3 * time.Second
	// minWindowShare drains the backlog whatever the delay is.
	minWindowShare = 1.0 / 8
	// After exhaustionDelay at minWindowShare, the spans that were in flight have arrived, and the feed itself causes the delay.
	exhaustionDelay = 5 * time.Second
	// peakHalfLife covers the time by which the hosts' lag follows the network's delay, and the delay follows the load.
	peakHalfLife = time.Second
	// lagPerDelay is the part of the hosts' lag that a queue explains. A host's connection has a longer one than a link, since it shares its
	// gateway with hundreds of others.
	lagPerDelay = 4
)

// congestion holds the usable share of the window. The zero value is all of it.
type congestion struct {
	logShare, peakLoad                 float64
	calmTime, exhaustedTime, peakDelay time.Duration
}

// addDelay integrates the network's delay over elapsed. load is that of the whole window.
func (c *congestion) addDelay(delay, elapsed time.Duration, load float64) {
	decay := math.Exp2(-elapsed.Seconds() / peakHalfLife.Seconds())
	c.peakDelay, c.peakLoad = max(delay, time.Duration(float64(c.peakDelay)*decay)), max(load, c.peakLoad*decay)
	if c.peakLoad < minWindowShare/2 { // A smaller share would remove nothing.
		delay = min(delay, targetNetworkDelay)
	}
	if c.calmTime += elapsed; delay > targetNetworkDelay/2 {
		c.calmTime = 0
	}
	if delay > targetNetworkDelay { // The part of the share that is not in use would have to be removed first.
		c.logShare = min(c.logShare, math.Log(c.peakLoad))
	}
	gain := shareGainPerSecond * max(c.calmTime.Seconds()/probeDelay.Seconds(), 1)
	perSecond := max(gain*(1-delay.Seconds()/targetNetworkDelay.Seconds()), -maxFallPerSecond)
	c.logShare = min(max(c.logShare+perSecond*elapsed.Seconds(), math.Log(minWindowShare)), 0)
	if c.exhaustedTime += elapsed; c.logShare > math.Log(minWindowShare) {
		c.exhaustedTime = 0
	}
}

func (c *congestion) getShare() float64 { return math.Exp(c.logShare) }

func (c *congestion) isCalm() bool { return c.peakDelay < targetNetworkDelay/2 }

// excuseLag returns the part of the hosts' lag that a smaller share would not remove.
func (c *congestion) excuseLag(hostLag time.Duration) time.Duration {
	if c.exhaustedTime >= exhaustionDelay {
		return hostLag
	}
	return max(hostLag-lagPerDelay*c.peakDelay, 0)
}
