package store

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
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
	require.NoError(t, shard.purgeIfDue(time.Now().Add(2*tombstoneLifetime)))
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
			pages, err := segment.DecodePages(chunk.Segment)
			require.NoError(t, err)
			chunks, offset = append(chunks, pages), chunk.End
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
	require.NoError(t, source.getLeaderShard().purgeIfDue(time.Now().Add(2*tombstoneLifetime)))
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
