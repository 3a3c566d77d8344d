package rules

import (
	"maps"
	"math"
	"time"

	"golang.org/x/time/rate"
)

const (
	// burstDuration lets a limit hold the matches of one batch of a stock SDK, which exports every 5 s.
	burstDuration = 5 * time.Second
	// maxShareCount exceeds the services of one host that match one rule. Further ones have one share together.
	maxShareCount = 64
)

// ruleLimiter applies max_per_second to one rule. A service may always use an equal share of it, and any tokens that others leave. So
// the matches of one service cannot displace those of another.
type ruleLimiter struct {
	total    *rate.Limiter            // It goes below zero while services use their shares.
	shares   map[uint64]*serviceShare // By Source.serviceHash.
	prunedAt time.Time
}

// serviceShare is a token bucket, which each trigger of the service charges.
type serviceShare struct {
	usedTokens float64
	matchedAt  time.Time
	skipped    skippedMatches
}

func newRuleLimiter(maxPerSecond float64) ruleLimiter {
	return ruleLimiter{total: rate.NewLimiter(rate.Limit(maxPerSecond), int(math.Ceil(burstDuration.Seconds()*maxPerSecond)))}
}

// getShare returns the share of a service that has a match now.
func (l *ruleLimiter) getShare(now time.Time, serviceHash uint64, d *Dispatcher) *serviceShare {
	if len(l.shares) > 1 && now.Sub(l.prunedAt) >= burstDuration {
		l.prunedAt = now
		maps.DeleteFunc(l.shares, func(_ uint64, share *serviceShare) bool {
			return now.Sub(share.matchedAt) > 2*burstDuration && share.usedTokens <= l.countRefill(now, share) && !d.carriesWeight(&share.skipped)
		})
	}
	if l.shares[serviceHash] == nil && (len(l.shares) >= maxShareCount || len(l.shares) > 0 && !d.hasFreeMemory()) {
		serviceHash = 0
	}
	share := l.shares[serviceHash]
	if share == nil {
		if l.shares == nil {
			l.shares = map[uint64]*serviceShare{}
		}
		share = &serviceShare{matchedAt: now}
		l.shares[serviceHash] = share
	}
	share.usedTokens = max(share.usedTokens-l.countRefill(now, share), 0)
	share.matchedAt = now
	return share
}

func (l *ruleLimiter) countRefill(now time.Time, share *serviceShare) float64 {
	return max(now.Sub(share.matchedAt).Seconds(), 0) * float64(l.total.Limit()) / float64(len(l.shares))
}

// countTokens returns how many more matches of the service the limit would allow now.
func (l *ruleLimiter) countTokens(now time.Time, share *serviceShare) float64 {
	if len(l.shares) == 1 {
		return l.total.TokensAt(now)
	}
	return max(l.total.TokensAt(now), l.getShareBurst()-share.usedTokens)
}

func (l *ruleLimiter) getShareBurst() float64 {
	return math.Ceil(float64(l.total.Burst()) / float64(len(l.shares)))
}

// takeToken reports whether the limit allows a match.
func (l *ruleLimiter) takeToken(now time.Time, share *serviceShare) bool {
	if !l.total.AllowN(now, 1) {
		if l.countTokens(now, share) < 1 {
			return false
		}
		l.total.ReserveN(now, 1)
	}
	share.usedTokens = min(share.usedTokens+1, l.getShareBurst())
	return true
}
