package sdk_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk/retracegrpc"
)

func TestUnknownGRPCMethodEndsItsVisitWithUnwrappedInstrumentation(t *testing.T) {
	isControl, h := testutil.StartKnownIssue(t), startHost(t, "host")
	options := []grpc.ServerOption{grpc.StatsHandler(otelgrpc.NewServerHandler(otelgrpc.WithTracerProvider(h.Provider)))}
	if isControl {
		options = retracegrpc.NewServerOptions(h.Provider)
	}
	callUnknownGRPCMethod(t, options)
	require.Len(t, h.agent.Drain().FilterEvents(model.EventVisitEnd), 1, testutil.KnownIssue)
}

func TestAttemptsThatAreInjectedBeforeTheFirstConnectionHaveTheirOwnCallIDs(t *testing.T) {
	isControl, h := testutil.StartKnownIssue(t), startHost(t, "host")
	ctx, _ := h.tracer.Start(t.Context(), "request", trace.WithSpanKind(trace.SpanKindClient))
	ctx, call := h.TrackCall(ctx, "ledger:80")
	first := h.injectContext(ctx)
	second := maps.Clone(first)
	if h.Propagator().Inject(ctx, first); isControl {
		call.RecordConnection(nil, nil)
	}
	h.Propagator().Inject(ctx, second)
	require.NotEqual(t, first.Get("tracestate"), second.Get("tracestate"), testutil.KnownIssue)
}
