package ring

import (
	"github.com/dalmora-pay/retrace/internal/model"
)

const framesPerScanStep = 2048

// ScanPosition is the progress of ScanTraces. The zero value starts at the oldest trace.
type ScanPosition struct {
	// SkipsCompacted skips the traces of which a record is compacted.
	SkipsCompacted bool
	positions      [tierCount]uint64 // In the summary logs.
}

// ScanTraces is one step of a scan that visits each trace once, in the order of their first records. The ring may change
// between steps. A trace is visited again only if its first record is evicted meanwhile. visit must not use the Ring.
func (r *Ring) ScanTraces(start ScanPosition, visit func(model.TraceID)) (next ScanPosition, isDone bool) {
	next = start
	for frameCount := 0; !start.SkipsCompacted; frameCount++ {
		position := r.findNextFrame(&next)
		if position == 0 {
			break
		}
		if frameCount == framesPerScanStep {
			return next, false
		}
		t := r.getTier(position)
		t.summaries.prefetchAhead(position)
		stored := t.summaries.readFrame(position)
		if stored.isVisibleFragment() {
			if id, isOldest := r.checkOldestFragment(t, position); isOldest {
				visit(id)
			}
		}
		next.positions[t.getIndex()] = stored.getEnd()
	}
	for _, recordPosition := range r.recent.getUncompactedTraces() {
		record := r.recent.getRecord(recordPosition)
		if record.summary.RecordCount == 1 || r.findFragment(record.traceID, record.traceID.Fingerprint()) == 0 {
			visit(record.traceID)
		}
	}
	return ScanPosition{SkipsCompacted: true}, true
}

// findNextFrame returns the position of a source or of the fragment with the earliest trace among the next frames of all tiers, or zero.
func (r *Ring) findNextFrame(scan *ScanPosition) (earliest uint64) {
	earliestAt := never
	for _, t := range r.activeTiers {
		position := max(scan.positions[t.getIndex()], t.summaries.tail)
		if position == t.summaries.head {
			continue
		}
		if len(r.activeTiers) == 1 || t.summaries.readFrame(position).kind != frameFragment {
			return position
		}
		if startedAt := r.readFragment(position).summary.ID; startedAt <= earliestAt {
			earliest, earliestAt = position, startedAt
		}
	}
	return earliest
}

// checkOldestFragment returns the trace of the fragment at position, and whether the ring has no older records of it.
func (r *Ring) checkOldestFragment(t *tier, position uint64) (id model.TraceID, isOldest bool) {
	found := r.readFragment(position)
	if id = found.traceID; found.recordCount == found.summary.RecordCount {
		return id, found.recordCount > 0
	}
	for position = followLink(position, found.nextInBucket); position >= t.summaries.tail; position = followLink(position, found.nextInBucket) {
		if found = r.readFragment(position); found.traceID == id && found.watch != watchRetired {
			return id, false
		}
	}
	return id, len(r.listLowerFragments(t, id)) == 0
}
