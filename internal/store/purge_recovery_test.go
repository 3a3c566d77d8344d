package store

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// readBackupPages returns the trace of each page that a backup gets.
func (c *testCluster) readBackupPages() (ids []model.TraceID, err error) {
	shard := c.getLeaderShard()
	for _, pack := range shard.getCatalog().ListPacks() {
		chunk, err := shard.ReadBackupChunk(c.t.Context(), BackupRange{Pack: pack.ID, Extent: catalog.Extent{End: pack.Length}})
		if err != nil {
			return nil, err
		}
		pages, _ := segment.DecodePages(chunk.Segment) // It fails for an empty chunk.
		for _, page := range pages {
			ids = append(ids, page.Header.TraceID)
		}
	}
	return ids, nil
}

func TestPurgeKeepsTheParityOfStoredTraces(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 6)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(2)
	cluster.storeSegments(2, revisions...)
	cluster.replicas[0].stop()
	cluster.config.Parity = 1
	cluster.replicas[0].start()
	cluster.electLeader(0)
	cluster.waitForConnections()
	shard := cluster.getLeaderShard()
	require.NoError(t, shard.Delete(t.Context(), listTraceIDs(revisions[:1])))
	_, err := shard.Purge(t.Context())
	require.NoError(t, err)
	blob := shard.getCatalog().ListBlobs()[0]
	require.Positive(t, blob.Generation)
	require.Len(t, blob.Fragments, blob.DataCount+2)
	countByNode := map[string]int{}
	for _, stored := range blob.Fragments {
		countByNode[stored.Node]++
	}
	counts := slices.Sorted(maps.Values(countByNode))
	require.Equal(t, blob.DataCount, len(blob.Fragments)-counts[len(counts)-1]-counts[len(counts)-2], "fragments after the loss of two nodes")
}

func TestPurgeAfterALossDoesNotChangeTheLossVersion(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 5)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(2)
	cluster.storeSegments(1, revisions...)
	shard, last := cluster.getLeaderShard(), cluster.builder.GetEncoded()
	loss := catalog.Loss{Pack: last.Pack, Extent: last.GetExtent()}
	require.NoError(t, shard.sealEarlierWrites(t.Context(), cluster.term))
	cluster.commit(catalog.EncodeLoss(loss))
	cluster.commit(catalog.EncodeErasure(catalog.Erasure{Pack: loss.Pack, Segments: catalog.ExtentSet{loss.Extent}}))
	before, err := shard.ListBackupPacks(t.Context())
	require.NoError(t, err)
	require.NoError(t, shard.Delete(t.Context(), []model.TraceID{{1}}))
	_, err = shard.Purge(t.Context())
	require.NoError(t, err)
	require.Positive(t, shard.getCatalog().ListBlobs()[0].Generation)
	after, err := shard.ListBackupPacks(t.Context())
	require.NoError(t, err)
	require.Equal(t, before.Packs[0].LossVersion, after.Packs[0].LossVersion)
}

func TestBackupLeavesOutAnExpiredPageWhosePayloadIsErased(t *testing.T) {
	t.Parallel()
	for _, batchSize := range []int{1, 2} {
		cluster, generator := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 5)...), newTraceGenerator(largeBlockBytes)
		revisions := generator.generateTraces(2)
		revisions[0].Header.AcceptedAtUnixMicro = 1000
		cluster.storeSegments(1, revisions[0])
		cluster.electLeader(0)
		late := generator.generateNextRevision(revisions[0].Header)
		cluster.storeSegments(batchSize, late, revisions[1])
		shard := cluster.getLeaderShard()
		require.NoError(t, shard.sealEarlierWrites(t.Context(), cluster.term))
		traces, state, err := shard.readCurrentTraces(t.Context(), listTraceIDs(revisions[:1]), nil)
		require.NoError(t, err)
		cluster.commit(catalog.EncodeExpire(state.Sealed[0].GetEndPosition()))
		require.NoError(t, shard.blobs.ErasePayloads(t.Context(), []segment.Pointer{traces[0].Pages[1].Payload}))
		ids, err := cluster.readBackupPages()
		require.NoError(t, err)
		require.Equal(t, listTraceIDs(revisions[1:]), ids, "%d pages per segment", batchSize)
	}
}

func TestRepeatedDeletionRecordsAnUndonePurgeOfTheBucket(t *testing.T) {
	t.Parallel()
	client := testserver.StartS3(t)
	for _, batchSize := range []int{1, 3} {
		cluster := bucketCluster{startCluster(t, Config{Backend: BackendS3, DisableCompression: true, S3: s3.Config{
			Endpoint: client.EndpointURL().String(), Region: testserver.S3Region, Bucket: testserver.S3Bucket, Prefix: "test",
			AccessKeyID: testserver.S3AccessKeyID, SecretAccessKey: testserver.S3SecretAccessKey,
		}}, useSmallBlobs), client}
		revisions := newTraceGenerator(500).generateTraces(3)
		cluster.storeSegments(batchSize, revisions...)
		cluster.mergeOpenPack()
		cluster.requireStored(revisions)
		shard, key := cluster.getLeaderShard(), cluster.listKeys()[0]
		pack := shard.getCatalog().Sealed[0]
		rows, err := shard.listPackRows(shard.getCatalog(), pack)
		require.NoError(t, err)
		content, erased := cluster.readObject(key), catalog.Extent{Start: int64(rows[0].PageOffset), End: int64(rows[0].PageOffset + rows[0].PageLength)}
		if batchSize == 1 {
			header, err := segment.DecodeHeader(content)
			require.NoError(t, err)
			erased = header.GetExtent()
		}
		require.NoError(t, segment.ErasePages(content, segment.Location{LogID: shard.logID, Pack: pack.ID}, catalog.ExtentSet{erased}))
		cluster.writeObject(key, content)

		require.NoError(t, shard.RepeatDeletions(t.Context(), []catalog.Tombstone{{TraceID: rows[0].TraceID, DeletedAtUnixMicro: time.Now().UnixMicro()}}))
		testutil.WaitForSuccess(t, func() error {
			_, err := cluster.readBackupPages()
			return err
		})
		require.NoError(t, shard.Delete(t.Context(), listTraceIDs(revisions[1:2])))
		_, err = shard.Purge(t.Context())
		require.NoError(t, err)
		require.False(t, bytes.Contains(cluster.readObject(key), revisions[1].Data[0].Blocks[:16]))
		cluster.requireStored(revisions[2:])
	}
}

func TestBackupFromBeforeARecoveryDoesNotCoverALaterLoss(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	cluster.storeSpan(historyTraceID, "a", "", true)
	var directory string
	cluster.discardCommitsOf(func() {
		for range 3 {
			cluster.storeSpan(model.TraceID{2}, "discarded", "", true)
		}
		directory = cluster.createBackup()
	})
	cluster.electLeader(0)
	cluster.loseSegment(cluster.storeSpan(historyTraceID, "lost", "", true))
	cluster.restoreBackup(directory)
	require.Equal(t, "incomplete [a] [store]", cluster.describeHistory(historyTraceID))
}

func TestPurgeBeforeTheRepairOfAnUndonePurgeKeepsTheOtherTraces(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 5)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(4)
	deletedIDs := listTraceIDs(revisions[:1])
	cluster.storeSegments(2, revisions...)
	cluster.waitForEqualPackFiles()
	cluster.discardCommitsOf(func() {
		require.NoError(t, cluster.getLeaderShard().Delete(t.Context(), deletedIDs))
		cluster.replicas[2].stop()
		cluster.waitForConnections()
		_, err := cluster.getLeaderShard().Purge(t.Context())
		require.NoError(t, err)
		cluster.leader.Store(nil)
	})
	shard := cluster.replicas[2].shard
	traces, _, err := shard.readCurrentTraces(t.Context(), deletedIDs, nil)
	require.NoError(t, err)
	shard.stopTasks() // No audit repairs the blob.
	cluster.electLeader(2)
	require.NoError(t, shard.blobs.CloseAllBlobs(t.Context()))
	cluster.commit(catalog.EncodeBlobLoss([]catalog.BlobID{shard.getCatalog().ClosedBlobs[0].ID}))
	require.NoError(t, shard.Delete(t.Context(), deletedIDs))
	require.NoError(t, shard.blobs.ErasePayloads(t.Context(), []segment.Pointer{traces[0].Pages[0].Payload}))
	require.Empty(t, shard.getCatalog().ClosedBlobs[0].Lost)
	stored, err := shard.Lookup(t.Context(), listTraceIDs(revisions[1:]), true)
	require.NoError(t, err)
	for index, trace := range stored {
		require.Equal(t, revisions[index+1].Data, trace[0].Data)
	}
}
