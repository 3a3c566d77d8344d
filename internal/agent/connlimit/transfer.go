package connlimit

import (
	"bytes"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// requestBoundary tracks whether an HTTP/1 connection is between two requests, where its server holds no state of it.
type requestBoundary struct {
	mutex         sync.Mutex
	isIdle        bool // The server has no request of the connection.
	hasInput      bool // Bytes were read after the last write began, so the server may have buffered part of a request.
	isReading     bool // A Read that began between two requests has not returned.
	isInterrupted bool
	lineCount     int // Of the input since the connection became idle.
}

// TrackState is the http.Server.ConnState of a server whose Listener may call TransferConnections.
func TrackState(accepted net.Conn, state http.ConnState) {
	c := accepted.(*connection)
	if state == http.StateIdle {
		c.setExempt(false)
	}
	boundary := &c.boundary
	boundary.mutex.Lock()
	defer boundary.mutex.Unlock()
	boundary.isIdle, boundary.lineCount = state == http.StateNew || state == http.StateIdle, 0
}

// TransferConnections passes each HTTP connection to transfer as soon as it is between two requests, and then closes this
// process's descriptor. Closing the connection instead would fail a request that the client sends at that moment.
func (l *Listener) TransferConnections(transfer func(*net.TCPConn)) {
	l.transfer.Store(&transfer)
	for _, c := range l.listConnections() {
		c.boundary.mutex.Lock()
		if c.boundary.isReading {
			c.boundary.isInterrupted = true
			_ = c.SetReadDeadline(time.Unix(1, 0)) // It fails only for a closed socket.
		}
		c.boundary.mutex.Unlock()
	}
}

func (l *Listener) listConnections() []*connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.connections))
}

// GetConnectionCount returns the count of open connections.
func (l *Listener) GetConnectionCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.connections) + l.suspendedCount
}

// CloseConnections closes the connections that are not suspended.
func (l *Listener) CloseConnections() {
	for _, c := range l.listConnections() {
		_ = c.Close()
	}
}

func (c *connection) Read(buffer []byte) (count int, err error) {
	defer c.markActive()
	boundary := &c.boundary
	boundary.mutex.Lock()
	if boundary.lineCount > maxHeaderCount+1 { // The server reads on, so all but the request line are headers.
		boundary.lineCount = 0
		boundary.mutex.Unlock()
		c.refuseHeaders()
		return 0, io.EOF
	}
	boundary.isReading = boundary.isIdle && !boundary.hasInput
	if boundary.isInterrupted = boundary.isReading && c.listener.transfer.Load() != nil; !boundary.isInterrupted {
		boundary.mutex.Unlock()
		count, err = c.Conn.Read(buffer)
		boundary.mutex.Lock()
	}
	if boundary.isIdle {
		boundary.lineCount += bytes.Count(buffer[:count], []byte("\n"))
	}
	isInterrupted := boundary.isInterrupted
	boundary.isReading, boundary.hasInput = false, boundary.hasInput || count > 0
	boundary.mutex.Unlock()
	switch {
	case !isInterrupted:
		return count, err
	case count > 0:
		return count, c.SetReadDeadline(time.Time{})
	default:
		(*c.listener.transfer.Load())(c.socket)
		_ = c.Close()
		return 0, io.EOF
	}
}

func (c *connection) Write(data []byte) (int, error) {
	defer c.markActive()
	if bytes.HasPrefix(data, serverHeaderRefusal) {
		c.listener.options.OnRefusal()
	}
	c.setExempt(true) // The write lasts as long as the client chooses.
	c.boundary.mutex.Lock()
	c.boundary.hasInput = false
	c.boundary.mutex.Unlock()
	return c.Conn.Write(data)
}

// AdoptConnection counts a connection that another process accepted, and returns a listener that yields only it.
func (l *Listener) AdoptConnection(socket *net.TCPConn) net.Listener {
	return &adoptedListener{address: l.Addr(), connection: l.wrapConnection(socket)}
}

type adoptedListener struct {
	address    net.Addr
	connection net.Conn
}

func (l *adoptedListener) Accept() (accepted net.Conn, err error) {
	if accepted, l.connection = l.connection, nil; accepted == nil {
		return nil, net.ErrClosed
	}
	return accepted, nil
}

func (l *adoptedListener) Addr() net.Addr { return l.address }

func (l *adoptedListener) Close() error { return nil }
