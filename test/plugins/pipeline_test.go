package plugins

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExistingPipelineKeepsItsSamplingAndHeaders(t *testing.T) {
	runForEachTransport(t, loaders, checkExistingPipeline)
}

func checkExistingPipeline(t *testing.T, l loader) {
	agent, backend := l.startAgent(t), startMockAgent(t)
	driver := l.startDriver(t, agent, "OTEL_EXPORTER_OTLP_ENDPOINT="+backend.URL,
		"OTEL_TRACES_SAMPLER=parentbased_always_off", "OTEL_PROPAGATORS=tracecontext,baggage,b3")
	driver.waitForToken(t, agent)
	for _, request := range []struct{ name, inboundFlag, suffix, outboundFlag string }{
		{"sampled", "1", "", "1"},
		{"unsampled", "0", "", "0"},
		{"unsampled by release 0.1.0", "1", ":u", "0"},
	} {
		inbound := buildInboundHeaders("retrace=" + inboundBreadcrumb + request.suffix + ",vendor=1")
		inbound["traceparent"] = strings.TrimSuffix(inbound["traceparent"], "1") + request.inboundFlag
		spanID := driver.runCommand(t, command{Op: "start", Span: request.name, Kind: kindClient, Headers: inbound,
			Attributes: map[string]string{"route": "/pay"}})["span_id"]
		outbound := driver.runCommand(t, command{Op: "inject", Span: request.name})
		require.Equal(t, "accepted", driver.runCommand(t, command{Op: "trigger", Span: request.name, Name: "slow"})["code"])
		driver.runCommand(t, command{Op: "end", Span: request.name})
		require.Equal(t, inboundTraceID+"-"+spanID+"-"+request.outboundFlag, outbound["b3"])
		require.Equal(t, "00-"+inboundTraceID+"-"+spanID+"-0"+request.outboundFlag, outbound["traceparent"])
		require.Regexp(t, "^retrace=2:"+spanID+":[0-9a-f:]+,vendor=1$", outbound["tracestate"])
		actual := agent.takeRecords(t, 3)
		require.Len(t, actual.spans, 1)
		require.Equal(t, "/pay", actual.spans[0].Attributes().AsRaw()["route"], request.name)
		require.Contains(t, actual.records[0], inboundBreadcrumb)
	}
	driver.waitForExit(t)
	actual := backend.takeRecords(t, 0)
	require.Empty(t, actual.headers)
	require.Len(t, actual.uncountedSpans, 1)
	require.Equal(t, "sampled", actual.uncountedSpans[0].Name())
	require.Equal(t, "vendor=1", actual.uncountedSpans[0].TraceState().AsRaw())
}

// A proxy that knows only B3 replaces the parent in those headers and forwards traceparent unchanged.
func TestServicePropagatorsSelectTheParent(t *testing.T) {
	const proxySpanID = "b7ad6b7169203331"
	runForEachLoader(t, func(t *testing.T, l loader) {
		for _, names := range []string{"b3multi", "tracecontext,b3multi"} {
			agent := startMockAgent(t)
			driver := l.startDriver(t, agent, "OTEL_PROPAGATORS="+names)
			driver.waitForToken(t, agent)
			inbound := buildInboundHeaders("retrace=" + inboundBreadcrumb)
			for name, value := range map[string]string{"X-B3-TraceId": inboundTraceID, "X-B3-SpanId": proxySpanID, "X-B3-Sampled": "1"} {
				inbound[name], inbound[strings.ToLower(name)] = value, value
			}
			driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindClient, Headers: inbound})
			outbound := driver.runCommand(t, command{Op: "inject", Span: "a"})
			driver.runCommand(t, command{Op: "end", Span: "a"})
			actual := agent.takeRecords(t, 3)
			require.Equal(t, proxySpanID, actual.spans[0].ParentSpanID().String(), names)
			require.Contains(t, actual.records[0], proxySpanID+" 3 "+inboundBreadcrumb, names)
			require.Equal(t, names != "b3multi", outbound["traceparent"] != "", names)
			require.Contains(t, outbound["tracestate"], "retrace=", names)
		}
	})
}

func TestCollectorOnTheAgentPortGetsOnlyTheStockExport(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		for _, replacesAgent := range []bool{false, true} {
			peer := startMockAgent(t)
			peer.isCollector.Store(!replacesAgent)
			driver := l.startDriver(t, peer, "OTEL_TRACES_SAMPLER=parentbased_always_off")
			if replacesAgent {
				driver.waitForToken(t, peer)
				peer.replaceWithCollector()
			}
			driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})
			require.Contains(t, driver.runCommand(t, command{Op: "trigger", Span: "a", Name: "slow"})["message"], "not a Retrace agent")
			driver.runCommand(t, command{Op: "serve", Count: 5})
			driver.runCommand(t, command{Op: "serve", Count: 1, Headers: buildInboundHeaders("")})
			driver.waitForExit(t)
			actual := peer.takeRecords(t, 0)
			require.Empty(t, actual.records)
			require.Empty(t, actual.spans)
			require.Len(t, actual.uncountedSpans, 3)
			_, triggers := peer.getBodies()
			require.Empty(t, triggers)
		}
	})
}
