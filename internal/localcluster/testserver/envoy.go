package testserver

import (
	"fmt"
	"net"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

const envoyConfigFormat = `
layered_runtime:
  layers: [{name: static, static_layer: {tracing.opentelemetry.flush_interval_ms: 200}}]
static_resources:
  listeners:
    - address: {socket_address: {address: 127.0.0.1, port_value: %s}}
      filter_chains:
        - filters:
            - name: http
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: proxy
                route_config:
                  virtual_hosts: [{name: all, domains: ["*"], routes: [{match: {prefix: /}, route: {cluster: upstream, timeout: 0s}}]}]
                http_filters: [{name: router, typed_config: {"@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router}}]
                tracing:
                  provider:
                    name: envoy.tracers.opentelemetry
                    typed_config:
                      "@type": type.googleapis.com/envoy.config.trace.v3.OpenTelemetryConfig
                      service_name: envoy
                      http_service: {http_uri: {uri: "%s/v1/traces", cluster: collector, timeout: 60s}}
  clusters: [%s, %s]
`

const envoyClusterFormat = `{name: %[1]s, connect_timeout: 60s, load_assignment: {cluster_name: %[1]s,
    endpoints: [{lb_endpoints: [{endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: %[2]s}}}}]}]}}`

// StartEnvoy runs a proxy for upstreamURL whose OpenTelemetry tracer exports to collectorURL. Both are HTTP URLs on 127.0.0.1.
// It returns the proxy's URL once that listens.
func StartEnvoy(t testing.TB, upstreamURL, collectorURL string) string {
	t.Helper()
	formatCluster := func(name, rawURL string) string {
		parsed, err := url.Parse(rawURL)
		require.NoError(t, err)
		require.Equal(t, "127.0.0.1", parsed.Hostname())
		return fmt.Sprintf(envoyClusterFormat, name, parsed.Port())
	}
	port := reservePorts(t, 1)[0]
	config := fmt.Sprintf(envoyConfigFormat, port, collectorURL, formatCluster("upstream", upstreamURL), formatCluster("collector", collectorURL))
	startProcess(t, "envoy", "", "TZ=UTC", "--config-yaml", config, "--concurrency", "1", "--disable-hot-restart")
	testutil.WaitForSuccess(t, func() error {
		connection, err := net.Dial("tcp", "127.0.0.1:"+port)
		if err == nil {
			err = connection.Close()
		}
		return err
	})
	return "http://127.0.0.1:" + port
}
