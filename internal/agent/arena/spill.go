package arena

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
)

const (
	spillGrowthBytes = 256 << 10
	// Linux maps up to 64 KiB around a faulting address, so residency is tracked in windows of that size.
	windowBytes = 64 << 10
	// Releasing the windows costs time in proportion to the file, so a larger file keeps more of them.
	minResidentWindowCount     = 16
	maxResidentWindowCount     = 128
	fileBytesPerResidentWindow = 1 << 20
	// A read outside the resident windows copies at least minCopyBytes, which covers a typical extent with its header.
	// One above maxCopyBytes uses the mapping.
	minCopyBytes = 512
	maxCopyBytes = 16 << 10
)

// spillFile is a region in a file on disk. The file is never synced: the page cache outlives a crash of the agent,
// and a power loss also destroys the memory that refers to the file.
type spillFile struct {
	region
	file            *mapped.File
	maxBytes        int
	growthErr       error // Of the last attempt to grow the file.
	residentWindows map[int]struct{}
	zeros           []byte
	copied          []byte // The file's bytes from copiedOffset on, unless it is empty.
	copiedOffset    int
}

// reserveUnits reports whether unitCount units are free. It first grows the file until a quarter is free besides,
// which keeps runs long and searches short.
func (s *spillFile) reserveUnits(unitCount int) bool {
	for s.getFreeCount() < unitCount+s.getUnitCount()/4 && len(s.data)+spillGrowthBytes <= s.maxBytes && s.growthErr == nil {
		s.growFile()
	}
	return s.getFreeCount() >= unitCount
}

// growFile writes zeros, so that a full disk is an error here and not a SIGBUS on a later store.
func (s *spillFile) growFile() {
	if s.zeros == nil {
		s.zeros = make([]byte, spillGrowthBytes)
	}
	if _, s.growthErr = s.file.WriteAt(s.zeros, int64(len(s.data))); s.growthErr == nil {
		s.extend(s.file.Data[:len(s.data)+spillGrowthBytes])
	}
}

// readBytes copies a short range with a system call unless it is resident. Reads are scattered, and mapping and releasing
// a window for each costs many times more (journal/pin-spill.md).
func (s *spillFile) readBytes(offset, length int) []byte {
	if start := offset - s.copiedOffset; start >= 0 && start+length <= len(s.copied) {
		return s.copied[start : start+length]
	}
	if _, isResident := s.residentWindows[offset/windowBytes]; !isResident && length <= maxCopyBytes {
		copyBytes := min(max(length, minCopyBytes), len(s.data)-offset)
		s.copied, s.copiedOffset = slices.Grow(s.copied[:0], copyBytes)[:copyBytes], offset
		if _, err := s.file.ReadAt(s.copied, int64(offset)); err == nil {
			return s.copied[:length]
		}
	}
	s.recordAccess(offset, length)
	return s.data[offset : offset+length]
}

// recordAccess precedes each use of the mapping. It bounds the part of the file that is resident in the agent.
func (s *spillFile) recordAccess(offset, length int) {
	s.copied = s.copied[:0]
	if len(s.residentWindows) >= min(max(len(s.data)/fileBytesPerResidentWindow, minResidentWindowCount), maxResidentWindowCount) {
		_ = unix.Madvise(s.data, unix.MADV_DONTNEED) // The mapping is shared, so no content is lost. Failure only costs memory.
		clear(s.residentWindows)
	}
	for window := offset / windowBytes; window*windowBytes < offset+length; window++ {
		s.residentWindows[window] = struct{}{}
	}
}

// MaintainSpillFile retries a growth of the spill file that failed, and truncates the file if it is unused.
// The owner calls it periodically.
func (a *Arena) MaintainSpillFile() error {
	s := &a.spill
	if s.growthErr != nil {
		if s.growFile(); s.growthErr != nil {
			return fmt.Errorf("grow spill file from %d bytes: %w", len(s.data), s.growthErr)
		}
	}
	if s.usedCount > 0 || len(s.data) == 0 {
		return nil
	}
	s.region = region{}
	return s.file.Truncate(0)
}
