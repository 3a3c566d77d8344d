package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/collector"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// adviceInterval is the period at which the routing picks up a change of the recovery advice.
	adviceInterval = time.Second
	// minPause is the time without a run of publishRouting from which the process counts as having been paused.
	minPause = adviceInterval * 3 / 2
	// heartbeatTimeout is how long a node must have run before a missing heartbeat says anything about the host.
	heartbeatTimeout      = 3 * wire.HeartbeatInterval
	heartbeatPollInterval = 50 * time.Millisecond
)

// agentRouter implements hub.Handler. It passes agents' messages to the shards that the node leads.
type agentRouter struct{ node *Node }

func (r agentRouter) HandleHello(host *hub.Host) {
	r.node.cluster.RegisterHost(host.GetAnnouncement())
	for leader := range r.listLeaders {
		leader.HandleHello(host)
	}
}

func (r agentRouter) HandleSession(session *hub.Session, isOpen bool) {
	for leader := range r.listLeaders {
		leader.HandleSession(session, isOpen)
	}
}

func (r agentRouter) listLeaders(yield func(*leadership) bool) {
	for shard := range r.node.replicas.Range {
		if leader := r.node.getLeader(shard.(int)); leader != nil && !yield(leader) {
			return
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
		n.pauses.recordActivity()
		changed := n.cluster.Changed()
		if topology := n.cluster.GetTopology(); topology != nil {
			n.hub.SetSettings(n.cluster.GetAgentSettings())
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
	self := wire.Target{Name: routing.Sender, Channel: wire.DirectChannel, ShedShare: float32(1 - n.work.Load().share)}
	for shard := range topology.Shards {
		if leader := n.getLeader(shard); leader != nil {
			self.Leading = append(self.Leading, wire.Leadership{Shard: shard, Term: leader.term})
		}
	}
	routing.Targets = []wire.Target{self}
	return routing
}

// pauseDetector measures how long the process has run without a pause. The zero value is ready.
type pauseDetector struct {
	mutex               sync.Mutex
	activeAt, resumedAt time.Time
}

// recordActivity returns the time since the process started or was last resumed.
func (d *pauseDetector) recordActivity() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if now.Sub(d.activeAt) >= minPause {
		d.resumedAt = now
	}
	d.activeAt = now
	return now.Sub(d.resumedAt)
}

// listAgentStatuses waits for the heartbeats that this node could not receive while it was stopped or paused.
func (n *Node) listAgentStatuses(ctx context.Context) []model.AgentStatus {
	isSilent := func(agent model.AgentStatus) bool { return !agent.Connected && !agent.Left }
	for {
		agents := n.describeHosts()
		if n.pauses.recordActivity() >= heartbeatTimeout || !slices.ContainsFunc(agents, isSilent) || !wait.Sleep(ctx, heartbeatPollInterval) {
			slices.SortFunc(agents, func(a, b model.AgentStatus) int { return cmp.Compare(a.Host, b.Host) })
			return agents
		}
	}
}

func (n *Node) describeHosts() []model.AgentStatus {
	agents := []model.AgentStatus{}
	isListed := map[string]bool{}
	for _, host := range n.hub.ListHosts() {
		isListed[host.Name] = true
		heartbeat := host.GetStatus()
		leftAt, isExpired := host.GetDeparture()
		// An agent that moves to another gateway has no session for a moment.
		isMoving := leftAt.IsZero() && host.WasHeardRecently() || n.hub.IsChangingGateway(host)
		agents = append(agents, model.AgentStatus{
			Host: host.Name, Services: append([]string{}, host.GetInfo().Services...), Connected: host.IsResponsive() || isMoving,
			Left: !leftAt.IsZero(), Expired: isExpired, LastHeardAt: host.GetLastHeardAt().UTC().Truncate(time.Millisecond),
			Version: host.GetHello().Build.Release, SettingsRevision: host.GetHello().Settings.Revision, HasSettingsError: heartbeat.HasSettingsError,
			HistorySeconds: heartbeat.SpanHistory.Seconds(), Wrapped: heartbeat.Wrapped, HeaviestServices: heartbeat.HeaviestServices,
			PinCount: heartbeat.PinCount, WaitingPinCount: heartbeat.WaitingPinCount,
			PinnedBytes: heartbeat.PinnedBytes, PinPressure: heartbeat.PinPressure, RuleDrops: heartbeat.RuleDrops,
		})
	}
	for _, record := range n.cluster.GetHosts() {
		if record.Departure.IsArchived && !isListed[record.Name] {
			agents = append(agents, model.AgentStatus{Host: record.Name, Services: append([]string{}, record.Services...), Left: true, Expired: true})
		}
	}
	return agents
}
