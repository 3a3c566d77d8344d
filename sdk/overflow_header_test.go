package sdk_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestBreadcrumbWithNoRoomInTraceStateHasItsOwnHeader(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	traceState := "a=" + strings.Repeat("x", 250) + ",b=" + strings.Repeat("x", 250)
	parent := caller.Propagator().Extract(t.Context(), propagation.MapCarrier{"traceparent": remoteTraceParent, "tracestate": traceState})
	var headers propagation.MapCarrier
	for _, kind := range []trace.SpanKind{trace.SpanKindClient, trace.SpanKindProducer, trace.SpanKindServer} {
		ctx, span := caller.tracer.Start(parent, "send", trace.WithSpanKind(kind))
		headers = caller.injectContext(ctx)
		span.End()
		require.Equal(t, traceState, headers["tracestate"])
		require.Equal(t, kind == trace.SpanKindServer, headers["retrace-call"] != "", kind)
	}
	callee.Propagator().Extract(t.Context(), headers)
	headers["traceparent"] = remoteTraceParent // An intermediary has forwarded the header under its own span.
	callee.Propagator().Extract(t.Context(), headers)
	call := caller.checkCalls(t, model.Call{}, messageCall, messageCall)[2]
	callee.checkVisits(t, model.Visit{CallID: call.ID, Caller: caller.GetHost(), Flags: model.VisitMessage | model.VisitKeepsBreadcrumb})
}
