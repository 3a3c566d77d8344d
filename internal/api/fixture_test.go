package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// The trace numbers of newFakeBackend.
const (
	completeTrace = iota + 1
	incompleteTrace
	pendingTrace
	unavailableTrace
	unknownTrace
)

const baseUnixNano = 1_800_000_000_000_000_000

const markupName = `<img src=x onerror="document.title='markup'">`

type fakeBackend struct {
	Backend     // Nil: a call of any other method is a bug in the test.
	traces      map[model.TraceID]model.StoredTrace
	headers     []model.TraceHeader // Newest first.
	status      model.ClusterStatus
	service     string        // Of the spans that addTrace adds.
	isTruncated bool          // Of every list.
	readDelay   time.Duration // Of each trace that a query reads.
	lastQuery   atomic.Pointer[model.Query]
	lastSearch  atomic.Pointer[query.SearchRequest]
}

func newSpan(name string, number, parentNumber int) *tracepb.Span {
	span := otlptest.NewSpan(0, name, otlptest.NewAttribute("attempt", 3))
	id, parentID := otlptest.NewTraceID(number), otlptest.NewTraceID(parentNumber)
	if span.SpanId = id[8:]; parentNumber != 0 {
		span.ParentSpanId = parentID[8:]
	}
	span.StartTimeUnixNano = baseUnixNano + uint64(number)*1_000_000
	span.EndTimeUnixNano = span.StartTimeUnixNano + 5_000_000
	return span
}

func newTimedSpan(name string, number, parentNumber int, startMS, endMS float64) *tracepb.Span {
	span := newSpan(name, number, parentNumber)
	span.StartTimeUnixNano, span.EndTimeUnixNano = baseUnixNano+uint64(startMS*1e6), baseUnixNano+uint64(endMS*1e6)
	return span
}

func newFakeBackend() *fakeBackend {
	backend := &fakeBackend{service: "shop/web", traces: map[model.TraceID]model.StoredTrace{
		otlptest.NewTraceID(pendingTrace): {Pending: []model.Trigger{{Name: "slow", Host: "agent-0"}}},
	}}
	failed := newSpan(markupName, 2, 1)
	failed.Kind, failed.Status = tracepb.Span_SPAN_KIND_CLIENT, &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR, Message: "declined"}
	failed.Events = []*tracepb.Span_Event{{Name: "retry", TimeUnixNano: failed.EndTimeUnixNano}}
	backend.addTrace(completeTrace, nil, newSpan("checkout", 1, 0))
	backend.addTrace(incompleteTrace, []manifest.Missing{
		{Host: "agent-3", Reason: model.ReasonEvicted, Confirmed: true, Cause: manifest.CauseEvicted, LostSpanCount: 5, TotalSpanCount: 12},
		{Host: "agent-4", Reason: model.ReasonUnreachable},
	}, newSpan("checkout", 1, 0), failed)
	return backend
}

func (b *fakeBackend) addTrace(number int, missing []manifest.Missing, spans ...*tracepb.Span) {
	id := otlptest.NewTraceID(number)
	description := manifest.Manifest{
		Status: model.StatusComplete, Evidence: manifest.EvidenceExact, StoredAtUnixMicro: 2_000_000, Gaps: missing,
		Triggers: []model.Trigger{{Name: "slow", Host: "agent-0", AcceptedAtUnixMicro: 123_000}},
		Hosts:    []manifest.Host{{Name: "agent-0", PinnedAtUnixMicro: 1_000_000}},
	}
	if len(missing) > 0 {
		description.Status = model.StatusIncomplete
		description.Warnings = []manifest.Warning{{Kind: "parent_not_found", SpanID: [8]byte{7: 9}}}
	}
	var encoder block.Encoder
	for _, span := range spans {
		span.TraceId = id[:]
		encoder.AddSpan(otlptest.NewSource(b.service), otlptest.Marshal(span))
	}
	header := model.TraceHeader{TraceID: id, Revision: 1, Status: description.Status, AcceptedAtUnixMicro: int64(number),
		StartUnixNano: baseUnixNano + 1_000_000, EndUnixNano: baseUnixNano + 2_500_000}
	if len(missing) > 0 {
		header.Terms = model.AppendTerm(header.Terms, model.TermError, "")
	}
	header.Terms = model.AppendTerm(header.Terms, model.TermService, "shop/web")
	header.Terms = model.AppendTerm(header.Terms, model.TermOperation, "shop/web\x00checkout")
	header.Terms = model.AppendTerm(header.Terms, model.TermRoot, "shop/web\x00checkout")
	b.headers = slices.Insert(b.headers, 0, header)
	b.traces[id] = model.StoredTrace{Revisions: []model.Revision{
		{Header: header, Manifest: description.Append(nil), Data: []model.HostData{{Blocks: encoder.AppendBlock(nil)}}},
	}}
}

func (b *fakeBackend) ForEachTrace(_ context.Context, ids []model.TraceID, visit func(model.TraceID, model.StoredTrace) error) error {
	for _, id := range ids {
		if id == otlptest.NewTraceID(unavailableTrace) {
			return errors.New("shard 1 has no leader")
		}
		if err := visit(id, b.traces[id]); err != nil {
			return err
		}
	}
	return nil
}

// Search applies only the cursor and the limit.
func (b *fakeBackend) Search(_ context.Context, query model.Query) (headers []model.TraceHeader, _ error) {
	b.lastQuery.Store(&query)
	for _, header := range b.headers {
		if len(headers) < query.Limit && (query.After == nil || header.AcceptedAtUnixMicro < query.After.AcceptedAtUnixMicro) {
			headers = append(headers, header)
		}
	}
	return headers, nil
}

func (b *fakeBackend) ListTerms(_ context.Context, kind model.TermKind, prefix string) (model.TermList, error) {
	return model.TermList{Truncated: b.isTruncated, Values: slices.DeleteFunc(b.headers[0].Terms.ListValues(kind), func(value string) bool { return !strings.HasPrefix(value, prefix) })}, nil
}

func (*fakeBackend) CountShards() (int, error) { return 1, nil }

func (b *fakeBackend) SearchShard(ctx context.Context, _ int, request query.SearchRequest) (query.SearchResult, error) {
	b.lastSearch.Store(&request)
	b.lastQuery.Store(&request.Traces)
	return query.NewEngine(nil).Search(ctx, b, request)
}

func (b *fakeBackend) AggregateShard(ctx context.Context, _ int, request query.AggregateRequest) (query.Aggregate, error) {
	return query.NewEngine(nil).Aggregate(ctx, b, request)
}

func (*fakeBackend) CountDeferred() int { return 0 }

// ListParts makes every trace a candidate.
func (b *fakeBackend) ListParts(context.Context, *spanindex.Selection) ([]spanindex.Part, error) {
	var candidates []spanindex.Candidate
	for _, header := range b.headers {
		candidates = append(candidates, spanindex.Candidate{TraceID: header.TraceID, AcceptedAtUnixMicro: header.AcceptedAtUnixMicro, MaxSpanDuration: model.MaxTraceDuration})
	}
	load := func(context.Context) ([]spanindex.Part, []spanindex.Candidate, error) { return nil, candidates, nil }
	return []spanindex.Part{{MaxAcceptedAt: candidates[0].AcceptedAtUnixMicro, Load: load}}, nil
}

func (b *fakeBackend) ReadTraces(_ context.Context, ids []model.TraceID, _ []int64, _ bool) ([]model.StoredTrace, error) {
	time.Sleep(b.readDelay)
	return []model.StoredTrace{b.traces[ids[0]]}, nil
}

func (b *fakeBackend) ListUnresolved(context.Context) client.UnresolvedList {
	return client.UnresolvedList{Unresolved: []client.Unresolved{}, Truncated: b.isTruncated}
}

func (*fakeBackend) GetRecoveryAdvice() string { return "" }

func (b *fakeBackend) GetClusterStatus(context.Context) model.ClusterStatus { return b.status }

// startServer returns the base URL. It requires tokens if credentialsDirectory is not empty.
func startServer(t testing.TB, backend Backend, credentialsDirectory string) string {
	guard, err := httpapi.NewGuard(httpapi.GuardOptions{Address: "127.0.0.1:0", CredentialsDirectory: credentialsDirectory})
	require.NoError(t, err)
	server := httptest.NewServer(newHandler(Dependencies{Backend: backend, Metrics: prometheus.NewRegistry()}, guard))
	t.Cleanup(server.Close)
	return server.URL
}

func getResponse(t *testing.T, url, acceptedType string) (int, []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Accept", acceptedType)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, body
}

func checkResponse(t *testing.T, url string, expectedStatus int, expectedParts ...string) {
	t.Helper()
	status, body := getResponse(t, url, "*/*")
	for _, expected := range expectedParts {
		if status != expectedStatus || !strings.Contains(string(body), expected) {
			t.Errorf("GET %s gave %d %s\nexpected %d with %s", url, status, body, expectedStatus, expected)
		}
	}
}

func (*fakeBackend) PromoteTraces(context.Context, []model.TraceID) {}
