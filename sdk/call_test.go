package sdk_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func TestEachInjectionIntoOneCarrierIsACall(t *testing.T) {
	h, carrier := startHost(t, "host"), propagation.HeaderCarrier{}
	ctx, span := h.tracer.Start(t.Context(), "notify", trace.WithSpanKind(trace.SpanKindClient))
	h.Propagator().Inject(ctx, carrier)
	h.Propagator().Inject(ctx, carrier)
	span.End()
	h.checkCalls(t, model.Call{}, model.Call{})
}

func TestInjectedRequestThatIsSentTwiceMakesTwoCalls(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	server := callee.serveHTTP(t, respondEmpty)
	request, err := http.NewRequestWithContext(caller.recordSpan(t.Context()), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	caller.Propagator().Inject(request.Context(), propagation.HeaderCarrier(request.Header))
	for range 2 {
		response, err := retracehttp.NewTransport(caller.Provider, server.Client().Transport).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	calls := caller.checkCalls(t, messageCall, newDirectCall(callee), newDirectCall(callee))
	callee.checkVisits(t, model.Visit{CallID: calls[1].ID, Caller: caller.GetHost()}, model.Visit{CallID: calls[2].ID, Caller: caller.GetHost()})
	require.True(t, slices.ContainsFunc(caller.agent.WaitForVisits().Events, func(event model.Event) bool { return event.Visit.CallID == calls[0].ID }))
}

func TestExternalDestinationGetsNoEarlierBreadcrumb(t *testing.T) {
	h := startHost(t, "host", sdk.WithExternalDestinations("partner"))
	for _, carrier := range []propagation.TextMapCarrier{propagation.HeaderCarrier{}, propagation.MapCarrier{}} {
		ctx := h.recordSpan(t.Context())
		h.Propagator().Inject(ctx, carrier)
		require.NotEmpty(t, carrier.Get("tracestate"))
		ctx, call := h.TrackCall(ctx, "partner:443")
		h.Propagator().Inject(ctx, carrier)
		call.Finish(nil)
		require.Empty(t, carrier.Get("tracestate"))
	}
}

func TestOnlyTheAddressOfAClientSpanMakesItsCallExternal(t *testing.T) {
	h := startHost(t, "host", sdk.WithExternalDestinations("bank.example"))
	for _, kind := range []trace.SpanKind{trace.SpanKindClient, trace.SpanKindInternal, trace.SpanKindServer} {
		ctx, span := h.tracer.Start(t.Context(), "pay", trace.WithSpanKind(kind), trace.WithAttributes(attribute.String("server.address", "bank.example")))
		h.injectContext(ctx)
		span.End()
	}
	h.checkCalls(t, model.Call{Flags: model.CallNoCallee}, messageCall, messageCall)
}

func TestConsumerInTheSameProcessIsTheCallee(t *testing.T) {
	for _, isLinked := range []bool{false, true} {
		h, consumerKind := startHost(t, "host"), trace.WithSpanKind(trace.SpanKindConsumer)
		ctx := h.recordSpan(t.Context(), trace.WithSpanKind(trace.SpanKindProducer))
		consumer := model.Visit{Flags: model.VisitContinuation | model.VisitMessage}
		if isLinked {
			h.recordSpan(t.Context(), consumerKind, trace.WithLinks(trace.LinkFromContext(ctx)))
			consumer.Flags = model.VisitRoot | model.VisitMessage
		} else {
			h.recordSpan(ctx, consumerKind)
		}
		call := h.checkCalls(t, messageCall)[0]
		h.checkVisits(t, model.Visit{Flags: model.VisitRoot}, consumer,
			model.Visit{CallID: call.ID, ParentSpanID: call.SpanID, Flags: model.VisitRemoteParent | model.VisitMessage})
	}
}

func TestExpiredContextExpectsNoCallee(t *testing.T) {
	caller, server := startHost(t, "caller"), startHTTPServer(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, base := range []http.RoundTripper{nil, struct{ http.RoundTripper }{server.Client().Transport}} {
		require.ErrorIs(t, sendRequest(ctx, retracehttp.NewTransport(caller.Provider, base), server), context.Canceled)
	}
	caller.checkCalls(t, model.Call{Flags: model.CallNoCallee}, model.Call{Flags: model.CallNoCallee})
}

func TestCachedResponseNamesNoCallee(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	var cachedHeader string
	for range 2 {
		ctx, call := caller.TrackCall(caller.recordSpan(t.Context()), "cache:80")
		if request := caller.injectContext(ctx); cachedHeader == "" {
			cachedHeader, _ = callee.ReceiveCall(request, "127.0.0.1:40000")
		}
		call.Finish([]string{cachedHeader})
	}
	caller.checkCalls(t, model.Call{Callee: callee.GetHost()}, model.Call{})
}

func TestHeaderOfEarlierLibraryProvesDirectCall(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	require.NoError(t, caller.callHTTP(t.Context(), callee.serveHTTP(t, func(writer http.ResponseWriter, _ *http.Request) {
		fields := strings.Split(writer.Header().Get(sdk.CalleeHeader), ":")
		writer.Header().Set(sdk.CalleeHeader, strings.Join(fields[:3], ":"))
	})))
	checkMatchedCall(t, caller, callee, newDirectCall(callee))
}
