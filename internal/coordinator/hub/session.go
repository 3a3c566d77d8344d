package hub

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

const (
	maxHostNameBytes = 255
	maxHelloBytes    = 2 << 20 // Enough for 4,096 service names of 255 bytes.
)

var (
	errHelloExpected     = errors.New("the first message must be a hello")
	errUnexpectedMessage = errors.New("truncated message")
)

// Session is the exchange between one agent and this node, on the agent's own connection or on a gateway's link. It
// loses messages only when it ends. A host's newest session ends the previous one, so a path that was slow or cut off
// delivers nothing stale.
type Session struct {
	wire.Channel
	// Host and Incarnation are set by the first hello.
	Host        *Host
	Incarnation uint64
	// GatewayID names the link, and is zero for this node's own agents. ConnectionID is that of wire.Hello.
	GatewayID, ConnectionID uint64

	hub *Hub
}

// Fail ends a session on which an invalid message arrived.
func (s *Session) Fail(err error) {
	s.hub.logger.Warn("agent sent an invalid message", "host", s.Host.Name, "error", err)
	s.abort()
}

// abort ends the session and tells the agent, which reconnects unless it has already left the session.
func (s *Session) abort() {
	s.close()
	s.Send(wire.Paced, wire.AppendClose(nil, &wire.Close{Generation: s.Host.generation.Load()}))
}

// close ends a session that the agent's side has already ended.
func (s *Session) close() {
	if s.isOpen() {
		s.hub.handler.HandleSession(s, false)
		s.Host.session.CompareAndSwap(s, nil)
	}
}

func (s *Session) isOpen() bool { return s.Host.session.Load() == s }

func decodeHello(message wire.Message) (*wire.Hello, error) {
	if message.Type != wire.TypeHello {
		return nil, errHelloExpected
	}
	if len(message.Body) > maxHelloBytes {
		return nil, fmt.Errorf("hello of %d bytes exceeds the limit of %d", len(message.Body), maxHelloBytes)
	}
	hello := new(wire.Hello)
	if err := wire.DecodeHello(message.Body, hello); err != nil {
		return nil, err
	}
	if hello.Name == "" || len(hello.Name) > maxHostNameBytes {
		return nil, fmt.Errorf("host name has %d bytes, expected 1 to %d", len(hello.Name), maxHostNameBytes)
	}
	return hello, nil
}

// openSession makes channel the host's session. The result has already ended if the host opened a later session
// whose hello arrived first.
func (h *Hub) openSession(channel wire.Channel, gatewayID uint64, hello *wire.Hello) *Session {
	h.mutex.Lock()
	host := h.getOrAddHostLocked(hello.Name)
	session := &Session{Channel: channel, Host: host, Incarnation: hello.Incarnation, GatewayID: gatewayID, ConnectionID: hello.ConnectionID, hub: h}
	generationOrder := cmp.Compare(hello.Generation, host.generation.Load())
	if generationOrder < 0 {
		session.abort()
	} else if generationOrder > 0 || hello.AttachSequence >= host.attachSequence {
		host.generation.Store(hello.Generation)
		host.attachSequence = hello.AttachSequence
		host.gatewayID.Store(gatewayID)
		h.recordHelloLocked(host, hello)
		h.handler.HandleSession(session, true)
		if previous := host.session.Swap(session); previous != nil && generationOrder > 0 {
			if previous.Incarnation != hello.Incarnation { // A takeover keeps the buffer.
				h.logger.Warn("an agent replaced another one that was connected: if this repeats, --host is not unique", "host", hello.Name)
			}
			previous.abort()
		}
	}
	h.mutex.Unlock()
	if session.isOpen() {
		host.confirmDeparture()
		h.handler.HandleHello(host)
	}
	return session
}

func (h *Hub) recordHelloLocked(host *Host, hello *wire.Hello) {
	host.hello.Store(new(*hello))
	host.lastHeardAt.Store(new(time.Now()))
	host.mergeInfo(hello.HostInfo, true)
	h.mergeArchivedLocked(host)
	h.fleetVersion.Add(1)
}

// receiveMessage applies an announcement or a heartbeat, and adds any other message to batch.
func (s *Session) receiveMessage(message wire.Message, batch *shardBatch) {
	if !s.isOpen() {
		return
	}
	var err error
	switch message.Type {
	case wire.TypeTriggerRequest, wire.TypeReport:
		err = batch.addMessage(wire.PeekTraceID(message.Body).Shard(len(batch.byShard)), Message{message, s})
	case wire.TypeFeedAck:
		err = batch.addMessage(wire.PeekShard(message.Body), Message{message, s})
	case wire.TypeHeartbeat:
		status := new(model.HostStatus)
		if err = wire.DecodeHeartbeat(message.Body, status); err == nil {
			s.Host.status.Store(status)
			if s.Host.lastHeardAt.Store(new(time.Now())); s.Host.departure.Load() != nil {
				s.hub.fleetVersion.Add(1) // GetDeparture may have changed.
			}
		}
	case wire.TypeHello:
		err = s.receiveLaterHello(message)
	case wire.TypeMalformed: // An unknown type is an optional message of a later release.
		err = errUnexpectedMessage
	}
	if err != nil {
		s.Fail(fmt.Errorf("message of type %d: %w", message.Type, err))
	}
}

func (s *Session) receiveLaterHello(message wire.Message) error {
	hello, err := decodeHello(message)
	if err != nil {
		return err
	}
	if hello.Name != s.Host.Name || hello.Incarnation != s.Incarnation {
		return fmt.Errorf("host changed from %q, incarnation %d, to %q, incarnation %d", s.Host.Name, s.Incarnation, hello.Name, hello.Incarnation)
	}
	s.hub.mutex.Lock()
	if s.isOpen() {
		s.hub.recordHelloLocked(s.Host, hello)
	}
	s.hub.mutex.Unlock()
	s.hub.handler.HandleHello(s.Host)
	return nil
}
