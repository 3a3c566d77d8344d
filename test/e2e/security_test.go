package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/testutil"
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

type auditLine struct {
	Endpoint, Name, Object string
	Status                 int
}

func readAuditLines(t *testing.T, node *localcluster.Node) (lines []auditLine) {
	content, err := os.ReadFile(node.LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(content), "secret")
	for text := range bytes.Lines(content) {
		var line struct {
			auditLine
			Msg, Client string
		}
		if json.Unmarshal(text, &line) == nil && line.Msg == "audit" && line.Object != "init" {
			require.Contains(t, line.Client, "127.0.0.1:")
			lines = append(lines, line.auditLine)
		}
	}
	return lines
}

func TestTokensAreAuditedAndRotateWithoutARestart(t *testing.T) {
	t.Parallel()
	credentials := t.TempDir()
	checkOutput(t, "admin credentials "+credentials)
	writeTokens := func(name, content string) {
		require.NoError(t, os.WriteFile(filepath.Join(credentials, "coordinator", name), []byte(content), 0o600))
	}
	writeTokens("read.token", "\uFEFFthe-secret-of-grafana name=grafana\r\n####################\r\n")
	writeTokens("metrics.token", "the-secret-of-prometheus")
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, CredentialsDirectory: credentials, CoordinatorFlags: []string{"--log-format=json", "--log-level=error"}})
	coordinator, id := cluster.Coordinators[0], submitTrace(t, cluster, buildTraces(newTraceID(), "web", testSpan{name: "secret", id: 1})).String()
	getStatus := func(path, token string) int {
		status, _ := sendRequest(t, http.MethodGet, coordinator.APIURL+path, nil, "Authorization", "Bearer "+token)
		return status
	}
	const readEndpoint = "GET /api/v1/traces/{trace_id}"
	require.Equal(t, http.StatusOK, getStatus("/metrics", "the-secret-of-prometheus"))
	for _, token := range []string{"the-secret-of-grafana", "the-secret-of-prometheus", "####################"} {
		getStatus("/api/v1/traces/"+id, token)
	}
	getStatus("/api/v1/traces?service=web&operation=secret", "the-secret-of-grafana")
	expected := []auditLine{
		{readEndpoint, "grafana", id, 200}, {readEndpoint, "metrics.token:1", id, 403}, {readEndpoint, "", id, 401},
		{"GET /api/v1/traces", "grafana", "operation=omitted&service=web", 200},
	}
	testutil.WaitUntil(t, "every request is logged", func() bool { return len(readAuditLines(t, coordinator)) >= len(expected) })
	require.ElementsMatch(t, expected, readAuditLines(t, coordinator))

	writeTokens("read.token", "the-next-secret-of-grafana")
	testutil.WaitUntil(t, "the new token works", func() bool { return getStatus("/api/v1/status", "the-next-secret-of-grafana") == http.StatusOK })
	require.Equal(t, http.StatusUnauthorized, getStatus("/api/v1/status", "the-secret-of-grafana"))
	writeTokens("read.token", "short")
	testutil.WaitUntil(t, "the bad file is reported", func() bool {
		require.Equal(t, http.StatusOK, getStatus("/api/v1/status", "the-next-secret-of-grafana"))
		return strings.Contains(coordinator.ReadLogTail(), "has a token of 5 bytes")
	})
}
