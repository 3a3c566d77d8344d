package raftlog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
)

const testReplicaID = 7

func openLog(t testing.TB, options Options) *Log {
	t.Helper()
	log, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(log.Close)
	require.NoError(t, log.Stabilize())
	return log
}

func prepareCheckpoint(t testing.TB, log *Log, index uint64) *Checkpoint {
	metadata := &raftpb.SnapshotMetadata{Index: &index, Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{testReplicaID}}}
	checkpoint, err := log.PrepareCheckpoint(testReplicaID, &raftpb.Snapshot{Metadata: metadata, Data: fmt.Append(nil, "state-", index)})
	require.NoError(t, err)
	t.Cleanup(checkpoint.Discard)
	return checkpoint
}

func newState(term uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: &term, Vote: new(uint64(testReplicaID))}
}

func appendEntry(log *Log, term, index uint64, command string) error {
	return log.Append(newState(term), []*raftpb.Entry{{Term: &term, Index: &index, Data: []byte(command)}})
}

// createLog returns a marked log with entries a, b and c at indexes 2 to 4, and the offset of the last record.
func createLog(t testing.TB) (log *Log, lastOffset int) {
	directory := t.TempDir()
	log = openLog(t, Options{filepath.Join(directory, "log"), filepath.Join(directory, "mark"), func(*os.File) error { return nil }})
	require.NoError(t, log.Reset(prepareCheckpoint(t, log, 1), newState(1), nil))
	require.NoError(t, log.EnableMark())
	for i, command := range []string{"a", "b", "c"} {
		lastOffset = int(log.size)
		require.NoError(t, appendEntry(log, 1, uint64(i+2), command))
	}
	return log, lastOffset
}

func readFile(t testing.TB, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

// checkReopened reopens the log, and compares its snapshot and commands, its damage and its mark.
func checkReopened(t *testing.T, options Options, expected string, expectedDamage error, expectedMarked bool) *Log {
	t.Helper()
	log := openLog(t, options)
	snapshot := log.TakeSnapshot()
	actual := string(snapshot.GetData())
	for _, entry := range log.GetEntriesAfter(snapshot.GetMetadata().GetIndex()) {
		actual += " " + string(entry.Data)
	}
	if actual != expected || !errors.Is(log.GetDamage(), expectedDamage) || log.IsMarked() != expectedMarked {
		t.Fatalf("expected %q, damage %v, marked %t; actual %q, damage %v, marked %t",
			expected, expectedDamage, expectedMarked, actual, log.GetDamage(), log.IsMarked())
	}
	return log
}

func TestReopenRestoresVoteAndOverwrittenEntries(t *testing.T) {
	log, _ := createLog(t)
	require.NoError(t, appendEntry(log, 2, 3, "x"))
	reopened := checkReopened(t, log.options, "state-1 a x", nil, true)
	if state, _, _ := reopened.GetStorage().InitialState(); state.GetTerm() != 2 || state.GetVote() != reopened.GetReplicaID() {
		t.Errorf("expected a vote for %d in term 2, actual %v", testReplicaID, state)
	}
}

func TestTornRecordIsRollbackOnlyIfAcknowledged(t *testing.T) {
	log, lastOffset := createLog(t)
	data := readFile(t, log.options.Path)
	for length := lastOffset; length < len(data); length++ {
		require.NoError(t, os.WriteFile(log.options.Path, data[:length], 0o600))
		require.NoError(t, log.mark.write(mark{testReplicaID, log.sequence}))
		checkReopened(t, log.options, "state-1 a b", ErrRolledBack, false)

		require.NoError(t, log.mark.write(mark{testReplicaID, log.sequence - 1}))
		require.NoError(t, appendEntry(checkReopened(t, log.options, "state-1 a b", nil, true), 1, 4, "x"))
		checkReopened(t, log.options, "state-1 a b x", nil, true)
	}
}

func TestEveryCorruptByteIsDetected(t *testing.T) {
	log, lastOffset := createLog(t)
	data := readFile(t, log.options.Path)
	for offset := range data {
		corrupted, expected := slices.Clone(data), ErrCorrupt
		if corrupted[offset] ^= 0x10; offset >= lastOffset {
			expected = ErrRolledBack
		}
		require.NoError(t, os.WriteFile(log.options.Path, corrupted, 0o600))
		if actual := openLog(t, log.options).GetDamage(); !errors.Is(actual, expected) || !strings.Contains(actual.Error(), log.options.Path) {
			t.Fatalf("offset %d: expected %v with the path, actual %v", offset, expected, actual)
		}
		if !slices.Equal(corrupted, readFile(t, log.options.Path)) {
			t.Fatalf("offset %d: Open modified a damaged file", offset)
		}
	}
}

func TestUnknownVersionFailsOpen(t *testing.T) {
	log, _ := createLog(t)
	header := encodeFileHeader(testReplicaID)[:fileHeaderBytes-checksum.Size]
	header[len(fileMagic)]++
	require.NoError(t, os.WriteFile(log.options.Path, checksum.Append(header, 0), 0o600))
	if _, err := Open(log.options); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("expected a version error, actual %v", err)
	}
}

func TestCopiedMarkProvesNothing(t *testing.T) {
	log, _ := createLog(t)
	path := log.options.MarkPath
	require.NoError(t, os.WriteFile(path+".copy", readFile(t, path), 0o600))
	require.NoError(t, os.Rename(path+".copy", path))
	checkReopened(t, log.options, "state-1 a b c", nil, false)
}

func TestRetryAfterFailedSyncRewritesRecord(t *testing.T) {
	log, _ := createLog(t)
	options := log.options
	log.options.SyncFile = func(file *os.File) error { return errors.Join(syscall.EIO, file.Truncate(log.size)) }
	if err := appendEntry(log, 1, 5, "d"); !errors.Is(err, syscall.EIO) || len(log.GetEntriesAfter(4)) > 0 {
		t.Fatalf("expected EIO and no new entry, actual %v", err)
	}
	checkReopened(t, options, "state-1 a b c", nil, true)
	log.options = options
	require.NoError(t, appendEntry(log, 1, 5, "d"))
	checkReopened(t, options, "state-1 a b c d", nil, true)
}

func TestCheckpoints(t *testing.T) {
	log, _ := createLog(t)
	abandoned := prepareCheckpoint(t, log, 3)
	checkReopened(t, log.options, "state-1 a b c", nil, true)
	if _, err := os.Stat(abandoned.file.Name()); err == nil {
		t.Error("Open kept an abandoned checkpoint file")
	}

	checkpoint := prepareCheckpoint(t, log, 3)
	require.NoError(t, appendEntry(log, 1, 5, "d"))
	require.NoError(t, log.Compact(checkpoint, newState(1)))
	require.NoError(t, appendEntry(log, 1, 6, "e"))
	checkReopened(t, log.options, "state-3 c d e", nil, true)

	superseded := prepareCheckpoint(t, log, 5)
	require.NoError(t, log.Reset(prepareCheckpoint(t, log, 9), newState(1), nil))
	require.NoError(t, log.Compact(superseded, newState(1)))
	require.NoError(t, appendEntry(log, 1, 10, "f"))
	checkReopened(t, log.options, "state-9 f", nil, true)
}

func TestCompactKeepsOnlyRecentEntriesInMemory(t *testing.T) {
	log, _ := createLog(t)
	for index := uint64(5); index <= 110; index++ {
		require.NoError(t, appendEntry(log, 1, index, "x"))
	}
	require.NoError(t, log.Compact(prepareCheckpoint(t, log, 101), newState(1)))
	firstIndex, err := log.GetStorage().FirstIndex()
	require.NoError(t, err)
	require.EqualValues(t, 77, firstIndex)
}

// FuzzOpen appends a record with valid checksums, so that arbitrary indexes reach the replay, and then raw bytes.
func FuzzOpen(f *testing.F) {
	log, lastOffset := createLog(f)
	data := readFile(f, log.options.Path)
	f.Add(uint64(9), uint64(3), data[lastOffset:])
	f.Add(uint64(0), uint64(99), []byte{})
	f.Fuzz(func(t *testing.T, index, commit uint64, tail []byte) {
		content, err := appendRecord(slices.Clone(data), 5, &raftpb.Message{Commit: &commit, Entries: []*raftpb.Entry{{Index: &index}}})
		require.NoError(t, errors.Join(err, os.WriteFile(log.options.Path, append(content, tail...), 0o600)))
		storage := openLog(t, log.options).GetStorage()
		state, _, _ := storage.InitialState()
		if lastIndex, _ := storage.LastIndex(); state.GetCommit() > lastIndex {
			t.Errorf("commit index %d exceeds last index %d", state.GetCommit(), lastIndex)
		}
	})
}
