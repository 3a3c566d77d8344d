package otlp_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func newAttributes(keysAndValues ...any) (attributes []*commonpb.KeyValue) {
	for index := 0; index < len(keysAndValues); index += 2 {
		attributes = append(attributes, otlptest.NewAttribute(keysAndValues[index].(string), keysAndValues[index+1]))
	}
	return attributes
}

func TestServiceNameHasADefault(t *testing.T) {
	require.Equal(t, "unknown_service", string(otlp.GetServiceName(&otlp.Source{})))
	require.Equal(t, "unknown_service", string(otlp.GetServiceName(otlptest.NewSource(""))))
	require.Equal(t, "7", string(otlp.GetServiceName(otlptest.NewSource("", newAttributes("service.name", 7)...))))
}

func TestIntervalIgnoresUnsetTimestamps(t *testing.T) {
	for timestamps, expected := range map[[2]uint64]uint64{{0, 0}: 20, {0, 130}: 30, {90, 0}: 30, {110, 50}: 20, {50, 200}: 150} {
		other := otlp.NewInterval(timestamps[0], timestamps[1])
		require.Equal(t, expected, otlp.NewInterval(100, 120).Union(other).GetNanoseconds(), timestamps)
		require.Equal(t, expected, other.Union(otlp.NewInterval(100, 120)).GetNanoseconds(), timestamps)
	}
}

func TestAllAttributesYieldsEachText(t *testing.T) {
	message, source := otlptest.NewSpan(1, "span", newAttributes("span", []any{"a", 2, []byte("no text")}, "empty", []any{})...), otlptest.NewSource("checkout")
	message.Events = []*tracepb.Span_Event{{}, {Attributes: newAttributes("event", true)}}
	source.Scope = otlptest.Marshal(&tracepb.ScopeSpans{Scope: &commonpb.InstrumentationScope{Attributes: newAttributes("scope", 1.5)}})
	span, actual := otlptest.Marshal(message), make([]byte, 0, 100)
	require.Zero(t, testing.AllocsPerRun(1, func() {
		actual = actual[:0]
		for key, value := range otlp.AllAttributes(source, span) {
			for scalar := range value.Scalars() {
				if extended, hasText := scalar.AppendText(append(append(actual, key...), '=')); hasText {
					actual = append(extended, ' ')
				}
			}
		}
	}))
	require.Equal(t, "span=a span=2 event=true scope=1.5 service.name=checkout ", string(actual))
}

func TestIsUnsentCall(t *testing.T) {
	const node, undici = "@opentelemetry/instrumentation-http", "@opentelemetry/instrumentation-undici"
	for _, test := range []struct {
		scope, message string
		attributes     []any
		expected       bool
	}{
		{"io.opentelemetry.okhttp-3.0", "", []any{"error.type", "java.net.ConnectException"}, true},
		{"io.opentelemetry.java-http-client", "", []any{"error.type", "java.net.ConnectException"}, false},
		{"opentelemetry.instrumentation.httpx", "ConnectError: [Errno 111] Connection refused", nil, true},
		{"opentelemetry.instrumentation.requests", "ConnectionError: [Errno 111] Connection refused", nil, false},
		{node, "", []any{"error.type", "ENOTFOUND"}, true},
		{node, "upstream: connection refused", []any{"http.response.status_code", 502}, false},
		{node, "connection reset by peer", []any{"error.type", "ECONNRESET"}, false},
		{node, "connect ECONNREFUSED 127.0.0.1:80", []any{"server.address", "127.0.0.1", "server.port", 80}, true},
		{node, "connect ECONNREFUSED ::1:80", []any{"server.address", "::1", "server.port", 80}, true},
		{node, "connect ECONNREFUSED 10.0.0.1:80", []any{"net.peer.name", "ledger", "net.peer.port", 80}, true},
		{node, "connect ECONNREFUSED 127.0.0.1:6379", []any{"server.address", "127.0.0.1", "server.port", 80}, false},
		{node, "connect ECONNREFUSED 10.0.0.1:6379", []any{"net.peer.name", "ledger", "net.peer.port", 80}, false},
		{node, "connect ECONNREFUSED 10.0.0.1:80", []any{"server.address", "10.0.0.2", "server.port", 80}, false},
		{node, "connect ECONNREFUSED /run/cache.sock", []any{"server.address", "ledger", "server.port", 80}, false},
		{node, "cache: connection refused", []any{"server.address", "ledger", "server.port", 80}, false},
		{node, "connect ECONNREFUSED 127.0.0.1:6379", nil, false},
		{node, "connect ECONNREFUSED 10.0.0.1:80", []any{"server.address", "10.0.0.1", "network.peer.address", "10.0.0.1"}, false},
		{node, "getaddrinfo ENOTFOUND ledger", []any{"server.address", "ledger"}, true},
		{node, "getaddrinfo ENOTFOUND cache", []any{"server.address", "ledger"}, false},
		{undici, "", []any{"error.type", "ENOTFOUND"}, true},
		{undici, "upstream: connection refused", []any{"http.response.status_code", 502}, false},
		{undici, "connection reset by peer", []any{"error.type", "ECONNRESET"}, false},
		{undici, "connect ECONNREFUSED 127.0.0.1:6379", []any{"network.peer.address", "127.0.0.1"}, false},
		{"io.opentelemetry.okhttp-3.0", "", []any{"error.type", "java.net.ConnectException", "network.peer.address", "127.0.0.1"}, false},
		{"opentelemetry.instrumentation.httpx", "ConnectError: [Errno 111] Connection refused", []any{"network.peer.address", "ledger"}, true},
		{"opentelemetry.instrumentation.httpx", "ConnectionRefusedError: [Errno 111] Connection refused", nil, false},
	} {
		span := otlptest.NewSpan(1, "GET", newAttributes(test.attributes...)...)
		span.Kind, span.Status = tracepb.Span_SPAN_KIND_CLIENT, &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR, Message: test.message}
		source := &otlp.Source{Scope: otlptest.Marshal(&tracepb.ScopeSpans{Scope: &commonpb.InstrumentationScope{Name: test.scope}})}
		require.Equal(t, test.expected, otlp.IsUnsentCall(source, otlptest.Marshal(span)), test)
	}
}

func TestHasValidUTF8AgreesWithStrictDecoder(t *testing.T) {
	span := otlptest.NewSpan(1, "é~~", newAttributes("~~", []any{"~~"}, "long key", "~~", "bytes", []byte("~~"), "number", 300)...)
	span.Events, span.Status = []*tracepb.Span_Event{{Name: "~~"}}, &tracepb.Status{Message: "~~"}
	valid := otlptest.NewRequest("~~", otlptest.Marshal(span))
	for index := range valid {
		request := bytes.Clone(valid)
		if request[index] == '~' {
			request[index] = 0xff
		}
		require.Equal(t, proto.Unmarshal(request, new(tracepb.TracesData)) == nil, otlp.HasValidUTF8(request), "offset %d", index)
	}
}

func BenchmarkHasValidUTF8(b *testing.B) {
	request := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, 200)...)
	b.SetBytes(int64(len(request)))
	for b.Loop() {
		require.True(b, otlp.HasValidUTF8(request))
	}
}
