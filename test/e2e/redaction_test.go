package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const secretRedactionSettings = `{"export_wait": "0s", "redaction": {"patterns": ["sk_live_[a-z]+"]}}`

func getSavedSettingsPath(agent *localcluster.Node) string {
	return filepath.Join(agent.DataDirectory, "cluster-settings.json")
}

// restartWithoutSettings returns once the agent listens, which needs no coordinator.
func restartWithoutSettings(t *testing.T, agent *localcluster.Node) {
	t.Helper()
	agent.Kill()
	require.NoError(t, os.RemoveAll(getSavedSettingsPath(agent)))
	require.NoError(t, agent.Start())
	testutil.WaitForSuccess(t, func() error {
		response, err := http.Get(agent.HTTPURL + "/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
}

func requireRedactedSpanCount(t *testing.T, coordinator *localcluster.Node, id client.TraceID, expectedCount int) {
	t.Helper()
	testutil.WaitForSuccess(t, func() error {
		spans := string(waitForTrace(t, coordinator, id).ResourceSpans)
		require.NotContains(t, spans, "sk_live_")
		if count := strings.Count(spans, "[REDACTED]"); count != expectedCount {
			return fmt.Errorf("expected %d redacted spans, actual %d", expectedCount, count)
		}
		return nil
	})
}

func TestNewAgentDoesNotTrustTheCachedSettingsOfACoordinator(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1, HostNames: localcluster.GetHostNames(1)})
	stale, others, agent := cluster.Coordinators[0], cluster.Coordinators[1:], cluster.Agents[0]
	agent.Kill()
	stale.Kill()
	testutil.WaitForSuccess(t, func() error {
		_, err := others[0].Client.UpdateSettings(t.Context(), []byte(secretRedactionSettings))
		return err
	})
	for _, node := range others {
		node.Kill()
	}
	require.NoError(t, stale.Start())
	restartWithoutSettings(t, agent)
	hasStatusField := func(field string) bool {
		_, body := sendRequest(t, http.MethodGet, agent.HTTPURL+"/api/v1/status", nil)
		return strings.Contains(string(body), field)
	}
	testutil.WaitUntil(t, "the agent has the shard map", func() bool { return hasStatusField(`"shard_count":1`) })
	id, answered := sendFailedSpan(t, agent, "sk_live_abc"), make(chan error, 1)
	go func() { answered <- agent.Client.Trigger(t.Context(), id, "manual") }()
	testutil.WaitUntil(t, "the agent has the trigger", func() bool { return len(answered) > 0 || hasStatusField(`"pending_trigger_count":1`) })
	require.NoFileExists(t, getSavedSettingsPath(agent))

	for _, node := range others {
		require.NoError(t, node.Start())
	}
	t.Logf("result of the first attempt, which may time out: %v", <-answered)
	testutil.WaitForSuccess(t, func() error { return agent.Client.Trigger(t.Context(), id, "manual") })
	requireRedactedSpanCount(t, stale, id, 1)
}

func TestLateSpanWaitsForTheClusterRedaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, Shards: 1, HostNames: localcluster.GetHostNames(1)})
	coordinator, agent := cluster.Coordinators[0], cluster.Agents[0]
	_, err := coordinator.Client.UpdateSettings(t.Context(), []byte(secretRedactionSettings))
	require.NoError(t, err)
	waitForSettingsRevision(t, coordinator, 1)
	id := sendFailedSpan(t, agent, "sk_live_first")
	triggerTrace(t, agent, id, "manual")
	requireRedactedSpanCount(t, coordinator, id, 1)
	testutil.WaitUntil(t, "the pin is released", func() bool {
		_, body := sendRequest(t, http.MethodGet, agent.HTTPURL+"/api/v1/status", nil)
		return strings.Contains(string(body), `"pin_count":0`)
	})

	coordinator.Pause()
	restartWithoutSettings(t, agent)
	sendTraces(t, agent, buildTraces(id, "shop", testSpan{name: "sk_live_late", id: 2, parentID: 1}))
	coordinator.Resume()
	requireRedactedSpanCount(t, coordinator, id, 2)
}
