package collect

import "time"

const (
	timerResolution = 5 * time.Millisecond
	timerSlotCount  = 1024
	// maxFireCount bounds one Tick to tens of milliseconds, because the keys of committed triggers wait for its end.
	maxFireCount = 128
)

// timerWheel holds one timer for each trace. An entry is stale unless the trace's timerTick is the tick of its slot,
// so cancelling costs nothing. A timer beyond the wheel's range fires early.
type timerWheel struct {
	slots      [timerSlotCount][]*trace
	tick       int64 // The last tick that has started to fire.
	firedCount int   // Of the entries in the slot of tick.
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

// fireDue fires up to maxFireCount timers, and reports whether more may be due.
func (w *timerWheel) fireDue(now time.Duration, fire func(*trace)) bool {
	for fireCount, firstTick := 0, w.tick; ; w.tick = max(w.tick, int64(now/timerResolution)-timerSlotCount) + 1 {
		slot, isFirstSlot := &w.slots[w.tick%timerSlotCount], w.tick == firstTick
		for ; w.firedCount < len(*slot); w.firedCount++ {
			if w.firedCount%PrefetchCount == 0 {
				prefetchRecords((*slot)[w.firedCount:min(w.firedCount+PrefetchCount, len(*slot))])
			}
			if t := (*slot)[w.firedCount]; t.timerTick != 0 && t.timerTick <= w.tick {
				if fireCount++; fireCount > maxFireCount {
					return true
				}
				t.timerTick = 0
				fire(t)
			}
		}
		if cap(*slot) > max(64, 8*len(*slot)) && !isFirstSlot { // The capacity is that of an earlier burst.
			*slot = nil
		}
		clear(*slot)
		if *slot, w.firedCount = (*slot)[:0], 0; w.tick >= int64(now/timerResolution) {
			return false
		}
	}
}
