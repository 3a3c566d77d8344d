package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// startStore starts the background work that the node's shards share. n.cluster must be set.
func (n *Node) startStore() {
	n.store.Start(filepath.Join(n.config.Membership.DataDirectory, "fragments"), replicaHost{n})
}

func (n *Node) registerStorageHandlers(mux *http.ServeMux) {
	deleteOperation.register(n, mux)
	purgeOperation.register(n, mux)
	n.registerDeletionLogHandlers(mux)
	backupListOperation.register(n, mux)
	backupReadOperation.register(n, mux)
	mux.HandleFunc("POST "+backupStreamPath, n.serveBackupStream)
	importOperation.register(n, mux)
	mux.HandleFunc("POST "+importOperation.path+"/{arguments}", n.serveImport)
}

// callLeader tries call on the shard's nodes for shardTimeout. It prefers the error of a leader to that of a follower.
func (n *Node) callLeader(ctx context.Context, shardIndex int, call func(membership.Node) error) (failure error) {
	for deadline := time.Now().Add(shardTimeout); ; {
		for _, node := range n.listReplicaNodes(shardIndex) {
			err := call(node)
			if err == nil {
				return nil
			}
			if _, isUnanswered := errors.AsType[*url.Error](err); failure == nil || !isUnanswered && !errors.Is(err, peerrpc.ErrNotStarted) {
				failure = fmt.Errorf("shard %d cannot answer: coordinator %s: %w", shardIndex, node.Name, err)
			}
		}
		if time.Now().After(deadline) || n.checkPinnedCount(ctx) != nil || !wait.Sleep(ctx, retryInterval) {
			return failure
		}
	}
}

// runOnLeader runs an operation that only the leader of a shard serves.
func runOnLeader[Request, Response any](
	ctx context.Context, n *Node, operation shardOperation[Request, Response], shardIndex int, request Request,
) (response Response, err error) {
	err = n.callLeader(ctx, shardIndex, func(node membership.Node) (err error) {
		response, err = operation.makeAttempt(ctx, n, node, forwardedRequest[Request]{Shard: shardIndex, Request: request})
		return err
	})
	return response, err
}

// GetStorageTopology and the next two methods implement store.Coordinator.
func (h replicaHost) GetStorageTopology() store.Topology {
	result := store.Topology{LocalAddress: h.node.cluster.GetSelf().Address}
	if topology := h.node.cluster.GetTopology(); topology != nil {
		result.ShardCount, result.ReplicaCount = len(topology.Shards), len(topology.Shards[0])
		result.OriginalShardCount = topology.GetOriginalShardCount()
		for _, node := range topology.Nodes {
			result.Members = append(result.Members, store.Member{Name: node.Name, Zone: node.Zone, Address: node.Address})
		}
	}
	return result
}

func (h replicaHost) GetTraceState(shardIndex int, id model.TraceID) status.State {
	if replica := h.node.getReplica(shardIndex); replica != nil {
		return replica.GetTraceState(id)
	}
	return status.State{Log: new(coverage.Log)}
}

func (h replicaHost) ListPendingTraces(shardIndex int) (ids []model.TraceID) {
	if replica := h.node.getReplica(shardIndex); replica != nil {
		for _, pending := range replica.ListPending() {
			ids = append(ids, pending.TraceID)
		}
	}
	return ids
}

// GetLastWriteTime returns the zero time if the node has no replica of the shard, or the shard is empty.
func (h replicaHost) GetLastWriteTime(shardIndex int) time.Time {
	if replica := h.node.getReplica(shardIndex); replica != nil {
		return replica.store.GetLastWriteTime()
	}
	return time.Time{}
}

func (g storeGroup) GetLeadingTerm() uint64 {
	if status := g.group.GetStatus(); status.Leading && g.fence.Load().allowsWrites(status.Term) {
		return status.Term
	}
	return 0
}

func (g storeGroup) ProposeInTerm(term uint64, command []byte) error {
	return g.group.Propose(term, (&shard.Command{StoreCommand: command}).Encode())
}

// ConfirmStoreLocation implements store.Coordinator.
func (h replicaHost) ConfirmStoreLocation(ctx context.Context) bool {
	if !h.node.cluster.ConfirmStoreLocation(ctx) {
		return false
	}
	hasReplica := false
	for _, value := range h.node.replicas.Range {
		if hasReplica = true; value.(*replica).group.WaitForReadIndex(ctx) != nil {
			return false
		}
	}
	return hasReplica
}

// PollStoreLocation implements store.Coordinator.
func (h replicaHost) PollStoreLocation(ctx context.Context) (store.LocationPoll, error) {
	poll, err := h.node.cluster.PollStoreLocation(ctx)
	return store.LocationPoll(poll), err
}

// WaitForAnyCatalog implements store.Coordinator.
func (h replicaHost) WaitForAnyCatalog(ctx context.Context) (err error) {
	for shardIndex, names := range h.node.cluster.GetTopology().Shards {
		if !slices.Contains(names, h.node.cluster.GetSelf().Name) {
			continue
		}
		replica := h.node.getReplica(shardIndex)
		if replica == nil || !replica.group.GetStatus().Ready {
			err = fmt.Errorf("the replica of shard %d is not ready", shardIndex)
		} else if err = replica.group.WaitForReadIndex(ctx); err == nil {
			return nil
		}
	}
	return err
}
