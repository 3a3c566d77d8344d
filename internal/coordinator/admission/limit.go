package admission

import "time"

// limitBurstDuration is the time for which a capped name can save its unused rate.
const limitBurstDuration = time.Second

// nameLimit is an operator's cap on one trigger name, as a token bucket.
type nameLimit struct {
	perSecond  float64
	tokenCount float64
	updatedAt  time.Duration
}

// SetLimits replaces the operator's caps. This shard admits its share of each fleet-wide rate.
func (c *Controller) SetLimits(now time.Duration, perSecondByName map[string]float64, shardCount int) {
	c.limits = make(map[string]*nameLimit, len(perSecondByName))
	for name, perSecond := range perSecondByName {
		c.limits[name] = &nameLimit{perSecond: perSecond / float64(shardCount), tokenCount: 1, updatedAt: now}
	}
}

// takeToken reports whether the cap allows another trigger. A nil limit allows all.
func (l *nameLimit) takeToken(now time.Duration) bool {
	if l == nil {
		return true
	}
	l.tokenCount = min(l.tokenCount+(now-l.updatedAt).Seconds()*l.perSecond, max(l.perSecond*limitBurstDuration.Seconds(), 1))
	if l.updatedAt = now; l.tokenCount < 1 || l.perSecond == 0 {
		return false
	}
	l.tokenCount--
	return true
}
