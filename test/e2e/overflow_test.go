package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestOverflowAfterTheStatusIsListedInAReadAndASearch(t *testing.T) {
	t.Parallel()
	fleet := startStockFleet(t)
	id, coordinator := fleet.exportRequest(t), fleet.Coordinators[0]
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, id), 2, 1))

	service := queuetest.ConnectNamed(t, fleet.Agents[2].SocketPath)
	service.WriteWord(queuetest.LossSinceOffset, uint32(time.Now().UnixMilli()))
	service.WriteWord(queuetest.LossCountOffset, 1)
	testutil.WaitUntil(t, "the trace is incomplete", func() bool { return waitForTrace(t, coordinator, id).Status == client.StatusIncomplete })
	requireUnconfirmedEntries(t, waitForTrace(t, coordinator, id), "agent-2 spans_dropped")
	findOnlyTrace(t, coordinator, client.Query{Status: client.StatusIncomplete}, id)
}
