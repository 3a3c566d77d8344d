package store

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/system/filesystem"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestReplicatedConformance(t *testing.T) {
	t.Parallel()
	config := Config{Backend: BackendReplicated, DisableErasureCoding: true}
	runLifecycleSuite(t, lifecycleFixture{config: config})
	runConformanceSuite(t, backendFixture{config, func(replica *testReplica) (count int, size int64) {
		for _, content := range replica.readPackFiles() {
			count, size = count+1, size+int64(len(content))
		}
		return count, size
	}})
}

func (r *testReplica) readPackFiles() map[string]string {
	contents := make(map[string]string)
	for _, path := range r.listFiles("packs/*.pack") {
		if data, err := os.ReadFile(path); err == nil {
			contents[filepath.Base(path)] = string(data)
		}
	}
	return contents
}

func (c *testCluster) waitForEqualPackFiles() {
	c.t.Helper()
	testutil.WaitUntil(c.t, "all replicas have equal pack files", func() bool {
		expected := c.replicas[0].readPackFiles()
		return maps.Equal(expected, c.replicas[1].readPackFiles()) && maps.Equal(expected, c.replicas[2].readPackFiles())
	})
}

func TestWriteRequiresMajority(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{}, useSmallLimits)
	revisions := newTraceGenerator(100).generateTraces(2)
	cluster.replicas[1].stop()
	cluster.storeSegments(1, revisions[0])
	cluster.replicas[2].stop()
	if _, err := cluster.write(revisions[1]); err == nil {
		t.Fatal("a write to one of three voters succeeded")
	}
	cluster.replicas[1].start()
	command, err := cluster.retryWrite()
	require.NoError(t, err)
	cluster.commit(command)
	cluster.replicas[2].start()
	// Each remaining replica was given only one of the two segments.
	cluster.replicas[0].stop()
	cluster.requireStored(revisions)
}

func TestPausedReplicaBlocksNeitherWritesNorReads(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{}, useSmallLimits)
	cluster.replicas[0].stop()
	defer cluster.replicas[0].listen().Close()
	cluster.electLeader(1)
	revisions := newTraceGenerator(100).generateTraces(100)
	cluster.storeSegments(1, revisions...)
	cluster.replicas[2].restartEmpty()
	cluster.requireStored(revisions)
	testutil.WaitUntil(t, "the emptied replica holds all segments", cluster.replicas[2].shard.HoldsAllSegments)
}

func TestEveryDiskCanBeReplacedInTurn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{}, useSmallLimits)
	revisions := newTraceGenerator(300).generateTraces(180)
	for index, replica := range cluster.replicas {
		cluster.electLeader((index + 1) % 3)
		cluster.storeSegments(3, revisions[60*index:][:30]...)
		replica.restartEmpty()
		cluster.storeSegments(3, revisions[60*index+30:][:30]...)
		testutil.WaitUntil(t, replica.name+" holds all segments", replica.shard.HoldsAllSegments)
	}
	cluster.waitForEqualPackFiles()
	cluster.replicas[0].stop()
	cluster.replicas[1].stop()
	cluster.requireStored(revisions)
	if cluster.replicas[2].restartEmpty(); cluster.replicas[2].shard.HoldsAllSegments() {
		t.Error("an empty replica with no peers reports that it holds all segments")
	}
}

func TestCorruptionIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	damages := map[string]func(*testing.T, string){
		"header":    func(t *testing.T, path string) { corruptFile(t, path, 0) },
		"page":      func(t *testing.T, path string) { corruptFile(t, path, 0.05) },
		"footer":    func(t *testing.T, path string) { corruptFile(t, path, 1) },
		"truncated": func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 15_000)) },
		"deleted":   func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
	}
	for detection, names := range map[string][]string{
		"scrub": {"header", "page", "footer", "deleted"}, "read": {"page", "truncated", "deleted"}, "restart": {"truncated", "deleted"},
	} {
		for _, name := range names {
			t.Run(detection+"/"+name, func(t *testing.T) {
				t.Parallel()
				var config Config
				if detection == "scrub" {
					config.ScrubInterval = 50 * time.Millisecond
				}
				cluster := startCluster(t, config, useSmallLimits)
				revisions := newTraceGenerator(500).generateTraces(30)
				cluster.storeSegments(3, revisions...)
				cluster.waitForEqualPackFiles()
				replica := cluster.replicas[1]
				damages[name](t, replica.listFiles("packs/*.pack")[0])
				switch detection {
				case "read":
					cluster.requireStored(revisions)
				case "restart":
					replica.stop()
					replica.start()
				}
				cluster.waitForEqualPackFiles()
				cluster.requireStored(revisions)
			})
		}
	}
}

func TestLowDiskRefusesTriggersBeforeSegments(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{MinFreeDiskBytes: 8000}, useSmallLimits)
	leader := cluster.getLeaderShard()
	revisions := newTraceGenerator(100).generateTraces(4)
	for index, replica := range cluster.replicas {
		replica.freeBytes.Store(7000)
		testutil.WaitUntil(t, "the leader has no capacity", func() bool { return !leader.HasCapacity() })
		cluster.storeSegments(1, revisions[index])
		replica.freeBytes.Store(testDiskBytes)
		testutil.WaitUntil(t, "the leader has capacity", leader.HasCapacity)
	}
	for _, replica := range cluster.replicas[1:] {
		replica.freeBytes.Store(900)
		testutil.WaitUntil(t, "the replica takes no segments", func() bool { return !replica.shard.capacity.disk.HasSpace() })
	}
	if _, err := cluster.write(revisions[3]); err == nil {
		t.Fatal("a write used the space that is reserved for the Raft log")
	}
	cluster.replicas[1].freeBytes.Store(testDiskBytes)
	cluster.commitAfterRetries()
	cluster.requireStored(revisions)
}

func TestMeasureDisk(t *testing.T) {
	t.Parallel()
	if usage, err := filesystem.GetUsage(t.TempDir()); err != nil || usage.FreeBytes <= 0 || usage.FreeBytes > usage.TotalBytes {
		t.Errorf("usage=%+v err=%v, expected 0 < freeBytes <= totalBytes", usage, err)
	}
}
