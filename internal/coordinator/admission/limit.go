package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// limitBurstDuration is the time for which a name can save its unused rate. Stock SDKs export that much at once.
const limitBurstDuration = 5 * time.Second

const (
	// ReportInterval is the least time between two reports of a node's admissions.
	ReportInterval = 250 * time.Millisecond
	// maxDeferredCount bounds the triggers of one name that wait on a node for the reports of its peers.
	maxDeferredCount = 1024
)

// Limiter enforces the setting trigger_limits on one node. Every node has a copy of each name's whole token bucket, and
// subtracts its own admissions and those that its peers report. It is safe for concurrent use. See journal/admission.md.
type Limiter struct {
	onAdmission func()

	mutex       sync.Mutex
	buckets     map[string]*limitBucket
	peerCount   int
	shardCount  int
	leaderCount *atomic.Int64 // Nil until SetShards.
}

type limitBucket struct {
	perSecond       float64
	tokenCount      float64 // Negative after the nodes together have admitted too many.
	updatedAt       time.Time
	unreportedCount int
	deferredCount   int
}

func (b *limitBucket) getCapacity() float64 { return max(b.perSecond*limitBurstDuration.Seconds(), 1) }

func (b *limitBucket) refillTokens(now time.Time) {
	if now.After(b.updatedAt) {
		b.tokenCount, b.updatedAt = b.tokenCount+now.Sub(b.updatedAt).Seconds()*b.perSecond, now
	}
	b.tokenCount = min(b.tokenCount, b.getCapacity())
}

// NewLimiter returns a Limiter with no limits. onAdmission must not block. It signals that TakeAdmissions has a result.
func NewLimiter(onAdmission func()) *Limiter { return &Limiter{onAdmission: onAdmission} }

// SetLimits replaces the cluster-wide rates. A name whose rate is unchanged keeps its tokens.
func (l *Limiter) SetLimits(now time.Time, perSecondByName map[string]float64, nodeCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	buckets := make(map[string]*limitBucket, len(perSecondByName))
	for name, perSecond := range perSecondByName {
		bucket := l.buckets[name]
		if bucket == nil || bucket.perSecond != perSecond {
			bucket = &limitBucket{perSecond: perSecond, updatedAt: now}
			bucket.tokenCount = bucket.getCapacity()
		}
		buckets[name] = bucket
	}
	l.buckets, l.peerCount = buckets, max(nodeCount-1, 0)
}

// SetShards sets the cluster's count of shards, and the live count of those that this node leads.
func (l *Limiter) SetShards(shardCount int, leaderCount *atomic.Int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.shardCount, l.leaderCount = shardCount, leaderCount
}

// getPeerRatioLocked returns how many triggers the peers receive for each one of this node. Trace IDs are random, so each
// shard receives about as many as any other.
func (l *Limiter) getPeerRatioLocked() float64 {
	if l.leaderCount == nil {
		return float64(l.peerCount)
	}
	return max(float64(l.shardCount)/float64(max(l.leaderCount.Load(), 1))-1, 0)
}

// Admit returns model.OutcomeMuted or model.OutcomeLimited, or else the result of decide, which must not call the Limiter.
// Only an accepted trigger uses a token.
func (l *Limiter) Admit(now time.Time, name string, decide func() model.Outcome) model.Outcome {
	l.mutex.Lock()
	bucket := l.buckets[name]
	if bucket == nil {
		l.mutex.Unlock()
		return decide()
	}
	defer l.mutex.Unlock()
	if bucket.perSecond == 0 {
		return model.OutcomeMuted
	}
	if bucket.refillTokens(now); bucket.tokenCount < 1+float64(bucket.unreportedCount)*l.getPeerRatioLocked() {
		return model.OutcomeLimited
	}
	outcome := decide()
	if outcome.IsAccepted() {
		bucket.tokenCount--
		bucket.unreportedCount++
		l.onAdmission()
	}
	return outcome
}

// DeferDecision follows model.OutcomeLimited. If a token is left unless the peers have used it, the caller should repeat
// Admit after their next reports, and must first call release. Otherwise release is nil.
func (l *Limiter) DeferDecision(name string) (release func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bucket := l.buckets[name]
	if bucket == nil || float64(bucket.deferredCount+1) > min(bucket.tokenCount, maxDeferredCount) {
		return nil
	}
	bucket.deferredCount++
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		bucket.deferredCount--
	}
}

// TakeAdmissions returns the counts by name since the previous call. The caller passes them to every peer's AddPeerAdmissions.
func (l *Limiter) TakeAdmissions() map[string]int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	counts := map[string]int{}
	for name, bucket := range l.buckets {
		if bucket.unreportedCount > 0 {
			counts[name], bucket.unreportedCount = bucket.unreportedCount, 0
		}
	}
	return counts
}

// AddPeerAdmissions subtracts the tokens that another node has used. The debt is bounded, because a paused node gets late reports at once.
func (l *Limiter) AddPeerAdmissions(now time.Time, counts map[string]int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name, count := range counts {
		if bucket := l.buckets[name]; bucket != nil {
			bucket.refillTokens(now)
			bucket.tokenCount = max(bucket.tokenCount-float64(count), -bucket.getCapacity()-float64(l.peerCount))
		}
	}
}
