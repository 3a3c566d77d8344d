package uplink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

var (
	errSilent        = fmt.Errorf("coordinator answered none of the last %d or more heartbeats", maxUnansweredHeartbeats)
	errSessionClosed = errors.New("coordinator closed the session: check that no other agent has the same --host")
	errSplit         = errors.New("coordinator has the shard count from before a split")
	errDuplicate     = errors.New("coordinator is connected under another address")
)

// deferredFetch is a fetch that is answered later, on the channel that it arrived on.
type deferredFetch struct {
	channel wire.ChannelID
	request model.PinRequest
}

// connection is one stream to a coordinator node.
type connection struct {
	uplink   *Uplink
	peer     *peer
	conn     *wire.Conn
	ctx      context.Context
	cancel   context.CancelCauseFunc
	openedAt time.Time
	// shedThreshold is uniform in [0, 1), so that a coordinator keeps the share of its agents that it asks for.
	shedThreshold float64

	// Guarded by Uplink.mutex.
	routing                  *wire.Routing
	heartbeatCount           uint64
	heartbeatSentAt          time.Time // Of the latest one.
	unansweredHeartbeats     int
	channels                 []wire.ChannelID // Those that have a session.
	lastFrameAt, lastBatchAt time.Time
	decoder                  wire.BatchDecoder
	stormFrameAt             time.Time       // Of the last frame of a storm, or zero once those have stopped.
	roundTrip                time.Duration   // The shortest time in which the hello or a heartbeat was answered.
	deferredFetches          []deferredFetch // While it is not empty, serveDeferredFetches is running.

	// Used only by the reader goroutine.
	answers       []byte
	enqueuedBytes int           // Of the answers to the current frame.
	isAnswerDue   bool          // The current frame has a request or a BatchEnd. The reports of a batch without one go with a later answer.
	inputBacklog  time.Duration // The age, when the frame arrived, of the oldest input that is not in the buffer.
	feed          model.Feed
	batch         model.FeedBatch
	dataLimit     int  // The size up to which answers may grow by span data.
	isCongested   bool // The writer has exceeded maxWriterWait, and has not caught up since.
	pinRequest    model.PinRequest
	release       model.Release
}

// serveConnection handles frames until the connection fails or ctx ends, and returns the cause.
func (u *Uplink) serveConnection(ctx context.Context, p *peer, socket net.Conn) error {
	c := &connection{uplink: u, peer: p, conn: wire.NewConn(socket, wire.ConnOptions{}), openedAt: time.Now(), shedThreshold: rand.Float64()}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	// Closing a TLS socket may block, so it must not delay the next connection attempt.
	u.goroutines.Add(1)
	context.AfterFunc(c.ctx, func() {
		defer u.goroutines.Done()
		c.conn.Close()
	})

	u.lockAll()
	u.announceHostLocked()
	u.connections = append(u.connections, c)
	status := u.buffer.GetStatus()
	c.sendHeartbeatLocked(c.openedAt, wire.AppendHeartbeat(wire.AppendHello(nil, &u.hello), &status))
	u.unlockAll()

	c.cancel(c.readFrames())

	now := u.lockAll()
	defer u.unlockAll()
	u.connections = slices.DeleteFunc(u.connections, func(other *connection) bool { return other == c })
	u.updateRoutesLocked(now, false)
	u.metrics.disconnects.Inc()
	return context.Cause(c.ctx)
}

// sendHeartbeatLocked sends messages, which contain one heartbeat.
func (c *connection) sendHeartbeatLocked(now time.Time, messages []byte) {
	c.heartbeatCount, c.heartbeatSentAt = c.heartbeatCount+1, now
	c.conn.Send(wire.Immediate, messages)
}

func (c *connection) readFrames() error {
	var frame []byte
	for {
		var err error
		if frame, err = c.conn.ReadFrame(codec.ResetScratch(frame)); err != nil {
			return err
		}
		backlogLimit, err := c.handleFrame(frame)
		if err != nil {
			return err
		}
		mayWaitForBatchEnd := !c.isAnswerDue && c.conn.GetQueuedBytes() < maxAnswerBytes
		if c.enqueuedBytes > 0 && !mayWaitForBatchEnd {
			c.conn.Flush()
			c.waitForBacklog(stallFactor * backlogLimit)
		}
	}
}

// handleFrame applies all messages of a frame under one lock and one queue drain, and enqueues the answers.
func (c *connection) handleFrame(frame []byte) (backlogLimit int, err error) {
	u := c.uplink
	for _, message := range wire.ChannelMessages(frame) {
		if message.Type != wire.TypeKeepalive {
			receivedAt := time.Now()
			c.inputBacklog = max(receivedAt.Sub(u.buffer.DrainInput()), 0)
			break
		}
	}
	now := u.lockAll()
	defer u.unlockAll()
	u.announceHostLocked()
	c.enqueuedBytes = 0
	c.isAnswerDue = false
	previousFrameAt := c.lastFrameAt
	backlogLimit = u.getBacklogLimitLocked()
	queuedBytes := c.conn.GetQueuedBytes()
	c.unansweredHeartbeats, c.lastFrameAt, c.dataLimit = 0, now, backlogLimit-queuedBytes
	c.isCongested = c.isCongested && queuedBytes >= maxAnswerBytes
	u.prefetchIDs, u.resultRequestIDs = u.prefetchIDs[:0], u.resultRequestIDs[:0]
	for _, message := range wire.ChannelMessages(frame) {
		if accessesPin(message.Type) {
			u.prefetchIDs = append(u.prefetchIDs, wire.PeekTraceID(message.Body))
		} else if message.Type == wire.TypeTriggerResult {
			var result model.TriggerResult
			_ = wire.DecodeTriggerResult(message.Body, &result) // handleMessageLocked returns the error.
			u.resultRequestIDs = append(u.resultRequestIDs, result.RequestID)
		}
	}
	pinIndex, resultIndex := 0, 0
	for channel, message := range wire.ChannelMessages(frame) {
		if accessesPin(message.Type) {
			u.prefetchLocked(pinIndex)
			pinIndex++
		} else if message.Type == wire.TypeTriggerResult {
			u.prefetchResultsLocked(resultIndex)
			resultIndex++
		}
		if err := c.handleMessageLocked(now, channel, message); err != nil {
			return 0, fmt.Errorf("handle message of type %d: %w", message.Type, err)
		}
	}
	if c.enqueueAnswersLocked(); c.enqueuedBytes > 0 && !now.Before(u.activeUntil) && u.buffer.GetStatus().PinCount > 0 {
		u.activateLocked(now)
	}
	if c.enqueuedBytes > 0 && (len(frame) >= stormFrameBytes || now.Sub(previousFrameAt) < activeInterval) {
		u.handleBusyFrameLocked(now)
	}
	return backlogLimit, nil
}

// enqueueAnswersLocked orders c.answers before any later update.
func (c *connection) enqueueAnswersLocked() {
	c.conn.Enqueue(c.answers)
	c.enqueuedBytes, c.answers = c.enqueuedBytes+len(c.answers), codec.ResetScratch(c.answers)
}

func accessesPin(messageType wire.Type) bool {
	return messageType == wire.TypePinRequest || messageType == wire.TypeRelease
}

func (c *connection) handleMessageLocked(now time.Time, channel wire.ChannelID, message wire.Message) (err error) {
	isForSession := message.Type == wire.TypePinRequest || message.Type == wire.TypeFeed || message.Type == wire.TypeClose
	if isForSession && !slices.Contains(c.channels, channel) {
		return nil // The answer would be lost, and the leader repeats its request on the new session.
	}
	c.isAnswerDue = c.isAnswerDue || isForSession || message.Type == wire.TypeBatchEnd
	switch u, body := c.uplink, message.Body; message.Type {
	case wire.TypePinRequest:
		if err = wire.DecodePinRequest(body, &c.pinRequest); err == nil {
			err = c.handlePinLocked(channel, &c.pinRequest)
		}
	case wire.TypeRelease:
		if err = wire.DecodeRelease(body, &c.release); err == nil {
			u.buffer.Release(&c.release)
		}
	case wire.TypeTriggerResult:
		var result model.TriggerResult
		if err = wire.DecodeTriggerResult(body, &result); err == nil {
			u.handleResultLocked(&result)
		}
	case wire.TypeFeed:
		if err = wire.DecodeFeed(body, &c.feed); err == nil {
			err = c.handleReplayLocked(now, channel, &c.feed)
		}
	case wire.TypeFeedBatch:
		if len(body) >= stormFrameBytes { // Releases alone make the frames of a hot host as large.
			c.stormFrameAt = now
		}
		err = c.handleBatchLocked(now, body)
	case wire.TypeBatchEnd:
		var number uint64
		if err = wire.DecodeBatchEnd(body, &number); err == nil {
			c.handleBatchEndLocked(now, number)
		}
	case wire.TypeRouting:
		routing := new(wire.Routing)
		if err = wire.DecodeRouting(body, routing); err == nil {
			err = u.applyRoutingLocked(now, c, routing)
		}
	case wire.TypeClose:
		var closed wire.Close
		err = cmp.Or(wire.DecodeClose(body, &closed), errSessionClosed)
		u.exceedGenerationLocked(closed.Generation)
	case wire.TypeKeepalive:
		var heartbeatCount uint64
		if err = wire.DecodeKeepalive(body, &heartbeatCount); err == nil && heartbeatCount == c.heartbeatCount {
			c.roundTrip = min(c.roundTrip, now.Sub(c.heartbeatSentAt))
		}
	case wire.TypeDeparted:
		u.departed.Notify()
	case wire.TypeSettings:
		err = u.applySettingsLocked(body)
	case wire.TypeMalformed: // Any other type is optional, and from a later release.
		err = errors.New("message is truncated")
	}
	return err
}
