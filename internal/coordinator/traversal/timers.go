package traversal

import "time"

const (
	timerResolution = 10 * time.Millisecond
	timerSlotCount  = 512
)

// timerWheel holds one timer for each trace. An entry is stale unless the trace's timerTick is the tick of its slot,
// so cancelling costs nothing. A timer beyond the wheel's range fires early.
type timerWheel struct {
	slots [timerSlotCount][]*trace
	tick  int64 // The last tick that has fired.
}

func (w *timerWheel) setStartTime(now time.Duration) { w.tick = int64(now / timerResolution) }

// scheduleReview sets the trace's timer to deadline, unless it is set to an earlier time.
func (w *timerWheel) scheduleReview(t *trace, deadline time.Duration) {
	tick := int64((deadline + timerResolution - 1) / timerResolution)
	tick = min(max(tick, w.tick+1), w.tick+timerSlotCount-1)
	if t.timerTick == 0 || tick < t.timerTick {
		t.timerTick = tick
		w.slots[tick%timerSlotCount] = append(w.slots[tick%timerSlotCount], t)
	}
}

func (w *timerWheel) fireDue(now time.Duration, fire func(*trace)) {
	for w.tick = max(w.tick, int64(now/timerResolution)-timerSlotCount); w.tick < int64(now/timerResolution); {
		w.tick++
		slot := &w.slots[w.tick%timerSlotCount]
		for _, t := range *slot {
			if t.timerTick != 0 && t.timerTick <= w.tick {
				t.timerTick = 0
				fire(t)
			}
		}
		if cap(*slot) > max(64, 8*len(*slot)) { // The capacity is that of an earlier burst.
			*slot = nil
		}
		clear(*slot)
		*slot = (*slot)[:0]
	}
}
