package sdk_test

import (
	"bufio"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func countRequestMarkers(calls []model.Call) map[[8]byte]int {
	counts := map[[8]byte]int{}
	for _, call := range calls {
		if call.IsRequestMarker() {
			counts[call.SpanID]++
		}
	}
	return counts
}

// sendRandomAttempts sends one request through a base transport that repeats it, and returns the breadcrumbs that the server received.
func sendRandomAttempts(t *testing.T, h host, random *rand.Rand) (received []breadcrumb.Exact) {
	headers := make(chan string, 8)
	server := startHTTPServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { headers <- request.Header.Get("Tracestate") }))
	defer server.Close()
	base := baseTransportFunc(func(request *http.Request) (response *http.Response, err error) {
		for range 1 + random.IntN(4) {
			transport := server.Client().Transport
			switch request = request.Clone(request.Context()); random.IntN(4) {
			case 0:
				h.Propagator().Inject(request.Context(), propagation.HeaderCarrier(request.Header))
			case 1:
				transport = otelhttp.NewTransport(transport, h.getStockOptions()...)
			}
			response, err = transport.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			exact, _ := breadcrumb.NewKey(queuetest.ClusterID).Parse(breadcrumb.FindValue([]byte(<-headers)))
			received = append(received, exact)
		}
		return response, nil
	})
	transports := []http.RoundTripper{retracehttp.NewTransport(h.Provider, base), otelhttp.NewTransport(base, h.getStockOptions()...)}
	require.NoError(t, sendRequest(t.Context(), transports[random.IntN(2)], server))
	return received
}

// The oracle is what the server received. A request is covered if its call ID is unique, or its span has a marker for each request.
func TestEachRequestOfARandomBaseTransportExpectsItsOwnCallee(t *testing.T) {
	h := startHost(t, "caller")
	for seed := range uint64(100) {
		received := sendRandomAttempts(t, h, rand.New(rand.NewPCG(seed, 0)))
		idCounts, spanCounts := map[model.CallID]int{}, map[[8]byte]int{}
		for _, request := range received {
			idCounts[request.CallID]++
			spanCounts[request.ParentSpanID]++
		}
		calls := h.agent.WaitForVisits().GetCalls()
		markerCounts := countRequestMarkers(calls)
		for _, request := range received {
			isExpected := slices.ContainsFunc(calls, func(call model.Call) bool { return call.ID == request.CallID && call.Flags&model.CallNoCallee == 0 })
			require.True(t, isExpected, "seed %d", seed)
			if len(idCounts) == len(received) {
				require.Zero(t, markerCounts[request.ParentSpanID], "seed %d", seed)
			} else if idCounts[request.CallID] > 1 {
				require.Equal(t, spanCounts[request.ParentSpanID], markerCounts[request.ParentSpanID], "seed %d", seed)
			}
			require.LessOrEqual(t, markerCounts[request.ParentSpanID], spanCounts[request.ParentSpanID], "seed %d", seed)
		}
	}
}

// startOtelHTTPRequest returns an injected request whose Write reports its headers to the hooks of its span.
func startOtelHTTPRequest(t *testing.T, h host) (*http.Request, trace.Span) {
	ctx, span := h.Tracer(otelhttp.ScopeName).Start(t.Context(), "GET", trace.WithSpanKind(trace.SpanKindClient))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://ledger", nil)
	require.NoError(t, err)
	h.Propagator().Inject(ctx, propagation.HeaderCarrier(request.Header))
	return request, span
}

// writeRequest calls the hooks of request as a transport does that sends it.
func writeRequest(t *testing.T, request *http.Request) {
	connection, _ := net.Pipe()
	httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{Conn: connection})
	require.NoError(t, request.Write(bufio.NewWriter(io.Discard)))
}

func TestLoggedRequestGetsMarkersOnlyForItsConnections(t *testing.T) {
	h, server := startHost(t, "caller"), startHTTPServer(t, http.NotFoundHandler())
	logRequest := func(request *http.Request) {
		_, err := httputil.DumpRequestOut(request, true)
		require.NoError(t, err)
		require.NoError(t, request.Write(io.Discard))
	}
	for attemptCount, expectedMarkerCount := range map[int]int{1: 0, 2: 2, 3: 3} {
		var spanID [8]byte
		base := baseTransportFunc(func(request *http.Request) (response *http.Response, err error) {
			spanID = trace.SpanContextFromContext(request.Context()).SpanID()
			for range attemptCount {
				logRequest(request)
				response, err = server.Client().Transport.RoundTrip(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				logRequest(request)
			}
			return response, nil
		})
		for _, transport := range []http.RoundTripper{retracehttp.NewTransport(h.Provider, base), otelhttp.NewTransport(base, h.getStockOptions()...)} {
			require.NoError(t, sendRequest(t.Context(), transport, server))
			require.Equal(t, expectedMarkerCount, countRequestMarkers(h.agent.WaitForVisits().GetCalls())[spanID], "attemptCount %d", attemptCount)
		}
	}
}

func TestRequestThatIsRepeatedAfterItsVisitGetsMarkers(t *testing.T) {
	h := startHost(t, "caller")
	request, span := startOtelHTTPRequest(t, h)
	writeRequest(t, request)
	span.End()
	writeRequest(t, request)
	require.Equal(t, map[[8]byte]int{span.SpanContext().SpanID(): 2}, countRequestMarkers(h.agent.WaitForVisits().GetCalls()))
}

func TestRequestsAboveTheMarkerLimitLeaveAnUnmatchedCall(t *testing.T) {
	h := startHost(t, "caller")
	request, span := startOtelHTTPRequest(t, h)
	for range model.MaxRequestMarkerCount + 2 {
		writeRequest(t, request)
	}
	span.End()
	calls := h.agent.WaitForVisits().GetCalls()
	require.Len(t, calls, model.MaxRequestMarkerCount+2)
	require.Equal(t, map[[8]byte]int{span.SpanContext().SpanID(): model.MaxRequestMarkerCount}, countRequestMarkers(calls))
}

func TestChildSpanDoesNotMatchTheCallOfAWrittenRequest(t *testing.T) {
	h := startHost(t, "caller")
	request, span := startOtelHTTPRequest(t, h)
	writeRequest(t, request)
	ctx, child := h.tracer.Start(request.Context(), "failover", trace.WithSpanKind(trace.SpanKindClient))
	h.Propagator().Inject(ctx, propagation.HeaderCarrier(request.Header))
	child.End()
	span.End()
	h.checkVisits(t, model.Visit{Flags: model.VisitRoot})
}
