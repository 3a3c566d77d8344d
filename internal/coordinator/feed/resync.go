package feed

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// silence is the latest period in which a host did not answer the feed. Its answers in the maxUnwatchedTime after that may describe
// records that are as much older.
type silence struct {
	from, to time.Duration // from is never if this leader does not know it.
}

// recordSilence precedes the sync of a session. It extends a period whose answers may not be complete.
func (h *Host) recordSilence(now time.Duration) {
	if answeredUntil := h.getAnsweredTime(); answeredUntil == never || answeredUntil > h.silence.to+maxUnwatchedTime {
		h.silence.from = answeredUntil
	}
	h.silence.to = now
}

// getAnsweredTime returns the time up to which the host has answered the feed, in this term or an earlier one.
func (h *Host) getAnsweredTime() time.Duration { return max(h.acknowledgedAt, h.floor.AcknowledgedAt) }

// getRecentSilence returns false if the host has had the time to answer for its last silence.
func (t *Tracker) getRecentSilence(host *Host) (recent silence, isRecent bool) {
	now := t.summary.refreshedAt
	if !host.isSynced {
		return silence{host.getAnsweredTime(), now}, true
	}
	return host.silence, now-host.silence.to <= maxUnwatchedTime
}

// mayHaveMissed reports whether host may have received and overwritten a record while it did not watch the reserved key.
func (t *Tracker) mayHaveMissed(host *Host, overwritten model.OverwrittenTrace) bool {
	maxAge := maxUnwatchedTime
	if recent, isRecent := t.getRecentSilence(host); isRecent {
		maxAge += t.summary.refreshedAt - max(recent.from, t.summary.refreshedAt-model.LateWindow)
	}
	_, isRenewed := t.renewal.keys[overwritten.FeedKey()]
	return isRenewed && overwritten.Age <= maxAge
}

// MayHaveExpiredMatch reports whether host may list a record that arrived in the late window of a key that IsTriggered has forgotten.
func (t *Tracker) MayHaveExpiredMatch(host *Host) bool {
	recent, isRecent := t.getRecentSilence(host)
	// An unknown silence includes the time without a leader, which has no bound.
	return isRecent && (recent.from == never || recent.to-recent.from > MaxLag)
}
