package raftlog

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
)

const (
	fileMagic         = "RTRL"
	formatVersion     = 1
	fileHeaderBytes   = 20
	recordHeaderBytes = 20
)

func encodeFileHeader(replicaID uint64) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(fileMagic), formatVersion)
	return checksum.Append(binary.LittleEndian.AppendUint64(header, replicaID), 0)
}

func decodeFileHeader(data []byte) (replicaID uint64, err error) {
	if len(data) < fileHeaderBytes || string(data[:4]) != fileMagic || !checksum.IsValid(data[:fileHeaderBytes]) {
		return 0, fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != formatVersion {
		return 0, fmt.Errorf("format version %d is not supported, expected %d", version, formatVersion)
	}
	return binary.LittleEndian.Uint64(data[8:]), nil
}

// appendRecord appends a record whose payload is update, in the form of raft's MsgStorageAppend.
func appendRecord(buffer []byte, sequence uint64, update *raftpb.Message) ([]byte, error) {
	start := len(buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, make([]byte, recordHeaderBytes)...), update)
	if err != nil {
		return nil, fmt.Errorf("encode record %d: %w", sequence, err)
	}
	header, payload := buffer[start:], buffer[start+recordHeaderBytes:]
	binary.LittleEndian.PutUint64(header, sequence)
	binary.LittleEndian.PutUint32(header[8:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(header[12:], checksum.Compute(payload))
	checksum.Append(header[:16], 0) // In place, because header has the capacity.
	return buffer, nil
}

// decodeRecord returns the record at the start of data, if it is complete and its checksums match.
func decodeRecord(data []byte) (sequence uint64, payload []byte, valid bool) {
	if len(data) < recordHeaderBytes {
		return 0, nil, false
	}
	end := recordHeaderBytes + int(binary.LittleEndian.Uint32(data[8:]))
	if end > len(data) || !checksum.IsValid(data[:recordHeaderBytes]) {
		return 0, nil, false
	}
	payload = data[recordHeaderBytes:end]
	return binary.LittleEndian.Uint64(data), payload, checksum.Compute(payload) == binary.LittleEndian.Uint32(data[12:])
}

// containsLaterRecord distinguishes corruption from a torn write, which only the last record can be.
func containsLaterRecord(data []byte, lastValidSequence uint64) bool {
	for offset := range data {
		if sequence, _, valid := decodeRecord(data[offset:]); valid && sequence > lastValidSequence {
			return true
		}
	}
	return false
}

// replay loads the valid prefix of the file content, and returns the offset of its last record.
func (l *Log) replay(data []byte) (lastOffset int64, err error) {
	if l.replicaID, err = decodeFileHeader(data); err != nil {
		return 0, err
	}
	for l.size = fileHeaderBytes; ; {
		sequence, payload, valid := decodeRecord(data[l.size:])
		if !valid {
			// The snapshot record has sequence 0, and a file is installed only with one more record.
			if l.sequence == 0 || containsLaterRecord(data[l.size:], l.sequence) {
				return 0, fmt.Errorf("%w: invalid checksum at offset %d", ErrCorrupt, l.size)
			}
			return lastOffset, nil
		}
		update := &raftpb.Message{}
		if err = proto.Unmarshal(payload, update); err == nil {
			err = l.applyToMemory(update)
		}
		if err != nil {
			return 0, fmt.Errorf("%w: record at offset %d: %w", ErrCorrupt, l.size, err)
		}
		lastOffset, l.sequence = l.size, sequence
		l.size += int64(recordHeaderBytes + len(payload))
	}
}

// applyToMemory applies a record. An entry replaces all entries at and after its index.
func (l *Log) applyToMemory(update *raftpb.Message) error {
	l.memoryBytes.Add(int64(SumEntryBytes(update.Entries)))
	if update.Snapshot != nil {
		if err := l.memory.ApplySnapshot(&raftpb.Snapshot{Metadata: update.Snapshot.Metadata}); err != nil {
			return err
		}
		l.loadedSnapshot = update.Snapshot
	}
	lastIndex, _ := l.memory.LastIndex()
	for i, entry := range update.Entries {
		if entry.GetIndex() > lastIndex+1 {
			return fmt.Errorf("entry %d follows entry %d", entry.GetIndex(), lastIndex)
		}
		if err := l.memory.Append(update.Entries[i : i+1]); err != nil {
			return err
		}
		lastIndex, _ = l.memory.LastIndex()
	}
	if update.GetCommit() > lastIndex {
		return fmt.Errorf("commit index %d exceeds last index %d", update.GetCommit(), lastIndex)
	}
	firstIndex, _ := l.memory.FirstIndex()
	state := &raftpb.HardState{Term: update.Term, Vote: update.Vote, Commit: new(max(update.GetCommit(), firstIndex-1))}
	return l.memory.SetHardState(state)
}
