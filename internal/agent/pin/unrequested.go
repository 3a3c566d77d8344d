package pin

import (
	"maps"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

// MaxUnrequestedCount limits the result of ListUnrequested.
const MaxUnrequestedCount = 1 << 13

// trackUnrequested says that a watched trace has had records since the time at, of which no leader may know.
func (t *Table) trackUnrequested(id model.TraceID, at summary.Time) {
	if t.unrequested == nil {
		t.unrequested = map[model.TraceID]summary.Time{}
	}
	if _, found := t.unrequested[id]; !found && len(t.unrequested) < MaxUnrequestedCount {
		t.unrequested[id] = at
	}
}

// trackUpdate follows a record for the pin in slot index. The leader that knew the pin may have finished the trace with a release that
// was lost. Most such traces are still being collected, so they leave half of MaxUnrequestedCount to the others.
func (t *Table) trackUpdate(id model.TraceID, index uint32) {
	if t.getSlot(index).hasAny(slotRequested|slotReminded) && len(t.unrequested) < MaxUnrequestedCount/2 {
		t.trackUnrequested(id, t.Clock.Now)
	}
}

// RestoreUnrequested tracks a trace that ListUnrequested returned in an earlier process of this incarnation.
func (t *Table) RestoreUnrequested(id model.TraceID) { t.trackUnrequested(id, 0) }

// TrackArrivalReport says that a report of an arrival was sent without a request. Only an answer shows that a leader has it.
func (t *Table) TrackArrivalReport(id model.TraceID) { t.trackUnrequested(id, t.Clock.Now) }

// ListUnrequested returns the watched traces with records that no leader has requested or released within minAge. A loss of the
// buffer would leave no other evidence of those records. It must be called periodically.
func (t *Table) ListUnrequested(minAge time.Duration) (ids []model.TraceID) {
	maps.DeleteFunc(t.unrequested, func(id model.TraceID, _ summary.Time) bool { return !t.isUnrequested(id) })
	if len(t.unrequested) == 0 {
		t.unrequested = nil // A map keeps its largest capacity.
	}
	for id, at := range t.unrequested {
		if at.GetAge(t.Clock.Now) >= minAge {
			ids = append(ids, id)
		}
	}
	return ids
}

// isUnrequested reports whether the trace still has records to deliver. Pin and Release remove an entry themselves, because
// PinMatch also sets slotRequested.
func (t *Table) isUnrequested(id model.TraceID) bool {
	if index := t.findSlot(id); index != 0 && t.getSlot(index).hasAny(slotFirm) {
		return true
	}
	_, isDeferred := t.deferredTraces[id]
	return isDeferred
}

// PinLostTrace makes a leader ask for a trace that ListUnrequested returned in an earlier incarnation.
func (t *Table) PinLostTrace(id model.TraceID) {
	t.trackUnrequested(id, 0)
	t.HandleRecord(id, t.Ring.AddRefusal(t.Clock.Now, id))
	t.pinLateTrace(id, nil)
}
