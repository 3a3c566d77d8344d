package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/deletionlog"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// recoverWithoutCommitsOf is discardCommitsOf with the term of a forced recovery.
func (c *historyCluster) recoverWithoutCommitsOf(change func()) {
	c.discardCommitsOf(func() {
		change()
		c.leader.Store(nil)
	})
	c.mutex.Lock()
	c.term += minRecoveryTermGap
	c.mutex.Unlock()
	c.electLeader(0)
}

func (c *historyCluster) waitForHistory(id model.TraceID, expected string) {
	c.t.Helper()
	testutil.WaitForSuccess(c.t, func() error {
		if actual := c.describeHistory(id); actual != expected {
			return fmt.Errorf("trace %s is %.200q, expected %.200q", id, actual, expected)
		}
		return nil
	})
}

func (c *historyCluster) waitForSalvage() {
	require.NoError(c.t, c.getLeaderShard().waitForSalvage(c.t.Context(), c.term))
}

func TestSegmentsInTheBucketOutliveAForcedRecovery(t *testing.T) {
	t.Parallel()
	client := testserver.StartS3(t)
	runWithCluster := func(name string, run func(*testing.T, *historyCluster, bucketCluster)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, Config{Backend: BackendS3, DisableCompression: true, S3: s3.Config{
				Endpoint: client.EndpointURL().String(), Region: testserver.S3Region, Bucket: testserver.S3Bucket, Prefix: "test",
				AccessKeyID: testserver.S3AccessKeyID, SecretAccessKey: testserver.S3SecretAccessKey,
			}}, useSmallBlobs)
			run(t, &historyCluster{cluster, new(time.Now().UnixMicro()), map[string]bool{}}, bucketCluster{cluster, client})
		})
	}
	for _, isMerged := range []bool{false, true} {
		runWithCluster(fmt.Sprint("Rebuilt/isMerged=", isMerged), func(t *testing.T, cluster *historyCluster, bucket bucketCluster) {
			cluster.storeSpan(model.TraceID{1}, "a", "", true)
			cluster.storeSpan(model.TraceID{2}, "b", "", true)
			var directory string
			cluster.recoverWithoutCommitsOf(func() {
				cluster.storeSpan(model.TraceID{2}, "late", "", true)
				cluster.storeSpan(model.TraceID{3}, "c", "", false)
				if isMerged {
					bucket.mergeOpenPack()
				}
				cluster.electLeader(1)
				cluster.storeSpan(model.TraceID{3}, "d", "host", true)
				directory = cluster.createBackup()
				cluster.storeSpan(model.TraceID{4}, "unfinished", "", false)
			})
			expected := []string{"complete [a] []", "incomplete [b late] [store]", "incomplete [c d] [host store]", "incomplete [unfinished] [store]"}
			for range 2 {
				cluster.waitForSalvage()
				for index, description := range expected {
					require.Equal(t, description, cluster.describeHistory(model.TraceID{byte(index + 1)}))
				}
				cluster.electLeader(2)
			}
			cluster.restoreBackup(directory)
			require.Equal(t, "complete [b late] []", cluster.describeHistory(model.TraceID{2}))
			require.Equal(t, "incomplete [c d] [host]", cluster.describeHistory(model.TraceID{3}))
		})
	}
	runWithCluster("RecreatedWithATraceInSeveralBatches", func(t *testing.T, cluster *historyCluster, _ bucketCluster) {
		var expected []string
		var directory string
		cluster.recoverWithoutCommitsOf(func() {
			for index := range 4 {
				expected = append(expected, fmt.Sprint(index))
				cluster.storeSpan(model.TraceID{1}, expected[index], "", index >= 2)
				padding := cluster.buildRevision(model.TraceID{2, byte(index)}, nil, "padding", "", true)
				padding.Data[0].Blocks = bytes.Repeat([]byte{1}, 2<<20)
				cluster.storeSegments(1, padding)
			}
			directory = cluster.createBackup()
		})
		cluster.waitForSalvage()
		require.Equal(t, fmt.Sprint("incomplete ", expected, " [store]"), cluster.describeHistory(model.TraceID{1}))
		cluster.restoreBackup(directory)
		require.Equal(t, fmt.Sprint("complete ", expected, " []"), cluster.describeHistory(model.TraceID{1}))
	})
	runWithCluster("CorruptSegmentCostsOnlyItsSpans", func(t *testing.T, cluster *historyCluster, bucket bucketCluster) {
		cluster.recoverWithoutCommitsOf(func() {
			for index, span := range []string{"a", "b", "c"} {
				cluster.storeSpan(model.TraceID{1}, span, "", index == 2)
			}
			key := bucket.listKeys()[1]
			content := bucket.readObject(key)
			content[segment.HeaderBytes] ^= 1
			bucket.writeObject(key, content)
		})
		cluster.waitForSalvage()
		require.Equal(t, "incomplete [a c] [store]", cluster.describeHistory(model.TraceID{1}))
	})
	runWithCluster("TraceThatIsCollectedAgainKeepsBothHistories", func(t *testing.T, cluster *historyCluster, _ bucketCluster) {
		cluster.recoverWithoutCommitsOf(func() {
			cluster.storeSpan(model.TraceID{1}, "a", "", true)
			cluster.storeSpan(model.TraceID{2}, "b", "", true)
			cluster.mutex.Lock()
			defer cluster.mutex.Unlock()
			cluster.pendingTriggers[model.TraceID{1}] = []model.Trigger{{}}
		})
		cluster.waitForHistory(model.TraceID{2}, "incomplete [b] [store]")
		testutil.WaitUntil(t, "the import has ended", cluster.getLeaderShard().importMutex.TryLock)
		cluster.storeSpan(model.TraceID{1}, "again", "", true)
		cluster.getLeaderShard().importMutex.Unlock()
		cluster.mutex.Lock()
		clear(cluster.pendingTriggers)
		cluster.mutex.Unlock()
		cluster.waitForSalvage()
		require.Equal(t, "incomplete [a again] [store]", cluster.describeHistory(model.TraceID{1}))
	})
	runWithCluster("DeletionWithASlowClockHolds", func(t *testing.T, cluster *historyCluster, _ bucketCluster) {
		deletedID := model.TraceID{0xdf} // The subtests share the deletion log.
		cluster.recoverWithoutCommitsOf(func() {
			cluster.storeSpan(deletedID, "secret", "", true)
			entry := deletionlog.Entry{DeletedAt: time.Now().Add(-2 * tombstoneLifetime), TraceIDs: []model.TraceID{deletedID}}
			require.NoError(t, cluster.replicas[0].node.LogDeletionInBucket(t.Context(), "test", entry, time.Hour))
		})
		cluster.waitForSalvage()
		require.Equal(t, "absent", cluster.describeHistory(deletedID))
		require.NoError(t, cluster.getLeaderShard().CheckSalvageFinished(cluster.term+1))
		require.Error(t, cluster.getLeaderShard().CheckSalvageFinished(cluster.term+minRecoveryTermGap-1), "after another recovery")
	})
	runWithCluster("OldDeletionHolds", func(t *testing.T, cluster *historyCluster, bucket bucketCluster) {
		deletedAt, deletedID := time.Now().Add(-2*tombstoneLifetime), model.TraceID{0xde}
		*cluster.clock = deletedAt.Add(-time.Minute).UnixMicro()
		cluster.recoverWithoutCommitsOf(func() {
			cluster.storeSpan(deletedID, "secret", "", true)
			cluster.storeSpan(model.TraceID{2}, "b", "", true)
			entry := deletionlog.Entry{DeletedAt: deletedAt, TraceIDs: []model.TraceID{deletedID}}
			require.NoError(t, cluster.replicas[0].node.LogDeletionInBucket(t.Context(), "test", entry, time.Hour))
		})
		_, err := cluster.getLeaderShard().Purge(t.Context())
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(bucket.listKeys(), func(key string) bool { return strings.Contains(string(bucket.readObject(key)), "secret") }))
		require.Equal(t, "absent", cluster.describeHistory(deletedID))
		require.Equal(t, "incomplete [b] [store]", cluster.describeHistory(model.TraceID{2}))
	})
}

func TestRecoveryGapsHoldNoCommittedOrExpiredByte(t *testing.T) {
	const recoveredTerm = 5 + minRecoveryTermGap
	var state catalog.Catalog
	appendPack := func(term uint64) catalog.PackID {
		id := catalog.PackID{Term: term, Number: 1}
		require.NoError(t, state.Apply(catalog.EncodeAppend(catalog.Append{Pack: id, Extent: catalog.Extent{End: 100}})))
		require.NoError(t, state.Apply(catalog.EncodeSeal(id)))
		return id
	}
	require.Empty(t, listRecoveryGaps(&state, 2))
	require.Equal(t, []s3.UncommittedRange{{EndTerm: recoveredTerm}}, listRecoveryGaps(&state, recoveredTerm))
	appendPack(2)
	last := appendPack(5)
	require.Empty(t, listRecoveryGaps(&state, 6))
	expected := []s3.UncommittedRange{{First: last, Offset: 100, EndTerm: recoveredTerm}}
	require.Equal(t, expected, listRecoveryGaps(&state, recoveredTerm))
	expired := state
	require.NoError(t, expired.Apply(catalog.EncodeExpire(200)))
	require.Equal(t, []s3.UncommittedRange{{First: last, Offset: segment.MaxBytes, EndTerm: recoveredTerm}}, listRecoveryGaps(&expired, recoveredTerm))
	appendPack(recoveredTerm)
	require.Equal(t, expected, listRecoveryGaps(&state, recoveredTerm+1))
	require.NoError(t, state.Apply(catalog.EncodeExpire(200)))
	require.Empty(t, listRecoveryGaps(&state, recoveredTerm+1))
}
