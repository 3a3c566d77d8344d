package hub

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
)

// stream is a connection that an agent or a gateway opened to this node.
type stream struct {
	hub         *Hub
	conn        *wire.Conn
	isLink      bool
	id          uint64
	batch       shardBatch // Used only by the reader, like reusesFrame and copies.
	reusesFrame bool
	copies      []byte // One allocation for the frame's items that this node keeps.

	// Guarded by Hub.mutex.
	hasRouting        bool
	settingsVersion   settings.Version // The newest that the agent has, or was sent.
	applied           appliedSettings
	needsConfirmation bool // The agent has no confirmed settings of this cluster.
}

// streamReader interprets the messages of a stream, on one goroutine.
type streamReader interface {
	// handleMessage returns an error to end the stream.
	handleMessage(message wire.Message) error
	closeSessions()
	// isForwarding reports whether most messages are only copied to links, so that the frame can be reused.
	isForwarding() bool
}

// serveStream accepts a stream and reads it until it ends.
func (h *Hub) serveStream(writer http.ResponseWriter, request *http.Request, s *stream, reader streamReader) {
	shardCount, isAdmitted := h.admitStream()
	if !isAdmitted {
		http.Error(writer, "the coordinator is not a member of an initialized cluster", http.StatusServiceUnavailable)
		return
	}
	defer h.goroutines.Done()
	socket, err := transport.AcceptStream(writer, request)
	if err != nil {
		return
	}
	s.hub, s.id, s.batch.byShard = h, h.lastStreamID.Add(1), make([][]Message, shardCount)
	if s.isLink {
		s.conn = h.newLinkConn(socket, pacing.PhaseToGateways, &h.metrics.gateways)
	} else {
		s.conn = wire.NewConn(socket, wire.ConnOptions{Clock: h.clock, Phase: pacing.PhaseAfterFeed, Traffic: &h.metrics.agents})
	}
	defer s.conn.Close()
	defer reader.closeSessions()
	defer context.AfterFunc(h.ctx, s.conn.Abort)()

	h.mutex.Lock()
	h.streams[s] = true
	isOutdated := shardCount != h.routing.ShardCount
	h.mutex.Unlock()
	if isOutdated {
		s.conn.Abort()
	} else if err := s.readFrames(reader); err != nil {
		h.logger.Warn("peer sent an invalid message", "address", request.RemoteAddr, "path", request.URL.Path, "error", err)
	}
	h.mutex.Lock()
	delete(h.streams, s)
	delete(h.gateways, s)
	h.mutex.Unlock()
}

// admitStream adds the caller to h.goroutines if the hub accepts streams.
func (h *Hub) admitStream() (shardCount int, isAdmitted bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.routing == nil || h.ctx.Err() != nil {
		return 0, false
	}
	h.goroutines.Add(1)
	return h.routing.ShardCount, true
}

// readFrames returns nil when the connection ends, and the reader's error for an invalid message.
func (s *stream) readFrames(reader streamReader) error {
	var scratch []byte
	for isFirst := true; ; isFirst = false {
		if s.reusesFrame = reader.isForwarding(); !s.reusesFrame {
			scratch = nil
		}
		frame, err := s.conn.ReadFrame(scratch)
		if err != nil {
			s.hub.logger.Debug("stream ended", "error", err)
			return nil
		}
		if s.isLink && isFirst {
			s.hub.sendFirstRouting(s, settings.Version{})
		}
		itemCount, directBytes := countItems(frame)
		if s.reusesFrame {
			s.copies = make([]byte, 0, directBytes)
		}
		for messageType, body := range wire.Messages(frame) {
			if err := reader.handleMessage(wire.Message{Type: messageType, Body: body}); err != nil {
				return fmt.Errorf("message of type %d: %w", messageType, err)
			}
		}
		s.hub.clock.AddItems(itemCount)
		s.batch.deliverMessages(s.hub.handler)
		if s.copies = nil; s.reusesFrame {
			scratch = codec.ResetScratch(frame)
		}
	}
}

// detachBody returns a body that outlives the frame.
func (s *stream) detachBody(message wire.Message) []byte {
	switch {
	case !s.reusesFrame:
		return message.Body
	case !isItem(message):
		return bytes.Clone(message.Body)
	}
	body := append(s.copies, message.Body...)
	s.copies = body[len(body):]
	return slices.Clip(body)
}

func isItem(message wire.Message) bool {
	return message.Type == wire.TypeTriggerRequest || message.Type == wire.TypeReport
}

// countItems returns the number of triggers and reports in frame, and the size of those outside envelopes.
func countItems(frame []byte) (count, directBytes int) {
	for channel, message := range wire.ChannelMessages(frame) {
		if isItem(message) {
			if count++; channel == wire.DirectChannel {
				directBytes += len(message.Body)
			}
		}
	}
	return count, directBytes
}
