package sdk_test

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/sdk"
)

// trackedRequest is a request that a wrapped client has injected and passed to its base transport.
type trackedRequest struct {
	host
	ctx     context.Context
	span    trace.Span
	call    *sdk.Call
	headers propagation.MapCarrier
}

func startTrackedRequest(t *testing.T) trackedRequest {
	r := trackedRequest{host: startHost(t, "caller")}
	r.ctx, r.span = r.tracer.Start(t.Context(), "request", trace.WithSpanKind(trace.SpanKindClient))
	r.ctx, r.call = r.TrackCall(r.ctx, "ledger:80")
	r.headers = r.injectContext(r.ctx)
	return r
}

func (r trackedRequest) injectAttempt(ctx context.Context) propagation.MapCarrier {
	attempt := maps.Clone(r.headers)
	r.Propagator().Inject(ctx, attempt)
	return attempt
}

func TestEachReinjectedAttemptThatMayBeSentExpectsItsOwnCallee(t *testing.T) {
	sent, unsent := model.Call{}, model.Call{Flags: model.CallNoCallee}
	// The steps are: i injects an attempt, c reports a connection, r finishes with a response, f finishes with a failure.
	for name, test := range map[string]struct {
		steps    string
		expected []model.Call
	}{
		"hedged request":                {"iiccr", []model.Call{sent, sent}},
		"no report of connections":      {"iiir", []model.Call{sent, sent, sent}},
		"first connection refused":      {"iicr", []model.Call{unsent, sent}},
		"refusal and then a retry":      {"iicicr", []model.Call{unsent, sent, sent}},
		"every connection refused":      {"iiif", []model.Call{unsent, unsent, unsent}},
		"failure after a connection":    {"iicf", []model.Call{unsent, sent}},
		"connection after the response": {"iicrc", []model.Call{unsent, sent, sent}},
	} {
		t.Run(name, func(t *testing.T) {
			r, traceStates := startTrackedRequest(t), map[string]bool{}
			for _, step := range test.steps {
				switch step {
				case 'i':
					traceState := r.injectAttempt(r.ctx).Get("tracestate")
					require.NotContains(t, traceStates, traceState)
					traceStates[traceState] = true
				case 'c':
					r.call.RecordConnection(nil, nil)
				case 'r':
					r.call.Finish(nil)
				case 'f':
					r.call.FinishFailed()
				}
			}
			r.span.End()
			r.checkCalls(t, test.expected...)
		})
	}
}

func TestResponseSelectsTheReinjectedAttemptThatWasSent(t *testing.T) {
	r, callee := startTrackedRequest(t), startHost(t, "callee")
	first := r.injectAttempt(r.ctx)
	r.injectAttempt(r.ctx)
	r.call.RecordConnection(nil, nil)
	header, finish := callee.ReceiveCall(first, "127.0.0.1:40000")
	finish()
	r.call.Finish([]string{header})
	r.span.End()
	calls := r.checkCalls(t, model.Call{Callee: callee.GetHost()}, model.Call{Flags: model.CallNoCallee})
	callee.checkVisits(t, model.Visit{CallID: calls[0].ID, Caller: r.GetHost()})
}

func TestChildSpanDoesNotReuseTheIDOfASentRequest(t *testing.T) {
	r := startTrackedRequest(t)
	r.call.RecordConnection(nil, nil)
	ctx, child := r.tracer.Start(r.ctx, "failover", trace.WithSpanKind(trace.SpanKindClient))
	r.injectAttempt(ctx)
	child.End()
	r.call.Finish(nil)
	r.span.End()
	r.checkCalls(t, model.Call{}, model.Call{})
}

func TestEachConnectionOfACustomTransportExpectsItsOwnCallee(t *testing.T) {
	for name, test := range map[string]struct{ injectionCount, connectionCount, expectedCallCount, expectedMarkerCount int }{
		"one connection":              {1, 1, 1, 0},
		"same headers twice":          {1, 2, 1, 2},
		"an injection for each":       {2, 2, 2, 0},
		"two injections and three":    {2, 3, 3, 0},
		"more than there are markers": {1, model.MaxRequestMarkerCount + 1, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := startTrackedRequest(t)
			for index := range test.connectionCount {
				if index > 0 && index < test.injectionCount {
					r.injectAttempt(r.ctx)
				}
				r.call.RecordConnection(nil, nil)
			}
			r.call.Finish(nil)
			r.span.End()
			calls := r.agent.WaitForVisits().GetCalls()
			require.Len(t, calls, test.expectedCallCount+test.expectedMarkerCount)
			require.Len(t, slices.DeleteFunc(calls, model.Call.IsRequestMarker), test.expectedCallCount)
		})
	}
}
