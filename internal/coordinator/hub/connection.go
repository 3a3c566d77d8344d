package hub

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/pacing"
	"github.com/dalmora-pay/retrace/internal/transport"
	"github.com/dalmora-pay/retrace/internal/wire"
)

const (
	maxHostNameBytes = 255
	maxHelloBytes    = 256 << 10
)

// Sender is the connection on which messages arrived.
type Sender struct {
	Host        *Host
	Incarnation uint64
	Conn        *wire.Conn
}

// Message is an undecoded message. Body aliases a frame that is never reused.
type Message struct {
	Type wire.Type
	Body []byte
}

// Handler receives events on the goroutine of each connection. Its methods must not block.
type Handler interface {
	// HandleHello is called for each announcement. connected is true for the first of a connection.
	HandleHello(host *Host, connected bool)
	// HandleShardMessages gets one frame's trigger requests, reports and broadcast replies for one shard.
	// The slice is reused after the call. An error ends the connection.
	HandleShardMessages(shard int, sender Sender, messages []Message) error
}

// ServeHTTP serves one agent's stream until it ends.
func (h *Hub) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !h.addConnection() {
		http.Error(writer, "the coordinator is not a member of an initialized cluster", http.StatusServiceUnavailable)
		return
	}
	defer h.goroutines.Done()
	socket, err := transport.AcceptStream(writer, request)
	if err != nil {
		return
	}
	connection := &connection{hub: h, sender: Sender{Conn: wire.NewConn(socket)}, byShard: make([][]Message, h.shardCount.Load())}
	defer connection.close()
	defer context.AfterFunc(h.ctx, connection.sender.Conn.Abort)()
	connection.helloTimer = time.AfterFunc(silenceTimeout, connection.sender.Conn.Abort)
	for {
		frame, err := connection.sender.Conn.ReadFrame(nil)
		if err != nil {
			h.logger.Debug("agent disconnected", "address", request.RemoteAddr, "error", err)
			return
		}
		if err := connection.handleFrame(frame); err != nil {
			h.logger.Warn("agent sent an invalid message", "address", request.RemoteAddr, "error", err)
			return
		}
	}
}

func (h *Hub) addConnection() bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.routing == nil || h.ctx.Err() != nil {
		return false
	}
	h.goroutines.Add(1)
	return true
}

type connection struct {
	hub        *Hub
	sender     Sender
	helloTimer *time.Timer
	byShard    [][]Message
	usedShards []int
}

func (c *connection) close() {
	c.helloTimer.Stop()
	if c.sender.Host != nil {
		c.sender.Host.conn.CompareAndSwap(c.sender.Conn, nil)
	}
	_ = c.sender.Conn.Close()
}

func (c *connection) handleFrame(frame []byte) error {
	for messageType, body := range wire.Messages(frame) {
		if err := c.handleMessage(Message{messageType, body}); err != nil {
			return fmt.Errorf("message of type %d: %w", messageType, err)
		}
	}
	if c.sender.Host != nil {
		c.sender.Host.frameCount.Add(1)
	}
	for _, shard := range c.usedShards {
		if err := c.hub.handler.HandleShardMessages(shard, c.sender, c.byShard[shard]); err != nil {
			return err
		}
		clear(c.byShard[shard])
		c.byShard[shard] = c.byShard[shard][:0]
	}
	c.usedShards = c.usedShards[:0]
	return nil
}

func (c *connection) handleMessage(message Message) error {
	if message.Type == wire.TypeHello {
		return c.handleHello(message.Body)
	}
	if c.sender.Host == nil {
		return errors.New("the first message must be a hello")
	}
	switch message.Type {
	case wire.TypeHeartbeat:
		var status model.HostStatus
		if err := wire.DecodeHeartbeat(message.Body, &status); err != nil {
			return err
		}
		c.sender.Host.status.Store(&status)
		if c.sender.Conn.GetQueuedBytes() == 0 { // Any frame acknowledges a heartbeat.
			c.sender.Conn.SendInline(wire.AppendHeartbeatAck(nil))
		}
		return nil
	case wire.TypeTriggerRequest, wire.TypeReport:
		return c.queueForShard(wire.PeekTraceID(message.Body).Shard(len(c.byShard)), message)
	case wire.TypeBroadcastReply:
		return c.queueForShard(wire.PeekShard(message.Body), message)
	default:
		return errors.New("unknown or truncated message")
	}
}

func (c *connection) queueForShard(shard int, message Message) error {
	if shard >= len(c.byShard) {
		return fmt.Errorf("shard %d is not below the shard count %d", shard, len(c.byShard))
	}
	if len(c.byShard[shard]) == 0 {
		c.usedShards = append(c.usedShards, shard)
	}
	c.byShard[shard] = append(c.byShard[shard], message)
	return nil
}

func (c *connection) handleHello(body []byte) error {
	if len(body) > maxHelloBytes {
		return fmt.Errorf("hello of %d bytes exceeds the limit of %d", len(body), maxHelloBytes)
	}
	var hello wire.Hello
	if err := wire.DecodeHello(body, &hello); err != nil {
		return err
	}
	if hello.Name == "" || len(hello.Name) > maxHostNameBytes {
		return fmt.Errorf("host name has %d bytes, expected 1 to %d", len(hello.Name), maxHostNameBytes)
	}
	first := c.sender.Host == nil
	if !first && hello.Name != c.sender.Host.Name {
		return fmt.Errorf("host name changed from %q to %q", c.sender.Host.Name, hello.Name)
	}
	c.helloTimer.Stop()
	c.attachHost(&hello.HostInfo, first)
	c.hub.handler.HandleHello(c.sender.Host, first)
	return nil
}

// attachHost stores an announcement. The first one makes this the host's connection, in place of any older one.
func (c *connection) attachHost(info *model.HostInfo, first bool) {
	c.hub.mutex.Lock()
	defer c.hub.mutex.Unlock()
	host := c.hub.getOrAddHostLocked(info.Name)
	host.mergeInfo(*info, true)
	c.sender.Host, c.sender.Incarnation = host, info.Incarnation
	c.hub.fleetVersion.Add(1)
	if !first {
		return
	}
	c.sender.Conn.SetPhase(pacing.GetHostPhase(host.Key))
	c.sender.Conn.SetShardCount(int(c.hub.shardCount.Load()))
	c.sender.Conn.Send(wire.Immediate, c.hub.routing)
	if previous := host.conn.Swap(c.sender.Conn); previous != nil {
		previous.Abort()
	}
}
