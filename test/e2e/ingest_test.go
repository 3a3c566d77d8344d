package e2e

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
)

const protobufContentType = "application/x-protobuf"

type clusterTest func(*testing.T, *localcluster.Cluster)

// runConcurrently runs subtests that share a cluster and mostly wait, without the limit of -test.parallel.
func runConcurrently(t *testing.T, cluster *localcluster.Cluster, tests map[string]clusterTest) {
	var group sync.WaitGroup
	for name, test := range tests {
		group.Go(func() { t.Run(name, func(t *testing.T) { test(t, cluster) }) })
	}
	group.Wait()
}

func TestIngest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(6), BufferBytes: 64 * bytesize.MB})
	runConcurrently(t, cluster, map[string]clusterTest{
		"samples from stock SDKs": checkSamplesAreUnaltered,
		"trace ID forms":          checkTraceIDForms,
		"16 MB batch":             checkLargeBatch,
		"unusual spans":           checkUnusualSpans,
		"malformed input":         checkMalformedInput,
	})
}

func encodeTraces(t *testing.T, traces ptrace.Traces) []byte {
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	return body
}

func compressWithGzip(body []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(body) // A bytes.Buffer does not fail.
	writer.Close()
	return compressed.Bytes()
}

func requireExportStatus(t *testing.T, agent *localcluster.Node, expected int, body []byte, contentType, encoding string) []byte {
	t.Helper()
	actual, response := sendRequest(t, http.MethodPost, agent.HTTPURL+"/v1/traces", body, "Content-Type", contentType, "Content-Encoding", encoding)
	if actual != expected {
		t.Fatalf("expected status %d, actual %d: %q", expected, actual, response)
	}
	return response
}

// addSpansByTrace appends each span, with its resource and scope, as OTLP/JSON.
func addSpansByTrace(t *testing.T, spansByTrace map[client.TraceID][]string, traces ptrace.Traces) {
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				single := ptrace.NewTraces()
				singleResource := single.ResourceSpans().AppendEmpty()
				singleResource.SetSchemaUrl(resource.SchemaUrl())
				resource.Resource().CopyTo(singleResource.Resource())
				singleScope := singleResource.ScopeSpans().AppendEmpty()
				singleScope.SetSchemaUrl(scope.SchemaUrl())
				scope.Scope().CopyTo(singleScope.Scope())
				span.CopyTo(singleScope.Spans().AppendEmpty())
				document, err := new(ptrace.JSONMarshaler).MarshalTraces(single)
				require.NoError(t, err)
				id := client.TraceID(span.TraceID())
				spansByTrace[id] = append(spansByTrace[id], string(document))
			}
		}
	}
}

func checkSamplesAreUnaltered(t *testing.T, cluster *localcluster.Cluster) {
	expected, actual := map[client.TraceID][]string{}, map[client.TraceID][]string{}
	for index, name := range []string{"go-client.pb", "go-server.pb", "node-client.json", "node-server.pb"} {
		body, err := os.ReadFile(filepath.Join("../../testdata/otlp-samples", name))
		require.NoError(t, err)
		contentType, unmarshal := protobufContentType, new(ptrace.ProtoUnmarshaler).UnmarshalTraces
		if filepath.Ext(name) == ".json" {
			contentType, unmarshal = "application/json", new(ptrace.JSONUnmarshaler).UnmarshalTraces
		}
		traces, err := unmarshal(body)
		require.NoError(t, err)
		addSpansByTrace(t, expected, traces)
		requireExportStatus(t, cluster.Agents[index], http.StatusOK, body, contentType, "")
		requireExportStatus(t, cluster.Agents[index], http.StatusOK, encodeTraces(t, traces), protobufContentType, "") // Duplicates in another encoding.
	}
	for id := range expected {
		triggerTrace(t, cluster.Agents[0], id, "sample")
	}
	for id := range expected {
		addSpansByTrace(t, actual, decodeSpans(t, waitForTrace(t, cluster.Coordinators[0], id)))
		slices.Sort(expected[id])
		if slices.Sort(actual[id]); !slices.Equal(expected[id], actual[id]) {
			t.Errorf("trace %s: expected %v, actual %v", id, expected[id], actual[id])
		}
	}
}

func checkTraceIDForms(t *testing.T, cluster *localcluster.Cluster) {
	for exported, triggered := range map[string]string{
		"00000000000000000AF7651916CD43DD": "AF7651916cd43dd",
		"b7ad6b7169203331":                 "0000000000000000B7AD6B7169203331",
	} {
		now, agent := time.Now().UnixNano(), cluster.Agents[0]
		requireExportStatus(t, agent, http.StatusOK, fmt.Appendf(nil, `{"resourceSpans": [{"scopeSpans": [{"spans": [{"traceId": %q,
			"spanId": "00F067AA0BA902B7", "name": "root", "startTimeUnixNano": "%d", "endTimeUnixNano": %[2]d}]}]}]}`, exported, now), "application/json", "")
		body := fmt.Appendf(nil, `{"trace_id": %q, "name": "slow"}`, triggered)
		if status, response := sendRequest(t, http.MethodPost, agent.HTTPURL+"/api/v1/triggers", body); status != http.StatusAccepted {
			t.Fatalf("trigger: status %d: %s", status, response)
		}
		id, err := client.ParseTraceID(exported)
		require.NoError(t, err)
		requireTrace(t, waitForTrace(t, cluster.Coordinators[0], id), client.StatusComplete, "root")
	}
}

func checkLargeBatch(t *testing.T, cluster *localcluster.Cluster) {
	const spansPerBatch = 2100
	id := newTraceID()
	newBatch := func(firstSpanID uint64) []byte {
		spans := make([]testSpan, spansPerBatch)
		for index := range spans {
			spanID := firstSpanID + uint64(index)
			spans[index] = testSpan{name: "large", id: spanID, parentID: min(spanID-1, 1), customize: func(span ptrace.Span) {
				content := make([]byte, 8000)
				_, _ = rand.Read(content) // It never fails.
				span.Attributes().PutEmptyBytes("content").FromRaw(content)
			}}
		}
		return encodeTraces(t, buildTraces(id, "large", spans...))
	}
	requireExportStatus(t, cluster.Agents[4], http.StatusOK, compressWithGzip(newBatch(1)), protobufContentType, "gzip")
	exporter, err := otlpclient.New("grpc://"+cluster.Agents[5].GRPCAddress, nil)
	require.NoError(t, err)
	defer exporter.Close()
	_, err = exporter.Send(newWaitContext(t), newBatch(1+spansPerBatch))
	require.NoError(t, err)
	triggerTrace(t, cluster.Agents[4], id, "large")
	if trace := waitForTrace(t, cluster.Coordinators[0], id); trace.Status != client.StatusComplete || decodeSpans(t, trace).SpanCount() != 2*spansPerBatch {
		t.Errorf("trace is %s with hosts %+v and missing hosts %+v", trace.Status, trace.Hosts, trace.Missing)
	}
}

func checkUnusualSpans(t *testing.T, cluster *localcluster.Cluster) {
	const markup = "<script>alert(1)</script>\x1b[2J\x00"
	id := newTraceID()
	sendTraces(t, cluster.Agents[0], buildTraces(id, "caller", testSpan{name: markup, id: 1},
		testSpan{name: "invalid UTF-8", id: 2, parentID: 1, customize: func(span ptrace.Span) { span.Attributes().PutStr("text", "a\xffb") }},
		testSpan{name: "shared ID", id: 3, parentID: 1, customize: func(span ptrace.Span) { span.SetKind(ptrace.SpanKindClient) }}))
	sendTraces(t, cluster.Agents[1], buildTraces(id, "callee",
		testSpan{name: "shared ID", id: 3, parentID: 1, customize: func(span ptrace.Span) { span.SetKind(ptrace.SpanKindServer) }}))
	triggerTrace(t, cluster.Agents[0], id, "unusual")
	trace := waitForTrace(t, cluster.Coordinators[0], id)
	requireTrace(t, trace, client.StatusComplete, markup, "invalid UTF-8", "shared ID", "shared ID")
	for _, span := range listSpans(decodeSpans(t, trace)) {
		if actual := span.Attributes().AsRaw()["text"]; span.Name() == "invalid UTF-8" && actual != "a\uFFFDb" {
			t.Errorf("expected a replacement character, actual %q", actual)
		}
	}
}

func checkMalformedInput(t *testing.T, cluster *localcluster.Cluster) {
	intactID, damagedID, agent := newTraceID(), newTraceID(), cluster.Agents[2]
	body := slices.Concat(
		encodeTraces(t, buildTraces(damagedID, "shop", testSpan{name: "root", id: 1}, testSpan{name: "broken", id: 2, parentID: 1})),
		encodeTraces(t, buildTraces(intactID, "shop", testSpan{name: "root", id: 1})))
	body = bytes.Replace(body, []byte("\x06broken"), []byte("\x7fbroken"), 1) // The name now extends past its span.
	if response := requireExportStatus(t, agent, http.StatusOK, body, protobufContentType, ""); !strings.Contains(string(response), "malformed") {
		t.Errorf("expected a partial success, actual %q", response)
	}
	requireExportStatus(t, agent, http.StatusBadRequest, []byte("not protobuf"), protobufContentType, "")
	requireExportStatus(t, agent, http.StatusBadRequest, []byte(`{"resourceSpans": [`), "application/json", "")
	requireExportStatus(t, agent, http.StatusRequestEntityTooLarge, compressWithGzip(make([]byte, 100*bytesize.MB)), protobufContentType, "gzip")

	triggerTrace(t, agent, intactID, "intact")
	triggerTrace(t, agent, damagedID, "damaged")
	requireTrace(t, waitForTrace(t, cluster.Coordinators[0], intactID), client.StatusComplete, "root")
	damaged := waitForTrace(t, cluster.Coordinators[0], damagedID)
	requireTrace(t, damaged, client.StatusIncomplete, "root")
	if missing := damaged.Missing[0]; missing.Host != agent.Host || missing.Reason != "spans_dropped" {
		t.Errorf("expected spans_dropped on %s, actual %+v", agent.Host, damaged.Missing)
	}
}
