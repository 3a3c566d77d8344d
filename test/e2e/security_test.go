package e2e

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/transport"
)

func TestClusterWithMutualTLSAndTokens(t *testing.T) {
	t.Parallel()
	credentials := t.TempDir()
	checkOutput(t, "admin credentials "+credentials, "--credentials-dir")
	checkFailure(t, "admin credentials "+credentials, "file exists")
	cluster, id := startCluster(t, localcluster.Options{CredentialsDirectory: credentials}), newTraceID()
	coordinator := cluster.Coordinators[0]
	withToken := " --url " + coordinator.APIURL + " --token-file " + credentials

	sendTraces(t, cluster.Agents[0], buildTraces(id, "web", testSpan{name: "root", id: 1}))
	sendTraces(t, cluster.Agents[1], buildTraces(id, "ledger", testSpan{name: "child", id: 2, parentID: 1}))
	checkOutput(t, "trigger "+id.String()+withToken+"/agent/trigger.token", "accepted")
	requireTrace(t, waitForTrace(t, coordinator, id), client.StatusComplete, "root", "child")

	checkOutput(t, "get "+id.String()+withToken+"/coordinator/read.token", "ledger")
	checkFailure(t, "get "+id.String()+withToken+"/agent/trigger.token", "HTTP 403")
	checkFailure(t, "trigger "+id.String()+withToken+"/coordinator/read.token", "HTTP 403")
	checkFailure(t, "admin decommission agent-1"+withToken+"/coordinator/read.token", "HTTP 403")
	for _, path := range []string{
		"/api/v1/traces", "/api/v1/traces/" + id.String(), "/api/v1/status", "/api/v1/services", "/api/traces", "/metrics", "/debug/pprof/heap",
		"/jaeger/api/traces/" + id.String(), "/jaeger/api/services", "/tempo/api/v2/traces/" + id.String(),
	} {
		anonymous, _ := sendRequest(t, http.MethodGet, coordinator.APIURL+path, nil)
		authorized, _ := sendRequest(t, http.MethodGet, coordinator.APIURL+path, nil, "Authorization", "Bearer "+cluster.AdminToken)
		if anonymous != http.StatusUnauthorized || authorized != http.StatusOK {
			t.Errorf("%s gave %d without a token and %d with one, expected 401 and 200", path, anonymous, authorized)
		}
	}
	checkAgentCertificateIsRestricted(t, credentials, coordinator)
}

func checkAgentCertificateIsRestricted(t *testing.T, credentials string, coordinator *localcluster.Node) {
	network, err := transport.New(transport.Config{CredentialsDirectory: filepath.Join(credentials, "agent")}, transport.RoleAgent)
	require.NoError(t, err)
	defer network.Close()
	response, err := network.Client().Get("http://" + coordinator.ClusterAddress + "/")
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Errorf("an agent certificate got status %d from the cluster listener, expected 403", response.StatusCode)
	}
}
