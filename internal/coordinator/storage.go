package coordinator

import (
	"path/filepath"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store"
)

// startStore starts the background work that the node's shards share. n.cluster must be set.
func (n *Node) startStore() {
	n.store.Start(filepath.Join(n.config.Membership.DataDirectory, "fragments"), replicaHost{n})
}

// GetStorageTopology and the next two methods implement store.Coordinator.
func (h replicaHost) GetStorageTopology() store.Topology {
	result := store.Topology{LocalAddress: h.node.cluster.GetSelf().Address}
	if topology := h.node.cluster.GetTopology(); topology != nil {
		result.ReplicaCount = len(topology.Shards[0])
		for _, node := range topology.Nodes {
			result.Members = append(result.Members, store.Member{Name: node.Name, Zone: node.Zone, Address: node.Address})
		}
	}
	return result
}

func (h replicaHost) GetPendingTriggers(shardIndex int, id model.TraceID) []model.Trigger {
	if replica := h.node.getReplica(shardIndex); replica != nil {
		return replica.GetTriggers(id)
	}
	return nil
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
	if status := g.group.GetStatus(); status.Leading {
		return status.Term
	}
	return 0
}

func (g storeGroup) ProposeInTerm(term uint64, command []byte) error {
	return g.group.Propose(term, (&shard.Command{StoreCommand: command}).Encode())
}
