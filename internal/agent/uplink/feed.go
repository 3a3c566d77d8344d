package uplink

import (
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// A BatchAck answers for every shard whose feed arrives on its connection, also for those that the batch does not list. So each
// shard that has more to say is in Uplink.dueShards, and the work on a batch is independent of the shard count.

// shardStream is the volatile state of the host's exchange with one shard.
type shardStream struct {
	source      session       // Of the latest section.
	ack         model.FeedAck // For that section.
	isDue       bool          // The shard is in Uplink.dueShards.
	needsResync bool          // A report was discarded for lack of a route.
	grants      grantTable
	refusedName string // The trigger name that the shard refused last, since the previous heartbeat.
}

// getStreamLocked requires that a Routing has arrived.
func (u *Uplink) getStreamLocked(id model.TraceID) *shardStream {
	return &u.streams[id.Shard(len(u.streams))]
}

func (u *Uplink) markDueLocked(shard int) {
	if stream := &u.streams[shard]; !stream.isDue {
		stream.isDue = true
		u.dueShards = append(u.dueShards, shard)
	}
}

// CheckFeeds returns an error if a shard may have accepted a trigger whose key the host has not received.
func (u *Uplink) CheckFeeds() error {
	if err := u.CheckReady(); err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for shard := range u.streams {
		if stream := &u.streams[shard]; !u.isReceivingLocked(shard) || stream.ack.Position < stream.ack.From {
			return fmt.Errorf("the host is behind the feed of shard %d", shard)
		}
	}
	return nil
}

// isReceivingLocked reports whether a recent batch has covered a recent section from the source of the shard's feed.
func (u *Uplink) isReceivingLocked(shard int) bool {
	source := u.streams[shard].source
	if !source.isOpenLocked() {
		return false
	}
	entry := source.connection.decoder.GetShard(shard)
	isFromSource := entry.Channel == source.channel && entry.Term == u.streams[shard].ack.Term
	return isFromSource && !entry.IsSilent && time.Since(source.connection.lastBatchAt) < wire.SilentShardTimeout
}

// handleReplayLocked reports the matches of a section for this host alone, and answers it.
func (c *connection) handleReplayLocked(now time.Time, channel wire.ChannelID, feed *model.Feed) error {
	u := c.uplink
	if int(feed.Shard) >= len(u.streams) {
		return fmt.Errorf("feed is for shard %d with shard_count=%d", feed.Shard, len(u.streams))
	}
	if !c.acceptSectionLocked(now, channel, feed) {
		return nil
	}
	u.answering = c
	defer func() { u.answering = nil }()
	stream := &u.streams[feed.Shard]
	u.metrics.feedKeys.Add(float64(feed.Keys.Len() + feed.DeferredKeys.Len()))
	u.buffer.HandleFeed(feed, u.sendUpdate, &stream.ack)
	u.buffer.FlushReports(u.sendUpdate)
	c.finishAckLocked(stream)
	return nil
}

// handleBatchLocked reports the matches of a TypeFeedBatch message.
func (c *connection) handleBatchLocked(now time.Time, body []byte) error {
	u, batch := c.uplink, &c.batch
	if err := c.decoder.Decode(body, len(u.streams), batch); err != nil {
		return err
	}
	batch.Sections = slices.DeleteFunc(batch.Sections, func(section model.BatchSection) bool {
		channel := c.decoder.GetShard(int(section.Shard)).Channel
		// Without a session the answer would be lost, and the leader replays the keys on the next one.
		return !slices.Contains(c.channels, channel) || !c.acceptSectionLocked(now, channel, section.Feed)
	})
	if len(batch.Sections) == 0 {
		return nil
	}
	u.answering = c
	defer func() { u.answering = nil }()
	u.metrics.feedKeys.Add(float64(batch.CountKeys()))
	u.buffer.HandleBatch(batch, u.sendUpdate, u.getAck)
	for _, section := range batch.Sections {
		if u.streams[section.Shard].needsOwnAck() {
			u.markDueLocked(int(section.Shard))
		}
	}
	return nil
}

func (u *Uplink) getAckLocked(shard uint32) *model.FeedAck { return &u.streams[shard].ack }

// acceptSectionLocked applies everything of a section but its keys. It refuses that of a leader that another one has replaced.
func (c *connection) acceptSectionLocked(now time.Time, channel wire.ChannelID, feed *model.Feed) bool {
	u := c.uplink
	c.claimShardLocked(now, channel, feed)
	if feed.Term < u.routes[feed.Shard].term {
		return false
	}
	stream := &u.streams[feed.Shard]
	if stream.needsResync || feed.IsReplay && feed.Time != 0 {
		u.buffer.Resync(int(feed.Shard))
	}
	stream.source = session{c, channel}
	stream.needsResync = false
	stream.ack.Refusals = stream.grants.appendRefusals(stream.ack.Refusals)
	stream.grants.replaceGrants(now, feed.Grants)
	return true
}

// handleBatchEndLocked sends what is due for each shard whose feed arrives on c, and then the one ack of the batch.
func (c *connection) handleBatchEndLocked(now time.Time, number uint64) {
	u, ack := c.uplink, model.BatchAck{Number: number}
	u.answering = c
	defer func() { u.answering = nil }()
	c.lastBatchAt = now
	u.buffer.FlushReports(u.sendUpdate)
	u.buffer.PrepareBatchAck(&ack, u.markDue)
	c.assignRefusalsLocked()
	u.dueShards = slices.DeleteFunc(u.dueShards, func(shard int) bool {
		stream := &u.streams[shard]
		if stream.source.connection == c {
			c.finishAckLocked(stream)
			stream.isDue = stream.ack.Position < stream.ack.From
		}
		return !stream.isDue
	})
	ack.Backlog += c.inputBacklog
	ack.HostLoad = u.buffer.GetLoad()
	c.answers = wire.AppendBatchAck(c.answers, &ack)
}

// assignRefusalsLocked passes the refusals that belong to no shard to any shard whose feed arrives on c.
func (c *connection) assignRefusalsLocked() {
	u := c.uplink
	for shard := 0; shard < len(u.streams) && len(u.refusals) > 0; shard++ {
		if stream := &u.streams[shard]; stream.source.connection == c && u.isReceivingLocked(shard) {
			stream.ack.Refusals = append(stream.ack.Refusals, u.refusals...)
			u.refusals = nil
			u.markDueLocked(shard)
		}
	}
}

// needsOwnAck reports whether the sections since the last ack have left something that a model.BatchAck cannot say.
func (stream *shardStream) needsOwnAck() bool {
	ack := &stream.ack
	return ack.Position < ack.From || len(ack.Overwritten) > 0 || len(ack.Refusals) > 0
}

// finishAckLocked sends the shard's own ack if it says more than a model.BatchAck.
func (c *connection) finishAckLocked(stream *shardStream) {
	ack := &stream.ack
	c.uplink.buffer.FinishAck(c.uplink.sendUpdate, ack)
	ack.Backlog += c.inputBacklog
	if stream.needsOwnAck() || ack.HasCoverage || len(ack.Matches) > 0 {
		c.answers = wire.AppendOnChannel(c.answers, stream.source.channel, wire.Paced, func(dst []byte) []byte { return wire.AppendFeedAck(dst, ack) })
	}
	ack.IsReplay = false
	ack.Overwritten = ack.Overwritten[:0]
	ack.Refusals = ack.Refusals[:0]
}

// claimShardLocked treats a feed as a claim to lead its shard, which the next Routing may bring only later.
func (c *connection) claimShardLocked(now time.Time, channel wire.ChannelID, feed *model.Feed) {
	if current := c.uplink.routes[feed.Shard]; current.hasLeader() && current.term >= feed.Term || c.routing == nil {
		return
	}
	for index := range c.routing.Targets {
		if target := &c.routing.Targets[index]; target.Channel == channel {
			target.Leading = append(target.Leading, wire.Leadership{Shard: int(feed.Shard), Term: feed.Term})
		}
	}
	c.uplink.updateRoutesLocked(now, false)
}
