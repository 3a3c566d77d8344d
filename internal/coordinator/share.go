package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/coordinator/shedding"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	nodeSamplePath = "/node/v1/sample"
	// comparedPeerCount bounds the requests of a node that is behind. Their median withstands three other slow nodes.
	comparedPeerCount = 8
	// starvedDelay in one interval is a mean wait of 20 ms for a processor, twice Go's time slice. It reveals a quota, a neighbour or a
	// pause, which no utilization shows, and delays the feed for all agents of the node.
	starvedDelay = 200 * time.Millisecond
	// Larger batches let such a node keep its rate at first. starvedUtilization makes it shed unless its peers are over 83% busy.
	starvedUtilization = 1.25
)

// workShare is the node's last measurement of itself, and the share of its usual work that it takes.
type workShare struct {
	sample shedding.Sample
	share  float64
}

// followShare compares the node with its peers until ctx ends.
func (n *Node) followShare(ctx context.Context) {
	var controller shedding.Controller
	var meter utilizationMeter
	var slowAnswerCount float64
	meter.measureUtilization()
	for sampledAt := time.Now(); wait.SleepAligned(ctx, shedding.Interval); {
		topology := n.cluster.GetTopology()
		if topology == nil {
			continue
		}
		sample := shedding.Sample{Utilization: meter.measureUtilization(), PreferredCount: len(topology.ListPreferredShards(n.cluster.GetSelf().Name))}
		for leader := range (agentRouter{n}).listLeaders {
			sample.LedCount++
			sample.IsBehind = sample.IsBehind || leader.GetLoad() >= 1 || leader.GetDrainTime() > 0
		}
		collectedCount, previousSlowCount := float64(n.collectedCount.Swap(0)), slowAnswerCount
		slowAnswerCount = n.metrics.GetOutcomeCounts().SlowAnswers
		sample.IsBehind = sample.IsBehind || slowAnswerCount-previousSlowCount > maxSlowAnswerShare*collectedCount
		if n.hub.TakeSchedulingDelay() >= starvedDelay {
			sample.IsBehind, sample.Utilization = true, starvedUtilization
		}
		sample.ShardRate = collectedCount / time.Since(sampledAt).Seconds() / float64(max(sample.LedCount, 1))
		sampledAt = time.Now()
		previous := controller.GetShare()
		n.work.Store(&workShare{sample, previous})
		var peers []shedding.Sample
		if controller.NeedsPeers(sample) {
			peers = n.fetchPeerSamples(ctx, topology)
		}
		shedders := slices.DeleteFunc(slices.Clone(topology.Nodes), func(node membership.Node) bool { return n.hub.GetWorkShare(node.Name) == 1 })
		if controller.Update(sample, peers, len(shedders), len(topology.Nodes)); controller.GetShare() != previous {
			n.logger.Warn("share of work changed", "share", controller.GetShare(), "own", sample, "peers", peers)
			n.work.Store(&workShare{sample, controller.GetShare()})
			n.leadershipChanged.Notify()
		}
	}
}

// fetchPeerSamples asks the nodes that follow this one in the topology.
func (n *Node) fetchPeerSamples(ctx context.Context, topology *membership.Topology) (samples []shedding.Sample) {
	ownIndex := slices.IndexFunc(topology.Nodes, func(node membership.Node) bool { return node.Name == n.cluster.GetSelf().Name })
	peers := slices.Concat(topology.Nodes[ownIndex+1:], topology.Nodes[:max(ownIndex, 0)])
	fetchSample := func(ctx context.Context, node membership.Node) (shedding.Sample, error) {
		return peerrpc.Call[shedding.Sample](ctx, n.network.Client(), node.Address, nodeSamplePath, struct{}{})
	}
	for _, result := range peerrpc.CallEach(ctx, shedding.Interval*9/10, peers[:min(len(peers), comparedPeerCount)], fetchSample) {
		if result.Err == nil {
			samples = append(samples, result.Response)
		}
	}
	return samples
}

func (n *Node) getSample(context.Context, struct{}) (shedding.Sample, error) {
	return n.work.Load().sample, nil
}

// listShedShards returns the shards that a node with this share should not lead.
func (n *Node) listShedShards(share float64) (shards []int) {
	if share == 1 {
		return nil
	}
	preferred := n.cluster.GetTopology().ListPreferredShards(n.cluster.GetSelf().Name)
	kept := preferred[:shedding.CountKeptShards(share, len(preferred))]
	for shard := range n.replicas.Range {
		if !slices.Contains(kept, shard.(int)) {
			shards = append(shards, shard.(int))
		}
	}
	return shards
}

// GetWorkShare implements store.Coordinator.
func (h replicaHost) GetWorkShare(nodeName string) float64 { return h.node.hub.GetWorkShare(nodeName) }
