package store

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// largeBlockBytes makes each revision large enough for a stripe of its own.
const largeBlockBytes = 2100

// lifecycleFixture adapts the tests of retention, deletion and backup to one way of storing span data.
type lifecycleFixture struct {
	config     Config
	readBucket func(*Shard) []byte // Optional.
}

func useSmallBlobs(node *Node) {
	node.packBytes = min(node.packBytes, 128<<10)
	node.minSlowDelay = time.Minute // A busy test machine must not change the layouts.
	node.maintenanceInterval = 10 * time.Millisecond
}

func runLifecycleSuite(t *testing.T, fixture lifecycleFixture) {
	for name, test := range map[string]func(*testing.T, lifecycleFixture){
		"RetentionCountsFromLatestTrigger":  testRetentionCountsFromLatestTrigger,
		"TriggerDuringExpiryIsNotLost":      testTriggerDuringExpiryIsNotLost,
		"PurgeRemovesEveryCopy":             testPurgeRemovesEveryCopy,
		"PurgeFreesSpace":                   testPurgeFreesSpace,
		"TombstonesExpireOnlyAfterAPurge":   testTombstonesExpireOnlyAfterAPurge,
		"BackupIsImportedBesideOtherWrites": testBackupIsImportedBesideOtherWrites,
		"SharedBytesAreStoredOnce":          testSharedBytesAreStoredOnce,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, fixture)
		})
	}
}

// addPendingTrigger makes each trace look as if it was first triggered long ago, and again after the expiry margin.
func (c *testCluster) addPendingTrigger(revisions []model.Revision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range listTraceIDs(revisions) {
		c.pendingTriggers[id] = []model.Trigger{{Name: "again", AcceptedAtUnixMicro: time.Now().Add(time.Hour).UnixMicro()}}
	}
}

func generateOldTraces(generator *traceGenerator, count int) []model.Revision {
	revisions := generator.generateTraces(count)
	for index := range revisions {
		revisions[index].Header.AcceptedAtUnixMicro = int64(1000 + index)
	}
	return revisions
}

func testRetentionCountsFromLatestTrigger(t *testing.T, fixture lifecycleFixture) {
	cluster, generator := startCluster(t, fixture.config, useSmallBlobs), newTraceGenerator(largeBlockBytes)
	first := generateOldTraces(generator, 9)
	second := generator.reviseTraces(first)
	third := generator.reviseTraces(second)
	cluster.storeSegments(4, slices.Concat(first, second)...)
	cluster.electLeader(1)
	shard := cluster.getLeaderShard()
	cluster.requireStored(slices.Concat(first, second))
	state := shard.getCatalog()
	require.Equal(t, state.EndPosition, shard.limitExpiry(state, state.EndPosition))

	cluster.addPendingTrigger(third)
	require.Zero(t, shard.limitExpiry(state, state.EndPosition), "start position while the trigger is pending")
	withoutTrigger := generator.generateNextRevision(first[1].Header)
	cluster.storeSegments(2, third[0], withoutTrigger)
	retriggered := []model.Revision{first[0], second[0], third[0]}
	cluster.requireStored(append([]model.Revision{first[1], withoutTrigger}, retriggered...))

	cluster.commit(catalog.EncodeExpire(state.EndPosition))
	cluster.requireLookup(first, retriggered)
	requireSearch(t, shard, retriggered, model.Query{})
}

func testTriggerDuringExpiryIsNotLost(t *testing.T, fixture lifecycleFixture) {
	cluster, generator := startCluster(t, fixture.config, useSmallBlobs), newTraceGenerator(largeBlockBytes)
	orphans := generator.reviseTraces(generateOldTraces(generator, 1))
	orphans[0].Manifest = (&manifest.Manifest{Status: model.StatusComplete}).Append(nil)
	cluster.addPendingTrigger(orphans)
	cluster.storeSegments(1, orphans...)
	require.Equal(t, "incomplete [storage_lost true] ", describeTraces(t, cluster.getLeaderShard(), listTraceIDs(orphans)))
}

// readStoredBytes returns the content of all files of the running nodes, and of the bucket.
func (fixture lifecycleFixture) readStoredBytes(cluster *testCluster) (content []byte) {
	for _, replica := range cluster.listRunningReplicas() {
		_ = filepath.WalkDir(replica.directory, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // It may be a directory, or deleted by now.
			content = append(content, data...)
			return nil
		})
	}
	if fixture.readBucket != nil {
		content = append(content, fixture.readBucket(cluster.getLeaderShard())...)
	}
	return content
}

func testPurgeRemovesEveryCopy(t *testing.T, fixture lifecycleFixture) {
	const secretTerm = "secret-service"
	fixture.config.DisableCompression = true
	cluster, generator := startCluster(t, fixture.config, useSmallBlobs), newTraceGenerator(largeBlockBytes)
	kept, deleted := generator.generateTraces(30), generator.generateTraces(1)
	deleted[0].Header.Terms = model.AppendTerm(deleted[0].Header.Terms, model.TermService, secretTerm)
	for range 2 {
		deleted = append(deleted, generator.generateNextRevision(deleted[len(deleted)-1].Header))
	}
	secrets := [][]byte{[]byte(secretTerm), binary.LittleEndian.AppendUint64(nil, xxhash.Sum64String(secretTerm)+uint64(model.TermService))}
	for _, revision := range deleted {
		secrets = append(secrets, revision.Manifest[:16], revision.Data[0].Blocks[:16], revision.Data[hostsPerTrace-1].Blocks[:16])
	}
	countSecrets := func() int {
		content := fixture.readStoredBytes(cluster)
		return len(slices.DeleteFunc(slices.Clone(secrets), func(secret []byte) bool { return !bytes.Contains(content, secret) }))
	}

	// Two leaders write the trace without a commit: one after a committed segment, and one in a pack of its own.
	cluster.storeSegments(2, kept[:2]...)
	for index := range 2 {
		_, err := cluster.write(deleted[0])
		require.NoError(t, err)
		cluster.electLeader(1 - index)
	}
	cluster.storeSegments(3, slices.Concat(kept[2:10], deleted[:1], kept[10:28], deleted[1:2], kept[28:29])...)
	cluster.requireStored(deleted[:2])
	testutil.WaitUntil(t, "two revisions are stored", func() bool { return countSecrets() == len(secrets)-3 })

	cluster.replicas[2].stop()
	require.NoError(t, cluster.getLeaderShard().Delete(t.Context(), listTraceIDs(deleted)))
	cluster.storeSegments(2, deleted[2], kept[29])
	cluster.requireLookup(slices.Concat(kept, deleted), kept)
	requireSearch(t, cluster.getLeaderShard(), kept, model.Query{})
	silentNodes, err := cluster.getLeaderShard().Purge(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"node-2"}, slices.Compact(silentNodes))
	require.Zero(t, countSecrets())

	cluster.replicas[2].start()
	testutil.WaitUntil(t, "the node that was down is purged", func() bool { return countSecrets() == 0 })
	cluster.replicas[1].restartEmpty()
	cluster.waitForConnections()
	cluster.requireLookup(slices.Concat(kept, deleted), kept)
	requireSearch(t, cluster.replicas[1].shard, kept, model.Query{})
}

func TestPurgeWaitsForABrieflyPausedReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{}, useSmallBlobs)
	cluster.replicas[1].pause.Lock()
	time.AfterFunc(2*peer.PollTimeout, cluster.replicas[1].pause.Unlock)
	silentNodes, err := cluster.getLeaderShard().Purge(t.Context())
	require.NoError(t, err)
	require.Empty(t, silentNodes)
}

// measureAllocatedBytes returns the disk space of the packs and fragments, and the size of the objects.
func (fixture lifecycleFixture) measureAllocatedBytes(cluster *testCluster) (size int64) {
	for _, replica := range cluster.nodes {
		for _, path := range append(replica.listFiles("packs/*"), replica.listFiles(fragmentPattern)...) {
			if status, err := os.Stat(path); err == nil {
				size += status.Sys().(*syscall.Stat_t).Blocks * 512
			}
		}
	}
	if fixture.readBucket != nil {
		size += int64(len(fixture.readBucket(cluster.getLeaderShard())))
	}
	return size
}

func testPurgeFreesSpace(t *testing.T, fixture lifecycleFixture) {
	fixture.config.ScrubInterval = 100 * time.Millisecond
	for _, blockBytes := range []int{100, largeBlockBytes} {
		cluster, generator := startCluster(t, fixture.config, useSmallBlobs), newTraceGenerator(blockBytes)
		revisions := generator.generateTraces(100)
		revisions[20].Shared = generator.generateBytes(500)
		cluster.storeSegments(2, revisions[:50]...)
		cluster.electLeader(1)
		cluster.storeSegments(1, revisions[50:]...)
		cluster.requireStored(revisions)
		shard := cluster.getLeaderShard()
		allocatedBytes, size := fixture.measureAllocatedBytes(cluster), shard.getCatalog().GetSize()
		kept := slices.Concat(revisions[:3], revisions[45:46])
		for _, deleted := range [][]model.Revision{revisions[3:11], revisions[11:45], revisions[46:]} {
			require.NoError(t, shard.Delete(t.Context(), listTraceIDs(deleted)))
			_, err := shard.Purge(t.Context())
			require.NoError(t, err)
		}
		require.Less(t, fixture.measureAllocatedBytes(cluster), allocatedBytes*6/10)
		require.Less(t, shard.getCatalog().GetSize(), size/10)
		restored, err := catalog.Decode(shard.getCatalog().Encode())
		require.NoError(t, err)
		require.Equal(t, shard.getCatalog().GetSize(), restored.GetSize())
		require.Equal(t, shard.getCatalog().Sealed[0].Removed, restored.Sealed[0].Removed)

		require.NoError(t, shard.purgeAfterTombstoneLifetime())
		var corruptBytes dto.Metric
		require.NoError(t, shard.node.metrics.corruptBytes.Write(&corruptBytes))
		require.Zero(t, corruptBytes.GetCounter().GetValue())
		for _, replica := range []*testReplica{cluster.replicas[0], cluster.replicas[2]} {
			replica.restartEmpty()
			cluster.waitForConnections()
			testutil.WaitUntil(t, "the replica holds all segments", replica.shard.HoldsAllSegments)
			testutil.WaitForSuccess(t, func() error { return replica.node.CheckReady(nil) })
		}
		require.NoError(t, os.RemoveAll(cluster.replicas[0].listFiles("index")[0]+"/"+restored.Sealed[0].ID.String()+".table"))
		cluster.requireLookup(revisions, kept)
		requireSearch(t, cluster.replicas[0].shard, kept, model.Query{})
		require.Len(t, slices.Concat(readBackupPages(t, shard)...), len(kept))
		require.Less(t, fixture.measureAllocatedBytes(cluster), allocatedBytes*6/10)
		for position := int64(0); position < restored.EndPosition; {
			position, err = shard.visitSegment(t.Context(), position, func(FinishedTrace) error { return nil })
			require.NoError(t, err)
		}
	}
}

func testTombstonesExpireOnlyAfterAPurge(t *testing.T, fixture lifecycleFixture) {
	cluster := startCluster(t, fixture.config, useSmallBlobs)
	shard, revisions := cluster.getLeaderShard(), newTraceGenerator(largeBlockBytes).generateTraces(3)
	cluster.storeSegments(3, revisions...)
	require.NoError(t, shard.Delete(t.Context(), listTraceIDs(revisions[:1])))
	isStored := func() bool { return bytes.Contains(fixture.readStoredBytes(cluster), revisions[0].Data[0].Blocks[:16]) }
	require.NoError(t, shard.purgeIfDue(time.Now()))
	require.True(t, isStored())
	require.NoError(t, shard.purgeIfDue(time.Now().Add(2*purgeDelay)))
	require.False(t, isStored())
	require.Len(t, shard.getCatalog().Tombstones, 1)
	require.NoError(t, shard.purgeAfterTombstoneLifetime())
	require.Empty(t, shard.getCatalog().Tombstones)
	cluster.requireLookup(revisions, revisions[1:])
}

func readBackupPages(t *testing.T, shard *Shard) (chunks [][]segment.Page) {
	log, err := shard.ListBackupPacks(t.Context())
	require.NoError(t, err)
	for _, pack := range log.Packs {
		for offset := int64(0); offset < pack.Length; {
			chunk, err := shard.ReadBackupChunk(t.Context(), BackupRange{pack.ID, catalog.Extent{Start: offset, End: pack.Length}})
			require.NoError(t, err)
			if offset = chunk.End; len(chunk.Segment) > 0 {
				pages, err := segment.DecodePages(chunk.Segment)
				require.NoError(t, err)
				chunks = append(chunks, pages)
			}
		}
	}
	return chunks
}

func testBackupIsImportedBesideOtherWrites(t *testing.T, fixture lifecycleFixture) {
	source, target := startCluster(t, fixture.config, useSmallBlobs), startCluster(t, fixture.config, useSmallBlobs)
	generator := newTraceGenerator(largeBlockBytes)
	kept, deleted, live := generateOldTraces(generator, 40), generator.generateTraces(2), generator.generateTraces(40)
	revised := generator.reviseTraces(kept)
	kept[0].Shared, revised[1].Shared = generator.generateBytes(500), generator.generateBytes(500)
	source.addPendingTrigger(revised[:1])
	kept = append(kept, revised...)
	source.storeSegments(3, slices.Concat(deleted, kept)...)
	require.NoError(t, source.getLeaderShard().Delete(t.Context(), listTraceIDs(deleted[:1])))
	require.NoError(t, source.getLeaderShard().purgeAfterTombstoneLifetime())
	require.NoError(t, source.getLeaderShard().Delete(t.Context(), listTraceIDs(deleted[1:])))

	chunks := readBackupPages(t, source.replicas[1].shard)
	importChunks := func(total *int) error {
		for _, pages := range chunks {
			result, err := target.getLeaderShard().Import(t.Context(), pages, ImportOptions{})
			if err != nil {
				return err
			}
			*total += result.AddedCount
		}
		return nil
	}
	var first, repeated int
	var imports errgroup.Group
	imports.Go(func() error { return importChunks(&first) })
	target.storeSegments(1, live...)
	require.NoError(t, imports.Wait())
	require.NoError(t, importChunks(&repeated))
	require.Equal(t, []int{40, 0}, []int{first, repeated})
	target.requireLookup(slices.Concat(kept, deleted, live), slices.Concat(kept, live))
	requireSearch(t, target.getLeaderShard(), slices.Concat(kept, live), model.Query{})
}

func testSharedBytesAreStoredOnce(t *testing.T, fixture lifecycleFixture) {
	cluster, generator := startCluster(t, fixture.config, useSmallBlobs), newTraceGenerator(10)
	revisions, shared := generator.generateTraces(60), generator.generateBytes(100_000)
	for index := range revisions {
		revisions[index].Shared = [][]byte{nil, shared[:10], shared}[index%3]
	}
	cluster.storeSegments(len(revisions), revisions...)
	cluster.requireStored(revisions)
	require.Less(t, cluster.getLeaderShard().getCatalog().GetSize(), int64(len(shared)*3/2))
}
