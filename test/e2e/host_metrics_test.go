package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestHostGaugeCountsExpiredHostUntilItIsDecommissioned(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, CoordinatorFlags: []string{"--host-expiry=5s"}})
	apiURL := cluster.Coordinators[0].APIURL
	fetchText := func(path string) string {
		_, body := sendRequest(t, http.MethodGet, apiURL+path, nil)
		return string(body)
	}
	cluster.Agents[1].Kill()
	testutil.WaitUntil(t, "the host has expired", func() bool { return strings.Contains(fetchText("/api/v1/status"), "host_expired") })
	require.Contains(t, fetchText("/metrics"), "\nretrace_coordinator_hosts 2\n")
	checkOutput(t, "admin decommission agent-1 --url "+apiURL)
	testutil.WaitUntil(t, "the gauge omits the host", func() bool { return strings.Contains(fetchText("/metrics"), "\nretrace_coordinator_hosts 1\n") })
}
