package store

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestUnmountedDisksLoseNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{}, useSmallLimits)
	revisions := newTraceGenerator(500).generateTraces(90)
	cluster.storeSegments(3, revisions...)
	cluster.waitForEqualPackFiles()
	returning := cluster.replicas[2]
	returning.stop()
	require.NoError(t, os.Rename(returning.directory, returning.directory+".unmounted"))
	cluster.replicas[1].stop()
	cluster.replicas[0].restartEmpty()
	cluster.replicas[1].restartEmpty()
	if _, err := cluster.getLeaderShard().AcceptDataLoss(t.Context()); err == nil {
		t.Fatal("a loss was recorded, although a stopped replica may hold the segments")
	}
	returning.start()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := cluster.getLeaderShard().Lookup(ctx, listTraceIDs(revisions), true); err == nil {
		t.Fatal("a lookup succeeded while no replica held the segments")
	}
	returning.stop()
	require.NoError(t, os.RemoveAll(returning.directory))
	require.NoError(t, os.Rename(returning.directory+".unmounted", returning.directory))
	returning.start()
	cluster.waitForEqualPackFiles()
	for _, replica := range cluster.replicas { // An attempt to index that began during the outage may still fail a read.
		testutil.WaitForSuccess(t, replica.shard.CheckReadable)
	}
	cluster.requireStored(revisions)
}

func TestAcceptedLossLeavesNoSilentlyPartialTrace(t *testing.T) {
	t.Parallel()
	for _, keepsIndex := range []bool{true, false} {
		t.Run(fmt.Sprint("keeps_index=", keepsIndex), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, Config{ScrubInterval: 50 * time.Millisecond}, useSmallLimits)
			revisions := newTraceGenerator(500).generateTraces(4)
			for index := range revisions {
				revisions[index].Header.Status, revisions[index].Header.ConfirmedLoss = model.StatusComplete, false
				revisions[index].Manifest = (&manifest.Manifest{Status: model.StatusComplete}).Append(nil)
			}
			earlier, revised, lost, later := revisions[0], revisions[1], revisions[2], revisions[3]
			secondRevision := revised
			secondRevision.Header.Revision = 2
			for _, pack := range [][]model.Revision{{earlier, revised}, {lost, secondRevision}, {later}} {
				cluster.electLeader(0)
				cluster.storeSegments(2, pack...)
			}
			cluster.waitForEqualPackFiles()
			_, err := cluster.getLeaderShard().Lookup(t.Context(), listTraceIDs(revisions), true)
			require.NoError(t, err)
			cluster.deleteSecondPack(keepsIndex)
			testutil.WaitUntil(t, "the loss is recorded", func() bool {
				lostBytes, err := cluster.getLeaderShard().AcceptDataLoss(t.Context())
				return err == nil && lostBytes > 0
			})

			expected, expectedCompleteCount := "complete [] incomplete [storage_lost true] incomplete [storage_lost true] complete [] ", 2
			if !keepsIndex {
				expected, expectedCompleteCount = "incomplete [storage_lost false] incomplete [storage_lost false] absent complete [] ", 1
			}
			for _, replica := range cluster.replicas {
				testutil.WaitUntil(t, "the replica holds all remaining segments", replica.shard.HoldsAllSegments)
				if actual := describeTraces(t, replica.shard, listTraceIDs(revisions)); actual != expected {
					t.Errorf("%s: expected %q, actual %q", replica.name, expected, actual)
				}
				headers, err := replica.shard.Search(t.Context(), model.Query{Status: model.StatusComplete})
				if err != nil || len(headers) != expectedCompleteCount {
					t.Errorf("%s: expected %d complete traces, actual %d and error %v", replica.name, expectedCompleteCount, len(headers), err)
				}
			}
		})
	}
}

// deleteSecondPack leaves only replica 0 with data, and without the second pack.
func (c *testCluster) deleteSecondPack(keepsIndex bool) {
	c.replicas[1].stop()
	c.replicas[2].stop()
	survivor := c.replicas[0]
	require.NoError(c.t, os.Remove(survivor.listFiles("packs/*.pack")[1]))
	if !keepsIndex {
		survivor.stop()
		require.NoError(c.t, os.RemoveAll(survivor.listFiles("index")[0]))
		survivor.start()
	}
	c.replicas[1].restartEmpty()
	c.replicas[2].restartEmpty()
}

func describeTraces(t *testing.T, shard *Shard, ids []model.TraceID) (description string) {
	traces, err := shard.Lookup(t.Context(), ids, true)
	require.NoError(t, err)
	for _, revisions := range traces {
		if len(revisions) == 0 {
			description += "absent "
			continue
		}
		stored, err := manifest.Decode(revisions[len(revisions)-1].Manifest)
		require.NoError(t, err)
		var reasons []any
		for _, missing := range stored.Gaps {
			reasons = append(reasons, missing.Reason, missing.Confirmed)
		}
		description += fmt.Sprint(stored.Status, reasons, " ")
	}
	return description
}

func TestRepairEndsOnlyTheLossThatTheBackupCovers(t *testing.T) {
	t.Parallel()
	cluster, generator := startCluster(t, Config{ScrubInterval: 50 * time.Millisecond}, useSmallLimits), newTraceGenerator(500)
	first := generator.generateTraces(2)
	var second, third []model.Revision
	for index := range first {
		second = append(second, generator.generateNextRevision(first[index].Header))
		third = append(third, generator.generateNextRevision(second[index].Header))
	}
	for _, pack := range [][]model.Revision{first, second, third} {
		for index := range pack {
			pack[index].Header.Status, pack[index].Header.ConfirmedLoss = model.StatusComplete, false
			pack[index].Manifest = (&manifest.Manifest{Status: model.StatusComplete}).Append(nil)
		}
		cluster.electLeader(0)
		cluster.storeSegments(2, pack...)
	}
	cluster.waitForEqualPackFiles()
	cluster.requireStored(slices.Concat(first, second, third))
	cluster.deleteSecondPack(true)
	shard, ids := cluster.getLeaderShard(), listTraceIDs(first)
	testutil.WaitUntil(t, "the loss is recorded", func() bool {
		lostBytes, err := shard.AcceptDataLoss(t.Context())
		return err == nil && lostBytes > 0
	})
	importPage := func(page segment.Page, options ImportOptions) ImportResult {
		result, err := shard.Import(t.Context(), []segment.Page{page}, options)
		require.NoError(t, err)
		return result
	}
	require.Equal(t, ImportResult{DamagedIDs: ids[:1]}, importPage(segment.Page{Revision: first[0]}, ImportOptions{}))
	packs := shard.getCatalog().ListPacks()
	require.Zero(t, importPage(segment.Page{Revision: first[0]}, ImportOptions{true, packs[0].GetEndPosition()}))
	for _, expectedCount := range []int{1, 0} {
		page := segment.Page{Revision: second[1], Earlier: first[1:]}
		require.Equal(t, expectedCount, importPage(page, ImportOptions{true, packs[1].GetEndPosition()}).RepairedCount)
	}
	require.Equal(t, "incomplete [storage_lost true] complete [] ", describeTraces(t, shard, ids))
	cluster.requireStored([]model.Revision{first[1], second[1], third[1]})
}
