package pin

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	// One call copies at most maxReadBytes into a pin, and stops after maxReadDuration, so that neither a huge trace nor a
	// slow redaction pattern delays other work. It reads the clock between steps, which double from firstStepBytes
	// because each walks the rest of the trace.
	maxReadBytes    = 8 << 20
	firstStepBytes  = 256 << 10
	maxReadDuration = 20 * time.Millisecond
	// suspensionTimeout is how long pins delay eviction while Options.CanRedact returns false. They then report what is evicted.
	suspensionTimeout = 5 * time.Second
)

// IsRefreshOverdue reports whether input must wait for PrepareForEviction. Large spans lead to that, because each evicts
// more than the ring's reserve.
func (t *Table) IsRefreshOverdue() bool {
	return t.Ring.GetWrittenBytes()-t.refreshedAtBytes > t.Ring.GetPoolBytes()/3
}

// PrepareForEviction copies into their pins the records that the ring may evict next. It returns false if some wait for
// the disk, exceed what one call copies, or have waited for Options.CanRedact for less than suspensionTimeout.
func (t *Table) PrepareForEviction() (isReady bool) {
	// A pin that has read its whole trace lacks only new records, which last until the ring has been written once.
	reasons, writtenBytes := slotPartial, t.Ring.GetWrittenBytes()
	if writtenBytes-t.refreshedAtBytes > t.Ring.GetPoolBytes()/5 {
		reasons, t.refreshedAtBytes = slotStale, writtenBytes
		t.CopyPostponedPins()
		t.pinArrivals()
	}
	isReady = true
	for _, index := range t.queue {
		if pinned := t.getSlot(index); pinned.hasAny(reasons) {
			switch {
			case pinned.hasAny(slotPartial) && t.getWritableBytes() <= 0:
			case !t.isStateReadable(index):
				pinned.flags |= slotPartial
			case t.loadPin(index):
				t.refreshAndCommit(index)
			}
			if t.isCopySuspended() {
				pinned.flags |= slotUncommitted // Its next read must check for an evicted summary.
			}
			isReady = isReady && !pinned.hasAny(slotPartial)
		}
	}
	if !t.isCopySuspended() {
		t.suspensionDeadline = 0
	} else if !isReady && t.suspensionDeadline == 0 {
		t.suspensionDeadline = t.Clock.Now.Add(suspensionTimeout)
	}
	return isReady || t.suspensionDeadline != 0 && t.Clock.Now >= t.suspensionDeadline
}

// refreshPin reads the ring if the current pin is stale.
func (t *Table) refreshPin(index uint32) {
	x, pinned := &t.current, t.getSlot(index)
	if pinned.hasAny(slotFirm) && index != 0 {
		t.makeFirm(index) // The commit that made the pin firm may have failed.
	}
	t.checkRedaction(index)
	if t.addOmittedTerms(); !pinned.hasAny(slotStale) {
		return
	}
	t.report.Data = bufferpool.ReleaseScratch(t.report.Data) // The read may need the memory of a large span.
	isPartial, deadline := true, time.Time{}
	for remainingBytes := maxReadBytes; isPartial && remainingBytes > 0; {
		stepBytes, startBytes := min(remainingBytes, max(maxReadBytes-remainingBytes, firstStepBytes)), x.spanBytes
		if x.firm || t.isCopySuspended() {
			stepBytes = min(stepBytes, t.getWritableBytes())
		}
		if stepBytes <= 0 { // The records wait in the ring until the disk has caught up.
			pinned.flags |= slotUncommitted
			break
		}
		if !t.redactOutdatedBlocks(stepBytes) && !t.recopySpans(stepBytes) {
			// The ring may have evicted a summary before the pin existed, or while the pin could not grow.
			isPartial = x.readRing(t.Ring, stepBytes, x.root == 0 || x.cursor.ID == 0 || pinned.hasAny(slotUncommitted))
			pinned.flags &^= slotUncommitted
		}
		if !t.hasIndexedKeys && x.spanBytes != startBytes {
			x.flags |= flagUnindexed
		}
		remainingBytes -= max(stepBytes, int(x.spanBytes)-int(startBytes))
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

func (t *Table) isCopySuspended() bool { return t.CanRedact != nil && !t.CanRedact() }

// getWritableBytes returns how much a firm pin can read without waiting for a slow disk. A short wait costs less than a
// deferred report. A read may exceed its limit by one fragment of the ring.
func (t *Table) getWritableBytes() int {
	if t.isCopySuspended() {
		return 0
	}
	if writableBytes := t.Arena.GetWritableBytes() - targetBlockBytes; writableBytes > 0 || !t.Arena.WaitForFastDisk() {
		return writableBytes
	}
	return t.Arena.GetWritableBytes() - targetBlockBytes
}

func (t *Table) refreshAndCommit(index uint32) bool {
	t.refreshPin(index)
	return t.commitPin(index)
}
