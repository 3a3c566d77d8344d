package summary

import "time"

// CatchUpDuration is the time after a stall in which the input that waited still arrives.
const CatchUpDuration = time.Second

// StallLog lists the intervals in which the agent was paused, down or backlogged, so that its input waited. Like a LossLog it lives
// in mapped memory and forgets no interval.
type StallLog struct{ intervals LossLog }

// Initialize makes a zeroed log valid.
func (l *StallLog) Initialize() { l.intervals.Add(LossDropped, 0, 0) }

// IsValid reports whether the log is initialized and has a correct checksum.
func (l *StallLog) IsValid() bool { return l.intervals.IsValid() }

// RecordBacklog notes that input has been waiting from start until now, which continues a stall just before start.
func (l *StallLog) RecordBacklog(start, now Time) {
	l.intervals.Add(LossDropped, l.GetEarliestWriteTime(start), now)
}

// GetEarliestWriteTime returns the start of the stall during which a record may have waited, or else arrivedAt.
func (l *StallLog) GetEarliestWriteTime(arrivedAt Time) Time {
	for _, stall := range l.intervals.getIntervals() {
		if stall.start < arrivedAt && arrivedAt <= stall.end.Add(CatchUpDuration) {
			return stall.start
		}
	}
	return arrivedAt
}

// MinStall is the shortest wait of input that a StallLog is told of.
const MinStall = 900 * time.Millisecond
