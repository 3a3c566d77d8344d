package uplink

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/wire"
)

// A leader repeats a broadcast that maxDeferredFingerprints discards.
const maxDeferredFingerprints = 1 << 18

func (c *connection) handleBroadcastLocked(now time.Time, channel wire.ChannelID) {
	if !now.Before(c.uplink.catchUpUntil) {
		// The leader may finish a trace on the reply, so the updates of its pins go first.
		c.uplink.buffer.FlushReports(c.uplink.sendUpdateLocked)
		c.answers = c.appendBroadcastReplyLocked(c.answers, channel, &c.broadcast)
	} else if c.deferredFingerprintCount < maxDeferredFingerprints {
		c.deferredFingerprintCount += 1 + len(c.broadcast.Fingerprints) + len(c.broadcast.LastPassFingerprints)
		c.deferredBroadcasts = append(c.deferredBroadcasts, deferredRequest[model.Broadcast]{channel, c.broadcast})
		c.broadcast = model.Broadcast{}
		c.uplink.activateLocked(now)
	}
}

func (c *connection) answerDeferredBroadcastsLocked() {
	for _, deferred := range c.deferredBroadcasts {
		c.conn.Send(wire.Paced, c.appendBroadcastReplyLocked(nil, deferred.channel, &deferred.request))
	}
	c.deferredBroadcasts, c.deferredFingerprintCount = nil, 0
}

func (c *connection) appendBroadcastReplyLocked(dst []byte, channel wire.ChannelID, broadcast *model.Broadcast) []byte {
	buffer := c.uplink.buffer
	c.uplink.metrics.broadcasts.Inc()
	buffer.MatchBroadcast(len(c.uplink.routes), broadcast, &c.reply)
	c.reply.Coverage = buffer.GetCoverage()
	return wire.AppendOnChannel(dst, channel, wire.Paced, func(dst []byte) []byte { return wire.AppendBroadcastReply(dst, &c.reply) })
}
