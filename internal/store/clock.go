package store

import (
	"sync/atomic"
	"time"
)

const (
	clockComparisonInterval = 10 * time.Second
	// minClockLag is the smallest difference that counts, beyond the delay of the request.
	minClockLag = time.Second
)

// retentionClock is the local clock, advanced to majorityTime.latest. Expiry uses majorityTime.earliest, so the packs of a
// leader whose clock is behind would otherwise expire early.
type retentionClock struct {
	lag        atomic.Int64 // A time.Duration.
	comparedAt atomic.Pointer[time.Time]
}

func (c *retentionClock) getTime() time.Time { return time.Now().Add(time.Duration(c.lag.Load())) }

// compareClocksIfDue also runs on followers, so that a new leader knows its lag before its first write.
func (s *Shard) compareClocksIfDue() error {
	// Round(0) removes the monotonic reading, so that a step of the wall clock makes a comparison due.
	now := time.Now().Round(0)
	if comparedAt := s.clock.comparedAt.Load(); comparedAt == nil || now.Before(*comparedAt) || now.Sub(*comparedAt) >= clockComparisonInterval {
		s.compareClocks(now)
	}
	return nil
}

// compareClocks keeps the last lag if no majority answers.
func (s *Shard) compareClocks(now time.Time) {
	startTime := time.Now()
	latestTime := s.fetchMajorityTime(now).latest
	if latestTime.IsZero() || len(s.group.GetReplicas()) == 0 {
		return
	}
	lag := latestTime.Sub(now)
	if lag < minClockLag+time.Since(startTime) { // A peer reads its clock when the request arrives.
		lag = 0
	}
	s.clock.lag.Store(int64(lag))
	s.clock.comparedAt.Store(&now)
}
