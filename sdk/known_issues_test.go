package sdk_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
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

func TestRequestThatABaseTransportSendsTwiceExpectsTwoCallees(t *testing.T) {
	isControl, r := testutil.StartKnownIssue(t), startTrackedRequest(t)
	for range 2 {
		if isControl {
			r.injectAttempt(r.ctx)
		}
		r.call.RecordConnection(nil, nil)
	}
	r.call.Finish(nil)
	r.span.End()
	require.Len(t, r.agent.WaitForVisits().GetCalls(), 2, testutil.KnownIssue)
}
