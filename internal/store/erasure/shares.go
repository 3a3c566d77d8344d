package erasure

import (
	"math"
	"slices"
	"sync"
	"time"
)

// A stripe waits for its slowest piece, so a node that stays slow delays every blob that it is part of. Such a node gets a share
// of the blobs in proportion to its rate, which is the inverse of its latency. The share is a function of a smoothed measurement
// and has no memory of its own, so it settles instead of switching the node on and off.
const (
	// shareTolerance is the latency, relative to the typical node's, up to which a node keeps its full share.
	shareTolerance = 1.5
	// shareSlackDivisor turns ClusterOptions.MinSlowDelay into shareTracker.slack, which is 5 ms by default.
	shareSlackDivisor = 50
	// minShare keeps measuring a slow node, so that it can recover.
	minShare = 1.0 / 16
	// rateTimeConstant exceeds the 3 s in which a storm fills a blob, which is the delay between a decision and its effect.
	rateTimeConstant = 8 * time.Second
	// maxSampleWeight keeps one write after a pause from deciding the mean.
	maxSampleWeight = 1.0 / 16
)

// pieceLatency is the time that a node took for one piece, or that it had taken when its stripe was abandoned.
type pieceLatency struct {
	node    string
	latency time.Duration
}

// nodeRate compares a node with the other nodes of the same stripes, which had the same size and met the same load.
type nodeRate struct {
	// latency and medianLatency are moving averages, in nanoseconds, of the node's pieces and of the median piece of their stripes.
	latency, medianLatency float64
	updatedAt              time.Time
	share                  float64
	credit                 float64 // The sum of share over the blobs that the node could have joined, less those that it did.
}

// shareTracker is safe for concurrent use.
type shareTracker struct {
	// slack is added to every latency, so that a difference below it makes no node slow.
	slack time.Duration
	// getLimit is ClusterOptions.GetWorkShare.
	getLimit func(name string) float64

	mutex sync.Mutex
	rates map[string]*nodeRate
}

// recordStripe takes the pieces of one stripe in the order of their latencies.
func (t *shareTracker) recordStripe(now time.Time, pieces []pieceLatency) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.rates == nil {
		t.rates = make(map[string]*nodeRate)
	}
	median := float64(pieces[len(pieces)/2].latency + t.slack)
	for _, piece := range pieces {
		rate := t.rates[piece.node]
		if rate == nil {
			rate = &nodeRate{latency: median, medianLatency: median, credit: 0.5}
			t.rates[piece.node] = rate
		}
		weight := min(max(0, now.Sub(rate.updatedAt).Seconds())/rateTimeConstant.Seconds(), maxSampleWeight)
		rate.latency += weight * (float64(piece.latency+t.slack) - rate.latency)
		rate.medianLatency += weight * (median - rate.medianLatency)
		rate.updatedAt = now
	}
	t.updateSharesLocked()
}

// updateSharesLocked compares each node with the median node, because scattered latencies raise every mean above the median piece.
func (t *shareTracker) updateSharesLocked() {
	ratios := make([]float64, 0, len(t.rates))
	for _, rate := range t.rates {
		ratios = append(ratios, rate.latency/rate.medianLatency)
	}
	slices.Sort(ratios)
	toleratedRatio := shareTolerance * ratios[len(ratios)/2]
	for _, rate := range t.rates {
		rate.share = min(1, max(minShare, toleratedRatio*rate.medianLatency/rate.latency))
	}
}

// getShare returns the fraction of its blobs that a node should get.
func (t *shareTracker) getShare(name string) float64 {
	limit := 1.0
	if t.getLimit != nil {
		limit = t.getLimit(name)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if rate := t.rates[name]; rate != nil {
		return min(rate.share, limit)
	}
	return limit
}

// getMeanLatency returns zero for an unknown node.
func (t *shareTracker) getMeanLatency(name string) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if rate := t.rates[name]; rate != nil {
		return time.Duration(rate.latency) - t.slack
	}
	return 0
}

// admitToBlob reports whether a node should be part of the next blob that has a position for it. It spreads the refusals evenly.
func (t *shareTracker) admitToBlob(name string) bool {
	share := t.getShare(name)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	rate := t.rates[name]
	if rate == nil {
		return share > 0
	}
	admittedCount, remainder := math.Modf(rate.credit + share)
	rate.credit = remainder
	return admittedCount > 0
}

// forgetNode follows the restart or the removal of a node.
func (t *shareTracker) forgetNode(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.rates, name)
}
