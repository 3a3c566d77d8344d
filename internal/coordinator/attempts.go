package coordinator

import (
	"fmt"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
)

// maxRemoteAttempts limits the concurrent attempts on a remote target, each of which occupies a connection.
const maxRemoteAttempts = 64

var errTooManyAttempts = fmt.Errorf("%w: %d requests to the replica are in progress", peerrpc.ErrNotStarted, maxRemoteAttempts)

// attemptTarget is one operation on one replica.
type attemptTarget struct {
	path    string
	shard   int
	address string // Empty for this node.
}

// attemptLimiter is a circuit breaker for each target. While a target is unavailable, one request per retryInterval
// probes it and all others skip it. Otherwise waiting requests open so many connections that they prolong an election.
// It is thread-safe, and its zero value is ready.
type attemptLimiter struct {
	mutex   sync.Mutex
	targets map[attemptTarget]targetState // Omits those that are available and idle.

	unavailableShards sync.Map // The shards of which no replica answered the latest request.
}

type targetState struct {
	runningCount int
	failure      error // Nil while the target is available.
	nextProbeAt  time.Time
}

// startAttempt returns nil if the caller may make an attempt, after which it must call finishAttempt. Any error wraps
// peerrpc.ErrNotStarted.
func (l *attemptLimiter) startAttempt(target attemptTarget) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.targets[target]
	if state.failure != nil && time.Now().Before(state.nextProbeAt) {
		return state.failure
	}
	if state.runningCount >= maxRemoteAttempts && target.address != "" {
		return errTooManyAttempts
	}
	if l.targets == nil {
		l.targets = map[attemptTarget]targetState{}
	}
	if state.runningCount++; state.failure != nil {
		state.nextProbeAt = time.Now().Add(attemptTimeout)
	}
	l.targets[target] = state
	return nil
}

// finishAttempt records why the target was unavailable, or nil. A canceled attempt says nothing about the target.
func (l *attemptLimiter) finishAttempt(target attemptTarget, failure error, isCanceled bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.targets[target]
	state.runningCount, state.nextProbeAt = state.runningCount-1, time.Now().Add(retryInterval)
	switch {
	case isCanceled:
	case failure == nil:
		state.failure = nil
	default:
		state.failure = fmt.Errorf("%w, because the previous one failed: %w", peerrpc.ErrNotStarted, failure)
	}
	if l.targets[target] = state; state.runningCount == 0 && state.failure == nil {
		delete(l.targets, target)
	}
}
