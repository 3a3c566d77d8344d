package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func createNodes(nodeCount, zoneCount int) (nodes []Node) {
	for i := range nodeCount {
		nodes = append(nodes, Node{Name: fmt.Sprint("node-", i), Zone: fmt.Sprint("zone-", i%zoneCount), Address: fmt.Sprint("address-", i)})
	}
	return nodes
}

// computeSpread returns the difference between the highest and lowest number of times that a node is in names.
func computeSpread(nodes []Node, names []string) int {
	counts := map[string]int{}
	for _, node := range nodes {
		counts[node.Name] = 0
	}
	for _, name := range names {
		if _, found := counts[name]; found {
			counts[name]++
		}
	}
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func listLeaders(shards [][]string) (names []string) {
	for _, shard := range shards {
		names = append(names, shard[0])
	}
	return names
}

func checkPlacement(t rapid.TB, topology *Topology, replicaCount int) {
	nodesByZone := map[string][]Node{}
	for _, node := range topology.Nodes {
		nodesByZone[node.Zone] = append(nodesByZone[node.Zone], node)
	}
	for index := metadataGroup; index < len(topology.Shards); index++ {
		names, nodes, zones := topology.getGroupNodes(index), map[Node]bool{}, map[string]bool{}
		for _, name := range names {
			if node, found := topology.FindNode(name); found {
				nodes[node], zones[node.Zone] = true, true
			}
		}
		if len(nodes) != len(names) || len(names) > 5 || index >= 0 && len(names) != replicaCount || len(zones) != min(len(names), len(nodesByZone)) {
			t.Fatalf("group %d has nodes %v in %d of %d zones", index, names, len(zones), len(nodesByZone))
		}
	}
	for zone, nodes := range nodesByZone {
		if spread := computeSpread(nodes, slices.Concat(topology.Shards...)); spread > 1 {
			t.Fatalf("replica counts in %s differ by %d: %v", zone, spread, topology.Shards)
		}
	}
}

func countMoves(before, after *Topology) (moveCount int) {
	for shard, names := range after.Shards {
		for _, name := range names {
			if !slices.Contains(before.Shards[shard], name) {
				moveCount++
			}
		}
	}
	return moveCount
}

func TestPlacementStaysValidAcrossChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicaCount := rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicaCount")
		nodeCount := rapid.IntRange(replicaCount, 12).Draw(t, "nodeCount")
		nodes := createNodes(nodeCount+5, rapid.IntRange(1, 4).Draw(t, "zoneCount"))
		topology, err := newTopology("cluster", nodes[:nodeCount], rapid.IntRange(0, 30).Draw(t, "shardCount"), replicaCount)
		for _, spare := range nodes[nodeCount:] {
			if err != nil {
				t.Fatal(err)
			}
			checkPlacement(t, topology, replicaCount)
			removed, added := rapid.SampledFrom(topology.Nodes).Draw(t, "node").Name, &spare
			if operation := rapid.SampledFrom([]string{"add", "remove", "replace"}).Draw(t, "operation"); operation == "add" {
				removed = ""
			} else if operation == "remove" && len(topology.Nodes) > replicaCount {
				added = nil
			}
			topology, err = topology.changeNodes(removed, added)
		}
	})
}

func TestDefaultPlacementIsEvenAndGrowsWithFewMoves(t *testing.T) {
	for _, size := range []struct{ nodeCount, zoneCount int }{{3, 1}, {4, 1}, {5, 1}, {6, 3}, {12, 3}, {24, 1}, {50, 5}, {99, 3}, {100, 1}} {
		nodes := createNodes(size.nodeCount+1, size.zoneCount)
		topology, err := newTopology("cluster", nodes[:size.nodeCount], 0, 0)
		require.NoError(t, err)
		checkPlacement(t, topology, 3)
		leaderSpread, replicaSpread := computeSpread(topology.Nodes, listLeaders(topology.Shards)), computeSpread(topology.Nodes, slices.Concat(topology.Shards...))
		if leaderSpread != 0 || replicaSpread != 0 {
			t.Errorf("%+v: leader counts differ by %d and replica counts by %d", size, leaderSpread, replicaSpread)
		}
		replicasPerNode := 3 * len(topology.Shards) / size.nodeCount
		for _, removed := range []string{"", "node-1"} {
			next, err := topology.changeNodes(removed, &Node{"new", nodes[1].Zone, "new"})
			require.NoError(t, err)
			if moveCount := countMoves(topology, next); moveCount < 4 || moveCount > replicasPerNode || computeSpread(next.Nodes, listLeaders(next.Shards)) > 1 {
				t.Errorf("%+v, removed=%q: expected 4 to %d moves and even leaders, actual %d moves to %v", size, removed, replicasPerNode, moveCount, next.Shards)
			}
		}
	}
}

func TestEveryNodeLeadsAShardAsAClusterOf24ShardsGrows(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		nodes := createNodes(24, zoneCount)
		topology, err := newTopology("cluster", nodes[:3], 24, 0)
		require.NoError(t, err)
		for _, node := range nodes[3:] {
			topology, err = topology.changeNodes("", &node)
			require.NoError(t, err)
			leaders := listLeaders(topology.Shards)
			require.LessOrEqual(t, computeSpread(topology.Nodes, leaders), 1)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(leaders))), len(topology.Nodes))
		}
	}
}

func TestShardsOfFailedLeaderHaveDifferentSuccessors(t *testing.T) {
	topology, err := newTopology("cluster", createNodes(3, 1), 6, 3)
	require.NoError(t, err)
	if distinct := slices.CompactFunc(slices.SortedFunc(slices.Values(topology.Shards), slices.Compare), slices.Equal); len(distinct) != 6 {
		t.Errorf("expected all 6 orders of 3 nodes, actual %v", topology.Shards)
	}
}

func TestInvalidTopologyIsRefused(t *testing.T) {
	nodes := createNodes(3, 1)
	for name, test := range map[string]struct {
		nodes                    []Node
		shardCount, replicaCount int
	}{
		"negative shard count":     {nodes, -1, 3},
		"too many shards":          {nodes, maxShardCount + 1, 3},
		"more replicas than nodes": {nodes, 1, 5},
		"duplicate name":           {append(createNodes(3, 1), Node{Name: "node-0", Address: "other"}), 1, 3},
		"duplicate address":        {append(createNodes(3, 1), Node{Name: "other", Address: "address-0"}), 1, 3},
	} {
		if _, err := newTopology("cluster", test.nodes, test.shardCount, test.replicaCount); !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("%s: expected ErrInvalidRequest, actual %v", name, err)
		}
	}
}
