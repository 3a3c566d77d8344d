package sdk

import (
	"fmt"
	"reflect"
	"runtime"
	"sync"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/embedded"
)

const (
	maxPooledBuilderBytes = 64 << 10
	maxStackTraceBytes    = 2048 // As in the OpenTelemetry SDK.
)

// span implements trace.Span. It is never pooled, because a context may refer to it after its end.
// It fits one 64-byte size class: anything that is not needed after End belongs in spanBuilder. After End it refers to
// neither its parent nor a context, which a chain of jobs would keep alive without limit.
type span struct {
	embedded.Span
	visit *sharedVisit
	id    trace.SpanID

	mutex           sync.Mutex
	builder         *spanBuilder // Nil after End.
	expectsConsumer bool         // It is a producer span that recorded a call at its end, with no injection.
}

func (s *span) SpanContext() trace.SpanContext {
	return trace.NewSpanContext(trace.SpanContextConfig{
		TraceID:    trace.TraceID(s.visit.traceID),
		SpanID:     s.id,
		TraceFlags: s.visit.traceFlags,
		TraceState: s.visit.traceState,
	})
}

func (s *span) TracerProvider() trace.TracerProvider { return s.visit.provider }

// getLocalParent returns the span of this library that was current when s started, or nil if there is none or s has ended.
func (s *span) getLocalParent() (parent *span) {
	s.updateBuilder(func(b *spanBuilder) { parent = b.localParent })
	return parent
}

// acknowledgeLocalProducer makes s the callee of its parent, if that is a producer whose context never left the process.
func (s *span) acknowledgeLocalProducer() {
	parent := s.getLocalParent()
	if parent == nil {
		return
	}
	parent.mutex.Lock()
	expectsConsumer := parent.expectsConsumer
	parent.expectsConsumer = false
	parent.mutex.Unlock()
	if expectsConsumer {
		s.visit.provider.acknowledgeCall(parent.SpanContext(), trace.SpanKindConsumer)
	}
}

// coverAncestors sets isCovered on the open local ancestors, up to the first that is not an internal span.
func (s *span) coverAncestors() {
	for parent, isInternal := s.getLocalParent(), true; parent != nil && parent.visit == s.visit && isInternal; parent = parent.getLocalParent() {
		isInternal = false
		parent.updateBuilder(func(b *spanBuilder) { b.isCovered, isInternal = true, b.kind == trace.SpanKindInternal })
	}
}

// updateBuilder calls update with the lock held, unless the span has ended.
func (s *span) updateBuilder(update func(*spanBuilder)) {
	s.mutex.Lock()
	if s.builder != nil {
		update(s.builder)
	}
	s.mutex.Unlock()
}

func (s *span) IsRecording() (recording bool) {
	s.updateBuilder(func(*spanBuilder) { recording = true })
	return recording
}

func (s *span) SetName(name string) {
	s.updateBuilder(func(b *spanBuilder) { b.name = name })
}

func (s *span) SetAttributes(attributes ...attribute.KeyValue) {
	s.updateBuilder(func(b *spanBuilder) { b.setAttributes(attributes) })
}

func (s *span) SetStatus(code codes.Code, description string) {
	s.updateBuilder(func(b *spanBuilder) {
		if code >= b.statusCode {
			b.statusCode, b.statusMessage = code, description
		}
	})
}

func (s *span) AddEvent(name string, options ...trace.EventOption) {
	config := trace.NewEventConfig(options...)
	s.updateBuilder(func(b *spanBuilder) { b.addEvent(name, config.Timestamp(), config.Attributes()) })
}

func (s *span) AddLink(link trace.Link) {
	var kind trace.SpanKind
	s.updateBuilder(func(b *spanBuilder) {
		b.addLink(link)
		kind = b.kind
	})
	s.visit.provider.acknowledgeCall(link.SpanContext, kind)
}

func (s *span) RecordError(err error, options ...trace.EventOption) {
	if err != nil && s.IsRecording() {
		config := trace.NewEventConfig(options...)
		s.addException(err, err.Error(), config.Timestamp(), config.Attributes(), config.StackTrace())
	}
}

func (s *span) addException(cause any, message string, t time.Time, attributes []attribute.KeyValue, withStackTrace bool) {
	causeType := reflect.TypeOf(cause)
	typeName := causeType.String()
	if causeType.Name() != "" {
		typeName = causeType.PkgPath() + "." + causeType.Name()
	}
	attributes = append(attributes, attribute.String("exception.type", typeName), attribute.String("exception.message", message))
	if withStackTrace {
		stack := make([]byte, maxStackTraceBytes)
		attributes = append(attributes, attribute.String("exception.stacktrace", string(stack[:runtime.Stack(stack, false)])))
	}
	s.updateBuilder(func(b *spanBuilder) { b.addEvent("exception", t, attributes) })
}

// End writes the span to the queue. If it is deferred and the goroutine panics, it records the panic as an event.
func (s *span) End(options ...trace.SpanEndOption) {
	var endTime time.Time
	withStackTrace := false
	if len(options) > 0 {
		config := trace.NewSpanEndConfig(options...)
		endTime, withStackTrace = config.Timestamp(), config.StackTrace()
	}
	cause := recover()
	if cause != nil {
		s.addException(cause, fmt.Sprint(cause), time.Now(), nil, withStackTrace)
	}
	s.writeSpan(endTime)
	if cause != nil {
		panic(cause)
	}
}

func (s *span) writeSpan(endTime time.Time) {
	s.mutex.Lock()
	builder := s.builder
	if builder == nil {
		s.mutex.Unlock()
		return
	}
	expectsCallee := builder.expectsCallee()
	builder.localParent, builder.sentRequests = nil, nil
	s.builder, s.expectsConsumer = nil, expectsCallee && builder.kind == trace.SpanKindProducer
	s.mutex.Unlock()
	endUnixNano := builder.clock.getEndUnixNano()
	if !endTime.IsZero() {
		endUnixNano = endTime.UnixNano()
	}
	if expectsCallee {
		// Another propagator may have sent the context.
		call := OutboundCall{ID: NewCallID(), SpanID: s.id}
		if builder.kind == trace.SpanKindProducer {
			call.ID, call.Route = getLocalCallID(s.id), RouteMessage
		}
		s.visit.RecordCall(call)
	}
	encoded := builder.finishSpan(endUnixNano)
	s.visit.writeScopedSpan(&builder.tracer.scope, encoded)
	s.visit.release()
	if cap(encoded) <= maxPooledBuilderBytes {
		s.visit.provider.builders.Put(builder)
	}
}
