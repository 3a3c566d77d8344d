package sdk

import (
	"context"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"

	"go.opentelemetry.io/contrib/propagators/autoprop"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
)

// propagator adds breadcrumbs to the configured formats. The tracer reads a breadcrumb from the remote tracestate.
type propagator struct {
	propagation.TextMapPropagator
	provider *Provider
	// mayLoseTraceState says that another format may replace the span context that W3C Trace Context extracted.
	mayLoseTraceState bool
}

const (
	// A receiver may drop members of a tracestate above these limits of W3C Trace Context.
	maxTraceStateMembers = 32
	maxTraceStateLength  = 512
)

// These let several goroutines extract from one message, although Extract writes to it.
var (
	headerMutexes     [251]sync.Mutex // By the address of the map. The length is prime, because addresses are aligned.
	otherCarrierMutex sync.Mutex
)

func getCarrierMutex(carrier propagation.TextMapCarrier) *sync.Mutex {
	if headers, isHTTP := carrier.(propagation.HeaderCarrier); isHTTP {
		return &headerMutexes[reflect.ValueOf(headers).Pointer()%uintptr(len(headerMutexes))]
	}
	return &otherCarrierMutex
}

func newPropagator(provider *Provider) *propagator {
	if names := strings.Fields(strings.ToLower(strings.ReplaceAll(os.Getenv("OTEL_PROPAGATORS"), ",", " "))); len(names) > 0 {
		formats, err := autoprop.TextMapPropagator(names...)
		if err != nil {
			provider.config.onError(err)
		}
		if formats != nil {
			return &propagator{TextMapPropagator: formats, provider: provider, mayLoseTraceState: slices.Contains(names, "tracecontext")}
		}
	}
	return &propagator{TextMapPropagator: propagation.NewCompositeTextMapPropagator(propagation.TraceContext{}, propagation.Baggage{}), provider: provider}
}

// Propagator returns the propagator of the formats in OTEL_PROPAGATORS, by default W3C Trace Context and Baggage. It
// records each injection as an outbound call and sends its breadcrumb in tracestate. Extract removes the breadcrumb from
// its carrier and from inbound gRPC metadata, so that a request that forwards those headers is not mistaken for the
// inbound call.
func (p *Provider) Propagator() propagation.TextMapPropagator { return p.propagator }

func (p *propagator) Extract(ctx context.Context, carrier propagation.TextMapCarrier) context.Context {
	mutex := getCarrierMutex(carrier)
	mutex.Lock()
	defer mutex.Unlock()
	ctx = p.TextMapPropagator.Extract(ctx, carrier)
	remote := trace.SpanContextFromContext(ctx)
	if p.mayLoseTraceState && remote.IsRemote() && remote.TraceState().Len() == 0 {
		if standard := extractSpanContext(carrier); standard.TraceID() == remote.TraceID() && standard.SpanID() == remote.SpanID() {
			remote = remote.WithTraceState(standard.TraceState())
			ctx = trace.ContextWithSpanContext(ctx, remote)
		}
	}
	value := remote.TraceState().Get(breadcrumb.TraceStateKey)
	if callerSpan, found := breadcrumb.FindCallerSpan(value); found && remote.IsRemote() && !remote.IsSampled() && callerSpan != remote.SpanID() {
		remote = remote.WithSpanID(callerSpan)
		ctx = trace.ContextWithSpanContext(ctx, remote)
	}
	if breadcrumb.IsUnsampled(value) {
		remote = remote.WithTraceFlags(remote.TraceFlags().WithSampled(false))
		ctx = trace.ContextWithSpanContext(ctx, remote)
	}
	if !removeFromCarrier(carrier) && value != "" {
		state, _ := remote.TraceState().Insert(breadcrumb.TraceStateKey, value+breadcrumb.KeptSuffix) // Only a foreign value can get too long.
		ctx = trace.ContextWithSpanContext(ctx, remote.WithTraceState(state))
	}
	return breadcrumb.RemoveFromIncomingMetadata(ctx) // The carrier of otelgrpc is a copy.
}

// removeFromCarrier reports whether carrier has no breadcrumb afterwards.
func removeFromCarrier(carrier propagation.TextMapCarrier) (isRemoved bool) {
	if headers, isHTTP := carrier.(propagation.HeaderCarrier); isHTTP {
		breadcrumb.RemoveFromHeaders(headers, "Tracestate")
		return true
	}
	traceState := []byte(carrier.Get("tracestate"))
	if breadcrumb.FindValue(traceState) == nil {
		return true
	}
	defer func() { _ = recover() }() // The Set method of a carrier that is meant only for extraction may panic.
	carrier.Set("tracestate", string(breadcrumb.RemoveMember(traceState)))
	return breadcrumb.FindValue([]byte(carrier.Get("tracestate"))) == nil
}

func (p *propagator) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	current := trace.SpanFromContext(ctx)
	if outbound := current.SpanContext(); outbound.IsValid() {
		outbound = outbound.WithTraceState(removeBreadcrumb(outbound.TraceState()))
		if !p.provider.config.isDisabled {
			outbound = outbound.WithTraceState(addBreadcrumb(outbound.TraceState(), p.recordInjection(ctx, current, carrier)))
		}
		if outbound.TraceState().Len() == 0 { // An empty tracestate does not overwrite that of an earlier injection.
			removeFromCarrier(carrier)
		}
		ctx = trace.ContextWithSpanContext(ctx, outbound)
	}
	p.TextMapPropagator.Inject(ctx, carrier)
}

// addBreadcrumb returns state unchanged if value is empty or would displace another member. Such a call is matched by its span.
func addBreadcrumb(state trace.TraceState, value string) trace.TraceState {
	if value == "" || state.Len() >= maxTraceStateMembers || len(breadcrumb.TraceStateKey+"=,")+len(value)+len(state.String()) > maxTraceStateLength {
		return state
	}
	state, _ = state.Insert(breadcrumb.TraceStateKey, value) // The key and the value are valid.
	return state
}

// recordInjection records the call and returns its breadcrumb, which is empty for an external destination, and
// for a client span while the cluster is unknown.
func (p *propagator) recordInjection(ctx context.Context, current trace.Span, carrier propagation.TextMapCarrier) string {
	var visit *sharedVisit
	if local := p.provider.retainVisit(current); local != nil {
		visit = local.visit
	} else {
		visit = new(sharedVisit)
		p.provider.openVisit(visit, current, trace.SpanKindInternal)
	}
	defer visit.release()

	tracked, _ := ctx.Value(trackedCallKey{}).(*Call)
	if tracked != nil {
		tracked.injectionCount.Add(1)
	}
	call := OutboundCall{SpanID: current.SpanContext().SpanID(), Route: RouteMessage}
	local, isLocal := current.(*span)
	if isLocal {
		call.ID, call.Route = p.resolveOverwrittenCall(local, tracked, carrier), local.markInjected(tracked == nil)
	}
	if tracked != nil && tracked.external && tracked.claimExternal(call.SpanID, carrier) {
		call.Route = RouteExternal
	}
	switch {
	case call.ID != 0:
		visit.ReplaceCall(call)
	case tracked != nil && tracked.claim():
		call = tracked.startInVisit(visit, call.SpanID)
	default:
		if tracked != nil && tracked.isPendingIn(carrier, call.SpanID) {
			if call.ID = tracked.recordReinjection(); call.ID != 0 {
				call.Route = RoutePending
				break
			}
		}
		call.ID = NewCallID()
		visit.RecordCall(call)
		if tracked != nil && isLocal && local.isOpenHTTPRequest() && extractSpanContext(carrier).IsValid() {
			tracked.addAttempt(visit, callAttempt{call, local})
		}
	}
	if call.Route == RouteExternal {
		return ""
	}
	key := p.provider.getKey()
	if key == nil && call.Route == RouteMessage { // Only the call of a client span can be matched by its span alone.
		return breadcrumb.FormatWithoutHost(call.SpanID, call.ID)
	}
	return key.Format(breadcrumb.Exact{
		ParentSpanID: call.SpanID, CallID: call.ID, Caller: p.provider.GetHost(), IsMessage: call.Route == RouteMessage,
	})
}

// markInjected returns the route of a call that no transport describes. Only a client span is known not to send a message.
func (s *span) markInjected(readsAddress bool) Route {
	route := RouteMessage
	s.updateBuilder(func(b *spanBuilder) {
		if b.isCovered = true; b.kind == trace.SpanKindClient {
			if route = RouteIndirect; readsAddress && s.visit.provider.callsExternal(b) {
				route = RouteExternal
			}
		}
	})
	s.coverAncestors()
	return route
}

// resolveOverwrittenCall handles a second layer of instrumentation, which overwrites the breadcrumb that the parent of
// local has injected into carrier. If that is the breadcrumb of tracked, it returns its ID once, because Finish describes the
// request. Otherwise it returns zero, and records an empty visit for the earlier call unless that is known to be sent. The new
// call has its own ID, so a callee of the earlier one does not stand for it.
func (p *propagator) resolveOverwrittenCall(local *span, tracked *Call, carrier propagation.TextMapCarrier) CallID {
	injected, parent := extractSpanContext(carrier), local.getLocalParent()
	if parent == nil || injected.SpanID() != parent.id {
		return 0
	}
	inbound := p.provider.readVisit(injected)
	switch {
	case inbound.CallID == 0:
	case tracked != nil && tracked.isPendingIn(carrier, parent.id):
		// A further injection, or one after a connection, is another request with the same headers.
		if !tracked.mayBeSent() && !tracked.isOverwritten.Swap(true) {
			return inbound.CallID
		}
	case parent.hasSentRequest(inbound.CallID):
	default:
		visit := p.provider.startVisit(local.visit.traceID, inbound)
		visit.End()
	}
	return 0
}

// isOpenHTTPRequest reports whether s is a client span of otelhttp that has not ended.
func (s *span) isOpenHTTPRequest() (isRequest bool) {
	s.updateBuilder(func(b *spanBuilder) { isRequest = b.kind == trace.SpanKindClient && b.tracer.isOtelHTTP })
	return isRequest
}

func extractSpanContext(carrier propagation.TextMapCarrier) trace.SpanContext {
	return trace.SpanContextFromContext(propagation.TraceContext{}.Extract(context.Background(), carrier))
}

func (p *Provider) getKey() *breadcrumb.Key { return p.client.GetPropagation().Key }

// readVisit returns the visit that has a remote span context as its parent.
func (p *Provider) readVisit(remote trace.SpanContext) model.Visit {
	return p.getKey().ReadVisit(remote.SpanID(), []byte(remote.TraceState().Get(breadcrumb.TraceStateKey)))
}

func removeBreadcrumb(state trace.TraceState) trace.TraceState {
	if state.Len() == 0 {
		return state
	}
	return state.Delete(breadcrumb.TraceStateKey)
}
