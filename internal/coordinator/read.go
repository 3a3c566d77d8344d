package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/model"
)

// readTimeout bounds one request to a shard, including the transfer of a large trace.
const readTimeout = time.Minute

// bytesPerSearchResult covers a typical header, its copies, and the further ones that the shards return for it.
const bytesPerSearchResult = 2 << 10

type termsRequest struct {
	Kind   model.TermKind
	Prefix string
}

var (
	searchOperation = shardOperation[model.Query, []model.TraceHeader]{"/shard/v1/search", (*replica).waitForReadIndex, (*replica).searchTraces}
	termsOperation  = shardOperation[termsRequest, model.TermList]{"/shard/v2/terms", (*replica).waitForReadIndex, (*replica).listTerms}

	endPositionOperation = shardOperation[struct{}, int64]{"/shard/v1/end-position", (*replica).waitForReadIndex, (*replica).getEndPosition}
)

// waitForReadIndex fails at once if the store is behind, so that requests skip this replica.
func (r *replica) waitForReadIndex(ctx context.Context) error {
	if err := r.store.CheckReadable(); err != nil {
		return err
	}
	return r.group.WaitForReadIndex(ctx)
}

// checkSalvageFinished must follow waitForReadIndex, and precede a read whose result says that a trace is absent.
func (r *replica) checkSalvageFinished() error {
	return r.store.CheckSalvageFinished(r.group.GetStatus().Term)
}

func (r *replica) searchTraces(ctx context.Context, query model.Query) ([]model.TraceHeader, error) {
	if err := r.checkSalvageFinished(); err != nil {
		return nil, err
	}
	if query.Gap > model.GapNone && query.Status == 0 {
		return r.searchGaps(ctx, query)
	}
	return r.store.SearchWithin(ctx, query, r.node.config.Budget, r.State)
}

// searchGaps skips the complete traces, which have no gap. The tables have the status, whereas the gap needs a read of each trace.
// The second search for collecting traces finds one that was reopened meanwhile.
func (r *replica) searchGaps(ctx context.Context, query model.Query) (headers []model.TraceHeader, _ error) {
	for _, query.Status = range []model.Status{model.StatusCollecting, model.StatusIncomplete, model.StatusCollecting} {
		found, err := r.store.SearchWithin(ctx, query, r.node.config.Budget, r.State)
		if err != nil {
			return nil, err
		}
		headers = append(found, headers...)
	}
	slices.SortStableFunc(headers, func(a, b model.TraceHeader) int { return query.GetCursor(&a).Compare(query.GetCursor(&b)) })
	headers = slices.CompactFunc(headers, func(a, b model.TraceHeader) bool { return a.TraceID == b.TraceID })
	return headers[:min(len(headers), query.Limit)], nil
}

func (r *replica) getEndPosition(context.Context, struct{}) (int64, error) {
	if err := r.checkSalvageFinished(); err != nil {
		return 0, err
	}
	return r.store.GetEndPosition(), nil
}

func (r *replica) listTerms(ctx context.Context, request termsRequest) (model.TermList, error) {
	if err := r.checkSalvageFinished(); err != nil {
		return model.TermList{}, err
	}
	return r.store.ListTerms(ctx, request.Kind, request.Prefix, r.node.config.Budget)
}

// readShards calls read for the shards concurrently.
func readShards(ctx context.Context, shards []int, read func(ctx context.Context, shard int) error) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		group.Go(func() error { return read(ctx, shard) })
	}
	return group.Wait()
}

func (n *Node) listShardIndexes() (shards []int, err error) {
	topology := n.cluster.GetTopology()
	if topology == nil {
		return nil, errNotInitialized
	}
	for shard := range topology.Shards {
		shards = append(shards, shard)
	}
	return shards, nil
}

// ListEndPositions returns the current value for model.Query.EndPositions.
func (n *Node) ListEndPositions(ctx context.Context) ([]int64, error) {
	shards, err := n.listShardIndexes()
	if err != nil {
		return nil, err
	}
	positions := make([]int64, len(shards))
	return positions, readShards(ctx, shards, func(ctx context.Context, shard int) (err error) {
		positions[shard], _, err = endPositionOperation.run(ctx, n, shard, struct{}{})
		return err
	})
}

// Search returns one page of query.Limit results. It fails if any shard cannot answer, so a page is never silently short.
func (n *Node) Search(ctx context.Context, query model.Query) ([]model.TraceHeader, error) {
	shards, err := n.listShardIndexes()
	if err != nil {
		return nil, err
	}
	if err := n.waitForUnavailableShards(ctx, func(int) bool { return true }); err != nil {
		return nil, err
	}
	release, err := n.reserveMemory(ctx, int64(query.Limit)*bytesPerSearchResult)
	if err != nil {
		return nil, err
	}
	defer release()
	return searchShards(ctx, query, shards, func(ctx context.Context, shard int, query model.Query) ([]model.TraceHeader, error) {
		page, _, err := searchOperation.run(ctx, n, shard, query)
		return page, err
	})
}

// searchShards first asks each shard for its expected share of the page plus three standard deviations. It then asks for
// a whole page only from the shards that may have more to contribute.
func searchShards(
	ctx context.Context, query model.Query, shards []int, search func(context.Context, int, model.Query) ([]model.TraceHeader, error),
) (headers []model.TraceHeader, err error) {
	compareHeaders := func(a, b model.TraceHeader) int { return query.GetCursor(&a).Compare(query.GetCursor(&b)) }
	pages, shardQuery, share := make([][]model.TraceHeader, len(shards)), query, float64(query.Limit)/float64(len(shards))
	for shardQuery.Limit = min(query.Limit, int(share+3*math.Sqrt(share))+2); len(shards) > 0; shardQuery.Limit = query.Limit {
		err := readShards(ctx, shards, func(ctx context.Context, shard int) (err error) {
			pages[shard], err = search(ctx, shard, shardQuery)
			return err
		})
		if err != nil {
			return nil, err
		}
		headers = slices.Concat(pages...)
		slices.SortFunc(headers, compareHeaders)
		headers = headers[:min(len(headers), query.Limit)]
		shards = slices.DeleteFunc(shards, func(shard int) bool {
			page := pages[shard]
			return len(page) < shardQuery.Limit || len(headers) == query.Limit && compareHeaders(page[len(page)-1], headers[query.Limit-1]) >= 0
		})
	}
	return headers, nil
}

// ListTerms returns the values of one kind of search term that start with prefix.
func (n *Node) ListTerms(ctx context.Context, kind model.TermKind, prefix string) (merged model.TermList, err error) {
	shards, err := n.listShardIndexes()
	if err != nil {
		return merged, err
	}
	lists := make([]model.TermList, len(shards))
	err = readShards(ctx, shards, func(ctx context.Context, shard int) (err error) {
		lists[shard], _, err = termsOperation.run(ctx, n, shard, termsRequest{kind, prefix})
		return err
	})
	for _, list := range lists {
		merged = model.TermList{Values: append(merged.Values, list.Values...), Truncated: merged.Truncated || list.Truncated}
	}
	slices.Sort(merged.Values)
	merged.Values = slices.Compact(merged.Values)
	return merged, err
}
