package store

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func (c *testCluster) getFragmentPath(blob catalog.Blob, index int) string {
	return fmt.Sprintf("%s/fragments/%s/%s", c.findHolder(blob, index).directory, c.getLeaderShard().formatLogID(), fragment.NewKey(0, &blob, index))
}

// readPieceBodies returns the concatenated bodies of each fragment of the first blob.
func (c *testCluster) readPieceBodies() (bodies [][]byte) {
	shard := c.getLeaderShard()
	blob := shard.getCatalog().ListBlobs()[0]
	for index := range blob.Fragments {
		content, _ := os.ReadFile(c.getFragmentPath(blob, index)) // A repair may have replaced the file.
		var body []byte
		for _, piece := range fragment.FindPieces(fragment.NewKey(shard.logID, &blob, index), content) {
			body = append(body, content[piece.Start+fragment.HeaderBytes:piece.End]...)
		}
		bodies = append(bodies, body)
	}
	return bodies
}

func TestRebuildOfAnyTwoFragmentsWritesTheirOriginalBytes(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5, 6} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			t.Parallel()
			cluster := startClusterInZones(t, Config{ScrubInterval: 50 * time.Millisecond}, useSmallBlobs, make([]string, nodeCount)...)
			revisions := newTraceGenerator(largeBlockBytes).generateTraces(4)
			cluster.storeSegments(2, revisions...)
			cluster.electLeader(0)
			expected := cluster.readPieceBodies()
			for _, indexes := range listPairs(nodeCount) {
				blob := cluster.getLeaderShard().getCatalog().ListBlobs()[0]
				for _, index := range indexes {
					require.NoError(t, os.RemoveAll(cluster.getFragmentPath(blob, index)))
				}
				cluster.waitForIntactFragments()
				require.True(t, slices.EqualFunc(expected, cluster.readPieceBodies(), bytes.Equal), "fragments %v", indexes)
			}
			cluster.requireStored(revisions)
		})
	}
}

// restartWithWrongFragments replaces fragments of the first blob as a faulty rebuild does, in their first stripe.
func (c *testCluster) restartWithWrongFragments(indexes ...int) {
	shard := c.getLeaderShard()
	require.NoError(c.t, shard.blobs.CloseAllBlobs(c.t.Context()))
	c.waitForEqualPackFiles()
	blob := shard.getCatalog().ListBlobs()[0]
	blob.Generation, blob.Fragments = blob.Generation+1, slices.Clone(blob.Fragments)
	contentByPath := make(map[string][]byte)
	for _, index := range indexes {
		content, err := os.ReadFile(c.getFragmentPath(blob, index))
		require.NoError(c.t, err)
		blob.Fragments[index].Version.Generation = blob.Generation
		key := fragment.NewKey(shard.logID, &blob, index)
		stripe := fragment.FindPieces(key, content)[0]
		body := content[stripe.Start+fragment.HeaderBytes : stripe.End]
		slices.Reverse(body)
		fragment.Header{Key: key, Extent: stripe}.Append(content[:stripe.Start], body)
		contentByPath[c.getFragmentPath(blob, index)] = content
	}
	for _, replica := range c.replicas {
		replica.stop()
	}
	for path, content := range contentByPath { // A running leader would discard them as an uncommitted rebuild.
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
	c.commit(catalog.EncodeReplaceBlob(blob))
	for _, replica := range c.replicas {
		replica.start()
	}
	c.electLeader(0)
	c.waitForConnections()
}

func TestWronglyRebuiltFragmentsAreRepairedWithoutARead(t *testing.T) {
	t.Parallel()
	for _, indexes := range [][]int{{0, 4}, {5}} {
		cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 6)...)
		cluster.storeSegments(2, newTraceGenerator(largeBlockBytes).generateTraces(4)...)
		expected := cluster.readPieceBodies()
		cluster.restartWithWrongFragments(indexes...)
		testutil.WaitUntil(t, "the fragments have their original bytes", func() bool {
			return slices.EqualFunc(expected, cluster.readPieceBodies(), bytes.Equal)
		})
	}
}

func TestUnrecoverableRebuildCostsOnlyItsTraces(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 4)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(2)
	for index := range revisions {
		revisions[index].Header.Status, revisions[index].Manifest = model.StatusComplete, (&manifest.Manifest{Status: model.StatusComplete}).Append(nil)
	}
	cluster.storeSegments(1, revisions...)
	cluster.restartWithWrongFragments(0, 2, 3)
	shard := cluster.getLeaderShard()
	testutil.WaitUntil(t, "the blob is degraded", func() bool { return shard.blobs.CountDegradedBytes() > 0 })
	testutil.WaitUntil(t, "the loss is accepted", func() bool {
		lostBytes, err := shard.AcceptDataLoss(t.Context())
		return err == nil && lostBytes > 0
	})
	testutil.WaitUntil(t, "the loss is recorded", func() bool { return len(shard.getCatalog().ListBlobs()[0].Lost) > 0 })
	testutil.WaitUntil(t, "the blob is not degraded", func() bool { return shard.blobs.CountDegradedBytes() == 0 })
	require.Equal(t, "incomplete [storage_lost true] complete [] ", describeTraces(t, shard, listTraceIDs(revisions)))
	cluster.requireStored(revisions[1:])
}

func TestPurgeErasesTheSpanDataOfLostSegments(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{DisableCompression: true, ScrubInterval: 50 * time.Millisecond}, useSmallBlobs, make([]string, 5)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(3)
	for _, revision := range revisions {
		cluster.electLeader(0)
		cluster.storeSegments(1, revision)
	}
	cluster.waitForEqualPackFiles()
	cluster.requireStored(revisions)
	cluster.deleteSecondPack(true)
	shard := cluster.getLeaderShard()
	testutil.WaitUntil(t, "the loss is recorded", func() bool {
		lostBytes, err := shard.AcceptDataLoss(t.Context())
		return err == nil && lostBytes > 0
	})
	cluster.waitForConnections()
	cluster.waitForIntactFragments()
	isStored := func() bool {
		return bytes.Contains(lifecycleFixture{}.readStoredBytes(cluster), revisions[1].Data[0].Blocks[:16])
	}
	require.True(t, isStored())
	require.NoError(t, shard.Delete(t.Context(), listTraceIDs(revisions[1:2])))
	_, err := shard.Purge(t.Context())
	require.NoError(t, err)
	require.False(t, isStored())
	cluster.requireStored([]model.Revision{revisions[0], revisions[2]})
}

func TestFileOfAnUncommittedRebuildIsDeleted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, oneParity, useSmallBlobs)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(1)
	cluster.storeSegments(1, revisions...)
	blob := cluster.getLeaderShard().getCatalog().ListBlobs()[0]
	blob.Fragments = slices.Clone(blob.Fragments)
	blob.Fragments[0].Version.Generation = 2
	require.NoError(t, os.WriteFile(cluster.getFragmentPath(blob, 0), nil, 0o600))
	cluster.electLeader(1)
	cluster.waitForIntactFragments()
	cluster.requireStored(revisions)
}

// The files of the uncommitted rebuild have one valid stripe of zeros in place of both lost stripes.
func TestAcceptedLossIsRecordedAfterAnUncommittedRebuild(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 4)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(2)
	for index := range revisions {
		revisions[index].Header.Status, revisions[index].Manifest = model.StatusComplete, (&manifest.Manifest{Status: model.StatusComplete}).Append(nil)
	}
	cluster.storeSegments(1, revisions...)
	cluster.waitForEqualPackFiles()
	require.NoError(t, cluster.getLeaderShard().blobs.CloseAllBlobs(t.Context()))
	blob := cluster.getLeaderShard().getCatalog().ListBlobs()[0]
	leader := cluster.leader.Load()
	var paths []string
	for index := range blob.Fragments {
		paths = append(paths, cluster.getFragmentPath(blob, index))
	}
	leader.stop() // No repair may run between the removals.
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	leader.start()
	cluster.waitForConnections()
	acceptLoss := func() {
		cluster.electLeader(0)
		shard := cluster.getLeaderShard()
		testutil.WaitForSuccess(t, func() error {
			_, err := shard.AcceptDataLoss(t.Context())
			return err
		})
		testutil.WaitUntil(t, "the blob is rebuilt", func() bool { return shard.getCatalog().ListBlobs()[0].Generation > 0 })
	}
	cluster.discardCommitsOf(acceptLoss)
	acceptLoss()
	require.Equal(t, "incomplete [storage_lost true] incomplete [storage_lost true] ", describeTraces(t, cluster.getLeaderShard(), listTraceIDs(revisions)))
}
