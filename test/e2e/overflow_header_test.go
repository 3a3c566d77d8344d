package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/propagation"
	oteltrace "go.opentelemetry.io/otel/trace"
)

func TestCallOfAServerSpanWithAFullTraceStateIsComplete(t *testing.T) {
	t.Parallel()
	fleet := startStatusFleet(t)
	id, inbound := sendContext(t, connectLibrary(t, fleet.Agents[0]), propagation.TraceContext{}, oteltrace.SpanKindServer)
	var members []string
	for index := range 32 {
		members = append(members, fmt.Sprintf("k%d=v", index))
	}
	inbound["tracestate"] = strings.Join(members, ",")
	caller, outbound := connectLibrary(t, fleet.Agents[1]), propagation.MapCarrier{}
	ctx, span := caller.Tracer("test").Start(caller.Propagator().Extract(t.Context(), inbound), "serve", oteltrace.WithSpanKind(oteltrace.SpanKindServer))
	caller.Propagator().Inject(ctx, outbound)
	span.End()
	require.Equal(t, inbound["tracestate"], outbound["tracestate"])
	fleet.receiveContext(t, 2, outbound, oteltrace.SpanKindServer)
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, id), 1, 1, 1))
}
