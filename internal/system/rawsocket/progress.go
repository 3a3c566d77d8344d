package rawsocket

import (
	"errors"
	"sync/atomic"
	"syscall"
)

// ReadProgress tells other goroutines how far the one reader of a connection has got. It takes each call of Read as
// proof that the reader has handled all earlier input.
type ReadProgress struct {
	callCount atomic.Uint64 // Of system calls that have started.
	// handledCall is the last call that left the socket empty and whose input is handled.
	handledCall  atomic.Uint64
	emptyingCall uint64 // The last call that left the socket empty.
}

// GetMark returns the argument of HasHandled for the input that has arrived so far.
func (p *ReadProgress) GetMark() uint64 { return p.callCount.Load() }

// HasHandled reports whether the reader has emptied the socket after mark, and has handled that input.
func (p *ReadProgress) HasHandled(mark uint64) bool { return p.handledCall.Load() > mark }

// IsWaiting reports whether the reader's last call found no input. It is false before the next call takes any.
func (p *ReadProgress) IsWaiting() bool { return p.handledCall.Load() == p.callCount.Load() }

func (p *ReadProgress) readSocket(descriptor int, buffer []byte) (int, error) {
	p.handledCall.Store(p.emptyingCall)
	call := p.callCount.Add(1)
	count, err := readSocket(descriptor, buffer)
	if errors.Is(err, syscall.EAGAIN) {
		p.handledCall.Store(call)
	}
	if count < len(buffer) && !errors.Is(err, syscall.EINTR) {
		p.emptyingCall = call
	}
	return count, err
}
