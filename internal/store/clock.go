package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/peer"
)

const (
	clockComparisonInterval = 10 * time.Second
	// clockRetryInterval applies while the clock of a voter is unknown.
	clockRetryInterval = time.Second
	// minClockLag is the smallest difference that counts, beyond the delay of the request.
	minClockLag = time.Second
)

// retentionClock is the local clock, advanced to majorityTime.latest. Expiry uses majorityTime.earliest, so the packs of a
// leader whose clock is behind would otherwise expire early.
type retentionClock struct {
	lag        atomic.Int64 // A time.Duration.
	comparedAt atomic.Pointer[time.Time]
	// hasAllReadings says that the last comparison had a reading of each voter.
	hasAllReadings atomic.Bool

	mutex    sync.Mutex
	readings map[string]clockReading // The last answer of each other voter, by its name.
}

// clockReading is the time of a peer, and the local monotonic time of the request for it.
type clockReading struct{ peerTime, requestedAt time.Time }

func (r clockReading) estimateTime(localTime time.Time) time.Time {
	return r.peerTime.Add(localTime.Sub(r.requestedAt))
}

// majorityTime bounds the latest time that the clocks of a majority of the voters have reached. The bounds differ only if a
// voter is silent. For earliest, its clock is behind all others. For latest, it has advanced normally since its last answer, or
// is ahead of all others if no running voter has a reading of it.
type majorityTime struct{ earliest, latest time.Time }

// fetchMajorityTime returns zero times if no majority answers. now is the clock of this node, which must be a voter.
func (s *Shard) fetchMajorityTime(now time.Time) majorityTime {
	voters := slices.DeleteFunc(s.peers.ListPeers(), func(replica Replica) bool { return !replica.Voter })
	requestedAt := time.Now()
	answers := peer.QueryAll[time.Time](s.ctx, peer.PollTimeout, s.peers, voters, "/time", struct{}{})
	estimated := s.clock.updateReadings(voters, answers, requestedAt)
	if len(estimated) < len(voters) && len(answers) > 0 {
		s.fetchClockReadings(slices.Collect(maps.Keys(answers)))
		estimated = s.clock.updateReadings(voters, answers, requestedAt)
	}
	estimated = append(estimated, now)
	answered := slices.AppendSeq([]time.Time{now}, maps.Values(answers))
	voterCount := len(voters) + 1
	majority := voterCount/2 + 1
	if len(answered) < majority {
		return majorityTime{}
	}
	slices.SortFunc(answered, time.Time.Compare)
	slices.SortFunc(estimated, time.Time.Compare)
	return majorityTime{earliest: answered[len(answered)-majority], latest: estimated[voterCount-majority]}
}

// fetchClockReadings adds the readings that only peers have. They do not depend on the wall clocks of those peers.
func (s *Shard) fetchClockReadings(peers []Replica) {
	requestedAt := time.Now()
	answers := peer.QueryAll[map[string]time.Time](s.ctx, peer.PollTimeout, s.peers, peers, "/clock-readings", struct{}{})
	s.clock.mutex.Lock()
	defer s.clock.mutex.Unlock()
	for _, times := range answers {
		for name, peerTime := range times {
			if _, found := s.clock.readings[name]; !found {
				s.clock.readings[name] = clockReading{peerTime, requestedAt}
			}
		}
	}
}

// serveClockReadings returns the estimated current time of each other voter, by its name.
func (s *Shard) serveClockReadings(context.Context, struct{}) (map[string]time.Time, error) {
	s.clock.mutex.Lock()
	defer s.clock.mutex.Unlock()
	times := make(map[string]time.Time, len(s.clock.readings))
	for name, reading := range s.clock.readings {
		times[name] = reading.estimateTime(time.Now())
	}
	return times, nil
}

// updateReadings records answers, and returns the time at requestedAt of each of voters that has a reading.
func (c *retentionClock) updateReadings(voters []Replica, answers map[Replica]time.Time, requestedAt time.Time) (times []time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	readings := make(map[string]clockReading, len(voters))
	for _, voter := range voters {
		reading, found := c.readings[voter.Name]
		if peerTime, hasAnswered := answers[voter]; hasAnswered {
			reading, found = clockReading{peerTime, requestedAt}, true
		}
		if found {
			readings[voter.Name], times = reading, append(times, reading.estimateTime(requestedAt))
		}
	}
	c.readings = readings
	c.hasAllReadings.Store(len(readings) == len(voters))
	return times
}

func (c *retentionClock) getTime() time.Time { return time.Now().Add(time.Duration(c.lag.Load())) }

// compareClocksIfDue also runs on followers, so that a new leader knows its lag before its first write.
func (s *Shard) compareClocksIfDue() error {
	// Round(0) removes the monotonic reading, so that a step of the wall clock makes a comparison due.
	now, interval := time.Now().Round(0), clockComparisonInterval
	if !s.clock.hasAllReadings.Load() {
		interval = clockRetryInterval
	}
	if comparedAt := s.clock.comparedAt.Load(); comparedAt == nil || now.Before(*comparedAt) || now.Sub(*comparedAt) >= interval {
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
