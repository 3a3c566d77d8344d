package uplink

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// shardStream is the volatile state of the host's exchange with one shard.
type shardStream struct {
	ackNumber   uint64 // Of the latest model.FeedAck, or higher if a report has since been discarded.
	updateCount uint32 // Since that ack.
	grants      grantTable
	refusedName string // The trigger name that the shard refused last, since the previous heartbeat.
}

func newShardStreams(shardCount int) []shardStream {
	streams := make([]shardStream, shardCount)
	for index := range streams {
		streams[index].ackNumber = rand.Uint64N(1 << 34) // The leader then detects a restart.
	}
	return streams
}

// getStreamLocked requires that a Routing has arrived.
func (u *Uplink) getStreamLocked(id model.TraceID) *shardStream {
	return &u.streams[id.Shard(len(u.streams))]
}

// handleFeedLocked enqueues the earlier answers of the frame, the reports that are due and the ack, in that order.
func (c *connection) handleFeedLocked(now time.Time, channel wire.ChannelID, feed *model.Feed) error {
	u := c.uplink
	if int(feed.Shard) >= len(u.streams) {
		return fmt.Errorf("feed is for shard %d with shard_count=%d", feed.Shard, len(u.streams))
	}
	u.metrics.feedKeys.Add(float64(feed.Keys.Len()))
	c.claimShardLocked(now, channel, feed)
	c.enqueueAnswersLocked()
	stream, ack := &u.streams[feed.Shard], &u.ack
	u.buffer.HandleFeed(feed, u.sendUpdate, ack)
	stream.ackNumber++
	ack.Number, ack.UpdateCount, stream.updateCount = stream.ackNumber, stream.updateCount, 0
	ack.InputDelay += now.Sub(c.inputCompleteUntil)
	ack.Refusals = stream.grants.appendRefusals(ack.Refusals[:0])
	stream.grants.replaceGrants(now, feed.Grants)
	c.answers = wire.AppendOnChannel(c.answers, channel, wire.Paced, func(dst []byte) []byte { return wire.AppendFeedAck(dst, ack) })
	c.enqueueAnswersLocked()
	return nil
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
