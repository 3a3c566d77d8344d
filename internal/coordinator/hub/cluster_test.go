package hub_test

import (
	"testing"

	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/test/inprocess"
)

func TestAgentsReachEveryLeaderWhileGatewaysRestart(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, max(wire.AgentConnectionCount+1, 3))
	a, b := cluster.AddHost("a"), cluster.AddHost("b")
	for index := range 2 {
		cluster.StopNode(index)
		for traceNumber := 4*index + 1; traceNumber <= 4*index+4; traceNumber++ {
			a.ExportSpan(inprocess.NewSpan(traceNumber, "root", 1, 0))
			b.ExportSpan(inprocess.NewSpan(traceNumber, "child", 2, 1))
			b.SubmitTrigger(traceNumber)
			cluster.WaitForTrace(traceNumber, "complete [child root] []")
		}
		cluster.StartNode(index)
	}
}

func TestNewAgentReceivesTheRedactionBeforeItsFirstPin(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, 1)
	cluster.SetSetting("redaction", `{"patterns": ["secret"]}`)
	cluster.StopNode(0)
	a := cluster.AddHost("a")
	a.ExportSpan(inprocess.NewSpan(1, "secret", 1, 0))
	cluster.StartNode(0)
	a.SubmitTrigger(1)
	cluster.WaitForTrace(1, "complete [[REDACTED]] []")
}
