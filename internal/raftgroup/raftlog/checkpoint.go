package raftlog

import (
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/system/durable"
)

const checkpointInfix = ".checkpoint-"

// Checkpoint is the durable start of a file that will replace the log: the header and a snapshot.
type Checkpoint struct {
	replicaID uint64
	metadata  *raftpb.SnapshotMetadata
	file      *os.File // Once installed, the file that it replaced, if any.
	size      int64
	renamed   bool
}

// PrepareCheckpoint writes snapshot to a new file. It may run concurrently with any other method, so that a large
// snapshot delays no append. The caller must call Discard.
func (l *Log) PrepareCheckpoint(replicaID uint64, snapshot *raftpb.Snapshot) (*Checkpoint, error) {
	data, err := appendRecord(encodeFileHeader(replicaID), 0, &raftpb.Message{Snapshot: snapshot})
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(filepath.Dir(l.options.Path), filepath.Base(l.options.Path)+checkpointInfix)
	if err != nil {
		return nil, err
	}
	checkpoint := &Checkpoint{replicaID: replicaID, metadata: snapshot.Metadata, file: file, size: int64(len(data))}
	if err := l.writeAndSync(file, data, 0); err != nil {
		checkpoint.Discard()
		return nil, err
	}
	return checkpoint, nil
}

// Discard deletes the checkpoint, or releases the file that it replaced.
func (c *Checkpoint) Discard() {
	if c.file != nil {
		c.file.Close()
	}
	if !c.renamed {
		os.Remove(c.file.Name()) // Open deletes what remains after a failure here.
	}
}

// Compact replaces the file with a checkpoint of the replica's own state, followed by the entries after it.
// Memory also keeps the last quarter of the entries since the previous checkpoint, so that a follower that lags a
// little needs no snapshot. The entries are most of a coordinator's heap (journal/soak.md).
func (l *Log) Compact(checkpoint *Checkpoint, state *raftpb.HardState) error {
	previous, _ := l.memory.Snapshot()
	previousIndex, index := previous.GetMetadata().GetIndex(), checkpoint.metadata.GetIndex()
	if index <= previousIndex {
		return nil // A snapshot from the leader superseded the checkpoint.
	}
	if err := l.install(checkpoint, newUpdate(state, l.GetEntriesAfter(index))); err != nil {
		return err
	}
	_ = l.memory.Compact(index - (index-previousIndex)/4) // The only error is ErrCompacted, when there is nothing to remove.
	firstIndex, _ := l.memory.FirstIndex()
	l.memoryBytes.Store(int64(SumEntryBytes(l.GetEntriesAfter(firstIndex - 1))))
	_, err := l.memory.CreateSnapshot(index, checkpoint.metadata.ConfState, nil)
	return err
}

// Reset replaces all entries with a checkpoint of the leader's state, followed by entries.
func (l *Log) Reset(checkpoint *Checkpoint, state *raftpb.HardState, entries []*raftpb.Entry) error {
	update := newUpdate(state, entries)
	if err := l.install(checkpoint, update); err != nil {
		return err
	}
	update.Snapshot = &raftpb.Snapshot{Metadata: checkpoint.metadata}
	l.memoryBytes.Store(0)
	return l.applyToMemory(update)
}

// Replace writes the log of a new replica over this one, and marks it as current. The caller must then reopen it.
func (l *Log) Replace(replicaID uint64, snapshot *raftpb.Snapshot, state *raftpb.HardState, entries []*raftpb.Entry) error {
	checkpoint, err := l.PrepareCheckpoint(replicaID, snapshot)
	if err != nil {
		return err
	}
	defer checkpoint.Discard()
	if err := l.install(checkpoint, newUpdate(state, entries)); err != nil {
		return err
	}
	return l.EnableMark()
}

// GetEntriesAfter returns the entries after index, which must not be below the snapshot's index.
func (l *Log) GetEntriesAfter(index uint64) []*raftpb.Entry {
	lastIndex, _ := l.memory.LastIndex()
	if index >= lastIndex {
		return nil
	}
	entries, err := l.memory.Entries(index+1, lastIndex+1, ^uint64(0))
	if err != nil {
		panic("raftlog: read entries after the snapshot: " + err.Error())
	}
	return entries
}

func (l *Log) install(checkpoint *Checkpoint, update *raftpb.Message) error {
	if err := l.writeUpdate(checkpoint.file, checkpoint.size, update); err != nil {
		return err
	}
	if !checkpoint.renamed {
		if err := os.Rename(checkpoint.file.Name(), l.options.Path); err != nil {
			return err
		}
		checkpoint.renamed, l.replicaID = true, checkpoint.replicaID
	}
	if err := durable.SyncDirectory(filepath.Dir(l.options.Path)); err != nil {
		return err
	}
	if err := l.advanceSequence(); err != nil {
		return err
	}
	// Closing the old file frees its blocks, which is slow, so Discard does it on the caller's goroutine.
	l.file, checkpoint.file = checkpoint.file, l.file
	l.size, l.buffer = checkpoint.size+int64(len(l.buffer)), nil
	return nil
}

// IsRenamed reports whether the checkpoint has taken the log's path. From then on a failed Compact or Reset must be
// repeated until it succeeds; until then the caller may discard the checkpoint instead.
func (c *Checkpoint) IsRenamed() bool { return c.renamed }

func removeCheckpointFiles(logPath string) error {
	entries, err := os.ReadDir(filepath.Dir(logPath))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(logPath)+checkpointInfix) {
			if err := os.Remove(filepath.Join(filepath.Dir(logPath), entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}
