// Package shmqueue carries spans and breadcrumbs from a service process to its agent through shared memory, and
// triggers through a Unix socket. Client is the service's end and Server is the agent's.
//
// The agent creates one file per process and passes its descriptor over the socket. The file holds a header, a table
// of span sources and several subqueues. A subqueue is a byte ring with one writer (under a mutex of the service process) and
// one reader. The trace ID selects the subqueue, so the records of one trace keep their order.
// docs/formats/queue.md gives the byte layout.
//
// Invariants:
//   - tail <= head <= tail + capacity in each subqueue. Only the client writes head and only the server writes tail.
//   - The client advances head after it has copied a whole record, so a crash publishes no partial record.
//   - The server advances tail before it delivers a record. A crash of the agent loses at most that record, which the
//     counts of its visit reveal. Redelivery was rejected: a repeated span could hide a dropped one in those counts.
//   - The server copies bytes out of the mapping before it validates them, and recovers from a memory fault.
//   - A record that does not fit waits in a bounded backlog in the client's heap. The server cannot read it there, so
//     it reports the backlog's age. A backlog becomes a loss only if it overflows or its process exits.
package shmqueue

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	formatVersion = 1
	fileMagic     = "RTRQ"

	geometryBytes    = 16
	headerBytes      = 8 << 10
	sourceTableBytes = 16 << 10
	subqueuesOffset  = headerBytes + sourceTableBytes

	maxSubqueueCount       = 32
	minQueueBytes          = 64 << 10
	maxQueueBytes          = 64 << 20
	minSubqueueBytes       = minQueueBytes - subqueuesOffset
	preferredSubqueueBytes = 128 << 10
)

// sharedHeader is the start of a queue file. Words with different writers are on different cache lines.
type sharedHeader struct {
	_ [64]byte // The geometry, which never changes.
	// wakeupArmed is set by the server when it drains, and cleared by the client when it sends a wake-up.
	wakeupArmed atomic.Uint32
	// backlogSubqueueCount counts the subqueues with records in the client's backlog.
	backlogSubqueueCount atomic.Int32
	// lossSinceUnixNano is the start of the possible loss that the server has not yet reported, or zero.
	lossSinceUnixNano atomic.Int64
	// backlogSinceUnixNano is at most the time of the backlog's oldest record. Clients of a31326f leave it zero, and mark
	// each backlog in lossSinceUnixNano.
	backlogSinceUnixNano atomic.Int64
	_                    [40]byte
	subqueues            [maxSubqueueCount]subqueueCursors
}

// subqueueCursors counts the bytes written to and read from a subqueue since the file was created.
type subqueueCursors struct {
	head atomic.Uint64
	_    [56]byte
	tail atomic.Uint64
	_    [56]byte
}

// geometry is the shape of a queue file.
type geometry struct {
	subqueueCount int
	subqueueBytes int
}

// planGeometry divides at most sizeBytes into at most requestedSubqueueCount subqueues.
func planGeometry(sizeBytes int64, requestedSubqueueCount int) geometry {
	dataBytes := int(min(max(sizeBytes, minQueueBytes), maxQueueBytes)) - subqueuesOffset
	subqueueCount := 1
	for 2*subqueueCount <= min(requestedSubqueueCount, maxSubqueueCount, dataBytes/preferredSubqueueBytes) {
		subqueueCount *= 2
	}
	return geometry{subqueueCount: subqueueCount, subqueueBytes: dataBytes / subqueueCount &^ 63}
}

func (g geometry) getFileBytes() int { return subqueuesOffset + g.subqueueCount*g.subqueueBytes }

func (g geometry) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(fileMagic), formatVersion)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(g.subqueueCount))
	return binary.LittleEndian.AppendUint32(encoded, uint32(g.subqueueBytes))
}

func readGeometry(file *os.File) (geometry, error) {
	var encoded [geometryBytes]byte
	if _, err := file.ReadAt(encoded[:], 0); err != nil {
		return geometry{}, fmt.Errorf("read queue header: %w", err)
	}
	magic, version := string(encoded[:4]), binary.LittleEndian.Uint32(encoded[4:])
	if magic != fileMagic || version != formatVersion {
		return geometry{}, fmt.Errorf("queue has magic=%q version=%d, expected %q and %d", magic, version, fileMagic, formatVersion)
	}
	info, err := file.Stat()
	if err != nil {
		return geometry{}, err
	}
	g := geometry{int(binary.LittleEndian.Uint32(encoded[8:])), int(binary.LittleEndian.Uint32(encoded[12:]))}
	if g.subqueueCount < 1 || g.subqueueCount > maxSubqueueCount || g.subqueueCount&(g.subqueueCount-1) != 0 ||
		g.subqueueBytes < minSubqueueBytes || g.getFileBytes() > maxQueueBytes || int64(g.getFileBytes()) != info.Size() {
		return geometry{}, fmt.Errorf("queue of %d bytes has invalid subqueue_count=%d subqueue_bytes=%d", info.Size(), g.subqueueCount, g.subqueueBytes)
	}
	return g, nil
}

// mapping is a queue file in memory.
type mapping struct {
	geometry
	file   *os.File
	data   []byte
	header *sharedHeader
}

// mapQueue validates and maps file. On success the mapping owns the file.
func mapQueue(file *os.File) (*mapping, error) {
	g, err := readGeometry(file)
	if err != nil {
		return nil, err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, g.getFileBytes(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map queue of %d bytes: %w", g.getFileBytes(), err)
	}
	return &mapping{geometry: g, file: file, data: data, header: (*sharedHeader)(unsafe.Pointer(&data[0]))}, nil
}

func (m *mapping) getSourceTable() []byte { return m.data[headerBytes:subqueuesOffset] }

func (m *mapping) getRing(subqueueIndex int) ring {
	start := subqueuesOffset + subqueueIndex*m.subqueueBytes
	return ring{subqueueCursors: &m.header.subqueues[subqueueIndex], data: m.data[start : start+m.subqueueBytes]}
}

func (m *mapping) containsAddress(address uintptr) bool {
	return address-uintptr(unsafe.Pointer(m.header)) < uintptr(len(m.data))
}

func (m *mapping) close() {
	_ = unix.Munmap(m.data) // It fails only for a range that is not mapped.
	_ = m.file.Close()
}

// ring is one subqueue of a mapping.
type ring struct {
	*subqueueCursors
	data []byte
}

// copyIn writes source at offset, wrapping around, and returns the offset that follows it.
func (r *ring) copyIn(offset int, source []byte) int {
	if copied := copy(r.data[offset:], source); copied < len(source) {
		return copy(r.data, source[copied:])
	}
	return offset + len(source)
}

func (r *ring) copyOut(destination []byte, position uint64) {
	copied := copy(destination, r.data[position%uint64(len(r.data)):])
	copy(destination[copied:], r.data)
}
