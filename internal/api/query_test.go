package api

import (
	"net/url"
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// spanRange covers the spans of newFakeBackend.
const (
	spanRange      = "&from=2027-01-15T08:00:00Z&to=2027-01-15T08:01:00Z"
	tempoSpanRange = "&start=1800000000&end=1800000060"
)

func TestSearchListsSelectedSpans(t *testing.T) {
	base := startServer(t, newFakeBackend(), "") + "/api/v1/traces?q="
	checkResponse(t, base+url.QueryEscape("{} > { .attempt = 3 } | select(statusMessage)"), 200,
		`"matched_spans":[{"span_id":"0000000000000002"`, `"service":"shop/web","host":"agent-0","has_error":true`,
		`"attributes":{".attempt":"3","statusMessage":"declined"}}],"matched_span_count":1}]`, `"covered_to":`)
	checkResponse(t, base+"{status=error}&status=complete", 200, `"traces":[]`)
}

func TestSearchNamesTheFailingSpanIfItIsReadable(t *testing.T) {
	backend := newFakeBackend()
	base := startServer(t, backend, "") + "/api/v1/traces?failing_span=true"
	checkResponse(t, base, 200, `"failing_span":{"span_id":"0000000000000002"`, `"status_message":"declined"`)
	backend.addTrace(unavailableTrace, []manifest.Missing{{Host: "agent-4", Reason: model.ReasonUnreachable}}, newSpan("checkout", 1, 0))
	checkResponse(t, base, 200, otlptest.NewTraceID(unavailableTrace).String(), otlptest.NewTraceID(incompleteTrace).String())
}

func TestMetricsAndCompare(t *testing.T) {
	base := startServer(t, newFakeBackend(), "") + "/api/v1/"
	checkResponse(t, base+"metrics?step=30s&q="+url.QueryEscape("{} | count_over_time() by (status)")+spanRange, 200,
		`"step_ms":30000,"sample":{"sampled":false,"traces_read":2,"candidate_traces":2}`,
		`{"labels":{"status":"unset"},"total":{"value":2,"trace_count":2},"points":[{"time":"2027-01-15T08:00:00Z","value":2,"trace_count":2},{"time":"2027-01-15T08:00:30Z","value":0`)
	checkResponse(t, base+"metrics?q={}|rate()"+spanRange, 200, `"step_ms":1000,`)
	checkResponse(t, base+"compare?q={status=error}"+spanRange, 200, `"values":[]`, `"origins":[{"service":"shop/web","share":1}]`, `"selected_without_baseline":1`)
	for path, expected := range map[string]string{
		"metrics": "q is required", "metrics?q={}": "no metrics function", "compare?q={}|rate()": "retrace metrics", "compare?q={}&step=1s": "unknown parameter",
		"metrics?q={}|rate()&step=1ms": "more than 2000 steps", "compare?q={}&limit=0": "1 to 1000", "compare?q={}&limit=1&limit=2": "2 values",
		"compare?q={}&from=2027-01-15T08:00:00Z&to=2027-01-15T08:00:00Z": "is not before", "compare?q={}&from=0001-01-01T00:00:00Z": "from 1970",
	} {
		checkResponse(t, base+path, 400, expected)
	}
}

func TestTempoSearchTagsAndMetrics(t *testing.T) {
	base := startServer(t, newFakeBackend(), "") + "/tempo/api/"
	checkResponse(t, base+"search?limit=20&spss=3&q="+url.QueryEscape("{ status = error && span.attempt = 3 }")+tempoSpanRange, 200,
		`"traceID":"00000000000000000000000000000002"`, `"rootServiceName":"shop/web"`, `"serviceStats":{"shop/web":{"errorCount":1,"spanCount":2}}`,
		`"spanSets":[{"matched":1,`, `{"key":"attempt","value":{"stringValue":"3"}}`, `"durationNanos":"5000000"`, `"startTimeUnixNano":"1800000000002000000"`)
	checkResponse(t, base+"search?q={}&start=1700000000&end=1700000060", 200, `"traces":[]`)
	checkResponse(t, base+"search?q={nestedSetParent<0}", 400, "nestedSetParent is not supported")
	checkResponse(t, base+"search?tags=a=b", 400, "use TraceQL")

	checkResponse(t, base+"v2/search/tags?limit=5000"+tempoSpanRange, 200, `{"name":"span","tags":["attempt"]}`, `"retrace.gap","service.name"]`, `"trace:duration"`)
	checkResponse(t, base+"v2/search/tag/span.attempt/values?q={name="+tempoSpanRange, 200, `"tagValues":[{"type":"int","value":"3"}]`, `"completedJobs":2`)
	checkResponse(t, base+"v2/search/tag/status/values?limit=1"+tempoSpanRange, 200, `"tagValues":[{"type":"keyword","value":"unset"}]`, `"completedJobs":1`)
	checkResponse(t, base+"v2/search/tag/resource.service.name/values", 200, `[{"type":"string","value":"shop/web"}]`)

	quantile := url.QueryEscape("{} | quantile_over_time(duration, .9) by (resource.service.name)")
	checkResponse(t, base+"metrics/query_range?step=15&q="+quantile+tempoSpanRange, 200, `"samples":[{"timestampMs":"1800000000000","value":0.005}]`,
		`"labels":[{"key":"p","value":{"doubleValue":0.9}},{"key":"resource.service.name","value":{"stringValue":"shop/web"}}]`)
	checkResponse(t, base+"metrics/query?q={}|count_over_time()&start=1800000000000000000&end=2027-01-15T08:01:00Z", 200, `"series":[{"labels":[],"value":3}]`)
}

func TestJaegerV3AndDependencies(t *testing.T) {
	backend := newFakeBackend()
	backend.addTrace(9, nil, newSpan("checkout", 1, 0))
	caller := backend.traces[backend.headers[0].TraceID]
	backend.service = "ledger"
	backend.addTrace(9, nil, newSpan("post", 2, 1), newSpan("orphan", 3, 7))
	backend.headers = backend.headers[1:]
	caller.Revisions[0].Data = append(caller.Revisions[0].Data, backend.traces[backend.headers[0].TraceID].Revisions[0].Data...)
	backend.traces[backend.headers[0].TraceID] = caller

	base := startServer(t, backend, "") + "/jaeger/api/"
	checkResponse(t, base+"v3/services", 200, `"services":["shop/web"]`)
	checkResponse(t, base+"v3/operations?service=shop/web", 200, `"operations":[{"name":"checkout","spanKind":"unspecified"}]`)
	checkResponse(t, base+"v3/traces/2", 200, `{"result":{"resourceSpans":[`, `"spanId":"0000000000000002"`, `"key":"retrace.status"`)
	checkResponse(t, base+"v3/traces/5", 404, `{"error":{"httpCode":404,"message":`)
	search := "?query.startTimeMin=2027-01-15T08:00:00.000Z&query.start_time_max=2027-01-15T08:01:00Z&query.searchDepth=20"
	checkResponse(t, base+"v3/traces"+search+"&query.service_name=shop/web&query.attributes="+url.QueryEscape(`{"error":"true"}`), 200, `"traceId":"00000000000000000000000000000002"`)
	checkResponse(t, base+"v3/traces"+search+"&query.durationMin=1s", 404, "No traces found")
	checkResponse(t, base+"v3/trace-summaries"+search, 200, `"traceId":"00000000000000000000000000000001"`, `"minStartTimeUnixNano":"1800000000001000000"`,
		`"spanCount":3,"errorSpanCount":0,"orphanSpanCount":1,"services":[{"name":"shop/web","spanCount":1,"errorSpanCount":0},{"name":"ledger","spanCount":2`)
	checkResponse(t, base+"v3/trace-summaries?query.filter={}", 400, "unsupported parameter")
	checkResponse(t, base+"dependencies?endTs=1800000060000&lookback=60000", 200, `"data":[{"callCount":1,"child":"ledger","parent":"shop/web","source":"retrace"}]`)
}

func TestEveryListSaysThatItIsTruncated(t *testing.T) {
	backend := newFakeBackend()
	backend.isTruncated = true
	base := startServer(t, backend, "")
	for path, expected := range map[string]string{
		"/api/v1/services": `"truncated":true`, "/api/v1/operations?service=shop/web": `"truncated":true`,
		"/jaeger/api/services": `["shop/web"],"errors":[{"code":206`, "/jaeger/api/services/shop/web/operations": `["checkout"],"errors":[{"code":206`,
		"/jaeger/api/v3/services": `"truncated":true`, "/jaeger/api/v3/operations?service=shop/web": `"truncated":true`,
		"/tempo/api/v2/search/tag/.service.name/values": `"completedJobs":1`,
	} {
		checkResponse(t, base+path, 200, expected)
	}
}
