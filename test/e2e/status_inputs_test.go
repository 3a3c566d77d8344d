package e2e

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// In each case a span never reaches its agent, and no record refers to it.
func TestInputThatMayHaveLostSpansIsListed(t *testing.T) {
	runCasesConcurrently(t, map[string]func(*testing.T){
		"stock backlog after 12 s":              func(t *testing.T) { testStockBacklog(t, 12*time.Second) },
		"stock backlog after 24 s":              func(t *testing.T) { testStockBacklog(t, 24*time.Second) },
		"plug-in killed before its export":      testPluginKilledBeforeExport,
		"plug-in killed and its caller retries": testRefusedRetryOfKilledCallee,
		"library killed with a backlog":         testLibraryKilledWithBacklog,
		"SIGTERM with the library attached":     testTerminationWithLibraryAttached,
		"SIGTERM with a plug-in attached":       testTerminationWithPluginAttached,
	})
}

// repeatUntilTestEnds calls action at each interval.
func repeatUntilTestEnds(t *testing.T, interval time.Duration, action func()) {
	var repeater sync.WaitGroup
	t.Cleanup(repeater.Wait)
	repeater.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(interval) {
			action()
		}
	})
}

// startBusyStockService starts an SDK with its default queue, timeouts and retries, which ends 300 spans per second.
func startBusyStockService(t *testing.T, exportClient otlptrace.Client) oteltrace.Tracer {
	exporter, err := otlptrace.New(t.Context(), exportClient)
	require.NoError(t, err)
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter))
	t.Cleanup(func() { _ = provider.Shutdown(t.Context()) }) // It discards the queue.
	tracer := provider.Tracer("test")
	repeatUntilTestEnds(t, 100*time.Millisecond, func() {
		for range 30 {
			_, span := tracer.Start(t.Context(), "other request")
			span.End()
		}
	})
	return tracer
}

// The queue of an SDK stays full until its next retry. Retries have jitter, so each request visits several SDKs.
func testStockBacklog(t *testing.T, outage time.Duration) {
	const requestCount, requestInterval = 36, 500 * time.Millisecond
	fleet := startStockFleet(t)
	agent := fleet.Agents[1]
	var tracers []oteltrace.Tracer
	for range 6 {
		tracers = append(tracers,
			startBusyStockService(t, otlptracegrpc.NewClient(otlptracegrpc.WithEndpoint(agent.GRPCAddress), otlptracegrpc.WithInsecure())),
			startBusyStockService(t, otlptracehttp.NewClient(otlptracehttp.WithEndpointURL(agent.HTTPURL+"/v1/traces"))))
	}
	time.Sleep(time.Second)
	agent.Kill()
	time.Sleep(outage)
	require.NoError(t, agent.Start())
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), agent))

	var ids []client.TraceID
	for range requestCount {
		id := newTraceID()
		fleet.exportSpans(t, 0, id, newSpanOfKind(ptrace.SpanKindServer, 1, 0))
		inbound := oteltrace.ContextWithRemoteSpanContext(t.Context(), oteltrace.NewSpanContext(oteltrace.SpanContextConfig{
			TraceID: oteltrace.TraceID(id), SpanID: oteltrace.SpanID(newSpanID(1)), TraceFlags: oteltrace.FlagsSampled,
		}))
		for _, tracer := range tracers {
			_, span := tracer.Start(inbound, "receive")
			span.End()
		}
		triggerTrace(t, fleet.Agents[0], id, "slow")
		ids = append(ids, id)
		time.Sleep(requestInterval)
	}
	partialCount, unlistedCount := 0, 0
	for _, id := range ids {
		if trace := waitForTrace(t, fleet.Coordinators[0], id); getSpanCounts(trace)[agent.Name] < len(tracers) {
			if partialCount++; !slices.Contains(listMissingHosts(trace), agent.Name) {
				unlistedCount++
			}
		}
	}
	t.Logf("%d of %d traces lack a span of %s", partialCount, len(ids), agent.Name)
	require.Zero(t, unlistedCount, "traces that lack a span of %s and do not list it", agent.Name)
}

// pluginProcess exports as docs/formats/counted-visits.md describes. It is killed by exporting nothing more.
type pluginProcess struct {
	agent     *localcluster.Node
	startedAt time.Time
	sequence  int
}

func newPluginProcess(agent *localcluster.Node) *pluginProcess {
	return &pluginProcess{agent: agent, startedAt: time.Now().Add(-time.Hour)}
}

// exportRecords appends a marker with records and a watermark to traces, and sends them.
func (p *pluginProcess) exportRecords(ctx context.Context, traces ptrace.Traces, records string) error {
	p.sequence++
	marker := buildTraces(newTraceID(), "service-on-"+p.agent.Name, testSpan{id: 1, customize: func(span ptrace.Span) {
		span.Attributes().PutStr("retrace.records", fmt.Sprintf("H 1 %s %d\n%sW %d\n", newSpanID(1), p.sequence, records, time.Since(p.startedAt).Milliseconds()))
	}}).ResourceSpans()
	marker.At(0).ScopeSpans().At(0).Scope().SetName("retrace.visits")
	marker.MoveAndAppendTo(traces.ResourceSpans())
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.agent.HTTPURL+"/v1/traces", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return fmt.Errorf("export to %s: status %d", p.agent.Name, response.StatusCode)
	}
	return nil
}

// exportUnlinkedVisit makes the host a candidate of every trace.
func (p *pluginProcess) exportUnlinkedVisit(t *testing.T) {
	id := newTraceID()
	traces := buildTraces(id, "service-on-"+p.agent.Name, newSpanOfKind(ptrace.SpanKindServer, 2, 1))
	require.NoError(t, p.exportRecords(t.Context(), traces, fmt.Sprintf("E %s %s %s 2 1 0\n", id, newSpanID(2), newSpanID(1))))
}

// sendUnrecordedCall records a root on host 0 whose context leaves with no breadcrumb.
func sendUnrecordedCall(t *testing.T, caller *sdk.Provider) (client.TraceID, propagation.MapCarrier) {
	return sendContext(t, caller, propagation.TraceContext{}, oteltrace.SpanKindServer)
}

func testPluginKilledBeforeExport(t *testing.T) {
	fleet := startStatusFleet(t)
	caller := connectLibrary(t, fleet.Agents[0])
	newPluginProcess(fleet.Agents[1]).exportUnlinkedVisit(t)
	id, _ := sendUnrecordedCall(t, caller)
	requireListed(t, fleet.readFirstStatus(t, 0, id), "agent-1")
}

// The JDK's HttpClient repeats a request after a reset, within one span, which then has only the error of the last attempt.
func testRefusedRetryOfKilledCallee(t *testing.T) {
	fleet, id := startStatusFleet(t), newTraceID()
	callee, earlierID := newPluginProcess(fleet.Agents[1]), newTraceID()
	require.NoError(t, callee.exportRecords(t.Context(), buildTraces(earlierID, "callee", newSpanOfKind(ptrace.SpanKindServer, 1, 0)),
		fmt.Sprintf("E %s %s root 2 1 0\n", earlierID, newSpanID(1))))

	traces := buildTraces(id, "caller", newSpanOfKind(ptrace.SpanKindServer, 1, 0), newSpanOfKind(ptrace.SpanKindClient, 2, 1))
	scope := traces.ResourceSpans().At(0).ScopeSpans().At(0)
	scope.Scope().SetName("io.opentelemetry.java-http-client")
	call := scope.Spans().At(1)
	call.Status().SetCode(ptrace.StatusCodeError)
	call.Attributes().PutStr("http.request.method", http.MethodGet)
	call.Attributes().PutStr("error.type", "java.net.ConnectException")
	caller := newPluginProcess(fleet.Agents[0])
	require.NoError(t, caller.exportRecords(t.Context(), traces,
		fmt.Sprintf("S %[1]s %[2]s root 2\nC %[1]s %[3]s %[4]s 3\nE %[1]s %[2]s root 2 2 1\n", id, newSpanID(1), newSpanID(9), newSpanID(2))))
	caller.sendWatermarks(t)
	requireListed(t, fleet.readFirstStatus(t, 0, id), "agent-1")
}

// sendWatermarks keeps the process running and idle until the test ends.
func (p *pluginProcess) sendWatermarks(t *testing.T) {
	repeatUntilTestEnds(t, 150*time.Millisecond, func() {
		_ = p.exportRecords(t.Context(), ptrace.NewTraces(), "") // Tests stop agents.
	})
}

// libraryServiceVariable holds an agent's socket path, and makes the test binary call runLibraryService.
const libraryServiceVariable = "E2E_LIBRARY_SERVICE_SOCKET"

// runLibraryService reads lines "FILLER_BYTES TRACEPARENT". For each it writes the filler and a span, and prints a line.
func runLibraryService(socketPath string) {
	service := sdk.NewProvider(sdk.WithSocketPath(socketPath), sdk.WithServiceName("child process"))
	for service.WaitUntilConnected(context.Background()) == nil {
		var fillerBytes int
		var traceParent string
		if _, err := fmt.Scanln(&fillerBytes, &traceParent); err != nil {
			return
		}
		writeFiller(service, fillerBytes)
		ctx := service.Propagator().Extract(context.Background(), propagation.MapCarrier{"traceparent": traceParent})
		_, span := service.Tracer("test").Start(ctx, "receive", oteltrace.WithSpanKind(oteltrace.SpanKindServer))
		span.End()
		fmt.Println()
	}
}

func testLibraryKilledWithBacklog(t *testing.T) {
	fleet := startStatusFleet(t)
	caller, agent := connectLibrary(t, fleet.Agents[0]), fleet.Agents[1]
	service := exec.CommandContext(t.Context(), os.Args[0])
	service.Env = append(os.Environ(), libraryServiceVariable+"="+agent.SocketPath)
	input, err := service.StdinPipe()
	require.NoError(t, err)
	output, err := service.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, service.Start())
	t.Cleanup(func() { _ = service.Wait() })
	callService := func(fillerBytes int) client.TraceID {
		id, headers := sendUnrecordedCall(t, caller)
		_, err := fmt.Fprintln(input, fillerBytes, headers["traceparent"])
		require.NoError(t, err)
		require.True(t, bufio.NewScanner(output).Scan())
		return id
	}
	earlierID := callService(0)
	triggerTrace(t, fleet.Agents[0], earlierID, "slow")
	fleet.waitUntilComplete(t, earlierID, 1, 1)

	agent.Pause()
	id := callService(4 << 20) // More than the queue holds.
	require.NoError(t, service.Process.Kill())
	agent.Resume()
	requireListed(t, fleet.readFirstStatus(t, 0, id), "agent-1")
}

// terminateIdleAgent sends SIGTERM once the agent has had no span for the 15 s that a drain waits for.
func terminateIdleAgent(agent *localcluster.Node) {
	time.Sleep(16 * time.Second)
	agent.Terminate()
}

func testTerminationWithLibraryAttached(t *testing.T) {
	fleet, services := startMessagingFleet(t)
	agent := fleet.Agents[2]
	terminateIdleAgent(agent)
	time.Sleep(2 * time.Second)
	soonID, _ := publishMessage(t, services[0], services[1], services[2])
	if trace := fleet.readFirstStatus(t, 0, soonID); getSpanCounts(trace)[agent.Name] == 0 { // The agent may still be draining.
		requireListed(t, trace, agent.Name)
	}
	testutil.WaitUntil(t, "the agent exits", func() bool { return !agent.IsRunning() })
	laterID, _ := publishMessage(t, services[0], services[1], services[2])
	requireListed(t, fleet.readFirstStatus(t, 0, laterID), agent.Name)
	require.NoError(t, agent.Start())
	fleet.waitUntilComplete(t, soonID, 1, 1, 1)
	fleet.waitUntilOnlyOutageIsListed(t, laterID, 3, agent.Name)
}

func testTerminationWithPluginAttached(t *testing.T) {
	fleet := startStatusFleet(t)
	caller, callee := connectLibrary(t, fleet.Agents[0]), newPluginProcess(fleet.Agents[1])
	callee.exportUnlinkedVisit(t)
	callee.sendWatermarks(t)
	terminateIdleAgent(callee.agent)
	testutil.WaitUntil(t, "the agent exits", func() bool { return !callee.agent.IsRunning() })
	time.Sleep(2 * time.Second)
	id, _ := sendUnrecordedCall(t, caller)
	requireListed(t, fleet.readFirstStatus(t, 0, id), "agent-1")
}
