package hub

import (
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// relay is the gateway's side of the feed. It sends the sections of all shards to its agents as one batch, which it
// encodes once, and returns their acks to each leader as one. It performs the I/O of a feed.Merger.
type relay struct {
	hub   *Hub
	epoch time.Time
	wake  wait.Signal
	// settleTimer fires when the oldest batch has waited long enough for its acks.
	settleTimer *time.Timer

	mutex    sync.Mutex // Acquired after Hub.mutex and link.agentsMutex.
	merger   *feed.Merger
	agents   []*agentStream
	sections []byte
	leaders  map[uint32]*link // By shard. Nil is this node.
}

func newRelay(hub *Hub) *relay {
	r := &relay{hub: hub, epoch: time.Now(), wake: wait.NewSignal(), merger: feed.NewMerger(), leaders: map[uint32]*link{}}
	r.settleTimer = time.NewTimer(0)
	return r
}

// SendFeed passes a section of a shard that this node leads to every gateway, including this node.
func (h *Hub) SendFeed(section *model.Feed) {
	message := wire.AppendFeed(nil, section)
	h.mutex.RLock()
	for s := range h.gateways {
		s.conn.Send(wire.Paced, message)
	}
	h.mutex.RUnlock()
	h.relay.addSection(nil, section)
}

// addSection adds a section that arrived on source to the next batch.
func (r *relay) addSection(source *link, section *model.Feed) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	channel := wire.DirectChannel
	if source != nil {
		channel = source.id
	}
	if r.merger.AddSection(section.FeedHeader) {
		r.leaders[section.Shard] = source
	}
	r.sections = wire.AppendOnChannel(r.sections, channel, wire.Paced, func(dst []byte) []byte { return wire.AppendFeed(dst, section) })
	r.wake.Notify()
}

// setAttached starts or ends an agent's batches. The leaders must have been told of each session that has ended.
func (r *relay) setAttached(agent *agentStream, isAttached bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case isAttached && agent.receiver == nil:
		r.agents, agent.receiver = append(r.agents, agent), r.merger.AddReceiver(agent.id)
	case !isAttached && agent.receiver != nil:
		r.merger.RemoveReceiver(agent.receiver)
		r.agents, agent.receiver = slices.DeleteFunc(r.agents, func(other *agentStream) bool { return other == agent }), nil
		r.settleLocked()
	}
}

// handleAck requires that the leaders have been sent every earlier message of the agent.
func (r *relay) handleAck(agent *agentStream, ack *model.BatchAck) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if agent.receiver != nil && r.merger.HandleAck(time.Since(r.epoch), agent.receiver, ack) {
		r.settleLocked()
	}
}

func (r *relay) settleLocked() {
	delay := r.merger.Settle(time.Since(r.epoch), func(ack *model.GatewayAck) {
		message := wire.AppendGatewayAck(nil, ack)
		if source := r.leaders[ack.Shard]; source != nil {
			source.conn.Send(wire.Paced, message)
			return
		}
		for messageType, body := range wire.Messages(message) {
			r.hub.handler.HandleShardMessages(int(ack.Shard), []Message{{wire.Message{Type: messageType, Body: body}, &Session{}}})
		}
	})
	if delay > 0 {
		r.settleTimer.Reset(delay)
	} else {
		r.settleTimer.Stop()
	}
}

// run sends batches until the hub is closed.
func (r *relay) run() {
	sendTimer := time.NewTimer(0)
	var earliestAt time.Time
	for wake := r.wake; ; {
		select {
		case <-r.hub.ctx.Done():
			return
		case <-wake:
			now := time.Now()
			delay := max(earliestAt.Sub(now), 0)
			if tick := r.hub.clock.GetTick(); tick > 0 { // Half a tick of tolerance keeps a late batch from delaying the next one.
				delay = r.hub.clock.GetPhaseDelay(now, pacing.PhaseToAgents)
				delay += max(earliestAt.Sub(now)-delay+tick/2, 0).Truncate(tick)
			}
			wake = nil
			sendTimer.Reset(delay)
		case <-sendTimer.C:
			wake, earliestAt = r.wake, time.Now().Add(r.sendBatch())
		case <-r.settleTimer.C:
			r.mutex.Lock()
			r.settleLocked()
			r.mutex.Unlock()
		}
	}
}

// sendBatch returns the least time until the next batch.
func (r *relay) sendBatch() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.wake.Clear(); len(r.sections) == 0 {
		return 0
	}
	batch := wire.AppendBatchEnd(r.sections, r.merger.CloseBatch(time.Since(r.epoch)))
	for _, agent := range r.agents {
		agent.conn.Send(wire.Immediate, batch)
	}
	r.sections = codec.ResetScratch(batch)
	r.settleLocked()
	return feed.GetBatchInterval(len(r.agents))
}
