package wire

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// MaxFrameBytes limits a frame, and the queued messages of all priorities except Bulk.
	MaxFrameBytes = 64 << 20

	// A write that takes less than blockedWriteTime delays later messages less than a fetch of their data would.
	blockedWriteTime = 2 * pacing.MaxTick

	busyMessagesPerSecond = 500
	frameHeaderBytes      = 4
	readBufferBytes       = 16 << 10
)

// ConnOptions configures a Conn. The zero value selects the defaults in parentheses.
type ConnOptions struct {
	// Clock and Phase say when Paced messages are written. With no Clock, the connection's own message rate decides.
	Clock *pacing.Clock
	Phase pacing.Phase
	// MaxQueuedBytes limits the messages that wait for a frame (MaxFrameBytes).
	MaxQueuedBytes int
	// Traffic counts the frames. It may be nil.
	Traffic *Traffic
}

// Conn batches messages into frames. Any goroutine may send; one goroutine reads. A failed write or a full queue
// closes the connection, which the reader sees as an error, so every message may be lost.
type Conn struct {
	socket        net.Conn
	reader        *bufio.Reader
	options       ConnOptions
	receivedBytes atomic.Uint64

	wake      wait.Signal
	timer     *time.Timer
	closed    chan struct{}
	closeOnce sync.Once
	writer    sync.WaitGroup

	// writeLock is held during a write, and acquired before queueMutex. It is not a sync.Mutex, because a wait for one
	// stops the clock of testing/synctest.
	writeLock *semaphore.Weighted
	writing   []*bufferpool.Buffer

	queueMutex    sync.Mutex
	control, bulk frameQueue
	ahead         overtakingQueue
	scheduled     Priority // The most urgent priority for which the writer is due to run, or Bulk if there is none.
	pacer         pacing.Pacer
	writingSince  time.Time // Zero unless a write is in progress.
}

// NewConn starts a writer goroutine, which Close stops.
func NewConn(socket net.Conn, options ConnOptions) *Conn {
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, MaxFrameBytes)
	conn := &Conn{
		options:   options,
		socket:    socket,
		wake:      wait.NewSignal(),
		timer:     time.NewTimer(LazyDelay),
		closed:    make(chan struct{}),
		writeLock: semaphore.NewWeighted(1),
		scheduled: Bulk,
		pacer:     pacing.Pacer{BusyPerSecond: busyMessagesPerSecond, Phase: pacing.AgentPhase},
	}
	conn.reader = bufio.NewReaderSize(countingReader{conn}, readBufferBytes)
	conn.writer.Go(conn.runWriter)
	return conn
}

// Send copies whole encoded messages into the queue. It never blocks.
func (c *Conn) Send(priority Priority, messages []byte) {
	c.sendOnChannel(DirectChannel, priority, messages)
}

func (c *Conn) sendOnChannel(channel ChannelID, priority Priority, messages []byte) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	queue := &c.control
	if priority == Bulk {
		queue = &c.bulk
	}
	c.sendLocked(queue, channel, priority, messages)
}

func (c *Conn) sendLocked(queue *frameQueue, channel ChannelID, priority Priority, messages []byte) {
	if !c.enqueueLocked(queue, channel, priority, messages) {
		return
	}
	if priority == Paced || priority == Lazy {
		c.countPacedLocked(messages)
	}
	c.scheduleLocked(priority)
}

// SendInline is Send with Immediate, but it writes on the calling goroutine if no write is in progress. That saves a
// goroutine wake-up, and may block until the connection is closed.
func (c *Conn) SendInline(messages []byte) {
	if len(messages) == 0 || !c.writeLock.TryAcquire(1) {
		c.Send(Immediate, messages)
		return
	}
	defer c.writeLock.Release(1)
	c.queueMutex.Lock()
	c.countPacedLocked(messages)
	c.enqueueLocked(&c.control, DirectChannel, Immediate, messages)
	c.queueMutex.Unlock()
	c.writeFramesLocked()
}

func (c *Conn) countPacedLocked(messages []byte) {
	if c.options.Clock != nil {
		return
	}
	for range Messages(messages) {
		c.pacer.AddItems(1)
	}
}

// IsBusy reports whether a connection with no Clock has so many messages that it writes Paced ones once per pacing.Period.
func (c *Conn) IsBusy() bool {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	return c.pacer.GetDelay(time.Now()) > 0
}

// GetQueuedBytes returns the size of the messages that wait for a frame.
func (c *Conn) GetQueuedBytes() int {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	return c.countQueuedBytesLocked()
}

func (c *Conn) countQueuedBytesLocked() int {
	return c.ahead.byteCount + c.control.byteCount + c.bulk.byteCount
}

// GetBlockedBytes is GetQueuedBytes once a write has lasted for blockedWriteTime. It is zero while messages only wait for their
// phase, or for a write of one tick's burst.
func (c *Conn) GetBlockedBytes() int {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if c.writingSince.IsZero() || time.Since(c.writingSince) < blockedWriteTime {
		return 0
	}
	return c.countQueuedBytesLocked()
}

func (c *Conn) enqueueLocked(queue *frameQueue, channel ChannelID, priority Priority, messages []byte) bool {
	maxBytes := messageHeaderBytes + envelopeHeaderBytes + len(messages)
	switch {
	case len(messages) == 0:
		return false
	case c.control.byteCount+maxBytes > MaxFrameBytes || c.countQueuedBytesLocked()+maxBytes > c.options.MaxQueuedBytes:
		c.Abort()
		return false
	}
	queue.appendMessages(channel, priority, messages)
	return true
}

func (c *Conn) scheduleLocked(priority Priority) {
	if priority == Bulk {
		priority = Immediate
	}
	if priority >= c.scheduled {
		return
	}
	c.scheduled = priority
	var delay time.Duration
	switch priority {
	case Deferred:
		delay = DeferredDelay
	case Lazy:
		delay = LazyDelay
	case Paced:
		delay = c.getPacedDelayLocked()
	}
	if delay > 0 {
		c.timer.Reset(delay)
		return
	}
	c.wake.Notify()
}

func (c *Conn) getPacedDelayLocked() time.Duration {
	if c.options.Clock == nil {
		return c.pacer.GetDelay(time.Now())
	}
	return c.options.Clock.GetPhaseDelay(time.Now(), c.options.Phase)
}

func (c *Conn) runWriter() {
	for {
		select {
		case <-c.closed:
			return
		case <-c.wake:
		case <-c.timer.C:
		}
		_ = c.writeLock.Acquire(context.Background(), 1) // It fails only when the context ends.
		c.writeFramesLocked()
		c.writeLock.Release(1)
	}
}

// writeFramesLocked writes the control queue and the first bulk frame. The caller holds writeLock.
func (c *Conn) writeFramesLocked() {
	c.writing = c.takeFrames(c.writing[:0])
	defer c.finishWrite()
	for index, frame := range c.writing {
		for _, overtaking := range c.takeOvertakingFrames() {
			c.writeFrame(overtaking)
		}
		c.writeFrame(frame)
		c.writing[index] = nil
	}
}

func (c *Conn) writeFrame(frame *bufferpool.Buffer) {
	if _, err := c.socket.Write(frame.Bytes); err != nil {
		c.Abort()
	}
	c.options.Traffic.countSentFrame(len(frame.Bytes))
	frame.Release()
}

func (c *Conn) finishWrite() {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	c.writingSince = time.Time{}
	c.ahead.finishWrite()
}

func (c *Conn) takeFrames(frames []*bufferpool.Buffer) []*bufferpool.Buffer {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if c.scheduled > Immediate && c.scheduled < Bulk {
		c.timer.Stop()
	}
	c.scheduled = Bulk
	c.writingSince = time.Now()
	c.ahead.startWrite(c.control.byteCount)
	frames = c.ahead.takeFrames(frames, len(c.ahead.frames))
	frames = c.bulk.takeFrames(c.control.takeFrames(frames, len(c.control.frames)), min(len(c.bulk.frames), 1))
	if len(c.bulk.frames) > 0 {
		c.scheduleLocked(Bulk)
	}
	return frames
}

// ReadFrame returns the messages of the next frame. It reads into buffer if that is large enough, so a caller that
// keeps parts of a frame passes nil.
func (c *Conn) ReadFrame(buffer []byte) ([]byte, error) {
	header, err := c.reader.Peek(frameHeaderBytes)
	if err != nil {
		return nil, fmt.Errorf("read frame header: %w", err)
	}
	length := int(binary.LittleEndian.Uint32(header))
	if length > MaxFrameBytes {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, MaxFrameBytes)
	}
	_, _ = c.reader.Discard(frameHeaderBytes) // Cannot fail after Peek.
	if cap(buffer) < length {
		buffer = make([]byte, length)
	}
	if _, err := io.ReadFull(c.reader, buffer[:length]); err != nil {
		return nil, fmt.Errorf("read frame of %d bytes: %w", length, err)
	}
	c.options.Traffic.countReceivedFrame(buffer[:length])
	return buffer[:length], nil
}

// countingReader reads the socket of a Conn.
type countingReader struct{ conn *Conn }

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.conn.socket.Read(buffer)
	r.conn.receivedBytes.Add(uint64(count))
	return count, err
}

// CountReceivedBytes returns the number of bytes read. A change shows that the peer is alive, also within a long frame.
func (c *Conn) CountReceivedBytes() uint64 { return c.receivedBytes.Load() }

// Abort makes current and future reads and writes fail. Unlike Close, which must follow, it never blocks.
func (c *Conn) Abort() {
	c.closeOnce.Do(func() {
		close(c.closed)
		_ = c.socket.SetDeadline(time.Unix(1, 0)) // Fails only on a closed socket.
	})
}

// Close discards queued messages, closes the socket and waits for the writer. It may be called more than once.
func (c *Conn) Close() error {
	c.Abort()
	err := c.socket.Close()
	c.writer.Wait()
	return err
}
