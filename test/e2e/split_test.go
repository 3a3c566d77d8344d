package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/backup"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// splitShards repeats the command, which is refused while a coordinator is not ready.
func splitShards(t *testing.T, coordinator *localcluster.Node, shardCount int) {
	t.Helper()
	testutil.WaitForSuccess(t, func() error {
		_, err := runRetrace(t, "admin", "split", strconv.Itoa(shardCount), "--url", coordinator.APIURL)
		return err
	})
	waitForClusterStatus(t, coordinator, "every shard has a leader", func(status model.ClusterStatus) bool {
		return len(status.Shards) == shardCount && !hasProblemCode(status, "no_leader")
	})
}

// requireListedOnce expects each of traces, and no trace twice.
func requireListedOnce(t *testing.T, coordinator *localcluster.Node, query client.Query, traces []codedTrace) (listedCount int) {
	t.Helper()
	counts := map[client.TraceID]int{}
	for query.Limit = 40; ; {
		var page client.Page
		testutil.WaitForSuccess(t, func() (err error) {
			page, err = coordinator.Client.ListTraces(t.Context(), query)
			return err
		})
		for _, summary := range page.Traces {
			counts[summary.TraceID]++
			require.Equal(t, 1, counts[summary.TraceID], "trace %s in %+v", summary.TraceID, query)
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			break
		}
	}
	for _, trace := range traces {
		require.Contains(t, counts, trace.id)
	}
	return len(counts)
}

func TestSplitKeepsEveryTraceOnce(t *testing.T) {
	t.Parallel()
	var isDestinationUp atomic.Bool
	destination, isExported := startRecordingDestination(t, &isDestinationUp)
	cluster := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 2, CoordinatorFlags: []string{"--export-endpoint=" + destination, "--pack-size=200KB"}})
	nodes, earlierBackup, laterBackup := cluster.Coordinators, t.TempDir(), t.TempDir()
	traces := storeCodedTraces(t, cluster, 24)
	require.NotEmpty(t, listFragments(t, nodes[0]))
	requireAdminSuccess(t, nodes[0], "backup", earlierBackup)
	checkFailure(t, "admin split 3 --url "+nodes[0].APIURL, "expected twice the present 2")

	load := startStorageLoad(t, connectLibrary(t, cluster.Agents[0]))
	for _, shardCount := range []int{4, 8} {
		load.waitForMore(15)
		splitShards(t, nodes[1], shardCount)
	}
	load.waitForMore(15)
	load.stop()
	all := slices.Concat(traces, load.listAccepted())
	requireCodedTraces(t, nodes[2], all)
	// A trigger that was interrupted may be stored too.
	storedCount := requireListedOnce(t, nodes[3], client.Query{}, all)
	for _, query := range []client.Query{{Order: client.OrderSlowest}, {TraceQL: `{ span.body != "" }`}} {
		require.Equal(t, storedCount, requireListedOnce(t, nodes[3], query, all))
	}
	metrics, err := nodes[0].Client.GetMetrics(t.Context(), client.SpanQuery{TraceQL: "{} | count_over_time()", ReadTime: 20 * time.Second}, time.Minute)
	require.NoError(t, err)
	require.EqualValues(t, storedCount, metrics.Series[0].Total.Value)

	isDestinationUp.Store(true)
	testutil.WaitUntil(t, "every trace is exported", func() bool {
		return !slices.ContainsFunc(all, func(trace codedTrace) bool { return !isExported(trace.id) })
	})

	checkFailure(t, "admin backup "+earlierBackup+" --url "+nodes[0].APIURL, "use a new directory")
	requireAdminSuccess(t, nodes[0], "backup", laterBackup)
	require.EqualValues(t, storedCount, runAdminForJSON[backup.RestoreResult](t, nodes[0], "restore", laterBackup, "--dry-run").Traces)
	require.Zero(t, runAdminForJSON[backup.RestoreResult](t, nodes[0], "restore", earlierBackup).AddedTraces)

	deleted, kept := traces[:8], traces[8:]
	for _, trace := range deleted {
		require.NotEmpty(t, listFilesContaining(trace.name, nodes...))
		require.NoError(t, nodes[0].Client.DeleteTrace(t.Context(), trace.id))
	}
	requireAdminSuccess(t, nodes[0], "purge")
	for _, trace := range deleted {
		require.NoError(t, checkTraceIsAbsent(t, nodes[1], trace.id))
		require.Empty(t, slices.Concat(listFilesContaining(trace.name, nodes...), listFilesContaining(trace.body[:40], nodes...)))
	}

	for _, node := range nodes[:3] { // In the end no file from before the splits is left on these.
		require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), nodes...))
		restartWithEmptyDisk(t, node)
	}
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), nodes...))
	nodes[3].Kill()
	requireCodedTraces(t, nodes[0], slices.Concat(kept, load.listAccepted()))
}

// startCoordinatorTriggers sends triggers to the API until the result is called. None may fail for the change of the shard count, so one that
// fails has waited for its timeout.
func startCoordinatorTriggers(t *testing.T, coordinator *localcluster.Node) (stop func()) {
	var isStopped atomic.Bool
	var triggers sync.WaitGroup
	triggers.Go(func() {
		for ; !isStopped.Load(); time.Sleep(20 * time.Millisecond) {
			triggers.Go(func() {
				startTime := time.Now()
				if err := coordinator.Client.Trigger(t.Context(), newTraceID(), "slow"); client.HasStatus(err, http.StatusServiceUnavailable) && time.Since(startTime) < 5*time.Second {
					t.Errorf("trigger failed after %s: %v", time.Since(startTime), err)
				}
			})
		}
	})
	stop = func() {
		isStopped.Store(true)
		triggers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestTraceFromBeforeASplitGainsLateSpansAndTriggers(t *testing.T) {
	t.Parallel()
	fleet := startStatusFleet(t)
	var ids []client.TraceID
	for len(ids) < 8 {
		if id := newTraceID(); id.Shard(2) == len(ids)%2 {
			fleet.exportSpans(t, 0, id, testSpan{name: "root", id: 1})
			triggerTrace(t, fleet.Agents[0], id, "slow")
			ids = append(ids, id)
		}
	}
	fleet.Agents[2].Pause() // It learns the new count only afterwards.
	stopTriggers := startCoordinatorTriggers(t, fleet.Coordinators[0])
	splitShards(t, fleet.Coordinators[0], 2)
	fleet.Agents[2].Resume()
	stopTriggers()
	for index, id := range ids {
		fleet.exportSpans(t, 1+index/2%2, id, testSpan{name: "late", id: 2, parentID: 1})
	}
	for _, id := range ids {
		fleet.waitUntilWhole(t, id, 2)
		triggerTrace(t, fleet.Coordinators[0], id, "dispute")
	}
	for _, id := range ids {
		testutil.WaitForSuccess(t, func() error {
			if trace := waitForTrace(t, fleet.Coordinators[0], id); trace.Status != client.StatusComplete || len(trace.Triggers) != 2 {
				return fmt.Errorf("trace %s is %s with the triggers %v, expected complete with two", id, trace.Status, trace.Triggers)
			}
			return nil
		})
		requireTrace(t, waitForTrace(t, fleet.Coordinators[0], id), client.StatusComplete, "root", "late")
	}
	for _, agent := range fleet.Agents {
		testutil.WaitUntil(t, agent.Name+" has no pin", func() bool { return getRingStatus(t, agent).PinCount == 0 })
	}
}

// interruptSplit starts a split on driver, and calls interrupt as soon as watched has the file at path, or the command has ended.
func interruptSplit(t *testing.T, driver *localcluster.Node, shardCount int, watched *localcluster.Node, path string, interrupt func()) {
	ctx, cancel := context.WithCancel(newWaitContext(t))
	var command sync.WaitGroup
	command.Go(func() {
		defer cancel()
		t.Logf("split into %d with a fault at %s: %v", shardCount, path, driver.Client.SplitShards(ctx, shardCount))
	})
	for ; ctx.Err() == nil; time.Sleep(100 * time.Microsecond) {
		if _, err := os.Stat(filepath.Join(watched.DataDirectory, path)); err == nil {
			break
		}
	}
	interrupt()
	command.Wait()
}

// A child's log is written after every shard is fenced, and before the split is committed.
func TestCrashesDuringSplitsLoseNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 2, HostNames: localcluster.GetHostNames(1)})
	nodes, load := cluster.Coordinators, startStorageLoad(t, connectLibrary(t, cluster.Agents[0]))
	for _, test := range []struct {
		shardCount int
		killed     []*localcluster.Node
	}{{4, nodes[:1]}, {8, nodes[1:2]}, {16, nodes}} {
		load.waitForMore(15)
		require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), nodes...))
		status, err := nodes[0].Client.GetStatus(t.Context())
		require.NoError(t, err)
		watched := nodes[slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.Name == status.Shards[0].Leader })]
		interruptSplit(t, nodes[0], test.shardCount, watched, fmt.Sprintf("raft/shard-%d.log", test.shardCount/2), func() {
			for _, node := range test.killed {
				node.Pause()
			}
			for _, node := range test.killed {
				node.Kill()
			}
		})
		if len(test.killed) == 1 { // The others end the fence by themselves.
			requireCodedTraces(t, nodes[3], load.waitForMore(15))
		}
		for _, node := range test.killed {
			require.NoError(t, node.Start())
		}
		load.waitForMore(15)
		testutil.WaitForSuccess(t, func() error { return checkNoUndecidedSplit(t, nodes) })
		splitShards(t, nodes[2], test.shardCount)
	}
	load.waitForMore(15)
	load.stop()
	requireCodedTraces(t, nodes[0], load.listAccepted())
	requireListedOnce(t, nodes[1], client.Query{}, load.listAccepted())
}

// checkNoUndecidedSplit fails if a node has files of a shard that does not exist.
func checkNoUndecidedSplit(t *testing.T, nodes []*localcluster.Node) error {
	for _, node := range nodes {
		status, err := node.Client.GetStatus(t.Context())
		if err != nil {
			return err
		}
		for _, path := range []string{"split", fmt.Sprint("shards/", len(status.Shards)), fmt.Sprintf("raft/shard-%d.log", len(status.Shards))} {
			if _, err := os.Stat(filepath.Join(node.DataDirectory, path)); err == nil {
				return fmt.Errorf("%s has %s with %d shards", node.Name, path, len(status.Shards))
			}
		}
	}
	return nil
}

func TestSplitIsRefusedWithoutEveryCoordinatorOrWithS3(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1, HostNames: localcluster.GetHostNames(1)})
	cluster.Coordinators[2].Kill()
	testutil.WaitForSuccess(t, func() error { return cluster.Agents[0].Client.Trigger(t.Context(), newTraceID(), "slow") })
	require.True(t, client.HasStatus(cluster.Coordinators[0].Client.SplitShards(t.Context(), 2), http.StatusServiceUnavailable))
	testutil.WaitForSuccess(t, func() error { return checkNoUndecidedSplit(t, cluster.Coordinators[:2]) })
	checkFailure(t, "admin split 6 --url "+startS3Cluster(t, 1).Coordinators[0].APIURL, "cannot be split with --store=s3")
}
