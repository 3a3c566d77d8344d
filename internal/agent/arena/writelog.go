package arena

import (
	"io"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
)

// writeBatch holds extents that are on their way to the spill file. It is in mapped memory, so they survive a crash.
type writeBatch struct {
	unitCount *uint64
	fileUnits []uint32 // The destination of each unit of data.
	data      []byte
	indexes   map[uint32]uint32 // The inverse of fileUnits, at least for the first unit of each extent.
	// lastIndex is the first unit of the newest extent, or after a restart its last unit.
	lastIndex int
}

// writeLog is two batches. One is filled while the other is written.
type writeLog struct {
	generation *uint64 // Its lowest bit selects the batch that is filled.
	batches    [2]writeBatch
	lastWrite  *writeMarker
}

// writeLogHeader is the start of a writeLog's memory. It fits in mapped.Alignment bytes.
type writeLogHeader struct {
	unitCounts [2]uint64
	generation uint64
	lastWrite  writeMarker
}

// newWriteLog returns the log that memory holds. Zeroed memory is an empty log.
func newWriteLog(memory []byte) writeLog {
	header := &mapped.Cut[writeLogHeader](&memory, 1)[0]
	log, capacity := writeLog{generation: &header.generation, lastWrite: &header.lastWrite}, (len(memory)/2-mapped.Alignment)/(unitBytes+4)
	for index := range log.batches {
		log.batches[index] = writeBatch{
			unitCount: &header.unitCounts[index], fileUnits: mapped.Cut[uint32](&memory, capacity),
			data: mapped.Cut[byte](&memory, capacity*unitBytes), indexes: map[uint32]uint32{},
		}
	}
	return log
}

func (l *writeLog) getOpenBatch() *writeBatch { return &l.batches[*l.generation%2] }

func (l *writeLog) getClosedBatch() *writeBatch { return &l.batches[(*l.generation+1)%2] }

// findExtent returns the bytes from the start of the extent at fileUnit, or nil if only the file has it.
func (l *writeLog) findExtent(fileUnit int) []byte {
	for _, batch := range [...]*writeBatch{l.getOpenBatch(), l.getClosedBatch()} {
		if index, found := batch.indexes[uint32(fileUnit)]; found {
			return batch.data[index*unitBytes:]
		}
	}
	return nil
}

// recoverIndexes adopts the content of an earlier process, and returns the number of file units that it reaches.
func (l *writeLog) recoverIndexes() (fileUnitCount int) {
	for _, batch := range l.batches {
		*batch.unitCount = min(*batch.unitCount, uint64(len(batch.fileUnits)))
		batch.lastIndex = int(*batch.unitCount) - 1
		for index, fileUnit := range batch.fileUnits[:*batch.unitCount] {
			batch.indexes[fileUnit], fileUnitCount = uint32(index), max(fileUnitCount, int(fileUnit)+1)
		}
	}
	return fileUnitCount
}

func (b *writeBatch) getFreeCount() int { return len(b.fileUnits) - int(*b.unitCount) }

// appendExtent returns the memory for an extent of unitCount units, which must be free.
func (b *writeBatch) appendExtent(fileUnit, unitCount int) []byte {
	start := int(*b.unitCount)
	for offset := range unitCount {
		b.fileUnits[start+offset] = uint32(fileUnit + offset)
	}
	b.indexes[uint32(fileUnit)], b.lastIndex = uint32(start), start
	mapped.Commit(b.unitCount, uint64(start+unitCount)) // Nothing refers to the extent before it is filled.
	return b.data[start*unitBytes:][:unitCount*unitBytes]
}

func (b *writeBatch) reset() {
	mapped.Commit(b.unitCount, 0)
	clear(b.indexes)
}

// writeTo makes one system call for each run of consecutive units.
func (b *writeBatch) writeTo(file io.WriterAt) error {
	for start, end := 0, 1; start < int(*b.unitCount); end++ {
		if end < int(*b.unitCount) && b.fileUnits[end] == b.fileUnits[end-1]+1 {
			continue
		}
		if _, err := file.WriteAt(b.data[start*unitBytes:end*unitBytes], int64(b.fileUnits[start])*unitBytes); err != nil {
			return err
		}
		start = end
	}
	return nil
}
