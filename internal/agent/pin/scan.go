package pin

import (
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
)

const fingerprintCount = 1 << 32

// ringScan is the progress of a search for watched traces that have neither an arrival nor a pin. Each pass covers a range of
// fingerprints whose traces fit among the arrivals, so false matches cannot keep it from reaching the others.
type ringScan struct {
	next         model.Fingerprint
	scannedCount uint64 // Of fingerprints, since the last request.
	rangeShift   int    // A pass covers fingerprintCount >> rangeShift.
	needsReplay  bool   // See TakeReplayRequest.
}

func (t *Table) requestRingScan() {
	t.scan.scannedCount = 0
	mapped.Commit(t.NeedsRingScan, 1)
}

// scanRing runs one pass if a scan is due and the arrivals have space.
func (t *Table) scanRing() {
	if *t.NeedsRingScan == 0 || len(t.overflow) > 0 || t.arrivals.count > len(t.Arrivals)/2 {
		return
	}
	scan := &t.scan
	rangeLength := max(uint64(fingerprintCount)>>scan.rangeShift, 1)
	for id := range t.Ring.IterateTraces {
		if uint64(id.Fingerprint()-scan.next) >= rangeLength || !t.Input.MayBeTriggered(id) ||
			t.Ring.GetWatch(id) == ring.WatchStored || t.getSlot(t.findSlot(id)).hasAll(slotUsed|slotFirm) {
			continue
		}
		if t.Ring.UnmarkPinned(id); !t.storeArrival(id) {
			scan.rangeShift++
			return
		}
	}
	scan.next += model.Fingerprint(rangeLength)
	if scan.scannedCount += rangeLength; scan.scannedCount >= fingerprintCount {
		evictedAt := t.Ring.GetEvictionTime()
		*scan = ringScan{needsReplay: scan.needsReplay || evictedAt != 0 && evictedAt >= t.arrivals.emptyAt}
		mapped.Commit(t.NeedsRingScan, 0)
	}
}

// TakeReplayRequest reports whether the ring may have evicted a watched trace before a scan found it. Only a replay of the
// feed can match the fingerprint of such a trace.
func (t *Table) TakeReplayRequest() (needsReplay bool) {
	needsReplay, t.scan.needsReplay = t.scan.needsReplay, false
	return needsReplay
}
