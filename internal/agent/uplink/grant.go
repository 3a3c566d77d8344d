package uplink

import (
	"math/rand/v2"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A bucket holds the triggers of burstDuration plus minBurst. Without minBurst, random arrivals at a few per second would
// use only part of their grant.
const (
	burstDuration = 200 * time.Millisecond
	minBurst      = 3
)

// tokenBucket enforces one model.Grant.
type tokenBucket struct {
	model.Grant
	tokens       float64
	refilledAt   time.Time
	refusedCount uint32
}

// grantTable holds the grants of one shard. The zero value admits everything.
type grantTable struct {
	buckets   []tokenBucket
	expiresAt time.Time
}

func (table *grantTable) findBucket(name string) *tokenBucket {
	for index := range table.buckets {
		if table.buckets[index].Name == name {
			return &table.buckets[index]
		}
	}
	return nil
}

func (bucket *tokenBucket) refillTokens(now time.Time) {
	bucket.tokens = min(bucket.tokens+now.Sub(bucket.refilledAt).Seconds()*bucket.PerSecond, minBurst+burstDuration.Seconds()*bucket.PerSecond)
	bucket.refilledAt = now
}

// replaceGrants keeps the tokens of each name that still has a positive rate, and resets the counts of refusals.
func (table *grantTable) replaceGrants(now time.Time, grants []model.Grant) {
	var buckets []tokenBucket
	for _, grant := range grants {
		// A random fraction keeps hosts with a low rate from all submitting at the same moments.
		bucket := tokenBucket{Grant: grant, tokens: rand.Float64() + burstDuration.Seconds()*grant.PerSecond, refilledAt: now}
		if previous := table.findBucket(grant.Name); previous != nil && grant.PerSecond > 0 {
			previous.refillTokens(now)
			bucket.tokens = previous.tokens
		}
		buckets = append(buckets, bucket)
	}
	table.buckets, table.expiresAt = buckets, now.Add(model.GrantDuration)
}

// admitTrigger reports whether a trigger is within the grant of its name, and counts it if not.
func (table *grantTable) admitTrigger(now time.Time, name string) bool {
	bucket := table.findBucket(name)
	if bucket == nil || now.After(table.expiresAt) {
		return true
	}
	if bucket.refillTokens(now); bucket.tokens < 1 {
		bucket.refusedCount++
		return false
	}
	bucket.tokens--
	return true
}

func (table *grantTable) appendRefusals(dst []model.RefusalCount) []model.RefusalCount {
	for _, bucket := range table.buckets {
		if bucket.refusedCount > 0 {
			dst = append(dst, model.RefusalCount{Name: bucket.Name, Count: bucket.refusedCount})
		}
	}
	return dst
}
