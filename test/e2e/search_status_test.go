package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The index has the status complete throughout. A read has collecting, and incomplete from 40 s on.
func TestSearchHasTheStatusOfAContinuouslyTriggeredTrace(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Coordinators: 1})
	reader := cluster.Coordinators[0].Client
	id := submitTrace(t, cluster, buildTraces(newTraceID(), "web", testSpan{name: "root", id: 1}))
	waitForTrace(t, cluster.Coordinators[0], id)
	readTrace := func() *client.Trace {
		trace, err := reader.GetTrace(newWaitContext(t), id)
		require.NoError(t, err)
		return trace
	}
	comparedCounts := map[string]int{}
	for startTime := time.Now(); comparedCounts[client.StatusCollecting] == 0 || comparedCounts[client.StatusIncomplete] == 0; time.Sleep(250 * time.Millisecond) {
		require.Less(t, time.Since(startTime), 3*testutil.Timeout, "comparisons by status: %v", comparedCounts)
		triggerTrace(t, cluster.Agents[0], id, "test")
		before, listed := readTrace(), map[string]string{}
		for _, status := range []string{"", client.StatusCollecting, client.StatusComplete, client.StatusIncomplete} {
			page, err := reader.ListTraces(newWaitContext(t), client.Query{Status: status})
			require.NoError(t, err)
			for _, summary := range page.Traces {
				listed[status] += summary.Status
			}
		}
		if after := readTrace(); after.Status == before.Status && after.Revision == before.Revision {
			require.Equal(t, map[string]string{"": before.Status, before.Status: before.Status}, listed, "results by the status in the query")
			comparedCounts[before.Status]++
		}
	}
}
