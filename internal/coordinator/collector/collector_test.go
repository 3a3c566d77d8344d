package collector_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/test/inprocess"
)

func TestFeedFindsUnreferencedAndLateSpans(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, 1)
	a, b, c := cluster.AddHost("a"), cluster.AddHost("b"), cluster.AddHost("c")
	large, payload := inprocess.NewSpan(1, "large", 2, 1), make([]byte, 100<<10) // It exceeds the credit of a pin request.
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	large.Attributes = append(large.Attributes, otlptest.NewAttribute("payload", payload))
	a.ExportSpan(inprocess.NewSpan(1, "root", 1, 0))
	b.ExportSpan(large)
	b.ExportSpan(inprocess.NewSpan(2, "foreign", 1, 0))
	a.SubmitTrigger(1)
	cluster.WaitForTrace(1, "complete [large root] []")
	c.ExportSpan(inprocess.NewSpan(1, "late", 3, 1))
	cluster.WaitForTrace(1, "complete [large late root] []")
}

func TestNewLeaderResumesATriggerAndRechecksItForAReturningHost(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, 1)
	a, b := cluster.AddHost("a"), cluster.AddHost("b")
	a.ExportSpan(inprocess.NewSpan(1, "root", 1, 0))
	b.ExportSpan(inprocess.NewSpan(1, "lost", 2, 1))
	b.StopAgent()
	a.SubmitTrigger(1)
	cluster.StopNode(0)
	cluster.StartNode(0)
	cluster.WaitForTrace(1, "incomplete [root] [b unreachable]")
	b.DeleteBuffer()
	b.StartAgent()
	cluster.WaitForTrace(1, "incomplete [root] [b buffer_lost]")
}

func TestGapListsALostBufferOfAHostWithNoRegisteredService(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, 1)
	a, b := cluster.AddHost("a"), cluster.AddHost("b")
	a.ExportSpan(inprocess.NewSpan(1, "child", 2, 1))
	b.StopAgent()
	b.DeleteBuffer()
	b.StartAgent()
	a.SubmitTrigger(1)
	cluster.WaitForTrace(1, "incomplete [child] [a parent_not_found b buffer_lost]")
}

func TestRunningLeaderAppliesNewSettings(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, 1)
	a, call := cluster.AddHost("a"), inprocess.NewSpan(1, "call", 2, 1)
	call.Kind, call.Attributes = tracepb.Span_SPAN_KIND_CLIENT, append(call.Attributes, otlptest.NewAttribute("server.address", "api.partner.example"))
	cluster.SetSetting("external_destinations", `["*.partner.example"]`)
	cluster.SetSetting("edge_services", `["a"]`)
	cluster.SetSetting("trigger_limits", `{"muted": 0}`)
	testutil.WaitUntil(t, "the trigger name is muted", func() bool {
		return cluster.Nodes[0].SubmitTrigger(t.Context(), model.TriggerRequest{TraceID: otlptest.NewTraceID(1), Name: "muted"}) == model.OutcomeMuted
	})
	require.Equal(t, model.OutcomeInvalid, cluster.Nodes[0].SubmitTrigger(t.Context(), model.TriggerRequest{TraceID: model.TraceID{}, Name: "slow"}))
	a.ExportSpan(inprocess.NewSpan(1, "entry", 1, 9))
	a.ExportSpan(call)
	a.SubmitTrigger(1)
	cluster.WaitForTrace(1, "complete [call entry] []")
}

func TestHostThatDrainsAfterLosingItsBufferIsUnverified(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, 1)
	a, b := cluster.AddHost("a"), cluster.AddHost("b")
	a.ExportSpan(inprocess.NewSpan(1, "root", 1, 0))
	b.ExportSpan(inprocess.NewSpan(1, "lost", 2, 1))
	b.StopAgent()
	b.DeleteBuffer()
	b.StartAgent()
	b.DrainAgent()
	cluster.StopNode(0) // The next leader has the departure, and the host's acks only if a record was committed in time.
	cluster.StartNode(0)
	a.SubmitTrigger(1)
	cluster.WaitForTrace(1, "incomplete [root] [b unreachable]", "incomplete [root] [b buffer_lost b unreachable]")
}
