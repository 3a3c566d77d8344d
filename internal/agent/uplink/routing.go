package uplink

import (
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// route names the leader of a shard. It is zero if no coordinator with a session claims the shard.
type route struct {
	leader session
	term   uint64
}

func (r route) hasLeader() bool { return r.leader.connection != nil }

func findRoute(routes []route, id model.TraceID) route {
	if len(routes) == 0 {
		return route{}
	}
	return routes[id.Shard(len(routes))]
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
	if routing.ShardCount < 1 || routing.ShardCount > buffer.MaxShardCount {
		return fmt.Errorf("shard_count is %d, expected 1 to %d", routing.ShardCount, buffer.MaxShardCount)
	}
	for _, target := range routing.Targets {
		for _, claim := range target.Leading {
			if claim.Shard < 0 || claim.Shard >= routing.ShardCount {
				return fmt.Errorf("coordinator claims shard %d with shard_count=%d", claim.Shard, routing.ShardCount)
			}
		}
	}
	for _, c := range u.connections {
		if c.routing != nil && c.routing.ClusterID != routing.ClusterID {
			return fmt.Errorf("coordinator %s is in cluster %s, but %s is in cluster %s: check --coordinators",
				routing.Sender, routing.ClusterID, c.routing.Sender, c.routing.ClusterID)
		}
	}
	if routing.ClusterID == u.clusterID && routing.ShardCount < len(u.streams) {
		return fmt.Errorf("coordinator %s has %d shards, and the cluster has been split into %d", routing.Sender, routing.ShardCount, len(u.streams))
	}
	return nil
}

func (u *Uplink) applyRoutingLocked(now time.Time, sender *connection, routing *wire.Routing) error {
	if err := u.validateRoutingLocked(routing); err != nil {
		return err
	}
	if duplicate := u.findConnectionLocked(routing.Sender); duplicate != nil && duplicate != sender {
		duplicate.routing = nil
		duplicate.cancel(errDuplicate)
	}
	for _, c := range u.connections {
		if c != sender && c.routing != nil && c.routing.ShardCount != routing.ShardCount {
			c.routing = nil
			c.cancel(errSplit)
		}
	}
	if sender.routing == nil {
		sender.roundTrip = now.Sub(sender.openedAt)
	}
	sender.routing, sender.peer.nodeName = routing, routing.Sender
	if u.clusterID != routing.ClusterID || len(u.streams) != routing.ShardCount {
		u.streams = make([]shardStream, routing.ShardCount)
		u.dueShards = nil
		u.buffer.SetCluster(routing.ClusterID, routing.ShardCount)
		if u.clusterID = routing.ClusterID; u.options.OnCluster != nil {
			u.options.OnCluster(u.clusterID)
		}
	}
	u.buffer.SetIndexedAttributes(routing.IndexedAttributes)
	u.routes = make([]route, routing.ShardCount)
	u.updatePeersLocked()
	u.updateRoutesLocked(now, false)
	return nil
}

// applySettingsLocked adopts encoded cluster settings if they are newer, and announces their version. After unconfirmed
// settings it announces none, so that any coordinator sends confirmed ones.
func (u *Uplink) applySettingsLocked(encoded []byte) error {
	received, err := wire.DecodeSettings(encoded)
	if err != nil || !received.Supersedes(u.hello.Settings) {
		return err
	}
	isInOtherCluster := func(c *connection) bool { return c.routing != nil && c.routing.ClusterID != received.ClusterID }
	if slices.ContainsFunc(u.connections, isInOtherCluster) || received.IsUnconfirmed && received.ClusterID == u.hello.Settings.ClusterID {
		return nil
	}
	u.buffer.SetExportWait(time.Duration(received.ExportWait))
	if u.options.OnSettings != nil {
		u.options.OnSettings(received)
	}
	u.hello.Settings, u.hello.Redaction = received.Version, &received.Redaction
	if u.hasUnconfirmedSettings = received.IsUnconfirmed; received.IsUnconfirmed {
		u.hello.Settings, u.hello.Redaction = settings.Version{}, nil
	}
	u.sendToAllLocked(wire.AppendHello(nil, &u.hello))
	return nil
}

// updateRoutesLocked reacts to a change of the connections or of their routing. mayMove is that of updateSessionsLocked.
func (u *Uplink) updateRoutesLocked(now time.Time, mayMove bool) {
	u.updateSessionsLocked(now, mayMove || !now.Before(u.activeUntil))
	if !slices.Contains(u.routes, route{}) {
		u.fullyRoutedAt = now
	}
	u.updateDialingLocked(now)
	u.retryTriggersLocked(now)
}

func (u *Uplink) addClaimsLocked(leader session, claims []wire.Leadership) {
	for _, claim := range claims {
		if claim.Term >= u.routes[claim.Shard].term {
			u.routes[claim.Shard] = route{leader: leader, term: claim.Term}
		}
	}
}

// listRoutedConnectionsLocked returns the connections on which a Routing has arrived.
func (u *Uplink) listRoutedConnectionsLocked() []*connection {
	return slices.DeleteFunc(slices.Clone(u.connections), func(c *connection) bool { return c.routing == nil })
}
