package sdk

import (
	"cmp"
	"context"
	"encoding/binary"
	"reflect"
	"sync"
	"sync/atomic"
	"unsafe"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/instrumentation"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/embedded"
	"go.opentelemetry.io/otel/trace/noop"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

// defaultScopeName is what the OpenTelemetry SDK uses for an empty tracer name.
const defaultScopeName = "go.opentelemetry.io/otel/sdk/tracer"

const otelHTTPScopeName = "go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"

// sharedVisit is the visit of a span and its local descendants. It ends with the last of them.
type sharedVisit struct {
	Visit
	traceState     trace.TraceState
	traceFlags     trace.TraceFlags
	referenceCount atomic.Int32 // Open spans and tracked calls.
}

// retain adds a reference and reports true, unless the visit has ended.
func (v *sharedVisit) retain() bool {
	for count := v.referenceCount.Load(); count > 0; count = v.referenceCount.Load() {
		if v.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (v *sharedVisit) release() {
	if v.referenceCount.Add(-1) == 0 {
		v.End()
	}
}

// retainVisit returns current with a new reference to its visit, or nil if it is not in an open visit of this provider.
func (p *Provider) retainVisit(current trace.Span) *span {
	if local, ok := current.(*span); ok && local.visit.provider == p && local.visit.retain() {
		return local
	}
	return nil
}

// openVisit initializes visit, with one reference, as the child of current, which is in no open visit, and returns the
// context of current. kind is that of the first span.
func (p *Provider) openVisit(visit *sharedVisit, current trace.Span, kind trace.SpanKind) trace.SpanContext {
	parent := current.SpanContext()
	visit.referenceCount.Store(1)
	visit.traceFlags, visit.traceState = parent.TraceFlags(), removeBreadcrumb(parent.TraceState())
	id, inbound := TraceID(parent.TraceID()), model.Visit{Flags: model.VisitContinuation}
	switch {
	case id == TraceID{}:
		binary.LittleEndian.PutUint64(id[:], generateID())
		binary.LittleEndian.PutUint64(id[8:], generateID())
		inbound.Flags = model.VisitRoot
	case parent.IsRemote() || !parent.HasSpanID(): // Another host may have chosen the same trace ID.
		inbound = p.readVisit(parent)
	}
	visit.Visit = p.startVisit(id, markConsumer(inbound, kind))
	return parent
}

func markConsumer(inbound model.Visit, kind trace.SpanKind) model.Visit {
	if kind == trace.SpanKindConsumer {
		inbound.Flags |= model.VisitMessage
	}
	return inbound
}

// acknowledgeCall records an empty visit for a call whose trace a span of this kind does not continue, as when a
// consumer links to a message from a new trace. Otherwise the caller's trace would lack a callee.
func (p *Provider) acknowledgeCall(caller trace.SpanContext, kind trace.SpanKind) {
	inbound := p.readVisit(caller)
	if !caller.IsValid() || inbound.CallID == 0 && kind != trace.SpanKindConsumer {
		return
	}
	if inbound.CallID == 0 && !caller.IsRemote() { // A context that no propagator extracted is not the callee of an injection.
		inbound.CallID = getLocalCallID(caller.SpanID())
	}
	visit := p.startVisit(TraceID(caller.TraceID()), markConsumer(inbound, kind))
	visit.End()
}

// getLocalCallID returns the ID of the call that a producer span records if it ends with no injection.
func getLocalCallID(producer trace.SpanID) CallID {
	return CallID(binary.BigEndian.Uint64(producer[:]))
}

type tracer struct {
	embedded.Tracer
	provider *Provider
	scope    shmqueue.Scope
	// isOtelHTTP says that each of its client spans is one request.
	isOtelHTTP bool
	// grpcMethods is set for the scope of otelgrpc.
	grpcMethods *grpcMethods
}

// Tracer implements trace.TracerProvider.
func (p *Provider) Tracer(name string, options ...trace.TracerOption) trace.Tracer {
	if p.config.isDisabled {
		return noop.Tracer{}
	}
	config := trace.NewTracerConfig(options...)
	scope := instrumentation.Scope{
		Name:       cmp.Or(name, defaultScopeName),
		Version:    config.InstrumentationVersion(),
		SchemaURL:  config.SchemaURL(),
		Attributes: config.InstrumentationAttributes(),
	}
	getTracer, found := p.tracers.Load(scope)
	if !found {
		getTracer, _ = p.tracers.LoadOrStore(scope, sync.OnceValue(func() *tracer { return p.createTracer(scope) }))
	}
	return getTracer.(func() *tracer)()
}

func (p *Provider) createTracer(scope instrumentation.Scope) *tracer {
	scope.Attributes = attribute.NewSet(limitValues(scope.Attributes.ToSlice(), p.config.limits.AttributeValueDepthLimit, unlimited)...)
	created := &tracer{provider: p, scope: p.client.RegisterScope(encodeScope(scope)), isOtelHTTP: scope.Name == otelHTTPScopeName}
	if scope.Name == otelGRPCScopeName {
		created.grpcMethods = new(grpcMethods)
	}
	return created
}

// Start makes two allocations: the context, and the span with, for the first span of a visit, the visit.
func (t *tracer) Start(ctx context.Context, name string, options ...trace.SpanStartOption) (context.Context, trace.Span) {
	if ctx == nil {
		ctx = context.Background()
	}
	var config trace.SpanConfig
	if len(options) > 0 {
		config = t.provider.applyOtherOptions(options)
	}
	kind := trace.ValidateSpanKind(config.SpanKind())
	s, parentID, hasRemoteParent := t.provider.allocateSpan(ctx, name, options, config.NewRoot(), kind)
	binary.LittleEndian.PutUint64(s.id[:], generateID())
	s.builder = t.provider.builders.Get().(*spanBuilder)
	s.builder.tracer, s.builder.parentID, s.builder.hasRemoteParent = t, parentID, hasRemoteParent
	s.builder.localParent, _ = trace.SpanFromContext(ctx).(*span)
	startUnixNano := s.builder.clock.getStartUnixNano()
	if timestamp := config.Timestamp(); !timestamp.IsZero() {
		startUnixNano = timestamp.UnixNano()
	}
	s.builder.beginSpan(s, name, kind, startUnixNano)
	if kind != trace.SpanKindInternal {
		s.coverAncestors()
		s.acknowledgeLocalProducer()
	}
	for _, option := range options {
		if attributes, ok := t.provider.viewAttributes(option); ok {
			s.builder.setAttributes(attributes)
		}
	}
	s.builder.setAttributes(config.Attributes())
	for _, link := range config.Links() {
		s.AddLink(link)
	}
	if t.isOtelHTTP && kind == trace.SpanKindClient {
		ctx = s.observeRequests(ctx)
	} else if t.grpcMethods != nil && kind == trace.SpanKindServer {
		t.grpcMethods.endSpanOfUnknownMethod(ctx, s, name)
	}
	return trace.ContextWithSpan(ctx, s), s
}

func (p *Provider) allocateSpan(ctx context.Context, name string, options []trace.SpanStartOption, newRoot bool, kind trace.SpanKind) (
	s *span, parentID trace.SpanID, hasRemoteParent bool,
) {
	current := trace.SpanFromContext(ctx)
	if newRoot {
		if parent := current.SpanContext(); parent.IsRemote() {
			p.acknowledgeCall(parent, kind)
		}
		current = trace.SpanFromContext(context.Background())
	} else if local := p.retainVisit(current); local != nil {
		return &span{visit: local.visit}, local.id, false
	}
	first := new(struct {
		span  span
		visit sharedVisit
	})
	parent := p.openVisit(&first.visit, current, kind)
	if p.config.sampler != nil {
		p.applySampler(trace.ContextWithSpan(ctx, current), &first.visit, name, options)
	} else if !parent.IsValid() {
		first.visit.traceFlags |= trace.FlagsSampled
	}
	first.span.visit = &first.visit
	return &first.span, parent.SpanID(), parent.IsRemote()
}

// findAttributeOptionType returns the type of trace.WithAttributes if it is a slice of attributes, or else nil.
func findAttributeOptionType() reflect.Type {
	optionType := reflect.TypeOf(trace.WithAttributes())
	if optionType.Kind() != reflect.Slice || optionType.Elem() != reflect.TypeFor[attribute.KeyValue]() {
		return nil
	}
	return optionType
}

// viewAttributes returns the argument of trace.WithAttributes, which trace.NewSpanStartConfig would copy to the heap.
func (p *Provider) viewAttributes(option trace.SpanStartOption) ([]attribute.KeyValue, bool) {
	if reflect.TypeOf(option) != p.attributeOptionType {
		return nil, false
	}
	slice := reflect.ValueOf(option)
	return unsafe.Slice((*attribute.KeyValue)(slice.UnsafePointer()), slice.Len()), true
}

// applyOtherOptions returns the configuration of the options that viewAttributes does not read.
func (p *Provider) applyOtherOptions(options []trace.SpanStartOption) trace.SpanConfig {
	others := make([]trace.SpanStartOption, 0, 4)
	for _, option := range options {
		if reflect.TypeOf(option) != p.attributeOptionType {
			others = append(others, option)
		}
	}
	return trace.NewSpanStartConfig(others...)
}
