package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	writeBufferBytes = 1024 * blockBytes
	// minSyncedEntryCount is the size from which a run is fsynced. A smaller one is quicker to rebuild after a
	// power loss than to sync, and lookups wait for the run of a pack.
	minSyncedEntryCount = 1 << 18
)

// writeRun stores sorted entries as a run, and sets its entryCount.
func writeRun(directory string, info runInfo, entries iter.Seq2[entry, error]) (*run, error) {
	file, err := os.CreateTemp(directory, "*"+temporarySuffix)
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	info.entryCount, err = writeEntries(file, entries)
	if err == nil && info.entryCount >= minSyncedEntryCount {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("write run for positions %d to %d: %w", info.start, info.end, err)
	}
	if err := os.Rename(file.Name(), filepath.Join(directory, info.getFileName())); err != nil {
		return nil, err
	}
	return openRun(directory, info)
}

func writeEntries(file *os.File, entries iter.Seq2[entry, error]) (int, error) {
	buffer := append(bufferpool.Bytes.Get(writeBufferBytes+2*blockBytes), runMagic...)
	defer bufferpool.Bytes.Put(buffer)
	count := 0
	for item, err := range entries {
		if err != nil {
			return 0, err
		}
		buffer = binary.LittleEndian.AppendUint64(buffer, item.hash)
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(item.Position))
		buffer = binary.LittleEndian.AppendUint32(buffer, item.Length)
		if count++; count%entriesPerBlock != 0 {
			continue
		}
		if buffer = checksum.Append(buffer, len(buffer)-entriesPerBlock*entryBytes); len(buffer) >= writeBufferBytes {
			if _, err := file.Write(buffer); err != nil {
				return 0, err
			}
			buffer = buffer[:0]
		}
	}
	if remainder := count % entriesPerBlock; remainder != 0 {
		buffer = checksum.Append(buffer, len(buffer)-remainder*entryBytes)
	}
	_, err := file.Write(buffer)
	return count, err
}
