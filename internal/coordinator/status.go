package coordinator

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/export"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
)

const (
	nodeStatusPath    = "/node/v1/status"
	nodeStatusTimeout = time.Second
	// reasonNoLeader is the reason of a node that is not ready only because of others.
	reasonNoLeader = "running, and waiting for its shards to elect a leader"
)

// nodeStatus is what one node knows first-hand.
type nodeStatus struct {
	UnreadyReason    string
	PairedWith       string
	ShedShare        float64
	LedShards        []model.ShardStatus
	Members          map[int][]string // By shard, as this node's replica has applied them.
	Triggers         triggerReport
	Version          string
	SettingsRevision uint64
	Export           export.Status
}

func (n *Node) getNodeStatus(context.Context, struct{}) (*nodeStatus, error) {
	status := &nodeStatus{
		Triggers:  n.triggerHistory.buildReport(time.Now(), n.metrics.ListTriggerCounts(), n.metrics.GetOutcomeCounts()),
		ShedShare: 1 - n.hub.GetWorkShare(n.cluster.GetSelf().Name), Members: map[int][]string{},
		Version: n.cluster.GetBuild().Release, SettingsRevision: n.cluster.GetSettings().Revision, Export: n.export.GetStatus(time.Now()),
	}
	if err := n.CheckReady(); err != nil {
		if status.UnreadyReason = err.Error(); strings.HasSuffix(status.UnreadyReason, "group has no leader") {
			status.UnreadyReason = reasonNoLeader
		}
	}
	for _, value := range n.replicas.Range {
		replica := value.(*replica)
		var names []string
		group := replica.group.GetStatus()
		status.PairedWith = max(status.PairedWith, group.Partner)
		for _, member := range group.Members {
			names = append(names, member.Name)
		}
		status.Members[replica.shardIndex] = names
		if leader := replica.leadership.Load(); leader != nil {
			backlog := replica.DescribeBacklog()
			status.LedShards = append(status.LedShards, model.ShardStatus{
				Shard: replica.shardIndex, Leader: n.cluster.GetSelf().Name, Term: leader.term, Replicas: names,
				PendingCount: replica.CountPending() + leader.CountUnsettled(), Load: leader.GetLoad(), StorageFull: !replica.store.HasCapacity(),
				DeferredCount: replica.CountDeferred(), DrainSeconds: leader.GetDrainTime().Seconds(),
				GrantedCount: backlog.GrantedCount, BacklogStart: backlog.Start, BacklogEnd: backlog.End,
				DegradedBytes: replica.store.CountDegradedBytes(),
			})
		}
	}
	return status, nil
}

// GetClusterStatus asks every coordinator for its state. One that does not answer is listed as unreachable.
func (n *Node) GetClusterStatus(ctx context.Context) (status model.ClusterStatus) {
	defer assessHealth(&status)
	status = model.ClusterStatus{
		ReportedBy: n.cluster.GetSelf().Name, ClusterVersion: n.cluster.GetClusterVersion(),
		Coordinators: []model.CoordinatorStatus{}, Shards: []model.ShardStatus{},
		Hosts: n.listAgentStatuses(ctx), Triggers: []model.TriggerCounts{},
	}
	topology := n.cluster.GetTopology()
	if topology == nil {
		return status
	}
	status.ClusterID = topology.ClusterID
	for shard, names := range topology.Shards {
		status.Shards = append(status.Shards, model.ShardStatus{Shard: shard, Replicas: names})
	}
	fetchStatus := func(ctx context.Context, node membership.Node) (nodeStatus, error) {
		return peerrpc.Call[nodeStatus](ctx, n.network.Client(), node.Address, nodeStatusPath, struct{}{})
	}
	status.Coordinators = make([]model.CoordinatorStatus, len(topology.Nodes))
	answers, reports := make([]nodeStatus, len(topology.Nodes)), map[string]triggerReport{}
	for index, result := range peerrpc.CallEach(ctx, nodeStatusTimeout, topology.Nodes, fetchStatus) {
		node, answer := topology.Nodes[index], result.Response
		if result.Err != nil {
			answer = nodeStatus{UnreadyReason: result.Err.Error()}
		} else {
			reports[node.Name] = answer.Triggers
			status.OutcomesPerSecond.AddScaled(answer.Triggers.OutcomesPerSecond, 1)
		}
		answers[index], status.Coordinators[index] = answer, model.CoordinatorStatus{
			Name: node.Name, Zone: node.Zone, Address: node.Address,
			Reachable: result.Err == nil, Ready: answer.UnreadyReason == "", Reason: answer.UnreadyReason,
			PairedWith: answer.PairedWith, ShedShare: answer.ShedShare, Version: answer.Version, SettingsRevision: answer.SettingsRevision,
			ExportError: answer.Export.Failure, ExportStalledSeconds: answer.Export.StalledFor.Seconds(), ExportRefusedCount: answer.Export.RefusedCount,
			ExportDiscardedSpanCount: answer.Export.DiscardedSpanCount, ExportDiscardReason: answer.Export.DiscardReason,
		}
		if start := answer.Triggers.StartUnixNano; start != 0 {
			status.Coordinators[index].StartedAt = time.Unix(0, start).UTC().Truncate(time.Millisecond)
		}
	}
	status.Triggers = n.triggerHistory.mergeReports(reports)
	mergeLedShards(&status, answers)
	addOutgoingReplicas(&status, answers)
	return status
}

func mergeLedShards(status *model.ClusterStatus, answers []nodeStatus) {
	for _, answer := range answers {
		for _, shard := range answer.LedShards {
			if shard.Shard < len(status.Shards) && shard.Term > status.Shards[shard.Shard].Term {
				status.Shards[shard.Shard] = shard
			}
		}
	}
}

// addOutgoingReplicas lists a removed member until every current one has applied the removal. Before that, the shard does
// not survive the loss of its leader. answers is parallel to status.Coordinators.
func addOutgoingReplicas(status *model.ClusterStatus, answers []nodeStatus) {
	for shardIndex, current := range status.Shards {
		for nodeIndex, answer := range answers {
			if !slices.Contains(current.Replicas, status.Coordinators[nodeIndex].Name) {
				continue
			}
			for _, name := range answer.Members[shardIndex] {
				if shard := &status.Shards[shardIndex]; !slices.Contains(shard.Replicas, name) {
					shard.Replicas = append(slices.Clip(shard.Replicas), name)
				}
			}
		}
	}
}
