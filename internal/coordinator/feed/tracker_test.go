package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// trackerFixture connects a Tracker to one host.
type trackerFixture struct {
	hasBacklog bool
	*Tracker
	now          time.Duration
	registration Registration
	facts        manifest.Facts
	stored       manifest.Manifest // The revision of that trace.
	options      Options
	sentSections []model.Feed

	sessionCount uint64
	position     uint64
	nextAck      model.FeedAck
	receivedKeys model.FeedKeys
	isPaused     bool

	receivedDeferredKeys model.FeedKeys
}

func newTrackerFixture() *trackerFixture {
	f := &trackerFixture{now: time.Hour, registration: Registration{Name: "a", IsFirstIncarnation: true}}
	f.options.Log, f.options.Coverage = new(Log), new(coverage.Log)
	f.startTerm(nil)
	f.openSession(1)
	f.runFor(2 * time.Second)
	return f
}

func (f *trackerFixture) startTerm(record []byte) {
	f.options.Term, f.options.Record, f.options.ReplayBytesPerSecond = f.options.Term+1, record, 1<<30
	f.Tracker = NewTracker(f.now, f.options, []Registration{f.registration}, f)
}

func (f *trackerFixture) publishRegistration() { f.SetHost(f.now, f.registration) }

// openSession loses the messages of the previous one.
func (f *trackerFixture) openSession(incarnation uint64) {
	f.sessionCount, f.sentSections, f.isPaused = f.sessionCount+1, nil, false
	f.OpenSession(f.now, f.GetHost("a"), incarnation, 0, f.sessionCount)
}

func (f *trackerFixture) SendReplay(_ *Host, section *model.Feed) { f.SendFeed(section) }

func (f *trackerFixture) HasBacklog(*Host) bool { return f.hasBacklog }

func (f *trackerFixture) SendFeed(section *model.Feed) {
	copied := *section
	copied.Keys = slices.Clone(section.Keys)
	f.sentSections = append(f.sentSections, copied)
}

func (f *trackerFixture) runFor(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += 10 * time.Millisecond {
		if f.SendDueSections(f.now, true); !f.isPaused {
			for _, section := range f.sentSections {
				f.answerSection(section)
			}
			f.sentSections = nil
		}
		f.Refresh(f.now, 0)
	}
}

func (f *trackerFixture) answerSection(section model.Feed) {
	ack := f.nextAck
	ack.FeedHeader, ack.Position, ack.HasCoverage, ack.WatchAge = section.FeedHeader, f.position, true, model.UnlimitedAge
	f.receivedDeferredKeys = append(f.receivedDeferredKeys, section.DeferredKeys...)
	if f.receivedKeys = append(f.receivedKeys, section.Keys...); f.position >= section.From {
		f.position = section.To
	}
	if ack.Coverage.HistoryAge == 0 {
		ack.Coverage.HistoryAge = model.UnlimitedAge
	}
	if f.HandleAck(f.now, f.GetHost("a"), &ack); !section.IsReplay {
		f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: ack.FeedHeader, Watermark: ack.Watermark})
	}
}

// commitTrigger triggers a request that ran during the last second.
func (f *trackerFixture) commitTrigger() model.TraceID {
	position := f.options.Log.GetPosition() + 1
	id := model.TraceID{15: byte(position)}
	f.options.Log.Append(position, f.now, model.FeedKeys{}.Append(id.FeedKey()))
	fedAt := f.AddTrigger(f.now, id, position)
	f.facts = manifest.Facts{Start: f.now - time.Second, End: fedAt, TriggeredAt: fedAt, FedAt: fedAt, WrittenAt: f.now, DueFrom: f.now}
	f.stored = manifest.Manifest{Status: model.StatusComplete, IsLive: true, Facts: f.facts, Exceptions: f.GetExceptions(&f.facts, true).List}
	f.AddRevision(f.now, &f.facts, false)
	return id
}

// getVerdict returns "waiting", "verified" or the reason for which the host is unverified.
func (f *trackerFixture) getVerdict() string {
	f.RequestAnswers(f.now, f.facts.End)
	f.TakeUpdate(f.now, time.Time{}, f.options.Log.GetPosition())
	f.options.Coverage = f.GetCoverage()
	judged := f.stored
	if status.Judge(model.TraceID{}, &judged, status.State{Log: f.options.Coverage}) == status.PhaseUnsettled {
		return "waiting"
	}
	for exception := range judged.IterateUnverified {
		return string(exception.Reason)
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
		f.requireVerdict(t, waitingInterval, "verified")
	}
	require.Equal(t, expected, f.receivedKeys)
	require.False(t, f.IsTriggered(model.TraceID{1}))
}

func TestNewSessionIsUnverifiedUntilAReplay(t *testing.T) {
	for name, incarnation := range map[string]uint64{"same buffer": 1, "new buffer": 2} {
		t.Run(name, func(t *testing.T) {
			f := newTrackerFixture()
			f.isPaused = true
			id := f.commitTrigger()
			f.runFor(time.Second)
			f.openSession(incarnation)
			f.HandleGatewayAck(f.now, 0, &model.GatewayAck{
				FeedHeader: model.FeedHeader{Term: 1, Time: f.now, To: 1}, Watermark: model.Watermark{WatchAge: model.UnlimitedAge},
			})
			f.Refresh(f.now+waitingInterval, 0)
			require.Equal(t, "waiting", f.getVerdict())
			f.requireVerdict(t, 2*waitingInterval, "verified")
			require.Equal(t, model.FeedKeys{}.Append(id.FeedKey()), f.receivedKeys)
		})
	}
}

func TestOnlyAnAckOfTheTermThatDoesNotListAHostVerifiesIt(t *testing.T) {
	f := newTrackerFixture()
	f.isPaused = true
	f.commitTrigger()
	f.runFor(waitingInterval)
	header := f.sentSections[0].FeedHeader
	other := header
	other.Term++
	f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: other})
	f.requireVerdict(t, waitingInterval, "waiting")
	require.Less(t, f.GetSettledTime(), header.Time)
	f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: header, Stragglers: []model.Straggler{{ConnectionID: f.sessionCount}}})
	f.requireVerdict(t, waitingInterval, "waiting")
	require.Equal(t, header.Time, f.GetSettledTime())
	f.isPaused = false
	f.requireVerdict(t, waitingInterval, "verified")
}

func TestNextLeaderKnowsSilentAndForgottenHostsFromTheRecord(t *testing.T) {
	f := newTrackerFixture()
	f.isPaused = true
	f.commitTrigger()
	f.requireVerdict(t, 2*MaxLag, "unreachable")
	f.startTerm(f.TakeRecord(f.now))
	require.Equal(t, "unreachable", f.getVerdict())

	f.RemoveHost(f.now, f.GetHost("a"))
	f.now += model.LateWindow
	require.Equal(t, "unreachable", f.getVerdict())
	record := f.TakeRecord(f.now)
	listHosts := func() (names []string) {
		for _, exception := range NewTracker(f.now, Options{Log: new(Log), Record: record, Coverage: f.options.Coverage}, nil, f).GetExceptions(&f.facts, true).List {
			names = append(names, exception.Host)
		}
		return slices.Compact(names)
	}
	require.Equal(t, []string{"a"}, listHosts())
	f.now += 2 * model.LateWindow
	require.Equal(t, []string{coverage.ForgottenHosts, "a"}, listHosts())
}

func TestSilentCandidateIsAwaitedUntilMaxLag(t *testing.T) {
	f := newTrackerFixture()
	f.isPaused = true
	missedID := f.commitTrigger()
	f.requireVerdict(t, MaxLag-time.Second, "waiting")
	f.now += time.Minute
	f.HandlePause(time.Minute)
	f.requireVerdict(t, time.Second/2, "waiting")
	f.requireVerdict(t, time.Second, "unreachable")
	f.commitTrigger()
	f.requireVerdict(t, time.Millisecond, "unreachable")

	f.isPaused = false
	f.requireVerdict(t, time.Second, "verified")
	require.Contains(t, string(f.receivedKeys), string(model.FeedKeys{}.Append(missedID.FeedKey())))
}

func TestStatusWaitsForTheHostsInputDelay(t *testing.T) {
	f := newTrackerFixture()
	f.nextAck.ExportWait = 6 * time.Second
	f.runFor(time.Second)
	f.commitTrigger()
	f.requireVerdict(t, 5900*time.Millisecond, "waiting")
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
		{model.Coverage{Losses: []model.LossInterval{{StartAge: time.Minute, Reason: model.ReasonSpansDropped, IsGapOnly: true}}}, true, "spans_dropped"},
		{newLoss(0, 0, model.ReasonSpansDropped), true, "verified"},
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
		f.isPaused, f.registration.HasLeft, f.registration.IsExpired, f.registration.LeftAt = true, true, isExpired, f.now
		f.publishRegistration()
		f.commitTrigger()
		f.requireVerdict(t, 2*time.Second, "unreachable")
		f.commitTrigger()
		f.requireVerdict(t, time.Millisecond, "verified")
		f.stored.Gaps = []manifest.Missing{{Host: "b", Reason: model.ReasonEvicted, Cause: manifest.CauseEvicted}}
		f.requireVerdict(t, 0, expected)
	}
}

func TestSharedAddressResolvesToNoHost(t *testing.T) {
	f := newTrackerFixture()
	for _, registration := range []Registration{
		{Name: "a", Addresses: []model.HostKey{4, 2}}, {Name: "b", Addresses: []model.HostKey{4}}, {Name: "c", Addresses: []model.HostKey{2}, HasLeft: true},
	} {
		f.SetHost(f.now, registration)
	}
	require.Nil(t, f.Resolve(4))
	require.Equal(t, "a", f.Resolve(2).Name)
}

func TestOverwriteIsKeptForItsRetention(t *testing.T) {
	f := newTrackerFixture()
	id := f.commitTrigger()
	f.RecordOverwritten(id.Hash(), f.GetHost("a"))
	f.RecordOverwritten(id.Hash(), f.GetHost("a"))
	f.runFor(OverwriteRetention)
	require.Len(t, f.ListOverwrites(id), 1)
	f.runFor(OverwriteRetention)
	require.Empty(t, f.ListOverwrites(id))
}

func TestAcceptanceWaitsForHostsThatLostTheirLeaderOrGateway(t *testing.T) {
	for name, disrupt := range map[string]func(*trackerFixture){
		"election":     func(f *trackerFixture) { f.startTerm(nil) },
		"gateway_loss": func(f *trackerFixture) { f.CloseSession(f.GetHost("a")) },
	} {
		for _, returns := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/returns=%t", name, returns), func(t *testing.T) {
				f := newTrackerFixture()
				disrupt(f)
				f.isPaused = true
				f.commitTrigger()
				f.runFor(maxResyncWait / 2)
				require.Less(t, f.GetSettledTime(), f.facts.TriggeredAt)
				if returns {
					f.openSession(1)
				} else {
					f.runFor(maxResyncWait / 2)
				}
				f.runFor(2 * waitingInterval)
				require.GreaterOrEqual(t, f.GetSettledTime(), f.facts.TriggeredAt)
			})
		}
	}
}
