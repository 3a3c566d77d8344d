package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// trackerFixture connects a Tracker to one host, which is a candidate of the trace that facts describes.
type trackerFixture struct {
	*Tracker
	now          time.Duration
	registration Registration
	facts        manifest.Facts
	sentBatches  []model.Feed

	incarnation             uint64
	nextAck                 model.FeedAck
	receivedKeys            model.FeedKeys
	dropsBatches, dropsAcks bool
}

func newTrackerFixture() *trackerFixture {
	f := &trackerFixture{now: time.Hour, registration: Registration{Name: "a", Services: []manifest.ServiceKey{1}, IsFirstIncarnation: true}}
	f.Tracker = NewTracker(0, 1, new(Log), 1<<30, f)
	f.publishRegistration()
	f.runFor(2 * time.Second)
	return f
}

func (f *trackerFixture) publishRegistration() { f.SetHosts(f.now, []Registration{f.registration}) }

func (f *trackerFixture) SendReplay(_ model.HostKey, batch *model.Feed) { f.SendFeed(batch) }

func (f *trackerFixture) SendFeed(batch *model.Feed) {
	if copied := *batch; !f.dropsBatches {
		copied.Keys = slices.Clone(batch.Keys)
		f.sentBatches = append(f.sentBatches, copied)
	}
}

func (f *trackerFixture) runFor(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += 10 * time.Millisecond {
		f.SendDueBatch(f.now, true)
		batches := f.sentBatches
		f.sentBatches = nil
		for _, batch := range batches {
			f.answerBatch(batch)
		}
		f.Refresh(f.now, 0)
	}
}

func (f *trackerFixture) answerBatch(batch model.Feed) {
	f.nextAck.Number++
	ack := f.nextAck
	ack.Time, ack.From, ack.To, ack.Resync = batch.Time, batch.From, batch.To, batch.Resync
	if f.nextAck.UpdateCount, f.receivedKeys = 0, append(f.receivedKeys, batch.Keys...); ack.Position >= batch.From {
		f.nextAck.Position = batch.To
	}
	if ack.WatchAge = model.UnlimitedAge; ack.Coverage.HistoryAge == 0 {
		ack.Coverage.HistoryAge = model.UnlimitedAge
	}
	if !f.dropsAcks {
		f.HandleAck(f.now, f.GetHost("a"), f.incarnation, &ack)
	}
}

// commitTrigger triggers a request that ran during the last second.
func (f *trackerFixture) commitTrigger() model.TraceID {
	position := f.log.GetPosition() + 1
	id := model.TraceID{15: byte(position)}
	f.log.Append(position, f.now, model.FeedKeys{}.Append(id.FeedKey()))
	fedAt, _ := f.AddTrigger(f.now, id, position)
	f.facts = manifest.Facts{CalleeServices: f.registration.Services, Start: f.now - time.Second, End: fedAt, TriggeredAt: fedAt}
	return id
}

// getVerdict returns "waiting", "verified" or the reason for which the host is unverified.
func (f *trackerFixture) getVerdict() string {
	if f.EstimateWait(f.now, &f.facts, f.facts.TriggeredAt) > 0 {
		return "waiting"
	}
	if f.facts.HasUnverifiedHost(f.GetExceptions(f.facts.Start, false)) {
		return string(f.ExplainAbsence("a", &f.facts))
	}
	return "verified"
}

func (f *trackerFixture) requireVerdict(t *testing.T, delay time.Duration, expected string) {
	t.Helper()
	f.runFor(delay)
	require.Equal(t, expected, f.getVerdict())
}

func TestHealthyHostReceivesEachKeyOnce(t *testing.T) {
	f := newTrackerFixture()
	var expected model.FeedKeys
	for range 20 {
		id := f.commitTrigger()
		expected = expected.Append(id.FeedKey())
		require.True(t, f.IsTriggered(id))
		f.requireVerdict(t, 0, "waiting")
		f.requireVerdict(t, 2*baseInterval, "verified")
	}
	require.Equal(t, expected, f.receivedKeys)
	require.False(t, f.IsTriggered(model.TraceID{1}))
}

func TestLostMessageStopsProgressUntilAReplay(t *testing.T) {
	for name, injectFault := range map[string]func(*trackerFixture){
		"batch":  func(f *trackerFixture) { f.dropsBatches = true; f.runFor(time.Second) },
		"ack":    func(f *trackerFixture) { f.dropsAcks = true; f.runFor(time.Second) },
		"update": func(f *trackerFixture) { f.nextAck.UpdateCount++ },
		"buffer": func(f *trackerFixture) { f.runFor(time.Second); f.incarnation, f.nextAck = 2, model.FeedAck{} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newTrackerFixture()
			f.commitTrigger()
			injectFault(f)
			f.dropsBatches, f.dropsAcks = false, false
			f.requireVerdict(t, time.Millisecond, "waiting")
			require.Len(t, f.sentBatches, 1)
			require.True(t, f.sentBatches[0].Resync)
			require.Equal(t, name != "update", f.sentBatches[0].Keys.Len() == 1)
			f.requireVerdict(t, time.Millisecond, "verified")
		})
	}
}

func TestSilentCandidateIsAwaitedUntilMaxLag(t *testing.T) {
	f := newTrackerFixture()
	f.dropsBatches = true
	missedID := f.commitTrigger()
	f.requireVerdict(t, MaxLag-time.Second, "waiting")
	require.Zero(t, f.EstimateWait(f.now, &manifest.Facts{End: f.facts.End}, f.facts.TriggeredAt), "the host is no candidate of this trace")
	f.now += time.Minute
	f.HandlePause(time.Minute)
	f.requireVerdict(t, time.Second/2, "waiting")
	f.requireVerdict(t, time.Second, "unreachable")
	f.commitTrigger()
	f.requireVerdict(t, 0, "unreachable")

	f.dropsBatches, f.ReturnCount = false, 0
	f.requireVerdict(t, time.Second, "verified")
	require.Contains(t, string(f.receivedKeys), string(model.FeedKeys{}.Append(missedID.FeedKey())))
	require.Equal(t, 1, f.ReturnCount)
}

func TestStatusWaitsForTheHostsInputDelay(t *testing.T) {
	f := newTrackerFixture()
	f.nextAck.InputDelay = 6 * time.Second
	f.commitTrigger()
	f.requireVerdict(t, 5900*time.Millisecond, "waiting")
	require.True(t, f.facts.HasUnverifiedHost(f.GetExceptions(f.facts.Start, true)))
	f.requireVerdict(t, 200*time.Millisecond, "verified")
}

func TestCoverageAppliesOnlyToTheOverlappingPeriod(t *testing.T) {
	newLoss := func(startAge, endAge time.Duration, reason model.Reason) model.Coverage {
		return model.Coverage{Losses: []model.LossInterval{{StartAge: startAge, EndAge: endAge, Reason: reason}}}
	}
	for _, test := range []struct {
		coverage           model.Coverage
		isFirstIncarnation bool
		expected           string
	}{
		{model.Coverage{HistoryAge: time.Second}, true, "history_expired"},
		{model.Coverage{HistoryAge: 2 * time.Second}, true, "verified"},
		{newLoss(3*time.Second, time.Second, model.ReasonSpansDropped), true, "spans_dropped"},
		{newLoss(3*time.Second, 2*time.Second, model.ReasonSpansDropped), true, "verified"},
		{newLoss(time.Millisecond, 0, model.ReasonSpansDropped), true, "verified"},
		{newLoss(model.UnlimitedAge, time.Second, model.ReasonBufferLost), true, "verified"},
		{newLoss(model.UnlimitedAge, time.Second, model.ReasonBufferLost), false, "buffer_lost"},
	} {
		f := newTrackerFixture()
		f.nextAck.Coverage, f.registration.IsFirstIncarnation = test.coverage, test.isFirstIncarnation
		f.publishRegistration()
		f.commitTrigger()
		f.runFor(200 * time.Millisecond)
		require.Equal(t, test.expected, f.getVerdict(), "%+v", test)
	}
}

func TestOnlyAnExpiredHostRemainsACandidateOfLaterGaps(t *testing.T) {
	for isExpired, expected := range map[bool]string{true: "unreachable", false: "verified"} {
		f := newTrackerFixture()
		f.dropsBatches, f.registration.HasLeft, f.registration.IsExpired, f.registration.LeftAt = true, true, isExpired, f.now
		f.publishRegistration()
		f.commitTrigger()
		f.requireVerdict(t, 2*time.Second, "unreachable")
		f.commitTrigger()
		f.requireVerdict(t, 0, "verified")
		f.facts.HasGap = true
		f.requireVerdict(t, 0, expected)
	}
}

func TestSharedAddressResolvesToNoHost(t *testing.T) {
	f := newTrackerFixture()
	f.SetHosts(f.now, []Registration{
		{Name: "a", Addresses: []model.HostKey{1, 2}}, {Name: "b", Addresses: []model.HostKey{1}}, {Name: "c", Addresses: []model.HostKey{2}, HasLeft: true},
	})
	require.Nil(t, f.Resolve(1))
	require.Equal(t, "a", f.Resolve(2).Name)
}

func TestOverwriteIsKeptForItsRetention(t *testing.T) {
	f := newTrackerFixture()
	id, lastRecordAt := f.commitTrigger(), f.now
	f.RecordOverwritten(id.FeedKey(), f.GetHost("a"), lastRecordAt)
	f.RecordOverwritten(id.FeedKey(), f.GetHost("a"), lastRecordAt-1)
	f.runFor(OverwriteRetention)
	require.Len(t, f.ListOverwrites(id, lastRecordAt), 1)
	require.Empty(t, f.ListOverwrites(id, lastRecordAt+1))
	f.runFor(OverwriteRetention)
	require.Empty(t, f.ListOverwrites(id, 0))
}
