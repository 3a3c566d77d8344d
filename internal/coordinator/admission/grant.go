package admission

import (
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A name that is refused in bulk for grantDelay gets a rate per host, so that the agents refuse most of its triggers
// themselves. The rate follows the value at which hosts submit grantSurplus times what the shard admits, which keeps
// the shard busy. See journal/admission.md.
const (
	grantInterval = 250 * time.Millisecond
	grantDelay    = 500 * time.Millisecond
	grantSurplus  = 1.5
	// minGrantRefusals in one interval count as bulk.
	minGrantRefusals = 32
	// maxGrantStep bounds the factor by which a rate changes in one interval.
	maxGrantStep = 2
	minGrantRate = 1
)

// grantState is the part of a name's share that sets its grant. The counts are those of the current interval.
type grantState struct {
	admittedCount, refusedCount, hostRefusedCount float64
	refusedDuration                               time.Duration
	perSecond                                     float64 // Zero if the name has no grant.
}

// RecordRepeatedRefusals counts triggers to which the caller applied a refusal without calling Admit.
func (c *Controller) RecordRepeatedRefusals(name string, count int) {
	c.shares.getChild(name).grant.refusedCount += float64(count)
}

// RecordHostRefusals counts triggers that a host refused under a grant.
func (c *Controller) RecordHostRefusals(name string, count int) {
	c.shares.getChild(name).grant.hostRefusedCount += float64(count)
	c.refusingUntil = c.updatedAt + refusalTimeout
}

// GetGrants returns the current grants. The caller must not modify them.
func (c *Controller) GetGrants() []model.Grant { return c.grants }

func (c *Controller) updateGrants(now time.Duration) {
	elapsed := now - c.grantsUpdatedAt
	if elapsed < grantInterval {
		return
	}
	c.grants, c.grantsUpdatedAt = nil, now
	for name, nameShare := range c.shares.children {
		meanPerSecond := c.pacer.meanPerSecond * nameShare.usage / max(c.shares.usage, 1)
		if nameShare.grant.endInterval(elapsed, meanPerSecond); nameShare.grant.perSecond > 0 && name != "" {
			c.grants = append(c.grants, model.Grant{Name: name, PerSecond: nameShare.grant.perSecond})
		}
	}
}

// endInterval updates the grant. meanPerSecond is the name's part of the pacer's mean, which falls slowly while a queue drains,
// so the hosts still submit enough when the shard admits again.
func (g *grantState) endInterval(elapsed time.Duration, meanPerSecond float64) {
	expectedCount := max(g.admittedCount, meanPerSecond*elapsed.Seconds())
	factor := grantSurplus * (expectedCount + 1) / (g.admittedCount + g.refusedCount + 1)
	switch {
	case g.perSecond > 0 && g.refusedCount+g.hostRefusedCount > 0:
		// The counts reflect a rate only in the second interval after it was set, so each interval corrects half the error.
		g.perSecond = max(g.perSecond*min(max(math.Sqrt(factor), 1.0/maxGrantStep), maxGrantStep), minGrantRate)
	case g.refusedCount < minGrantRefusals || factor >= 1:
		g.perSecond, g.refusedDuration = 0, 0
	default:
		if g.refusedDuration += min(elapsed, 2*grantInterval); g.refusedDuration >= grantDelay {
			g.perSecond = max(expectedCount/elapsed.Seconds(), minGrantRate)
		}
	}
	g.admittedCount, g.refusedCount, g.hostRefusedCount = 0, 0, 0
}
