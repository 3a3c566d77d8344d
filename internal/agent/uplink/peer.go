package uplink

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = 500 * time.Millisecond
	// unlistedReconnectDelay applies to a configured address that the connected coordinators do not list.
	unlistedReconnectDelay = 3 * time.Second
	// substituteDelay is how long the first attempts to reach a coordinator may take before another one is dialed too.
	substituteDelay = 2 * time.Second
)

// peer is an address that the uplink may dial.
type peer struct {
	address    string
	nodeName   string             // The coordinator that was last known to have the address, or empty.
	configured bool               // The address is in Options.Addresses, so it is never removed.
	listed     bool               // A coordinator listed the address in the latest routing.
	cancel     context.CancelFunc // Stops dialing and closes the connection. Nil while the address is not dialed.
	startedAt  time.Time
}

func (u *Uplink) addPeerLocked(address string) *peer {
	if u.peers[address] == nil {
		u.peers[address] = &peer{address: address}
	}
	return u.peers[address]
}

func comparePreference(host, a, b string) int {
	return cmp.Compare(xxhash.Sum64String(host+"\x00"+a), xxhash.Sum64String(host+"\x00"+b))
}

// rankCoordinators returns the names of nodes in the order in which host prefers them. Rendezvous hashing spreads the
// hosts evenly and moves few when a node is added. The first node of each zone precedes all others.
func rankCoordinators(host string, nodes []wire.Coordinator) []string {
	slices.SortFunc(nodes, func(a, b wire.Coordinator) int { return comparePreference(host, a.Name, b.Name) })
	var zones, first, rest []string
	for _, node := range slices.CompactFunc(nodes, func(a, b wire.Coordinator) bool { return a.Name == b.Name }) {
		if slices.Contains(zones, node.Zone) {
			rest = append(rest, node.Name)
		} else {
			zones, first = append(zones, node.Zone), append(first, node.Name)
		}
	}
	return append(first, rest...)
}

// updatePeersLocked learns the nodes that any connected coordinator lists.
func (u *Uplink) updatePeersLocked() {
	var nodes []wire.Coordinator
	for _, c := range u.listRoutedConnectionsLocked() {
		nodes = append(nodes, c.routing.Coordinators...)
	}
	for _, p := range u.peers {
		p.listed = false
	}
	for _, node := range nodes {
		p := u.addPeerLocked(node.Address)
		p.nodeName, p.listed = node.Name, true
	}
	u.ranking = rankCoordinators(u.hello.Name, nodes)
}

// selectNodesLocked returns the coordinators to stay connected to or to dial: the ranking, up to the point where it has
// wire.AgentConnectionCount working nodes.
func (u *Uplink) selectNodesLocked(now time.Time) (selected []string) {
	var overdue []string
	for _, p := range u.peers {
		if p.cancel != nil && now.Sub(p.startedAt) >= substituteDelay {
			overdue = append(overdue, p.nodeName)
		}
	}
	var workingCount, startingCount int
	for _, name := range u.ranking {
		c := u.findConnectionLocked(name)
		hasEnough := workingCount >= wire.AgentConnectionCount || c == nil && workingCount+startingCount >= wire.AgentConnectionCount
		if hasEnough && !u.usesDirectSessionsLocked() && !u.needsDirectConnectionLocked(now, name, c) {
			continue
		}
		selected = append(selected, name)
		if c != nil && c.reachesMajorityLocked() {
			workingCount++
		} else if !slices.Contains(overdue, name) {
			startingCount++
		}
	}
	return selected
}

// needsDirectConnectionLocked reports whether no gateway reaches a node that leads a shard, or that may lead one whose
// leader is missing. c is the connection to the node, or nil.
func (u *Uplink) needsDirectConnectionLocked(now time.Time, nodeName string, c *connection) bool {
	mayLead := now.Sub(u.fullyRoutedAt) >= substituteDelay ||
		c != nil && slices.ContainsFunc(u.routes, func(r route) bool { return r.leader == session{c, wire.DirectChannel} })
	return mayLead && !slices.ContainsFunc(u.listRoutedConnectionsLocked(), func(other *connection) bool { return other != c && other.reachesLocked(nodeName) })
}

// isSeedDueLocked reports whether an agent with no coordinator dials a configured address yet. It starts with a few, so
// that a fleet that starts together wastes no handshakes, and doubles their count each second.
func (u *Uplink) isSeedDueLocked(now time.Time, address string) bool {
	const maxDoublingCount = 16
	doublingCount := min(now.Sub(u.connectedAt)/time.Second, maxDoublingCount)
	return slices.Index(u.options.Addresses, address) < wire.AgentConnectionCount<<doublingCount
}

// updateDialingLocked starts and stops dialing. A configured address is also dialed while no coordinator is connected,
// and while it is not known to belong to a member.
func (u *Uplink) updateDialingLocked(now time.Time) {
	selected, isConnected := u.selectNodesLocked(now), len(u.listRoutedConnectionsLocked()) > 0
	if isConnected {
		u.connectedAt = now
	}
	for address, p := range u.peers {
		isSeed := p.configured && (isConnected && !slices.Contains(u.ranking, p.nodeName) || !isConnected && (p.cancel != nil || u.isSeedDueLocked(now, address)))
		isDialed := isSeed || (p.listed || p.configured) && slices.Contains(selected, p.nodeName)
		switch {
		case isDialed && p.cancel == nil:
			ctx, cancel := context.WithCancel(u.ctx)
			p.cancel, p.startedAt = cancel, now
			u.goroutines.Go(func() { u.runPeer(ctx, p) })
		case !isDialed && p.cancel != nil:
			p.cancel()
			p.cancel = nil
		}
		if !p.listed && !p.configured {
			delete(u.peers, address)
		}
	}
}

// runPeer reconnects with jittered exponential backoff until ctx ends. It logs the first failure of each outage.
func (u *Uplink) runPeer(ctx context.Context, p *peer) {
	for delay := minReconnectDelay; ctx.Err() == nil; {
		u.mutex.Lock()
		isDuplicate := u.findConnectionLocked(p.nodeName) != nil
		// An agent with no connection dials every configured address. A fleet's handshakes must not grow with their count.
		maxDelay, delayFactor := maxReconnectDelay, time.Duration(1)
		if len(u.connections) == 0 {
			delayFactor = time.Duration(max(len(u.options.Addresses)/wire.AgentConnectionCount, 1))
		}
		if !p.listed && len(u.connections) > 0 {
			maxDelay = unlistedReconnectDelay
		}
		u.mutex.Unlock()
		if !isDuplicate {
			socket, err := u.options.DialStream.DialHedged(ctx, p.address, wire.Path)
			if err == nil {
				connectedAt := time.Now()
				if err = u.serveConnection(ctx, p, socket); time.Since(connectedAt) > maxReconnectDelay {
					delay = minReconnectDelay
				}
			}
			if delay == minReconnectDelay && ctx.Err() == nil {
				u.options.Logger.Warn("no connection to coordinator, retrying", "address", p.address, "error", err)
			}
		}
		wait.Sleep(ctx, delayFactor*(delay/2+rand.N(delay)))
		delay = min(2*delay, maxDelay)
	}
}
