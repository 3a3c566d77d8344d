package coordinator

import (
	"context"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/collector"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// adviceInterval is the period at which the routing picks up a change of the recovery advice.
const adviceInterval = time.Second

// agentRouter implements hub.Handler. It passes agents' messages to the shards that the node leads.
type agentRouter struct{ node *Node }

func (r agentRouter) HandleHello(host *hub.Host, connected bool) {
	r.node.cluster.RegisterHost(host.GetAnnouncement())
	if !connected {
		return
	}
	for shard := range r.node.replicas.Range {
		if leader := r.node.getLeader(shard.(int)); leader != nil {
			leader.HandleHostConnected(host)
		}
	}
}

func (r agentRouter) HandleShardMessages(shard int, messages []hub.Message) {
	if leader := r.node.getLeader(shard); leader != nil {
		leader.HandleMessages(messages)
	} else {
		collector.RedirectTriggers(messages)
	}
}

// publishRouting keeps the hub's settings and routing up to date until ctx ends.
func (n *Node) publishRouting(ctx context.Context) {
	for ctx.Err() == nil {
		changed := n.cluster.Changed()
		if topology := n.cluster.GetTopology(); topology != nil {
			n.hub.SetSettings(n.cluster.GetSettings())
			n.hub.SetRouting(n.buildRouting(topology))
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(adviceInterval):
		case <-n.leadershipChanged:
		}
	}
}

func (n *Node) buildRouting(topology *membership.Topology) *wire.Routing {
	routing := &wire.Routing{
		ClusterID: topology.ClusterID, ShardCount: len(topology.Shards),
		Sender: n.cluster.GetSelf().Name, IndexedAttributes: n.GetIndexedAttributes(), ClusterVersion: n.cluster.GetClusterVersion(),
		RecoveryAdvice: n.cluster.GetRecoveryAdvice(),
	}
	for _, node := range topology.Nodes {
		routing.Coordinators = append(routing.Coordinators, wire.Coordinator{Name: node.Name, Address: node.Address, Zone: node.Zone})
	}
	self := wire.Target{Name: routing.Sender, Channel: wire.DirectChannel}
	for shard := range topology.Shards {
		if leader := n.getLeader(shard); leader != nil {
			self.Leading = append(self.Leading, wire.Leadership{Shard: shard, Term: leader.term})
		}
	}
	routing.Targets = []wire.Target{self}
	return routing
}
