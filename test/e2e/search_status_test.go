package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestSearchHasTheStatusOfAContinuouslyTriggeredTrace(t *testing.T) {
	isControl := testutil.StartKnownIssue(t)
	cluster := startCluster(t, localcluster.Options{Coordinators: 1})
	reader := cluster.Coordinators[0].Client
	id := submitTrace(t, cluster, buildTraces(newTraceID(), "web", testSpan{name: "root", id: 1}))
	// The read reports a status from 40 s on, although later triggers are pending.
	for startTime := time.Now(); !isControl && time.Since(startTime) < 45*time.Second; time.Sleep(250 * time.Millisecond) {
		triggerTrace(t, cluster.Agents[0], id, "test")
	}
	trace := waitForTrace(t, cluster.Coordinators[0], id)
	page, err := reader.ListTraces(newWaitContext(t), client.Query{Status: trace.Status})
	require.NoError(t, err)
	require.Len(t, page.Traces, 1, testutil.KnownIssue)
}
