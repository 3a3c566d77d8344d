package coordinator

import (
	"context"
	"math"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

const (
	// The builder of a shard's span index takes --memory-limit over builderDivisor, because a node may hold dozens of shards. At
	// maxBuilderBytes its file has about half a pack of 100 KB traces, and takes 100 ms to encode for a query.
	builderDivisor  = 256
	maxBuilderBytes = 16 << 20
)

var (
	spanSearchOperation = newQueryOperation("/shard/v1/span-search", (*replica).searchSpans)
	aggregateOperation  = newQueryOperation("/shard/v1/aggregate", (*replica).aggregateSpans)
)

// queryRequest lets a replica whose span index has holes decline, with a nil response. Its scans would be a thousand times slower.
type queryRequest[Request any] struct {
	Request    Request
	MayDecline bool
}

func newQueryOperation[Request, Response any](
	path string, serve func(*replica, context.Context, Request) (Response, error),
) shardOperation[queryRequest[Request], *Response] {
	return shardOperation[queryRequest[Request], *Response]{path, (*replica).waitForReadIndex, func(r *replica, ctx context.Context, request queryRequest[Request]) (*Response, error) {
		if request.MayDecline && !r.spans.IsGapless() {
			return nil, nil
		}
		if err := r.checkSalvageFinished(); err != nil {
			return nil, err
		}
		response, err := serve(r, ctx, request.Request)
		return &response, err
	}}
}

// runQuery prefers the first replica with a whole span index, because that one has the newest pages and the token columns. Otherwise it
// takes any.
func runQuery[Request, Response any](
	ctx context.Context, n *Node, operation shardOperation[queryRequest[Request], *Response], shard int, request Request,
) (result Response, err error) {
	forwarded := forwardedRequest[queryRequest[Request]]{Shard: shard, Request: queryRequest[Request]{request, true}, CanFailOver: true}
	if _, isUnavailable := n.attempts.unavailableShards.Load(shard); !isUnavailable {
		for _, node := range n.listIndexNodes(shard) {
			if response, err := operation.makeAttempt(ctx, n, node, forwarded); response != nil && err == nil {
				return *response, nil
			}
		}
	}
	response, _, err := operation.run(ctx, n, shard, queryRequest[Request]{request, false})
	if err != nil {
		return result, err
	}
	return *response, nil
}

// listIndexNodes returns the replicas of a shard in the order in which they take over the building of its span index.
func (n *Node) listIndexNodes(shard int) (nodes []membership.Node) {
	topology := n.cluster.GetTopology()
	if topology == nil || shard >= len(topology.Shards) {
		return nil
	}
	for _, name := range topology.Shards[shard] {
		if node, found := topology.FindNode(name); found {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (r *replica) listPrecedingPeers() (peers []peer.Replica) {
	for _, node := range r.node.listIndexNodes(r.shardIndex) {
		if node.Name == r.node.cluster.GetSelf().Name {
			break
		}
		peers = append(peers, peer.Replica{Name: node.Name, Address: node.Address})
	}
	return peers
}

// openSpanIndex sets r.spans. r.store must be set.
func (r *replica) openSpanIndex(directory string) (err error) {
	builderBytes := int64(maxBuilderBytes)
	if limitBytes := r.node.config.Store.MemoryLimitBytes; limitBytes > 0 {
		builderBytes = min(builderBytes, limitBytes/builderDivisor)
	}
	r.spans, err = spanindex.Open(spanindex.Options{
		Directory: filepath.Join(directory, "span-index"), Log: r.store, Peers: r.store.GetPeers(),
		ListPrecedingPeers: r.listPrecedingPeers, FollowInterval: spanindex.DefaultFollowInterval,
		IsReady:      func() bool { return r.group.GetStatus().Ready },
		BuilderBytes: int(builderBytes), Scheduler: r.node.indexScheduler, Budget: r.node.config.Budget, Logger: r.node.logger.With("shard", r.shardIndex),
	})
	if err != nil {
		return err
	}
	r.store.SetSpanIndex(r.spans, spanindex.PeerPattern)
	r.spans.Start()
	return nil
}

func (n *Node) registerQueryMetrics(factory promauto.Factory) {
	countBytes := func() (fileBytes, unindexedBytes float64) {
		for _, value := range n.replicas.Range {
			files, unindexed := value.(*replica).spans.CountBytes()
			fileBytes += float64(files)
			unindexedBytes += float64(unindexed)
		}
		return fileBytes, unindexedBytes
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "retrace_span_index_bytes", Help: "Size of this node's span index files."}, func() float64 {
		fileBytes, _ := countBytes()
		return fileBytes
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "retrace_span_index_pending_bytes", Help: "Size of the packs whose traces a query has to scan."}, func() float64 {
		_, unindexedBytes := countBytes()
		return unindexedBytes
	})
}

// queryShard implements query.Shard.
type queryShard struct{ *replica }

func (s queryShard) ListParts(ctx context.Context, selection *spanindex.Selection) ([]spanindex.Part, error) {
	return s.spans.ListParts(ctx, selection)
}

func (s queryShard) ReadTraces(ctx context.Context, ids []model.TraceID, endPositions []int64, withData bool) ([]model.StoredTrace, error) {
	endPosition := int64(math.MaxInt64)
	if len(endPositions) > 0 {
		endPosition = endPositions[s.shardIndex%len(endPositions)]
	}
	var readCount int
	traces, err := s.getTraces(ids, func() ([][]model.Revision, error) {
		revisions, err := s.store.ReadSearchedTraces(ctx, ids, endPosition, withData)
		readCount = len(revisions)
		return append(revisions, make([][]model.Revision, len(ids)-readCount)...), err
	})
	if err != nil {
		return nil, err
	}
	return traces[:readCount], nil
}

func (r *replica) searchSpans(ctx context.Context, request query.SearchRequest) (query.SearchResult, error) {
	result, err := r.node.queries.Search(ctx, queryShard{r}, request)
	if err != nil || request.LostSpanQuery == nil || !r.store.GetCatalog().HasLoss() {
		return result, err
	}
	lost := *request.LostSpanQuery
	lost.After = request.Traces.After
	lost.Limit = request.Traces.Limit
	headers, err := r.searchTraces(ctx, lost)
	for index := range headers {
		result.AddMatch(query.NewMatch(&lost, &headers[index]), lost.Limit)
	}
	return result, err
}

func (r *replica) aggregateSpans(ctx context.Context, request query.AggregateRequest) (query.Aggregate, error) {
	return r.node.queries.Aggregate(ctx, queryShard{r}, request)
}

// CountShards and the next two methods implement query.Cluster.
func (n *Node) CountShards() (int, error) {
	shards, err := n.listShardIndexes()
	return len(shards), err
}

// SearchShard runs one shard's part of a search on one of its replicas.
func (n *Node) SearchShard(ctx context.Context, shard int, request query.SearchRequest) (query.SearchResult, error) {
	return runQuery(ctx, n, spanSearchOperation, shard, request)
}

// AggregateShard runs one shard's part of an aggregation on one of its replicas.
func (n *Node) AggregateShard(ctx context.Context, shard int, request query.AggregateRequest) (query.Aggregate, error) {
	return runQuery(ctx, n, aggregateOperation, shard, request)
}
