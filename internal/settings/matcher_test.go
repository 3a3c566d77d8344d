package settings

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const declarations = `edge_services: [web, "gateway-*"]
external_destinations: ["*.Partner.example", bank.example, "vault:8200", 203.0.113.0/24, "topic=audit.*", scope=legacy/client,
  {attribute: peer.service, equals: "fraud*"}, {address: broker, topic: outbound}]`

// encodeCall takes attributes as "KEY=VALUE ...". The keys scope and kind set those fields.
func encodeCall(t testing.TB, attributes string) (source otlp.Source, encoded []byte) {
	traces := ptrace.NewTraces()
	scope := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty()
	span := scope.Spans().AppendEmpty()
	span.SetTraceID([16]byte{1})
	span.SetSpanID([8]byte{1})
	span.SetKind(ptrace.SpanKindClient)
	for attribute := range strings.FieldsSeq(attributes) {
		switch key, value, _ := strings.Cut(attribute, "="); key {
		case "scope":
			scope.Scope().SetName(value)
		case "kind":
			span.SetKind(ptrace.SpanKindProducer)
		default:
			span.Attributes().PutStr(key, value)
		}
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	require.NoError(t, otlp.ScanRequest(request, func(scanned *otlp.Source, _ model.TraceID, span []byte) { source, encoded = *scanned, span }))
	return source, encoded
}

func TestMatcherFindsDeclaredAndBuiltInDestinations(t *testing.T) {
	matcher := NewMatcher(applyDocument(t, NewDefault(), declarations))
	for expected, calls := range map[bool][]string{
		true: {
			"server.address=API.partner.example.", "net.peer.name=bank.example", "url.full=https://user@a.b.partner.example:443/pay?x=1",
			"server.address=vault server.port=8200", "http.host=vault:8200", "network.peer.address=203.0.113.9",
			"kind=producer messaging.destination.name=audit.eu", "scope=legacy/client", "peer.service=fraud-api",
			"server.address=broker messaging.destination.name=outbound", "db.system=redis", "db.system.name=postgresql",
			"dns.question.name=ledger", "rpc.system=aws-api rpc.method=GetObject", "az.namespace=Microsoft.Storage", "messaging.operation.type=settle",
		},
		false: {
			"", "server.address=partner.example", "server.address=a.partner.example.org", "url.full=http://ledger/a.partner.example",
			"server.address=vault server.port=80", "server.address=ledger network.peer.address=203.0.113.9", "peer.service=ledger",
			"server.address=broker messaging.destination.name=orders", "rpc.system=grpc",
			"rpc.system=aws-api rpc.method=SQS/SendMessage", "az.namespace=Microsoft.ServiceBus kind=producer",
		},
	} {
		for _, attributes := range calls {
			source, span := encodeCall(t, attributes)
			_, isExternal := matcher.ClassifyCall(nil, &source, span)
			require.Equal(t, expected, isExternal, attributes)
		}
	}
	for service, expected := range map[string]bool{"web": true, "gateway-eu": true, "webhook": false} {
		require.Equal(t, expected, matcher.IsEdgeService([]byte(service)), service)
	}
}

func TestDestinationOfACallDeclaresIt(t *testing.T) {
	for attributes, expected := range map[string]string{
		"server.address=Bank.example server.port=443": "bank.example", "url.full=http://[::1]:80/": "::1",
		"server.address=broker messaging.destination.name=orders": "topic=orders", "scope=@vendor/client": "scope=@vendor/client",
	} {
		source, span := encodeCall(t, attributes)
		destination, _ := NewMatcher(NewDefault()).ClassifyCall(nil, &source, span)
		require.Equal(t, expected, string(destination))
		matcher := NewMatcher(applyDocument(t, NewDefault(), `external_destinations: ["`+expected+`"]`))
		_, isExternal := matcher.ClassifyCall(nil, &source, span)
		require.True(t, isExternal && matcher.IsExternalDestination(expected), expected)
	}
}

func BenchmarkClassifyCall(b *testing.B) {
	matcher := NewMatcher(applyDocument(b, NewDefault(), declarations))
	source, span := encodeCall(b, "http.request.method=GET url.full=http://ledger/ server.address=ledger server.port=80 http.response.status_code=200")
	b.ReportAllocs()
	for b.Loop() {
		matcher.ClassifyCall(nil, &source, span)
	}
}
