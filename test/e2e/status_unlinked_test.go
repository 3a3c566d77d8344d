package e2e

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/propagation"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func TestVisitWithNoCallRecordIsCollected(t *testing.T) {
	runCasesConcurrently(t, map[string]func(*testing.T){
		"callback of a third party":               testThirdPartyCallback,
		"forwarded headers":                       testForwardedHeaders,
		"stock propagator":                        testStockPropagator,
		"second subscriber":                       testSecondSubscriber,
		"root read after a restart":               func(t *testing.T) { testRootReadLate(t, (*localcluster.Node).Kill) },
		"root read after a pause":                 func(t *testing.T) { testRootReadLate(t, (*localcluster.Node).Pause) },
		"root read by an agent with a new buffer": testRootReadIntoNewBuffer,
		"plug-in whose export lags":               testLaggingPlugin,
	})
}

func (f statusFleet) startLibraryServer(t *testing.T, hostIndex int, handler http.Handler) *url.URL {
	return startHTTPService(t, retracehttp.NewHandler(connectLibrary(t, f.Agents[hostIndex]), handler, "serve"))
}

func testThirdPartyCallback(t *testing.T) {
	fleet := startStatusFleet(t)
	partner := startHTTPService(t, httputil.NewSingleHostReverseProxy(fleet.startLibraryServer(t, 1, http.NotFoundHandler())))
	caller := connectLibrary(t, fleet.Agents[0], sdk.WithExternalDestinations(partner.Host))
	id := sendTracedRequest(t, caller, retracehttp.NewTransport(caller, &http.Transport{}), partner)
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, id), 2, 1))
}

func testForwardedHeaders(t *testing.T) {
	fleet := startStatusFleet(t)
	forwarder := httputil.NewSingleHostReverseProxy(fleet.startLibraryServer(t, 2, http.NotFoundHandler()))
	forwarder.ModifyResponse = func(response *http.Response) error {
		response.Header.Del(sdk.CalleeHeader) // The caller then sees a direct call.
		return nil
	}
	caller := connectLibrary(t, fleet.Agents[0])
	id := sendTracedRequest(t, caller, retracehttp.NewTransport(caller, &http.Transport{}), fleet.startLibraryServer(t, 1, forwarder))
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, id), 2, 1, 1))
}

// sendContext records a root span of this kind, and returns the headers that propagator injects under it.
func sendContext(t *testing.T, provider *sdk.Provider, propagator propagation.TextMapPropagator, kind oteltrace.SpanKind) (client.TraceID, propagation.MapCarrier) {
	ctx, span := provider.Tracer("test").Start(t.Context(), "send", oteltrace.WithSpanKind(kind))
	defer span.End()
	headers := propagation.MapCarrier{}
	propagator.Inject(ctx, headers)
	return client.TraceID(span.SpanContext().TraceID()), headers
}

func (f statusFleet) receiveContext(t *testing.T, hostIndex int, headers propagation.MapCarrier, kind oteltrace.SpanKind) {
	provider := f.connectService(t, hostIndex)
	_, span := provider.Tracer("test").Start(provider.Propagator().Extract(t.Context(), maps.Clone(headers)), "receive", oteltrace.WithSpanKind(kind))
	span.End()
}

func testStockPropagator(t *testing.T) {
	fleet := startStatusFleet(t)
	id, headers := sendContext(t, connectLibrary(t, fleet.Agents[0]), propagation.TraceContext{}, oteltrace.SpanKindServer)
	fleet.receiveContext(t, 1, headers, oteltrace.SpanKindServer)
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, id), 1, 1))
}

func testSecondSubscriber(t *testing.T) {
	fleet := startStatusFleet(t)
	producer := connectLibrary(t, fleet.Agents[0])
	id, headers := sendContext(t, producer, producer.Propagator(), oteltrace.SpanKindProducer)
	fleet.receiveContext(t, 1, headers, oteltrace.SpanKindConsumer)
	first := fleet.readFirstStatus(t, 0, id)
	require.NoError(t, checkComplete(first, 1, 1))
	time.Sleep(12 * time.Second)
	require.Greater(t, first.WatchedUntil, time.Now())
	fleet.receiveContext(t, 2, headers, oteltrace.SpanKindConsumer)
	fleet.waitUntilComplete(t, id, 1, 1, 1)
}

func testLaggingPlugin(t *testing.T) {
	fleet, encoder := startStatusFleet(t), counted.NewEncoder(nil)
	exportVisit := func(id client.TraceID, parentID []byte) {
		span := otlptest.NewSpan(0, "serve")
		span.TraceId, span.ParentSpanId = id[:], parentID
		encoder.AddEvent(&model.Event{
			TraceID: id, Kind: model.EventVisitEnd, VisitID: 1, SpanCount: 1,
			Visit: model.Visit{ParentSpanID: [8]byte(parentID), Flags: model.VisitRemoteParent},
		})
		request := encoder.AppendMarker(otlptest.NewRequest("callee", otlptest.Marshal(span)))
		status, _ := sendRequest(t, http.MethodPost, fleet.Agents[1].HTTPURL+"/v1/traces", request, "Content-Type", "application/x-protobuf")
		require.Equal(t, http.StatusOK, status)
	}
	id, headers := sendContext(t, connectLibrary(t, fleet.Agents[0]), propagation.TraceContext{}, oteltrace.SpanKindServer)
	parentID := oteltrace.SpanContextFromContext(propagation.TraceContext{}.Extract(t.Context(), headers)).SpanID()
	encoder.AddWatermark(time.Hour)
	exportVisit(newTraceID(), parentID[:])
	// A process that is silent for 5 s counts as killed, so this one repeats its watermark, which does not advance.
	ctx, stopWatermarks := context.WithCancel(t.Context())
	defer stopWatermarks()
	var sender sync.WaitGroup
	sender.Go(func() {
		for wait.Sleep(ctx, 250*time.Millisecond) {
			encoder.AddWatermark(time.Hour)
			if response, err := http.Post(fleet.Agents[1].HTTPURL+"/v1/traces", "application/x-protobuf", bytes.NewReader(encoder.AppendMarker(nil))); err == nil {
				response.Body.Close()
			}
		}
	})
	triggerTrace(t, fleet.Agents[0], id, "slow")
	time.Sleep(time.Second) // Longer than the export wait of a plug-in.
	if trace, err := fleet.Coordinators[0].Client.GetTrace(t.Context(), id); err == nil {
		require.Equal(t, client.StatusCollecting, trace.Status)
	}
	stopWatermarks()
	sender.Wait()
	exportVisit(id, parentID[:])
	require.NoError(t, checkComplete(waitForTrace(t, fleet.Coordinators[0], id), 1, 1))
}

// The period starts when the service wrote the root, and not when the agent read it from the queue.
func testRootReadLate(t *testing.T, stopAgent func(*localcluster.Node)) {
	fleet := startStatusFleet(t)
	agent, caller := fleet.Agents[0], fleet.connectService(t, 0)
	stopAgent(agent)
	for range 8 { // The root then waits in the library's backlog, which outlives the agent's files.
		_, span := caller.Tracer("test").Start(t.Context(), strings.Repeat("x", 1<<18))
		span.End()
	}
	id, headers := sendContext(t, caller, propagation.TraceContext{}, oteltrace.SpanKindServer)
	fleet.receiveContext(t, 1, headers, oteltrace.SpanKindServer)
	for range 2 {
		fleet.overwriteSummaries(t, 1)
		time.Sleep(5 * time.Second)
	}
	if agent.Resume(); !agent.IsRunning() {
		require.NoError(t, agent.Start())
	}
	require.NoError(t, caller.WaitUntilConnected(newWaitContext(t)))
	fleet.overwriteOldestSpans(t, 0) // The summary that remains has no timestamp.
	trace := fleet.readFirstStatus(t, 0, id)
	require.Contains(t, listMissingHosts(trace), "agent-1")
}

func testRootReadIntoNewBuffer(t *testing.T) {
	testRootReadLate(t, func(agent *localcluster.Node) {
		agent.Kill()
		require.NoError(t, os.RemoveAll(agent.BufferDirectory))
	})
}
