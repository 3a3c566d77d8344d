package store

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/backup"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const lostSpanDescription = `^incomplete \[a\] \[store`

// listingHookCluster calls editListing with the count of earlier listings.
type listingHookCluster struct {
	*historyCluster
	editListing func(*client.BackupListing, int) error
	count       int
}

func (c *listingHookCluster) GetBackupListing(ctx context.Context) (client.BackupListing, error) {
	listing, err := c.historyCluster.GetBackupListing(ctx)
	if err == nil {
		err = c.editListing(&listing, c.count)
	}
	c.count++
	return listing, err
}

func TestBackupOfAnEarlierLogCoversNoLossOfARecreatedShard(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	for index := range 20 {
		source.storeSpan(model.TraceID{2, byte(index)}, "expired", "", true)
	}
	source.commit(catalog.EncodeExpire(source.storeSealedSpan("expired").EndPosition))
	id := model.TraceID{3}
	source.storeSpan(id, "a", "", true)
	directory := t.TempDir()
	_, err := backup.Create(t.Context(), &listingHookCluster{historyCluster: source, editListing: func(listing *client.BackupListing, _ int) error {
		listing.ClusterID = target.replicas[0].directory
		return nil
	}}, directory, new(backup.Progress))
	require.NoError(t, err)
	target.electLeader(0)
	target.restoreBackup(directory)
	target.loseSegment(target.storeSpan(id, "b", "", true))
	target.restoreBackup(directory)
	require.Regexp(t, lostSpanDescription, target.describeHistory(id))
}

func TestLostSegmentThatAnEarlierReleaseRecordedSurvivesAMerge(t *testing.T) {
	t.Parallel()
	for _, isImported := range []bool{true, false} {
		t.Run(fmt.Sprint("imported=", isImported), func(t *testing.T) {
			t.Parallel()
			cluster := startHistoryCluster(t, new(int64))
			intact := cluster.buildRevision(historyTraceID, nil, "a", "", true)
			marked, shard := intact, cluster.getLeaderShard()
			require.NoError(t, history.MarkStorageLoss(&marked, history.ConfirmedLoss, manifest.CauseLostSegmentOrFragment))
			imported, options := intact, ImportOptions{IsRepair: true}
			if isImported {
				cluster.storeSegments(1, intact)
				cluster.loseSegment(cluster.storeSpan(historyTraceID, "b", "", true))
				imported, options.CoveredPosition = marked, shard.GetEndPosition()
			} else {
				var builder segment.Builder
				builder.Add(&marked)
				require.NoError(t, shard.commitImport(cluster.term, &builder, catalog.PackID{}))
			}
			for range 2 {
				result, err := shard.Import(t.Context(), []segment.Page{{Revision: imported}}, options)
				require.NoError(t, err)
				require.Regexp(t, lostSpanDescription, cluster.describeHistory(historyTraceID))
				require.Zero(t, result.RepairedCount)
			}
		})
	}
}

func TestBackupRecordsALossAfterAnInterruptedOne(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	source.storeSpan(historyTraceID, "a", "", true)
	directory := t.TempDir()
	_, err := backup.Create(t.Context(), &listingHookCluster{historyCluster: source, editListing: func(_ *client.BackupListing, count int) error {
		return []error{nil, errInterrupted}[count]
	}}, directory, new(backup.Progress))
	require.ErrorIs(t, err, errInterrupted)
	source.commit(catalog.EncodeLoss(source.storeSpan(historyTraceID, "b", "", true))) // An erasure would change the version of the pack.
	_, err = backup.Create(t.Context(), source, directory, new(backup.Progress))
	require.NoError(t, err)
	target.restoreBackup(directory)
	require.Regexp(t, lostSpanDescription, target.describeHistory(historyTraceID))
}

func TestBackupFailsIfDataIsGivenUpMeanwhile(t *testing.T) {
	t.Parallel()
	source := startHistoryCluster(t, new(int64))
	source.storeSpan(historyTraceID, "a", "", true)
	_, err := backup.Create(t.Context(), &listingHookCluster{historyCluster: source, editListing: func(listing *client.BackupListing, count int) error {
		listing.Shards[0].Packs[0].LossVersion = int64(count)
		return nil
	}}, t.TempDir(), new(backup.Progress))
	require.ErrorContains(t, err, "gave up data during the backup")
}

func TestDamagedManifestIsDetected(t *testing.T) {
	t.Parallel()
	source := startHistoryCluster(t, new(int64))
	source.storeSealedSpan("a")
	source.storeSpan(historyTraceID, "b", "", true)
	directory := source.createBackup()
	path := filepath.Join(directory, "backup.json")
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	verifyBackup := func(content []byte) (backup.RestoreResult, error) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return backup.Restore(t.Context(), nil, directory, new(backup.Progress))
	}
	expected, err := verifyBackup(original)
	require.NoError(t, err)
	for bit := range 8 * len(original) {
		damaged := append([]byte(nil), original...)
		damaged[bit/8] ^= 1 << (bit % 8)
		if actual, err := verifyBackup(damaged); err == nil { // The case of a key does not matter.
			require.Equal(t, expected, actual, "%s", damaged)
		}
	}

	var fields map[string]any
	require.NoError(t, json.Unmarshal(original, &fields))
	indented, err := json.MarshalIndent(fields, "", " ")
	require.NoError(t, err)
	_, err = verifyBackup(indented)
	require.NoError(t, err)

	released := regexp.MustCompile(`,"checksum":"\w+"`).ReplaceAll(original, nil)
	_, err = verifyBackup(released)
	require.NoError(t, err)
	for _, replacement := range []string{`"bytds":$1`, `"bytes":0`} {
		_, err = verifyBackup(regexp.MustCompile(`"bytes":(\d+)`).ReplaceAll(released, []byte(replacement)))
		require.Error(t, err, replacement)
	}
}
