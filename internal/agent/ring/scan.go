package ring

import (
	"math"

	"github.com/dalmora-pay/retrace/internal/model"
)

const framesPerScanStep = 2048

// ScanPosition is the progress of ScanTraces.
type ScanPosition uint64

const (
	// ScanAll starts at the oldest trace.
	ScanAll ScanPosition = 0
	// ScanRecent skips the traces of which a record is compacted.
	ScanRecent ScanPosition = math.MaxUint64
)

// ScanTraces is one step of a scan that visits each trace once, in the order of their first records. The ring may change
// between steps. A trace is visited again only if its first record is evicted meanwhile. visit must not use the Ring.
func (r *Ring) ScanTraces(start ScanPosition, visit func(model.TraceID)) (next ScanPosition, isDone bool) {
	position := max(uint64(start), r.summaries.tail)
	for frameCount := 0; position < r.summaries.head; frameCount++ {
		if frameCount == framesPerScanStep {
			return ScanPosition(position), false
		}
		r.summaries.prefetchAhead(position)
		stored := r.summaries.readFrame(position)
		if stored.kind == frameFragment {
			if id, isOldest := r.checkOldestFragment(position); isOldest {
				visit(id)
			}
		}
		position = stored.getEnd()
	}
	for _, recordPosition := range r.recent.getUncompactedTraces() {
		record := r.recent.getRecord(recordPosition)
		if record.summary.RecordCount == 1 || r.findFragment(record.traceID, record.traceID.Fingerprint()) == 0 {
			visit(record.traceID)
		}
	}
	return ScanRecent, true
}

// checkOldestFragment returns the trace of the fragment at position, and whether the ring has no older records of it.
func (r *Ring) checkOldestFragment(position uint64) (id model.TraceID, isOldest bool) {
	found := r.readFragment(position)
	if id = found.traceID; found.recordCount == found.summary.RecordCount {
		return id, found.recordCount > 0
	}
	for position = followLink(position, found.nextInBucket); position >= r.summaries.tail; position = followLink(position, found.nextInBucket) {
		if found = r.readFragment(position); found.traceID == id {
			return id, false
		}
	}
	return id, true
}
