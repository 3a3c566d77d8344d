package testserver

import (
	"fmt"
	"testing"
)

const jaegerConfigFormat = `
service:
  extensions: [jaeger_storage, jaeger_query]
  pipelines:
    traces: {receivers: [otlp], exporters: [jaeger_storage_exporter]}
  telemetry:
    metrics: {level: none}
extensions:
  jaeger_storage:
    backends:
      main: {memory: {max_traces: 10000}}
  jaeger_query:
    storage: {traces: main}
    http: {endpoint: "127.0.0.1:%s"}
    grpc: {endpoint: "127.0.0.1:%s"}
receivers:
  otlp:
    protocols:
      http: {endpoint: "127.0.0.1:%s"}
      grpc: {endpoint: "127.0.0.1:%s"}
exporters:
  jaeger_storage_exporter: {trace_storage: main}
`

// Jaeger holds the URLs of a Jaeger server.
type Jaeger struct{ QueryURL, OTLPHTTPURL, OTLPGRPCURL string }

// StartJaeger runs Jaeger with storage in memory. It returns before the server listens.
func StartJaeger(t testing.TB) Jaeger {
	t.Helper()
	ports := reservePorts(t, 4)
	config := fmt.Sprintf(jaegerConfigFormat, ports[0], ports[1], ports[2], ports[3])
	startProcess(t, "jaeger", config, "OTEL_TRACES_SAMPLER=always_off", "--config=config")
	return Jaeger{"http://127.0.0.1:" + ports[0], "http://127.0.0.1:" + ports[2], "grpc://127.0.0.1:" + ports[3]}
}
