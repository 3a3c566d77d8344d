package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/model"
)

// readTimeout bounds a whole read, including the transfer of large traces.
const readTimeout = time.Minute

type termsRequest struct {
	Kind   model.TermKind
	Prefix string
}

var (
	lookupOperation = shardOperation[[]model.TraceID, []model.StoredTrace]{"/shard/v1/lookup", (*replica).waitForReadIndex, (*replica).getTraces}
	searchOperation = shardOperation[model.Query, []model.TraceHeader]{"/shard/v1/search", (*replica).waitForReadIndex, (*replica).searchTraces}
	termsOperation  = shardOperation[termsRequest, []string]{"/shard/v1/terms", (*replica).waitForReadIndex, (*replica).listTerms}
)

func (r *replica) waitForReadIndex(ctx context.Context) error { return r.group.WaitForReadIndex(ctx) }

// getTraces reads the pending triggers before the store, so a trace that finishes in between is in both, not neither.
func (r *replica) getTraces(ctx context.Context, ids []model.TraceID) ([]model.StoredTrace, error) {
	traces := make([]model.StoredTrace, len(ids))
	for i, id := range ids {
		traces[i].Pending = r.GetTriggers(id)
	}
	revisions, err := r.store.Lookup(ctx, ids, true)
	if err != nil {
		return nil, err
	}
	for i := range traces {
		traces[i].Revisions = revisions[i]
	}
	return traces, nil
}

func (r *replica) searchTraces(ctx context.Context, query model.Query) ([]model.TraceHeader, error) {
	return r.store.Search(ctx, query)
}

func (r *replica) listTerms(ctx context.Context, request termsRequest) ([]string, error) {
	return r.store.ListTerms(ctx, request.Kind, request.Prefix)
}

// readShards calls read for all shards concurrently, and returns their results in shard order.
func readShards[Result any](ctx context.Context, n *Node, read func(ctx context.Context, shard int) (Result, error)) ([]Result, error) {
	topology := n.cluster.GetTopology()
	if topology == nil {
		return nil, errNotInitialized
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	results := make([]Result, len(topology.Shards))
	for shard := range results {
		group.Go(func() (err error) {
			results[shard], err = read(ctx, shard)
			return err
		})
	}
	return results, group.Wait()
}

// GetTraces reads traces linearizably. The result is parallel to ids.
func (n *Node) GetTraces(ctx context.Context, ids []model.TraceID) ([]model.StoredTrace, error) {
	topology := n.cluster.GetTopology()
	if topology == nil {
		return nil, errNotInitialized
	}
	idsByShard := make([][]model.TraceID, len(topology.Shards))
	for _, id := range ids {
		shard := id.Shard(len(idsByShard))
		idsByShard[shard] = append(idsByShard[shard], id)
	}
	tracesByShard, err := readShards(ctx, n, func(ctx context.Context, shard int) (traces []model.StoredTrace, err error) {
		if len(idsByShard[shard]) > 0 {
			traces, _, err = lookupOperation.run(ctx, n, shard, idsByShard[shard])
		}
		return traces, err
	})
	if err != nil {
		return nil, err
	}
	traces := make([]model.StoredTrace, len(ids))
	for i, id := range ids {
		shard := id.Shard(len(idsByShard))
		traces[i], tracesByShard[shard] = tracesByShard[shard][0], tracesByShard[shard][1:]
	}
	return traces, nil
}

// Search returns one page of results. It fails if any shard cannot answer, so a page is never silently short.
func (n *Node) Search(ctx context.Context, query model.Query) ([]model.TraceHeader, error) {
	pages, err := readShards(ctx, n, func(ctx context.Context, shard int) ([]model.TraceHeader, error) {
		page, _, err := searchOperation.run(ctx, n, shard, query)
		return page, err
	})
	if err != nil {
		return nil, err
	}
	headers := slices.Concat(pages...)
	slices.SortFunc(headers, func(a, b model.TraceHeader) int { return a.GetCursor().Compare(b.GetCursor()) })
	return headers[:min(len(headers), cmp.Or(query.Limit, len(headers)))], nil
}

// ListTerms returns the sorted, distinct values of one kind of search term that start with prefix.
func (n *Node) ListTerms(ctx context.Context, kind model.TermKind, prefix string) ([]string, error) {
	lists, err := readShards(ctx, n, func(ctx context.Context, shard int) ([]string, error) {
		values, _, err := termsOperation.run(ctx, n, shard, termsRequest{kind, prefix})
		return values, err
	})
	if err != nil {
		return nil, err
	}
	values := slices.Concat(lists...)
	slices.Sort(values)
	return slices.Compact(values), nil
}
