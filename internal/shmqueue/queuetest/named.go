package queuetest

import (
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Offsets and record kinds of docs/formats/queue.md.
const (
	BacklogSinceOffset      = 88
	LossSinceOffset         = 96
	LossCountOffset         = 104
	ReportedLossCountOffset = 112
	LaneIndex               = 32

	KindSpan    = 1
	KindLine    = 6
	KindDropped = 9
)

// NamedClient writes a named queue with pwrite alone, as a plug-in does. It follows docs/formats/queue.md and shares no code
// with package shmqueue. It has one subqueue, and the scope at offset 0 is the empty resource.
type NamedClient struct {
	QueueID     uint64
	Path        string
	Propagation map[string]string
	Conn        net.Conn
	File, FIFO  *os.File

	t          testing.TB
	socketPath string
	positions  [LaneIndex + 1]uint32
}

// ConnectNamed returns a client that has its queue.
func ConnectNamed(t testing.TB, socketPath string) *NamedClient {
	c := &NamedClient{t: t, socketPath: socketPath}
	t.Cleanup(c.Close)
	c.Reconnect()
	return c
}

// Reconnect performs the handshake, and opens the queue unless it is the current one.
func (c *NamedClient) Reconnect() {
	var err error
	c.Conn, err = net.Dial("unix", c.socketPath)
	require.NoError(c.t, err)
	_, err = c.Conn.Write(append(binary.LittleEndian.AppendUint64([]byte{5}, c.QueueID), 0x41, 1, 's'))
	require.NoError(c.t, err)
	reply := c.ReadBytes(19)
	c.Path = string(c.ReadBytes(int(binary.LittleEndian.Uint16(reply[17:]))))
	document := c.ReadBytes(int(binary.LittleEndian.Uint64(c.ReadBytes(9))))
	require.NoError(c.t, json.Unmarshal(document, &c.Propagation))
	if binary.LittleEndian.Uint64(reply[1:]) == c.QueueID {
		return
	}
	c.QueueID, c.positions = binary.LittleEndian.Uint64(reply[1:]), [LaneIndex + 1]uint32{}
	path := c.Path
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(c.socketPath), path)
	}
	c.FIFO, err = os.OpenFile(path+".alive", os.O_RDWR, 0)
	require.NoError(c.t, err)
	c.File, err = os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(c.t, err)
}

// ReadBytes reads from the socket.
func (c *NamedClient) ReadBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, err := io.ReadFull(c.Conn, data)
	require.NoError(c.t, err)
	return data
}

// Close releases what the kernel releases when a process is killed.
func (c *NamedClient) Close() {
	if c.Conn != nil {
		_ = c.Conn.Close()
	}
	_, _ = c.File.Close(), c.FIFO.Close()
}

// ReadUint32 reads a header field, or the value of a word.
func (c *NamedClient) ReadUint32(offset int) uint32 {
	var data [4]byte
	_, err := c.File.ReadAt(data[:], int64(offset))
	require.NoError(c.t, err)
	return binary.LittleEndian.Uint32(data[:])
}

// WriteWord writes a value and its check.
func (c *NamedClient) WriteWord(offset int, value uint32) {
	_, err := c.File.WriteAt(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, value), value*0x9e3779b1), int64(offset))
	require.NoError(c.t, err)
}

// EncodeRecord prefixes payload with the record's header.
func EncodeRecord(kind uint32, payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, kind<<24|uint32(len(payload))), payload...)
}

// EncodeFrame returns the frame for the next position of ring 0 or LaneIndex.
func (c *NamedClient) EncodeFrame(ringIndex int, records ...[]byte) []byte {
	content := slices.Concat(records...)
	frame := binary.LittleEndian.AppendUint32(nil, 0x07000008)
	frame = binary.LittleEndian.AppendUint32(frame, uint32(len(content)))
	frame = binary.LittleEndian.AppendUint32(frame, crc32.ChecksumIEEE(content)^uint32(c.QueueID)^c.positions[ringIndex])
	return append(frame, content...)
}

// WriteFrame publishes records, and reports whether the ring had space for them.
func (c *NamedClient) WriteFrame(ringIndex int, records ...[]byte) bool {
	frame := c.EncodeFrame(ringIndex, records...)
	if !c.WriteBytes(ringIndex, frame) {
		return false
	}
	c.positions[ringIndex] += uint32(len(frame))
	return true
}

// WriteBytes writes data at the ring's next position, which it does not advance.
func (c *NamedClient) WriteBytes(ringIndex int, data []byte) bool {
	start, capacity := uint32(24576), c.ReadUint32(12)
	if ringIndex == LaneIndex {
		start, capacity = start+capacity, c.ReadUint32(16)
	}
	position := c.positions[ringIndex]
	if position+uint32(len(data))-c.ReadUint32(200+128*ringIndex) > capacity {
		return false
	}
	firstBytes := min(len(data), int(capacity-position%capacity))
	_, err := c.File.WriteAt(data[:firstBytes], int64(start+position%capacity))
	require.NoError(c.t, err)
	_, err = c.File.WriteAt(data[firstBytes:], int64(start))
	require.NoError(c.t, err)
	return true
}
