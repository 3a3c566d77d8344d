package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/indexer"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
)

const (
	// shardTimeout is how long a request waits for a shard that cannot answer, as during an election.
	shardTimeout = 8 * time.Second
	// attemptTimeout is how long one replica gets to start its answer before the next is asked.
	attemptTimeout = 2 * time.Second
	retryInterval  = 50 * time.Millisecond
)

var errNotInitialized = errors.New("the coordinator belongs to no cluster yet: run `retrace admin init`")

// shardOperation is a request that some replica of a shard must serve, on this node or another. It is idempotent.
// An error makes the caller try the next replica.
type shardOperation[Request, Response any] struct {
	path string
	// prepare waits until the replica may answer, for at most attemptTimeout.
	prepare func(*replica, context.Context) error
	serve   func(*replica, context.Context, Request) (Response, error)
}

type forwardedRequest[Request any] struct {
	Shard   int
	Request Request
	// ShardCount is the count by which the sender has chosen Shard. With zero, only the receiver's own count is checked.
	ShardCount int `json:",omitempty"`
	// CanFailOver says that the sender asks another replica after an error, so the request waits for no repair of an index.
	CanFailOver bool
}

func (n *Node) registerPeerHandlers(mux *http.ServeMux) {
	triggerOperation.register(n, mux)
	promotionOperation.register(n, mux)
	lookupOperation.register(n, mux)
	locateOperation.register(n, mux)
	mux.HandleFunc(partsPath, n.serveParts)
	searchOperation.register(n, mux)
	spanSearchOperation.register(n, mux)
	aggregateOperation.register(n, mux)
	termsOperation.register(n, mux)
	endPositionOperation.register(n, mux)
	n.registerStorageHandlers(mux)
	refusalListOperation.register(n, mux)
	refusalCommandOperation.register(n, mux)
	mux.Handle("POST "+nodeStatusPath, peerrpc.NewHandler(n.getNodeStatus))
	mux.Handle("POST "+nodeSamplePath, peerrpc.NewHandler(n.getSample))
	mux.Handle("POST "+nodeUnresolvedPath, peerrpc.NewHandler(n.listLocalUnresolved))
}

func (o shardOperation[Request, Response]) register(n *Node, mux *http.ServeMux) {
	serve := func(ctx context.Context, forwarded forwardedRequest[Request], acknowledge func()) (Response, error) {
		return o.runLocally(ctx, n, forwarded, acknowledge)
	}
	mux.Handle("POST "+o.path, peerrpc.NewAcknowledgingHandler(serve))
}

// run asks the shard's replicas in turn, the local one first, until one answers or shardTimeout has passed.
// repeated reports whether a failed attempt may have taken effect.
func (o shardOperation[Request, Response]) run(
	ctx context.Context, n *Node, shard int, request Request,
) (response Response, repeated bool, err error) {
	forwarded, startedAt := forwardedRequest[Request]{Shard: shard, Request: request, CanFailOver: true}, time.Now()
	for deadline := startedAt.Add(shardTimeout - attemptTimeout); ; time.Sleep(retryInterval) {
		for _, node := range n.listReplicaNodes(shard) {
			if response, err = o.makeAttempt(ctx, n, node, forwarded); err == nil {
				n.attempts.unavailableShards.Delete(shard)
				return response, repeated, nil
			}
			repeated = repeated || !errors.Is(err, peerrpc.ErrNotStarted) && !errors.Is(err, syscall.ECONNREFUSED)
			if isExpired := time.Now().After(deadline); isExpired || ctx.Err() != nil || n.checkPinnedCount(ctx) != nil {
				if isExpired {
					n.attempts.unavailableShards.Store(shard, true)
				}
				return response, repeated, fmt.Errorf("shard %d cannot answer: coordinator %s: %w", shard, node.Name, err)
			}
		}
		n.attempts.unavailableShards.Store(shard, true)
	}
}

// waitForUnavailableShards waits for the needed shards that did not answer the latest request. A read calls it before it reserves
// memory, which it would otherwise withhold from the reads of other shards for shardTimeout.
func (n *Node) waitForUnavailableShards(ctx context.Context, isNeeded func(shard int) bool) error {
	var shards []int
	for shard := range n.attempts.unavailableShards.Range {
		if isNeeded(shard.(int)) {
			shards = append(shards, shard.(int))
		}
	}
	return readShards(ctx, shards, func(ctx context.Context, shard int) error {
		_, err := n.lookUpInShard(ctx, shard, nil, 0)
		return err
	})
}

func (o shardOperation[Request, Response]) makeAttempt(
	ctx context.Context, n *Node, node membership.Node, forwarded forwardedRequest[Request],
) (response Response, err error) {
	target, isRemote := attemptTarget{path: o.path, shard: forwarded.Shard}, node.Name != n.cluster.GetSelf().Name
	if err := n.checkPinnedCount(ctx); err != nil {
		return response, fmt.Errorf("%w: %w", peerrpc.ErrNotStarted, err)
	}
	if forwarded.ShardCount = n.getShardCount(ctx); isRemote {
		target.address = node.Address
	}
	if err := n.attempts.startAttempt(target); err != nil {
		return response, err
	}
	if isRemote {
		response, err = peerrpc.CallAcknowledged[Response](ctx, attemptTimeout, n.network.Client(), node.Address, o.path, forwarded)
	} else {
		response, err = o.runLocally(ctx, n, forwarded, func() {})
	}
	var failure error // An error after the replica was prepared may concern this request alone.
	if _, isUnanswered := errors.AsType[*url.Error](err); isRemote && isUnanswered || errors.Is(err, peerrpc.ErrNotStarted) {
		failure = err
	}
	n.attempts.finishAttempt(target, failure, ctx.Err() != nil)
	return response, err
}

// listReplicaNodes returns this node, and then the other replicas in random order, with the slow ones last.
func (n *Node) listReplicaNodes(shard int) []membership.Node {
	topology, self := n.cluster.GetTopology(), n.cluster.GetSelf()
	var nodes []membership.Node
	for _, i := range rand.Perm(len(topology.Shards[shard])) {
		if node, found := topology.FindNode(topology.Shards[shard][i]); found && node.Name != self.Name {
			nodes = append(nodes, node)
		}
	}
	slices.SortStableFunc(nodes, func(a, b membership.Node) int {
		return cmp.Compare(n.hub.GetWorkShare(b.Name), n.hub.GetWorkShare(a.Name))
	})
	return slices.Insert(nodes, 0, self)
}

func (o shardOperation[Request, Response]) runLocally(
	ctx context.Context, n *Node, forwarded forwardedRequest[Request], onPrepared func(),
) (response Response, err error) {
	replica := n.getReplica(forwarded.Shard)
	if replica == nil {
		return response, fmt.Errorf("%w: the node holds no replica of the shard", peerrpc.ErrNotStarted)
	}
	prepareCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	before := replica.fence.Load()
	if err := cmp.Or(o.prepare(replica, prepareCtx), replica.checkShardCount(forwarded.ShardCount)); err != nil {
		return response, fmt.Errorf("%w: %w", peerrpc.ErrNotStarted, err)
	}
	onPrepared()
	if forwarded.CanFailOver {
		ctx = indexer.WithFailover(ctx)
	}
	if response, err = o.serve(replica, ctx, forwarded.Request); err == nil && replica.fence.Load() != before {
		err = errFenced // The answer may lack the traces that the shard has given away.
	}
	return response, err
}
