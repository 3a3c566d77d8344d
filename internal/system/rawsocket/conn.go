package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// maxCallBytes bounds the time for which one call holds its processor.
const maxCallBytes = 256 << 10

// Wrap returns a connection with the behavior of a stream socket, including deadlines. It returns a connection
// without a file descriptor, such as a *tls.Conn, unchanged: wrap the socket below it.
func Wrap(connection net.Conn) net.Conn {
	socket, ok := connection.(syscall.Conn)
	if !ok {
		return connection
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return connection
	}
	c := &conn{Conn: connection, writer: newDirection("write", writeSocket, raw.Write)}
	c.reader = newDirection("read", c.progress.readSocket, raw.Read)
	return c
}

type conn struct {
	net.Conn
	reader, writer *direction
	progress       ReadProgress
}

// GetReadProgress returns the progress of Read.
func (c *conn) GetReadProgress() *ReadProgress { return &c.progress }

// NetConn returns the wrapped socket, as tls.Conn does.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	count, err := c.reader.transferBytes(buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *conn) Write(data []byte) (total int, err error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = c.writer.transferBytes(data[total:])
	}
	return total, err
}

// direction holds the arguments and results of the call in progress, so that a call allocates no closure.
type direction struct {
	name string
	// poll calls attempt, and again each time the socket becomes ready, until it returns true.
	poll    func(attempt func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) bool

	mutex  sync.Mutex
	buffer []byte
	count  int
	err    error
}

func newDirection(name string, transfer func(int, []byte) (int, error), poll func(func(uintptr) bool) error) *direction {
	d := &direction{name: name, poll: poll}
	d.attempt = func(descriptor uintptr) bool {
		for d.err = syscall.EINTR; errors.Is(d.err, syscall.EINTR); {
			d.count, d.err = transfer(int(descriptor), d.buffer)
		}
		return !errors.Is(d.err, syscall.EAGAIN)
	}
	return d
}

// transferBytes makes one successful call. buffer must not be empty.
func (d *direction) transferBytes(buffer []byte) (int, error) {
	d.buffer = buffer[:min(len(buffer), maxCallBytes)]
	err := d.poll(d.attempt)
	switch d.buffer = nil; {
	case err != nil:
		return 0, err
	case d.err != nil:
		return 0, &net.OpError{Op: d.name, Err: os.NewSyscallError(d.name, d.err)}
	}
	return d.count, nil
}
