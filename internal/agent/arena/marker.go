package arena

import (
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
)

// writeMarker identifies the content of the spill file by one unit of the last batch that was written. File metadata
// cannot do that, because chown changes it too. It is zero in the buffer of an earlier release.
type writeMarker struct {
	unitAndHash uint64 // The unit's index in the file, above the hash of its content.
	generation  uint64 // Of the writeLog while that batch was closed.
}

// recordLastWrite follows a successful write of the closed batch.
func (s *spillFile) recordLastWrite() {
	if batch := s.getClosedBatch(); *batch.unitCount > 0 {
		hash := checksum.Hash(0, batch.data[batch.lastIndex*unitBytes:][:unitBytes])
		mapped.Commit(&s.lastWrite.unitAndHash, uint64(batch.fileUnits[batch.lastIndex])<<32|uint64(hash))
		mapped.Commit(&s.lastWrite.generation, *s.generation)
	}
}

// hasLastWrite is false if the marker proves that the file is outdated. It follows recoverIndexes.
func (s *spillFile) hasLastWrite() bool {
	marker, closed := s.lastWrite, s.getClosedBatch()
	unit := uint32(marker.unitAndHash >> 32)
	_, mayBeOverwritten := closed.indexes[unit]
	if marker.generation == 0 || marker.generation+min(*closed.unitCount, 1) < *s.generation || mayBeOverwritten {
		return true
	}
	var content [unitBytes]byte
	s.readFile(content[:], int(unit)*unitBytes)
	return checksum.Hash(0, content[:]) == uint32(marker.unitAndHash)
}
