package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const fragmentPattern = "fragments/*/*.fragment"

// oneParity makes three nodes use erasure coding.
var oneParity = Config{Parity: 1}

func TestErasureCodedLifecycle(t *testing.T) {
	t.Parallel()
	runLifecycleSuite(t, lifecycleFixture{config: oneParity})
}

func TestWholeCopyLifecycle(t *testing.T) {
	t.Parallel()
	runLifecycleSuite(t, lifecycleFixture{})
}

func (c *testCluster) measureFiles(pattern string) (size int64) {
	for _, replica := range c.nodes {
		for _, path := range replica.listFiles(pattern) {
			if status, err := os.Stat(path); err == nil {
				size += status.Size()
			}
		}
	}
	return size
}

// waitForIntactFragments waits until the running members hold exactly the files of the catalog, with valid checksums.
func (c *testCluster) waitForIntactFragments() {
	c.t.Helper()
	testutil.WaitForSuccess(c.t, func() error {
		shard, fileCount := c.getLeaderShard(), 0
		holders := make(map[string]*testReplica)
		for _, replica := range c.nodes {
			if replica.node != nil && !replica.isRemoved {
				holders[replica.name], fileCount = replica, fileCount+len(replica.listFiles(fragmentPattern))
			}
		}
		for _, blob := range shard.getCatalog().ListBlobs() {
			for index, stored := range blob.Fragments {
				key, holder := fragment.NewKey(shard.logID, &blob, index), holders[stored.Node]
				if holder == nil {
					return fmt.Errorf("%s is on %s", key, stored.Node)
				}
				content, _ := os.ReadFile(fmt.Sprintf("%s/fragments/%s/%s", holder.directory, shard.formatLogID(), key))
				if fileCount--; len(blob.Extents.Subtract(catalog.NewExtentSet(fragment.FindPieces(key, content)))) > 0 {
					return fmt.Errorf("%s on %s is damaged", key, stored.Node)
				}
			}
		}
		if fileCount != 0 {
			return fmt.Errorf("%d files are not in the catalog", fileCount)
		}
		return nil
	})
}

func (r *testReplica) removeFromCluster() {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	r.isRemoved = true
}

func listPairs(count int) (pairs [][]int) {
	for second := range count {
		for first := range second {
			pairs = append(pairs, []int{first, second})
		}
	}
	return pairs
}

func TestTracesSurviveLossOfAnyNodeOrZone(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		zones            []string
		parity           int
		expectedOverhead float64
		failures         [][]int
	}{
		"three nodes":               {make([]string, 3), 0, 0, listPairs(3)},
		"four nodes":                {make([]string, 4), 0, 2, listPairs(4)},
		"six nodes":                 {make([]string, 6), 0, 1.5, listPairs(6)},
		"three zones":               {strings.Split("abcabc", ""), 0, 1.5, listPairs(6)},
		"one parity, three nodes":   {make([]string, 3), 1, 1.5, [][]int{{0}, {1}, {2}}},
		"one parity, five nodes":    {make([]string, 5), 1, 4.0 / 3, [][]int{{0}, {1}, {2}, {3}, {4}}},
		"one parity, three zones":   {strings.Split("abcabc", ""), 1, 1.5, [][]int{{0, 3}, {1, 4}, {2, 5}}},
		"one parity, unequal zones": {strings.Split("abaa", ""), 1, 2, [][]int{{0, 2, 3}, {1}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterInZones(t, Config{Parity: test.parity}, useSmallBlobs, test.zones...)
			revisions := newTraceGenerator(largeBlockBytes).generateTraces(36)
			for index := range 3 {
				cluster.electLeader(index)
				cluster.storeSegments(1+3*index, revisions[12*index:][:12]...)
			}
			cluster.waitForEqualPackFiles()
			state := cluster.getLeaderShard().getCatalog()
			require.InDelta(t, test.expectedOverhead, float64(cluster.measureFiles(fragmentPattern))/float64(max(1, state.GetSize()-state.EndPosition)), 0.001)
			for _, indexes := range test.failures {
				for _, index := range indexes {
					cluster.nodes[index].stop()
				}
				cluster.requireStored(revisions)
				for _, index := range indexes {
					cluster.nodes[index].start()
				}
				cluster.waitForConnections()
			}
		})
	}
}

func TestWritesAndReadsAvoidPausedAndFullNodes(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{MinFreeDiskBytes: 8000}, useSmallLimits, make([]string, 8)...) // 4+2 and two spare nodes.
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(40)
	cluster.electLeader(2)
	cluster.storeSegments(2, revisions[:14]...)
	paused, full := cluster.nodes[3], cluster.nodes[4]
	paused.pause.Lock()
	resume := sync.OnceFunc(paused.pause.Unlock)
	defer resume()
	full.freeBytes.Store(0)
	testutil.WaitUntil(t, "the disk is full", func() bool { return !full.node.disk.HasSpace() })
	cluster.storeSegments(2, revisions[14:]...)
	cluster.requireStored(revisions)
	blobs := cluster.getLeaderShard().getCatalog().ListBlobs()
	for _, stored := range blobs[len(blobs)-1].Fragments {
		require.NotContains(t, []string{paused.name, full.name}, stored.Node)
	}
	resume()
	full.freeBytes.Store(testDiskBytes)
	cluster.waitForConnections()
	cluster.waitForIntactFragments()
}

func TestReadOfDamagedFragmentWaitsForSlowParity(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, oneParity, useSmallBlobs)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(1)
	cluster.storeSegments(1, revisions...)
	blob := cluster.getLeaderShard().getCatalog().ListBlobs()[0]
	damaged, slow := cluster.findHolder(blob, 0), cluster.findHolder(blob, blob.DataCount)
	corruptFile(t, damaged.listFiles(fragmentPattern)[0], 0.4)
	slow.pause.Lock()
	time.AfterFunc(2*time.Second, slow.pause.Unlock) // Longer than the hedge timeout.
	actual, err := damaged.shard.Lookup(t.Context(), listTraceIDs(revisions), true)
	require.NoError(t, err)
	require.Equal(t, revisions, actual[0])
}

func (c *testCluster) findHolder(blob catalog.Blob, fragmentIndex int) *testReplica {
	return c.nodes[slices.IndexFunc(c.nodes, func(r *testReplica) bool { return r.name == blob.Fragments[fragmentIndex].Node })]
}

func TestDamagedFragmentIsRebuilt(t *testing.T) {
	t.Parallel()
	damages := map[string]func(*testing.T, string){
		"flipped":   func(t *testing.T, path string) { corruptFile(t, path, 0.4) },
		"truncated": func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 5000)) },
		"deleted":   func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
	}
	for detection, names := range map[string][]string{
		"scrub": {"flipped", "deleted"}, "read": {"flipped", "truncated", "deleted"}, "restart": {"truncated", "deleted"}, "write": {"truncated", "deleted"},
	} {
		for _, name := range names {
			t.Run(detection+"/"+name, func(t *testing.T) {
				t.Parallel()
				config := oneParity
				if detection == "scrub" {
					config.ScrubInterval = 50 * time.Millisecond
				}
				cluster := startCluster(t, config, useSmallBlobs)
				generator := newTraceGenerator(largeBlockBytes)
				revisions := generator.generateTraces(4)
				cluster.storeSegments(2, revisions...)
				// The first fragment has data whatever the code is.
				blobs := cluster.getLeaderShard().getCatalog().ListBlobs()
				blob := blobs[len(blobs)-1]
				replica := cluster.findHolder(blob, 0)
				damages[name](t, replica.listFiles("fragments/*/" + fragment.NewKey(0, &blob, 0).String())[0])
				switch detection {
				case "read":
					cluster.requireStored(revisions)
				case "restart":
					cluster.electLeader(2)
					replica.stop()
					replica.start()
				case "write":
					revisions = append(revisions, generator.generateTraces(1)...)
					cluster.storeSegments(1, revisions[4])
				}
				cluster.waitForIntactFragments()
				cluster.waitForConnections()
				cluster.replicas[2].stop()
				cluster.requireStored(revisions)
			})
		}
	}
}

func TestFragmentsLeaveRemovedNodes(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 5)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(30)
	cluster.electLeader(2)
	cluster.storeSegments(3, revisions...)
	for _, removed := range cluster.nodes[3:] {
		removed.removeFromCluster()
	}
	for _, removed := range cluster.nodes[3:] {
		testutil.WaitForSuccess(t, removed.node.holders.CheckRemoved)
		require.Empty(t, removed.listFiles(fragmentPattern))
		removed.stop()
	}
	for _, replica := range cluster.replicas {
		replica.stop()
		cluster.requireStored(revisions)
		replica.start()
		cluster.waitForConnections()
	}
}

func TestFragmentsOfSilentNodeAreRebuiltAfterDelay(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{RepairDelay: 200 * time.Millisecond}, useSmallBlobs, make([]string, 7)...) // 4+2 and a spare node.
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(30)
	cluster.storeSegments(3, revisions...)
	cluster.waitForEqualPackFiles()
	cluster.nodes[3].stop()
	cluster.waitForIntactFragments()
	cluster.nodes[1].stop()
	cluster.nodes[2].stop()
	cluster.requireStored(revisions)
}

func TestEmptyNodeIsNotReadyWhileAShardHasNoLeader(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 4)...)
	revisions, emptied := newTraceGenerator(largeBlockBytes).generateTraces(6), cluster.nodes[3]
	cluster.storeSegments(3, revisions...)
	cluster.leader.Store(nil)
	emptied.restartEmpty()
	cluster.waitForConnections()
	require.ErrorContains(t, emptied.node.CheckReady(nil), "no leader has checked")
	cluster.electLeader(1)
	testutil.WaitForSuccess(t, emptied.node.holders.CheckReady)
	cluster.nodes[0].stop()
	cluster.requireStored(revisions)
}

func TestExpiredFragmentsAreDeleted(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{Retention: 300 * time.Millisecond}, useSmallBlobs, make([]string, 4)...)
	cluster.storeSegments(3, newTraceGenerator(largeBlockBytes).generateTraces(30)...)
	cluster.nodes[3].stop()
	testutil.WaitUntil(t, "no blob remains", func() bool { return len(cluster.getLeaderShard().getCatalog().ListBlobs()) == 0 })
	cluster.nodes[3].start()
	cluster.waitForIntactFragments()
}

func TestRandomFaultsLoseNoTrace(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{ScrubInterval: 200 * time.Millisecond}, useSmallBlobs, make([]string, 5)...)
	random, generator := rand.New(rand.NewPCG(1, 2)), newTraceGenerator(largeBlockBytes)
	var stored []model.Revision
	storeTraces := func() {
		revisions := generator.generateTraces(1 + random.IntN(8))
		cluster.storeSegments(1+random.IntN(3), revisions...)
		stored = append(stored, revisions...)
	}
	for range 15 {
		storeTraces()
		index := random.IntN(len(cluster.nodes))
		faulty := cluster.nodes[index]
		if faulty.IsLeading() {
			_, err := cluster.write(generator.generateTraces(1)...)
			require.NoError(t, err)
			cluster.electLeader((index + 1) % len(cluster.replicas))
		}
		faulty.stop()
		storeTraces()
		if paths := faulty.listFiles(fragmentPattern); random.IntN(2) == 0 {
			require.NoError(t, os.RemoveAll(faulty.directory))
		} else if choice := random.Float64(); len(paths) > 0 {
			corruptFile(t, paths[int(choice*float64(len(paths)))], choice)
		}
		faulty.start()
		storeTraces()
		cluster.waitForConnections()
		cluster.requireStored(stored)
		testutil.WaitForSuccess(t, faulty.node.holders.CheckReady)
		cluster.waitForIntactFragments()
		cluster.waitForEqualPackFiles()
	}
}

func TestAcceptedLossOfFragmentsMarksExactlyTheirTraces(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, oneParity, useSmallBlobs)
	shard, revisions := cluster.getLeaderShard(), newTraceGenerator(largeBlockBytes).generateTraces(15)
	for index := range revisions {
		revisions[index].Header.Status, revisions[index].Manifest = model.StatusComplete, (&manifest.Manifest{Status: model.StatusComplete}).Append(nil)
	}
	cluster.storeSegments(5, revisions[:5]...)
	cluster.electLeader(0)
	cluster.storeSegments(5, revisions[5:]...)
	cluster.waitForEqualPackFiles()
	cluster.replicas[1].stop()
	cluster.replicas[2].restartEmpty()
	cluster.waitForConnections()
	_, err := shard.AcceptDataLoss(t.Context())
	require.ErrorContains(t, err, "node-1 may hold blob")
	cluster.replicas[1].restartEmpty()
	require.NoError(t, os.Remove(cluster.replicas[0].listFiles(fragmentPattern)[0])) // Nothing is left of the first blob.
	cluster.waitForConnections()
	_, err = shard.Lookup(t.Context(), listTraceIDs(revisions), true)
	require.ErrorContains(t, err, "fewer than")
	require.Error(t, cluster.replicas[1].node.holders.CheckReady())

	lostBytes, err := shard.AcceptDataLoss(t.Context())
	require.NoError(t, err)
	require.Positive(t, lostBytes)
	expected := describeTraces(t, shard, listTraceIDs(revisions))
	cluster.waitForIntactFragments()
	testutil.WaitForSuccess(t, cluster.replicas[1].node.holders.CheckReady)
	require.Equal(t, expected, describeTraces(t, shard, listTraceIDs(revisions)))
	require.Contains(t, expected, "complete [] incomplete [storage_lost true] ")
	cluster.requireStored(slices.DeleteFunc(revisions, func(revision model.Revision) bool {
		return describeTraces(t, shard, []model.TraceID{revision.Header.TraceID}) == "incomplete [storage_lost true] "
	}))
}

func TestUnreadableEarlierRevisionsRetainTheirPack(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 5)...)
	generator := newTraceGenerator(largeBlockBytes)
	first := generateOldTraces(generator, 1)
	cluster.storeSegments(1, first...)
	for _, replica := range cluster.nodes {
		require.NoError(t, os.RemoveAll(replica.directory+"/fragments"))
	}
	cluster.electLeader(1)
	cluster.addPendingTrigger(first)
	cluster.storeSegments(1, generator.reviseTraces(first)...)
	state := cluster.getLeaderShard().getCatalog()
	require.Equal(t, state.Open.WrittenAtUnixMicro, state.Sealed[0].WrittenAtUnixMicro)
}

func TestBlobsWithOneParityGainASecond(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 6} {
		cluster := startClusterInZones(t, oneParity, useSmallBlobs, make([]string, nodeCount)...)
		revisions := newTraceGenerator(largeBlockBytes).generateTraces(20)
		cluster.storeSegments(4, revisions...)
		cluster.waitForEqualPackFiles()
		cluster.config = Config{}
		for _, node := range cluster.nodes {
			node.stop()
			node.start()
		}
		cluster.electLeader(0)
		testutil.WaitUntil(t, "every blob has a second parity fragment", func() bool {
			return !slices.ContainsFunc(cluster.getLeaderShard().getCatalog().ListBlobs(), func(blob catalog.Blob) bool {
				return len(blob.Fragments) < blob.DataCount+2
			})
		})
		cluster.nodes[1].stop()
		cluster.nodes[2].stop()
		cluster.requireStored(revisions)
	}
}
