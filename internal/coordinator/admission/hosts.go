package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// targetHostLag is well below the second after which the producers of a lagging agent drop spans.
	targetHostLag        = 250 * time.Millisecond
	minHostBacklogTraces = 16
	hostRateTimeConstant = 500 * time.Millisecond
	// The window is enforced from a lag of targetHostLag, and until it has not been the bottleneck for enforcementDuration.
	enforcementDuration = 2 * time.Second
)

// hostWindow limits the traces that the hosts have not reached to those that they clear in targetHostLag. It has no burst
// allowance, because an agent that lags loses input. A rate is a capacity only once hosts lag, so until then it has no limit.
type hostWindow struct {
	admittedCount, clearedCount float64
	samples                     []admittedSample // Those that are not cleared, oldest first.
	clearedPerSecond            float64
	updatedAt, enforcedUntil    time.Duration
}

// admittedSample is the value of hostWindow.admittedCount at one time.
type admittedSample struct {
	at    time.Duration
	count float64
}

// setLag clears the traces that are older than lag. Its lower bound limits the growth of the rate.
func (w *hostWindow) setLag(now, lag time.Duration) {
	if lag >= targetHostLag || lag >= targetHostLag/2 && w.getLoad() >= 1 {
		w.enforcedUntil = now + enforcementDuration
	}
	previousCount := w.clearedCount
	w.samples = slices.DeleteFunc(append(w.samples, admittedSample{now, w.admittedCount}), func(sample admittedSample) bool {
		isCleared := now-sample.at >= max(lag, targetHostLag/4)
		if isCleared {
			w.clearedCount = sample.count
		}
		return isCleared
	})
	w.clearedPerSecond *= math.Exp(-(now - w.updatedAt).Seconds() / hostRateTimeConstant.Seconds())
	w.clearedPerSecond += (w.clearedCount - previousCount) / hostRateTimeConstant.Seconds()
	w.updatedAt = now
}

func (w *hostWindow) getLoad() float64 {
	if w.updatedAt >= w.enforcedUntil {
		return 0
	}
	return (w.admittedCount - w.clearedCount) / (minHostBacklogTraces + w.clearedPerSecond*targetHostLag.Seconds())
}
