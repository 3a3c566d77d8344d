package feed

import (
	"encoding/json"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// watchRecord is the part of a record that readers use.
type watchRecord struct {
	// UnwatchedUntil is model.StoredTrace.UnwatchedUntil.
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

// ReadUnwatchedUntil returns model.StoredTrace.UnwatchedUntil from a result of TakeRecord.
func ReadUnwatchedUntil(encoded []byte) time.Duration {
	var decoded watchRecord
	_ = json.Unmarshal(encoded, &decoded) // A new shard has no record.
	return decoded.UnwatchedUntil
}
