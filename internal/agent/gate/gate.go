// Package gate lets eviction wait for the triggers that an agent was sent and has not pinned yet.
//
// A trigger waits in a socket, or in the goroutine that has read it. So a connection is clear once its reader has emptied
// the socket and has returned to Read. See journal/pins-before-ingest.md.
package gate

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/system/rawsocket"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// pollInterval is the period at which Wait checks a source that does not signal its progress.
const pollInterval = time.Millisecond

// Mode says what may wait in a Source.
type Mode int32

const (
	// ModeBusy says that the source holds a trigger.
	ModeBusy Mode = iota
	// ModeReading says that only the socket and its reader may hold one.
	ModeReading
	// ModeExempt says that the source holds none.
	ModeExempt
)

// Gate is the set of an agent's sources of triggers. It is safe for concurrent use.
type Gate struct {
	progress wait.Signal

	mutex   sync.Mutex
	sources map[*source]struct{}
}

type source struct {
	descriptor int32                   // Negative if there is no socket, which poll(2) skips.
	reader     *rawsocket.ReadProgress // Nil if the socket is no connection.
	getMode    func() Mode
}

// awaitedSource is a source with the mark of its reader at the start of a Wait.
type awaitedSource struct {
	*source
	mark uint64
}

// New returns a Gate with no sources.
func New() *Gate { return &Gate{progress: wait.NewSignal(), sources: map[*source]struct{}{}} }

// AddSource makes Wait consider a socket until the caller calls the result. getMode must not block.
func (g *Gate) AddSource(socket any, getMode func() Mode) (remove func()) {
	added := &source{descriptor: -1, getMode: getMode}
	added.findSocket(socket)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sources[added] = struct{}{}
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		delete(g.sources, added)
	}
}

// Hold blocks Wait until the caller calls the result.
func (g *Gate) Hold() (release func()) { return g.AddSource(nil, func() Mode { return ModeBusy }) }

// findSocket looks through wrappers such as tls.Conn.
func (s *source) findSocket(socket any) {
	if conn, isRaw := socket.(interface {
		GetReadProgress() *rawsocket.ReadProgress
	}); isRaw {
		s.reader = conn.GetReadProgress()
	}
	switch typed := socket.(type) {
	case syscall.Conn:
		if raw, err := typed.SyscallConn(); err == nil {
			_ = raw.Control(func(value uintptr) { s.descriptor = int32(value) }) // It fails only for a closed socket.
		}
	case interface{ NetConn() net.Conn }:
		s.findSocket(typed.NetConn())
	}
}

// Wait returns true once each source has been clear at some moment since the call, and false if ctx ends first.
func (g *Gate) Wait(ctx context.Context) bool {
	for sources := g.removeClearSources(g.listSources()); len(sources) > 0; sources = g.removeClearSources(sources) {
		if !wait.ForChannelOrTimeout(ctx, g.progress, pollInterval) {
			return false
		}
	}
	return true
}

func (g *Gate) listSources() []awaitedSource {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	sources := make([]awaitedSource, 0, len(g.sources))
	for listed := range g.sources {
		awaited := awaitedSource{source: listed}
		if listed.reader != nil {
			awaited.mark = listed.reader.GetMark()
		}
		sources = append(sources, awaited)
	}
	return sources
}

func (s awaitedSource) isClear(hasInput bool) bool {
	if mode := s.getMode(); mode != ModeReading {
		return mode == ModeExempt
	}
	if s.reader == nil {
		return !hasInput
	}
	return !hasInput && s.reader.IsWaiting() || s.reader.HasHandled(s.mark)
}

// removeClearSources polls the sockets before it reads the modes, because a trigger moves from a socket to its reader.
func (g *Gate) removeClearSources(sources []awaitedSource) []awaitedSource {
	sockets := make([]unix.PollFd, len(sources))
	for index, candidate := range sources {
		sockets[index] = unix.PollFd{Fd: candidate.descriptor, Events: unix.POLLIN}
	}
	if len(sockets) == 0 || pollSockets(sockets) != nil {
		return sources
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	waiting := sources[:0]
	for index, candidate := range sources {
		if _, isOpen := g.sources[candidate.source]; isOpen && !candidate.isClear(sockets[index].Revents&unix.POLLIN != 0) {
			waiting = append(waiting, candidate)
		}
	}
	return waiting
}

// Conn is a connection whose one reader pins all the triggers that it has read before it reads again.
type Conn struct {
	net.Conn
	gate     *Gate
	remove   func()
	isExempt atomic.Bool
}

// WatchConn makes conn, which uses package rawsocket, a source until the result is closed.
func (g *Gate) WatchConn(conn net.Conn) *Conn {
	c := &Conn{Conn: conn, gate: g}
	c.remove = g.AddSource(conn, c.getMode)
	return c
}

func (c *Conn) getMode() Mode {
	if c.isExempt.Load() {
		return ModeExempt
	}
	return ModeReading
}

// SetExempt says whether the connection is known to hold no trigger, whatever its reader does.
func (c *Conn) SetExempt(isExempt bool) { c.isExempt.Store(isExempt) }

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.gate.progress.Notify()
	return c.Conn.Read(buffer)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.remove()
	return c.Conn.Close()
}
