package store

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/backup"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

var historyTraceID = model.TraceID{1}

func startHistoryClusters(t *testing.T) (source, target *historyCluster) {
	clock := new(int64)
	return startHistoryCluster(t, clock), startHistoryCluster(t, clock)
}

// addGap returns an incomplete copy of revision with no span data.
func (c *historyCluster) addGap(revision model.Revision, gap manifest.Missing) model.Revision {
	stored := c.decodeLastManifest([]model.Revision{revision})
	stored.Status, stored.Gaps = model.StatusIncomplete, append(stored.Gaps, gap)
	revision.Header.Status, revision.Manifest, revision.Data = stored.Status, stored.Append(nil), nil
	return revision
}

// releasedLossGap is the gap with which earlier releases copied a revision whose span data was lost.
var releasedLossGap = manifest.Missing{Host: "store", Reason: model.ReasonStorageLost, Confirmed: true, Cause: manifest.CauseLostSegmentOrFragment}

func TestBackupOfRepairedTraceRestoresItsSpans(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	first := source.buildRevision(historyTraceID, nil, "a", "", false)
	second := source.buildRevision(historyTraceID, []model.Revision{first}, "b", "", true)
	for _, pages := range [][]segment.Page{
		{{Revision: source.addGap(first, releasedLossGap)}, {Revision: second}},
		{{Revision: second, Earlier: []model.Revision{first}}},
	} {
		data := segment.EncodePages(pages, false)
		result, err := target.RestoreSegment(t.Context(), data)
		if require.NoError(t, err); len(result.DamagedTraceIDs) > 0 {
			_, err = target.RepairTraces(t.Context(), data, "", 0)
			require.NoError(t, err)
		}
	}
	require.Equal(t, "complete [a b] []", target.describeHistory(historyTraceID))
}

func TestLaterRevisionKeepsStorageLossUntilRepair(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	source.storeSpan(historyTraceID, "a", "", false)
	target.restoreBackup(source.createBackup())
	forgetful := target.buildRevision(historyTraceID, target.readRevisions(historyTraceID), "c", "", true)
	forgetful.Header.Status, forgetful.Manifest = model.StatusComplete, (&manifest.Manifest{Status: model.StatusComplete}).Append(nil)
	target.storeSegments(1, forgetful)
	require.Equal(t, "incomplete [a c] [store]", target.describeHistory(historyTraceID))
	target.storeSpan(historyTraceID, "d", "", true)
	source.storeSpan(historyTraceID, "b", "", true)
	target.restoreBackup(source.createBackup())
	require.Equal(t, "complete [a b c d] []", target.describeHistory(historyTraceID))
}

func TestReadCombinesHistoriesThatStartAtRevision1(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	cluster.storeSegments(1, cluster.buildRevision(historyTraceID, nil, "a", "lossy", true), cluster.buildRevision(historyTraceID, nil, "b", "", true))
	require.Equal(t, "incomplete [a b] [lossy]", cluster.describeHistory(historyTraceID))
	for _, service := range []string{"a", "b"} {
		headers, err := cluster.getLeaderShard().Search(t.Context(), model.Query{Terms: model.AppendTerm(nil, model.TermService, service)})
		require.NoError(t, err)
		require.Len(t, headers, 1, service)
		require.Equal(t, model.StatusIncomplete, headers[0].Status)
	}
	cluster.storeSpan(historyTraceID, "c", "", true)
	cluster.checkHistory(historyTraceID, &traceModel{map[string]bool{"a": true, "b": true, "c": true}, map[string]bool{"lossy": true}, false}, nil)
}

func TestRestoreMergesWithEmptyTrigger(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	source.storeSpan(historyTraceID, "a", "", true)
	empty := target.addGap(target.buildRevision(historyTraceID, nil, "", "", true), manifest.Missing{Host: "origin", Reason: model.ReasonNotFound})
	empty.Header.SpanCount, empty.Header.HostCount = 0, 0
	target.storeSegments(1, empty)
	require.Equal(t, 1, target.restoreBackup(source.createBackup()).RepairedTraces)
	require.Equal(t, "complete [a] []", target.describeHistory(historyTraceID))
}

func TestRestoreAfterLossOfFirstRevision(t *testing.T) {
	t.Parallel()
	cluster, otherID := startHistoryCluster(t, new(int64)), model.TraceID{2}
	losses := []catalog.Loss{cluster.storeSpan(historyTraceID, "a", "", true), cluster.storeSpan(otherID, "a", "", true)}
	directory := cluster.createBackup()
	cluster.storeSpan(historyTraceID, "b", "", true)
	losses = append(losses, cluster.storeSpan(otherID, "b", "", true))
	shard := cluster.getLeaderShard()
	searchLostTraces := func() (ids []model.TraceID) {
		headers, err := shard.Search(t.Context(), model.Query{Status: model.StatusIncomplete, ConfirmedLoss: new(true)})
		require.NoError(t, err)
		for _, header := range headers {
			ids = append(ids, header.TraceID)
		}
		return ids
	}
	for _, loss := range losses[:2] {
		cluster.loseSegment(loss)
	}
	require.ElementsMatch(t, []model.TraceID{historyTraceID, otherID}, searchLostTraces())
	cluster.loseSegment(losses[2])
	require.Contains(t, searchLostTraces(), historyTraceID)
	require.Equal(t, "incomplete [b] [store]", cluster.describeHistory(historyTraceID))
	require.Equal(t, "incomplete [] [store]", cluster.describeHistory(otherID))
	testutil.WaitUntil(t, "the index has no row of the erased segments", func() bool {
		return shard.indexer.GetRewriteCount() == shard.getCatalog().RewriteCount
	})
	require.Equal(t, []model.TraceID{historyTraceID}, searchLostTraces())
	cluster.restoreBackup(directory)
	require.Equal(t, "complete [a b] []", cluster.describeHistory(historyTraceID))
	require.Equal(t, "incomplete [a] [store]", cluster.describeHistory(otherID))
}

func TestUpdatedBackupRecordsLossOfLaterRevision(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	source.storeSpan(historyTraceID, "a", "", true)
	directory := source.createBackup()
	source.electLeader(0)
	source.loseSegment(source.storeSpan(historyTraceID, "b", "", true))
	_, err := backup.Create(t.Context(), source, directory, new(backup.Progress))
	require.NoError(t, err)
	for _, cluster := range []*historyCluster{source, target} {
		cluster.restoreBackup(directory)
		require.Equal(t, "incomplete [a] [store]", cluster.describeHistory(historyTraceID))
	}
}

// finishingCluster stores a revision that the leader had prepared, after the first request of a restore.
type finishingCluster struct {
	*historyCluster
	prepared model.Revision
}

func (c finishingCluster) RestoreSegment(ctx context.Context, data []byte) (client.RestoreResult, error) {
	defer c.clearPendingTriggers()
	defer c.storeSegments(1, c.prepared)
	return c.historyCluster.RestoreSegment(ctx, data)
}

func TestRestoreDoesNotChangeTraceThatIsBeingCollected(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	target.storeSpan(historyTraceID, "a", "", false)
	collecting := target.readRevisions(historyTraceID)
	target.addPendingTrigger(collecting)
	target.restoreBackup(target.createBackup())
	require.Equal(t, collecting, target.readRevisions(historyTraceID))

	source.storeSpan(historyTraceID, "c", "lossy", true)
	destination := finishingCluster{target, target.buildRevision(historyTraceID, collecting, "b", "", true)}
	_, err := backup.Restore(t.Context(), destination, source.createBackup(), new(backup.Progress))
	require.NoError(t, err)
	target.checkHistory(historyTraceID, &traceModel{map[string]bool{"a": true, "b": true, "c": true}, map[string]bool{"lossy": true}, false}, nil)
}

func TestDamagedBackupFileIsReportedAndReplaced(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	laterID := model.TraceID{2}
	for index, id := range []model.TraceID{historyTraceID, historyTraceID, laterID} {
		source.electLeader(0)
		source.storeSpan(id, string(rune('a'+index)), "", true)
	}
	directory := source.createBackup()
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.segments"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[1])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(paths[1], content, 0o600))

	_, err = backup.Restore(t.Context(), target, directory, new(backup.Progress))
	require.ErrorContains(t, err, paths[1])
	require.Equal(t, "incomplete [a] [store]", target.describeHistory(historyTraceID))
	require.Equal(t, "complete [c] []", target.describeHistory(laterID))
	_, err = backup.Create(t.Context(), source, directory, new(backup.Progress))
	require.NoError(t, err)
	target.restoreBackup(directory)
	require.Equal(t, "complete [a b] []", target.describeHistory(historyTraceID))
}

func TestExportCountsOnlyDeliveredRevisions(t *testing.T) {
	t.Parallel()
	source, cluster := startHistoryClusters(t)
	source.storeSpan(historyTraceID, "a", "", true)
	source.storeSpan(historyTraceID, "b", "", true)
	cluster.restoreBackup(source.createBackup())
	require.Equal(t, []string{"a", "b"}, cluster.exportSpans(), "after a restore")

	cluster.addPendingTrigger(cluster.readRevisions(historyTraceID))
	cluster.storeSpan(historyTraceID, "c", "", true)
	require.Equal(t, []string{"c"}, cluster.exportSpans(), "after a later trigger")
	require.NoError(t, cluster.getLeaderShard().ChangeRefusals(t.Context(), catalog.RefusalChange{Updated: catalog.Refusals{{TraceID: historyTraceID, Position: 1}}}))
	cluster.storeSpan(historyTraceID, "d", "", true)
	require.Equal(t, []string{"a", "b", "c", "d"}, cluster.exportSpans(), "after a refusal")

	expiredPosition := source.getLeaderShard().getCatalog().EndPosition
	source.electLeader(0)
	source.addPendingTrigger(source.readRevisions(historyTraceID))
	source.storeSpan(historyTraceID, "c", "", false)
	source.clearPendingTriggers()
	source.storeSpan(historyTraceID, "d", "", true)
	source.commit(catalog.EncodeExpire(expiredPosition))
	require.Equal(t, []string{"a", "b", "c", "d"}, source.exportSpans(), "in a first export")
}

// measuringCluster records the size of the largest request of a restore, before compression.
type measuringCluster struct {
	*historyCluster
	maxRequestBytes int
}

func (c *measuringCluster) RestoreSegment(ctx context.Context, data []byte) (client.RestoreResult, error) {
	pages, err := segment.DecodePages(data)
	if err != nil {
		return client.RestoreResult{}, err
	}
	c.maxRequestBytes = max(c.maxRequestBytes, len(segment.EncodePages(pages, false)))
	return c.historyCluster.RestoreSegment(ctx, data)
}

func TestLargeTraceIsRestoredInParts(t *testing.T) {
	t.Parallel()
	const revisionBytes, revisionCount = 3 << 20, 3
	source, target := startHistoryClusters(t)
	var revisions []model.Revision
	for range revisionCount {
		revision := source.buildRevision(historyTraceID, revisions, "a", "", true)
		revision.Data[0].Blocks = []byte(strings.Repeat("a", revisionBytes))
		revisions = append(revisions, revision)
	}
	source.storeSegments(1, revisions...)
	destination := &measuringCluster{historyCluster: target}
	result, err := backup.Restore(t.Context(), destination, source.createBackup(), new(backup.Progress))
	require.NoError(t, err)
	require.Equal(t, []int{1, 0}, []int{result.AddedTraces, result.RepairedTraces})
	require.Less(t, destination.maxRequestBytes, 2*revisionBytes)
	target.requireStored(revisions)
}

func TestRepairedSpansAreExportedUnderAHigherRevision(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	source.storeSpan(historyTraceID, "a", "", true)
	source.storeSpan(historyTraceID, "b", "", true)
	whole := source.readRevisions(historyTraceID)
	_, err := target.RestoreSegment(t.Context(), segment.EncodePages([]segment.Page{{Revision: source.addGap(whole[0], releasedLossGap)}, {Revision: source.addGap(whole[1], releasedLossGap)}}, false))
	require.NoError(t, err)
	require.Empty(t, target.exportSpans())
	target.restoreBackup(source.createBackup())
	require.Equal(t, []string{"a", "b"}, target.exportSpans())
	require.Greater(t, len(target.readRevisions(historyTraceID)), len(whole))
}

// expiringCluster moves its trace to a new pack, and expires the old one, before the first read of a backup.
type expiringCluster struct {
	*historyCluster
	once sync.Once
}

func (c *expiringCluster) GetBackupSegment(ctx context.Context, shard int, packID string, start, end int64) ([]byte, int64, error) {
	c.once.Do(func() {
		expiredPosition := c.getLeaderShard().getCatalog().EndPosition
		c.electLeader(0)
		c.addPendingTrigger(c.readRevisions(historyTraceID))
		c.storeSpan(historyTraceID, "b", "", true)
		c.commit(catalog.EncodeExpire(expiredPosition))
	})
	return c.historyCluster.GetBackupSegment(ctx, shard, packID, start, end)
}

func TestBackupFollowsTraceThatOutlivesItsPack(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	source.storeSpan(historyTraceID, "a", "", true)
	directory := t.TempDir()
	_, err := backup.Create(t.Context(), &expiringCluster{historyCluster: source}, directory, new(backup.Progress))
	require.NoError(t, err)
	target.restoreBackup(directory)
	require.Equal(t, "complete [a b] []", target.describeHistory(historyTraceID))
}
