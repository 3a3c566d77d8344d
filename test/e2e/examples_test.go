package e2e

import (
	"bufio"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
)

// startExample runs an example service on agent until the test ends, and returns its URL.
func startExample(t *testing.T, binary string, agent *localcluster.Node, nextURL string) string {
	command := exec.CommandContext(t.Context(), binary, "--listen=127.0.0.1:0", "--next="+nextURL)
	command.Env = append(os.Environ(), "RETRACE_SOCKET="+agent.SocketPath, "OTEL_SERVICE_NAME=service-on-"+agent.Host)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSpace(strings.TrimPrefix(line, "listening on"))
}

// collectFailedPayment sends a request that the services trigger, and returns its trace.
func collectFailedPayment(t *testing.T, cluster *localcluster.Cluster, url string) *client.Trace {
	status, body := sendRequest(t, http.MethodGet, url+"/fail", nil)
	id, err := model.ParseTraceID(strings.TrimSpace(string(body)))
	if status != http.StatusBadGateway || err != nil {
		t.Fatalf("expected status 502 and a trace ID, actual %d and %q", status, body)
	}
	return waitForTrace(t, cluster.Coordinators[0], id)
}

func getSpanCounts(trace *client.Trace) map[string]int {
	spanCounts := map[string]int{}
	for _, host := range trace.Hosts {
		spanCounts[host.Host] = host.SpanCount
	}
	return spanCounts
}

// requireCompleteOnHosts checks that a trace is complete, with this evidence and these span counts per host.
func requireCompleteOnHosts(t *testing.T, trace *client.Trace, expectedEvidence string, expectedSpanCounts map[string]int) {
	t.Helper()
	actualSpanCounts := getSpanCounts(trace)
	if trace.Status != client.StatusComplete || trace.Evidence != expectedEvidence || !maps.Equal(expectedSpanCounts, actualSpanCounts) {
		t.Fatalf("expected a complete trace with %s evidence and spans %v; actual %s, %s, %v and missing hosts %+v",
			expectedEvidence, expectedSpanCounts, trace.Status, trace.Evidence, actualSpanCounts, trace.Missing)
	}
}

func TestGoExample(t *testing.T) {
	t.Parallel()
	example := filepath.Join(t.TempDir(), "example")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", example, "../../examples/go").CombinedOutput()
	require.NoError(t, err, "%s", output)
	cluster := startCluster(t, localcluster.Options{})
	url := startExample(t, example, cluster.Agents[0], startExample(t, example, cluster.Agents[1], ""))
	requireCompleteOnHosts(t, collectFailedPayment(t, cluster, url), "exact", map[string]int{"agent-0": 3, "agent-1": 2})
}
