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

// ackInterval is the least time between two batches of a busy gateway. In the ticks between them it sends keys without a
// BatchEnd, so that hosts pin at once and answer less often.
const ackInterval = 40 * time.Millisecond

// maxReplayQueueBytes for each link and tick is 12 MB/s in a storm.
const maxReplayQueueBytes = 1 << 20

// relay is the gateway's side of the feed. It sends the sections of all shards to its agents as one batch, which it
// encodes once, and returns their acks to each leader as one. It performs the I/O of a feed.Merger.
type relay struct {
	hub   *Hub
	epoch time.Time
	wake  wait.Signal
	// settleTimer fires when the oldest batch has waited long enough for its acks.
	settleTimer *time.Timer

	mutex  sync.Mutex // Acquired after Hub.mutex and link.agentsMutex.
	merger *feed.Merger
	// allShards is for the agents that have a session through a link, and ownShards for the others.
	allShards, ownShards audience
	hasSections          bool             // A section has arrived since the last batch.
	closedAt             time.Duration    // Of the last batch.
	message              []byte           // Scratch space.
	answered             []*link          // Scratch space.
	leaders              map[uint32]*link // By shard. Nil is this node.
}

// audience is a set of agents that receive the same bytes. Each has been sent every message of encoder since its table.
type audience struct {
	encoder wire.BatchEncoder
	agents  []*agentStream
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

// SendReplay sends a section to the session's agent alone.
func (s *Session) SendReplay(section *model.Feed) {
	message := wire.AppendFeed(nil, section)
	s.hub.feedBytes.Add(uint64(len(message)))
	s.Send(wire.Paced, message)
}

// HasBacklog reports whether a replay would wait behind maxReplayQueueBytes. All agents of a gateway share one link, whose sections
// and answers wait behind their replays, and which ends if its queue overflows.
func (s *Session) HasBacklog() bool { return s.Conn.GetQueuedBytes() > maxReplayQueueBytes }

// CountFeedBytes returns the size of the batches and replays that this node has sent, summed over the agents.
func (h *Hub) CountFeedBytes() uint64 { return h.feedBytes.Load() }

// addSection adds a section that arrived on source to the next batch.
func (r *relay) addSection(source *link, section *model.Feed) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.merger.AddSection(section.FeedHeader) {
		return
	}
	r.leaders[section.Shard] = source
	now, channel := time.Since(r.epoch), wire.DirectChannel
	if source != nil {
		channel = source.id
	}
	isOwn := source == nil
	if !r.allShards.encoder.CanAdd(channel, section) || isOwn && !r.ownShards.encoder.CanAdd(channel, section) {
		r.sendChangesLocked(now, wire.Lazy, nil)
	}
	r.allShards.encoder.AddSection(now, channel, section)
	if isOwn {
		r.ownShards.encoder.AddSection(now, channel, section)
	}
	r.hasSections = true
	r.wake.Notify()
}

// setChannels starts, changes or ends an agent's batches. The leaders must have been told of each session that has ended.
func (r *relay) setChannels(agent *agentStream, channels []wire.ChannelID) {
	var next *audience
	if slices.ContainsFunc(channels, func(channel wire.ChannelID) bool { return channel != wire.DirectChannel }) {
		next = &r.allShards
	} else if len(channels) > 0 {
		next = &r.ownShards
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := agent.audience
	if previous == next {
		return
	}
	agent.audience = next
	if previous == nil {
		agent.receiver = r.merger.AddReceiver(agent.id)
	} else {
		// A direct session loses no section, because both encoders start their next message at the same one.
		previous.agents = slices.DeleteFunc(previous.agents, func(other *agentStream) bool { return other == agent })
	}
	if next == nil {
		r.merger.RemoveReceiver(agent.receiver)
		agent.receiver = nil
		r.settleLocked()
		return
	}
	next.agents = append(next.agents, agent)
	agent.conn.Send(wire.Lazy, next.encoder.AppendTable(nil))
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
	now, previousSentAt := time.Since(r.epoch), r.merger.GetSettledTime()
	delay := r.merger.Settle(now, func(ack *model.GatewayAck) {
		message := wire.AppendGatewayAck(nil, ack)
		if source := r.leaders[ack.Shard]; source != nil {
			source.conn.Enqueue(message)
			r.answered = append(r.answered, source)
			return
		}
		for messageType, body := range wire.Messages(message) {
			r.hub.handler.HandleShardMessages(int(ack.Shard), []Message{{wire.Message{Type: messageType, Body: body}, &Session{}}})
		}
	})
	// The slowest of many agents seldom answers before the phase of the links, and the next one is a whole tick later.
	for _, source := range r.answered {
		source.conn.WakeWriter()
	}
	r.answered = slices.Delete(r.answered, 0, len(r.answered))
	if sentAt := r.merger.GetSettledTime(); sentAt != previousSentAt {
		r.hub.metrics.settleSeconds.Observe((now - sentAt).Seconds())
	}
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
	r.wake.Clear()
	if !r.hasSections {
		return 0
	}
	now, tick := time.Since(r.epoch), r.hub.clock.GetTick()
	if tick > 0 && now+tick/2 < r.closedAt+ackInterval {
		r.sendChangesLocked(now, wire.Immediate, nil)
		r.wake.Notify()
	} else {
		r.hasSections = false
		r.closedAt = now
		r.sendChangesLocked(now, wire.Immediate, wire.AppendBatchEnd(nil, r.merger.CloseBatch(now)))
		r.settleLocked()
	}
	return feed.GetBatchInterval(len(r.allShards.agents) + len(r.ownShards.agents))
}

// sendChangesLocked sends the changes that the encoders hold, followed by suffix.
func (r *relay) sendChangesLocked(now time.Duration, priority wire.Priority, suffix []byte) {
	for _, target := range []*audience{&r.allShards, &r.ownShards} {
		r.message = append(target.encoder.AppendBatch(r.message[:0], now), suffix...)
		r.hub.feedBytes.Add(uint64(len(r.message) * len(target.agents)))
		for _, agent := range target.agents {
			agent.conn.Send(priority, r.message)
		}
	}
	r.message = codec.ResetScratch(r.message)
}
