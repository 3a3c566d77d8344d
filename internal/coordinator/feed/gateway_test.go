package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
