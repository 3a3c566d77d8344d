package hub

import (
	"net/http"
	"slices"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// agentStream is an agent's connection to this node.
type agentStream struct {
	stream
	// Each new session starts with the agent's latest hello and heartbeat.
	hello            *wire.Hello
	encodedHeartbeat []byte
	heartbeatCount   uint64

	direct  *Session                  // Nil unless the agent has attached wire.DirectChannel.
	tunnels map[wire.ChannelID]tunnel // By link ID.

	// Guarded by relay.mutex. Both are nil while the agent has no session here.
	receiver *feed.Receiver
	audience *audience
}

// ServeAgent serves one agent's stream until it ends.
func (h *Hub) ServeAgent(writer http.ResponseWriter, request *http.Request) {
	agent := &agentStream{tunnels: map[wire.ChannelID]tunnel{}}
	h.serveStream(writer, request, &agent.stream, agent)
}

func (a *agentStream) closeSessions() { a.closeSessionsExcept(nil) }

func (a *agentStream) isForwarding() bool { return len(a.tunnels) > 0 }

func (a *agentStream) handleMessage(message wire.Message) (err error) {
	switch {
	case a.hello == nil || message.Type == wire.TypeHello:
		isFirst := a.hello == nil
		if a.hello, err = decodeHello(message); err == nil {
			if isFirst {
				a.hub.sendFirstRouting(&a.stream, a.hello.Settings)
			}
			a.hub.recordAppliedSettings(&a.stream, a.hello)
			a.sendToSessions(wire.Paced, message)
		}
	case message.Type == wire.TypeHeartbeat:
		a.heartbeatCount++
		a.encodedHeartbeat = a.sendToSessions(wire.Lazy, message)
		if a.conn.GetQueuedBytes() == 0 { // Any frame acknowledges a heartbeat.
			a.conn.SendInline(wire.AppendKeepalive(nil, a.heartbeatCount))
		}
	case message.Type == wire.TypeAttach:
		var attach wire.Attach
		if err = wire.DecodeAttach(message.Body, &attach); err == nil {
			a.hello.AttachSequence, a.hello.ConnectionID = attach.Sequence, a.id
			a.closeSessionsExcept(attach.Channels)
			a.openSessions(attach.Channels)
		}
	case message.Type == wire.TypeEnvelope:
		var envelope wire.Envelope
		err = wire.DecodeEnvelope(message.Body, &envelope)
		if tunnel, found := a.tunnels[envelope.Channel]; found && err == nil {
			tunnel.send(envelope.Priority, envelope.Messages)
		}
	case message.Type == wire.TypeBatchAck:
		var ack model.BatchAck
		if err = wire.DecodeBatchAck(message.Body, &ack); err == nil {
			a.batch.deliverMessages(a.hub.handler)
			a.hub.relay.handleAck(a, &ack)
		}
	case message.Type == wire.TypeMalformed:
		err = errUnexpectedMessage
	case a.direct != nil:
		message.Body = a.detachBody(message)
		a.direct.receiveMessage(message, &a.batch)
	}
	return err
}

// sendToSessions passes message to every coordinator that the agent has attached, and returns it encoded.
func (a *agentStream) sendToSessions(priority wire.Priority, message wire.Message) []byte {
	if a.direct != nil {
		a.direct.receiveMessage(message, &a.batch)
	}
	encoded := wire.AppendMessage(nil, message)
	for _, tunnel := range a.tunnels {
		tunnel.send(priority, encoded)
	}
	return encoded
}

func (a *agentStream) closeSessionsExcept(channels []wire.ChannelID) {
	for id, tunnel := range a.tunnels {
		if !slices.Contains(channels, id) {
			tunnel.close()
			delete(a.tunnels, id)
		}
	}
	if a.direct != nil && !slices.Contains(channels, wire.DirectChannel) {
		a.direct.close()
		a.direct = nil
	}
	a.hub.relay.setChannels(a, channels)
}

// openSessions opens a session on each of channels that has none. It ignores a link that has ended, which the next
// Routing tells the agent.
func (a *agentStream) openSessions(channels []wire.ChannelID) {
	handshake := append(wire.AppendHello(nil, a.hello), a.encodedHeartbeat...)
	for _, id := range channels {
		_, isOpen := a.tunnels[id]
		if link := a.hub.getLink(id); link != nil && !isOpen {
			a.tunnels[id] = link.openTunnel(a.conn, handshake)
		}
	}
	if a.direct == nil && slices.Contains(channels, wire.DirectChannel) {
		a.direct = a.hub.openSession(wire.Channel{Conn: a.conn}, 0, a.hello)
		for _, message := range wire.ChannelMessages(a.encodedHeartbeat) {
			a.direct.receiveMessage(message, &a.batch)
		}
	}
}
