package query_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/query/querytest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// smallBuilderBytes makes a file of about ten pages, so that a few hundred traces go through two levels of merges.
const smallBuilderBytes = 6000

// history applies random changes to a cluster, and keeps the traces that should remain.
type history struct {
	t           *testing.T
	random      *rand.Rand
	cluster     *querytest.Cluster
	directories []string
	traces      []*testTrace
	now         time.Time
	lastNumber  int
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), cluster: &querytest.Cluster{Engine: query.NewEngine(nil)}, now: baseTime}
	for range 1 + seed%3 {
		directory := t.TempDir()
		h.directories = append(h.directories, directory)
		h.cluster.Shards = append(h.cluster.Shards, querytest.NewShard(t, directory, smallBuilderBytes))
	}
	return h
}

func (h *history) addRevision(trace *testTrace, spanCount int) {
	var spans []*traceql.Span
	for range spanCount {
		spans = append(spans, drawSpan(h.random, trace, len(trace.spans)+len(spans)+1))
	}
	if len(trace.spans) > 0 && h.random.IntN(3) == 0 {
		spans = append(spans, drawOne(h.random, trace.spans...))
	}
	h.cluster.GetShard(trace.header.TraceID).AddRevision(trace.createRevision(fmt.Sprint("t", h.random.IntN(4)), spans...))
}

func (h *history) removeTraces(ids ...model.TraceID) {
	h.traces = slices.DeleteFunc(h.traces, func(trace *testTrace) bool { return slices.Contains(ids, trace.header.TraceID) })
}

func (h *history) applyChange() {
	shardIndex := h.random.IntN(len(h.directories))
	shard := h.cluster.Shards[shardIndex]
	switch draw := h.random.IntN(1000); {
	case draw < 650 || len(h.traces) == 0:
		h.now = h.now.Add(time.Duration(h.random.IntN(2)) * time.Second) // Half of the traces share their time.
		h.lastNumber++
		trace := newTestTrace(h.lastNumber, h.now.Add(-drawOne(h.random, 0, 0, 0, time.Minute)))
		h.traces = append(h.traces, trace)
		h.addRevision(trace, h.random.IntN(7))
	case draw < 880:
		trace := drawOne(h.random, h.traces[max(len(h.traces)-60, 0):]...)
		if draw < 660 { // As a restore does.
			trace.header.AcceptedAtUnixMicro -= 5_000_000
		}
		h.addRevision(trace, h.random.IntN(3))
	case draw < 930:
		shard.SealPack()
	case draw < 936:
		shard.FollowsPeer = !shard.FollowsPeer
	case draw < 970:
		if shard.FollowsPeer && shard.Peer != nil && draw%2 == 0 {
			require.NoError(h.t, shard.Peer.CatchUp(h.t.Context()))
		}
		require.NoError(h.t, shard.Index.CatchUp(h.t.Context()))
	case draw < 985:
		id := drawOne(h.random, h.traces...).header.TraceID
		h.cluster.GetShard(id).Purge(id)
		h.removeTraces(id)
	case draw < 989:
		h.removeTraces(shard.ExpirePack()...)
	case draw < 991: // The disk is replaced, and another replica has the old index.
		shard.Peer = shard.Index
		h.directories[shardIndex] = h.t.TempDir()
		shard.OpenIndex(h.t, h.directories[shardIndex], smallBuilderBytes)
	case draw < 994:
		shard.OpenIndex(h.t, h.directories[shardIndex], smallBuilderBytes)
	default:
		h.damageFile(h.directories[shardIndex])
	}
}

func (h *history) damageFile(directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(h.t, err)
	if len(paths) == 0 {
		return
	}
	path := drawOne(h.random, paths...)
	content, err := os.ReadFile(path)
	require.NoError(h.t, err)
	content[h.random.IntN(len(content))] ^= 1 << h.random.IntN(8)
	require.NoError(h.t, os.WriteFile(path, content, 0o600))
	if h.random.IntN(3) == 0 {
		require.NoError(h.t, os.Remove(path))
	}
}

// checkSearch follows the pages of a search, some of which end at once.
func (h *history) checkSearch(filter query.Filter) (matchCount int) {
	request := query.SearchRequest{Filter: filter, UsesSpanDuration: h.random.IntN(2) == 0, ShownSpanCount: 1, Timeout: noTimeout}
	request.Traces.Limit = drawOne(h.random, 3, 40, 1000)
	request.Traces.SlowestFirst = h.random.IntN(3) == 0
	if !request.Traces.SlowestFirst && h.random.IntN(4) == 0 {
		request.Timeout = 0
	}
	type result struct {
		cursor    model.Cursor
		spanCount int
	}
	var expected, actual []result
	for _, trace := range h.traces {
		selected := trace.selectSpans(h.t, filter)
		if len(selected) == 0 {
			continue
		}
		cursor := request.Traces.GetCursor(&trace.header)
		if request.Traces.SlowestFirst && request.UsesSpanDuration {
			cursor.Duration = slices.MaxFunc(selected, func(a, b *traceql.Span) int { return int(a.GetDuration() - b.GetDuration()) }).GetDuration()
		}
		expected = append(expected, result{cursor, len(selected)})
	}
	slices.SortFunc(expected, func(a, b result) int { return a.cursor.Compare(b.cursor) })
	maxCount := 4 * request.Traces.Limit
	for len(actual) < maxCount {
		page, err := query.Search(h.t.Context(), h.cluster, request)
		require.NoError(h.t, err)
		for _, match := range page.Matches {
			actual = append(actual, result{match.Cursor, match.Summary.MatchedSpanCount})
		}
		request.Traces.After = page.TimedOutAt
		if len(page.Matches) == request.Traces.Limit {
			request.Traces.After = &actual[len(actual)-1].cursor
		} else if page.TimedOutAt == nil {
			break
		}
	}
	require.Equal(h.t, expected[:min(len(expected), maxCount)], actual[:min(len(actual), maxCount)], "%+v", request)
	return len(expected)
}

func (h *history) checkMetrics(filter query.Filter) {
	const step = time.Minute
	if filter.SpanFrom.IsZero() {
		filter.SpanFrom = baseTime.Add(-2 * time.Minute)
	}
	filter.SpanTo = filter.SpanFrom.Add(10 * step)
	expected, actual := make(map[string]float64), make(map[string]float64)
	for _, trace := range h.traces {
		for _, span := range trace.selectSpans(h.t, filter) {
			key := fmt.Sprint(string(otlp.GetServiceName(span.Source)), filter.SpanFrom.Add(getStart(span).Sub(filter.SpanFrom).Truncate(step)))
			expected[key] += span.GetDuration().Seconds()
		}
	}
	filter.Queries = slices.Clone(filter.Queries)
	filter.Queries[0] += " | sum_over_time(duration) by (resource.service.name)"
	metrics, err := query.ComputeMetrics(h.t.Context(), h.cluster, query.MetricsRequest{Filter: filter, Step: step, Timeout: noTimeout})
	require.NoError(h.t, err)
	require.False(h.t, metrics.Sample.IsSampled)
	for _, series := range metrics.Series {
		for _, point := range series.Points {
			actual[fmt.Sprint(series.Labels["resource.service.name"], point.Time)] = point.Value
		}
	}
	require.ElementsMatch(h.t, slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual)), "%+v", filter)
	require.InDeltaMapValues(h.t, expected, actual, 1e-6, "%+v", filter)
}

// checkPacks requires that a search of the headers keeps the pack of each trace that has terms.
func (h *history) checkPacks(terms model.Terms) {
	for _, shard := range h.cluster.Shards {
		packs, err := shard.Index.SelectPacks(h.t.Context(), shard.GetCatalog().ListPacks(), terms)
		require.NoError(h.t, err)
		for _, trace := range h.traces {
			if id := trace.header.TraceID; h.cluster.GetShard(id) == shard && trace.header.Terms.ContainsAll(terms) {
				position := shard.GetLastPosition(id)
				require.True(h.t, slices.ContainsFunc(packs, func(pack catalog.Pack) bool { return position >= pack.Position && position < pack.GetEndPosition() }), "trace %s", id)
			}
		}
	}
}

// TestEngineEqualsPlainEvaluation queries a store whose index is partly built, merged, purged, expired, copied, reopened and damaged.
func TestEngineEqualsPlainEvaluation(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h, matchingCount := newHistory(t, seed), 0
			for range 12 {
				for range 80 {
					h.applyChange()
				}
				for range 6 {
					filter := drawFilter(h.random, h.now)
					matchingCount += min(h.checkSearch(filter), 1)
					h.checkMetrics(filter)
					h.checkPacks(model.AppendTerm(slices.Clone(filter.Traces.Terms), model.TermTrigger, "t2"))
				}
			}
			require.Greater(t, matchingCount, 24, "too few of the 72 queries have a match")
		})
	}
}
