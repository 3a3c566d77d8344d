package agent

import "time"

const (
	// drainInterval is the longest time between two drains of a running agent.
	drainInterval = 500 * time.Millisecond
	// minPause is below the second by which the default export wait exceeds the batch delay of stock SDKs, so the export
	// wait covers any shorter delay.
	minPause = 900 * time.Millisecond
	// catchUpDuration is the time after a pause in which the exports that waited in sockets and exporters still arrive.
	catchUpDuration = time.Second
)

// pauseDetector finds the periods in which the agent did not read its sockets: the process was stopped, starved or being
// replaced, or connections waited in an accept queue.
type pauseDetector struct {
	checkedAt           time.Time
	pausedAt, resumedAt time.Time // Pauses less than catchUpDuration apart count as one.
}

// measureDelay must be called every drainInterval. acceptDelay is the time for which connections have been waiting. It
// returns the length of a pause that lasted until now, and the time for which an export may have been waiting.
func (d *pauseDetector) measureDelay(now time.Time, acceptDelay time.Duration) (pause, exportDelay time.Duration) {
	if pause = max(now.Sub(d.checkedAt), acceptDelay); pause < minPause {
		pause = 0
	} else {
		if start := now.Add(-pause); start.Sub(d.resumedAt) > catchUpDuration || start.Before(d.pausedAt) {
			d.pausedAt = start
		}
		d.resumedAt = now
	}
	if d.checkedAt = now; now.Sub(d.resumedAt) < catchUpDuration {
		exportDelay = now.Sub(d.pausedAt)
	}
	return pause, exportDelay
}
