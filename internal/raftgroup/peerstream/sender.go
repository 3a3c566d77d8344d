// Package peerstream carries Raft messages between nodes over one-directional streams. Delivery is best effort:
// Raft tolerates loss and reordering, so a message is dropped when its stream is down or its queue is full.
//
// A frame is a 4-byte little-endian length and a raftpb.Message. Length 0 is a keepalive, which the receiver answers
// with one byte; it also sends that byte while it is reading other frames. A sender that gets no such byte redials,
// because after a silent partition TCP's retransmission backoff would stall the old connection for as long again.
package peerstream

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	lengthBytes       = 4
	maxFrameBytes     = 32 << 20
	bufferBytes       = 64 << 10
	queueLength       = 4096
	keepaliveInterval = 300 * time.Millisecond
	livenessTimeout   = 1500 * time.Millisecond
	maxMessageAge     = time.Second // The messages that waited for a longer dial are dropped.
	redialInterval    = 50 * time.Millisecond
	idleTimeout       = time.Minute
)

// DialFunc opens a stream to the Receive call of the node at address. It has its own timeout.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Sender keeps two streams to each peer, so that heartbeats and votes never wait behind entries.
type Sender struct {
	dial         DialFunc
	logger       *slog.Logger
	ctx          context.Context
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	timeoutScale atomic.Int64

	mutex   sync.Mutex
	streams map[streamKey]*stream
}

type streamKey struct {
	address    string
	forEntries bool
}

type stream struct {
	queue       chan *raftpb.Message
	cancel      context.CancelFunc
	isConnected atomic.Bool
	used        bool // Guarded by Sender.mutex.
}

// NewSender returns a Sender that dials on demand.
func NewSender(dial DialFunc, logger *slog.Logger) *Sender {
	s := &Sender{dial: dial, logger: logger, streams: map[streamKey]*stream{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.timeoutScale.Store(1)
	s.goroutines.Go(s.closeIdleStreams)
	return s
}

// SetTimeoutScale multiplies the time without an acknowledgement after which a stream is redialed.
func (s *Sender) SetTimeoutScale(scale int) { s.timeoutScale.Store(int64(scale)) }

// Send queues message, which must not change afterwards. It never blocks.
func (s *Sender) Send(address string, message *raftpb.Message) {
	select {
	case s.getStream(streamKey{address, message.GetType() == raftpb.MsgApp}).queue <- message:
	default:
	}
}

// Connect opens the streams to address, or keeps them open, so that an election does not wait for a dial.
func (s *Sender) Connect(address string) {
	s.getStream(streamKey{address, false})
	s.getStream(streamKey{address, true})
}

// IsConnected reports whether the node at address acknowledges the stream that carries heartbeats and votes.
func (s *Sender) IsConnected(address string) bool {
	return s.getStream(streamKey{address, false}).isConnected.Load()
}

// Close closes all streams. No other call may be in progress or follow.
func (s *Sender) Close() {
	s.cancel()
	s.goroutines.Wait()
}

func (s *Sender) getStream(key streamKey) *stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.streams[key]; existing != nil {
		existing.used = true
		return existing
	}
	ctx, cancel := context.WithCancel(s.ctx)
	created := &stream{queue: make(chan *raftpb.Message, queueLength), cancel: cancel, used: true}
	s.streams[key] = created
	s.goroutines.Go(func() { s.runStream(ctx, key.address, created) })
	return created
}

func (s *Sender) closeIdleStreams() {
	for wait.Sleep(s.ctx, idleTimeout) {
		s.mutex.Lock()
		for key, stream := range s.streams {
			if !stream.used {
				stream.cancel()
				delete(s.streams, key)
			}
			stream.used = false
		}
		s.mutex.Unlock()
	}
}

func (s *Sender) runStream(ctx context.Context, address string, running *stream) {
	queue := running.queue
	for {
		startedAt := time.Now()
		conn, err := s.dialHedged(ctx, address)
		if err == nil {
			if time.Since(startedAt) > maxMessageAge {
				discardMessages(queue)
			}
			running.isConnected.Store(true)
			if err := s.serveConnection(ctx, conn, queue); ctx.Err() == nil {
				s.logger.Info("raft stream closed", "peer", address, "error", err)
			}
		}
		running.isConnected.Store(false)
		discardMessages(queue)
		if !wait.Sleep(ctx, redialInterval) {
			return
		}
	}
}

// dialHedged has no short timeout. With one, nodes that are short of CPU abandon every TLS handshake and never connect.
func (s *Sender) dialHedged(ctx context.Context, address string) (net.Conn, error) {
	dial := wire.Dialer(func(ctx context.Context, address, _ string) (net.Conn, error) { return s.dial(ctx, address) })
	return dial.DialHedged(ctx, address, "")
}

func discardMessages(queue <-chan *raftpb.Message) {
	for len(queue) > 0 {
		<-queue
	}
}

// serveConnection writes messages until ctx ends, a write fails or the receiver stops acknowledging.
func (s *Sender) serveConnection(ctx context.Context, conn net.Conn, queue <-chan *raftpb.Message) error {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { abortConnection(conn) })
	var reader sync.WaitGroup
	reader.Go(func() { cancel(s.readAcknowledgements(conn)) })
	cancel(writeFrames(ctx, conn, queue))
	reader.Wait()
	return context.Cause(ctx)
}

// abortConnection closes conn below TLS, whose close alert would block on a full socket buffer.
func abortConnection(conn net.Conn) {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		abortConnection(wrapper.NetConn())
	}
	conn.Close()
}

func (s *Sender) readAcknowledgements(conn net.Conn) error {
	buffer := make([]byte, 16)
	for timeoutCount := int64(0); ; {
		if err := conn.SetReadDeadline(time.Now().Add(livenessTimeout)); err != nil {
			return err
		}
		switch _, err := conn.Read(buffer); {
		case err == nil:
			timeoutCount = 0
		case errors.Is(err, os.ErrDeadlineExceeded) && timeoutCount+1 < s.timeoutScale.Load():
			timeoutCount++
		default:
			return err
		}
	}
}

func writeFrames(ctx context.Context, conn io.Writer, queue <-chan *raftpb.Message) (err error) {
	writer := bufio.NewWriterSize(conn, bufferBytes)
	keepalive := time.NewTimer(wait.GetAlignedDelay(keepaliveInterval))
	defer keepalive.Stop()
	var frame []byte
	for err == nil {
		frame = append(codec.ResetScratch(frame), make([]byte, lengthBytes)...)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-keepalive.C:
			keepalive.Reset(wait.GetAlignedDelay(keepaliveInterval))
		case message := <-queue:
			if frame, err = (proto.MarshalOptions{}).MarshalAppend(frame, message); err != nil {
				return err
			}
		}
		binary.LittleEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
		if _, err = writer.Write(frame); err == nil && len(queue) == 0 {
			err = writer.Flush()
		}
	}
	return err
}
