package shmqueue

import (
	"context"
	"time"
)

// The kernel may release a dying process's queue a moment after it closes the socket, so the first checks are close together.
// The later ones find the exit of a process that cannot reconnect, such as one that is frozen.
const (
	minReapDelay = time.Millisecond
	maxReapDelay = 250 * time.Millisecond
)

// runReaper checks the queues that have no connection, for as long as there are any.
func (s *Server) runReaper(ctx context.Context) {
	for delay := minReapDelay; ; delay = min(2*delay, maxReapDelay) {
		var timeout <-chan time.Time
		if s.reapQueues() {
			timeout = time.After(delay)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.detached:
			delay = minReapDelay
		case <-timeout:
		}
	}
}

// reapQueues marks the queues of processes that have exited. The next Drain reads and deletes them. It reports whether a
// process holds a queue and has no connection.
func (s *Server) reapQueues() (hasDetachedProducer bool) {
	found := false
	s.mutex.Lock()
	for _, q := range *s.queues.Load() {
		switch {
		case q.producer != nil || q.abandoned.Load():
		case q.isReleased():
			q.abandoned.Store(true)
			found = true
		default:
			hasDetachedProducer = true
		}
	}
	s.mutex.Unlock()
	if found {
		s.options.OnWakeup()
	}
	return hasDetachedProducer
}
