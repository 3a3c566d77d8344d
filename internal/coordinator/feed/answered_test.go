package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// newStormFixture returns a fixture whose late window has unreserved keys, and whose host has no recent silence.
func newStormFixture() *trackerFixture {
	f := newTrackerFixture()
	f.options.ShardCount = maxReservedKeys
	f.startTerm(nil)
	f.openSession(1)
	f.commitTrigger()
	f.commitTrigger()
	f.runFor(maxUnwatchedTime + time.Second)
	return f
}

// runAndTakeRecord returns the last record of the next duration.
func (f *trackerFixture) runAndTakeRecord(duration time.Duration) (record []byte) {
	for end := f.now + duration; f.now < end; f.runFor(100 * time.Millisecond) {
		if next := f.TakeRecord(f.now); next != nil {
			record = next
		}
	}
	return record
}

func TestElectionInAStormCausesLookupsOnlyAfterALongSilence(t *testing.T) {
	for name, test := range map[string]struct {
		getRecord func(*trackerFixture) []byte
		expected  bool
	}{
		"one election": {func(f *trackerFixture) []byte { return f.runAndTakeRecord(50 * time.Second) }, false},
		"two elections": {func(f *trackerFixture) []byte {
			f.startTerm(f.runAndTakeRecord(time.Second))
			return f.runAndTakeRecord(time.Second)
		}, false},
		"outage": {func(f *trackerFixture) []byte {
			defer func() { f.now += maxInheritedSilence }()
			return f.runAndTakeRecord(time.Second)
		}, true},
		"short terms without the host": {func(f *trackerFixture) []byte {
			record := f.runAndTakeRecord(time.Second)
			for range 20 {
				f.startTerm(record)
				f.isPaused = true
				record = f.runAndTakeRecord(time.Second)
			}
			return record
		}, true},
		"host has returned just before": {func(f *trackerFixture) []byte {
			f.isPaused = true
			f.runFor(45 * time.Second)
			f.openSession(1)
			return f.runAndTakeRecord(5 * time.Second)
		}, true},
		"host has joined after the record": {func(f *trackerFixture) []byte {
			defer func() { f.registration.Name = "b" }()
			return f.runAndTakeRecord(time.Second)
		}, true},
		"record of an earlier release": {func(*trackerFixture) []byte { return []byte("{}") }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStormFixture()
			record := test.getRecord(f)
			f.now += 3 * time.Second
			f.startTerm(record)
			host := f.GetHost(f.registration.Name)
			require.Equal(t, test.expected, f.MayHaveExpiredMatch(host), "before the replay")
			f.OpenSession(f.now, host, 1, 0, 1)
			f.HandleAck(f.now, host, &model.FeedAck{
				FeedHeader: model.FeedHeader{Term: f.options.Term, IsReplay: true, Time: f.now, To: f.position}, Position: f.position,
			})
			require.True(t, host.isSynced)
			require.Equal(t, test.expected, f.MayHaveExpiredMatch(host), "after the replay")
		})
	}
}
