package fault

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const statusTimeout = 3 * time.Second

// IsAgentTarget reports whether the target of a fault selects agents.
func IsAgentTarget(target string) bool {
	return target == scenario.TargetHotAgent || target == scenario.TargetRandomAgent
}

// shuffleCandidates returns the processes that can have the fault's role. The first ones that qualify at the fault's
// time become its targets, which is a uniform choice.
func (in *injector) shuffleCandidates(fault scenario.Fault, random *rand.Rand) []*process {
	candidates, hotCount := in.coordinators, min(in.scenario.Fleet.HotHosts, len(in.agents))
	switch fault.Target {
	case scenario.TargetHotAgent:
		candidates = in.agents[:hotCount]
	case scenario.TargetRandomAgent:
		candidates = in.agents[hotCount:]
	}
	candidates = slices.Clone(candidates)
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates
}

// listPossibleTargets returns the candidates that claimTargets may choose later. It skips an agent only if another
// fault holds it, so the agent faults up to that time bound how far it reads.
func (in *injector) listPossibleTargets(fault scenario.Fault, candidates []*process) []*process {
	if !IsAgentTarget(fault.Target) {
		return candidates
	}
	count := 0
	for _, other := range in.scenario.Faults {
		if other.Target != fault.Target || other.AtS > fault.AtS {
			continue
		}
		if count += other.Count; other.Count == scenario.All || count >= len(candidates) {
			return candidates
		}
	}
	return candidates[:count]
}

func (in *injector) claimTargets(ctx context.Context, fault scenario.Fault, candidates []*process) []*process {
	if IsAgentTarget(fault.Target) {
		return claimProcesses(candidates, fault.Count, func(string) bool { return true })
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
