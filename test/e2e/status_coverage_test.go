package e2e

import (
	"flag"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/otel/propagation"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/sdk"
)

var waitsForLateWindow = flag.Bool("late-window", false, "also run the tests that last longer than the late window of 10 minutes")

// In each case a host has a span of the trace that no record refers to, and cannot deliver it.
func TestHostWithoutCoverageIsListed(t *testing.T) {
	runCasesConcurrently(t, map[string]func(*testing.T){
		"repeated trigger with stock SDKs":        testRepeatedTriggerWithStockSDKs,
		"repeated trigger with the library":       testRepeatedTriggerWithLibrary,
		"trigger after the late window":           testTriggerLongAfterHostDied,
		"forwarded breadcrumb and a paused agent": testForwardedCarrierWithPausedAgent,
		"agent down at the first stock call":      testAgentDownAtFirstStockCall,
	})
}

// requireListed expects an incomplete trace that lists host.
func requireListed(t *testing.T, trace *client.Trace, host string) {
	t.Helper()
	require.Contains(t, listMissingHosts(trace), host, "the trace is %s with spans %v and missing %+v", trace.Status, getSpanCounts(trace), trace.Missing)
	require.Equal(t, client.StatusIncomplete, trace.Status)
}

// testSecondTriggerVerifiesAgain completes the trace id, and then calls consumeMessage while host 2 is unreachable.
func (f statusFleet) testSecondTriggerVerifiesAgain(t *testing.T, id client.TraceID, rootHostSpanCount int, consumeMessage func()) {
	require.NoError(t, checkComplete(f.readFirstStatus(t, 0, id), rootHostSpanCount, 1))
	healPartition, err := f.Partition(f.Agents[2])
	require.NoError(t, err)
	consumeMessage()
	requireListed(t, f.readFirstStatus(t, 0, id), "agent-2")
	healPartition()
	f.waitUntilComplete(t, id, rootHostSpanCount, 1, 1)
}

func testRepeatedTriggerWithStockSDKs(t *testing.T) {
	fleet := startStockFleet(t)
	id := fleet.exportProducer(t)
	fleet.exportSpans(t, 1, id, newSpanOfKind(ptrace.SpanKindConsumer, 3, 2))
	fleet.testSecondTriggerVerifiesAgain(t, id, 2, func() { fleet.exportSpans(t, 2, id, newSpanOfKind(ptrace.SpanKindConsumer, 4, 2)) })
}

// receiveInService records a span under the context in headers, which the propagator may modify.
func receiveInService(t *testing.T, service *sdk.Provider, headers propagation.MapCarrier, kind oteltrace.SpanKind) {
	_, span := service.Tracer("test").Start(service.Propagator().Extract(t.Context(), headers), "receive", oteltrace.WithSpanKind(kind))
	span.End()
}

// publishMessage records a producer span, and a consumer span in each of consumers.
func publishMessage(t *testing.T, producer *sdk.Provider, consumers ...*sdk.Provider) (client.TraceID, propagation.MapCarrier) {
	id, headers := sendContext(t, producer, producer.Propagator(), oteltrace.SpanKindProducer)
	for _, consumer := range consumers {
		receiveInService(t, consumer, maps.Clone(headers), oteltrace.SpanKindConsumer)
	}
	return id, headers
}

// startMessagingFleet returns a producer on host 0 and consumers on hosts 1 and 2, which the coordinator knows as such.
func startMessagingFleet(t *testing.T) (statusFleet, []*sdk.Provider) {
	fleet := startStatusFleet(t)
	services := connectServices(t, fleet.Cluster).providers
	id, _ := publishMessage(t, services[0], services[1], services[2])
	triggerTrace(t, fleet.Agents[0], id, "slow")
	fleet.waitUntilComplete(t, id, 1, 1, 1)
	return fleet, services
}

func testRepeatedTriggerWithLibrary(t *testing.T) {
	fleet, services := startMessagingFleet(t)
	id, headers := publishMessage(t, services[0], services[1])
	fleet.testSecondTriggerVerifiesAgain(t, id, 1, func() { receiveInService(t, services[2], headers, oteltrace.SpanKindConsumer) })
}

// The seeded simulation in internal/coordinator/collect covers this case on a simulated clock.
func testTriggerLongAfterHostDied(t *testing.T) {
	if !*waitsForLateWindow {
		t.Skip("requires -late-window and -timeout 15m")
	}
	fleet := startStockFleet(t, "--host-expiry=10s")
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, fleet.exportRequest(t)), 2, 1))
	earlyID, lateID := fleet.exportRequest(t), fleet.exportRequest(t)
	for _, id := range []client.TraceID{earlyID, lateID} {
		fleet.exportSpans(t, 2, id, newSpanOfKind(ptrace.SpanKindServer, 4, 2))
	}
	fleet.Agents[2].Kill()
	time.Sleep(time.Minute)
	requireListed(t, fleet.readFirstStatus(t, 0, earlyID), "agent-2")
	time.Sleep(model.LateWindow)
	for _, id := range []client.TraceID{lateID, earlyID} {
		trace := fleet.readFirstStatus(t, 0, id)
		require.Equal(t, client.StatusIncomplete, trace.Status, "spans %v", getSpanCounts(trace))
		require.NotEmpty(t, trace.Missing)
	}
}

// The service on host 1 passes its inbound carrier, which is not an HTTP header, to the service on host 2.
func testForwardedCarrierWithPausedAgent(t *testing.T) {
	fleet := startStatusFleet(t)
	services := connectServices(t, fleet.Cluster).providers
	forwardRequest := func() client.TraceID {
		id, headers := sendContext(t, services[0], services[0].Propagator(), oteltrace.SpanKindClient)
		receiveInService(t, services[1], headers, oteltrace.SpanKindServer)
		receiveInService(t, services[2], headers, oteltrace.SpanKindServer)
		return id
	}
	earlierID := forwardRequest()
	triggerTrace(t, fleet.Agents[0], earlierID, "slow")
	fleet.waitUntilComplete(t, earlierID, 1, 1, 1)

	fleet.Agents[2].Pause()
	id := forwardRequest()
	requireListed(t, fleet.readFirstStatus(t, 0, id), "agent-2")
	fleet.Agents[2].Resume()
	fleet.waitUntilOnlyOutageIsListed(t, id, 3, "agent-2")
}

// The export of the callee fails, so its host has never had a service.
func testAgentDownAtFirstStockCall(t *testing.T) {
	fleet := startStatusFleet(t)
	fleet.Agents[1].Kill()
	triggeredDuringOutage, triggeredAfterOutage := fleet.exportCaller(t), fleet.exportCaller(t)
	triggerTrace(t, fleet.Agents[0], triggeredDuringOutage, "slow")
	time.Sleep(10 * time.Second)
	require.NoError(t, fleet.Agents[1].Start())
	waitForAgentStatus(t, fleet.Agents[1], `"host":"agent-1"`)
	for _, trace := range []*client.Trace{fleet.readFirstStatus(t, 0, triggeredAfterOutage), waitForTrace(t, fleet.Coordinators[0], triggeredDuringOutage)} {
		requireListed(t, trace, "agent-1")
		require.NotContains(t, listMissingHosts(trace), "agent-2")
	}
}

func TestRunningStreamIsNoConfirmedLoss(t *testing.T) {
	runCasesConcurrently(t, map[string]func(*testing.T){"library": testLibraryStream, "stock SDK": testStockStream})
}

// testStream triggers a trace whose stream outlasts the wait for its status.
func (f statusFleet) testStream(t *testing.T, id client.TraceID, endStream func(), spanCounts ...int) {
	trace := f.readFirstStatus(t, 0, id)
	require.Equal(t, client.StatusIncomplete, trace.Status)
	require.False(t, trace.HasConfirmedLoss(), "%+v", trace.Missing)
	endStream()
	f.waitUntilComplete(t, id, spanCounts...)
}

func testLibraryStream(t *testing.T) {
	fleet := startStatusFleet(t)
	services := connectServices(t, fleet.Cluster).providers
	id, headers := sendContext(t, services[0], services[0].Propagator(), oteltrace.SpanKindClient)
	tracer := services[1].Tracer("test")
	ctx, stream := tracer.Start(services[1].Propagator().Extract(t.Context(), headers), "stream", oteltrace.WithSpanKind(oteltrace.SpanKindServer))
	_, message := tracer.Start(ctx, "message")
	message.End()
	fleet.testStream(t, id, func() { stream.End() }, 1, 2)
}

func testStockStream(t *testing.T) {
	const flagsOfLocalParent = 0x101 // Sampled, and the parent is known not to be remote.
	fleet := startStockFleet(t)
	id := fleet.exportCaller(t)
	fleet.exportSpans(t, 1, id, testSpan{name: "message", id: 4, parentID: 3, customize: func(span ptrace.Span) { span.SetFlags(flagsOfLocalParent) }})
	fleet.testStream(t, id, func() { fleet.exportSpans(t, 1, id, newSpanOfKind(ptrace.SpanKindServer, 3, 2)) }, 2, 2)
}
