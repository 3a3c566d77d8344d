package transport

import (
	"context"
	"crypto/tls"
	"sync"
	"time"
)

// maxHandshakeCount is the number of concurrent TLS handshakes for one handshakeKey. The second one keeps a lost packet of the first
// from delaying all others.
const maxHandshakeCount = 2

// handshakeLimiter keeps retries from multiplying the work of nodes that are short of CPU. A peer spends the CPU time of a handshake
// even if the caller has given up, so with unlimited attempts every handshake misses its timeout and the nodes never connect.
type handshakeLimiter struct {
	mutex  sync.Mutex
	queues map[handshakeKey]*handshakeQueue // It has only those with a caller or a handshake.
}

// handshakeKey separates streams from calls, so that the retries of many calls do not delay Raft and the feed.
type handshakeKey struct {
	address  string
	isStream bool
}

type handshakeQueue struct {
	slots     chan struct{}
	userCount int
}

// acquireSlot serves the callers of a key in order, and each waits for at most dialTimeout.
func (l *handshakeLimiter) acquireSlot(ctx context.Context, key handshakeKey) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	queue := l.changeUserCount(key, 1)
	select {
	case queue.slots <- struct{}{}:
		return func() {
			<-queue.slots
			l.changeUserCount(key, -1)
		}, nil
	case <-ctx.Done():
		l.changeUserCount(key, -1)
		return nil, ctx.Err()
	}
}

func (l *handshakeLimiter) changeUserCount(key handshakeKey, change int) *handshakeQueue {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queues[key] == nil {
		l.queues[key] = &handshakeQueue{slots: make(chan struct{}, maxHandshakeCount)}
	}
	queue := l.queues[key]
	queue.userCount += change
	if queue.userCount == 0 {
		delete(l.queues, key)
	}
	return queue
}

// runHandshake returns when ctx ends, but a handshake that has begun keeps its slot until it ends or takes dialTimeout. The wait for
// the slot does not count toward that, or a long queue would make every handshake time out. After an error it closes connection.
func (l *handshakeLimiter) runHandshake(ctx context.Context, key handshakeKey, connection *tls.Conn) error {
	release, err := l.acquireSlot(ctx, key)
	if err != nil {
		connection.NetConn().Close()
		return err
	}
	result := make(chan error)
	go func() {
		timer := time.AfterFunc(dialTimeout, func() { connection.NetConn().Close() })
		err := connection.Handshake()
		if !timer.Stop() {
			err = context.DeadlineExceeded
		}
		release()
		select {
		case result <- err:
			if err == nil {
				return
			}
		case <-ctx.Done():
		}
		connection.NetConn().Close()
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
