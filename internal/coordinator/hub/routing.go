package hub

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// routingInterval is the time over which changes of links coalesce into one Routing message.
const routingInterval = 10 * time.Millisecond

// SetRouting sets what the node tells agents and gateways, and the peers to which it keeps links. The only target of
// routing is the node itself. The caller must not modify routing afterwards.
func (h *Hub) SetRouting(routing *wire.Routing) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.routing != nil && h.routing.ShardCount != routing.ShardCount { // Each connection routes by one count.
		for s := range h.streams {
			s.hasRouting = false
			s.conn.Abort()
		}
		for _, l := range h.links {
			l.conn.Abort()
		}
	}
	h.routing = routing
	h.updateDialersLocked()
	h.publishRoutingLocked()
}

// UsesShardCount reports whether the hub routes every message among shardCount shards.
func (h *Hub) UsesShardCount(shardCount int) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for s := range h.streams {
		if len(s.batch.byShard) != shardCount {
			return false
		}
	}
	return h.routing != nil && h.routing.ShardCount == shardCount
}

// encodedRouting holds the latest Routing messages.
type encodedRouting struct{ forAgents, forGateways []byte }

func (r encodedRouting) getMessage(s *stream) []byte {
	if s.isLink {
		return r.forGateways
	}
	return r.forAgents
}

// sendFirstRouting answers the first frame of a stream at once, so the agent can measure the round trip. Newer
// settings than applied precede it, so an agent has their redaction before it opens a session.
func (h *Hub) sendFirstRouting(s *stream, applied settings.Version) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s.hasRouting, s.settingsVersion = true, applied
	h.sendFirstSettingsLocked(s)
	s.conn.Send(wire.Immediate, h.published.getMessage(s))
}

// publishLinkChanges runs until the hub is closed.
func (h *Hub) publishLinkChanges() {
	for wait.ForChannel(h.ctx, h.linksChanged) {
		h.mutex.Lock()
		h.publishRoutingLocked()
		h.mutex.Unlock()
		wait.Sleep(h.ctx, routingInterval)
	}
}

// publishRoutingLocked sends a Routing on each stream for which it has changed.
func (h *Hub) publishRoutingLocked() {
	previous := h.published
	own := *h.routing
	own.Targets = slices.Clone(own.Targets)
	own.Targets[0].Slow = h.health.IsSlow()
	own.TimeoutScale = h.timeoutScale.GetFactor()
	h.published = encodedRouting{wire.AppendRouting(nil, h.buildAgentRoutingLocked(own)), wire.AppendRouting(nil, &own)}
	if bytes.Equal(h.published.forAgents, previous.forAgents) && bytes.Equal(h.published.forGateways, previous.forGateways) {
		return
	}
	for s := range h.streams {
		if message := h.published.getMessage(s); s.hasRouting && !bytes.Equal(message, previous.getMessage(s)) {
			s.conn.Send(wire.Immediate, message)
		}
	}
}

func (h *Hub) buildAgentRoutingLocked(routing wire.Routing) *wire.Routing {
	routing.Targets = slices.Clip(routing.Targets)
	for _, id := range slices.Sorted(maps.Keys(h.links)) {
		routing.RecoveryAdvice = cmp.Or(routing.RecoveryAdvice, h.links[id].recoveryAdvice)
		if target := h.links[id].target; target.Name != "" {
			routing.Targets = append(routing.Targets, target)
		}
	}
	return &routing
}

// GetRecoveryAdvice returns the wire.Routing.RecoveryAdvice of this node or of a peer.
func (h *Hub) GetRecoveryAdvice() string {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.routing == nil {
		return ""
	}
	return h.buildAgentRoutingLocked(*h.routing).RecoveryAdvice
}
