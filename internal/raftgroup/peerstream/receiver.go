package peerstream

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

const (
	acknowledgementInterval = 250 * time.Millisecond
	// receiveTimeout exceeds the sender's timeout at the highest scale.
	receiveTimeout = 20 * time.Second
)

// Receive passes each message on conn to handle until ctx ends or the stream fails. It closes conn.
func Receive(ctx context.Context, conn net.Conn, handle func(*raftpb.Message)) error {
	defer abortConnection(conn)
	defer context.AfterFunc(ctx, func() { abortConnection(conn) })()
	return readFrames(bufio.NewReaderSize(&acknowledgingReader{conn: conn}, bufferBytes), handle)
}

func readFrames(reader io.Reader, handle func(*raftpb.Message)) error {
	var frame []byte
	for {
		frame = append(codec.ResetScratch(frame), make([]byte, lengthBytes)...)
		if _, err := io.ReadFull(reader, frame); err != nil {
			return err
		}
		length := int(binary.LittleEndian.Uint32(frame))
		if length == 0 {
			continue
		}
		if length > maxFrameBytes {
			return fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, maxFrameBytes)
		}
		frame = slices.Grow(frame[:0], length)[:length]
		if _, err := io.ReadFull(reader, frame); err != nil {
			return err
		}
		message := &raftpb.Message{}
		if err := proto.Unmarshal(frame, message); err != nil {
			return fmt.Errorf("decode frame of %d bytes: %w", length, err)
		}
		handle(message)
	}
}

// acknowledgingReader tells the sender that bytes are arriving, even in the middle of a large frame on a slow link.
type acknowledgingReader struct {
	conn           net.Conn
	acknowledgedAt time.Time
}

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	if now := time.Now(); now.Sub(r.acknowledgedAt) >= acknowledgementInterval {
		r.acknowledgedAt = now
		if err := r.conn.SetDeadline(now.Add(receiveTimeout)); err != nil {
			return 0, err
		}
		if _, err := r.conn.Write([]byte{0}); err != nil {
			return 0, err
		}
	}
	return r.conn.Read(buffer)
}
