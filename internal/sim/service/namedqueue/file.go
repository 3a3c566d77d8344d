package namedqueue

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The layout of a queue file.
const (
	subqueueSizeOffset      = 12
	laneSizeOffset          = 16
	backlogSinceOffset      = 88
	lossSinceOffset         = 96
	lossCountOffset         = 104
	reportedLossCountOffset = 112
	subqueueTailOffset      = 200
	laneTailOffset          = 4296
	sourceTableOffset       = 8192
	subqueueOffset          = 24576

	frameMarker      = 0x07000008
	frameHeaderBytes = 12
	wordMultiplier   = 0x9e3779b1
)

// queueFile is a mapped queue with one subqueue.
type queueFile struct {
	id             uint64
	alive          *os.File
	data           []byte
	subqueue, lane ring
	lossCount      uint32
	lossSince      time.Time
}

// ring is the writer's end of a subqueue or the lane.
type ring struct {
	file       *queueFile
	data       []byte
	tailOffset int
	position   uint32 // The bytes written, modulo 2^32.
	offset     int
	knownTail  uint32
}

// openQueueFile opens the FIFO first, because the agent deletes a queue that nothing holds.
func openQueueFile(id uint64, path string, sourceTable []byte) (*queueFile, error) {
	alive, err := os.OpenFile(path+".alive", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	data, err := mapFile(path)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map queue %x: %w", id, err), alive.Close())
	}
	f := &queueFile{id: id, alive: alive, data: data}
	subqueueBytes, laneBytes := binary.LittleEndian.Uint32(data[subqueueSizeOffset:]), binary.LittleEndian.Uint32(data[laneSizeOffset:])
	f.subqueue = ring{file: f, data: data[subqueueOffset:][:subqueueBytes], tailOffset: subqueueTailOffset}
	f.lane = ring{file: f, data: data[subqueueOffset+subqueueBytes:][:laneBytes], tailOffset: laneTailOffset}
	copy(data[sourceTableOffset:subqueueOffset], sourceTable)
	return f, nil
}

func mapFile(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (f *queueFile) close() {
	_ = unix.Munmap(f.data) // It fails only for a range that is not mapped.
	_ = f.alive.Close()
}

func (f *queueFile) getWordBits(offset int) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&f.data[offset]))
}

func (f *queueFile) writeWord(offset int, value uint32) {
	f.getWordBits(offset).Store(uint64(value) | uint64(value*wordMultiplier)<<32)
}

// readWord needs no check, because the agent writes a word with one store.
func (f *queueFile) readWord(offset int) uint32 { return uint32(f.getWordBits(offset).Load()) }

// writeTime writes 0 for the zero time.
func (f *queueFile) writeTime(offset int, instant time.Time) {
	if instant.IsZero() {
		f.writeWord(offset, 0)
	} else {
		f.writeWord(offset, max(1, uint32(instant.UnixMilli())))
	}
}

// reportLoss says that records of any trace may be missing since then.
func (f *queueFile) reportLoss(since time.Time) {
	if f.readWord(reportedLossCountOffset) == f.lossCount || since.Before(f.lossSince) {
		f.lossSince = since
		f.writeTime(lossSinceOffset, since)
	}
	f.lossCount++
	f.writeWord(lossCountOffset, f.lossCount)
}

// writeFrame publishes one record, and reports whether the ring had space for it.
func (r *ring) writeFrame(record []byte) bool {
	end := r.position + uint32(frameHeaderBytes+len(record))
	if end-r.knownTail > uint32(len(r.data)) {
		r.knownTail = r.file.readWord(r.tailOffset)
		if end-r.knownTail > uint32(len(r.data)) {
			return false
		}
	}
	var header [frameHeaderBytes]byte
	binary.LittleEndian.PutUint32(header[:], frameMarker)
	binary.LittleEndian.PutUint32(header[4:], uint32(len(record)))
	binary.LittleEndian.PutUint32(header[8:], crc32.ChecksumIEEE(record)^uint32(r.file.id)^r.position)
	r.copyIn(header[:])
	r.copyIn(record)
	r.position = end
	return true
}

func (r *ring) copyIn(source []byte) {
	copied := copy(r.data[r.offset:], source)
	r.offset += copied
	if copied < len(source) {
		r.offset = copy(r.data, source[copied:])
	}
}
