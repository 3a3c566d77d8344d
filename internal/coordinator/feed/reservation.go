package feed

import (
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A storm makes hosts discard keys early. The oldest keys of the late window are reserved: the log keeps them, and the leader
// sends them again after each such discard. Only a trace with a reserved key is promised the whole window.
const (
	// maxReservedKeys is the limit for all shards together. It is a third of what the smallest buffer keeps, so the reserved keys
	// do not displace themselves.
	maxReservedKeys = 1 << 17
	// A round sends the reserved keys in renewalStepCount sections.
	renewalStepCount    = 10
	renewalStepInterval = 200 * time.Millisecond
	// maxUnwatchedTime bounds the time from a host's discard of a reserved key to its answer to the renewal.
	maxUnwatchedTime = 2*renewalStepCount*IdleInterval + MaxLag
	// reservationWindow lets the renewal follow a discard in the last moment of a key's late window.
	reservationWindow = model.LateWindow + maxUnwatchedTime
)

// renewal is the state of the latest round.
type renewal struct {
	keys        map[model.FeedKey]struct{}
	all, unsent model.FeedKeys
	startedAt   time.Duration // A host that has discarded a key from this time on needs another round.
	sentAt      time.Duration // Of the last section.
}

// findWindowLocked returns the index of the first entry of the reservationWindow.
func (l *Log) findWindowLocked(now time.Duration) int {
	return sort.Search(len(l.entries), func(index int) bool { return now-l.entries[index].time <= reservationWindow })
}

// findReservedLocked returns the range of the entries with the oldest keyCount keys of the reservationWindow.
func (l *Log) findReservedLocked(now time.Duration, keyCount int) (start, end int) {
	start = l.findWindowLocked(now)
	endOffset := l.getOffsetLocked(start) + keyCount*model.FeedKeyBytes
	return start, sort.Search(len(l.entries), func(index int) bool { return l.getOffsetLocked(index) >= endOffset })
}

// getReservedKeys returns the keys of findReservedLocked, and the time of the oldest. The caller must not modify them.
func (l *Log) getReservedKeys(now time.Duration, keyCount int) (keys model.FeedKeys, oldestAt time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	start, end := l.findReservedLocked(now, keyCount)
	if start == end {
		return nil, now
	}
	return l.keys[l.getOffsetLocked(start):l.getOffsetLocked(end)], l.entries[start].time
}

func (l *Log) countWindowKeys(now time.Duration) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.keys[l.getOffsetLocked(l.findWindowLocked(now)):].Len()
}

func (t *Tracker) getReservedKeyLimit() int { return maxReservedKeys / max(t.options.ShardCount, 1) }

// GetPromisedWindow returns the time for which a trigger that is in the feed stays watched at any later trigger rate.
// A deferred key is never reserved.
func (t *Tracker) GetPromisedWindow(exportWait time.Duration, isDeferred bool) time.Duration {
	if t.summary.areAllKeysReserved && !isDeferred {
		return t.GetLateWindow()
	}
	return min(t.GetLateWindow(), exportWait+model.MinWatchDuration)
}

// needsRenewal reports whether the keys up to discardedUntil include some of the reservationWindow. A host that discards keys after
// model.WatchDuration may report that up to MaxLag late.
func needsRenewal(now, discardedUntil time.Duration) bool {
	return discardedUntil > now-reservationWindow
}

// repeatMissedRenewal precedes a replay. It sends the keys of the latest round to a host that may have lost some with its session.
func (t *Tracker) repeatMissedRenewal(now time.Duration, host *Host) {
	if host.isRenewed || len(t.renewal.all) == 0 || host.acknowledgedAt >= t.renewal.sentAt {
		return
	}
	host.isRenewed = true
	t.prepareSection(now, t.position, 0, 1)
	t.section.Keys, t.section.IsReplay = t.renewal.all, false
	t.sendToHost(now, host)
}

// renewReservedKeys follows a section for all hosts, so that its own adds no position.
func (t *Tracker) renewReservedKeys(now time.Duration) {
	r := &t.renewal
	if len(r.unsent) == 0 {
		t.startRenewal(now)
	}
	if len(r.unsent) == 0 || now < r.sentAt+renewalStepInterval {
		return
	}
	size := min(len(r.unsent), (t.getReservedKeyLimit()/renewalStepCount+1)*model.FeedKeyBytes)
	t.prepareSection(now, t.position, 0, 1)
	t.section.Keys, r.unsent = r.unsent[:size], r.unsent[size:]
	t.broadcastSection(now)
	r.sentAt = t.sentAt
}

func (t *Tracker) startRenewal(now time.Duration) {
	r := &t.renewal
	if !needsRenewal(now, t.watchStart) {
		r.keys, r.all, r.unsent = nil, nil, nil
		return
	}
	if t.watchStart < r.startedAt {
		return
	}
	if keys, oldestAt := t.options.Log.getReservedKeys(now, t.getReservedKeyLimit()); oldestAt <= t.watchStart {
		r.keys, r.startedAt = make(map[model.FeedKey]struct{}, keys.Len()), now
		r.all, r.unsent = keys, keys
		for index := range keys.Len() {
			r.keys[keys.At(index)] = struct{}{}
		}
	}
}
