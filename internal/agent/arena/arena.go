// Package arena stores immutable byte strings of any size in mapped memory, and in a spill file when that is full.
//
// Space is divided into 64-byte units. A string is a list of extents, each a run of units with a header:
//
//	extent = next Reference (4 bytes), content length (4), checksum of the content (4), content
//
// Any free unit can be used, so fragmentation never fails a write. The allocation bitmaps are derived: after a restart
// the owner calls Claim for each string that it still refers to, and all other units are free. An Arena is not safe
// for concurrent use.
package arena

import (
	"fmt"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/checksum"
	"github.com/dalmora-pay/retrace/internal/prefetch"
)

const (
	unitBytes         = 64
	extentHeaderBytes = int(unsafe.Sizeof(extentHeader{}))
	// MaxRegionBytes limits the memory and the spill file, so that a Reference has 32 bits.
	MaxRegionBytes = 64_000_000_000
	linkedBit      = 1 << 30
	spillBit       = 1 << 31
)

// Reference identifies a stored string: its first unit plus one, with spillBit if it is spilled and linkedBit if it has
// more than one extent. Zero means none.
type Reference uint32

// Priority says which space a write may use.
type Priority uint8

const (
	// MemoryOnly never uses the spill file.
	MemoryOnly Priority = iota
	// Normal prefers the spill file to the last eighth of the memory, which MemoryOnly writes depend on.
	Normal
	// Essential may also use the last 1/32 of the memory. It is for a write that replaces another string.
	Essential
)

type extentHeader struct {
	next         Reference
	contentBytes uint32
	checksum     uint32
}

// Arena is the allocator.
type Arena struct {
	memory region
	spill  spillFile
}

// New returns an empty arena over memory and file. The file has fileBytes of earlier content and may grow to
// maxSpillBytes. New maps the file, and the caller closes it.
func New(memory []byte, file *mapped.File, fileBytes, maxSpillBytes int) (*Arena, error) {
	a := &Arena{spill: spillFile{file: file, maxBytes: maxSpillBytes, residentWindows: map[int]struct{}{}}}
	a.memory.extend(memory)
	if err := file.Map(max(fileBytes, maxSpillBytes, 1)); err != nil {
		return nil, err
	}
	a.spill.extend(file.Data[:fileBytes])
	return a, nil
}

// Write stores a copy of data, which must not be empty. It returns zero if there is no space.
func (a *Arena) Write(data []byte, priority Priority) Reference {
	// In the worst case, each extent is one unit.
	unitCount, memoryUnitCount := len(data)/(unitBytes-extentHeaderBytes)+1, a.memory.getUnitCount()
	switch spare := a.memory.getFreeCount() - unitCount; {
	case spare >= memoryUnitCount/8:
		a.memory.prefetchAhead(len(data))
		return a.writeExtents(0, data)
	case priority != MemoryOnly && a.spill.reserveUnits(unitCount):
		return a.writeExtents(spillBit, data)
	case spare >= memoryUnitCount/32 || priority == Essential && spare >= 0:
		return a.writeExtents(0, data)
	}
	return 0
}

func (a *Arena) writeExtents(regionBit Reference, data []byte) Reference {
	first, contentBytes := a.allocateExtent(regionBit, len(data))
	for reference := first; reference != 0; {
		content := data[:contentBytes]
		header := extentHeader{contentBytes: uint32(contentBytes)}
		if data = data[contentBytes:]; len(data) > 0 {
			header.next, contentBytes = a.allocateExtent(regionBit, len(data))
		}
		header.checksum = header.computeChecksum(reference, content)
		extent := a.mapBytes(reference, extentHeaderBytes+len(content))
		*mapped.View[extentHeader](extent) = header
		copy(extent[extentHeaderBytes:], content)
		reference = header.next
	}
	return first
}

// allocateExtent allocates space for 1 to maxContentBytes bytes of content.
func (a *Arena) allocateExtent(regionBit Reference, maxContentBytes int) (reference Reference, contentBytes int) {
	unit, count := a.getRegion(regionBit).allocateRun(countUnits(maxContentBytes))
	reference, contentBytes = regionBit|Reference(unit+1), count*unitBytes-extentHeaderBytes
	if contentBytes < maxContentBytes {
		return reference | linkedBit, contentBytes
	}
	return reference, maxContentBytes
}

func countUnits(contentBytes int) int {
	return (extentHeaderBytes + contentBytes + unitBytes - 1) / unitBytes
}

func (h *extentHeader) computeChecksum(reference Reference, content []byte) uint32 {
	return checksum.Hash(uint32(reference)*31+uint32(h.next), content)
}

func (reference Reference) getUnit() int { return int(reference&^(spillBit|linkedBit)) - 1 }

func (a *Arena) getRegion(reference Reference) *region {
	if reference&spillBit != 0 {
		return &a.spill.region
	}
	return &a.memory
}

func (a *Arena) mapBytes(reference Reference, length int) []byte {
	offset := reference.getUnit() * unitBytes
	if reference&spillBit != 0 {
		a.spill.recordAccess(offset, length)
	}
	return a.getRegion(reference).data[offset : offset+length]
}

// readBytes returns the first length bytes of an extent. They are valid until the next read or write.
func (a *Arena) readBytes(reference Reference, length int) []byte {
	offset := reference.getUnit() * unitBytes
	if reference&spillBit != 0 {
		return a.spill.readBytes(offset, length)
	}
	return a.memory.data[offset : offset+length]
}

func (a *Arena) getHeader(reference Reference) extentHeader {
	return *mapped.View[extentHeader](a.readBytes(reference, extentHeaderBytes))
}

func (a *Arena) getContent(reference Reference, header extentHeader) []byte {
	return a.readBytes(reference, extentHeaderBytes+int(header.contentBytes))[extentHeaderBytes:]
}

// AppendContent appends a stored string to dst.
func (a *Arena) AppendContent(dst []byte, reference Reference) []byte {
	for reference != 0 {
		header := a.getHeader(reference)
		dst, reference = append(dst, a.getContent(reference, header)...), header.next
	}
	return dst
}

// GetPrefix returns the first 52 bytes or more of a stored string, or all of a shorter one. They are valid until the
// next call of any method.
func (a *Arena) GetPrefix(reference Reference) []byte {
	return a.getContent(reference, a.getHeader(reference))
}

// Prefetch loads the start of a string into the CPU cache, unless it is spilled.
func (a *Arena) Prefetch(reference Reference) {
	if reference != 0 && reference&spillBit == 0 {
		start := a.memory.data[reference.getUnit()*unitBytes:]
		prefetch.LoadSlice(start[:min(len(start), 4*unitBytes)])
	}
}

// Free releases a stored string of contentBytes. It ignores the zero Reference. It does not read the last extent, which
// would be a cache miss or a page fault.
func (a *Arena) Free(reference Reference, contentBytes int) {
	for reference&linkedBit != 0 {
		header := a.getHeader(reference)
		a.getRegion(reference).freeRun(reference.getUnit(), countUnits(int(header.contentBytes)))
		reference, contentBytes = header.next, contentBytes-int(header.contentBytes)
	}
	if reference != 0 {
		a.getRegion(reference).freeRun(reference.getUnit(), countUnits(contentBytes))
	}
}

// Claim verifies a string that an earlier process stored, and marks its units as used.
func (a *Arena) Claim(reference Reference) error {
	for reference != 0 {
		owner, unit := a.getRegion(reference), reference.getUnit()
		if unit < 0 || unit >= owner.getUnitCount() {
			return fmt.Errorf("extent %#x is outside the arena and the spill file", reference)
		}
		header := a.getHeader(reference)
		if (header.next != 0) != (reference&linkedBit != 0) || !owner.claimRun(unit, countUnits(int(header.contentBytes))) ||
			header.checksum != header.computeChecksum(reference, a.getContent(reference, header)) {
			return fmt.Errorf("extent %#x is corrupt", reference)
		}
		reference = header.next
	}
	return nil
}

// GetUsedBytes returns the space in use, in memory and spilled.
func (a *Arena) GetUsedBytes() int { return (a.memory.usedCount + a.spill.usedCount) * unitBytes }

// GetMemoryBytes returns the capacity without the spill file.
func (a *Arena) GetMemoryBytes() int { return len(a.memory.data) }

// GetCapacityBytes returns the total capacity. It is lower while the spill file cannot grow.
func (a *Arena) GetCapacityBytes() int {
	if a.spill.growthErr != nil {
		return len(a.memory.data) + len(a.spill.data)
	}
	return len(a.memory.data) + max(a.spill.maxBytes, len(a.spill.data))
}
