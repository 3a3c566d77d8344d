package coverage

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// The store indexes the status that a revision's facts show. This file finds the revisions for which the log may give another.

// Ranges is sorted, and its elements do not overlap.
type Ranges []Range

// Overlaps reports whether one of the ranges has a position from start up to end.
func (r Ranges) Overlaps(start, end int64) bool {
	index := sort.Search(len(r), func(index int) bool { return r[index].End > start })
	return index < len(r) && r[index].Start < end
}

func mergeRanges(ranges []Range) (merged Ranges) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else if next.Start < next.End {
			merged = append(merged, next)
		}
	}
	return merged
}

// GetUnsettledRange returns the revisions that the watermark may not cover, or that may be waiting for up to maxGapWait.
func (l *Log) GetUnsettledRange(maxGapWait time.Duration) Range {
	watermark := l.GetWatermark()
	if watermark.Time < l.handover.GapsDueAt {
		watermark.VerifiedUntil = min(watermark.VerifiedUntil, watermark.Time-maxGapWait)
	} else if watermark.Includes(l.handover.Written) {
		return Range{watermark.Position, math.MaxInt64}
	}
	return Range{l.findStartPosition(watermark.Proof), math.MaxInt64}
}

// ListAffectedRanges returns the revisions to which an interval may apply, and those in extra.
func (l *Log) ListAffectedRanges(extra ...Range) Ranges {
	return l.listRanges(extra, func(interval *Interval) bool { return interval.RemovedAt == manifest.MaxTime })
}

// GetCoveredPosition returns a position before which the watermark covers each revision, unless that has a message.
func (l *Log) GetCoveredPosition() int64 {
	watermark := l.GetWatermark()
	if len(l.watermarks) == 0 || watermark.Includes(l.handover.Written) {
		return math.MaxInt64
	}
	return l.findView(watermark.VerifiedUntil).GetWatermark().Position
}

// hasChanged reports whether an interval has been withdrawn at since or later, or added for traces that had been verified.
func (l *Log) hasChanged(interval *Interval, since time.Duration) bool {
	if interval.RemovedAt != manifest.MaxTime {
		return interval.RemovedAt >= since && !interval.isEndedLag()
	}
	return interval.AddedAt >= since && !interval.GetLeastProof().Includes(l.findView(interval.AddedAt).GetWatermark().Proof)
}

// ListChangedRanges returns the revisions whose settled status may have changed from the version since on.
func (l *Log) ListChangedRanges(since time.Duration) Ranges {
	return l.listRanges(nil, func(interval *Interval) bool { return l.hasChanged(interval, since) })
}

// MayHaveChanged reports whether one of the intervals of ListChangedRanges applies to a trace.
func (l *Log) MayHaveChanged(since time.Duration, id model.TraceID, facts *manifest.Facts, hasGap bool) bool {
	isMatch := func(interval Interval) bool {
		return facts.WrittenAt <= interval.WrittenUntil && interval.Concerns(id, facts) && interval.AppliesTo(facts, hasGap) && l.hasChanged(&interval, since)
	}
	return slices.ContainsFunc(l.open, isMatch) || slices.ContainsFunc(l.closed, isMatch)
}

func (l *Log) listRanges(ranges []Range, isSelected func(*Interval) bool) Ranges {
	for _, intervals := range [][]Interval{l.open, l.closed} {
		for index := range intervals {
			if isSelected(&intervals[index]) {
				ranges = append(ranges, intervals[index].Positions)
			}
		}
	}
	return mergeRanges(ranges)
}

// GetVersion returns a number that changes when the status of a revision in positions may have changed.
func (l *Log) GetVersion(positions Range, maxGapWait time.Duration) (version int64) {
	if unsettled := l.GetUnsettledRange(maxGapWait); unsettled.Start < min(positions.End, l.GetWatermark().Position) {
		version = int64(l.GetWatermark().AppliedAt)
	}
	for _, intervals := range [][]Interval{l.open, l.closed} {
		for index := range intervals {
			interval := &intervals[index]
			if interval.RemovedAt == manifest.MaxTime && (Ranges{interval.Positions}).Overlaps(positions.Start, positions.End) {
				version += int64(interval.AddedAt)
			}
		}
	}
	return version
}
