// Package raftlog stores one replica's Raft state in one file, and a mark of that file's progress on another
// file system. The byte layout is in docs/formats/raft-log.md.
//
// Invariants:
//   - A file is a header, a snapshot record and one or more update records with increasing sequence numbers.
//   - A record is written only after all earlier records are fsynced, so only the last one can be torn.
//   - A write returns nil only after its fsync and then its mark update succeeded. A mark is therefore never ahead
//     of an intact file, and never behind an acknowledgement.
//   - A failed write changes no state, and must be repeated with the same arguments. The repetition writes every
//     byte again, because a failed fsync leaves the pages clean and a second fsync alone would succeed.
//
// Truncation replaces the file by renaming, so there is no order between a snapshot file and log files to recover.
package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

// Values of Log.GetDamage.
var (
	ErrCorrupt    = errors.New("log is corrupt")
	ErrRolledBack = errors.New("log is older than its mark")
)

// Options locate a log. Both parent directories must exist.
type Options struct {
	Path     string
	MarkPath string
	SyncFile func(*os.File) error // Normally (*os.File).Sync. Tests inject disk faults here.
}

// Log is the durable Raft state of one replica, with a copy in memory. One goroutine may use it at a time;
// PrepareCheckpoint, GetMemoryBytes and the storage from GetStorage may be used concurrently with it.
type Log struct {
	options        Options
	replicaID      uint64
	memory         *raft.MemoryStorage // Holds no snapshot data.
	memoryBytes    atomic.Int64
	loadedSnapshot *raftpb.Snapshot
	file           *os.File // Nil while the log is empty or damaged.
	size           int64
	sequence       uint64
	mark           *markFile // Nil until writes update the mark.
	hadMark        bool
	lastRecord     []byte // As Open read it.
	damage         error
	buffer         []byte
}

// Open loads the log at options.Path. A missing file gives an empty log, and a damaged one its valid prefix.
func Open(options Options) (*Log, error) {
	l := &Log{options: options, memory: raft.NewMemoryStorage()}
	if err := l.load(); err != nil {
		err = fmt.Errorf("open %s: %w", options.Path, err)
		if !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrRolledBack) {
			l.Close()
			return nil, err
		}
		l.damage = err
	}
	return l, nil
}

func (l *Log) load() error {
	if err := removeCheckpointFiles(l.options.Path); err != nil {
		return err
	}
	data, err := os.ReadFile(l.options.Path)
	if err != nil {
		return ignoreNotExist(err)
	}
	lastOffset, err := l.replay(data)
	if err != nil {
		return err
	}
	marked, hasMark := readMark(l.options.MarkPath)
	if hasMark && (marked.replicaID != l.replicaID || marked.sequence > l.sequence) {
		return fmt.Errorf("%w: log has replica %x at sequence %d, mark has replica %x at sequence %d",
			ErrRolledBack, l.replicaID, l.sequence, marked.replicaID, marked.sequence)
	}
	l.hadMark, l.lastRecord = hasMark, bytes.Clone(data[lastOffset:l.size])
	l.file, err = os.OpenFile(l.options.Path, os.O_WRONLY, 0)
	return err
}

// Stabilize must succeed before a loaded log is appended to, or any of its entries is acknowledged. It removes a torn
// record. After a process crash or a failed fsync, the last record and the file's name may exist only in the page
// cache, so it also writes them again.
func (l *Log) Stabilize() error {
	if l.file == nil {
		return nil
	}
	err := errors.Join(l.file.Truncate(l.size), l.writeAndSync(l.file, l.lastRecord, l.size-int64(len(l.lastRecord))),
		durable.SyncDirectory(filepath.Dir(l.options.Path)))
	if err != nil || !l.hadMark {
		return err
	}
	return l.EnableMark()
}

// GetReplicaID returns the Raft ID whose votes and entries the log holds.
func (l *Log) GetReplicaID() uint64 { return l.replicaID }

// GetStorage returns the durable state as raft reads it. Its snapshot has metadata only.
func (l *Log) GetStorage() raft.Storage { return l.memory }

// GetMemoryBytes returns the size of the entries in memory. An overwritten entry counts until the next checkpoint.
func (l *Log) GetMemoryBytes() int64 { return l.memoryBytes.Load() }

// SumEntryBytes returns the approximate memory and disk cost of entries.
func SumEntryBytes(entries []*raftpb.Entry) (size int) {
	const entryOverheadBytes = 160
	for _, entry := range entries {
		size += len(entry.Data) + entryOverheadBytes
	}
	return size
}

// GetDamage returns why the log is known to have lost records, or nil. A damaged log accepts no Append.
func (l *Log) GetDamage() error { return l.damage }

// IsMarked reports whether Open found a mark that shows that the log holds every record that it ever acknowledged.
func (l *Log) IsMarked() bool { return l.hadMark }

// TakeSnapshot returns the snapshot that Open loaded, and releases it. It is nil for an empty log.
func (l *Log) TakeSnapshot() *raftpb.Snapshot {
	snapshot := l.loadedSnapshot
	l.loadedSnapshot = nil
	return snapshot
}

// EnableMark records that the log is current. Every later write updates the mark.
func (l *Log) EnableMark() (err error) {
	if l.mark == nil {
		if l.mark, err = openMarkFile(l.options.MarkPath); err != nil {
			return err
		}
	}
	return l.mark.write(mark{l.replicaID, l.sequence})
}

// Append makes state and entries durable with one fsync. An entry replaces all entries at and after its index.
func (l *Log) Append(state *raftpb.HardState, entries []*raftpb.Entry) error {
	update := newUpdate(state, entries)
	if err := l.writeUpdate(l.file, l.size, update); err != nil {
		return err
	}
	if err := l.advanceSequence(); err != nil {
		return err
	}
	l.size += int64(len(l.buffer))
	return l.applyToMemory(update)
}

func newUpdate(state *raftpb.HardState, entries []*raftpb.Entry) *raftpb.Message {
	return &raftpb.Message{Term: state.Term, Vote: state.Vote, Commit: state.Commit, Entries: entries}
}

// writeUpdate writes the next record, and leaves its encoding in l.buffer.
func (l *Log) writeUpdate(file *os.File, offset int64, update *raftpb.Message) (err error) {
	if l.buffer, err = appendRecord(codec.ResetScratch(l.buffer), l.sequence+1, update); err != nil {
		return err
	}
	return l.writeAndSync(file, l.buffer, offset)
}

func (l *Log) writeAndSync(file *os.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return l.options.SyncFile(file)
}

func (l *Log) advanceSequence() error {
	if l.mark != nil {
		if err := l.mark.write(mark{l.replicaID, l.sequence + 1}); err != nil {
			return err
		}
	}
	l.sequence++
	return nil
}

// Close releases the files. Every successful write is already durable.
func (l *Log) Close() {
	if l.file != nil {
		l.file.Close()
	}
	if l.mark != nil {
		l.mark.file.Close()
	}
}

// Remove deletes the files of a log that is not open.
func Remove(options Options) error {
	if err := ignoreNotExist(os.Remove(options.Path)); err != nil {
		return err
	}
	return ignoreNotExist(os.Remove(options.MarkPath))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
