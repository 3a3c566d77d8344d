package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
)

const (
	maxRecordBytes = 16 << 10 // The plaintext of one TLS record.
	// recordsPerWrite bounds the buffer that a connection keeps after a large write.
	recordsPerWrite = 7
)

// recordSocket is the socket below a TLS connection. crypto/tls writes each record separately, which costs a system call
// and a packet for every 16 KiB. A recordSocket can collect records instead.
type recordSocket struct {
	net.Conn
	mutex        sync.Mutex // The TLS connection also writes while it reads or closes.
	isCollecting bool
	records      []byte
}

func (s *recordSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isCollecting {
		return s.Conn.Write(record)
	}
	s.records = append(s.records, record...)
	return len(record), nil
}

func (s *recordSocket) startCollecting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCollecting = true
}

func (s *recordSocket) flushRecords() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(s.records)
	s.isCollecting, s.records = false, s.records[:0]
	return err
}

// recordListener accepts each connection as a recordSocket.
type recordListener struct{ net.Listener }

func (l recordListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &recordSocket{Conn: socket}, nil
}

// batchingConn is a TLS connection that sends the records of a large write together. One goroutine writes at a time.
type batchingConn struct {
	*tls.Conn
	socket *recordSocket
}

// batchRecords returns a plaintext connection unchanged.
func batchRecords(connection net.Conn) net.Conn {
	if secure, isSecure := connection.(*tls.Conn); isSecure {
		return batchingConn{secure, secure.NetConn().(*recordSocket)}
	}
	return connection
}

func (c batchingConn) Write(data []byte) (writtenBytes int, err error) {
	if len(data) <= maxRecordBytes {
		return c.Conn.Write(data)
	}
	for chunk := range slices.Chunk(data, recordsPerWrite*maxRecordBytes) {
		c.socket.startCollecting()
		_, err := c.Conn.Write(chunk)
		if err := errors.Join(err, c.socket.flushRecords()); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(chunk)
	}
	return writtenBytes, nil
}
