package uplink

import (
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
)

const (
	// The connections with sessions share Options.BacklogBytes of unsent span data. A connection above its share
	// answers pins without data and defers fetches. At stallFactor times its share it stops reading.
	minBacklogBytes = 256 << 10
	stallFactor     = 3
	// backlogPollInterval is the period at which a congested connection checks its send queue.
	backlogPollInterval = time.Millisecond
	// maxWriterWait is the time for which a frame holds the buffer while it waits for the writer. A fetch would take longer.
	maxWriterWait      = pacing.Period
	maxAnswerBytes     = 16 << 10
	maxDeferredFetches = 1 << 16
)

func (u *Uplink) getBacklogLimitLocked() int {
	usedCount := 0
	for _, c := range u.connections {
		if len(c.channels) > 0 {
			usedCount++
		}
	}
	return max(u.options.BacklogBytes/max(usedCount, 1), minBacklogBytes)
}

func (c *connection) waitForBacklog(maxBytes int) {
	for c.conn.GetQueuedBytes() > maxBytes && c.ctx.Err() == nil {
		time.Sleep(backlogPollInterval)
	}
}

// countFreeBytes returns the size by which the answers to the current frame may grow through span data.
func (c *connection) countFreeBytes() int { return max(c.dataLimit-c.enqueuedBytes-len(c.answers), 0) }

// renewDataLimitLocked lets the writer take the answers so far, because one export of a stock SDK can update more pins than the
// queue holds. It returns false if the connection is congested.
func (c *connection) renewDataLimitLocked() bool {
	if c.isCongested {
		return false
	}
	c.enqueueAnswersLocked()
	c.conn.WakeWriter()
	for deadline := time.Now().Add(maxWriterWait); c.conn.GetQueuedBytes() > 0; time.Sleep(backlogPollInterval) {
		if time.Now().After(deadline) {
			c.isCongested = true
			return false
		}
	}
	c.dataLimit = c.enqueuedBytes + c.uplink.getBacklogLimitLocked()
	return true
}

func (c *connection) handlePinLocked(channel wire.ChannelID, request *model.PinRequest) error {
	u := c.uplink
	u.metrics.pinRequests.Inc()
	switch freeBytes := c.countFreeBytes(); {
	case !request.Fetch:
		request.Credit = min(request.Credit, uint32(freeBytes))
		c.appendReportLocked(channel, u.buffer.Pin(request))
	case freeBytes > 0 && len(c.deferredFetches) == 0:
		c.dataLimit -= c.answerFetchLocked(channel, request)
	case len(c.deferredFetches) == maxDeferredFetches:
		return fmt.Errorf("more than %d fetches wait for the connection", maxDeferredFetches)
	default:
		c.deferredFetches = append(c.deferredFetches, deferredFetch{channel, *request})
		if len(c.deferredFetches) == 1 {
			u.goroutines.Go(c.serveDeferredFetches)
		}
	}
	return nil
}

// appendReportLocked adds a report to the answers. It passes them on before their buffer is too large to be reused.
func (c *connection) appendReportLocked(channel wire.ChannelID, report *model.Report) {
	c.uplink.path.byteCount += len(report.Data)
	c.answers = wire.AppendOnChannel(c.answers, channel, wire.Paced, func(dst []byte) []byte { return wire.AppendReport(dst, report) })
	if len(c.answers) >= maxAnswerBytes {
		c.enqueueAnswersLocked()
	}
}

// answerFetchLocked returns the size of the answer.
func (c *connection) answerFetchLocked(channel wire.ChannelID, request *model.PinRequest) int {
	u := c.uplink
	request.Credit = min(request.Credit, uint32(u.getBacklogLimitLocked()))
	report := u.buffer.Pin(request)
	answer := wire.AppendReport(bufferpool.GrowScratch(u.message[:0], len(report.Data)+maxAnswerBytes), report)
	u.path.byteCount += len(answer)
	session{c, channel}.send(wire.Bulk, answer)
	u.message = bufferpool.ReleaseScratch(answer)
	return len(answer)
}

// serveDeferredFetches answers fetches at the rate at which the connection takes them, until none remains.
func (c *connection) serveDeferredFetches() {
	for u := c.uplink; c.ctx.Err() == nil; {
		u.lockAll()
		backlogLimit := u.getBacklogLimitLocked()
		for len(c.deferredFetches) > 0 && c.conn.GetQueuedBytes() <= backlogLimit {
			c.answerFetchLocked(c.deferredFetches[0].channel, &c.deferredFetches[0].request)
			c.deferredFetches = c.deferredFetches[1:]
		}
		isDone := len(c.deferredFetches) == 0
		u.unlockAll()
		if isDone {
			return
		}
		c.waitForBacklog(backlogLimit)
	}
}

// sendUpdateLocked sends the report of a match, an update or a reminder. On a congested connection it omits the data, which
// the leader then fetches.
func (u *Uplink) sendUpdateLocked(report *model.Report) {
	if len(u.streams) == 0 {
		return
	}
	stream, target := u.getStreamLocked(report.TraceID), findRoute(u.routes, report.TraceID)
	if !target.hasLeader() || target.term < stream.ack.Term {
		// The next BatchAck answers for the source of the feed, so it must get the report even if its claim is missing.
		if !stream.source.isOpenLocked() {
			stream.needsResync = true
			return
		}
		target.leader = stream.source
	}
	u.metrics.updates.Inc()
	c, data := target.leader.connection, report.Data
	if c == u.answering {
		if c.countFreeBytes() == 0 && !c.renewDataLimitLocked() {
			report.Data = nil
		}
		c.appendReportLocked(target.leader.channel, report)
	} else {
		if len(data) > 0 && c.conn.GetQueuedBytes() > u.getBacklogLimitLocked() {
			report.Data = nil
		}
		u.path.byteCount += len(report.Data)
		u.message = wire.AppendReport(u.message[:0], report)
		target.leader.send(wire.Paced, u.message)
		u.message = codec.ResetScratch(u.message)
	}
	report.Data = data
}
