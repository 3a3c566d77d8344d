package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestAcceptanceDoesNotWaitForAHostWhoseGatewayRemains(t *testing.T) {
	f := newTrackerFixture()
	f.runFor(maxResyncWait)
	other := f.SetHost(f.now, Registration{Name: "b", HasLeft: true})
	f.OpenSession(f.now, other, 1, 0, 100)
	last := f.SetHost(f.now, Registration{Name: "c", HasLeft: true})
	f.OpenSession(f.now, last, 1, 1, 1)
	f.CloseSession(last)

	f.CloseSession(f.GetHost("a"))
	f.isPaused = true
	f.runFor(maxGatewaySilence / 2)
	require.False(t, f.IsResyncing())
	f.CloseSession(other)
	require.True(t, f.IsResyncing())
}

func TestAcceptanceWaitsForLaggingGatewayAndThenForItsHosts(t *testing.T) {
	f := newTrackerFixture()
	f.isPaused = true
	f.runFor(maxGatewaySilence / 2)
	f.commitTrigger()
	for range 4 {
		f.answerSection(f.sentSections[0])
		f.sentSections = f.sentSections[1:]
		f.runFor(maxGatewaySilence - 100*time.Millisecond)
		require.Less(t, f.GetSettledTime(), f.facts.TriggeredAt)
	}
	f.runFor(maxGatewaySilence / 2)
	require.True(t, f.IsResyncing(), "the gateway's host may still move to another")
	f.runFor(maxResyncWait)
	require.GreaterOrEqual(t, f.GetSettledTime(), f.facts.TriggeredAt)
}

// The gateway reports a straggler's answer only with the next batch, which an idle shard sends much later.
func TestStragglerLagsOnlyFromItsFirstUnansweredSection(t *testing.T) {
	f := newTrackerFixture()
	f.isPaused = true
	sendIdleSection := func() model.FeedHeader {
		f.now += IdleInterval
		f.SendDueSections(f.now, false)
		return f.sentSections[len(f.sentSections)-1].FeedHeader
	}
	answered := sendIdleSection()
	unanswered := sendIdleSection()
	f.now += ackTimeout
	straggler := model.Straggler{ConnectionID: f.sessionCount, Time: answered.Time, To: answered.To}
	f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: unanswered, Stragglers: []model.Straggler{straggler}})
	f.Refresh(f.now, 0)
	require.Equal(t, answered.Time, f.GetCollectedTime())
}

func TestReplayWaitsWhileItsConnectionHasABacklog(t *testing.T) {
	f := newTrackerFixture()
	f.hasBacklog = true
	f.openSession(1)
	f.runFor(time.Second)
	require.False(t, f.GetHost("a").isSynced)
	f.hasBacklog = false
	f.runFor(waitingInterval)
	require.True(t, f.GetHost("a").isSynced)
}

func TestSilentHostStopsBeingCurrentWithoutWaitingForAPeriodicRefresh(t *testing.T) {
	f := newTrackerFixture()
	f.isPaused = true
	f.now += IdleInterval
	f.SendDueSections(f.now, false)
	header := f.sentSections[0].FeedHeader
	f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: header, Stragglers: []model.Straggler{{ConnectionID: f.sessionCount}}})
	limit := header.Time + maxResponsiveLag + f.GetInterval()
	f.Refresh(limit-time.Millisecond, 0)
	require.Less(t, f.GetCollectedTime(), header.Time)
	f.Refresh(limit+time.Millisecond, 0)
	require.Equal(t, header.Time, f.GetCollectedTime())
}
