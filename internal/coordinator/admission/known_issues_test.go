package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestSlowCommitsCauseNoRefusalBelowTheCapacity(t *testing.T) {
	m := pipelineModel{leaderCapacity: 2, hostCapacity: 100, ingestShare: 0.5, commitLatency: 600 * time.Millisecond}
	if testutil.StartKnownIssue(t) {
		m.commitLatency = 2 * modelTick
	}
	m.offerRate(1, 10)
	require.InDelta(t, 1, m.offerRate(1, 30).meanRate, 0.01, testutil.KnownIssue)
}
