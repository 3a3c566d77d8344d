package feed

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// watchRecord is the part of a record from which a new leader learns the length of the late window.
type watchRecord struct {
	// UnwatchedUntil is the shard time up to which keys were discarded early, or zero.
	UnwatchedUntil time.Duration `json:"unwatched_until,omitempty"`
}

// updateWatchRecord notes that a host or the log has discarded keys before the end of their late window.
func (t *Tracker) updateWatchRecord(now time.Duration) {
	until := t.options.Log.getShortenedUntil()
	if isDiscardEarly(now, t.watchStart) {
		until = max(until, t.watchStart)
	}
	if h := &t.history; until > h.watch.UnwatchedUntil {
		h.watch.UnwatchedUntil, h.hasChanged = until, true
	}
}

// isDiscardEarly reports whether the keys up to discardedUntil include some of the late window. A host that discards keys on
// time reports that with some delay.
func isDiscardEarly(now, discardedUntil time.Duration) bool {
	return discardedUntil > now-model.LateWindow+MaxLag
}

func (l *Log) getShortenedUntil() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.shortenedUntil
}
