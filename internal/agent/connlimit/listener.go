// Package connlimit limits the connections of the agent's TCP listeners, and passes them to another process.
package connlimit

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/agent/gate"
	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/system/rawsocket"
)

const (
	// minConnectionCount connections are exempt from the Budget.
	minConnectionCount = 16
	// minIdleTime is the time without a transferred byte after which a connection may be closed for a new one.
	minIdleTime = 250 * time.Millisecond
	// closeNoticeDelay is the time that a client needs to notice that its connection is closed.
	closeNoticeDelay = 100 * time.Millisecond
	// admissionTimeout exceeds minIdleTime, so a connection is refused only while all others are in use.
	admissionTimeout      = 2 * minIdleTime
	admissionPollInterval = time.Millisecond
)

// ListenerOptions configures a Listener. All fields except Refusal, Gate and IsHTTP2 are required.
type ListenerOptions struct {
	Budget  *memlimit.Budget
	Backlog *Backlog
	// MaxBytes is the fixed limit of all connections, and ConnectionBytes the estimate for one.
	MaxBytes, ConnectionBytes int
	// Gate, if not nil, waits for each HTTP request until it gets a response or ExemptConnection is called.
	Gate *gate.Gate
	// IsHTTP2 says that clients also send control frames, which are no requests.
	IsHTTP2 bool
	// Refusal is written to a refused connection.
	Refusal string
	// OnRefusal precedes the refusal of a connection. OnIdleClose follows the replacement of an idle one.
	OnRefusal, OnIdleClose func()
}

// Listener limits the open connections of a TCP listener. At the limit, a new connection replaces the one that has been
// idle the longest, so stalled clients displace no others. Further connections wait in the kernel meanwhile.
type Listener struct {
	net.Listener
	options      ListenerOptions
	epoch        time.Time
	fullSince    time.Time                          // Zero if the last connection was admitted. Only Accept uses it.
	watchers     sync.WaitGroup                     // Only Accept uses it.
	removeSource func()                             // Only Accept uses it.
	transfer     atomic.Pointer[func(*net.TCPConn)] // Set by TransferConnections.

	mutex           sync.Mutex
	connections     map[*connection]struct{} // Those that are open and not suspended.
	suspendedCount  int
	suspendedByName map[string]int
}

// NewListener returns a Listener whose connections use package rawsocket.
func NewListener(listener net.Listener, options ListenerOptions) *Listener {
	return &Listener{
		Listener: listener, options: options, epoch: time.Now(),
		connections: map[*connection]struct{}{}, suspendedByName: map[string]int{},
	}
}

// Accept returns the next admitted connection. It must not be called concurrently.
func (l *Listener) Accept() (net.Conn, error) {
	if l.options.Gate != nil && l.removeSource == nil {
		l.removeSource = l.options.Gate.AddSource(l.Listener, l.getGateMode)
	}
	for {
		l.options.Backlog.resetIfEmpty(l.Listener.(syscall.Conn))
		socket, err := l.Listener.Accept()
		if err != nil {
			if l.removeSource != nil {
				l.removeSource()
				l.removeSource = nil
			}
			l.watchers.Wait()
			return nil, err
		}
		l.options.Backlog.recordConnection()
		if l.waitForCapacity() {
			return l.wrapConnection(socket.(*net.TCPConn)), nil
		}
		l.options.OnRefusal()
		_, _ = socket.Write([]byte(l.options.Refusal)) // It fits in the empty send buffer.
		_ = socket.Close()
	}
}

// getGateMode exempts a long accept queue, which only the progress of ingest may shorten.
func (l *Listener) getGateMode() gate.Mode {
	if l.options.Backlog.GetAge() >= keepAliveBacklogAge {
		return gate.ModeExempt
	}
	return gate.ModeReading
}

func (l *Listener) waitForCapacity() bool {
	if l.fullSince.IsZero() {
		l.fullSince = time.Now()
	}
	for !l.ensureCapacity() {
		if time.Since(l.fullSince) > admissionTimeout {
			return false
		}
		time.Sleep(admissionPollInterval)
	}
	l.fullSince = time.Time{}
	return true
}

func (l *Listener) getMaxCount() int { return l.options.MaxBytes / l.options.ConnectionBytes }

// ensureCapacity reports whether one more connection fits, if necessary after it has closed an idle one.
func (l *Listener) ensureCapacity() bool {
	l.mutex.Lock()
	count := len(l.connections)
	l.mutex.Unlock()
	if count >= l.getMaxCount() {
		return l.closeIdleConnection()
	} else if count < minConnectionCount {
		return true
	}
	runtime.Gosched() // The previous connection allocates its buffers, which the Budget then measures.
	if l.options.Budget.CanAllocateForClient(l.options.ConnectionBytes) {
		return true
	}
	isClosed := l.closeIdleConnection()
	l.closeIdleConnection() // The count falls while memory is low.
	return isClosed
}

func (l *Listener) closeIdleConnection() bool {
	idle := l.findIdleConnection()
	if idle == nil {
		return false
	}
	if hasUnreadInput(idle.socket) { // The agent is late, as after a pause, and not the client.
		idle.markActive()
		return false
	}
	l.watchForLateInput(idle.socket)
	_ = idle.Close()
	l.options.OnIdleClose()
	return true
}

// watchForLateInput counts a request as refused if the client sends it before it notices that socket is closed. It keeps
// only a duplicate of the descriptor, so the memory of the connection is freed at once.
func (l *Listener) watchForLateInput(socket *net.TCPConn) {
	duplicate, err := socket.File()
	if err != nil {
		l.options.OnRefusal()
		return
	}
	_ = socket.CloseWrite() // It fails only if the client has gone.
	l.watchers.Go(func() {
		defer duplicate.Close()
		time.Sleep(closeNoticeDelay)
		if input := peekInput(duplicate, maxControlFrameBytes); len(input) > 0 && (!l.options.IsHTTP2 || !hasOnlyControlFrames(input)) {
			l.options.OnRefusal()
		}
	})
}

// findIdleConnection returns nil if every connection is held or was active within minIdleTime.
func (l *Listener) findIdleConnection() (idle *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	earliest := int64(time.Since(l.epoch) - minIdleTime)
	for c := range l.connections {
		if activeAt := c.activeAt.Load(); activeAt < earliest && c.holdCount.Load() == 0 {
			idle, earliest = c, activeAt
		}
	}
	return idle
}

func (l *Listener) wrapConnection(socket *net.TCPConn) *connection {
	c := &connection{Conn: rawsocket.Wrap(socket), socket: socket, listener: l}
	if l.options.Gate != nil {
		c.watched = l.options.Gate.WatchConn(c.Conn)
		c.Conn = c.watched
	}
	l.addConnection(c)
	return c
}

func (l *Listener) addConnection(c *connection) {
	c.markActive()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !c.isClosed {
		l.connections[c] = struct{}{}
	}
}

type connection struct {
	net.Conn
	socket    *net.TCPConn
	listener  *Listener
	watched   *gate.Conn   // Nil without ListenerOptions.Gate.
	activeAt  atomic.Int64 // A time.Duration since listener.epoch.
	holdCount atomic.Int32 // Of the requests that wait for the agent.
	boundary  requestBoundary
	isClosed  bool // Guarded by listener.mutex.
}

func (c *connection) markActive() { c.activeAt.Store(int64(time.Since(c.listener.epoch))) }

func (c *connection) setExempt(isExempt bool) {
	if c.watched != nil {
		c.watched.SetExempt(isExempt)
	}
}

// CloseWrite lets net/http deliver a response before it closes a connection with an unread request body.
func (c *connection) CloseWrite() error { return c.socket.CloseWrite() }

func (c *connection) Close() error {
	c.listener.mutex.Lock()
	c.isClosed = true
	delete(c.listener.connections, c)
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}

func hasUnreadInput(socket syscall.Conn) bool { return len(peekInput(socket, 1)) > 0 }

func peekInput(socket syscall.Conn, maxBytes int) (input []byte) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
			input = make([]byte, maxBytes)
			count, _, _ := unix.Recvfrom(int(descriptor), input, unix.MSG_PEEK|unix.MSG_DONTWAIT)
			input = input[:max(count, 0)]
		})
	}
	return input
}
