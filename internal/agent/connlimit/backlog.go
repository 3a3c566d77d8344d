package connlimit

import (
	"errors"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// keepAliveBacklogAge is the age of a Backlog from which responses close their connections.
const keepAliveBacklogAge = 50 * time.Millisecond

// Backlog tracks for how long connections have been waiting for one Listener. It is safe for concurrent use.
type Backlog struct {
	since atomic.Pointer[time.Time] // Nil while no connection waits.
}

// GetAge returns the time since the listener's accept queue was last empty, not counting a pause that began then.
func (b *Backlog) GetAge() time.Duration {
	if since := b.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// LimitKeepAlive returns a handler that closes its connection after a response if others are waiting. Otherwise each
// would first stay idle for minIdleTime, and the backlog of a pause would last about as long as the pause.
func (b *Backlog) LimitKeepAlive(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if b.GetAge() >= keepAliveBacklogAge {
			writer.Header().Set("Connection", "close")
		}
		next.ServeHTTP(writer, request)
	})
}

func (b *Backlog) recordConnection() {
	now := time.Now()
	b.since.CompareAndSwap(nil, &now)
}

func (b *Backlog) resetIfEmpty(listener syscall.Conn) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
			count, err := 0, error(unix.EINTR)
			for errors.Is(err, unix.EINTR) {
				count, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			}
			if count <= 0 {
				b.since.Store(nil)
			}
		})
	}
}
