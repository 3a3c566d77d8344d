package hub

import (
	"net/http"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/pacing"
	"github.com/dalmora-pay/retrace/internal/wire"
)

// agentStream is an agent's connection to this node.
type agentStream struct {
	stream
	hello *wire.Hello
	// Each new session starts with the agent's latest hello and heartbeat.
	encodedHello, encodedHeartbeat []byte

	direct  *Session                  // Nil unless the agent has attached wire.DirectChannel.
	tunnels map[wire.ChannelID]tunnel // By link ID.
}

// ServeAgent serves one agent's stream until it ends.
func (h *Hub) ServeAgent(writer http.ResponseWriter, request *http.Request) {
	agent := &agentStream{tunnels: map[wire.ChannelID]tunnel{}}
	h.serveStream(writer, request, &agent.stream, agent)
}

func (a *agentStream) closeSessions() { a.attachChannels(nil) }

func (a *agentStream) handleMessage(message wire.Message) (err error) {
	switch {
	case a.hello == nil || message.Type == wire.TypeHello:
		if a.hello, err = decodeHello(message); err == nil {
			a.conn.SetPhase(pacing.GetHostPhase(model.HashHostName(a.hello.Name)))
			a.encodedHello = a.sendToSessions(wire.Paced, message, a.encodedHello)
		}
	case message.Type == wire.TypeHeartbeat:
		a.encodedHeartbeat = a.sendToSessions(wire.Lazy, message, a.encodedHeartbeat)
		if a.conn.GetQueuedBytes() == 0 { // Any frame acknowledges a heartbeat.
			a.conn.SendInline(wire.AppendKeepalive(nil))
		}
	case message.Type == wire.TypeAttach:
		var channels []wire.ChannelID
		if err = wire.DecodeAttach(message.Body, &channels); err == nil {
			a.attachChannels(channels)
		}
	case message.Type == wire.TypeEnvelope:
		var envelope wire.Envelope
		err = wire.DecodeEnvelope(message.Body, &envelope)
		if tunnel, found := a.tunnels[envelope.Channel]; found && err == nil {
			tunnel.send(envelope.Lane, envelope.Messages)
		}
	case message.Type == wire.TypeMalformed:
		err = errUnexpectedMessage
	case a.direct != nil:
		a.direct.receiveMessage(message, &a.batch)
	}
	return err
}

// sendToSessions passes message to every coordinator that the agent has attached, and returns it encoded in buffer.
func (a *agentStream) sendToSessions(lane wire.Lane, message wire.Message, buffer []byte) []byte {
	if a.direct != nil {
		a.direct.receiveMessage(message, &a.batch)
	}
	encoded := wire.AppendMessage(buffer[:0], message)
	for _, tunnel := range a.tunnels {
		tunnel.send(lane, encoded)
	}
	return encoded
}

// attachChannels opens a session on each of channels that has none, and closes all others. It ignores a link that has
// ended, which the next Routing tells the agent.
func (a *agentStream) attachChannels(channels []wire.ChannelID) {
	for id, tunnel := range a.tunnels {
		if !slices.Contains(channels, id) {
			tunnel.close()
			delete(a.tunnels, id)
		}
	}
	for _, id := range channels {
		_, isOpen := a.tunnels[id]
		if link := a.hub.getLink(id); link != nil && !isOpen {
			a.tunnels[id] = link.openTunnel(a.conn, slices.Concat(a.encodedHello, a.encodedHeartbeat))
		}
	}
	isDirect := slices.Contains(channels, wire.DirectChannel)
	a.receivesBroadcasts.Store(isDirect)
	switch {
	case isDirect && a.direct == nil:
		a.direct = a.hub.openSession(wire.Channel{Conn: a.conn}, a.hello)
		for _, message := range wire.ChannelMessages(a.encodedHeartbeat) {
			a.direct.receiveMessage(message, &a.batch)
		}
	case !isDirect && a.direct != nil:
		a.direct.close()
		a.direct = nil
	}
}
