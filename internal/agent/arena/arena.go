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
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	unitBytes         = 64
	extentHeaderBytes = int(unsafe.Sizeof(extentHeader{}))
	// MaxRegionBytes limits the memory and the spill file, so that a Reference has 32 bits.
	MaxRegionBytes = 64_000_000_000
	linkedBit      = 1 << 30
	spillBit       = 1 << 31
	// maxExtentBytes exceeds the size of any block or state record. It bounds the memory that a corrupt length allocates.
	maxExtentBytes = 32 << 20
)

// ErrSpillDamaged says that the spill file has lost a part of a string.
var ErrSpillDamaged = errors.New("the spill file is unreadable or corrupt")

// Reference identifies a stored string: its first unit plus one, with spillBit if it is spilled and linkedBit if it has
// more than one extent. Zero means none.
type Reference uint32

// Priority says which space a write may use.
type Priority uint8

const (
	// MemoryOnly never uses the spill file.
	MemoryOnly Priority = iota
	// Cold prefers the spill file to all but an eighth of the memory. It is for a string that will not be read soon.
	Cold
	// Bulk prefers the spill file to the last quarter of the memory. It is for a string that PrepareRead precedes.
	Bulk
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
	memory  region
	spill   spillFile
	scratch []byte
}

// New returns an empty arena over memory and file, which may grow to maxSpillBytes. logMemory buffers the writes to
// file. It must be mapped like memory, and zeroed unless Recover follows.
func New(memory, logMemory []byte, file File, maxSpillBytes int) *Arena {
	a := &Arena{memory: region{data: memory}, spill: spillFile{writeLog: newWriteLog(logMemory), file: file, maxBytes: maxSpillBytes}}
	a.memory.addUnits(len(memory) / unitBytes)
	return a
}

// Recover precedes the calls of Claim. The spill file has fileBytes. If it lacks the last write, it is an older copy, whose
// extents have valid checksums but belong to other strings. Recover then truncates it.
func (a *Arena) Recover(fileBytes int) error {
	s := &a.spill
	unitCount := min(max(s.recoverIndexes(), fileBytes/unitBytes), MaxRegionBytes/unitBytes)
	s.addUnits((unitCount + spillGrowthUnits - 1) / spillGrowthUnits * spillGrowthUnits)
	if !s.hasLastWrite() {
		if err := s.file.Truncate(0); err != nil {
			return fmt.Errorf("truncate outdated spill file: %w", err)
		}
	}
	if *s.getClosedBatch().unitCount > 0 {
		s.writeClosedBatch()
	}
	return nil
}

// getReserveCount returns the number of free units of memory below which a write prefers the spill file.
func (a *Arena) getReserveCount(priority Priority) int {
	switch priority {
	case Cold:
		return a.memory.getUnitCount() * 7 / 8
	case Bulk:
		return a.memory.getUnitCount() / 4
	default:
		return a.memory.getUnitCount() / 8
	}
}

// PrefersSpill reports whether a write with this priority would now use the spill file, if the disk keeps up.
func (a *Arena) PrefersSpill(priority Priority) bool {
	return a.memory.getFreeCount() < a.getReserveCount(priority) && a.spill.hasCapacity(1)
}

// Write stores a copy of data, which must not be empty. It returns zero if there is no space. It waits for the disk only
// if neither the memory nor the write log can take data.
func (a *Arena) Write(data []byte, priority Priority) Reference {
	unitCount := len(data)/(unitBytes-extentHeaderBytes) + 1 // In the worst case, each extent is one unit.
	spare := a.memory.getFreeCount() - unitCount
	fitsMemory := spare >= a.memory.getUnitCount()/32 || priority == Essential && spare >= 0
	switch {
	case spare < a.getReserveCount(priority) && priority != MemoryOnly && a.spill.hasCapacity(unitCount) &&
		(!fitsMemory || a.spill.getWritableCount() >= unitCount):
		return a.writeExtents(spillBit, data)
	case fitsMemory:
		a.memory.prefetchAhead(len(data))
		return a.writeExtents(0, data)
	}
	return 0
}

// writeExtents writes the end of data first, so that each extent is final before the next is allocated.
func (a *Arena) writeExtents(regionBit Reference, data []byte) (next Reference) {
	for end := len(data); end > 0; {
		unit, extent := a.allocateExtent(regionBit, countUnits(end))
		if extent == nil {
			a.Free(next, len(data)-end)
			return 0
		}
		reference, content := regionBit|Reference(unit+1), data[max(end-len(extent)+extentHeaderBytes, 0):end]
		if next != 0 {
			reference |= linkedBit
		}
		header := extentHeader{next: next, contentBytes: uint32(len(content))}
		header.checksum = header.computeChecksum(reference, content)
		*mapped.View[extentHeader](extent) = header
		next, end = reference, end-copy(extent[extentHeaderBytes:], content)
	}
	return next
}

// allocateExtent allocates 1 to maxCount units, and returns the memory to fill, or nil.
func (a *Arena) allocateExtent(regionBit Reference, maxCount int) (unit int, extent []byte) {
	if regionBit != 0 {
		return a.spill.allocateExtent(maxCount)
	}
	unit, count := a.memory.allocateRun(maxCount)
	return unit, a.memory.data[unit*unitBytes:][:count*unitBytes]
}

func countUnits(contentBytes int) int {
	return (extentHeaderBytes + contentBytes + unitBytes - 1) / unitBytes
}

func (h *extentHeader) computeChecksum(reference Reference, content []byte) uint32 {
	return checksum.Hash(uint32(reference)*31+uint32(h.next), content)
}

// IsSpilled reports whether the string is in the spill file.
func (reference Reference) IsSpilled() bool { return reference&spillBit != 0 }

func (reference Reference) getUnit() int { return int(reference&^(spillBit|linkedBit)) - 1 }

func (a *Arena) getRegion(reference Reference) *region {
	if reference&spillBit != 0 {
		return &a.spill.region
	}
	return &a.memory
}

// readHead returns the header of an extent, and the bytes after it that need no further read of the file. They are valid
// until the next read or write. The header is zero if reference is out of range.
func (a *Arena) readHead(reference Reference) (extentHeader, []byte) {
	var head []byte
	if unit := reference.getUnit(); unit < 0 || unit >= a.getRegion(reference).getUnitCount() {
		return extentHeader{}, nil
	} else if reference&spillBit != 0 {
		head = a.spill.readHead(reference.getUnit())
	} else {
		head = a.memory.data[reference.getUnit()*unitBytes:]
	}
	return *mapped.View[extentHeader](head), head[extentHeaderBytes:]
}

// appendExtent appends the content of one extent. It verifies an extent in memory only with verifiesMemory.
func (a *Arena) appendExtent(dst []byte, reference Reference, verifiesMemory bool) ([]byte, extentHeader, error) {
	header, head := a.readHead(reference)
	extended, size, isSpilled := dst, int(header.contentBytes), reference&spillBit != 0
	if size <= len(head) {
		extended = append(dst, head[:size]...)
	} else if isSpilled && size <= maxExtentBytes {
		extended = slices.Grow(dst, size)[:len(dst)+size]
		a.spill.readFile(extended[len(dst):], reference.getUnit()*unitBytes+extentHeaderBytes)
	}
	switch content := extended[len(dst):]; {
	case len(content) > 0 && (!isSpilled && !verifiesMemory || header.checksum == header.computeChecksum(reference, content)):
		return extended, header, nil
	case isSpilled:
		return dst, header, fmt.Errorf("read extent %#x: %w", reference, ErrSpillDamaged)
	}
	return dst, header, fmt.Errorf("extent %#x of the arena is corrupt", reference)
}

// verifyExtent returns the header of an extent that has a correct checksum.
func (a *Arena) verifyExtent(reference Reference) (extentHeader, error) {
	content, header, err := a.appendExtent(a.scratch, reference, true)
	a.scratch = codec.ResetScratch(content)
	return header, err
}

// AppendContent appends a stored string to dst. With ErrSpillDamaged it appends nothing.
func (a *Arena) AppendContent(dst []byte, reference Reference) ([]byte, error) {
	return a.appendString(dst, reference, false)
}

// AppendVerifiedContent is AppendContent for a reference that may be wrong. It also verifies the extents in memory.
func (a *Arena) AppendVerifiedContent(dst []byte, reference Reference) ([]byte, error) {
	return a.appendString(dst, reference, true)
}

func (a *Arena) appendString(dst []byte, reference Reference, verifiesMemory bool) ([]byte, error) {
	for start := len(dst); reference != 0; {
		extended, header, err := a.appendExtent(dst, reference, verifiesMemory)
		if err != nil {
			return dst[:start], err
		}
		dst, reference = extended, header.next
	}
	return dst, nil
}

// Prefetch loads the start of a string into the CPU cache, unless it is spilled.
func (a *Arena) Prefetch(reference Reference) {
	if reference != 0 && reference&spillBit == 0 {
		start := a.memory.data[reference.getUnit()*unitBytes:]
		prefetch.LoadSlice(start[:min(len(start), 4*unitBytes)])
	}
}

// Free releases a stored string of contentBytes. It ignores the zero Reference. It does not read the last extent, which
// would be a cache miss or a page fault. The units from a damaged extent on stay in use until FreeAll.
func (a *Arena) Free(reference Reference, contentBytes int) {
	for reference&linkedBit != 0 {
		header, _ := a.readHead(reference)
		if reference&spillBit != 0 {
			if _, err := a.verifyExtent(reference); err != nil {
				return
			}
		}
		a.getRegion(reference).freeRun(reference.getUnit(), countUnits(int(header.contentBytes)))
		reference, contentBytes = header.next, contentBytes-int(header.contentBytes)
	}
	if reference != 0 {
		a.getRegion(reference).freeRun(reference.getUnit(), countUnits(contentBytes))
	}
}

// FreeAll frees the units of damaged strings. The owner must refer to no string.
func (a *Arena) FreeAll() {
	for _, freed := range []*region{&a.memory, &a.spill.region} {
		if freed.usedCount > 0 {
			freed.freeRun(0, freed.getUnitCount())
			freed.usedCount = 0
		}
	}
}

// Claim verifies a string that an earlier process stored, and marks its units as used.
func (a *Arena) Claim(reference Reference) error {
	for reference != 0 {
		header, err := a.verifyExtent(reference)
		if err != nil {
			return err
		}
		if !a.getRegion(reference).claimRun(reference.getUnit(), countUnits(int(header.contentBytes))) {
			return fmt.Errorf("extent %#x overlaps another string", reference)
		}
		reference = header.next
	}
	return nil
}

// ClaimUnread is Claim without the verification, for a spilled string of one extent. A read still verifies it.
func (a *Arena) ClaimUnread(reference Reference, contentBytes int) error {
	if !reference.IsSpilled() || reference&linkedBit != 0 {
		return a.Claim(reference)
	}
	if reference.getUnit() < 0 || reference.getUnit()+countUnits(contentBytes) > a.spill.getUnitCount() {
		return fmt.Errorf("claim extent %#x: %w", reference, ErrSpillDamaged)
	}
	if !a.spill.claimRun(reference.getUnit(), countUnits(contentBytes)) {
		return fmt.Errorf("extent %#x overlaps another string", reference)
	}
	return nil
}

// GetUsedBytes returns the space in use, in memory and spilled.
func (a *Arena) GetUsedBytes() int { return (a.memory.usedCount + a.spill.usedCount) * unitBytes }

// GetMemoryBytes returns the capacity without the spill file.
func (a *Arena) GetMemoryBytes() int { return a.memory.getUnitCount() * unitBytes }

// GetUsedMemoryBytes returns the space in use without the spill file.
func (a *Arena) GetUsedMemoryBytes() int { return a.memory.usedCount * unitBytes }

// DiskState says whether the spill file takes writes.
type DiskState uint8

// The values of DiskState.
const (
	DiskWorking DiskState = iota
	DiskStalled           // An operation has been running for longer than slowOperationDuration.
	DiskFailed            // The last write has failed.
)

// GetDiskState returns the state of the spill file.
func (a *Arena) GetDiskState() DiskState {
	switch s := &a.spill; {
	case !s.finishOperation(0) && time.Since(s.startedAt) > slowOperationDuration:
		return DiskStalled
	case s.writeErr != nil:
		return DiskFailed
	default:
		return DiskWorking
	}
}

// GetCapacityBytes returns the total capacity. While the disk fails or is slow, only the used part of the spill file counts.
func (a *Arena) GetCapacityBytes() int {
	s := &a.spill
	if a.GetDiskState() != DiskWorking {
		return a.GetMemoryBytes() + s.usedCount*unitBytes
	}
	return a.GetMemoryBytes() + max(s.maxBytes, s.getUnitCount()*unitBytes)
}
