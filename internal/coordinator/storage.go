package coordinator

import (
	"time"
)

// startStore starts the background work that the node's shards share. n.cluster must be set.
func (n *Node) startStore() { n.store.Start() }

// GetLastWriteTime returns the zero time if the node has no replica of the shard, or the shard is empty.
func (h replicaHost) GetLastWriteTime(shardIndex int) time.Time {
	if replica := h.node.getReplica(shardIndex); replica != nil {
		return replica.store.GetLastWriteTime()
	}
	return time.Time{}
}
