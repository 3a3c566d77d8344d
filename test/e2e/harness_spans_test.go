package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
)

func newTraceID() (id client.TraceID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

func newSpanID(number uint64) (id pcommon.SpanID) {
	binary.BigEndian.PutUint64(id[:], number)
	return id
}

// testSpan describes a span that has just ended. A parentID of zero makes it a root.
type testSpan struct {
	name         string
	id, parentID uint64
	customize    func(ptrace.Span) // Optional.
}

// buildTraces returns an OTLP request with the spans of one service.
func buildTraces(id client.TraceID, service string, spans ...testSpan) ptrace.Traces {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", service)
	scope, now := resource.ScopeSpans().AppendEmpty(), time.Now()
	for _, description := range spans {
		span := scope.Spans().AppendEmpty()
		span.SetTraceID(pcommon.TraceID(id))
		span.SetSpanID(newSpanID(description.id))
		span.SetParentSpanID(newSpanID(description.parentID))
		span.SetName(description.name)
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(now.Add(-time.Millisecond)))
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(now))
		if description.customize != nil {
			description.customize(span)
		}
	}
	return traces
}

// sendTraces exports over OTLP/HTTP. The spans are in the agent's buffer when it returns.
func sendTraces(t *testing.T, agent *localcluster.Node, traces ptrace.Traces) {
	t.Helper()
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	status, response := sendRequest(t, http.MethodPost, agent.HTTPURL+"/v1/traces", body, "Content-Type", "application/x-protobuf")
	if status != http.StatusOK {
		t.Fatalf("export to %s: status %d: %s", agent.Name, status, response)
	}
}

// sendRequest returns the status and body of the response. headers alternates names and values.
func sendRequest(t *testing.T, method, url string, body []byte, headers ...string) (int, []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(newWaitContext(t), method, url, bytes.NewReader(body))
	require.NoError(t, err)
	request.Close = true // The node may have restarted since the last request.
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, content
}

// decodeSpans parses the resourceSpans of a trace from GetTrace.
func decodeSpans(t *testing.T, trace *client.Trace) ptrace.Traces {
	t.Helper()
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(fmt.Appendf(nil, `{"resourceSpans":%s}`, trace.ResourceSpans))
	require.NoError(t, err)
	return traces
}

func listSpans(traces ptrace.Traces) (spans []ptrace.Span) {
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				spans = append(spans, span)
			}
		}
	}
	return spans
}

// requireTrace checks the status and the span names, in any order.
func requireTrace(t *testing.T, trace *client.Trace, expectedStatus string, expectedNames ...string) {
	t.Helper()
	var actualNames []string
	for _, span := range listSpans(decodeSpans(t, trace)) {
		actualNames = append(actualNames, span.Name())
	}
	slices.Sort(actualNames)
	if trace.Status != expectedStatus || !slices.Equal(actualNames, slices.Sorted(slices.Values(expectedNames))) {
		t.Fatalf("trace %s is %s with spans %q and missing hosts %+v, expected %s with spans %q",
			trace.TraceID, trace.Status, actualNames, trace.Missing, expectedStatus, expectedNames)
	}
}
