package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestLateSpanThatIsLostInARebootDuringAnOutageIsListed(t *testing.T) {
	t.Parallel()
	fleet := startStockFleet(t)
	coordinator, agent := fleet.Coordinators[0], fleet.Agents[2]
	id, otherID := fleet.exportRequest(t), fleet.exportRequest(t)
	triggerTrace(t, fleet.Agents[0], id, "slow")
	triggerTrace(t, fleet.Agents[0], otherID, "slow")
	fleet.waitUntilComplete(t, id, 2, 1)
	fleet.waitUntilComplete(t, otherID, 2, 1)

	coordinator.Kill()
	fleet.exportSpans(t, 2, id, newSpanOfKind(ptrace.SpanKindInternal, 9, 1))
	testutil.WaitUntil(t, "the agent lists the trace on its disk", func() bool {
		info, err := os.Stat(filepath.Join(agent.DataDirectory, "spill", "unrequested"))
		return err == nil && info.Size() > 0
	})
	agent.Kill()
	require.NoError(t, os.RemoveAll(agent.BufferDirectory))
	require.NoError(t, agent.Start())
	require.NoError(t, coordinator.Start())

	var trace *client.Trace
	testutil.WaitUntil(t, "the trace is incomplete", func() bool {
		trace = waitForTrace(t, coordinator, id)
		return trace.Status == client.StatusIncomplete
	})
	require.Contains(t, listMissingHosts(trace), agent.Host)
	require.False(t, trace.HasConfirmedLoss(), "%+v", trace.Missing)
	require.NoError(t, checkComplete(waitForTrace(t, coordinator, otherID), 2, 1))
}
