package receiver

import (
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

const (
	sequenceLogName    = "plugin-sequences"
	sequenceEntryCount = 4096
	sequenceEntryBytes = 16 // The process ID, and twice the sequence number, plus 1 once the request is stored.
)

// sequenceLog keeps the latest plug-in requests in a circular file beside the buffer, so that the next agent recognizes
// one whose response was lost. The zero value keeps nothing.
type sequenceLog struct {
	file      *os.File
	index     int
	inherited map[uint64]uint64 // By process ID, the highest value that an earlier agent wrote.
}

// OpenSequenceLog makes the receiver store each plug-in request once across restarts of the agent. It must precede the
// first request. The caller closes the result after the last.
func (receiver *Receiver) OpenSequenceLog(bufferDirectory string) (io.Closer, error) {
	file, err := os.OpenFile(filepath.Join(bufferDirectory, sequenceLogName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	entries := make([]byte, sequenceEntryCount*sequenceEntryBytes)
	byteCount, err := file.ReadAt(entries, 0)
	if errors.Is(err, io.EOF) { // No later write needs further space.
		_, err = file.WriteAt(entries[byteCount:], int64(byteCount))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	inherited := map[uint64]uint64{}
	for entry := range slices.Chunk(entries, sequenceEntryBytes) {
		processID := binary.LittleEndian.Uint64(entry)
		inherited[processID] = max(inherited[processID], binary.LittleEndian.Uint64(entry[8:]))
	}
	receiver.sequenceLog = sequenceLog{file: file, index: rand.IntN(sequenceEntryCount), inherited: inherited}
	return file, nil
}

// findMarker reports whether an earlier agent started to store the request of marker, and whether it finished.
func (log *sequenceLog) findMarker(marker counted.Marker) (wasStarted, wasStored bool) {
	value, found := log.inherited[marker.ProcessID]
	return found && value >= 2*marker.Sequence, value > 2*marker.Sequence
}

func (log *sequenceLog) recordStart(marker counted.Marker) {
	log.index = (log.index + 1) % sequenceEntryCount
	log.writeEntry(marker.ProcessID, 2*marker.Sequence)
}

func (log *sequenceLog) recordStored(marker counted.Marker) {
	log.writeEntry(marker.ProcessID, 2*marker.Sequence+1)
}

func (log *sequenceLog) writeEntry(processID, value uint64) {
	if log.file == nil {
		return
	}
	entry := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, sequenceEntryBytes), processID), value)
	_, _ = log.file.WriteAt(entry, int64(log.index*sequenceEntryBytes)) // Refusing the request would lose more than a second copy does.
}
