package erasure

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// getMaxDataCount bounds the width of a code, to 3+1, 4+2 or 6+3. A wider one saves little space, and each of its writes
// costs more CPU and waits for more nodes: see journal/erasure-coding.md.
func getMaxDataCount(parity int) int { return max(3, 2*parity) }

// Member is a coordinator of the cluster.
type Member struct{ Name, Zone, Address string }

// placement chooses the nodes of fragments. It is immutable and performs no I/O.
type placement struct {
	// ring lists all members, starting with the local node. Each leader prefers its successors, so that even leadership
	// gives even load. Zones alternate in it.
	ring []string
	// domains maps each member to its zone or, without one or with only one in the cluster, to a value of its own.
	domains map[string]string
	// parity is the number of nodes whose loss a blob must survive, and copyCount the number of copies of a pack.
	parity, copyCount int
}

func newPlacement(members []Member, localName string) *placement {
	p := &placement{domains: make(map[string]string)}
	members = slices.SortedFunc(slices.Values(members), func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	hasZones := slices.ContainsFunc(members, func(member Member) bool { return member.Zone != members[0].Zone })
	ranks, sizes := make(map[string]int), make(map[string]int)
	for _, member := range members {
		domain := "node " + member.Name
		if hasZones && member.Zone != "" {
			domain = "zone " + member.Zone
		}
		p.ring, p.domains[member.Name], ranks[member.Name] = append(p.ring, member.Name), domain, sizes[domain]
		sizes[domain]++
	}
	slices.SortFunc(p.ring, func(a, b string) int {
		return cmp.Or(cmp.Compare(ranks[a]*sizes[p.domains[b]], ranks[b]*sizes[p.domains[a]]), cmp.Compare(p.domains[a], p.domains[b]))
	})
	start := max(0, slices.Index(p.ring, localName))
	p.ring = slices.Concat(p.ring[start:], p.ring[:start])
	return p
}

func (p *placement) isMember(name string) bool { return p.domains[name] != "" }

func (p *placement) countFragments(nodes []string) (byNode, byDomain map[string]int) {
	byNode, byDomain = make(map[string]int), make(map[string]int)
	for _, name := range nodes {
		if name != "" {
			byNode[name]++
			byDomain[p.domains[name]]++
		}
	}
	return byNode, byDomain
}

// isSafe reports whether dataCount fragments remain on nodes after the loss of any p.parity nodes or any one domain.
func (p *placement) isSafe(nodes []string, dataCount int) bool {
	byNode, byDomain := p.countFragments(nodes)
	counts, lostCount := slices.Sorted(maps.Values(byNode)), 0
	for _, count := range counts[max(0, len(counts)-p.parity):] {
		lostCount += count
	}
	for _, count := range byDomain {
		lostCount = max(lostCount, count)
	}
	return len(nodes)-lostCount >= dataCount
}

// withParityOf returns a placement for a rewrite of layout, whose result survives the loss of as many nodes as layout does.
func (p *placement) withParityOf(layout catalog.Layout) *placement {
	const maxParity = 3
	var nodes []string
	for _, stored := range layout.Fragments {
		nodes = append(nodes, stored.Node)
	}
	raised := placement{ring: p.ring, domains: make(map[string]string), copyCount: p.copyCount}
	for _, name := range nodes { // Only the count of nodes matters here, and some may have left the cluster.
		raised.domains[name] = name
	}
	for raised.parity = min(maxParity, len(p.ring)-1); raised.parity > p.parity; raised.parity-- {
		if raised.isSafe(nodes, layout.DataCount) {
			raised.domains = p.domains
			return &raised
		}
	}
	return p
}

// completeLayout replaces the empty names in nodes by candidates, and adds parity fragments until the result is safe.
// A node gets several fragments if there are too few. It returns nil if no safe layout exists.
func (p *placement) completeLayout(nodes []string, dataCount int, candidates []string) []string {
	nodes = slices.Clone(nodes)
	byNode, byDomain := p.countFragments(nodes)
	for {
		index := slices.Index(nodes, "")
		if index < 0 {
			if p.isSafe(nodes, dataCount) {
				return nodes
			}
			index, nodes = len(nodes), append(nodes, "")
		}
		if len(candidates) == 0 || len(nodes) > min(catalog.MaxFragmentCount, 2*dataCount*(p.parity+1)) {
			return nil
		}
		chosen := slices.MinFunc(candidates, func(a, b string) int {
			return cmp.Or(cmp.Compare(byDomain[p.domains[a]], byDomain[p.domains[b]]), cmp.Compare(byNode[a], byNode[b]))
		})
		nodes[index] = chosen
		byNode[chosen]++
		byDomain[p.domains[chosen]]++
	}
}

// chooseLayout returns the safe layout on candidates that takes the least space, or none unless it takes less than
// p.copyCount copies.
func (p *placement) chooseLayout(candidates []string) (layout catalog.Layout, found bool) {
	bestDataCount, bestTotalCount := 1, p.copyCount
	for dataCount := 1; p.parity > 0 && dataCount <= getMaxDataCount(p.parity); dataCount++ {
		nodes := p.completeLayout(make([]string, dataCount), dataCount, candidates)
		if nodes != nil && len(nodes)*bestDataCount < bestTotalCount*dataCount {
			bestDataCount, bestTotalCount = dataCount, len(nodes)
			layout, found = catalog.Layout{DataCount: dataCount}, true
			for _, name := range nodes {
				layout.Fragments = append(layout.Fragments, catalog.Fragment{Node: name})
			}
		}
	}
	return layout, found
}

// compareCost orders two layouts by the space that they take for a byte.
func compareCost(a, b catalog.Layout) int {
	return cmp.Compare(len(a.Fragments)*b.DataCount, len(b.Fragments)*a.DataCount)
}

// chooseLayoutWithout is chooseLayout without some candidates. isAffordable is false if the result takes over an eighth more space
// than best, which allows 3 + 2 in place of 4 + 2.
func (p *placement) chooseLayoutWithout(candidates, excluded []string, best catalog.Layout) (layout catalog.Layout, isAffordable bool) {
	layout, found := p.chooseLayout(slices.DeleteFunc(slices.Clone(candidates), func(name string) bool { return slices.Contains(excluded, name) }))
	return layout, found && 8*len(layout.Fragments)*best.DataCount <= 9*len(best.Fragments)*layout.DataCount
}
