package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func putSettings(t *testing.T, coordinator *localcluster.Node, document string, expectedRevision uint64) {
	t.Helper()
	status, body := sendRequest(t, http.MethodPut, coordinator.APIURL+"/api/v1/settings", []byte(document))
	require.Equal(t, http.StatusOK, status, string(body))
	waitForSettingsRevision(t, coordinator, expectedRevision)
}

func waitForRuleDrops(t *testing.T, coordinator *localcluster.Node, expected model.RuleDrops) (status model.ClusterStatus) {
	t.Helper()
	testutil.WaitForSuccess(t, func() (err error) {
		if status, err = coordinator.Client.GetStatus(t.Context()); err == nil && status.Hosts[0].RuleDrops != expected {
			return fmt.Errorf("rule drops are %+v, expected %+v", status.Hosts[0].RuleDrops, expected)
		}
		return err
	})
	return status
}

func TestTriggerLimits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 24})
	admin, agent := cluster.Coordinators[0], cluster.Agents[0]
	putSettings(t, admin, `export_wait: 0s
trigger_limits: {noisy: mute, capped: 10, once: 0.001}
rules: [{name: requested, trigger_attribute: true}, {name: failed, error: true, max_per_second: 0.001}]`, 1)
	requestTrigger := func(name string) client.TraceID {
		id := newTraceID()
		sendTraces(t, agent, buildTraces(id, "shop", testSpan{name: "pay", id: 1, customize: func(span ptrace.Span) {
			span.Attributes().PutStr("retrace.trigger", name)
		}}))
		return id
	}

	for range 30 { // More than one for each shard, and within the burst.
		triggerTrace(t, agent, newTraceID(), "capped")
	}
	triggerTrace(t, agent, newTraceID(), "once")
	for range 30 { // Each node refuses the name once it has the report, or has admitted one itself.
		_ = agent.Client.Trigger(t.Context(), newTraceID(), "once")
	}
	for _, node := range []*localcluster.Node{agent, admin} {
		require.ErrorContains(t, node.Client.Trigger(t.Context(), newTraceID(), "noisy"), "mutes its name")
		require.ErrorContains(t, node.Client.Trigger(t.Context(), newTraceID(), "once"), "above its rate")
	}
	mutedID, limitedID := requestTrigger("noisy"), requestTrigger("once")
	status := waitForRuleDrops(t, admin, model.RuleDrops{Muted: 1, Limited: 1})
	require.Equal(t, model.HealthOK, status.Health, "%+v", status.Problems)

	putSettings(t, admin, "trigger_limits: {}", 2)
	requireTriggerName(t, cluster, requestTrigger("noisy"), "noisy", "pay")
	sendFailedSpan(t, agent, "pay")
	sendFailedSpan(t, agent, "pay")
	status = waitForRuleDrops(t, admin, model.RuleDrops{Muted: 1, Limited: 1, RateLimited: 1, RecentRule: "failed"})
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0].Cause, `rule "failed"`)
	requireNotTriggered(t, cluster, mutedID)
	requireNotTriggered(t, cluster, limitedID)
}
