package sdk

import (
	"context"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/breadcrumb"
)

// propagator extracts as propagation.TraceContext does: the tracer reads the breadcrumb from the remote tracestate.
type propagator struct {
	propagation.TraceContext
	provider *Provider
}

// Propagator returns the W3C Trace Context and Baggage propagator that records each injection as an outbound call and
// sends its breadcrumb in tracestate. A client or producer span that it has not injected, other than a database
// span, makes its trace need a broadcast.
func (p *Provider) Propagator() propagation.TextMapPropagator {
	return propagation.NewCompositeTextMapPropagator(propagator{provider: p}, propagation.Baggage{})
}

func (p propagator) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	current := trace.SpanFromContext(ctx)
	spanContext := current.SpanContext()
	if !spanContext.IsValid() {
		return
	}
	var visit *sharedVisit
	if local := p.provider.retainVisit(current); local != nil {
		visit = local.visit
	} else {
		visit = new(sharedVisit)
		p.provider.openVisit(visit, spanContext)
	}
	defer visit.release()
	markInjected(current)

	callID := findInjectedCall(current, carrier)
	tracked, _ := ctx.Value(trackedCallKey{}).(*Call)
	switch {
	case tracked != nil && tracked.external && tracked.claim():
		if callID != 0 {
			visit.UpdateCall(callID, 0, RouteExternal)
		}
		p.TraceContext.Inject(ctx, carrier)
		return
	case callID != 0:
		visit.UpdateCall(callID, 0, RouteIndirect)
	case tracked != nil && tracked.claim():
		callID = tracked.start(visit)
	default:
		callID = visit.StartCall(NewCallID(), 0, RouteIndirect).CallID
	}
	exact := breadcrumb.Exact{ParentSpanID: spanContext.SpanID(), CallID: callID, Caller: p.provider.GetHost()}
	state, _ := spanContext.TraceState().Insert(breadcrumb.TraceStateKey, exact.String()) // The key and the value are valid.
	p.TraceContext.Inject(trace.ContextWithSpanContext(ctx, spanContext.WithTraceState(state)), carrier)
}

func markInjected(current trace.Span) {
	if local, ok := current.(*span); ok {
		mark := func(b *spanBuilder) { b.injected = true }
		local.updateBuilder(mark)
		if parent := local.getLocalParent(); parent != nil {
			parent.updateBuilder(mark)
		}
	}
}

// findInjectedCall returns the call that current or its local parent has already injected into carrier, or zero. Two
// layers of instrumentation, or a retry loop, overwrite that breadcrumb; a new ID would leave its call unmatched.
func findInjectedCall(current trace.Span, carrier propagation.TextMapCarrier) CallID {
	local, ok := current.(*span)
	if !ok {
		return 0
	}
	injected, parent := extractSpanContext(carrier), local.getLocalParent()
	if injected.SpanID() == local.id || parent != nil && injected.SpanID() == parent.id {
		return getInboundCall(injected).CallID
	}
	return 0
}

func extractSpanContext(carrier propagation.TextMapCarrier) trace.SpanContext {
	return trace.SpanContextFromContext(propagation.TraceContext{}.Extract(context.Background(), carrier))
}

// getInboundCall returns the call that delivered a remote span context. Its ID is zero without a valid breadcrumb.
func getInboundCall(remote trace.SpanContext) CallContext {
	call := CallContext{TraceID: TraceID(remote.TraceID())}
	exact, ok := breadcrumb.ParseExact([]byte(remote.TraceState().Get(breadcrumb.TraceStateKey)))
	if ok && remote.IsValid() && exact.ParentSpanID == remote.SpanID() {
		call.CallID, call.Caller = exact.CallID, exact.Caller
	}
	return call
}
