// Package wait provides the waits that background goroutines share. Each one ends early with its context.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return ctx.Err() == nil
	}
	return ForChannel(ctx, time.After(duration))
}

// GetAlignedDelay returns the time until the wall clock is at a multiple of interval. It is at most interval. Periodic
// tasks that wait for it share one wake-up of the process.
func GetAlignedDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(uint64(time.Now().UnixNano())%uint64(interval))
}

// SleepAligned is Sleep for GetAlignedDelay(interval).
func SleepAligned(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, GetAlignedDelay(interval))
}

// ForChannel waits until channel delivers a value or is closed, and reports whether ctx is still active.
func ForChannel[T any](ctx context.Context, channel <-chan T) bool {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// ForChannelOrTimeout is ForChannel, but it waits at most for timeout. channel may be nil.
func ForChannelOrTimeout(ctx context.Context, channel <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-channel:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Signal wakes one goroutine, which receives from it. Notifications before a receive coalesce.
type Signal chan struct{}

// NewSignal returns a Signal with no pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify leaves a notification pending. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Clear removes a pending notification. It never blocks.
func (s Signal) Clear() {
	select {
	case <-s:
	default:
	}
}
