package ring

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// retainedSummaryShare is the inverse of the share of the pool that holds fragments whose spans are evicted.
	retainedSummaryShare = 32
	// evictionLookaheadBytes is how far past the summary log's tail the buckets of the overwritten set are prefetched.
	evictionLookaheadBytes = 8 * typicalFragmentBytes

	// The reserve of free pages is the pool size divided by reserveShare, within these bounds.
	reserveShare    = 16
	minReserveBytes = 6 * pageBytes
	maxReserveBytes = 4 << 20
	// minFreeBytes covers what one chunk of input compacts, apart from getExtraDemandBytes.
	minFreeBytes = 3 * pageBytes
)

// ReserveTail makes the ring stop using the last sizeBytes of its memory, and record later evictions in overwritten.
// Only a ring of format version 1 has pages there. They move to other pages, for which the oldest frames may be evicted.
func (r *Ring) ReserveTail(sizeBytes int, overwritten *fingerprint.OverwrittenSet) {
	pageCount := (len(r.pool.data) - sizeBytes) / pageBytes
	r.evictUntilFree((r.pool.getPageCount() - pageCount) * pageBytes)
	r.pool.free = slices.DeleteFunc(r.pool.free, func(page uint32) bool { return int(page) >= pageCount })
	r.spans.movePagesBelow(pageCount)
	r.summaries.movePagesBelow(pageCount)
	r.pool.data, r.overwritten = r.pool.data[:pageCount*pageBytes], overwritten
}

// appendFrame evicts until the pool has space, then appends a frame to log and returns its position.
func (r *Ring) appendFrame(log *pagedLog, kind frameKind, watch Watch, body []byte) uint64 {
	if sizeBytes := frameHeaderBytes + len(body); !r.pool.hasCapacity(sizeBytes) {
		r.demand.hasOverrun = true
		r.evictUntilFree(sizeBytes)
	}
	return log.appendFrame(kind, watch, body)
}

func (r *Ring) getReserveBytes() int {
	return min(max(len(r.pool.data)/reserveShare, minReserveBytes), maxReserveBytes)
}

// IsFull reports whether the next chunk of input may evict something.
func (r *Ring) IsFull() bool { return !r.pool.hasCapacity(minFreeBytes + r.getExtraDemandBytes()) }

// NeedsEviction reports whether input has used a quarter of the reserve.
func (r *Ring) NeedsEviction() bool {
	return !r.pool.hasCapacity(r.getReserveBytes()*3/4 + r.getExtraDemandBytes())
}

// EvictAhead restores the reserve. It lets the owner choose the moments at which the ring loses records.
func (r *Ring) EvictAhead() {
	r.demand.hasOverrun = false
	r.evictUntilFree(r.getReserveBytes() + r.getExtraDemandBytes())
}

func (r *Ring) evictUntilFree(sizeBytes int) {
	for !r.pool.hasCapacity(sizeBytes) {
		if r.spans.tail == r.spans.head || r.hasExcessSummaries() {
			r.evictSummaryFrame()
		} else {
			r.spans.evictOldest()
			r.skipEvictedFragments()
		}
	}
}

// hasExcessSummaries reports whether the fragments whose spans are evicted exceed their share of the pool.
func (r *Ring) hasExcessSummaries() bool {
	return r.liveFragment-r.summaries.tail > r.getRetainedSummaryBytes()
}

func (r *Ring) evictSummaryFrame() {
	// The time and the fingerprint are committed before the tail, so a crash between them cannot overstate the history.
	if r.summaries.readFrame(r.summaries.tail).kind == frameFragment {
		oldest := r.readFragment(r.summaries.tail)
		mapped.Commit(&r.header.evictedAt, max(r.header.evictedAt, uint64(oldest.lastArrivedAt)))
		if r.overwritten != nil && oldest.summary.ID != 0 {
			r.overwritten.Add(oldest.traceID.Hash(), fingerprint.Fragment{
				LastArrivedAt: oldest.lastArrivedAt, IsFirst: oldest.recordCount == oldest.summary.RecordCount, IsStored: oldest.watch == WatchStored,
			})
			if oldest.watch == WatchStored {
				r.overwritten.AddStored(oldest.traceID.Hash(), oldest.lastArrivedAt)
			}
			r.prefetchNextEvictions()
		}
	} else {
		r.recordSourceEviction()
	}
	r.summaries.evictOldest()
	r.liveFragment, r.spansEvictedAt = max(r.liveFragment, r.summaries.tail), max(r.spansEvictedAt, r.GetEvictionTime())
}

// prefetchNextEvictions loads the oldest fragments and their buckets in the overwritten set.
func (r *Ring) prefetchNextEvictions() {
	position := max(r.evictionLookahead, r.summaries.tail)
	for position < min(r.summaries.tail+evictionLookaheadBytes, r.summaries.head) {
		r.summaries.prefetchAhead(position)
		next := r.summaries.readFrame(position)
		if next.kind == frameFragment {
			r.overwritten.Prefetch(model.TraceID(r.readFragmentBody(next)).Fingerprint())
		}
		position = next.getEnd()
	}
	r.evictionLookahead = position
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

// GetOverwrittenSet returns the set that ReserveTail was given.
func (r *Ring) GetOverwrittenSet() *fingerprint.OverwrittenSet { return r.overwritten }
