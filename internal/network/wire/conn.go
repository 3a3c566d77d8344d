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

	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// MaxFrameBytes limits a frame.
	MaxFrameBytes = 64 << 20

	busyMessagesPerSecond = 500
	bulkBytesPerFrame     = 256 << 10
	frameHeaderBytes      = 4
	readBufferBytes       = 16 << 10
	// After quietFrameCount frames of at most smallFrameBytes, a connection frees the buffers that a storm has grown.
	quietFrameCount = 64
	smallFrameBytes = 16 << 10
)

// ConnOptions configures a Conn. The zero value selects the defaults in parentheses.
type ConnOptions struct {
	// Clock and Phase say when Paced messages are written. With no Clock, the connection's own message rate decides.
	Clock *pacing.Clock
	Phase pacing.Phase
	// MaxQueuedBytes limits the messages that wait for a frame (MaxFrameBytes).
	MaxQueuedBytes int
	// RetainedBytes is the capacity up to which each of the two frame buffers is reused (1 MiB).
	RetainedBytes int
}

// Conn batches messages into frames. Any goroutine may send; one goroutine reads. A failed write or a full queue
// closes the connection, which the reader sees as an error, so every message may be lost.
type Conn struct {
	socket     net.Conn
	reader     *bufio.Reader
	options    ConnOptions
	frameCount atomic.Uint64

	wake      wait.Signal
	timer     *time.Timer
	closed    chan struct{}
	closeOnce sync.Once
	writer    sync.WaitGroup

	// writeLock is held during a write, and acquired before queueMutex. It is not a sync.Mutex, because a wait for one
	// stops the clock of testing/synctest.
	writeLock       *semaphore.Weighted
	spare           []byte
	smallFrameCount int // Since the last larger frame.

	queueMutex sync.Mutex
	control    []byte   // A frame under construction: space for the header, then messages.
	bulk       [][]byte // Groups of whole messages.
	bulkBytes  int      // Total size of bulk.
	scheduled  Lane     // The most urgent lane for which the writer is due to run, or Bulk if there is none.
	pacer      pacing.Pacer
}

// NewConn starts a writer goroutine, which Close stops.
func NewConn(socket net.Conn, options ConnOptions) *Conn {
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, MaxFrameBytes)
	options.RetainedBytes = cmp.Or(options.RetainedBytes, 1<<20)
	conn := &Conn{
		options:   options,
		socket:    socket,
		reader:    bufio.NewReaderSize(socket, readBufferBytes),
		wake:      wait.NewSignal(),
		timer:     time.NewTimer(LazyDelay),
		closed:    make(chan struct{}),
		writeLock: semaphore.NewWeighted(1),
		control:   make([]byte, frameHeaderBytes),
		spare:     make([]byte, frameHeaderBytes),
		scheduled: Bulk,
		pacer:     pacing.Pacer{BusyPerSecond: busyMessagesPerSecond},
	}
	conn.writer.Go(conn.runWriter)
	return conn
}

// SetPhase sets the phase at which a busy connection with no Clock writes Paced messages.
func (c *Conn) SetPhase(phase time.Duration) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	c.pacer.Phase = phase
}

// Send copies whole encoded messages into the queue. It never blocks.
func (c *Conn) Send(lane Lane, messages []byte) { c.sendOnChannel(DirectChannel, lane, messages) }

func (c *Conn) sendOnChannel(channel ChannelID, lane Lane, messages []byte) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if !c.enqueueLocked(channel, lane, messages) {
		return
	}
	if lane == Paced {
		c.countPacedLocked(messages)
	}
	c.scheduleLocked(lane)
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
	c.enqueueLocked(DirectChannel, Immediate, messages)
	c.queueMutex.Unlock()
	c.writeFrameLocked()
}

func (c *Conn) countPacedLocked(messages []byte) {
	if c.options.Clock != nil {
		return
	}
	for range Messages(messages) {
		c.pacer.AddItems(1)
	}
}

// GetQueuedBytes returns the size of the messages that wait for a frame.
func (c *Conn) GetQueuedBytes() int {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	return len(c.control) - frameHeaderBytes + c.bulkBytes
}

func (c *Conn) enqueueLocked(channel ChannelID, lane Lane, messages []byte) bool {
	maxBytes := messageHeaderBytes + envelopeHeaderBytes + len(messages)
	appendMessages := func(dst []byte) []byte { return append(dst, messages...) }
	switch {
	case len(messages) == 0:
		return false
	case len(c.control)+maxBytes > MaxFrameBytes || len(c.control)+c.bulkBytes+maxBytes > c.options.MaxQueuedBytes:
		c.Abort()
		return false
	case lane != Bulk:
		c.control = AppendOnChannel(c.control, channel, lane, appendMessages)
		return true
	case len(c.bulk) == 0 || len(c.bulk[len(c.bulk)-1])+len(messages) > bulkBytesPerFrame:
		c.bulk = append(c.bulk, make([]byte, 0, maxBytes))
	}
	group := &c.bulk[len(c.bulk)-1]
	previousBytes := len(*group)
	*group = AppendOnChannel(*group, channel, lane, appendMessages)
	c.bulkBytes += len(*group) - previousBytes
	return true
}

func (c *Conn) scheduleLocked(lane Lane) {
	if lane == Bulk {
		lane = Immediate
	}
	if lane >= c.scheduled {
		return
	}
	c.scheduled = lane
	var delay time.Duration
	switch lane {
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
		c.writeFrameLocked()
		c.writeLock.Release(1)
	}
}

// writeFrameLocked writes the control queue and the first bulk group. The caller holds writeLock.
func (c *Conn) writeFrameLocked() {
	frame := c.takeFrame(c.spare[:frameHeaderBytes])
	c.retainBufferLocked(frame)
	if len(frame) == frameHeaderBytes {
		return
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	if _, err := c.socket.Write(frame); err != nil {
		c.Abort()
	}
}

// retainBufferLocked makes frame the spare buffer, unless it is larger than the connection now needs. The caller holds
// writeLock.
func (c *Conn) retainBufferLocked(frame []byte) {
	if c.smallFrameCount++; len(frame) > smallFrameBytes {
		c.smallFrameCount = 0
	}
	if c.spare = frame; cap(frame) > c.options.RetainedBytes || c.smallFrameCount > quietFrameCount && cap(frame) > 2*smallFrameBytes {
		c.spare = make([]byte, frameHeaderBytes)
	}
}

func (c *Conn) takeFrame(emptyFrame []byte) []byte {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	frame := c.control
	c.control = emptyFrame
	if c.scheduled > Immediate && c.scheduled < Bulk {
		c.timer.Stop()
	}
	c.scheduled = Bulk
	if len(c.bulk) > 0 && len(frame)+len(c.bulk[0]) <= MaxFrameBytes {
		frame = append(frame, c.bulk[0]...)
		c.bulkBytes -= len(c.bulk[0])
		c.bulk[0], c.bulk = nil, c.bulk[1:]
	}
	if len(c.bulk) > 0 {
		c.scheduleLocked(Bulk)
	}
	return frame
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
	c.frameCount.Add(1)
	return buffer[:length], nil
}

// CountFrames returns the number of frames read. A change shows that the peer is alive.
func (c *Conn) CountFrames() uint64 { return c.frameCount.Load() }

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
