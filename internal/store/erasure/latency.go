package erasure

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A node is slow after slowFactor times the recent peak latency of a typical other node.
	// Overload raises the peaks of all nodes, so it makes none slow: a repeated write would only add load.
	slowFactor   = 4
	peakHalfLife = 4 * time.Second
	// peakExpiry keeps a node that gets no writes from counting as a fast one.
	peakExpiry = 5 * time.Second
)

type latencyPeak struct {
	value     time.Duration
	updatedAt time.Time
}

func (peak latencyPeak) getValue(now time.Time) time.Duration {
	return time.Duration(float64(peak.value) * math.Exp2(-max(0, now.Sub(peak.updatedAt).Seconds())/peakHalfLife.Seconds()))
}

// latencyTracker holds a decaying maximum of each remote node's write latency. It is safe for concurrent use.
type latencyTracker struct {
	mutex sync.Mutex
	peaks map[string]latencyPeak
}

// recordLatency also takes the age of a write that has not finished.
func (t *latencyTracker) recordLatency(now time.Time, name string, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peaks == nil {
		t.peaks = make(map[string]latencyPeak)
	}
	t.peaks[name] = latencyPeak{max(latency, t.peaks[name].getValue(now)), now}
}

// getSlowDelay returns the latency from which the named node is slow. isKnown is false if no other node has a peak.
func (t *latencyTracker) getSlowDelay(now time.Time, name string) (delay time.Duration, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var values []time.Duration
	for other, peak := range t.peaks {
		if other != name && now.Sub(peak.updatedAt) < peakExpiry {
			values = append(values, peak.getValue(now))
		}
	}
	if len(values) == 0 {
		return 0, false
	}
	slices.Sort(values)
	return slowFactor * values[(len(values)-1)/2], true
}
