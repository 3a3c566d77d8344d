package fault

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const statusTimeout = 3 * time.Second

// listCandidates returns the planned agents of this machine, or else all coordinators in the order of their choice.
func (in *injector) listCandidates(fault scenario.Occurrence) (candidates []*process) {
	for _, host := range fault.Hosts {
		if agent, isLocal := in.agents[host]; isLocal {
			candidates = append(candidates, agent)
		}
	}
	if !fault.TargetsHosts() {
		for _, index := range fault.ShuffleCandidates(len(in.coordinators)) {
			candidates = append(candidates, in.coordinators[index])
		}
	}
	return candidates
}

func (in *injector) claimTargets(ctx context.Context, fault scenario.Fault, candidates []*process) []*process {
	if fault.TargetsAgents() {
		return slices.DeleteFunc(slices.Clone(candidates), func(agent *process) bool { return !agent.waitAndClaim(ctx) })
	}
	if fault.Action == scenario.ActionStallDisk { // A repeated stall reaches every node in turn.
		candidates = slices.SortedStableFunc(slices.Values(candidates), func(a, b *process) int { return cmp.Compare(a.stallCount.Load(), b.stallCount.Load()) })
	}
	shards := in.getShards(ctx)
	if fault.Target == scenario.TargetStorageNode {
		return claimProcesses(candidates, fault.Count, func(name string) bool {
			return slices.ContainsFunc(shards, func(shard model.ShardStatus) bool { return slices.Contains(shard.Replicas, name) })
		})
	}
	if fault.Shard != scenario.All {
		shards = []model.ShardStatus{shards[fault.Shard%len(shards)]}
	}
	var targets []*process
	for _, shard := range shards {
		targets = append(targets, claimProcesses(candidates, fault.Count, func(name string) bool { return hasRole(name, shard, fault.Target) })...)
	}
	return targets
}

func claimProcesses(candidates []*process, count int, qualifies func(name string) bool) (claimed []*process) {
	for _, candidate := range candidates {
		if (count == scenario.All || len(claimed) < count) && qualifies(candidate.node.Name) && candidate.claim() {
			claimed = append(claimed, candidate)
		}
	}
	return claimed
}

func hasRole(name string, shard model.ShardStatus, target string) bool {
	if name == shard.Leader {
		return target != scenario.TargetCoordinatorFollower
	}
	return slices.Contains(shard.Replicas, name) && (target != scenario.TargetCoordinatorLeader || shard.Leader == "")
}

// getShards asks a coordinator that has no fault. If none answers, the result is one shard on all, with no leader.
func (in *injector) getShards(ctx context.Context) []model.ShardStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var fallback model.ShardStatus
	for _, coordinator := range in.coordinators {
		fallback.Replicas = append(fallback.Replicas, coordinator.node.Name)
		if coordinator.hasFault.Load() {
			continue
		}
		if status, err := coordinator.node.Client.GetStatus(ctx); err == nil && len(status.Shards) > 0 {
			return status.Shards
		}
	}
	return []model.ShardStatus{fallback}
}
