package ring

import (
	"cmp"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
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
// Only a ring of an earlier format version has pages there. They move to other pages, for which the oldest frames may be evicted.
func (r *Ring) ReserveTail(sizeBytes int, overwritten *fingerprint.OverwrittenSet) {
	pageCount := (len(r.pool.data) - sizeBytes) / pageBytes
	r.evictUntilFree((r.pool.getPageCount() - pageCount) * pageBytes)
	r.pool.free = slices.DeleteFunc(r.pool.free, func(page uint32) bool { return int(page) >= pageCount })
	r.getBaseTier().spans.movePagesBelow(pageCount)
	r.getBaseTier().summaries.movePagesBelow(pageCount)
	r.pool.data, r.overwritten = r.pool.data[:pageCount*pageBytes], overwritten
}

// appendFrame evicts until the pool has space, then appends a frame to log and returns its position.
func (r *Ring) appendFrame(log *pagedLog, kind frameKind, watch Watch, body []byte) uint64 {
	if sizeBytes := frameHeaderBytes + len(body); !r.pool.hasCapacity(sizeBytes) {
		r.demand.hasOverrun = true
		r.evictUntilFree(sizeBytes)
	}
	r.writtenBytes += uint64(frameHeaderBytes + len(body))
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
		if index := slices.IndexFunc(r.activeTiers, r.hasExcessSummaries); index >= 0 {
			r.evictSummaryFrame(r.activeTiers[index])
		} else if t := r.chooseTierToEvict(); t != nil {
			t.spans.evictOldest()
			r.skipEvictedFragments(t)
		} else {
			r.evictSummaryFrame(slices.MaxFunc(r.activeTiers, func(a, b *tier) int { return cmp.Compare(a.getHeldBytes(), b.getHeldBytes()) }))
		}
	}
}

// hasExcessSummaries reports whether the fragments whose spans are evicted exceed their share of the pool.
func (r *Ring) hasExcessSummaries(t *tier) bool {
	return t.liveFragment-t.summaries.tail > r.getRetainedSummaryBytes(t)
}

// chooseTierToEvict returns the tier with the oldest block that is not protected, or nil if there is no block. A tier is protected only
// while one above it holds at least as many bytes as all below that one. So about half of the pool, or more, is newer than the evicted
// block, which pins rely on.
func (r *Ring) chooseTierToEvict() (chosen *tier) {
	var lowerBytes uint64
	for _, t := range r.activeTiers {
		lowerBytes += t.getHeldBytes()
	}
	oldest, isBelowMajority := never, false
	for _, t := range r.activeTiers {
		lowerBytes -= t.getHeldBytes()
		if !t.hasBlocks() {
			continue
		}
		tailTime := r.getTailTime(t)
		if chosen == nil || tailTime < oldest && (!isBelowMajority || !r.isTailProtected(t)) {
			chosen, oldest = t, tailTime
		}
		isBelowMajority = isBelowMajority || t.getHeldBytes() >= lowerBytes
	}
	return chosen
}

// getTailTime returns the arrival time of the first fragment whose block is held, or never.
func (r *Ring) getTailTime(t *tier) summary.Time {
	if r.skipEvictedFragments(t); t.liveFragment == t.summaries.head {
		return never
	}
	return r.readFragment(t.liveFragment).firstArrivedAt
}

// isTailProtected reports whether the tier's oldest block may have a span that serviceTable.protectedFrom covers.
func (r *Ring) isTailProtected(t *tier) bool {
	for position := t.liveFragment; position < t.summaries.head; {
		next := t.summaries.readFrame(position)
		if next.kind == frameFragment {
			body := r.readFragmentBody(next)
			if body.getBlockPosition() != t.spans.tail {
				break
			}
			if body.getLastArrivalTime() >= r.services.protectedFrom[t.getIndex()] {
				return true
			}
		}
		position = next.getEnd()
	}
	return false
}

func (r *Ring) evictSummaryFrame(t *tier) {
	// The time and the fingerprint are committed before the tail, so a crash between them cannot overstate the history.
	base, oldest := r.getBaseTier(), t.summaries.readFrame(t.summaries.tail)
	if oldest.isVisibleFragment() {
		if t != base {
			r.retireFragments(t)
		}
		r.recordEviction(t, r.readFragment(t.summaries.tail))
		r.prefetchNextEvictions(t)
	} else if oldest.kind == frameSource && t == base {
		r.recordSourceEviction()
	}
	t.summaries.evictOldest()
	t.liveFragment = max(t.liveFragment, t.summaries.tail)
}

// retireFragments precedes the eviction of the oldest fragment of t, and evicts the earlier ones of its trace in place. Otherwise one
// of them would become the newest, and the trace's counts would decrease.
func (r *Ring) retireFragments(t *tier) {
	oldest := r.readFragment(t.summaries.tail)
	if !mayFollowFragment(oldest.recordCount, &oldest.summary, oldest.watch) {
		return
	}
	for _, position := range slices.Backward(r.listLowerFragments(t, oldest.traceID)) {
		r.recordEviction(t, r.readFragment(position))
		r.getTier(position).summaries.setWatch(position, watchRetired)
	}
}

// recordEviction precedes the loss of a fragment, which t causes.
func (r *Ring) recordEviction(t *tier, evicted *fragment) {
	mapped.Commit(&r.header.base.evictedAt, max(r.header.base.evictedAt, uint64(evicted.lastArrivedAt)))
	t.spansEvictedAt = max(t.spansEvictedAt, evicted.lastArrivedAt)
	if r.overwritten == nil || evicted.summary.ID == 0 {
		return
	}
	r.overwritten.Add(evicted.traceID.Hash(), fingerprint.Fragment{
		LastArrivedAt: evicted.lastArrivedAt, IsFirst: evicted.recordCount == evicted.summary.RecordCount, IsStored: evicted.watch == WatchStored,
	})
	if evicted.watch == WatchStored {
		r.overwritten.AddStored(evicted.traceID.Hash(), evicted.lastArrivedAt)
	}
}

// prefetchNextEvictions loads the oldest fragments and their buckets in the overwritten set.
func (r *Ring) prefetchNextEvictions(t *tier) {
	position := max(t.evictionLookahead, t.summaries.tail)
	for r.overwritten != nil && position < min(t.summaries.tail+evictionLookaheadBytes, t.summaries.head) {
		t.summaries.prefetchAhead(position)
		next := t.summaries.readFrame(position)
		if next.kind == frameFragment {
			r.overwritten.Prefetch(model.TraceID(r.readFragmentBody(next)).Fingerprint())
		}
		position = next.getEnd()
	}
	t.evictionLookahead = position
}

// skipEvictedFragments advances liveFragment to the first fragment whose block is still held, or to the head.
func (r *Ring) skipEvictedFragments(t *tier) {
	for t.liveFragment < t.summaries.head {
		t.summaries.prefetchAhead(t.liveFragment)
		next := t.summaries.readFrame(t.liveFragment)
		if next.kind == frameFragment {
			body := r.readFragmentBody(next)
			if body.getBlockPosition() >= t.spans.tail {
				return
			}
			t.spansEvictedAt = max(t.spansEvictedAt, body.getLastArrivalTime())
		}
		t.liveFragment = next.getEnd()
	}
}

// GetOverwrittenSet returns the set that ReserveTail was given.
func (r *Ring) GetOverwrittenSet() *fingerprint.OverwrittenSet { return r.overwritten }
