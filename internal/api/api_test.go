package api

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpjson"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestGetTrace(t *testing.T) {
	url := startServer(t, newFakeBackend(), "") + "/api/v1/traces/"
	checkResponse(t, url+"1", 200, `{"trace_id":"00000000000000000000000000000001","status":"complete","evidence":"exact","revision":1,`,
		`"triggers":[{"name":"slow","host":"agent-0","accepted_at":"1970-01-01T00:00:00.123Z"}]`,
		`"hosts":[{"host":"agent-0","span_count":1,`, `"missing":[],"warnings":[],`, `"span_hosts":[{"host":"agent-0","span_count":1}],"resourceSpans":[{`,
		`"root_service":"shop/web","root_name":"checkout","duration_ms":1.5,`, `"spanId":"0000000000000001"`)
	checkResponse(t, url+"2", 200, `{"host":"agent-3","reason":"evicted","confirmed":true,"detail":"5 of 12 spans overwritten"}`,
		`"warnings":[{"kind":"parent_not_found","span_id":"0000000000000009"}]`)
	checkResponse(t, url+"3", 200, `"status":"collecting"`, `"hosts":[],"missing":[],"warnings":[],`, `"resourceSpans":[]`)
	checkResponse(t, url+"4", 503, `{"error":{"code":"unavailable","message":"shard 1 has no leader"}}`)
	checkResponse(t, url+"5", 404, `"code":"not_found"`)
	checkResponse(t, url+"xyz", 400, `"code":"invalid"`)
}

func TestBatchEqualsSingleReads(t *testing.T) {
	backend := newFakeBackend()
	backend.addTrace(completeTrace, nil, newSpan(strings.Repeat("x", flushBytes/100), 1, 0))
	api := client.New(startServer(t, backend, ""), "")
	var ids []model.TraceID
	for _, number := range []int{completeTrace, unknownTrace, incompleteTrace, pendingTrace} {
		ids = append(ids, otlptest.NewTraceID(number))
	}
	traces, err := api.GetTraces(t.Context(), slices.Repeat(ids, client.MaxBatchSize/len(ids)))
	require.NoError(t, err)
	for index, actual := range traces[len(traces)-len(ids):] {
		if actual != nil {
			document, err := otlpjson.ConvertToJSON(actual.Protobuf)
			require.NoError(t, err)
			actual.ResourceSpans = []byte("[]")
			require.NoError(t, json.Unmarshal(document, actual))
		}
		expected, _ := api.GetTrace(t.Context(), ids[index])
		if expected != nil { // The batch format lacks these fields.
			expected.RootService, expected.RootName, expected.DurationMS, expected.SpanHosts = "", "", 0, nil
		}
		if formatJSON(t, actual) != formatJSON(t, expected) {
			t.Errorf("batch has %s, expected %s", formatJSON(t, actual), formatJSON(t, expected))
		}
	}
	if _, err := api.GetTraces(t.Context(), slices.Repeat(ids[:1], client.MaxBatchSize+1)); !client.HasStatus(err, 400) {
		t.Errorf("error for too many IDs is %v, expected status 400", err)
	}
	for _, count := range []int{1, 200} { // The shard fails before and after the response has started.
		if _, err := api.GetTraces(t.Context(), append(slices.Repeat(ids[:1], count), otlptest.NewTraceID(unavailableTrace))); !client.HasStatus(err, 503) {
			t.Errorf("error with an unavailable shard after %d traces is %v, expected status 503", count, err)
		}
	}
}

func formatJSON(t *testing.T, value any) string {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}

func TestSearchPages(t *testing.T) {
	api := client.New(startServer(t, newFakeBackend(), ""), "")
	first, err := api.ListTraces(t.Context(), client.Query{Limit: 1})
	require.NoError(t, err)
	actual, err := api.ListTraces(t.Context(), client.Query{Limit: 1, PageToken: first.NextPageToken})
	require.NoError(t, err)
	expected := client.Page{Traces: []client.Summary{{
		TraceID: otlptest.NewTraceID(completeTrace), Status: "complete", AcceptedAt: time.UnixMicro(1).UTC(), DurationMS: 1.5,
		RootService: "shop/web", RootName: "checkout", Services: []string{"shop/web"}, TriggerNames: []string{},
	}}, CoveredTo: time.UnixMicro(3).UTC()}
	if len(first.Traces) != 1 || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("pages are %+v and %+v, expected one trace and %+v", first, actual, expected)
	}
}

// checkQuery ignores the order of terms.
func checkQuery(t *testing.T, actual, expected model.Query, expectedTerms map[model.TermKind]string) {
	t.Helper()
	actualTerms := map[model.TermKind]string{}
	for kind, value := range actual.Terms.All() {
		actualTerms[kind] += string(value)
	}
	if actual.Terms = nil; !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(actualTerms, expectedTerms) {
		t.Fatalf("query is %+v with terms %v, expected %+v with %v", actual, actualTerms, expected, expectedTerms)
	}
}

func TestEverySearchFieldReachesTheBackend(t *testing.T) {
	backend, from, to := newFakeBackend(), time.UnixMilli(1001).UTC(), time.UnixMilli(2002).UTC()
	_, err := client.New(startServer(t, backend, ""), "").ListTraces(t.Context(), client.Query{
		From: from, To: to, Trigger: "a&b", Service: "web", Operation: "GET /", Status: "incomplete", ConfirmedLoss: new(false),
		TraceQL: "{ .a = 1 }", Gap: "none", OtherTriggers: []string{"c"}, OtherServices: []string{"db"}, ReadTime: time.Second,
		HasError: true, MinDuration: time.Microsecond, MaxDuration: time.Hour, Attributes: []string{"payment.id=x=="}, Limit: 7,
	})
	require.NoError(t, err)
	checkQuery(t, *backend.lastQuery.Load(),
		model.Query{From: from, To: to, Status: model.StatusIncomplete, Gap: model.GapNone, ConfirmedLoss: new(false), Limit: 8},
		map[model.TermKind]string{model.TermTrigger: "a&bc", model.TermService: "webdb", model.TermError: ""})
	require.Equal(t, time.Second, backend.lastSearch.Load().Timeout)
	require.Equal(t, []string{
		`{ .a = 1 }`,
		`{ resource.service.name = "web" && name = "GET /" && span.retrace.entry && status = error && duration >= 1000ns } | max(duration) <= 3600000000000ns`,
		`{ (.payment.id = "x==" || event.payment.id = "x==" || instrumentation.payment.id = "x==") }`,
	}, backend.lastSearch.Load().Queries)
	checkResponse(t, startServer(t, backend, "")+"/api/v1/traces?max_duration=1h", 200, "traces") // With a service it bounds spans, not the index.
	checkQuery(t, *backend.lastQuery.Load(), model.Query{MaxDuration: time.Hour, Limit: defaultPageSize + 1}, map[model.TermKind]string{})
}

func TestSearchIgnoresSpaceUnlessItIsQuoted(t *testing.T) {
	backend := newFakeBackend()
	parameters := url.Values{"service": {" web\u00a0"}, "trigger": {`"slow "`}, "attribute": {"payment.id = 7 "}, "min_duration": {"300 ms"}, "order": {"slowest"}}
	checkResponse(t, startServer(t, backend, "")+"/api/v1/traces?"+parameters.Encode(), 200, "traces")
	checkQuery(t, *backend.lastQuery.Load(), model.Query{SlowestFirst: true, EndPositions: []int64{0, 300}, Limit: defaultPageSize + 1},
		map[model.TermKind]string{model.TermService: "web", model.TermTrigger: "slow "})
	require.Equal(t, []string{
		`{ resource.service.name = "web" && duration >= 300000000ns }`,
		`{ (.payment.id = "7" || .payment.id = 7 || event.payment.id = "7" || event.payment.id = 7 || instrumentation.payment.id = "7" || instrumentation.payment.id = 7) }`,
	}, backend.lastSearch.Load().Queries)
}

func TestInvalidSearchNamesTheCause(t *testing.T) {
	url := startServer(t, newFakeBackend(), "") + "/api/v1/traces?"
	for query, expected := range map[string]string{
		"services=web": "unknown parameter", "limit=1001": "1 to 1000", "from=yesterday": "RFC 3339", "min_duration=5": "250ms",
		"status=done": "collecting, complete or incomplete", "operation=x": "requires the parameter service", "attribute=x": "KEY=VALUE",
		"q={a}": "line 1, column 2", "q={}|rate()": "retrace metrics", "gap=yes": "none, suspected or confirmed", "read_time=1h": "at most 50s",
		"page_token=1": "next_page_token", "confirmed_loss=yes": "true or false", "trigger=%zz": "escape",
		"status=complete&status=incomplete": "expected at most 1", "order=oldest": "newest or slowest", "min_duration=2s&max_duration=1s": "is above",
		"from=2027-01-08T10:00:01Z&to=2027-01-08T10:00:00Z": "is after",
	} {
		checkResponse(t, url+query, 400, expected)
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add("service=a&operation=b&limit=3&page_token=5_ab&attribute=k%3Dv&from=2027-01-08T10:00:00Z")
	f.Fuzz(func(t *testing.T, rawQuery string) {
		parameters, _ := url.ParseQuery(rawQuery)
		query, err := buildQuery(parameters)
		if err == nil && (query.Limit < 1 || query.Limit > maxPageSize) || err != nil && !client.HasStatus(err, 400) {
			t.Fatalf("limit is %d and error is %v", query.Limit, err)
		}
	})
}

func TestServerUsesHTTPSWithARotatedCertificate(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, transport.CreateCertificates(directory, time.Hour))
	directory = filepath.Join(directory, "coordinator")
	server, err := Listen(Config{Address: "127.0.0.1:0", CertificateFile: filepath.Join(directory, "tls.crt"), KeyFile: filepath.Join(directory, "tls.key")}, "")
	require.NoError(t, err)
	registry := prometheus.NewRegistry()
	server.Serve(Dependencies{Backend: newFakeBackend(), Metrics: registry}, slog.New(slog.DiscardHandler))
	defer server.Close()
	rotated := t.TempDir()
	require.NoError(t, transport.CreateCertificates(rotated, 48*time.Hour))
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(filepath.Join(rotated, "coordinator"), directory))
	server.Reload()
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Equal(t, "retrace_api_certificate_expiry_timestamp_seconds", families[0].GetName())
	require.InDelta(t, time.Now().Add(48*time.Hour).Unix(), families[0].Metric[0].Gauge.GetValue(), 3600)
	authority, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	require.NoError(t, err)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "coordinator.retrace.internal"}
	tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	api := client.New("https://"+server.listener.Addr().String(), "")
	api.HTTPClient.Transport = &http.Transport{TLSClientConfig: tlsConfig}
	_, err = api.GetTrace(t.Context(), otlptest.NewTraceID(completeTrace))
	require.NoError(t, err)
}

// BenchmarkReadTraces measures server and client together for traces of 10 spans, without the store.
func BenchmarkReadTraces(b *testing.B) {
	backend, ids := newFakeBackend(), make([]model.TraceID, client.MaxBatchSize)
	var spans []*tracepb.Span
	for number := range 10 {
		spans = append(spans, newSpan("operation", number+1, number))
	}
	for index := range ids {
		ids[index] = otlptest.NewTraceID(100 + index)
		backend.addTrace(100+index, nil, spans...)
	}
	api := client.New(startServer(b, backend, ""), "")
	b.Run("json", func(b *testing.B) {
		for b.Loop() {
			_, err := api.GetTrace(b.Context(), ids[0])
			require.NoError(b, err)
		}
	})
	b.Run("batch", func(b *testing.B) {
		for b.Loop() {
			_, err := api.GetTraces(b.Context(), ids)
			require.NoError(b, err)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(ids)), "ns/trace")
	})
}
