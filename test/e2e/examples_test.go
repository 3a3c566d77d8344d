package e2e

import (
	"bufio"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func runBuildCommand(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%q: %v: %s", arguments, err, output)
	}
}

// buildGoExample returns the command line of the example.
func buildGoExample(t *testing.T) []string {
	binary := filepath.Join(t.TempDir(), "example")
	runBuildCommand(t, "../../examples/go", "go", "build", "-o", binary)
	return []string{binary}
}

// installNodeExample returns the command line of the example.
func installNodeExample(t *testing.T) []string {
	testutil.RequireProgram(t, "npm", "install Node.js")
	runBuildCommand(t, "../../examples/node", "npm", "ci", "--no-audit", "--no-fund", "--no-update-notifier", "--ignore-scripts")
	return []string{"node", "../../examples/node/service.js"}
}

// startExample runs an example service on agent until the test ends, and returns its URL.
func startExample(t *testing.T, commandLine []string, agent *localcluster.Node, nextURL string) string {
	command := exec.CommandContext(t.Context(), commandLine[0], slices.Concat(commandLine[1:], []string{"--listen=127.0.0.1:0", "--next=" + nextURL})...)
	command.Env = append(os.Environ(), "RETRACE_SOCKET="+agent.SocketPath, "RETRACE_HOST="+agent.Host, "OTEL_SERVICE_NAME=service-on-"+agent.Host,
		"OTEL_EXPORTER_OTLP_ENDPOINT="+agent.HTTPURL, "OTEL_BSP_SCHEDULE_DELAY=100", "OTEL_NODE_RESOURCE_DETECTORS=env,host,os,process")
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
	example, cluster := buildGoExample(t), startCluster(t, localcluster.Options{})
	url := startExample(t, example, cluster.Agents[0], startExample(t, example, cluster.Agents[1], ""))
	requireCompleteOnHosts(t, collectFailedPayment(t, cluster, url), "exact", map[string]int{"agent-0": 3, "agent-1": 2})
}

func TestNodeExample(t *testing.T) {
	t.Parallel()
	nodeExample, goExample := installNodeExample(t), buildGoExample(t)
	cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(3)})
	lastURL := startExample(t, nodeExample, cluster.Agents[2], "")

	t.Run("breadcrumb names the caller", func(t *testing.T) {
		t.Parallel()
		trace := collectFailedPayment(t, cluster, startExample(t, nodeExample, cluster.Agents[0], lastURL))
		requireCompleteOnHosts(t, trace, "inferred", map[string]int{"agent-0": 2, "agent-2": 1})
		if !slices.ContainsFunc(listSpans(decodeSpans(t, trace)), func(span ptrace.Span) bool { return span.TraceState().AsRaw() == "retrace=agent-0" }) {
			t.Fatalf("no span has the breadcrumb: %s", trace.ResourceSpans)
		}
	})
	t.Run("calls to and from the Go library", func(t *testing.T) {
		t.Parallel()
		url := startExample(t, nodeExample, cluster.Agents[0], startExample(t, goExample, cluster.Agents[1], lastURL))
		requireCompleteOnHosts(t, collectFailedPayment(t, cluster, url), "inferred", map[string]int{"agent-0": 2, "agent-1": 3, "agent-2": 1})
	})
}
