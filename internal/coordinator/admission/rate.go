package admission

import (
	"math"
	"time"
)

const (
	recentTimeConstant = 500 * time.Millisecond
	// peakDuration outlasts an election or a stall, when the backlog grows and a lower limit would refuse work that the shard can do.
	peakDuration = 5 * time.Second
)

// rateHistory holds the exponentially weighted rate of some work, and its recent peak.
type rateHistory struct {
	recentPerSecond float64
	updatedAt       time.Duration
	// The highest recentPerSecond in the current multiple of peakDuration, and in the previous one.
	currentPeak, previousPeak float64
}

func (r *rateHistory) addAmount(now time.Duration, amount float64) {
	for range min(now/peakDuration-r.updatedAt/peakDuration, 2) {
		r.currentPeak, r.previousPeak = 0, r.currentPeak
	}
	r.recentPerSecond *= math.Exp(-(now - r.updatedAt).Seconds() / recentTimeConstant.Seconds())
	r.recentPerSecond += amount / recentTimeConstant.Seconds()
	r.currentPeak, r.updatedAt = max(r.currentPeak, r.recentPerSecond), now
}

func (r *rateHistory) getPeakPerSecond(now time.Duration) float64 {
	r.addAmount(now, 0)
	return max(r.currentPeak, r.previousPeak)
}

// Throughput is a replica's record of the shard's committed triggers, from which a new leader's Controller starts.
type Throughput struct {
	epoch time.Time
	rate  rateHistory
}

// NewThroughput returns a Throughput with no history.
func NewThroughput(now time.Time) Throughput { return Throughput{epoch: now} }

// GetTime converts now to the time of a Controller that starts from t.
func (t *Throughput) GetTime(now time.Time) time.Duration { return now.Sub(t.epoch) }

// AddTriggers counts committed triggers.
func (t *Throughput) AddTriggers(now time.Time, count int) {
	t.rate.addAmount(t.GetTime(now), float64(count))
}
