package admission

import (
	"slices"
	"time"
)

const (
	rateBucketDuration = 500 * time.Millisecond
	rateBucketCount    = 10
	meanBucketCount    = 4
)

// rateHistory holds the work that was cleared in each recent bucket of time.
type rateHistory struct {
	buckets      [rateBucketCount]float64
	newestBucket int64
}

func (r *rateHistory) add(now time.Duration, amount float64) {
	bucket := int64(now / rateBucketDuration)
	for r.newestBucket = max(r.newestBucket, bucket-rateBucketCount); r.newestBucket < bucket; {
		r.newestBucket++
		r.buckets[r.newestBucket%rateBucketCount] = 0
	}
	r.buckets[r.newestBucket%rateBucketCount] += amount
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
	t.rate.add(t.GetTime(now), float64(count))
}

// getPeakPerSecond does not fall during an election or a short stall, when the backlog grows and a lower limit would
// refuse work that the shard can do.
func (r *rateHistory) getPeakPerSecond(now time.Duration) float64 {
	r.add(now, 0)
	return max(slices.Max(r.buckets[:]), 0) / rateBucketDuration.Seconds()
}

// getMeanPerSecond covers the last meanBucketCount buckets that have ended.
func (r *rateHistory) getMeanPerSecond(now time.Duration) (perSecond float64) {
	r.add(now, 0)
	for age := range int64(meanBucketCount) {
		perSecond += r.buckets[(r.newestBucket+rateBucketCount-1-age)%rateBucketCount]
	}
	return max(perSecond, 0) / meanBucketCount / rateBucketDuration.Seconds()
}

const (
	latencyWindow         = time.Second
	minLatencySampleCount = 20
	// latencyRisePerSample lets the estimate follow a lasting change, such as a leader in another site.
	latencyRisePerSample = 2 * time.Millisecond
	maxUnloadedLatency   = time.Second
	// maxUnloadedLoad is the load above which the backlog is taken to be queueing.
	maxUnloadedLoad = 0.25
)

// unloadedLatency is the lowest recent mean time that traces spent in the backlog, by Little's law.
type unloadedLatency struct {
	seconds     float64
	hasEstimate bool

	traceSeconds, clearedCount float64
	windowStart, sampledAt     time.Duration
}

func (l *unloadedLatency) addSample(now time.Duration, backlogTraces, clearedCount, load float64) {
	elapsed := now - l.sampledAt
	l.sampledAt = now
	l.traceSeconds += backlogTraces * elapsed.Seconds()
	l.clearedCount += clearedCount
	if load < maxUnloadedLoad && elapsed < latencyWindow {
		if now-l.windowStart < latencyWindow || l.clearedCount < minLatencySampleCount {
			return
		}
		mean := min(l.traceSeconds/l.clearedCount, maxUnloadedLatency.Seconds())
		if l.hasEstimate {
			mean = min(mean, l.seconds+latencyRisePerSample.Seconds())
		}
		l.seconds, l.hasEstimate = mean, true
	}
	l.traceSeconds, l.clearedCount, l.windowStart = 0, 0, now
}
