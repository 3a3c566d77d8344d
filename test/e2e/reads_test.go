package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
)

const tenantHeaderKey = "http.request.header.x-tenant"

// loadUnusualSpans reads a file of testdata/unusual-spans, with a new trace ID and with its times moved to the present.
func loadUnusualSpans(t *testing.T, name string) ptrace.Traces {
	content, err := os.ReadFile(filepath.Join("testdata", "unusual-spans", name+".json"))
	require.NoError(t, err)
	content = bytes.ReplaceAll(content, []byte("0af7651916cd43dd8448eb211c800001"), []byte(newTraceID().String()))
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(bytes.ReplaceAll(content, []byte("1799400000"), fmt.Append(nil, time.Now().Unix())))
	require.NoError(t, err)
	return traces
}

// submitTrace sends the spans of one trace to the first agent, and triggers it there.
func submitTrace(t *testing.T, cluster *localcluster.Cluster, traces ptrace.Traces) client.TraceID {
	id := client.TraceID(listSpans(traces)[0].TraceID())
	sendTraces(t, cluster.Agents[0], traces)
	triggerTrace(t, cluster.Agents[0], id, "test")
	return id
}

func findOnlyTrace(t *testing.T, coordinator *localcluster.Node, query client.Query, expectedID client.TraceID) client.Summary {
	t.Helper()
	page, err := coordinator.Client.ListTraces(newWaitContext(t), query)
	require.NoError(t, err)
	require.Len(t, page.Traces, 1, "query %+v", query)
	require.Equal(t, expectedID, page.Traces[0].TraceID)
	return page.Traces[0]
}

func fetchText(t *testing.T, url string) string {
	t.Helper()
	status, body := sendRequest(t, http.MethodGet, url, nil)
	require.Equal(t, http.StatusOK, status, string(body))
	return string(body)
}

// Request number n lasts 1000 - n ms, and its operation "charge" n ms, so the two orders are opposite.
func TestSearchAppliesErrorsAndDurationsToTheService(t *testing.T) {
	t.Parallel()
	const requestCount = 40
	cluster, ids := startCluster(t, localcluster.Options{Coordinators: 1}), []client.TraceID{}
	coordinator, start := cluster.Coordinators[0], time.Now().Add(-time.Second)
	newSpan := func(name string, id, parentID uint64, kind ptrace.SpanKind, milliseconds int, hasError bool) testSpan {
		return testSpan{name, id, parentID, func(span ptrace.Span) {
			span.SetKind(kind)
			span.SetStartTimestamp(pcommon.NewTimestampFromTime(start))
			span.SetEndTimestamp(pcommon.NewTimestampFromTime(start.Add(time.Duration(milliseconds) * time.Millisecond)))
			if hasError {
				span.Status().SetCode(ptrace.StatusCodeError)
			}
		}}
	}
	for number := 1; number <= requestCount; number++ {
		id := newTraceID()
		sendTraces(t, cluster.Agents[1], buildTraces(id, "payments",
			newSpan("charge", 2, 1, ptrace.SpanKindServer, number, number%20 == 3),
			newSpan("refund", 3, 1, ptrace.SpanKindServer, 20, false),
			newSpan("charge", 4, 3, ptrace.SpanKindInternal, 10, number == 30)))
		ids = append(ids, submitTrace(t, cluster, buildTraces(id, "web", newSpan("checkout", 1, 0, ptrace.SpanKindServer, 1000-number, true))))
	}
	for _, id := range ids {
		waitForTrace(t, coordinator, id)
	}
	for expected, query := range map[string]client.Query{
		"30:10 23:23 3:3":               {HasError: true},
		"23:23 3:3":                     {Operation: "charge", HasError: true},
		"23:23 30:10 3:3":               {HasError: true, Order: client.OrderSlowest},
		"40:40 39:39 38:38 37:37 36:36": {Operation: "charge", Order: client.OrderSlowest, MinDuration: 36 * time.Millisecond},
		"5:5 4:4 3:3 2:2 1:1":           {Operation: "charge", Order: client.OrderSlowest, MaxDuration: 5 * time.Millisecond},
		"22:22 21:21":                   {MinDuration: 21 * time.Millisecond, MaxDuration: 22 * time.Millisecond},
		"":                              {Operation: "refund", HasError: true},
	} {
		var actual []string
		query.Service, query.Limit = "payments", 2
		for hasMore := true; hasMore; hasMore = query.PageToken != "" {
			page, err := coordinator.Client.ListTraces(newWaitContext(t), query)
			require.NoError(t, err)
			for _, trace := range page.Traces {
				actual = append(actual, fmt.Sprint(1000-trace.DurationMS, ":", *trace.SpanDurationMS))
			}
			query.PageToken = page.NextPageToken
		}
		require.Equal(t, expected, strings.Join(actual, " "), "query %+v", query)
	}
	checkOutput(t, "list --service payments --operation charge --order slowest --limit 1 --url "+coordinator.APIURL, ids[requestCount-1].String(), "SPAN DURATION", " 40ms ")
	require.Contains(t, fetchText(t, coordinator.APIURL+"/jaeger/api/traces?service=payments&tag=error:true"), `"total":3}`)
}

func TestReadersAgreeOnUnusualSpans(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, CoordinatorFlags: []string{"--indexed-attributes=payment.id," + tenantHeaderKey}})
	coordinator, ids := cluster.Coordinators[0], map[string]client.TraceID{}
	for _, name := range []string{"zero-timestamps", "header-array", "no-service-name", "reused-span-id"} {
		ids[name] = submitTrace(t, cluster, loadUnusualSpans(t, name))
	}
	for _, id := range ids {
		waitForTrace(t, coordinator, id)
	}
	getCommand := "get --url " + coordinator.APIURL + " "
	t.Run("header-array", func(t *testing.T) {
		findOnlyTrace(t, coordinator, client.Query{Attributes: []string{tenantHeaderKey + "=acme"}}, ids["header-array"])
	})
	t.Run("no-service-name", func(t *testing.T) {
		id := ids["no-service-name"]
		require.Equal(t, "unknown_service", findOnlyTrace(t, coordinator, client.Query{Service: "unknown_service"}, id).RootService)
		require.Contains(t, fetchText(t, coordinator.APIURL+"/jaeger/api/services"), `"unknown_service"`)
		require.Contains(t, fetchText(t, coordinator.APIURL+"/jaeger/api/traces?service=unknown_service"), `"serviceName":"unknown_service"`)
		checkOutput(t, getCommand+"00-"+id.String()+"-00f067aa0ba902b7-01", "unknown_service")
	})
	t.Run("zero-timestamps", func(t *testing.T) {
		id := ids["zero-timestamps"].String()
		checkOutput(t, getCommand+id, "0"+strings.Repeat(" ", 27)+"20ms")
		require.NotContains(t, fetchText(t, coordinator.APIURL+"/jaeger/api/traces/"+id), `"startTime":0`)
		tab := browser.Start(t)
		tab.OpenURL(coordinator.APIURL + "/traces/" + id)
		tab.WaitForText(".axis span:last-child", "20 ms")
	})
	t.Run("reused-span-id", func(t *testing.T) {
		id := ids["reused-span-id"]
		require.Equal(t, []client.Warning{{Kind: "span_id_reused", SpanID: "0000000000000002"}}, waitForTrace(t, coordinator, id).Warnings)
		output, err := runRetrace(t, strings.Fields(getCommand+id.String())...)
		require.NoError(t, err)
		require.Regexp(t, `GET /rates +4ms.*\n.*GET /rates +5ms.*\n.* rates +3ms`, output)
		tab := browser.Start(t)
		tab.OpenURL(coordinator.APIURL + "/traces/" + id.String())
		tab.WaitUntil(`[...document.querySelectorAll('.bar span')].map((label) => label.textContent).join() === '20 ms,4 ms,5 ms,3 ms'`)
	})
}

func TestNothingVanishesPastACap(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, BufferBytes: 256 << 20, CoordinatorFlags: []string{"--indexed-attributes=payment.id"}})
	coordinator := cluster.Coordinators[0]
	formatPaymentID := func(itemCount, index int) string { return fmt.Sprintf("%08d-0000-4000-8000-%012d", itemCount, index) }
	submitBatch := func(itemCount int) client.TraceID {
		traces := loadUnusualSpans(t, "batch-item")
		spans := traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans()
		for index := 1; index < itemCount; index++ {
			item := spans.AppendEmpty()
			spans.At(1).CopyTo(item)
			item.SetSpanID(newSpanID(uint64(2 + index)))
			item.Attributes().PutStr("payment.id", formatPaymentID(itemCount, index))
		}
		return submitTrace(t, cluster, traces)
	}
	const hugeCount = 30_000
	longName := strings.Repeat("é", 1000)
	batchID, hugeID := submitBatch(500), submitBatch(hugeCount)
	startTime := time.Now()
	longID := submitTrace(t, cluster, buildTraces(newTraceID(), "reports", testSpan{name: longName, id: 1}))
	for index := range 99 {
		triggerTrace(t, cluster.Agents[0], longID, fmt.Sprint("name-", index))
	}

	require.Len(t, waitForLastTrigger(t, coordinator, longID, startTime).Triggers, 100)
	summary := findOnlyTrace(t, coordinator, client.Query{Service: "reports", Operation: longName, Trigger: "name-98"}, longID)
	require.Contains(t, summary.RootName, "éé…")

	waitForTrace(t, coordinator, batchID)
	for index := 1; index < 500; index++ {
		summary = findOnlyTrace(t, coordinator, client.Query{Attributes: []string{"payment.id=" + formatPaymentID(500, index)}}, batchID)
	}
	waitForTrace(t, coordinator, hugeID)
	checkOutput(t, "list --url "+coordinator.APIURL+" --attribute payment.id="+formatPaymentID(hugeCount, hugeCount-1), hugeID.String())
	require.Equal(t, 501, summary.SpanCount)
}

// The assertions are what Grafana's data sources dereference, index or encode without a check.
func TestGrafanaCanDecodeEveryTrace(t *testing.T) {
	t.Parallel()
	cluster, id, emptyID := startCluster(t, localcluster.Options{Coordinators: 1}), newTraceID(), newTraceID()
	coordinator, spanID := cluster.Coordinators[0], newSpanID(1)
	bareSpan := &tracepb.Span{TraceId: id[:], SpanId: spanID[:], Name: "bare", StartTimeUnixNano: uint64(time.Now().UnixNano())}
	request, err := proto.Marshal(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{{ScopeSpans: []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{bareSpan}}}}}})
	require.NoError(t, err)
	status, _ := sendRequest(t, http.MethodPost, cluster.Agents[0].HTTPURL+"/v1/traces", request, "Content-Type", "application/x-protobuf")
	require.Equal(t, http.StatusOK, status)
	submitTrace(t, cluster, buildTraces(id, "risk", testSpan{name: "score", id: 2, parentID: 1, customize: func(span ptrace.Span) {
		span.Attributes().PutDouble("score", math.NaN())
	}}))
	triggerTrace(t, cluster.Agents[0], emptyID, "test")

	for id, expectedSpanCount := range map[client.TraceID]int{id: 2, emptyID: 1} {
		trace, tempo, spanCount := waitForTrace(t, coordinator, id), new(tracepb.TracesData), 0
		require.NoError(t, proto.Unmarshal([]byte(fetchText(t, coordinator.APIURL+"/tempo/api/traces/"+id.String())), tempo))
		for _, resource := range tempo.ResourceSpans {
			require.NotNil(t, resource.Resource)
			require.Regexp(t, `retrace.status"\s+value:\s*{string_value:\s*"`+trace.Status, resource.Resource.String())
			require.NotNil(t, resource.ScopeSpans[0].Scope)
			for _, span := range resource.ScopeSpans[0].Spans {
				require.NotNil(t, span.Status)
				require.GreaterOrEqual(t, span.EndTimeUnixNano, span.StartTimeUnixNano)
				require.NotContains(t, span.String(), "double_value")
				spanCount++
			}
		}
		require.Equal(t, expectedSpanCount, spanCount)
	}
	var search struct {
		Data []struct{ Spans []struct{ Warnings []string } }
	}
	require.NoError(t, json.Unmarshal([]byte(fetchText(t, coordinator.APIURL+"/jaeger/api/traces?limit=1")), &search))
	require.Len(t, search.Data[0].Spans, 1)
	require.Contains(t, strings.Join(search.Data[0].Spans[0].Warnings, " "), "host agent-0, not_found")
}
