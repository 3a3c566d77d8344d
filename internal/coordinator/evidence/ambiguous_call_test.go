package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// addScopedSpan adds span, with the instrumentation scope named scope, to the first part, whose host is "a".
func addScopedSpan(f *fixture, scope string, span *tracepb.Span) {
	var encoder block.Encoder
	source := otlptest.NewSource("a")
	source.Scope = otlptest.Marshal(&tracepb.ScopeSpans{Scope: &commonpb.InstrumentationScope{Name: scope}})
	encoder.AddSpan(source, otlptest.Marshal(span))
	f.AddChunk(0, encoder.AppendBlock(nil), 0)
}

func TestClientSpanWithAnAddressIsResolvedByPythonGRPC(t *testing.T) {
	outer := newSpan(2, 1, kindClient, otlptest.NewAttribute("server.address", "ledger"))
	if isControl := testutil.StartKnownIssue(t); isControl {
		outer = newSpan(2, 1, kindClient)
	}
	f := newFixture()
	f.deliverReport("a", model.Report{Flags: model.ReportHintSpans}, newSpan(1, 0, kindServer), outer)
	addScopedSpan(f, "opentelemetry.instrumentation.grpc", newSpan(3, 2, kindClient, otlptest.NewAttribute("rpc.system", "grpc")))
	f.deliverReport("b", model.Report{Flags: model.ReportHintSpans}, newSpan(4, 3, kindServer))
	require.Empty(t, f.formatMissing(), testutil.KnownIssue)
}

// The request was sent on a pooled socket, and the error is that of a later connection to the same address.
func TestNodeHTTPCallThatIsDestroyedWithARefusalOfItsDestinationExpectsACallee(t *testing.T) {
	message := "connect ECONNREFUSED 10.0.0.1:80"
	if isControl := testutil.StartKnownIssue(t); isControl {
		message = "connect ECONNREFUSED 10.0.0.2:80"
	}
	f := newFixture()
	f.deliverReport("a", model.Report{Flags: model.ReportHintSpans}, newSpan(1, 0, kindServer))
	addScopedSpan(f, "@opentelemetry/instrumentation-http", newHTTPCall("10.0.0.1", message))
	require.Equal(t, "a call_unresolved 10.0.0.1 span=2", f.formatMissing(), testutil.KnownIssue)
}
