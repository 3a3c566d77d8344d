// Package clock tells a replica the time of its shard's majority.
//
// Expiry and the end of a deletion are irreversible, so one wrong clock must not decide them. They use MajorityTime.Earliest.
// Writes and deletions are dated by Clock.GetTime, which is at least MajorityTime.Latest.
package clock

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"

	"github.com/dalmora-pay/retrace/internal/store/peer"
)

const (
	comparisonInterval = 10 * time.Second
	// retryInterval applies while the clock of a voter is unknown.
	retryInterval = time.Second
	// MinLag is the smallest difference that counts, beyond the delay of the request.
	MinLag = time.Second
)

// Clock is the local clock, advanced to MajorityTime.Latest. Expiry uses MajorityTime.Earliest, so the packs of a
// leader whose clock is behind would otherwise expire early.
type Clock struct {
	peers          *peer.Client
	lag            atomic.Int64 // A time.Duration.
	comparedAt     atomic.Pointer[time.Time]
	hasAllReadings atomic.Bool

	mutex    sync.Mutex
	readings map[string]clockReading // The last answer of each other voter, by its name.
}

// New registers the handlers for peers on mux.
func New(peers *peer.Client, mux *http.ServeMux) *Clock {
	c := &Clock{peers: peers}
	mux.Handle("POST /time", peerrpc.NewHandler(serveTime))
	mux.Handle("POST /clock-readings", peerrpc.NewHandler(c.serveReadings))
	return c
}

func serveTime(context.Context, struct{}) (time.Time, error) { return time.Now(), nil }

// clockReading is the time of a peer, and the local monotonic time of the request for it.
type clockReading struct{ peerTime, requestedAt time.Time }

func (r clockReading) estimateTime(localTime time.Time) time.Time {
	return r.peerTime.Add(localTime.Sub(r.requestedAt))
}

// MajorityTime bounds the latest time that the clocks of a majority of the voters have reached. The bounds differ only if a
// voter is silent. For Earliest, its clock is behind all others. For Latest, it has advanced normally since its last answer, or
// is ahead of all others if no running voter has a reading of it.
type MajorityTime struct{ Earliest, Latest time.Time }

// FetchMajorityTime returns zero times if no majority answers. now is the clock of this node, which must be a voter.
func (c *Clock) FetchMajorityTime(ctx context.Context, now time.Time) MajorityTime {
	voters := slices.DeleteFunc(c.peers.ListPeers(), func(replica peer.Replica) bool { return !replica.Voter })
	requestedAt := time.Now()
	answers := peer.QueryAll[time.Time](ctx, peer.PollTimeout, c.peers, voters, "/time", struct{}{})
	estimated := c.updateReadings(voters, answers, requestedAt)
	if len(estimated) < len(voters) && len(answers) > 0 {
		c.fetchReadings(ctx, slices.Collect(maps.Keys(answers)))
		estimated = c.updateReadings(voters, answers, requestedAt)
	}
	estimated = append(estimated, now)
	answered := slices.AppendSeq([]time.Time{now}, maps.Values(answers))
	voterCount := len(voters) + 1
	majority := voterCount/2 + 1
	if len(answered) < majority {
		return MajorityTime{}
	}
	slices.SortFunc(answered, time.Time.Compare)
	slices.SortFunc(estimated, time.Time.Compare)
	return MajorityTime{Earliest: answered[len(answered)-majority], Latest: estimated[voterCount-majority]}
}

// fetchReadings adds the readings that only peers have. They do not depend on the wall clocks of those peers.
func (c *Clock) fetchReadings(ctx context.Context, peers []peer.Replica) {
	requestedAt := time.Now()
	answers := peer.QueryAll[map[string]time.Time](ctx, peer.PollTimeout, c.peers, peers, "/clock-readings", struct{}{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, times := range answers {
		for name, peerTime := range times {
			if _, found := c.readings[name]; !found {
				c.readings[name] = clockReading{peerTime, requestedAt}
			}
		}
	}
}

// serveReadings returns the estimated current time of each other voter, by its name.
func (c *Clock) serveReadings(context.Context, struct{}) (map[string]time.Time, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	times := make(map[string]time.Time, len(c.readings))
	for name, reading := range c.readings {
		times[name] = reading.estimateTime(time.Now())
	}
	return times, nil
}

// updateReadings records answers, and returns the time at requestedAt of each of voters that has a reading.
func (c *Clock) updateReadings(voters []peer.Replica, answers map[peer.Replica]time.Time, requestedAt time.Time) (times []time.Time) {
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

// GetLag returns the time by which the local clock is behind the majority's, or zero.
func (c *Clock) GetLag() time.Duration { return time.Duration(c.lag.Load()) }

// GetTime returns the local time plus the lag.
func (c *Clock) GetTime() time.Time { return time.Now().Add(c.GetLag()) }

// HasAllReadings reports whether the last comparison had a reading of each voter.
func (c *Clock) HasAllReadings() bool { return c.hasAllReadings.Load() }

// CompareIfDue also runs on followers, so that a new leader knows its lag before its first write.
func (c *Clock) CompareIfDue(ctx context.Context) {
	// Round(0) removes the monotonic reading, so that a step of the wall clock makes a comparison due.
	now, interval := time.Now().Round(0), comparisonInterval
	if !c.hasAllReadings.Load() {
		interval = retryInterval
	}
	if comparedAt := c.comparedAt.Load(); comparedAt == nil || now.Before(*comparedAt) || now.Sub(*comparedAt) >= interval {
		c.Compare(ctx, now)
	}
}

// Compare keeps the last lag if no majority answers.
func (c *Clock) Compare(ctx context.Context, now time.Time) {
	startTime := time.Now()
	latestTime := c.FetchMajorityTime(ctx, now).Latest
	if latestTime.IsZero() || len(c.peers.GetReplicas()) == 0 {
		return
	}
	lag := latestTime.Sub(now)
	if lag < MinLag+time.Since(startTime) { // A peer reads its clock when the request arrives.
		lag = 0
	}
	c.lag.Store(int64(lag))
	c.comparedAt.Store(&now)
}
