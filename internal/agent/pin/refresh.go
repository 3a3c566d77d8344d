package pin

import "time"

const (
	// One call copies at most maxReadBytes into a pin, and stops after maxReadDuration, so that neither a huge trace nor a
	// slow redaction pattern delays other work. It reads the clock between steps, which double from firstStepBytes
	// because each walks the rest of the trace.
	maxReadBytes    = 8 << 20
	firstStepBytes  = 256 << 10
	maxReadDuration = 20 * time.Millisecond
	// maxDiskWait limits the time for which ingest waits, so that pins can save their spans from eviction.
	maxDiskWait = 250 * time.Millisecond
)

// refreshStalePins copies new records into their pins before the ring evicts them. It runs four times in that period.
func (t *Table) refreshStalePins() {
	deadline := time.Now().Add(maxDiskWait)
	t.refreshedAtBytes = t.Ring.GetWrittenBytes()
	for _, index := range t.queue {
		for hasBacklog := t.getSlot(index).hasAny(slotStale); hasBacklog; hasBacklog = t.getSlot(index).hasAny(slotPartial) {
			if t.getWritableBytes() <= 0 && !t.Arena.WaitForDisk(time.Until(deadline)) {
				return
			}
			t.loadPin(index)
			t.refreshAndCommit(index)
		}
	}
}

// refreshPin reads the ring if the current pin is stale.
func (t *Table) refreshPin(index uint32) {
	x, pinned := &t.current, t.getSlot(index)
	if pinned.hasAny(slotFirm) && index != 0 {
		t.makeFirm(index) // The commit that made the pin firm may have failed.
	}
	if !pinned.hasAny(slotStale) {
		return
	}
	isPartial, deadline := true, time.Time{}
	for remainingBytes := maxReadBytes; isPartial && remainingBytes > 0; {
		stepBytes, startBytes := min(remainingBytes, max(maxReadBytes-remainingBytes, firstStepBytes)), x.spanBytes
		if x.firm {
			stepBytes = min(stepBytes, t.getWritableBytes())
		}
		if stepBytes <= 0 { // The records wait in the ring until the disk has caught up.
			pinned.flags |= slotUncommitted
			break
		}
		// The ring may have evicted a summary before the pin existed, or while the pin could not grow.
		isPartial = x.readRing(t.Ring, stepBytes, x.root == 0 || x.cursor.ID == 0 || pinned.hasAny(slotUncommitted))
		pinned.flags &^= slotUncommitted
		remainingBytes -= max(stepBytes, int(x.spanBytes-startBytes))
		if isPartial && deadline.IsZero() {
			deadline = time.Now().Add(maxReadDuration)
		} else if isPartial && time.Now().After(deadline) {
			break
		}
	}
	x.hashSet = nil
	if pinned.setFlags(slotStale|slotPartial, isPartial); isPartial {
		pinned.nextRefreshAt = t.Clock.getTimeAfter(0)
		t.markStale(index)
	}
	// A leader that knows the committed version does not answer a reminder, so it relies on another one for each change.
	if x.version != x.committedVersion && pinned.hasAny(slotRequested|slotReminded) {
		t.markUnreported(index)
	}
}

// getWritableBytes returns how much a firm pin can read without waiting for the disk. A read may exceed its limit by one
// fragment of the ring.
func (t *Table) getWritableBytes() int { return t.Arena.GetWritableBytes() - targetBlockBytes }

func (t *Table) refreshAndCommit(index uint32) bool {
	t.refreshPin(index)
	return t.commitPin(index)
}
