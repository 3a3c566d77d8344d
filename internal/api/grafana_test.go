package api

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestJaegerTrace(t *testing.T) {
	backend, unusual := newFakeBackend(), newSpan("unusual", 1, 0)
	unusual.Attributes = append(unusual.Attributes, otlptest.NewAttribute("nan", math.NaN()), otlptest.NewAttribute("large", 1<<53+1))
	unusual.EndTimeUnixNano = 0
	backend.addTrace(9, nil, unusual)
	base := startServer(t, backend, "") + "/jaeger/api/traces/"
	checkResponse(t, base+"2?start=1&end=2", 200,
		`"references":[{"refType":"CHILD_OF","traceID":"00000000000000000000000000000002","spanID":"0000000000000001"}]`,
		`"startTime":1800000000002000,"duration":5000`, `{"key":"attempt","type":"int64","value":3}`, `{"key":"error","type":"bool","value":true}`,
		`{"key":"span.kind","type":"string","value":"client"}`, `"fields":[{"key":"event","type":"string","value":"retry"}]`,
		`{"key":"retrace.host","type":"string","value":"agent-0"}`, `{"key":"retrace.confirmed_loss","type":"string","value":"true"}`,
		`"processes":{"p1":{"serviceName":"shop/web"`, `"processID":"p1","warnings":["Incomplete trace: host agent-3, evicted`)
	checkResponse(t, base+"9", 200, `"key":"nan","type":"string"`, `"value":"9007199254740993"`, `"duration":0`)
	checkResponse(t, base+"5", 404, `{"data":null,"errors":[{"code":404,"msg":`)
}

func TestJaegerSearch(t *testing.T) {
	backend := newFakeBackend()
	base := startServer(t, backend, "")
	checkResponse(t, base+"/jaeger/api/services", 200, `"data":["shop/web"]`)
	checkResponse(t, base+"/jaeger/api/services/shop/web/operations", 200, `"data":["checkout"]`)
	checkResponse(t, base+"/jaeger/api/services/shop%2Fweb/operations", 200, `"data":["checkout"]`)
	checkResponse(t, base+"/jaeger/api/services/shop/operations", 200, `"data":[]`)
	checkResponse(t, base+"/jaeger/api/traces?tags=error", 400, "JSON object")
	checkResponse(t, base+"/api/traces?service=shop/web&limit=0", 200, `"total":2`)
	// The first span starts at 1 ms and the failed one at 2 ms. Both last 5 ms. One span has to satisfy every condition.
	for parameters, expectedCount := range map[string]int{
		"start=1800000000001000&end=1800000000001001&lookback=custom&minDuration=1.2ms&maxDuration=": 2,
		"start=1800000000001001": 1, "end=1800000000001000": 0, "limit=1": 1, "minDuration=5.1ms": 0, "maxDuration=4ms": 0,
		"tags=" + url.QueryEscape(`{"error":"true","attempt":"3"}`): 1, "tag=error:true&operation=checkout": 0, "tag=error:false": 2,
		"operation=" + url.QueryEscape(markupName): 1, "tag=span.kind:client&tag=event:retry&tag=otel.status_description:declined": 1,
		"tag=attempt:4": 0, "tag=retrace.host:agent-0": 2, "tag=retrace.status:complete": 1, "tag=retrace.gap:confirmed": 1, "tag=retrace.trigger:other": 0,
	} {
		checkResponse(t, base+"/jaeger/api/traces?service=shop/web&"+parameters, 200, fmt.Sprintf(`"total":%d}`, expectedCount))
	}
}

func TestFailureAfterTheFirstByteIsNotAShorterResult(t *testing.T) {
	backend := newFakeBackend()
	backend.addTrace(unavailableTrace, nil)
	backend.addTrace(9, nil, newSpan(strings.Repeat("x", flushBytes), 1, 0))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, startServer(t, backend, "")+"/jaeger/api/traces", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestEveryFormatJoinsTheChunksOfALargeTrace(t *testing.T) {
	const spanCount = 3000
	backend, name, spans := newFakeBackend(), strings.Repeat("x", 1000), []*tracepb.Span(nil)
	for index := range spanCount + 100 { // The last 100 are duplicates.
		spans = append(spans, newSpan(name, 1+index%spanCount, 0))
	}
	backend.addTrace(9, nil, spans...)
	base := startServer(t, backend, "")
	for _, path := range []string{"/api/v1/traces/9", "/jaeger/api/traces/9", "/tempo/api/v2/traces/9"} {
		_, body := getResponse(t, base+path, "*/*")
		require.True(t, json.Valid(body), path)
		require.Equal(t, spanCount, strings.Count(string(body), name), path)
	}
	var tracesData []byte
	for _, body := getResponse(t, base+"/tempo/api/v2/traces/9", tempoProtobufType); len(body) > 0; {
		content, length := protowire.ConsumeBytes(body[1:])
		tracesData, body = append(tracesData, content...), body[1+length:]
	}
	batch, err := client.New(base, "").GetTraces(t.Context(), []client.TraceID{otlptest.NewTraceID(9)})
	require.NoError(t, err)
	for _, protobuf := range [][]byte{tracesData, batch[0].Protobuf} {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(protobuf)
		require.NoError(t, err)
		require.Equal(t, spanCount, traces.SpanCount())
	}
}

func TestTempoTrace(t *testing.T) {
	base := startServer(t, newFakeBackend(), "") + "/tempo/api/"
	checkResponse(t, base+"echo", 200, "echo")
	checkResponse(t, base+"v2/traces/2", 200, `"status":"PARTIAL"`, `"spanId":"AAAAAAAAAAE="`, "agent-3")
	checkResponse(t, base+"v2/traces/3", 200, `"status":"PARTIAL"`, "still collecting")
	checkResponse(t, base+"v2/traces/5", 404, "not_found")
	for id, isPartial := range map[string]bool{"1": false, "2": true} {
		_, expected := getResponse(t, base+"traces/"+id, "application/protobuf")
		var traces tracepb.TracesData
		require.NoError(t, proto.Unmarshal(expected, &traces))
		_, body := getResponse(t, base+"v2/traces/"+id, "application/protobuf")
		actual, length := protowire.ConsumeBytes(body[1:])
		if body[0] != 0x0a || string(actual) != string(expected) || traces.ResourceSpans[0].ScopeSpans[0].Spans[0].Name != "checkout" {
			t.Fatalf("response %q does not start with the trace in field 1", body)
		}
		// Field 3 has the value PARTIAL, and field 4 follows.
		if rest := string(body[1+length:]); strings.HasPrefix(rest, "\x18\x01\x22") != isPartial {
			t.Errorf("trace %s is followed by %q; expected partial: %t", id, rest, isPartial)
		}
	}
}
