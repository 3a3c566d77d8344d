package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

func TestDeleteListsATraceWhoseOperationIsRedacted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{
		Coordinators: 1, Shards: 1, HostNames: localcluster.GetHostNames(1), AgentFlags: []string{`--redact-pattern=\w+@example\.com`},
	})
	coordinator := cluster.Coordinators[0]
	storeTrace := func(operation string) string {
		id := submitTrace(t, cluster, buildTraces(newTraceID(), "shop", testSpan{name: operation, id: 1}))
		waitForTrace(t, coordinator, id)
		return id.String()
	}
	redactedID, otherID := storeTrace("GET /users/alice@example.com"), storeTrace("GET /orders")
	deleteOperation := func(operation string, flags ...string) (string, error) {
		return runRetrace(t, append([]string{"delete", "--url", coordinator.APIURL, "--service=shop", "--operation", operation}, flags...)...)
	}

	output, err := deleteOperation("GET /users/alice@example.com")
	require.ErrorContains(t, err, "1 traces may match")
	require.Contains(t, output, redactedID)
	require.NotContains(t, output, otherID)

	output, err = deleteOperation("GET /orders", "--max-duration=1ns", "--dry-run")
	require.NoError(t, err, "a trace that another filter excludes is no possible match")
	require.NotContains(t, output, otherID)

	output, err = deleteOperation("GET /users/[REDACTED]")
	require.NoError(t, err)
	require.Contains(t, output, "Deleted traces: 1")
}
