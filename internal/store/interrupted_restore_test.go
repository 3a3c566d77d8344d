package store

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/allocation"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/store/backup"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const restoredPartCount = 4

// interruptedCluster fails every request after the first remainingCount, and every repair.
type interruptedCluster struct {
	*historyCluster
	remainingCount int
}

var errInterrupted = &client.Error{StatusCode: http.StatusBadRequest, Message: "interrupted"}

func (c *interruptedCluster) RestoreSegment(ctx context.Context, data []byte) (client.RestoreResult, error) {
	if c.remainingCount--; c.remainingCount < 0 {
		return client.RestoreResult{}, errInterrupted
	}
	return c.historyCluster.RestoreSegment(ctx, data)
}

func (*interruptedCluster) RepairTraces(context.Context, []byte, string, int64) (client.RestoreResult, error) {
	return client.RestoreResult{}, errInterrupted
}

func (c *historyCluster) restoreParts(directory string, partCount int) error {
	_, err := backup.Restore(c.t.Context(), &interruptedCluster{c, partCount}, directory, new(backup.Progress))
	return err
}

// storeLargeRevisions stores a trace that a restore sends in restoredPartCount parts.
func (c *historyCluster) storeLargeRevisions(areFinished bool) (revisions []model.Revision) {
	for index := range restoredPartCount {
		revision := c.buildRevision(historyTraceID, revisions, fmt.Sprint(index), "", areFinished || index == restoredPartCount-1)
		revision.Data[0].Blocks = bytes.Repeat([]byte{0x7f}, 2200<<10)
		c.storeSegments(1, revision)
		revisions = append(revisions, revision)
	}
	return revisions
}

// requireStatus checks a read and a search.
func (c *historyCluster) requireStatus(expected model.Status, revisionCount int) {
	c.t.Helper()
	revisions := c.readRevisions(historyTraceID)
	require.Equal(c.t, revisionCount, len(revisions))
	require.Equal(c.t, expected, c.decodeLastManifest(revisions).Status)
	for _, status := range []model.Status{model.StatusCollecting, model.StatusComplete, model.StatusIncomplete} {
		headers, err := c.getLeaderShard().Search(c.t.Context(), model.Query{Status: status})
		require.NoError(c.t, err)
		require.Equal(c.t, status == expected, len(headers) == 1, "search for %s", status)
	}
}

func TestInterruptedRestoreIsIncompleteUntilItIsRepeated(t *testing.T) {
	t.Parallel()
	for _, areFinished := range []bool{true, false} {
		t.Run(fmt.Sprint("finished=", areFinished), func(t *testing.T) {
			t.Parallel()
			source, target := startHistoryClusters(t)
			expected, directory := source.storeLargeRevisions(areFinished), source.createBackup()
			for partCount := 1; partCount < restoredPartCount; partCount++ {
				require.ErrorIs(t, target.restoreParts(directory, partCount), errInterrupted)
				target.requireStatus(model.StatusIncomplete, partCount)
			}
			partialCopy := startHistoryCluster(t, source.clock)
			partialCopy.restoreBackup(target.createBackup())
			partialCopy.requireStatus(model.StatusIncomplete, restoredPartCount-1)

			require.NoError(t, target.restoreParts(directory, restoredPartCount))
			require.NoError(t, partialCopy.restoreParts(target.createBackup(), restoredPartCount))
			for _, cluster := range []*historyCluster{target, partialCopy} {
				cluster.requireStatus(model.StatusComplete, restoredPartCount)
				for index, actual := range cluster.readRevisions(historyTraceID) {
					require.Equal(t, expected[index].Header, actual.Header)
					require.Equal(t, expected[index].Manifest, actual.Manifest)
				}
			}
			require.Equal(t, restoredPartCount, len(target.exportSpans()), "each span is exported once")
		})
	}
}

func TestTriggerAfterAnInterruptedRestoreKeepsTheLoss(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	source.storeLargeRevisions(true)
	directory := source.createBackup()
	require.ErrorIs(t, target.restoreParts(directory, 2), errInterrupted)
	target.storeSpan(historyTraceID, "later", "", true)
	target.requireStatus(model.StatusIncomplete, 3)
	target.restoreBackup(directory)
	revisions := target.readRevisions(historyTraceID)
	require.Equal(t, restoredPartCount+1, len(listSpanNames(revisions)))
	require.Equal(t, model.StatusComplete, target.decodeLastManifest(revisions).Status)
}

func TestPartsAreNotMergedOneByOneIntoAnotherHistory(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	source.storeLargeRevisions(true)
	target.storeSpan(historyTraceID, "other", "", true)
	require.ErrorIs(t, target.restoreParts(source.createBackup(), 1), errInterrupted)
	require.Equal(t, 1, len(target.readRevisions(historyTraceID)))
}

// The export sends a revision without spans only if its status differs from the exported one.
func TestExportComparesARestoredPartWithTheStatusThatItSent(t *testing.T) {
	t.Parallel()
	for _, areFinished := range []bool{true, false} {
		source, target := startHistoryClusters(t)
		source.storeLargeRevisions(areFinished)
		target.restoreBackup(source.createBackup())
		var sent, compared []model.Status
		var err error
		for shard, position := target.getLeaderShard(), int64(0); position < shard.getCatalog().EndPosition; {
			position, err = shard.visitSegment(t.Context(), position, func(trace FinishedTrace) error {
				sent = append(sent, target.decodeLastManifest(trace.Revisions).Status)
				if exported := trace.ListExportedRevisions(); len(exported) > 0 {
					compared = append(compared, target.decodeLastManifest(exported).Status)
				}
				return nil
			})
			require.NoError(t, err)
			require.NoError(t, shard.CommitExportPosition(t.Context(), position))
		}
		require.Equal(t, []model.Status{model.StatusIncomplete, model.StatusIncomplete, model.StatusIncomplete, model.StatusComplete}, sent)
		require.Equal(t, sent[:restoredPartCount-1], compared)
	}
}

// A part that follows the previous one by more than the expiry margin has copies of the earlier parts in its page.
func TestPartThatIsRestoredAfterADelayRepeatsNoExportedSpan(t *testing.T) {
	t.Parallel()
	for _, areFinished := range []bool{true, false} {
		source, target := startHistoryClusters(t)
		first := source.buildRevision(historyTraceID, nil, "a", "", areFinished)
		second := source.buildRevision(historyTraceID, []model.Revision{first}, "b", "", true)
		marked, shard := first, target.getLeaderShard()
		require.NoError(t, history.AddPartMark(&marked))
		var builder segment.Builder
		builder.Add(&marked)
		_, err := shard.Write(t.Context(), target.term, allocation.ImportSequence, &builder)
		require.NoError(t, err)
		appended := builder.GetEncoded().Commit
		appended.WrittenAtUnixMicro = time.Now().Add(-time.Hour).UnixMicro()
		target.commit(catalog.EncodeAppend(appended))
		shard.allocator.FinishImport(target.term)
		require.NoError(t, shard.sealEarlierWrites(t.Context(), target.term))
		require.Equal(t, []string{"a"}, target.exportSpans())
		result, err := shard.Import(t.Context(), []segment.Page{{Revision: second, Earlier: []model.Revision{first}}}, ImportOptions{})
		require.NoError(t, err)
		require.Equal(t, ImportResult{RepairedCount: 1}, result)
		var exportedStatuses []model.Status
		_, err = shard.visitSegment(t.Context(), shard.GetExportPosition(), func(trace FinishedTrace) error {
			for _, revision := range trace.ListExportedRevisions() {
				exportedStatuses = append(exportedStatuses, revision.Header.Status)
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, []string{"b"}, target.exportSpans(), "areFinished=%v", areFinished)
		require.Equal(t, []model.Status{model.StatusIncomplete}, exportedStatuses)
		target.expireOldPacks()
		require.Positive(t, shard.getCatalog().StartPosition, "the first pack has expired")
		require.Equal(t, "complete [a b] []", target.describeHistory(historyTraceID))
	}
}
