package admission

import (
	"math"
	"time"
)

const (
	// targetHostLag is well below the second after which the producers of a lagging agent drop spans.
	targetHostLag = 250 * time.Millisecond
	// A shorter lag counts as minHostLag, which bounds the admitted rate relative to the recent one.
	minHostLag           = 60 * time.Millisecond
	minHostBacklogTraces = 16
	hostRateTimeConstant = 3 * time.Second
	// The window is enforced from a lag of targetHostLag, and until it has not been the bottleneck for enforcementDuration.
	enforcementDuration = 2 * time.Second
)

// hostWindow limits the traces that the hosts have not reached to those that they clear in targetHostLag. It has no burst
// allowance, because an agent that lags loses input. A rate is a capacity only once hosts lag, so until then it has no limit.
type hostWindow struct {
	admittedCount    float64
	samples          []admittedSample // In order. The first one is the point up to which the hosts have cleared.
	clearedPerSecond float64
	// Traces leave the window only at an update, so it also holds those of one interval between updates.
	interval                 time.Duration
	updatedAt, enforcedUntil time.Duration
}

func newHostWindow(now time.Duration) hostWindow {
	return hostWindow{samples: []admittedSample{{at: now}}, updatedAt: now}
}

// admittedSample is the value of hostWindow.admittedCount at one time.
type admittedSample struct {
	at    time.Duration
	count float64
}

// setLag clears the traces that are older than lag.
func (w *hostWindow) setLag(now, lag time.Duration) {
	if lag >= targetHostLag || lag >= targetHostLag/2 && w.getLoad() >= 1 {
		w.enforcedUntil = now + enforcementDuration
	}
	w.samples = append(w.samples, admittedSample{now, w.admittedCount})
	oldest, clearedAt := &w.samples[0], now-max(lag, minHostLag)
	previousCount := oldest.count
	for ; w.samples[1].at <= clearedAt; oldest = &w.samples[0] {
		w.samples = w.samples[1:]
	}
	if next := w.samples[1]; oldest.at < clearedAt {
		oldest.count += (next.count - oldest.count) * float64(clearedAt-oldest.at) / float64(next.at-oldest.at)
		oldest.at = clearedAt
	}
	w.interval, w.updatedAt = now-w.updatedAt, now
	w.clearedPerSecond *= math.Exp(-w.interval.Seconds() / hostRateTimeConstant.Seconds())
	w.clearedPerSecond += (oldest.count - previousCount) / hostRateTimeConstant.Seconds()
}

func (w *hostWindow) getLoad() float64 {
	if w.updatedAt >= w.enforcedUntil {
		return 0
	}
	limit := minHostBacklogTraces + w.clearedPerSecond*(targetHostLag+min(w.interval, targetHostLag)).Seconds()
	return (w.admittedCount - w.samples[0].count) / limit
}
