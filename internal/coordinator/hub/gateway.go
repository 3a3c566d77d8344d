package hub

import (
	"net/http"

	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// gatewayStream is the link of another node to this one. It carries the sessions of that gateway's agents.
type gatewayStream struct {
	stream
	// sessions keeps a session that this node has ended until the gateway closes it, so that its channel is not reopened.
	sessions map[wire.ChannelID]*Session
}

// ServeGateway serves one link from another coordinator until it ends.
func (h *Hub) ServeGateway(writer http.ResponseWriter, request *http.Request) {
	gateway := &gatewayStream{sessions: map[wire.ChannelID]*Session{}}
	gateway.isLink = true
	h.serveStream(writer, request, &gateway.stream, gateway)
}

func (g *gatewayStream) closeSessions() {
	for _, session := range g.sessions {
		session.close()
	}
}

func (g *gatewayStream) isForwarding() bool { return false }

func (g *gatewayStream) handleMessage(message wire.Message) error {
	switch message.Type {
	case wire.TypeMalformed:
		return errUnexpectedMessage
	case wire.TypeProbe:
		g.conn.Send(wire.Immediate, wire.AppendProbe(nil, g.hub.GetNetworkDelay()))
		return nil
	case wire.TypeGatewayAck:
		return g.batch.addMessage(wire.PeekShard(message.Body), Message{message, &Session{GatewayID: g.id}})
	case wire.TypeEnvelope:
		var envelope wire.Envelope
		err := wire.DecodeEnvelope(message.Body, &envelope)
		if err == nil {
			g.handleEnvelope(&envelope)
		}
		return err
	default: // A keepalive, or an optional message of a later release.
		return nil
	}
}

// handleEnvelope handles what an agent sent. An invalid message ends its session, never the link.
func (g *gatewayStream) handleEnvelope(envelope *wire.Envelope) {
	channel := wire.Channel{Conn: g.conn, ID: envelope.Channel}
	session := g.sessions[envelope.Channel]
	for messageType, body := range wire.Messages(envelope.Messages) {
		switch message := (wire.Message{Type: messageType, Body: body}); {
		case session == nil:
			hello, err := decodeHello(message)
			if err != nil {
				channel.Send(wire.Paced, wire.AppendClose(nil, &wire.Close{}))
				return
			}
			g.hub.mutex.Lock()
			g.hub.gateways[&g.stream] = true
			g.hub.mutex.Unlock()
			session = g.hub.openSession(channel, g.id, hello)
			g.sessions[envelope.Channel] = session
		case messageType == wire.TypeClose:
			session.close()
			delete(g.sessions, envelope.Channel)
		default:
			session.receiveMessage(message, &g.batch)
		}
	}
}
