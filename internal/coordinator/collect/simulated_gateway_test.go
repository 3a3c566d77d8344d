package collect_test

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
)

// sessionTimeout is the time after which a gateway ends the session of a host that is cut off.
const sessionTimeout = 30 * time.Second

// simulatedGateway surrounds the production merger with a link to the leader, which keeps the order of its messages.
type simulatedGateway struct {
	cluster                       *simulatedCluster
	id                            uint64
	merger                        *feed.Merger
	sessions                      []*simulatedSession
	sections                      []model.Feed
	inboundEndsAt, outboundEndsAt time.Duration
	isDead                        bool
}

// simulatedSession is a host's connection to a gateway. It delivers nothing after its first lost message.
type simulatedSession struct {
	host                          *simulatedHost
	gateway                       *simulatedGateway
	id, incarnation               uint64
	receiver                      *feed.Receiver
	openedAt                      time.Duration
	keysReadAt                    time.Duration // When the host reads the last batch with keys that was written.
	inboundEndsAt, outboundEndsAt time.Duration
}

func (c *simulatedCluster) newGateway() *simulatedGateway {
	c.gatewayCount++
	return &simulatedGateway{cluster: c, id: c.gatewayCount, merger: feed.NewMerger()}
}

func (c *simulatedCluster) addGateway() *simulatedGateway {
	c.gateways = append(c.gateways, c.newGateway())
	return c.gateways[len(c.gateways)-1]
}

// sendToLeader runs handle on the leader of any term, and with term only on that leader.
func (g *simulatedGateway) sendToLeader(term uint64, extraDelay time.Duration, handle func()) {
	c := g.cluster
	g.outboundEndsAt = max(g.outboundEndsAt, c.now+c.drawDuration(c.maxDelay/4))
	c.scheduleOnLeader(g.outboundEndsAt+extraDelay, term, handle)
}

func (g *simulatedGateway) receiveFromLeader(handle func()) {
	c := g.cluster
	g.inboundEndsAt = max(g.inboundEndsAt, c.now+c.drawDuration(c.maxDelay/4))
	c.scheduleAt(g.inboundEndsAt, func() {
		if !g.isDead {
			handle()
		}
	})
}

// killGateway replaces a gateway. Its hosts read what it has written, and connect again after downtime.
func (c *simulatedCluster) killGateway(index int, downtime time.Duration) {
	g := c.gateways[index]
	g.isDead, c.gateways[index] = true, c.newGateway()
	for _, session := range g.sessions {
		c.scheduleAt(max(session.inboundEndsAt, c.now+downtime), func() {
			if session.host.session == session {
				session.host.replaceSession(true)
			}
		})
	}
}

func (g *simulatedGateway) addSection(section model.Feed) {
	c := g.cluster
	g.merger.AddSection(section.FeedHeader)
	if g.sections = append(g.sections, section); len(g.sections) == 1 {
		c.scheduleAt(c.now+c.drawDuration(c.tick), g.sendBatch)
	}
}

func (g *simulatedGateway) sendBatch() {
	if g.isDead {
		return
	}
	sections, number := g.sections, g.merger.CloseBatch(g.cluster.now)
	g.sections = nil
	for _, session := range g.sessions {
		session.sendToHost(func() { session.host.handleBatch(sections, number) })
		if slices.ContainsFunc(sections, func(section model.Feed) bool { return len(section.Keys)+len(section.DeferredKeys) > 0 }) {
			session.keysReadAt = session.inboundEndsAt
		}
	}
	if delay := g.settleBatches(); delay > 0 {
		g.cluster.scheduleAt(g.cluster.now+250*time.Millisecond, func() { g.settleBatches() })
	}
}

func (g *simulatedGateway) settleBatches() time.Duration {
	c := g.cluster
	if g.isDead {
		return 0
	}
	return g.merger.Settle(c.now, func(ack *model.GatewayAck) {
		copied := *ack
		copied.Stragglers = slices.Clone(ack.Stragglers)
		g.sendToLeader(anyTerm, 0, func() { c.tracker.HandleGatewayAck(c.getShardTime(), g.id, &copied) })
	})
}

func (g *simulatedGateway) openSession(host *simulatedHost) *simulatedSession {
	c := g.cluster
	c.sessionCount++
	session := &simulatedSession{host: host, openedAt: c.now, gateway: g, id: c.sessionCount, incarnation: host.incarnation, receiver: g.merger.AddReceiver(c.sessionCount)}
	g.sessions = append(g.sessions, session)
	g.sendToLeader(anyTerm, 0, func() {
		if session.id > host.newestSessionID {
			host.leaderSession, host.newestSessionID = session, session.id
			c.announceSession(host)
		}
	})
	return session
}

func (c *simulatedCluster) announceSession(host *simulatedHost) {
	if session, view := host.leaderSession, c.tracker.Resolve(host.key); session != nil && view != nil {
		c.tracker.OpenSession(c.getShardTime(), view, session.incarnation, session.gateway.id, session.id)
	}
}

// close ends the session at the gateway.
func (s *simulatedSession) close() {
	g, c := s.gateway, s.gateway.cluster
	g.sendToLeader(anyTerm, 0, func() {
		if view := c.tracker.Resolve(s.host.key); s.host.leaderSession == s {
			if s.host.leaderSession = nil; view != nil {
				c.tracker.CloseSession(view)
			}
		}
	})
	g.sessions = slices.DeleteFunc(g.sessions, func(other *simulatedSession) bool { return other == s })
	g.merger.RemoveReceiver(s.receiver)
	g.settleBatches()
}

// isDelivering ends the session if it loses the message.
func (s *simulatedSession) isDelivering() bool {
	if c := s.gateway.cluster; s.host.session == s && c.drawBool(c.lossProbability) {
		s.host.setConnected(true)
	}
	return s.host.session == s
}

func (s *simulatedSession) sendToHost(handle func()) {
	c := s.gateway.cluster
	s.inboundEndsAt = max(s.inboundEndsAt, c.now+s.host.extraDelay+c.drawDuration(c.maxDelay*3/4))
	c.scheduleAt(s.inboundEndsAt, func() {
		if s.isDelivering() {
			handle()
		}
	})
}

func (s *simulatedSession) sendToGateway(handle func()) {
	c := s.gateway.cluster
	s.outboundEndsAt = max(s.outboundEndsAt, c.now+c.drawDuration(c.maxDelay*3/4))
	c.scheduleAt(s.outboundEndsAt, func() {
		if !s.gateway.isDead && s.isDelivering() {
			handle()
		}
	})
}

// sendToLeader keeps the order of a host's messages, except that later ones may overtake one with isBulk.
func (h *simulatedHost) sendToLeader(term uint64, isBulk bool, handle func(*feed.Host)) {
	c, session := h.cluster, h.session
	if session == nil {
		return
	}
	session.sendToGateway(func() {
		var extraDelay time.Duration
		if isBulk {
			extraDelay = c.drawDuration(3 * c.maxDelay)
		}
		session.gateway.sendToLeader(term, extraDelay, func() {
			if view := c.tracker.Resolve(h.key); view != nil && h.leaderSession == session {
				handle(view)
			}
		})
	})
}

func (c *simulatedCluster) sendToHost(key model.HostKey, handle func(*simulatedHost)) {
	host := c.hosts[slices.IndexFunc(c.hosts, func(host *simulatedHost) bool { return host.key == key })]
	if session := host.leaderSession; session != nil {
		session.gateway.receiveFromLeader(func() { session.sendToHost(func() { handle(host) }) })
	}
}

func copySection(section *model.Feed) model.Feed {
	copied := *section
	copied.Keys, copied.DeferredKeys = slices.Clone(section.Keys), slices.Clone(section.DeferredKeys)
	return copied
}

func (c *simulatedCluster) SendFeed(section *model.Feed) {
	copied := copySection(section)
	for _, g := range c.gateways {
		g.receiveFromLeader(func() { g.addSection(copied) })
	}
}

func (*simulatedCluster) HasBacklog(*feed.Host) bool { return false }

func (c *simulatedCluster) SendReplay(view *feed.Host, section *model.Feed) {
	copied := copySection(section)
	c.sendToHost(view.Key, func(host *simulatedHost) { host.handleFeed(&copied) })
}
