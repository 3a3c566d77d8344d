package store

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// manyBlobCount exceeds one batch of the audit.
const manyBlobCount = 600

// startClusterWithManyBlobs stores each trace in a pack and a blob of its own.
func startClusterWithManyBlobs(t *testing.T, config Config) (*testCluster, *traceGenerator, []model.Revision) {
	config.PackBytes, config.Parity = 1, 1
	cluster, generator := startCluster(t, config, useSmallBlobs), newTraceGenerator(4*largeBlockBytes)
	revisions := generator.generateTraces(manyBlobCount)
	cluster.storeSegments(1, revisions...)
	require.NoError(t, cluster.getLeaderShard().blobs.CloseAllBlobs(t.Context()))
	require.Len(t, cluster.getLeaderShard().getCatalog().ClosedBlobs, manyBlobCount)
	return cluster, generator, revisions
}

func TestManyPacksAreMaintainedIncrementallyAndRefilled(t *testing.T) {
	t.Parallel()
	cluster, generator, revisions := startClusterWithManyBlobs(t, Config{})
	leader := cluster.replicas[0]
	expireOldestPack := func() {
		state := leader.shard.getCatalog()
		path := cluster.getFragmentPath(state.ClosedBlobs[0], 0)
		cluster.commit(catalog.EncodeExpire(state.Sealed[0].GetEndPosition()))
		revisions = revisions[1:]
		testutil.WaitUntil(t, "the expired fragment is deleted", func() bool {
			_, err := os.Stat(path)
			return err != nil
		})
	}
	expireOldestPack() // The audit has now seen all earlier changes.
	// A sweep or a slow poll may also list files, so one round of several must be free of them.
	fewestListed := int64(manyBlobCount)
	for range 3 {
		listedBefore := readMetricValue(t, leader.node.metrics.listedFragments)
		revisions = append(revisions, generator.generateTraces(1)...)
		cluster.storeSegments(1, revisions[len(revisions)-1])
		expireOldestPack()
		fewestListed = min(fewestListed, readMetricValue(t, leader.node.metrics.listedFragments)-listedBefore)
	}
	require.Less(t, fewestListed, int64(30))

	refilled := cluster.replicas[2]
	leader.pause.Lock() // With both peers silent, the refill cannot start.
	cluster.replicas[1].pause.Lock()
	resumePeers := sync.OnceFunc(func() {
		for _, source := range cluster.replicas[:2] {
			source.answerDelay.Store(int64(100 * time.Millisecond))
			source.pause.Unlock()
		}
	})
	t.Cleanup(resumePeers)
	refilled.restartEmpty()
	testutil.WaitForSuccess(t, func() error { // A count from the replay of the log is cached for up to 2 s.
		if progress := fmt.Sprint(refilled.node.CheckReady(nil)); !strings.Contains(progress, "in 599 of 599 packs") {
			return fmt.Errorf("expected 599 missing packs, actual %s", progress)
		}
		return nil
	})
	resumePeers()
	testutil.WaitUntil(t, "the replica refuses reads", func() bool {
		return strings.Contains(fmt.Sprint(refilled.shard.CheckReadable()), "is fetching packs")
	})
	for _, source := range cluster.replicas[:2] {
		source.answerDelay.Store(0)
	}
	testutil.WaitForSuccess(t, func() error { return refilled.node.CheckReady(nil) })
	testutil.WaitForSuccess(t, refilled.shard.CheckReadable)
	cluster.waitForIntactFragments()
	cluster.requireStored(revisions)
	isRebuiltAndUnverified := func(blob catalog.Blob) bool { return blob.Generation > 0 && !blob.IsVerified }
	require.False(t, slices.ContainsFunc(leader.shard.getCatalog().ClosedBlobs, isRebuiltAndUnverified), "the next leader would read them all")
}

func TestSweepFindsVanishedFragmentsInEveryBatch(t *testing.T) {
	t.Parallel()
	cluster, _, _ := startClusterWithManyBlobs(t, Config{RepairDelay: 200 * time.Millisecond})
	cluster.waitForIntactFragments()
	blobs := cluster.getLeaderShard().getCatalog().ClosedBlobs
	for _, index := range []int{1, manyBlobCount - 20} {
		require.NoError(t, os.Remove(cluster.getFragmentPath(blobs[index], 1)))
	}
	cluster.waitForIntactFragments()
}
