package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestNewAgentWaitsForTheRedactionThatOnlyLostDisksHad(t *testing.T) {
	t.Parallel()
	const redaction = `{"redaction": {"patterns": ["sk_live_[a-z]+"]}}`
	cluster := startCluster(t, localcluster.Options{Shards: 1, HostNames: localcluster.GetHostNames(1)})
	survivor, agent := cluster.Coordinators[0], cluster.Agents[0]
	setRedaction := func() error {
		_, err := survivor.Client.UpdateSettings(t.Context(), []byte(redaction))
		return err
	}
	agent.Kill()
	_, restartFromCopy := copyFirstDisk(t, cluster.Coordinators)
	testutil.WaitForSuccess(t, setRedaction)
	restartFromCopy()
	requireAdminSuccess(t, survivor, "force-recovery", "--accept-data-loss")

	restartWithoutSettings(t, agent)
	id := sendFailedSpan(t, agent, "sk_live_abc")
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	require.Error(t, localcluster.WaitUntilReady(ctx, agent), "the agent is ready with the recovered redaction")

	testutil.WaitForSuccess(t, setRedaction)
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), agent))
	testutil.WaitForSuccess(t, func() error { return agent.Client.Trigger(t.Context(), id, "manual") })
	spans := string(waitForTrace(t, survivor, id).ResourceSpans)
	require.NotContains(t, spans, "sk_live_abc")
	require.Contains(t, spans, "[REDACTED]")
}
