package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestNodeHTTPCallIsUnsentOnlyIfItsOwnConnectionFailed(t *testing.T) {
	const refused, unresolved = "connect ECONNREFUSED 127.0.0.1:80", "a call_unresolved ledger span=2"
	const refusedCache = "connect ECONNREFUSED 127.0.0.1:6379"
	for name, test := range map[string]struct {
		callError, connectionName, connectionError string
		connectionParent                           byte
		expected                                   string
	}{
		"refused":                              {refused, "tcp.connect", refused, 2, ""},
		"refused with TLS":                     {refused, "tls.connect", refused, 2, ""},
		"destroyed after it connected":         {refused, "tcp.connect", "", 2, unresolved},
		"error of another connection":          {refused, "tcp.connect", refused, 1, unresolved},
		"failed child of a sent call":          {"socket hang up", "tcp.connect", refused, 2, unresolved},
		"failed child of another class":        {refusedCache, "serialize", refusedCache, 2, unresolved},
		"no span of a connection":              {refused, "serialize", "", 1, ""},
		"another connection has another error": {refused, "tcp.connect", refusedCache, 1, ""},
		"refused by a proxy":                   {refusedCache, "tcp.connect", refusedCache, 2, ""},
	} {
		connection := newSpan(3, test.connectionParent, kindInternal)
		if connection.Name = test.connectionName; test.connectionError != "" {
			connection.Status = &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR, Message: test.connectionError}
		}
		var encoder block.Encoder
		addSpan := func(scope string, span *tracepb.Span) {
			source := otlptest.NewSource("a")
			source.Scope = otlptest.Marshal(&tracepb.ScopeSpans{Scope: &commonpb.InstrumentationScope{Name: "@opentelemetry/instrumentation-" + scope}})
			encoder.AddSpan(source, otlptest.Marshal(span))
		}
		call := newHTTPCall("ledger", test.callError)
		call.Attributes = append(call.Attributes, otlptest.NewAttribute("server.port", 80))
		addSpan("http", call)
		addSpan("net", connection)
		f := newFixture()
		f.deliverReport("a", model.Report{Visits: rootVisits, Calls: []model.Call{{ID: 1, SpanID: [8]byte{7: 2}}}, SeenSpanCount: 2}, newSpan(1, 0, kindServer))
		f.AddChunk(0, encoder.AppendBlock(nil), 0)
		f.Parts[0].AccountForSpans(true)
		require.Equal(t, test.expected, f.formatMissing(), name)
	}
}
