package backup

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const tracesPerPack = 3

// fakeSource has one shard, in which each offset holds one trace.
type fakeSource struct {
	firstPack, endPack int
	failures           map[int]int // HTTP status by pack number.
	requestCount       int
}

func (s *fakeSource) GetBackupListing(context.Context) (client.BackupListing, error) {
	shard := client.BackupShard{StartPosition: int64(s.firstPack * tracesPerPack)}
	for number := s.firstPack; number < s.endPack; number++ {
		id := catalog.PackID{Term: 1, Number: uint32(number)}
		shard.Packs = append(shard.Packs, client.BackupPack{ID: id.String(), Position: int64(number * tracesPerPack), Length: tracesPerPack, Size: 100})
	}
	return client.BackupListing{ClusterID: "cluster", Shards: []client.BackupShard{shard}}, nil
}

func (s *fakeSource) GetBackupSegment(_ context.Context, _ int, packID string, start, _ int64) ([]byte, int64, error) {
	id, _ := catalog.ParsePackID(packID)
	if status := s.failures[int(id.Number)]; status != 0 {
		return nil, 0, &client.Error{StatusCode: status}
	}
	s.requestCount++
	header := model.TraceHeader{TraceID: model.TraceID{1, byte(id.Number), byte(start)}, Revision: 1, Status: model.StatusComplete}
	return segment.EncodePages([]segment.Page{{Revision: model.Revision{Header: header}}}, true), start + 1, nil
}

func requirePackCount(t *testing.T, directory string, expected int) {
	t.Helper()
	var progress Progress
	result, err := Restore(t.Context(), nil, directory, &progress)
	require.NoError(t, err)
	require.Equal(t, expected*tracesPerPack, result.Traces)
	require.Equal(t, progress.TotalBytes.Load(), progress.DoneBytes.Load())
}

func createBackup(t *testing.T, directory string, source *fakeSource) error {
	_, err := Create(t.Context(), source, directory, new(Progress))
	return err
}

func TestInterruptedBackupKeepsThePreviousOneAndResumes(t *testing.T) {
	directory := t.TempDir()
	require.Error(t, createBackup(t, directory, &fakeSource{endPack: 2, failures: map[int]int{1: http.StatusForbidden}}))
	_, err := Restore(t.Context(), nil, directory, new(Progress))
	require.ErrorContains(t, err, "has not finished")
	require.NoError(t, createBackup(t, directory, &fakeSource{endPack: 2}))

	require.Error(t, createBackup(t, directory, &fakeSource{firstPack: 1, endPack: 5, failures: map[int]int{4: http.StatusForbidden}}))
	requirePackCount(t, directory, 2)
	source := &fakeSource{firstPack: 1, endPack: 5}
	require.NoError(t, createBackup(t, directory, source))
	require.Equal(t, tracesPerPack, source.requestCount)
	requirePackCount(t, directory, 4)
}

func TestExpiryDuringBackupDropsAllEarlierPacks(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, createBackup(t, directory, &fakeSource{endPack: 5, failures: map[int]int{2: http.StatusGone}}))
	requirePackCount(t, directory, 2)
}

func TestBackupKeepsTracesThatTheClusterLost(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, createBackup(t, directory, &fakeSource{firstPack: 1, endPack: 4}))
	for _, recovered := range []*fakeSource{{}, {firstPack: 1, endPack: 3}} {
		require.ErrorContains(t, createBackup(t, directory, recovered), "has lost")
	}
	requirePackCount(t, directory, 3)
}

func TestBackupReadsNoOldFileUntilVerificationFindsItDamaged(t *testing.T) {
	directory, source := t.TempDir(), &fakeSource{endPack: 3}
	require.NoError(t, createBackup(t, directory, source))
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.segments"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[1])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(paths[1], content, 0o600))
	require.NoError(t, os.Chtimes(paths[1], time.Time{}, time.Now().Add(-time.Hour))) // As after a fault of the disk.

	source.requestCount = 0
	require.NoError(t, createBackup(t, directory, source))
	require.Zero(t, source.requestCount, "the backup has read an old file")
	_, err = Verify(t.Context(), directory, new(Progress))
	require.ErrorContains(t, err, paths[1])
	require.NoError(t, createBackup(t, directory, source))
	require.Equal(t, tracesPerPack, source.requestCount)
	var progress Progress
	result, err := Verify(t.Context(), directory, &progress)
	require.NoError(t, err)
	require.Equal(t, 3, result.Files)
	require.Equal(t, result.TotalBytes, progress.DoneBytes.Load())
}
