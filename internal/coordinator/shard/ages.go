package shard

import (
	"cmp"
	"slices"
	"time"
)

const (
	ageResolution    = time.Second
	maxIntervalCount = 64
)

// EntryAges tells how long ago a replica applied its recent log entries. It uses only that replica's clock, and is not
// replicated. The zero value is ready for use by one goroutine.
type EntryAges struct{ intervals []appliedInterval }

// appliedInterval says that every entry up to lastIndex was applied by end.
type appliedInterval struct {
	lastIndex uint64
	end       time.Duration
}

// RecordApplied is called in log order.
func (a *EntryAges) RecordApplied(now time.Duration, index uint64) {
	if last := len(a.intervals) - 1; last >= 0 && now <= a.intervals[last].end {
		a.intervals[last].lastIndex = index
		return
	}
	if len(a.intervals) == maxIntervalCount {
		a.intervals = slices.Delete(a.intervals, 0, 1)
	}
	a.intervals = append(a.intervals, appliedInterval{index, now + ageResolution})
}

// GetAge returns a lower bound on the time since the entry with this index was committed.
func (a *EntryAges) GetAge(now time.Duration, index uint64) time.Duration {
	position, _ := slices.BinarySearchFunc(a.intervals, index, func(interval appliedInterval, index uint64) int { return cmp.Compare(interval.lastIndex, index) })
	if position == len(a.intervals) {
		return 0
	}
	return max(now-a.intervals[position].end, 0)
}
