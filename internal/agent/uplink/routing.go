package uplink

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/wire"
)

const maxShardCount = 1 << 16

// route names the leader of a shard. leader is nil if no connected node claims the shard.
type route struct {
	leader *connection
	term   uint64
}

func (u *Uplink) getRouteLocked(id model.TraceID) route {
	if len(u.routes) == 0 {
		return route{}
	}
	return u.routes[id.Shard(len(u.routes))]
}

func (u *Uplink) findConnectionLocked(nodeName string) *connection {
	for _, c := range u.connections {
		if c.routing != nil && c.routing.Sender == nodeName {
			return c
		}
	}
	return nil
}

func (u *Uplink) validateRoutingLocked(routing *wire.Routing) error {
	if routing.ShardCount < 1 || routing.ShardCount > maxShardCount {
		return fmt.Errorf("shard_count is %d, expected 1 to %d", routing.ShardCount, maxShardCount)
	}
	for _, claim := range routing.Leading {
		if claim.Shard < 0 || claim.Shard >= routing.ShardCount {
			return fmt.Errorf("coordinator claims shard %d with shard_count=%d", claim.Shard, routing.ShardCount)
		}
	}
	for _, c := range u.connections {
		if c.routing != nil && (c.routing.ClusterID != routing.ClusterID || c.routing.ShardCount != routing.ShardCount) {
			return fmt.Errorf("coordinator %s is in cluster %s, but %s is in cluster %s: check --coordinators",
				routing.Sender, routing.ClusterID, c.routing.Sender, c.routing.ClusterID)
		}
	}
	return nil
}

func (u *Uplink) applyRoutingLocked(sender *connection, routing *wire.Routing) error {
	if err := u.validateRoutingLocked(routing); err != nil {
		return err
	}
	if duplicate := u.findConnectionLocked(routing.Sender); duplicate != nil && duplicate != sender {
		duplicate.routing = nil
		duplicate.cancel(errDuplicate)
	}
	sender.routing, sender.peer.nodeName = routing, routing.Sender
	u.buffer.SetIndexedAttributes(routing.IndexedAttributes)
	u.routes = make([]route, routing.ShardCount)
	u.updateRoutesLocked()
	u.updatePeersLocked()
	return nil
}

func (u *Uplink) updateRoutesLocked() {
	clear(u.routes)
	for _, c := range u.connections {
		if c.routing == nil {
			continue
		}
		for _, claim := range c.routing.Leading {
			if claim.Term >= u.routes[claim.Shard].term {
				u.routes[claim.Shard] = route{leader: c, term: claim.Term}
			}
		}
	}
}

// updatePeersLocked dials the nodes that any connected coordinator lists, and forgets other learned addresses.
func (u *Uplink) updatePeersLocked() {
	listed := map[*peer]bool{}
	for _, c := range u.connections {
		if c.routing == nil {
			continue
		}
		for _, coordinator := range c.routing.Coordinators {
			p := u.addPeerLocked(coordinator.Address)
			p.nodeName, listed[p] = coordinator.Name, true
		}
	}
	for address, p := range u.peers {
		if p.unlisted = !listed[p]; p.unlisted && !p.configured {
			p.cancel()
			delete(u.peers, address)
		}
	}
}
