package feed

import "github.com/dalmora-pay/retrace/internal/model"

// recordRetryDelay lets acceptances proceed while only the backoff of exporters holds back the host's watermark.
func (t *Tracker) recordRetryDelay(host *Host, ack *model.FeedAck) {
	if ack.RetryDelay > 0 && ack.Time != 0 {
		host.receivedUntil, t.summary.isStale = ack.Time-max(ack.Backlog-ack.RetryDelay, 0), true
	}
}

// handleRewind starts a replay if a synced host has moved its position back.
func (t *Tracker) handleRewind(host *Host, ack *model.FeedAck) {
	if host.isSynced && !ack.IsReplay && ack.Position < ack.From {
		t.stopFollowing(host)
		host.position = min(host.position, ack.Position)
		t.queueReplay(host)
	}
}
