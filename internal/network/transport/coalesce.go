package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	// tlsRecordBytes is the most data in one TLS record. crypto/tls makes one system call for each record.
	tlsRecordBytes = 16 << 10
	// maxCoalescedBytes and the overhead of its records fit in a pooled buffer of 256 KiB.
	maxCoalescedBytes = 15 * tlsRecordBytes
)

// recordSocket is the socket below TLS. It can collect records for one write.
type recordSocket struct {
	net.Conn
	mutex   sync.Mutex
	records *bufferpool.Buffer // Nil unless records are being collected.
	err     error              // Of a write of collected records, which TLS takes to be sent.

	connections *connectionSet
	isClosed    bool // Guarded by the mutex of connections.
}

func (s *recordSocket) Close() error {
	s.connections.removeSocket(s)
	return s.Conn.Close()
}

// NetConn returns the wrapped socket, as tls.Conn does.
func (s *recordSocket) NetConn() net.Conn { return s.Conn }

func (s *recordSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.err != nil:
		return 0, s.err
	case s.records == nil:
		return s.Conn.Write(record)
	}
	s.records.Grow(len(record))
	s.records.Bytes = append(s.records.Bytes, record...)
	return len(record), nil
}

// writeRecords writes data to secure, which is above s, with one write to the socket.
func (s *recordSocket) writeRecords(secure *tls.Conn, data []byte) error {
	s.mutex.Lock()
	s.records = bufferpool.Get(len(data))
	s.mutex.Unlock()
	_, err := secure.Write(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		_, err = s.Conn.Write(s.records.Bytes)
	}
	s.records.Release()
	s.records, s.err = nil, err
	return err
}

// recordListener wraps each connection in a recordSocket.
type recordListener struct {
	net.Listener
	connections *connectionSet
}

func (l recordListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &recordSocket{Conn: socket, connections: l.connections}, nil
}

// coalescingConn is a TLS connection whose large writes take few system calls and packets.
type coalescingConn struct {
	*tls.Conn
	socket     *recordSocket
	writeMutex sync.Mutex
}

// coalesceWrites returns a connection without TLS unchanged. The handshake must be complete.
func coalesceWrites(connection net.Conn) net.Conn {
	if secure, isSecure := connection.(*tls.Conn); isSecure {
		if socket, found := secure.NetConn().(*recordSocket); found {
			return &coalescingConn{Conn: secure, socket: socket}
		}
	}
	return connection
}

func (c *coalescingConn) Write(data []byte) (count int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(data) <= tlsRecordBytes {
		return c.Conn.Write(data)
	}
	for chunk := range slices.Chunk(data, maxCoalescedBytes) {
		if err := c.socket.writeRecords(c.Conn, chunk); err != nil {
			return count, err
		}
		count += len(chunk)
	}
	return count, nil
}

// Close interrupts a write in progress, as tls.Conn does.
func (c *coalescingConn) Close() error {
	if !c.writeMutex.TryLock() {
		return c.socket.Close()
	}
	defer c.writeMutex.Unlock()
	return c.Conn.Close()
}
