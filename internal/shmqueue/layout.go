// Package shmqueue carries spans and breadcrumbs from a service process to its agent through shared memory, and
// triggers through a Unix socket. Client is the service's end and Server is the agent's.
//
// The agent creates one file per process. It passes the descriptor to the Go library, and the path to a plug-in. The file holds
// a header, a table of span sources, several subqueues and the lane. A subqueue is a byte ring with one writer (under a mutex of
// the service process) and one reader. The trace ID selects the subqueue, so the records of one trace keep their order.
// docs/formats/queue.md gives the byte layout.
//
// A process can be frozen or killed, or find its subqueue full, at any time. That must cost only the traces that it was serving,
// so the agent has to know them. The start of a visit is therefore in the file before the visit does anything, and the lane is a
// further ring that takes the starts for which a subqueue has no space. Every other record is then accounted for by an open visit.
//
// Invariants:
//   - tail <= head <= tail + capacity in each subqueue. Only the server writes tail.
//   - head advances only over whole records, so a crash publishes no partial record. In a named queue the server advances it.
//   - A pass fixes the extent of the lane last and reads it first, so a start precedes the other records of its visit.
//     It also reads later records of the lane between the chunks of a subqueue.
//   - The server advances tail before it delivers a span. A crash of the agent loses at most that span, which the counts of
//     its visit reveal. A repeated span could hide a dropped one in those counts. Any other record is delivered first.
//   - The server copies bytes out of the mapping before it validates them, and recovers from a memory fault.
//   - A record that does not fit waits in a bounded backlog in the client's heap. If no open visit accounts for it,
//     the client publishes its age, and it becomes a loss of unknown traces if it is dropped or its process exits.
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
	// Version 1 has no lane and no open visit table.
	formatVersion = 2
	fileMagic     = "RTRQ"

	geometryBytes    = 28
	headerBytes      = 8 << 10
	sourceTableBytes = 16 << 10
	subqueuesOffset  = headerBytes + sourceTableBytes

	maxSubqueueCount       = 32
	minQueueBytes          = 64 << 10
	maxQueueBytes          = 64 << 20
	minSubqueueBytes       = 32 << 10
	preferredSubqueueBytes = 128 << 10
	// namedSizeUnitBytes is the unit of the size that a plug-in asks for. That keeps the first worker of a prefork server from taking most of the budget.
	namedSizeUnitBytes = 8 << 20

	// laneIndex is the index of the lane's cursors.
	laneIndex = maxSubqueueCount
	// The lane has one part in laneDivisor of a queue. A start is a fortieth of a typical visit's records, so the lane lasts
	// five times as long as the subqueues.
	laneDivisor = 8
	// The open visit table has one part in visitTableDivisor of a queue, and holds at most 16,384 visits.
	visitTableDivisor   = 32
	maxVisitBucketCount = 2048
	maxHeapBucketCount  = 64 // The heap is a tenth of the buffer, and there may be 1,024 queues.

	hashMultiplier = 0x9e3779b97f4a7c15 // Fibonacci hashing.
)

// sharedHeader is the start of a queue file. Words with different writers are on different cache lines.
type sharedHeader struct {
	_ [64]byte // The geometry, which never changes.
	// wakeupArmed is set by the server when it drains, and cleared by the client when it sends a wake-up.
	wakeupArmed atomic.Uint32
	// backlogSubqueueCount counts the subqueues whose backlog has a record that no open visit accounts for.
	backlogSubqueueCount atomic.Int32
	// lossSinceUnixNano is the start of the possible loss that the server has not yet reported, or zero.
	lossSinceUnixNano atomic.Int64
	// backlogSinceUnixNano is at most the time of the backlog's oldest record. Clients of a31326f leave it zero, and mark
	// each backlog in lossSinceUnixNano.
	backlogSinceUnixNano atomic.Int64

	// A named queue has these words in place of the fields above. Only the server writes reportedLossCount.
	backlogSince, lossSince, lossCount, reportedLossCount word

	_         [8]byte
	subqueues [laneIndex + 1]subqueueCursors
}

// subqueueCursors counts the bytes written to and read from a subqueue since the file was created.
type subqueueCursors struct {
	head atomic.Uint64
	_    [56]byte
	tail atomic.Uint64
	// tailWord is at most tail, for the client of a named queue.
	tailWord word
	_        [48]byte
}

// geometry is the shape of a queue file.
type geometry struct {
	version         uint32
	subqueueCount   int
	subqueueBytes   int
	laneBytes       int
	visitTableBytes int
	isNamed         bool
}

// planGeometry divides at most sizeBytes as the client's hello asks.
func planGeometry(sizeBytes int64, request hello) geometry {
	if request.isNamed {
		sizeBytes = min(sizeBytes, int64(request.subqueueCount)*namedSizeUnitBytes)
		request.subqueueCount = 1
	}
	dataBytes := int(min(max(sizeBytes, minQueueBytes), maxQueueBytes)) - subqueuesOffset
	g := geometry{version: 1, subqueueCount: 1}
	if request.version >= minLaneVersion {
		g.version, g.isNamed = formatVersion, request.isNamed
		g.laneBytes = dataBytes / laneDivisor &^ 63
		g.visitTableBytes = min(dataBytes/visitTableDivisor/visitBucketBytes, maxVisitBucketCount) * visitBucketBytes
	}
	for 2*g.subqueueCount <= min(request.subqueueCount, maxSubqueueCount, dataBytes/preferredSubqueueBytes) {
		g.subqueueCount *= 2
	}
	g.subqueueBytes = (dataBytes - g.laneBytes - g.visitTableBytes) / g.subqueueCount &^ 63
	return g
}

func (g geometry) getLaneOffset() int { return subqueuesOffset + g.subqueueCount*g.subqueueBytes }

func (g geometry) getFileBytes() int { return g.getLaneOffset() + g.laneBytes + g.visitTableBytes }

func (g geometry) encode() []byte {
	encoded := []byte(fileMagic)
	for _, field := range []int{int(g.version), g.subqueueCount, g.subqueueBytes, g.laneBytes, g.visitTableBytes} {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(field))
	}
	if g.isNamed {
		encoded = append(encoded, 1)
	}
	return encoded
}

func (g geometry) isValid() bool {
	hasValidCount := g.subqueueCount >= 1 && g.subqueueCount <= maxSubqueueCount && g.subqueueCount&(g.subqueueCount-1) == 0
	isAligned := g.subqueueBytes%64 == 0 && g.laneBytes%64 == 0 && g.visitTableBytes%visitBucketBytes == 0
	return hasValidCount && isAligned && g.subqueueBytes >= minSubqueueBytes && g.getFileBytes() <= maxQueueBytes
}

func readGeometry(file *os.File) (geometry, error) {
	var encoded [geometryBytes]byte
	if _, err := file.ReadAt(encoded[:], 0); err != nil {
		return geometry{}, fmt.Errorf("read queue header: %w", err)
	}
	magic, version := string(encoded[:4]), binary.LittleEndian.Uint32(encoded[4:])
	if magic != fileMagic || version == 0 || version > formatVersion {
		return geometry{}, fmt.Errorf("queue has magic=%q version=%d, expected %q and 1 to %d", magic, version, fileMagic, formatVersion)
	}
	info, err := file.Stat()
	if err != nil {
		return geometry{}, err
	}
	readField := func(offset int) int { return int(binary.LittleEndian.Uint32(encoded[offset:])) }
	g := geometry{
		version: version, subqueueCount: readField(8), subqueueBytes: readField(12),
		laneBytes: readField(16), visitTableBytes: readField(20), isNamed: readField(24) != 0,
	}
	if !g.isValid() || int64(g.getFileBytes()) != info.Size() {
		return geometry{}, fmt.Errorf("queue of %d bytes has the invalid geometry %+v", info.Size(), g)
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

// getLane returns a ring with no capacity for a file of version 1.
func (m *mapping) getLane() ring {
	return ring{subqueueCursors: &m.header.subqueues[laneIndex], data: m.data[m.getLaneOffset():][:m.laneBytes]}
}

// getOpenVisits returns a new table in the heap for a file of version 1.
func (m *mapping) getOpenVisits() openVisitTable {
	if m.visitTableBytes == 0 {
		return make(openVisitTable, min(len(m.data)/visitTableDivisor/visitBucketBytes, maxHeapBucketCount))
	}
	return unsafe.Slice((*visitBucket)(unsafe.Pointer(&m.data[m.getLaneOffset()+m.laneBytes])), m.visitTableBytes/visitBucketBytes)
}

func (m *mapping) containsAddress(address uintptr) bool {
	return address-uintptr(unsafe.Pointer(m.header)) < uintptr(len(m.data))
}

func (m *mapping) close() {
	_ = unix.Munmap(m.data) // It fails only for a range that is not mapped.
	_ = m.file.Close()
}

// ring is a subqueue or the lane of a mapping.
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
