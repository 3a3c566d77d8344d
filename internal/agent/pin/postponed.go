package pin

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// In a storm, the key of a host's own trigger returns long before the ring could evict its trace. So the provisional pin of a young
// trace is postponed: it has only a slot, and copies its spans when it becomes firm, or before the ring may evict them. That saves one
// commit and one read of each pin, and a refused trigger copies nothing. A crash forgets the slot, and leaves the spans in the ring.
// See journal/hot-host.md.

// minPostponingCount is the number of provisional pins that indicates a storm.
const minPostponingCount = 256

// PinForTrigger is PinProvisional for a trigger of this host.
func (t *Table) PinForTrigger(id model.TraceID) bool {
	mayPostpone := t.provisionalCount >= minPostponingCount && t.provisionalCount < t.getMaxSlotCount()/provisionalShare
	if !mayPostpone || t.isCopySuspended() || t.findSlot(id) != 0 || !t.Ring.IsRecent(id) {
		return t.PinProvisional(id)
	}
	index := t.allocateSlot(t.getMaxSlotCount())
	if index == 0 {
		return false
	}
	t.linkSlot(index, id, t.Clock.getTimeAfter(0))
	pinned := t.getSlot(index)
	pinned.flags |= slotStale | slotPostponed
	pinned.triggerCount = 1
	pinned.deadline = t.Clock.getTimeAfter(provisionalTimeout)
	t.provisionalCount++
	return true
}

// beginPostponedPin makes a postponed pin the current one.
func (t *Table) beginPostponedPin(pinned *slot) {
	t.beginNewPin(pinned.traceID)
	age := time.Duration(t.Clock.getTimeAfter(0)-pinned.nextRefreshAt) * time.Millisecond
	t.current.pinnedAtUnixMicro -= age.Microseconds()
}

// endPostponement precedes the commit or the deletion of a pin.
func (t *Table) endPostponement(pinned *slot) {
	if pinned.hasAny(slotPostponed) {
		pinned.flags &^= slotPostponed
		t.provisionalCount--
	}
}

// CopyPostponedPins gives each postponed pin its spans, as far as the cap of provisional pins allows.
func (t *Table) CopyPostponedPins() {
	if t.provisionalCount == 0 {
		return
	}
	for index, pinned := range t.iterateActiveSlots {
		if !pinned.hasAny(slotPostponed) || !t.loadPin(index) {
			continue
		}
		if t.getProvisionalFreeBytes() <= 0 {
			t.deletePin(index)
		} else {
			t.refreshAndCommit(index)
		}
	}
}
