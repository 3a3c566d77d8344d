package collector

import (
	"sync/atomic"
	"time"
)

// shardClock gives the shard time in one term. It is thread-safe.
type shardClock struct {
	epoch      time.Time
	correction atomic.Int64
}

func (c *shardClock) getTime() time.Duration {
	return time.Since(c.epoch) + time.Duration(c.correction.Load())
}

// addTime accounts for time that passed while the shard had no leader.
func (c *shardClock) addTime(duration time.Duration) { c.correction.Add(int64(duration)) }
