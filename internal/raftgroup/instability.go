package raftgroup

import (
	"sync"
	"time"
)

const (
	// episodeDuration groups the losses that one fault causes in a node's groups.
	episodeDuration = 2 * time.Second
	// A node that loses leadership in a second episode within relapseWindow gets none back for minReturnDelay. That doubles with each
	// further one. Each change of leader repeats the feed, so a node that keeps failing would otherwise load the whole cluster.
	minReturnDelay = 10 * time.Second
	maxReturnDelay = 160 * time.Second
	relapseWindow  = time.Minute
)

// lossHistory records when a node has lost a leadership that it did not transfer. It is thread-safe, and the zero value is ready.
type lossHistory struct {
	mutex       sync.Mutex
	episodeAt   time.Time
	returnDelay time.Duration // From episodeAt.
}

func (h *lossHistory) recordLoss(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch elapsed := now.Sub(h.episodeAt); {
	case elapsed < episodeDuration:
		return
	case elapsed < h.returnDelay+relapseWindow:
		h.returnDelay = min(max(2*h.returnDelay, minReturnDelay), maxReturnDelay)
	default:
		h.returnDelay = 0
	}
	h.episodeAt = now
}

func (h *lossHistory) isUnstable(now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now.Sub(h.episodeAt) < h.returnDelay
}
