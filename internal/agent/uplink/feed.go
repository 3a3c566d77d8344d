package uplink

import (
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// maxFeedAge exceeds the interval between the sections of an idle shard.
const maxFeedAge = 3 * time.Second

// shardStream is the volatile state of the host's exchange with one shard.
type shardStream struct {
	source      session       // Of the latest model.Feed.
	ack         model.FeedAck // For that feed.
	fedAt       time.Time     // When that feed arrived.
	needsResync bool          // A report was discarded for lack of a route.
	grants      grantTable
	refusedName string // The trigger name that the shard refused last, since the previous heartbeat.
}

// getStreamLocked requires that a Routing has arrived.
func (u *Uplink) getStreamLocked(id model.TraceID) *shardStream {
	return &u.streams[id.Shard(len(u.streams))]
}

// CheckFeeds returns an error if a shard may have accepted a trigger whose key the host has not received.
func (u *Uplink) CheckFeeds() error {
	if err := u.CheckReady(); err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for shard := range u.streams {
		if stream := &u.streams[shard]; time.Since(stream.fedAt) > maxFeedAge || stream.ack.Position < stream.ack.From {
			return fmt.Errorf("the host is behind the feed of shard %d", shard)
		}
	}
	return nil
}

// handleFeedLocked reports the matches of a feed. It ignores a leader that another one has replaced.
func (c *connection) handleFeedLocked(now time.Time, channel wire.ChannelID, feed *model.Feed) error {
	u := c.uplink
	if int(feed.Shard) >= len(u.streams) {
		return fmt.Errorf("feed is for shard %d with shard_count=%d", feed.Shard, len(u.streams))
	}
	u.metrics.feedKeys.Add(float64(feed.Keys.Len()))
	if c.claimShardLocked(now, channel, feed); feed.Term < u.routes[feed.Shard].term {
		return nil
	}
	u.answering = c
	defer func() { u.answering = nil }()
	stream := &u.streams[feed.Shard]
	if stream.needsResync || feed.IsReplay && feed.Time != 0 {
		u.buffer.Resync(int(feed.Shard))
	}
	stream.source, stream.needsResync, stream.fedAt = session{c, channel}, false, now
	u.buffer.HandleFeed(feed, u.sendUpdate, &stream.ack)
	stream.ack.Refusals, u.refusals = append(stream.grants.appendRefusals(stream.ack.Refusals), u.refusals...), nil
	if stream.grants.replaceGrants(now, feed.Grants); feed.IsReplay {
		u.buffer.FlushReports(u.sendUpdate)
		c.finishAckLocked(stream)
	}
	return nil
}

// handleBatchEndLocked sends what is due for each shard whose feed arrives on c, and then the one ack of the batch.
func (c *connection) handleBatchEndLocked(number uint64) {
	u, ack := c.uplink, model.BatchAck{Number: number, Watermark: model.Watermark{WatchAge: model.UnlimitedAge}}
	u.answering = c
	defer func() { u.answering = nil }()
	u.buffer.FlushReports(u.sendUpdate)
	for index := range u.streams {
		if stream := &u.streams[index]; stream.source.connection == c {
			c.finishAckLocked(stream)
			ack.Watermark = stream.ack.Watermark
		}
	}
	ack.HostLoad = u.buffer.GetLoad()
	c.answers = wire.AppendBatchAck(c.answers, &ack)
}

// finishAckLocked sends the shard's own ack if it says more than a model.BatchAck.
func (c *connection) finishAckLocked(stream *shardStream) {
	ack := &stream.ack
	c.uplink.buffer.FinishAck(c.uplink.sendUpdate, ack)
	ack.Backlog += c.inputBacklog
	if ack.HasCoverage || ack.RetryDelay > 0 || ack.Position < ack.From || len(ack.Matches)+len(ack.Overwritten)+len(ack.Refusals) > 0 {
		c.answers = wire.AppendOnChannel(c.answers, stream.source.channel, wire.Paced, func(dst []byte) []byte { return wire.AppendFeedAck(dst, ack) })
	}
	ack.IsReplay, ack.Overwritten, ack.Refusals = false, ack.Overwritten[:0], ack.Refusals[:0]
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
