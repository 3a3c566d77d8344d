package arena

import (
	"fmt"
	"io"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
)

const (
	spillGrowthUnits = 4096
	// readAheadBytes is what a read in the background brings into the page cache.
	readAheadBytes = 1 << 20
	// A write to the page cache ends within fastOperationDuration.
	fastOperationDuration = 3 * time.Millisecond
	// After slowOperationDuration, the spill file stops counting as capacity. After maxOperationWait, writes fail.
	slowOperationDuration = 250 * time.Millisecond
	maxOperationWait      = 2 * time.Second
)

// File is the spill file.
type File interface {
	io.ReaderAt
	io.WriterAt
	Truncate(sizeBytes int64) error
	// ReadCached reads a prefix of dst without a wait for the disk. mayWait says that a read of the rest may need one.
	ReadCached(dst []byte, offset int64) (count int, mayWait bool)
}

// spillFile is a region in a file on disk. The file is never synced: the page cache outlives a crash of the agent,
// and a power loss also destroys the memory that refers to the file.
//
// Whatever may wait for the disk runs as a background operation, one at a time. Extents reach the file through a writeLog.
type spillFile struct {
	region
	writeLog
	file     File
	maxBytes int

	result    chan error // Of the running operation, or nil.
	startedAt time.Time
	loaded    Reference // The string of the last read in the background.
	writeErr  error     // Of the last attempt to write the closed batch.

	window readWindow
}

func (s *spillFile) startOperation(run func() error) {
	result := make(chan error, 1)
	s.result, s.startedAt = result, time.Now()
	go func() { result <- run() }()
}

// finishOperation reports whether no operation is running, and waits up to timeout for that.
func (s *spillFile) finishOperation(timeout time.Duration) bool {
	if len(s.result) > 0 {
		s.applyResult(<-s.result)
	} else if s.result != nil && timeout > 0 {
		select {
		case err := <-s.result:
			s.applyResult(err)
		case <-time.After(timeout):
		}
	}
	return s.result == nil
}

// applyResult relies on this: while the closed batch is not empty, the only operation is to write it.
func (s *spillFile) applyResult(err error) {
	s.window.reset()
	if s.result, s.writeErr = nil, err; err == nil {
		s.recordLastWrite()
		s.getClosedBatch().reset()
	}
}

func (s *spillFile) writeClosedBatch() {
	batch := s.getClosedBatch()
	s.startOperation(func() error { return batch.writeTo(s.file) })
}

// closeBatch starts to write the open batch, if the previous operation succeeds within timeout.
func (s *spillFile) closeBatch(timeout time.Duration) bool {
	if !s.finishOperation(timeout) || s.writeErr != nil {
		return false
	}
	mapped.Commit(s.generation, *s.generation+1)
	s.writeClosedBatch()
	return true
}

// getWritableCount returns the number of units that the log takes without waiting.
func (s *spillFile) getWritableCount() int {
	if s.finishOperation(0) && s.writeErr == nil {
		return s.getOpenBatch().getFreeCount() + s.getClosedBatch().getFreeCount()
	}
	return s.getOpenBatch().getFreeCount()
}

// hasCapacity reports whether unitCount units are free or can be added.
func (s *spillFile) hasCapacity(unitCount int) bool {
	return s.writeErr == nil && max(s.maxBytes/unitBytes/spillGrowthUnits*spillGrowthUnits, s.getUnitCount())-s.usedCount >= unitCount
}

// allocateExtent allocates 1 to maxCount units and returns their memory in the log, or nil if the disk has failed or
// stalled. A word of the bitmap is one page of the file. It reuses only pages that are wholly free, and first extends the region
// until a quarter of them are, so that writes are long and need no read. Only a file at its limit has its gaps filled.
func (s *spillFile) allocateExtent(maxCount int) (unit int, extent []byte) {
	if s.getOpenBatch().getFreeCount() == 0 && !s.closeBatch(maxOperationWait-time.Since(s.startedAt)) {
		return 0, nil
	}
	for (s.wordCount-s.usedWordCount)*unitsPerWord < maxCount+s.getUnitCount()/4 && (s.getUnitCount()+spillGrowthUnits)*unitBytes <= s.maxBytes {
		s.addUnits(spillGrowthUnits)
	}
	s.skipToFreeWord()
	unit, count := s.allocateRun(min(maxCount, s.getOpenBatch().getFreeCount()))
	return unit, s.getOpenBatch().appendExtent(unit, count)
}

// readHead returns at least the first unit of the extent at unit. A failed read gives zeros.
func (s *spillFile) readHead(unit int) []byte {
	if extent := s.findBuffered(unit); extent != nil {
		return extent
	}
	return s.window.load(s.file, unit)
}

// findBuffered returns the bytes from the start of the extent at unit, or nil if only the file has it.
func (s *spillFile) findBuffered(unit int) []byte {
	if extent := s.findExtent(unit); extent != nil {
		return extent
	}
	return s.window.findExtent(unit)
}

func (s *spillFile) readFile(dst []byte, offset int) {
	count, _ := s.file.ReadAt(dst, int64(offset)) // The caller verifies the checksum.
	clear(dst[count:])
}

// GetWritableBytes returns how much Write takes with priority Bulk before it would wait for the disk.
func (a *Arena) GetWritableBytes() int {
	memoryCount := max(a.memory.getFreeCount()-a.getReserveCount(Bulk), 0)
	logCount := a.spill.getWritableCount()
	if !a.spill.hasCapacity(logCount + 1) {
		return MaxRegionBytes // A write fails before it waits.
	}
	return (memoryCount + logCount) * (unitBytes - extentHeaderBytes)
}

// WaitForDisk reports whether no operation on the spill file is running, and waits up to timeout for that.
func (a *Arena) WaitForDisk(timeout time.Duration) bool { return a.spill.finishOperation(timeout) }

// WaitForFastDisk is WaitForDisk for as long as the running operation may be one that only reaches the page cache.
func (a *Arena) WaitForFastDisk() bool {
	return a.WaitForDisk(fastOperationDuration - time.Since(a.spill.startedAt))
}

// PrepareRead reports whether a string can be read without waiting for the disk. Otherwise it loads the string in the
// background, and the caller asks again later.
func (a *Arena) PrepareRead(reference Reference) bool {
	s, unit := &a.spill, reference.getUnit()
	if reference&spillBit == 0 || s.findBuffered(unit) != nil || s.window.loadCached(s.file, unit) {
		return true
	}
	if !s.finishOperation(0) {
		return false
	}
	if s.writeErr != nil || s.loaded == reference {
		return true
	}
	s.loaded = reference
	s.startOperation(func() error {
		_, _ = io.Copy(io.Discard, io.NewSectionReader(s.file, int64(getWindowOffset(unit)), readAheadBytes)) // The real read detects a failure.
		return nil
	})
	return false
}

// MaintainSpillFile truncates the spill file if it is unused, and retries a write that failed. It returns that failure.
// The owner calls it periodically.
func (a *Arena) MaintainSpillFile() error {
	s := &a.spill
	switch {
	case !s.finishOperation(0):
	case s.usedCount == 0 && s.getUnitCount() > 0:
		s.region = region{}
		s.getClosedBatch().reset()
		s.getOpenBatch().reset()
		s.startOperation(func() error { return s.file.Truncate(0) })
	case s.writeErr != nil:
		s.writeClosedBatch()
	}
	if s.writeErr != nil {
		return fmt.Errorf("write spill file: %w", s.writeErr)
	}
	return nil
}
