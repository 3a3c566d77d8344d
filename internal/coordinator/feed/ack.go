package feed

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// recordRetryDelay lets acceptances proceed while only the backoff of exporters holds back the host's watermark.
func (t *Tracker) recordRetryDelay(host *Host, sectionTime, backlog, retryDelay time.Duration) {
	if retryDelay > 0 && sectionTime != 0 {
		host.receivedUntil, t.summary.isStale = sectionTime-max(backlog-retryDelay, 0), true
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
