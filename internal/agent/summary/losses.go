package summary

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
)

// LossKind says what a host may have lost in an interval. Its values are stored.
type LossKind uint64

const (
	// LossDropped is input of any kind that did not reach the buffer.
	LossDropped LossKind = iota
	// LossDroppedOTLP is OTLP input that did not reach the buffer.
	LossDroppedOTLP
	// LossBuffer is the whole content of an earlier buffer.
	LossBuffer
	// LossOutage is OTLP input, if the host has any, for which the agent was unavailable.
	LossOutage
	// LossOverflow is records that a client has dropped without naming their traces.
	LossOverflow
)

// maxLossCount bounds the intervals in a LossLog, because each model.FeedAck carries them all.
const maxLossCount = 12

type lossInterval struct {
	start, end Time
	kind       LossKind
}

type lossList struct {
	checksum  uint32
	count     uint32
	intervals [maxLossCount + 1]lossInterval // In order of their ends. The spare element is used during Add.
}

// LossLog lists the intervals in which the host may have lost input. It forgets none: when it is full it merges the
// two closest intervals of one kind. It lives in mapped memory, and Add is atomic with respect to a crash.
type LossLog struct {
	generation uint64 // Its lowest bit selects the current list.
	lists      [2]lossList
}

// Add records an interval. A zero start is unknown. end must not be earlier than in any previous call.
func (l *LossLog) Add(kind LossKind, start, end Time) {
	next := &l.lists[(l.generation+1)%2]
	intervals := next.intervals[:0]
	for _, interval := range l.getIntervals() {
		if interval.kind == kind && interval.end >= start {
			start = min(start, interval.start)
		} else {
			intervals = append(intervals, interval)
		}
	}
	if intervals = append(intervals, lossInterval{start, end, kind}); len(intervals) > maxLossCount {
		intervals = mergeClosestIntervals(intervals, end)
	}
	next.count = uint32(len(intervals))
	next.checksum = next.computeChecksum()
	mapped.Commit(&l.generation, l.generation+1)
}

// ReplaceIntervals sets the intervals to those of source. Like Add, it is atomic and changes the version.
func (l *LossLog) ReplaceIntervals(source *LossLog) {
	l.lists[(l.generation+1)%2] = source.lists[source.generation%2]
	mapped.Commit(&l.generation, l.generation+1)
}

// mergeClosestIntervals closes the gap that is shortest in proportion to its age, so recent history stays precise.
func mergeClosestIntervals(intervals []lossInterval, now Time) []lossInterval {
	bestEarlier, bestLater, bestCost := 0, 0, 0.0
	for later := range intervals {
		for earlier := range later {
			if intervals[earlier].kind != intervals[later].kind {
				continue
			}
			cost := float64(intervals[later].start-intervals[earlier].end) / float64(now-intervals[earlier].end)
			if bestLater == 0 || cost < bestCost {
				bestEarlier, bestLater, bestCost = earlier, later, cost
			}
		}
	}
	intervals[bestLater].start = intervals[bestEarlier].start
	return slices.Delete(intervals, bestEarlier, bestEarlier+1)
}

func (l *LossLog) getIntervals() []lossInterval {
	current := &l.lists[l.generation%2]
	return current.intervals[:current.count]
}

func (list *lossList) computeChecksum() uint32 {
	return checksum.ComputeWithSeed(list.count, mapped.ViewBytes(&list.intervals))
}

// IsValid reports whether the log has at least one interval and a correct checksum.
func (l *LossLog) IsValid() bool {
	current := &l.lists[l.generation%2]
	return current.count >= 1 && current.count <= maxLossCount && current.checksum == current.computeChecksum()
}

// AppendIntervals appends all intervals, with their ages at now. hasOTLP says that the host may have OTLP input.
func (l *LossLog) AppendIntervals(dst []model.LossInterval, now Time, hasOTLP bool) []model.LossInterval {
	for _, interval := range l.getIntervals() {
		reason := model.ReasonSpansDropped
		if interval.kind == LossBuffer {
			reason = model.ReasonBufferLost
		}
		dst = append(dst, model.LossInterval{
			StartAge: interval.start.GetAge(now), EndAge: interval.end.GetAge(now), Reason: reason,
			IsGapOnly: interval.kind == LossOutage && !hasOTLP, IsOverflow: interval.kind == LossOverflow,
		})
	}
	return dst
}

// IsInBufferLoss reports whether an interval of kind LossBuffer contains the time at.
func (l *LossLog) IsInBufferLoss(at Time) bool {
	return slices.ContainsFunc(l.getIntervals(), func(interval lossInterval) bool {
		return interval.kind == LossBuffer && interval.start <= at && at <= interval.end
	})
}

// GetVersion returns a number that changes with each Add.
func (l *LossLog) GetVersion() uint64 { return l.generation }
