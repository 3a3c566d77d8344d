package sdk_test

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func TestLocalLinkMatchesOnlyAnUninjectedProducer(t *testing.T) {
	for _, isInjected := range []bool{false, true} {
		h := startHost(t, "host")
		ctx, producer := h.tracer.Start(t.Context(), "send", trace.WithSpanKind(trace.SpanKindProducer))
		if isInjected {
			h.injectContext(ctx)
		}
		h.recordSpan(t.Context(), trace.WithSpanKind(trace.SpanKindConsumer), trace.WithLinks(trace.LinkFromContext(ctx)))
		producer.End()
		call, starts := h.checkCalls(t, messageCall)[0], h.agent.WaitForVisits().FilterEvents(model.EventVisitStart)
		linkVisit := starts[slices.IndexFunc(starts, func(start model.Event) bool { return start.Visit.ParentSpanID == call.SpanID })].Visit
		require.NotZero(t, linkVisit.CallID, "a visit with no call ID matches any call of its parent span")
		require.Equal(t, !isInjected, linkVisit.CallID == call.ID)
	}
}

func TestTrackedCallKeepsItsIDUntilItIsFinished(t *testing.T) {
	h := startHost(t, "host")
	ctx, call := h.TrackCall(h.recordSpan(t.Context()), "ledger:80")
	carrier := h.injectContext(ctx)
	expected := maps.Clone(carrier)
	h.Propagator().Inject(ctx, carrier)
	require.Equal(t, expected, carrier)
	require.NotEqual(t, expected, h.injectContext(ctx), "another carrier is another request")
	call.Finish(nil)
	h.Propagator().Inject(ctx, carrier)
	require.NotEqual(t, expected, carrier)
	h.checkCalls(t, model.Call{}, messageCall, messageCall)
}

func TestExternalTrackedCallStaysExternalUntilItIsFinished(t *testing.T) {
	h := startHost(t, "host", sdk.WithExternalDestinations("partner"))
	ctx, call := h.TrackCall(h.recordSpan(t.Context()), "partner:443")
	carrier := h.injectContext(ctx)
	h.Propagator().Inject(ctx, carrier)
	require.Empty(t, carrier["tracestate"])
	require.NotEmpty(t, h.injectContext(ctx)["tracestate"], "another carrier is another request")
	call.Finish(nil)
	h.Propagator().Inject(ctx, carrier)
	externalCall := model.Call{Flags: model.CallNoCallee}
	h.checkCalls(t, externalCall, externalCall, messageCall, messageCall)
}

func TestCallBeforeTheFirstConnectionIsMatchedByID(t *testing.T) {
	agent, callee, carrier := queuetest.NewAgent(t, "caller"), startHost(t, "callee"), propagation.MapCarrier{}
	caller := host{Provider: sdk.NewProvider(sdk.WithSocketPath(agent.Options.SocketPath)), agent: agent}
	defer func() { require.NoError(t, caller.Shutdown(context.Background())) }()
	ctx, span := caller.Tracer("test").Start(t.Context(), "job")
	caller.Propagator().Inject(ctx, carrier)
	span.End()
	agent.Start().WaitForSpans(1)
	callee.recordSpan(callee.Propagator().Extract(t.Context(), carrier))
	call := caller.checkCalls(t, messageCall)[0]
	callee.checkVisits(t, model.Visit{CallID: call.ID, ParentSpanID: call.SpanID, Flags: model.VisitRemoteParent})
}

type failingTransport struct{}

func (failingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, io.ErrUnexpectedEOF
}

func TestFailedCallExpectsACalleeUnlessItIsInvalid(t *testing.T) {
	base := new(http.Transport)
	base.RegisterProtocol("socket", failingTransport{})
	for _, test := range []struct {
		method, url, header string
		expected            model.CallFlags
	}{
		{"GET", "socket://127.0.0.1:1", "", 0},
		{"GET", "unknown://127.0.0.1:1", "", model.CallNoCallee},
		{"GET", "http:///path", "", model.CallNoCallee},
		{"GET", "http://127.0.0.1:1", "\n", model.CallNoCallee},
		{"G T", "http://127.0.0.1:1", "", model.CallNoCallee},
	} {
		h := startHost(t, "host")
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, test.url, nil)
		require.NoError(t, err)
		request.Method, request.Header["Name"] = test.method, []string{test.header}
		_, err = retracehttp.NewTransport(h.Provider, base).RoundTrip(request) //nolint:bodyclose // There is no response.
		require.Error(t, err)
		h.checkCalls(t, model.Call{Flags: test.expected})
	}
}

func TestSecondLayerBelowATrackedCallKeepsItDirect(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	server := callee.serveHTTP(t, respondEmpty)
	base := otelhttp.NewTransport(server.Client().Transport, caller.getStockOptions()...)
	require.NoError(t, sendRequest(t.Context(), retracehttp.NewTransport(caller.Provider, base), server))
	checkMatchedCall(t, caller, callee, newDirectCall(callee))
}

type injectingTransport struct {
	http.RoundTripper
	propagator propagation.TextMapPropagator
}

func (t injectingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.propagator.Inject(request.Context(), propagation.HeaderCarrier(request.Header))
	return t.RoundTripper.RoundTrip(request)
}

func TestInjectionBelowStockOtelHTTPKeepsTheCall(t *testing.T) {
	isControl := testutil.StartKnownIssue(t)
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	server := callee.serveHTTP(t, respondEmpty)
	base := server.Client().Transport
	if !isControl {
		base = injectingTransport{base, caller.Propagator()}
	}
	require.NoError(t, sendRequest(t.Context(), otelhttp.NewTransport(base, caller.getStockOptions()...), server))
	require.Len(t, caller.agent.WaitForVisits().GetCalls(), 1, testutil.KnownIssue)
}

// repeatingTransport injects into two copies of a request and sends both, as a failover does.
type repeatingTransport struct {
	injectingTransport
	traceStates *[]string
}

func (t repeatingTransport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	for range 2 {
		attempt := request.Clone(request.Context())
		if response, err = t.injectingTransport.RoundTrip(attempt); err != nil {
			return nil, err
		}
		*t.traceStates = append(*t.traceStates, attempt.Header.Get("Tracestate"))
		_ = response.Body.Close()
	}
	return response, nil
}

func TestEachAttemptThatABaseTransportInjectsHasItsOwnCallID(t *testing.T) {
	caller, server := startHost(t, "caller"), startHost(t, "callee").serveHTTP(t, respondEmpty)
	var traceStates []string
	base := repeatingTransport{injectingTransport{server.Client().Transport, caller.Propagator()}, &traceStates}
	for _, transport := range []http.RoundTripper{otelhttp.NewTransport(base, caller.getStockOptions()...), retracehttp.NewTransport(caller.Provider, base)} {
		traceStates = nil
		require.NoError(t, sendRequest(t.Context(), transport, server))
		require.NotEqual(t, traceStates[0], traceStates[1], "%T", transport)
	}
}

func TestAttemptsExpectNoCalleeOnlyWithNoConnection(t *testing.T) {
	for hasConnection, expected := range map[bool]model.Call{false: {Flags: model.CallNoCallee}, true: {}} {
		h := startHost(t, "host")
		ctx, root := h.tracer.Start(t.Context(), "request", trace.WithSpanKind(trace.SpanKindClient))
		ctx, call := h.TrackCall(ctx, "ledger:80")
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://ledger", nil)
		require.NoError(t, err)
		otherRequest := request.Clone(ctx)
		h.Propagator().Inject(ctx, propagation.HeaderCarrier(request.Header))
		for _, attempt := range []*http.Request{request, request, otherRequest} {
			_, err = otelhttp.NewTransport(failingTransport{}, h.getStockOptions()...).RoundTrip(attempt) //nolint:bodyclose // There is no response.
			require.Error(t, err)
		}
		if hasConnection {
			call.RecordConnection(nil, nil)
		}
		call.FinishFailed()
		root.End()
		h.checkCalls(t, expected, expected, model.Call{})
	}
}

func TestAttemptInProgressExpectsACalleeAfterTheRequestFails(t *testing.T) {
	h := startHost(t, "host")
	ctx, root := h.tracer.Start(t.Context(), "request", trace.WithSpanKind(trace.SpanKindClient))
	ctx, call := h.TrackCall(ctx, "ledger:80")
	carrier, tracer := h.injectContext(ctx), h.Tracer(otelhttp.ScopeName)
	primaryCtx, primary := tracer.Start(ctx, "primary", trace.WithSpanKind(trace.SpanKindClient))
	h.Propagator().Inject(primaryCtx, maps.Clone(carrier))
	mirrorCtx, mirror := tracer.Start(ctx, "mirror", trace.WithSpanKind(trace.SpanKindClient))
	h.Propagator().Inject(mirrorCtx, maps.Clone(carrier))
	primary.End()
	call.FinishFailed()
	mirror.End()
	root.End()
	h.checkCalls(t, model.Call{Flags: model.CallNoCallee}, model.Call{})
}
