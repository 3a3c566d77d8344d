package admission

import (
	"math"
	"time"
)

// Span data shares the coordinators' network with the feed and with Raft, and no priority applies inside it. So the heaviest name and the
// backlog get only the part of the window that leaves no standing queue there. See journal/congestion.md.
const (
	// targetNetworkDelay is paid about six times between a trigger and its pins.
	targetNetworkDelay = 50 * time.Millisecond
	// The share grows by shareGainPerSecond with no delay, and falls as fast at twice the target. A change of the share shows in the delay
	// over a second later, so a higher gain oscillates more.
	shareGainPerSecond = 0.15
	maxFallPerSecond   = 1.5
	// minWindowShare drains the backlog whatever the delay is.
	minWindowShare = 1.0 / 16
)

// congestion holds the usable share of the window. The zero value is all of it.
type congestion struct{ logShare float64 }

// addDelay integrates the network's delay over elapsed.
func (c *congestion) addDelay(delay, elapsed time.Duration) {
	perSecond := max(shareGainPerSecond*(1-delay.Seconds()/targetNetworkDelay.Seconds()), -maxFallPerSecond)
	c.logShare = min(max(c.logShare+perSecond*elapsed.Seconds(), math.Log(minWindowShare)), 0)
}

func (c *congestion) getShare() float64 { return math.Exp(c.logShare) }

// excuseLag returns the part of the hosts' lag that a smaller share would not remove. A section and its answer each meet the delay.
func (c *congestion) excuseLag(hostLag, delay time.Duration) time.Duration {
	if c.logShare <= math.Log(minWindowShare) {
		return hostLag
	}
	return max(hostLag-2*delay, 0)
}
