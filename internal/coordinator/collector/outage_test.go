package collector_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/test/inprocess"
)

// Hosts report ages. If the shard time lacked an outage, a leader would date every earlier loss too early.
func TestShardTimeIncludesAnOutageOfAllCoordinators(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, 1)
	a := cluster.AddHost("a")
	getTriggerTime := func(traceNumber int) (triggeredAt time.Duration) {
		a.SubmitTrigger(traceNumber)
		cluster.WaitForTrace(traceNumber, "complete [root] []")
		ids := []model.TraceID{otlptest.NewTraceID(traceNumber)}
		require.NoError(t, cluster.Nodes[0].ForEachTrace(t.Context(), ids, func(_ model.TraceID, trace model.StoredTrace) error {
			stored, err := manifest.Decode(trace.Revisions[len(trace.Revisions)-1].Manifest)
			triggeredAt = stored.Facts.TriggeredAt
			return err
		}))
		return triggeredAt
	}
	a.ExportSpan(inprocess.NewSpan(1, "root", 1, 0))
	before := getTriggerTime(1)
	stoppedAt := time.Now()
	cluster.StopNode(0)
	time.Sleep(3 * time.Second)
	cluster.StartNode(0)
	getTriggerTime(1) // The host has now answered the new leader.
	elapsed := time.Since(stoppedAt)
	require.Greater(t, getTriggerTime(1)-before, elapsed-time.Second)
}

func TestAcceptedSpanSurvivesTheLossOfItsHostDuringAnOutage(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, 1)
	a, b := cluster.AddHost("a"), cluster.AddHost("b")
	b.ExportSpan(inprocess.NewSpan(1, "child", 2, 1)) // A trace with a gap holds its spans longest.
	a.SubmitTrigger(1)
	cluster.StopNode(0)
	b.StopAgent()
	b.DeleteBuffer()
	b.StartAgent()
	time.Sleep(2 * time.Second) // The root has a wrong clock and exceeds the export wait, so only the trigger dates the request.
	a.ExportSpan(inprocess.NewSpan(1, "root", 1, 0))
	cluster.StartNode(0)
	cluster.WaitForTrace(1, "incomplete [child root] [b buffer_lost]")
}
