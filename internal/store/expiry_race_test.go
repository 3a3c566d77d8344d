package store

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// storeSealedSpan stores a span of historyTraceID, and returns the catalog once its pack is sealed and indexed.
func (c *historyCluster) storeSealedSpan(span string) *catalog.Catalog {
	c.storeSpan(historyTraceID, span, "", true)
	shard := c.getLeaderShard()
	require.NoError(c.t, shard.sealEarlierWrites(c.t.Context(), c.term))
	c.readRevisions(historyTraceID)
	return shard.getCatalog()
}

func TestLookupWaitsForAnExpiryThatCommitsAfterItsTimeout(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	state, shard := cluster.storeSealedSpan("a"), cluster.getLeaderShard()
	commands, results := make(chan []byte, 1), make(chan error, 1)
	cluster.deferredExpiries.Store(&commands)
	go func() {
		_, err := shard.expirePacks(state, state.EndPosition)
		results <- err
	}()
	command := <-commands
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := shard.Lookup(ctx, []model.TraceID{historyTraceID}, false)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	cluster.commit(command)
	require.NoError(t, <-results)
	require.Equal(t, "absent", cluster.describeHistory(historyTraceID))
}

func TestExpiryKeepsAPackThatWasRetainedAfterItsPlan(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	planned := cluster.storeSealedSpan("a")
	_, err := cluster.write(cluster.buildRevision(historyTraceID, cluster.readRevisions(historyTraceID), "b", "", true))
	require.NoError(t, err)
	appended := cluster.builder.GetEncoded().Commit
	appended.RetainedPack, appended.WrittenAtUnixMicro = planned.Sealed[0].ID, planned.Sealed[0].WrittenAtUnixMicro+1
	cluster.commit(catalog.EncodeAppend(appended))
	_, err = cluster.getLeaderShard().expirePacks(planned, planned.EndPosition)
	require.NoError(t, err)
	require.Equal(t, "complete [a b] []", cluster.describeHistory(historyTraceID))
}

func TestExpiryKeepsAPendingTraceWhileTheIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	state, shard := cluster.storeSealedSpan("a"), cluster.getLeaderShard()
	cluster.setPendingTrigger(historyTraceID, model.Trigger{Name: "pending"})
	shard.stopTasks()
	shard.index.Close() // It then covers nothing, as at the start of a rebuild.
	require.Zero(t, shard.limitExpiry(state, state.EndPosition))
}

func TestExportDoesNotRetainReplacedPages(t *testing.T) {
	t.Parallel()
	cluster := &historyCluster{startCluster(t, Config{RetainUnexported: true}, useSmallBlobs), new(int64), map[string]bool{}}
	first := cluster.storeSealedSpan("a")
	cluster.addPendingTrigger([]model.Revision{{Header: model.TraceHeader{TraceID: historyTraceID}}})
	second := cluster.storeSealedSpan("b")
	cluster.clearPendingTriggers()
	cluster.exportSpans()
	cluster.storeSpan(historyTraceID, "late", "", true)
	require.Equal(t, first.EndPosition, cluster.getLeaderShard().limitExpiryForExport(second.EndPosition))
	cluster.commit(catalog.EncodeExpire(first.EndPosition))
	require.Equal(t, []string{"late"}, cluster.exportSpans())
}

func TestShardWhoseExpiryIsDelayedRefusesTriggersPastItsSizeCap(t *testing.T) {
	t.Parallel()
	const maxShardBytes = 256 << 10
	cluster := &historyCluster{startCluster(t, Config{MaxShardBytes: maxShardBytes}, useSmallLimits), new(int64), map[string]bool{}}
	cluster.setPendingTrigger(historyTraceID, model.Trigger{})
	cluster.storeSealedSpan("a")
	shard, generator := cluster.getLeaderShard(), newTraceGenerator(500)
	for shard.getCatalog().GetSize() < 2*maxShardBytes {
		cluster.storeSegments(10, generator.generateTraces(10)...)
	}
	testutil.WaitUntil(t, "the shard refuses triggers", func() bool { return !shard.HasCapacity() })
	cluster.clearPendingTriggers()
	testutil.WaitUntil(t, "the shard accepts triggers", shard.HasCapacity)
}

func TestNewLeaderMergesASplitHistory(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isInOnePack      bool
		memoryLimitBytes int64
	}{{true, 0}, {false, 0}, {false, 100}} {
		isInOnePack := test.isInOnePack
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			cluster := &historyCluster{startCluster(t, Config{RetainUnexported: true, MemoryLimitBytes: test.memoryLimitBytes}, useSmallBlobs), new(int64), map[string]bool{}}
			cluster.replicas[1].stop()
			cluster.storeSegments(1, cluster.buildRevision(historyTraceID, nil, "a", "lossy", true))
			if !isInOnePack {
				require.NoError(t, cluster.getLeaderShard().sealEarlierWrites(t.Context(), cluster.term))
			}
			cluster.storeSegments(1, cluster.buildRevision(historyTraceID, nil, "b", "", true))
			require.Equal(t, []string{"a", "b"}, cluster.exportSpans())
			cutoff := time.Now()
			cluster.replicas[0].stop()
			cluster.replicas[2].stop()
			cluster.electLeader(1)
			for _, replica := range cluster.replicas { // The leader of an earlier release records no check.
				require.NoError(t, os.RemoveAll(replica.directory+"/histories-checked"))
				replica.start()
			}
			shard := cluster.getLeaderShard()
			query := model.Query{Status: model.StatusIncomplete, Terms: model.AppendTerm(model.AppendTerm(nil, model.TermService, "a"), model.TermService, "b")}
			testutil.WaitUntil(t, "a search by the terms of both histories finds the trace", func() bool {
				headers, err := shard.Search(t.Context(), query)
				return err == nil && len(headers) == 1
			})
			require.Empty(t, cluster.exportSpans())
			if first := shard.getCatalog().Sealed[0]; test.memoryLimitBytes == 0 {
				cluster.commit(catalog.EncodeExpire(first.GetEndPosition()))
			} else {
				require.Greater(t, first.WrittenAtUnixMicro, cutoff.UnixMicro(), "the first pack is retained")
			}
			require.Equal(t, "incomplete [a b] [lossy]", cluster.describeHistory(historyTraceID))
		})
	}
}

func TestExpiryKeepsAPendingTraceWhileTheIndexIsBehind(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	state, shard := cluster.storeSealedSpan("a"), cluster.getLeaderShard()
	cluster.setPendingTrigger(historyTraceID, model.Trigger{}) // As for a late span, which extends no retention.
	command, err := cluster.write(newTraceGenerator(500).generateTraces(1)...)
	require.NoError(t, err)
	shard.stopTasks()
	cluster.commit(command)
	require.Zero(t, shard.limitExpiry(state, state.EndPosition))
}
