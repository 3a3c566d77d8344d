package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// findOpenTelemetryTool skips the test if the program is not installed, except in CI.
func findOpenTelemetryTool(t *testing.T, name string) string {
	return testutil.RequireProgram(t, name, "run .ci/install-otel-tools")
}

// startCollector runs a Collector whose OTLP exporter has default settings, in which compression is gzip, and returns its OTLP/gRPC address.
func startCollector(t *testing.T, binary, destination, compression string) string {
	ports, release, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(release)
	address, configPath := fmt.Sprint("127.0.0.1:", ports[0]), filepath.Join(t.TempDir(), "collector.yaml")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `
receivers: {otlp: {protocols: {grpc: {endpoint: %q}}}}
exporters: {otlp_grpc: {endpoint: %q, compression: %s, tls: {insecure: true}}}
service:
  telemetry: {metrics: {level: none}}
  pipelines: {traces: {receivers: [otlp], exporters: [otlp_grpc]}}
`, address, destination, compression), 0o600))
	collector := exec.CommandContext(t.Context(), binary, "--config", configPath)
	collector.Stderr = t.Output()
	require.NoError(t, collector.Start())
	t.Cleanup(func() { _ = collector.Wait() }) // The end of the test's context kills it.
	testutil.WaitForSuccess(t, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return address
}

func TestTelemetrygenAndCollector(t *testing.T) {
	t.Parallel()
	const traceCount, spansPerTrace = 5, 3
	telemetrygen, collector := findOpenTelemetryTool(t, "telemetrygen"), findOpenTelemetryTool(t, "otelcol")
	rulesPath := filepath.Join(t.TempDir(), "rules.yaml")
	writeRules(t, rulesPath, "{name: all, trace_id_ratio: 1}")
	cluster := startCluster(t, localcluster.Options{AgentFlags: []string{"--rules", rulesPath}})
	agent, coordinator := cluster.Agents[0], cluster.Coordinators[0]
	routes := map[string][]string{
		"grpc":      {"--otlp-endpoint", agent.GRPCAddress},
		"http":      {"--otlp-endpoint", agent.HTTPURL[len("http://"):], "--otlp-http"},
		"collector": {"--otlp-endpoint", startCollector(t, collector, agent.GRPCAddress, "gzip")},
		"zstd":      {"--otlp-endpoint", startCollector(t, collector, agent.GRPCAddress, "zstd")},
	}
	for service, route := range routes {
		arguments := []string{"traces", "--otlp-insecure", "--service", service, "--rate", "0",
			"--traces", fmt.Sprint(traceCount), "--child-spans", fmt.Sprint(spansPerTrace - 1)}
		if output, err := exec.CommandContext(newWaitContext(t), telemetrygen, append(arguments, route...)...).CombinedOutput(); err != nil {
			t.Fatalf("telemetrygen: %v: %s", err, output)
		}
	}
	for service := range routes {
		var page client.Page
		testutil.WaitForSuccess(t, func() (err error) {
			page, err = coordinator.Client.ListTraces(t.Context(), client.Query{Service: service, Status: client.StatusComplete})
			if err == nil && len(page.Traces) != traceCount {
				err = fmt.Errorf("%s: expected %d complete traces, actual %d", service, traceCount, len(page.Traces))
			}
			return err
		})
		for _, summary := range page.Traces {
			if actual := decodeSpans(t, waitForTrace(t, coordinator, summary.TraceID)).SpanCount(); actual != spansPerTrace {
				t.Errorf("%s: expected %d spans, actual %d", service, spansPerTrace, actual)
			}
		}
	}
}
