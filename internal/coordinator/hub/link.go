package hub

import (
	"fmt"
	"net"
	"sync"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub/health"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
)

const (
	// maxLinkQueueBytes exceeds the span data that the shards of one leader request from one gateway's agents.
	maxLinkQueueBytes = 1 << 30
	// Above congestedLinkBytes behind a write, pins return at most congestedCredit bytes of spans with their breadcrumbs. The
	// leader fetches the rest, which then waits with bulk priority.
	congestedLinkBytes = 256 << 10
	congestedCredit    = 512
	// Requests that were already forwarded can still overfill the queue. Their answers then lose their spans.
	overflowingLinkBytes = wire.MaxFrameBytes / 2
)

// link is this node's connection, as a gateway, to another coordinator.
type link struct {
	hub     *Hub
	conn    *wire.Conn
	id      wire.ChannelID // The channel of this link on every agent's connection.
	prober  prober
	section model.Feed // Used only by the reader.

	// Guarded by Hub.mutex.
	target           wire.Target // Its name is empty until the peer's first Routing.
	path             *health.Path
	recoveryAdvice   string
	peerTimeoutScale int
	receivedBytes    uint64
	silentTickCount  int

	agentsMutex   sync.Mutex
	agents        map[wire.ChannelID]*wire.Conn // By the channel of the agent's session on this link.
	lastChannelID wire.ChannelID
}

// tunnel is one agent's session on a link.
type tunnel struct {
	link    *link
	channel wire.Channel
}

// newLinkConn returns either end of a link, which writes at phase.
func (h *Hub) newLinkConn(socket net.Conn, phase pacing.Phase, traffic *wire.Traffic) *wire.Conn {
	return wire.NewConn(socket, wire.ConnOptions{Clock: h.clock, Phase: phase, MaxQueuedBytes: maxLinkQueueBytes, Traffic: traffic})
}

// openTunnel opens a session for an agent. handshake starts with its hello.
func (l *link) openTunnel(agent *wire.Conn, handshake []byte) tunnel {
	l.agentsMutex.Lock()
	defer l.agentsMutex.Unlock()
	l.lastChannelID++
	l.agents[l.lastChannelID] = agent
	opened := tunnel{l, wire.Channel{Conn: l.conn, ID: l.lastChannelID}}
	opened.channel.Send(wire.Paced, handshake)
	l.conn.AddBarrier()
	return opened
}

func (t tunnel) send(priority wire.Priority, messages []byte) {
	if wire.HasOnlyTriggers(messages) {
		t.channel.SendAhead(priority, messages)
		return
	}
	if priority != wire.Bulk && len(messages) > 2*congestedCredit && t.link.conn.GetQueuedBytes() > overflowingLinkBytes {
		messages = wire.RemoveReportData(messages)
	}
	t.channel.Send(priority, messages)
}

// close lets a new session of the agent arrive first, so that a change of gateway does not look like an outage.
func (t tunnel) close() {
	t.link.agentsMutex.Lock()
	defer t.link.agentsMutex.Unlock()
	delete(t.link.agents, t.channel.ID)
	t.channel.Send(wire.Lazy, wire.AppendClose(nil, &wire.Close{}))
}

// readFrames forwards the peer's messages to agents until the link fails.
func (l *link) readFrames() (err error) {
	var frame []byte
	for err == nil {
		var routing *wire.Routing
		l.prober.setHandling(false)
		if frame, err = l.conn.ReadFrame(codec.ResetScratch(frame)); err == nil {
			l.prober.setHandling(true)
			routing, err = l.forwardFrame(frame)
		}
		if routing != nil && err == nil {
			err = l.applyRouting(routing)
		}
	}
	return err
}

// forwardFrame returns the last Routing in frame, if any.
func (l *link) forwardFrame(frame []byte) (routing *wire.Routing, err error) {
	l.agentsMutex.Lock()
	defer l.agentsMutex.Unlock()
	// A node that lacks processor time stalls its own writes, and fetches would add to its work.
	isCongested := l.conn.GetBlockedBytes() > congestedLinkBytes && !l.hub.isSaturated.Load()
	for messageType, body := range wire.Messages(frame) {
		switch messageType {
		case wire.TypeEnvelope:
			var envelope wire.Envelope
			err = wire.DecodeEnvelope(body, &envelope)
			if agent := l.agents[envelope.Channel]; agent != nil && err == nil {
				if isCongested {
					wire.LimitInlineCredit(envelope.Messages, congestedCredit)
				}
				wire.Channel{Conn: agent, ID: l.id}.Send(envelope.Priority, envelope.Messages)
			}
		case wire.TypeFeed:
			if err = wire.DecodeFeed(body, &l.section); err == nil {
				if isCongested {
					l.section.Credit = min(l.section.Credit, congestedCredit)
				}
				l.hub.relay.addSection(l, &l.section)
			}
		case wire.TypeRouting:
			routing = new(wire.Routing)
			err = wire.DecodeRouting(body, routing)
		case wire.TypeProbe:
			err = l.prober.handleAnswer(body)
		case wire.TypeMalformed:
			err = errUnexpectedMessage
		}
		if err != nil {
			return nil, fmt.Errorf("message of type %d: %w", messageType, err)
		}
	}
	return routing, nil
}

func (l *link) applyRouting(routing *wire.Routing) error {
	l.hub.mutex.Lock()
	defer l.hub.mutex.Unlock()
	if routing.ClusterID != l.hub.routing.ClusterID || len(routing.Targets) != 1 {
		return fmt.Errorf("routing has cluster %s and %d targets, expected %s and 1", routing.ClusterID, len(routing.Targets), l.hub.routing.ClusterID)
	}
	if routing.ShardCount != l.hub.routing.ShardCount {
		return fmt.Errorf("routing has %d shards, expected %d", routing.ShardCount, l.hub.routing.ShardCount)
	}
	peer := routing.Targets[0]
	l.target = wire.Target{Name: routing.Sender, Channel: l.id, Slow: peer.Slow, ShedShare: peer.ShedShare, Leading: peer.Leading}
	l.hub.lastTargets[routing.Sender] = l.target
	l.recoveryAdvice = routing.RecoveryAdvice
	l.peerTimeoutScale = routing.GetTimeoutScale()
	l.hub.linksChanged.Notify()
	return nil
}
