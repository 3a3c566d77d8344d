// Package query answers the questions that need spans: a TraceQL search, metrics, a comparison, and the lists of attributes and
// of calls between services. docs/query.md describes them for users.
//
// Each has two halves. One replica of every shard reads its own traces (Engine), and the node that got the request combines their
// small results (Cluster). On a shard, package spanindex yields candidates, and each candidate is read and evaluated as a read by
// ID would show it. So the index can make a query slow, but not wrong.
//
// A search reads the candidates from the newest on, and an aggregation in the order of a hash of their IDs. Either stops at its
// timeout, after a prefix of that order: a search then says how far it got, and an aggregation has a uniform sample.
package query

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// Filter selects spans.
type Filter struct {
	// Queries holds TraceQL. A trace matches if each of them selects a span, and the selected spans are those of the first.
	Queries []string
	// Traces has the conditions on whole traces, and the order and the page of a search.
	Traces model.Query
	// SpanFrom and SpanTo restrict the spans that the first query selects: SpanFrom <= start < SpanTo. A zero time sets no bound.
	SpanFrom, SpanTo time.Time
}

// Shard is the replica that an Engine reads. It must reflect every commit before the request.
type Shard interface {
	ListParts(ctx context.Context, selection *spanindex.Selection) ([]spanindex.Part, error)
	// CountDeferred returns the count of traces that wait on their hosts, and so are in no result yet.
	CountDeferred() int
	// ReadTraces returns a prefix of the traces, at least one, within store.SearchReadBytes. It leaves out the revisions from
	// the shard's element of endPositions on, if there is one.
	ReadTraces(ctx context.Context, ids []model.TraceID, endPositions []int64, withData bool) ([]model.StoredTrace, error)
}

// Cluster sends a request to some replica of a shard.
type Cluster interface {
	CountShards() (int, error)
	SearchShard(ctx context.Context, shard int, request SearchRequest) (SearchResult, error)
	AggregateShard(ctx context.Context, shard int, request AggregateRequest) (Aggregate, error)
}

// LimitError says that the result of a valid query is too large.
type LimitError struct{ Message string }

func (e *LimitError) Error() string { return e.Message }

// plan is a parsed Filter.
type plan struct {
	spanindex.Selection
	traces *model.Query
}

func newPlan(filter *Filter) (*plan, error) {
	p := &plan{traces: &filter.Traces}
	p.Terms = filter.Traces.Terms
	p.Bounds = spanindex.Bounds{Accepted: convertRange(filter.Traces.From, filter.Traces.To), SpanStart: convertRange(filter.SpanFrom, filter.SpanTo)}
	for _, text := range filter.Queries {
		parsed, err := traceql.ParseGenerated(text)
		if err != nil {
			return nil, err
		}
		p.Queries = append(p.Queries, parsed)
	}
	if len(p.Queries) == 0 {
		return nil, fmt.Errorf("the filter has %d queries, expected at least 1", len(p.Queries))
	}
	return p, nil
}

func convertRange(from, to time.Time) spanindex.Range {
	converted := spanindex.Range{Min: math.MinInt64, Max: math.MaxInt64}
	if !from.IsZero() {
		converted.Min = from.UnixMicro()
	}
	if !to.IsZero() {
		converted.Max = to.UnixMicro() - 1
	}
	return converted
}
