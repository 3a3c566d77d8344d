package pin

import (
	"cmp"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/model"
)

// The trigger of a waiting pin is deferred: its leader does not want the spans yet. The pin is firm and takes later records, but
// sends no report. A host may hold millions, so no periodic work visits them, and they leave most of the arena's memory to the others.
//
// A pin stops waiting when a leader asks for it, by a key of another class or a PinRequest, and when it loses a span. The host also
// wakes pins itself, and they then send reminders: all of them in a drain, any while pin space is short, and each after maxWaitDuration.

const (
	// maxWaitDuration is three times the default of max_deferral. It matters only if a host has missed the grant.
	maxWaitDuration = 30 * time.Minute
	// wakePressure is the model.HostStatus.PinPressure from which waiting pins are delivered ahead of their grant.
	wakePressure = 0.5
	// maxWokenCount limits the woken pins that have had no final release, so that the leaders set their pace.
	maxWokenCount = 8192
	// slotsPerWakeStep bounds the work of one sweep at about 0.1 ms.
	slotsPerWakeStep = 1 << 14
)

// waitState is the progress of the pass over all slots that wakes pins.
type waitState struct {
	nextIndex  uint32    // Zero between passes.
	nextPassAt shortTime // No waiting pin that this or the last pass has left has an earlier deadline.
	isDraining bool
}

// PinWaiting pins a trace that has a key of class model.KeyDeferred. It returns false if the pin lacks spans for want of space,
// or the host drains. The caller must then call PinMatch, so that the leader knows.
func (t *Table) PinWaiting(id model.TraceID) bool {
	if index := t.findSlot(id); index != 0 && t.getSlot(index).hasAny(slotWaiting|slotRequested|slotReminded|slotUnreported) {
		t.replaceArrival(id, index) // A pin that a leader knows, or is about to, does not start to wait.
		return true
	}
	if t.wait.isDraining {
		return false
	}
	index := t.openMatch(id)
	if index == 0 {
		return false
	}
	t.startWaiting(index, maxWaitDuration)
	t.current.isWaiting = true
	t.current.redactionHash = cmp.Or(t.current.redactionHash, t.getRedactionHash())
	t.current.modified = true
	t.spillBlocks(arena.Cold)
	if !t.refreshAndCommit(index) || !t.getSlot(index).hasAny(slotWaiting) {
		return false
	}
	t.replaceArrival(id, index)
	return true
}

// startWaiting makes the firm pin at index wait for up to timeout.
func (t *Table) startWaiting(index uint32, timeout time.Duration) {
	deadline := t.Clock.getTimeAfter(timeout)
	if t.waitingCount == 0 || int32(deadline-t.wait.nextPassAt) < 0 {
		t.wait.nextPassAt = deadline
	}
	t.getSlot(index).deadline = deadline
	t.setWaiting(index, true)
}

// stopWaiting makes a waiting pin an ordinary firm one. Its state record follows with the next commit.
func (t *Table) stopWaiting(index uint32) {
	if pinned := t.getSlot(index); pinned.hasAny(slotWaiting) {
		t.setWaiting(index, false)
		pinned.deadline = t.Clock.getTimeAfter(firstReminderDelay)
	}
}

// wakePin makes a waiting pin send a reminder.
func (t *Table) wakePin(index uint32) {
	if pinned := t.getSlot(index); pinned.hasAny(slotWaiting) {
		t.stopWaiting(index)
		pinned.flags |= slotWoken
		t.wokenCount++
		t.markUnreported(index)
	}
}

// StartDrain wakes every pin, at the pace of their releases, and lets no further one wait.
func (t *Table) StartDrain() { t.wait.isDraining = true }

// GetWaitingCount returns the number of waiting pins.
func (t *Table) GetWaitingCount() int { return t.waitingCount }

// sweepWaitingPins runs one step of a pass that wakes pins, if any is due. New pins take the lowest free slots, so the order of
// slots is about that of age.
func (t *Table) sweepWaitingPins() {
	wait := &t.wait
	if t.waitingCount == 0 {
		wait.nextIndex = 0
		return
	}
	isSpaceShort := t.getPressure() >= wakePressure && t.Arena.GetDiskState() != arena.DiskStalled // A delivery would wait for the disk too.
	wakesAny := wait.isDraining || isSpaceShort
	if wait.nextIndex == 0 {
		if !wakesAny && !t.Clock.hasReached(wait.nextPassAt) {
			return
		}
		wait.nextPassAt = t.Clock.getTimeAfter(maxWaitDuration)
	}
	for end := min(wait.nextIndex+slotsPerWakeStep, t.slotCount); wait.nextIndex < end; wait.nextIndex++ {
		switch pinned := t.getSlot(wait.nextIndex); {
		case !pinned.hasAny(slotWaiting):
		case !wakesAny && !t.Clock.hasReached(pinned.deadline):
			if int32(pinned.deadline-wait.nextPassAt) < 0 {
				wait.nextPassAt = pinned.deadline
			}
		case t.wokenCount >= maxWokenCount:
			return
		default:
			t.wakePin(wait.nextIndex)
		}
	}
	if wait.nextIndex >= t.slotCount {
		wait.nextIndex = 0
	}
}

// AppendWaiting appends the traces with this key whose pins are waiting. The ring may no longer know them.
func (t *Table) AppendWaiting(dst []model.TraceID, key model.FeedKey) []model.TraceID {
	for index := range t.iterateMatches(key) {
		if pinned := t.getSlot(index); pinned.hasAny(slotWaiting) {
			dst = append(dst, pinned.traceID)
		}
	}
	return dst
}

// IterateWaiting yields the trace of each waiting pin.
func (t *Table) IterateWaiting(yield func(model.TraceID) bool) {
	if t.waitingCount == 0 {
		return
	}
	for index := range t.slotCount {
		if pinned := t.getSlot(index); pinned.hasAny(slotWaiting) && !yield(pinned.traceID) {
			return
		}
	}
}

// isStateReadable reports whether loadPin would not wait for the disk. Otherwise the state is being read in the background.
func (t *Table) isStateReadable(index uint32) bool {
	return t.Arena.PrepareRead(arena.Reference(*t.getRoot(index)))
}
