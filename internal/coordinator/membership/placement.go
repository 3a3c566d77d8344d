package membership

import (
	"cmp"
	"slices"
)

// placeGroups completes and balances the node lists of a topology that is not yet shared. It is deterministic.
func (t *Topology) placeGroups(replicaCount int) error {
	if err := validateNodes(t.Nodes, replicaCount); err != nil {
		return err
	}
	slices.SortFunc(t.Nodes, func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
	placeReplicas(t.Nodes, t.Shards, replicaCount)
	balanceLeaders(t.Shards)
	spreadSuccessors(t.Shards)

	voterCount := min(len(t.Nodes), 5)
	if voterCount == 4 {
		voterCount = 3 // A fourth voter tolerates no further failure.
	}
	metadata := [][]string{t.MetadataNodes[:min(len(t.MetadataNodes), voterCount)]}
	placeReplicas(t.Nodes, metadata, voterCount)
	t.MetadataNodes = metadata[0]
	return nil
}

// replicaPlacer prefers, in this order, a node whose zone has fewer of the group's replicas, and one with fewer replicas.
type replicaPlacer struct {
	nodes         []Node
	zones         map[string]string
	replicaCounts map[string]int
}

// placeReplicas fills each group to replicaCount, then moves replicas for as long as a move is a strict improvement.
func placeReplicas(nodes []Node, groups [][]string, replicaCount int) {
	placer := replicaPlacer{nodes: nodes, zones: map[string]string{}, replicaCounts: map[string]int{}}
	for _, node := range nodes {
		placer.zones[node.Name] = node.Zone
	}
	for _, name := range slices.Concat(groups...) {
		placer.replicaCounts[name]++
	}
	for i := range groups {
		for len(groups[i]) < replicaCount {
			best := placer.findBestNode(groups[i], i)
			groups[i] = append(groups[i], best)
			placer.replicaCounts[best]++
		}
	}
	for improved := true; improved; {
		improved = false
		for i, group := range groups {
			improved = placer.moveOneReplica(group, i) || improved
		}
	}
}

func (p *replicaPlacer) compareCandidates(a, b string, others []string) int {
	zoneDifference := 0
	for _, other := range others {
		if p.zones[other] == p.zones[a] {
			zoneDifference++
		}
		if p.zones[other] == p.zones[b] {
			zoneDifference--
		}
	}
	return cmp.Or(zoneDifference, p.replicaCounts[a]-p.replicaCounts[b])
}

// findBestNode returns the best node to join others. Ties rotate with groupIndex, so that a node shares its
// groups with many different peers.
func (p *replicaPlacer) findBestNode(others []string, groupIndex int) (best string) {
	for i := range p.nodes {
		name := p.nodes[(i+groupIndex*(len(others)+1))%len(p.nodes)].Name
		if !slices.Contains(others, name) && (best == "" || p.compareCandidates(name, best, others) < 0) {
			best = name
		}
	}
	return best
}

// moveOneReplica tries the group's most loaded nodes first, which avoids moves that a later move would undo.
func (p *replicaPlacer) moveOneReplica(group []string, groupIndex int) bool {
	compareLoad := func(a, b string) int { return p.replicaCounts[b] - p.replicaCounts[a] }
	for _, name := range slices.SortedStableFunc(slices.Values(group), compareLoad) {
		index := slices.Index(group, name)
		others := slices.Concat(group[:index], group[index+1:])
		p.replicaCounts[name]--
		if best := p.findBestNode(others, groupIndex); p.compareCandidates(best, name, others) < 0 {
			group[index] = best
		}
		p.replicaCounts[group[index]]++
		if group[index] != name {
			return true
		}
	}
	return false
}

// balanceLeaders reorders the groups until no chain of leadership moves leads from a node to one that leads at least
// two groups fewer. That minimizes the highest leader count for the given replicas.
func balanceLeaders(groups [][]string) {
	leaderCounts := map[string]int{}
	for _, group := range groups {
		leaderCounts[group[0]]++
	}
	for improved := true; improved; {
		improved = false
		for _, group := range groups {
			improved = shiftLeadership(groups, leaderCounts, group[0], leaderCounts[group[0]]-2, map[string]bool{}) || improved
		}
	}
}

// shiftLeadership searches depth first for a chain from source to a node that leads at most maxCount groups.
func shiftLeadership(groups [][]string, leaderCounts map[string]int, source string, maxCount int, visited map[string]bool) bool {
	visited[source] = true
	for _, group := range groups {
		if group[0] != source {
			continue
		}
		for i, target := range group {
			if !visited[target] && (leaderCounts[target] <= maxCount || shiftLeadership(groups, leaderCounts, target, maxCount, visited)) {
				group[0], group[i] = target, source
				leaderCounts[source]--
				leaderCounts[target]++
				return true
			}
		}
	}
	return false
}

// spreadSuccessors orders the followers, so that the groups of a failed leader go to different nodes.
func spreadSuccessors(groups [][]string) {
	type succession struct{ leader, successor string }
	counts := map[succession]int{}
	for _, group := range groups {
		if len(group) > 1 {
			slices.SortStableFunc(group[1:], func(a, b string) int { return counts[succession{group[0], a}] - counts[succession{group[0], b}] })
			counts[succession{group[0], group[1]}]++
		}
	}
}
