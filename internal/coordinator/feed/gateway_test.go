package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
