package membership

import (
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/raftgroup"
)

const (
	maxNodeCount         = 1000
	defaultShardsPerNode = 4 // See journal/shard-count.md.
	maxShardCount        = 4096
	maxReplicaCount      = 7

	// metadataGroup is the group index of the metadata group. A shard's group index is its shard index.
	metadataGroup = -1
)

// Node is a coordinator.
type Node struct {
	Name    string `json:"name"`
	Zone    string `json:"zone,omitempty"`
	Address string `json:"address"`
}

// Topology says which nodes should hold each group. Each list of node names starts with the preferred leader.
type Topology struct {
	ClusterID     string     `json:"cluster_id"`
	Version       uint64     `json:"version"`
	Nodes         []Node     `json:"nodes"` // Sorted by name.
	Shards        [][]string `json:"shards"`
	MetadataNodes []string   `json:"metadata_nodes"`
	// Splits has the version of each topology whose successor doubled the shard count.
	Splits []uint64 `json:"splits,omitempty"`
}

// GetOriginalShardCount returns the count before the first split.
func (t *Topology) GetOriginalShardCount() int { return len(t.Shards) >> len(t.Splits) }

// FindNode returns the node with the given name.
func (t *Topology) FindNode(name string) (Node, bool) {
	if index := slices.IndexFunc(t.Nodes, func(node Node) bool { return node.Name == name }); index >= 0 {
		return t.Nodes[index], true
	}
	return Node{}, false
}

// ListPreferredShards returns the shards whose preferred leader has the given name, in order.
func (t *Topology) ListPreferredShards(name string) (shards []int) {
	for shard, names := range t.Shards {
		if names[0] == name {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (t *Topology) listAddresses() []string {
	addresses := make([]string, len(t.Nodes))
	for i, node := range t.Nodes {
		addresses[i] = node.Address
	}
	return addresses
}

func (t *Topology) getGroupNodes(group int) []string {
	if group == metadataGroup {
		return t.MetadataNodes
	}
	return t.Shards[group]
}

func (t *Topology) getPlacement(group int) raftgroup.Placement {
	placement := raftgroup.Placement{Version: t.Version}
	for _, name := range t.getGroupNodes(group) {
		node, _ := t.FindNode(name)
		placement.Peers = append(placement.Peers, raftgroup.Peer{Name: name, Address: node.Address})
	}
	return placement
}

func (t *Topology) getGroupKey(group int) raftgroup.GroupKey {
	return raftgroup.GroupKey{ClusterID: t.ClusterID, Name: formatGroupName(group)}
}

func formatGroupName(group int) string {
	if group == metadataGroup {
		return "metadata"
	}
	return fmt.Sprintf("shard-%d", group)
}

// newTopology places shardCount shards on nodes. A zero count selects its default.
func newTopology(clusterID string, nodes []Node, shardCount, replicaCount int) (*Topology, error) {
	if shardCount == 0 {
		shardCount = defaultShardsPerNode * len(nodes)
	}
	if replicaCount == 0 {
		replicaCount = min(3, len(nodes))
	}
	if shardCount < 1 || shardCount > maxShardCount {
		return nil, fmt.Errorf("%w: shard count is %d, expected 1 to %d", ErrInvalidRequest, shardCount, maxShardCount)
	}
	if replicaCount < 1 || replicaCount > maxReplicaCount {
		return nil, fmt.Errorf("%w: replica count is %d, expected 1 to %d", ErrInvalidRequest, replicaCount, maxReplicaCount)
	}
	topology := &Topology{ClusterID: clusterID, Version: 1, Nodes: slices.Clone(nodes), Shards: make([][]string, shardCount)}
	return topology, topology.placeGroups(replicaCount)
}

// changeNodes returns the next topology, without the node named removed and with added. Either may be absent.
// With both, the new node inherits the old node's replicas.
func (t *Topology) changeNodes(removed string, added *Node) (*Topology, error) {
	substitute := func(names []string) []string {
		names = slices.Clone(names)
		if index := slices.Index(names, removed); index >= 0 && added != nil {
			names[index] = added.Name
		} else if index >= 0 {
			names = slices.Delete(names, index, index+1)
		}
		return names
	}
	next := &Topology{ClusterID: t.ClusterID, Version: t.Version + 1, MetadataNodes: substitute(t.MetadataNodes), Splits: t.Splits}
	next.Nodes = slices.DeleteFunc(slices.Clone(t.Nodes), func(node Node) bool { return node.Name == removed })
	if added != nil {
		next.Nodes = append(next.Nodes, *added)
	}
	for _, names := range t.Shards {
		next.Shards = append(next.Shards, substitute(names))
	}
	return next, next.placeGroups(len(t.Shards[0]))
}

func validateNodes(nodes []Node, replicaCount int) error {
	if len(nodes) < replicaCount || len(nodes) > maxNodeCount {
		return fmt.Errorf("%w: the cluster would have %d coordinators, expected %d (the replica count) to %d",
			ErrInvalidRequest, len(nodes), replicaCount, maxNodeCount)
	}
	for i, node := range nodes {
		for _, other := range nodes[:i] {
			if node.Name == other.Name || node.Address == other.Address {
				return fmt.Errorf("%w: coordinators %q at %s and %q at %s must differ in both name and address",
					ErrInvalidRequest, other.Name, other.Address, node.Name, node.Address)
			}
		}
	}
	return nil
}
