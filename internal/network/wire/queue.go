package wire

import (
	"encoding/binary"
	"slices"

	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

// targetFrameBytes limits a frame, unless the messages of one send are larger. A backlog is thus neither copied as it grows,
// nor awaited in full by its reader.
const targetFrameBytes = 256 << 10

// frameQueue holds frames under construction. Each has space for its header, then whole messages.
type frameQueue struct {
	frames    []*bufferpool.Buffer
	byteCount int // Without the headers.
	// previousBytes is the size of the last frame that was taken. A new one starts with that capacity, so it is seldom copied to grow.
	previousBytes int
}

func (q *frameQueue) appendMessages(channel ChannelID, priority Priority, messages []byte) {
	maxBytes := messageHeaderBytes + envelopeHeaderBytes + len(messages)
	if len(q.frames) == 0 || len(q.frames[len(q.frames)-1].Bytes)+maxBytes > targetFrameBytes {
		frame := bufferpool.Get(max(frameHeaderBytes+maxBytes, q.previousBytes))
		frame.Bytes = frame.Bytes[:frameHeaderBytes]
		q.frames = append(q.frames, frame)
	}
	frame := q.frames[len(q.frames)-1]
	frame.Grow(maxBytes)
	q.byteCount -= len(frame.Bytes)
	frame.Bytes = AppendOnChannel(frame.Bytes, channel, priority, func(dst []byte) []byte { return append(dst, messages...) })
	q.byteCount += len(frame.Bytes)
}

// takeFrames moves the first count frames to dst, and completes their headers.
func (q *frameQueue) takeFrames(dst []*bufferpool.Buffer, count int) []*bufferpool.Buffer {
	for _, frame := range q.frames[:count] {
		q.byteCount -= len(frame.Bytes) - frameHeaderBytes
		q.previousBytes = min(len(frame.Bytes), targetFrameBytes)
		binary.LittleEndian.PutUint32(frame.Bytes, uint32(len(frame.Bytes)-frameHeaderBytes))
	}
	dst = append(dst, q.frames[:count]...)
	q.frames = slices.Delete(q.frames, 0, count)
	return dst
}
