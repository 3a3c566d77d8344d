package admission

import (
	"math"
	"slices"
	"time"
)

const (
	rateBucketDuration = 500 * time.Millisecond
	rateBucketCount    = 10
)

// peakRate is the highest rate among recent buckets. A maximum, unlike a mean, does not fall during an election or a
// short stall, when the backlog grows and a lower limit would refuse work that the shard can do.
type peakRate struct {
	buckets      [rateBucketCount]float64
	newestBucket int64
}

func (r *peakRate) add(now time.Duration, amount float64) {
	bucket := int64(now / rateBucketDuration)
	for r.newestBucket = max(r.newestBucket, bucket-rateBucketCount); r.newestBucket < bucket; {
		r.newestBucket++
		r.buckets[r.newestBucket%rateBucketCount] = 0
	}
	r.buckets[r.newestBucket%rateBucketCount] += amount
}

func (r *peakRate) getPerSecond(now time.Duration) float64 {
	r.add(now, 0)
	return max(slices.Max(r.buckets[:]), 0) / rateBucketDuration.Seconds()
}

const (
	latencyHalfLife       = 30 * time.Second
	maxUnloadedLatency    = time.Second
	minLatencySampleCount = 100
	// maxUnloadedLoad is the load above which the backlog is taken to be queueing.
	maxUnloadedLoad = 0.15
)

// unloadedLatency is the mean time that a trace spends in the backlog at low load, by Little's law.
type unloadedLatency struct {
	traceSeconds float64
	clearedCount float64
	sampledAt    time.Duration
}

func (l *unloadedLatency) addSample(now time.Duration, backlogTraces, clearedCount, load float64) {
	if elapsed := (now - l.sampledAt).Seconds(); load < maxUnloadedLoad && elapsed < rateBucketDuration.Seconds() {
		factor := math.Exp2(-elapsed / latencyHalfLife.Seconds())
		l.traceSeconds = factor*l.traceSeconds + backlogTraces*elapsed
		l.clearedCount = factor*l.clearedCount + clearedCount
	}
	l.sampledAt = now
}

func (l *unloadedLatency) getSeconds() float64 {
	return min(l.traceSeconds/max(l.clearedCount, minLatencySampleCount), maxUnloadedLatency.Seconds())
}
