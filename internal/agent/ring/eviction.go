package ring

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
)

const (
	// retainedSummaryShare is the inverse of the share of the pool that holds fragments whose spans are evicted.
	retainedSummaryShare = 32
	// Every host must prove its history for a trace from stock SDKs, and a new leader asks up to a settle window late.
	// Fragments with such spans therefore have hintSummaryShare until minHintSummaryAge.
	hintSummaryShare  = 4
	minHintSummaryAge = 12 * time.Second
)

// appendFrame evicts until the pool has space, then appends a frame to log and returns its position.
func (r *Ring) appendFrame(log *pagedLog, kind frameKind, watch Watch, body []byte) uint64 {
	for !r.pool.hasCapacity(frameHeaderBytes + len(body)) {
		if r.spans.tail == r.spans.head || r.hasExcessSummaries() {
			r.evictSummaryFrame()
		} else {
			r.spans.evictOldest()
			r.skipEvictedFragments()
		}
	}
	return log.appendFrame(kind, watch, body)
}

// hasExcessSummaries reports whether the fragments whose spans are evicted exceed their share of the pool.
func (r *Ring) hasExcessSummaries() bool {
	retainedBytes := r.liveFragment - r.summaries.tail
	if retainedBytes <= r.GetPoolBytes()/retainedSummaryShare {
		return false
	}
	oldest := r.summaries.readFrame(r.summaries.tail)
	return retainedBytes > r.GetPoolBytes()/hintSummaryShare || oldest.kind != frameFragment ||
		r.readFragmentBody(oldest).getLastArrivalTime().GetAge(r.lastSummaryID) >= minHintSummaryAge ||
		r.readFragment(r.summaries.tail).summary.HintSpanCount == 0
}

func (r *Ring) evictSummaryFrame() {
	r.summaries.prefetchAhead(r.summaries.tail)
	if oldest := r.summaries.readFrame(r.summaries.tail); oldest.kind == frameFragment {
		// The time is committed before the tail, so a crash between the two cannot overstate the history.
		mapped.Commit(&r.header.evictedAt, max(r.header.evictedAt, uint64(r.readFragmentBody(oldest).getLastArrivalTime())))
	}
	r.summaries.evictOldest()
	r.liveFragment, r.spansEvictedAt = max(r.liveFragment, r.summaries.tail), max(r.spansEvictedAt, r.GetEvictionTime())
}

// skipEvictedFragments advances liveFragment to the first fragment whose block is still held, or to the head.
func (r *Ring) skipEvictedFragments() {
	for r.liveFragment < r.summaries.head {
		r.summaries.prefetchAhead(r.liveFragment)
		next := r.summaries.readFrame(r.liveFragment)
		if next.kind == frameFragment {
			body := r.readFragmentBody(next)
			if body.getBlockPosition() >= r.spans.tail {
				return
			}
			r.spansEvictedAt = max(r.spansEvictedAt, body.getLastArrivalTime())
		}
		r.liveFragment = next.getEnd()
	}
}
