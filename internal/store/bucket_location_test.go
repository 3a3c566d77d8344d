package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestNodeThatHasUsedABucketOpensNoShardWithAnotherPrefix(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{Backend: BackendS3, S3: s3.Config{
		Endpoint: testserver.StartS3(t).EndpointURL().String(), Region: testserver.S3Region, Bucket: testserver.S3Bucket, Prefix: "test",
		AccessKeyID: testserver.S3AccessKeyID, SecretAccessKey: testserver.S3SecretAccessKey,
	}}, useSmallBlobs)
	replica := cluster.replicas[1]
	testutil.WaitForSuccess(t, func() error {
		_, err := os.Stat(replica.node.locationPath)
		return err
	})
	replica.stop()
	replica.start()
	changed := &Node{config: cluster.config, locationPath: replica.node.locationPath}
	changed.config.S3.Prefix = "other"
	_, err := changed.OpenShard(0, t.TempDir(), "cluster", replica)
	require.ErrorContains(t, err, "delete "+changed.locationPath)
	replica.stop()
	require.NoError(t, os.Remove(changed.locationPath))
	require.NoError(t, changed.recordLocation())
	require.NoFileExists(t, changed.locationPath, "a node without a shard")
	require.NoError(t, changed.checkLocationUnchanged())
}

func TestUnprovenLocationIsNotRecorded(t *testing.T) {
	t.Parallel()
	client := testserver.StartS3(t)
	cluster := startCluster(t, Config{Backend: BackendS3, S3: s3.Config{
		Endpoint: client.EndpointURL().String(), Region: testserver.S3Region, Bucket: testserver.S3Bucket, Prefix: "test",
		AccessKeyID: testserver.S3AccessKeyID, SecretAccessKey: testserver.S3SecretAccessKey,
	}}, useSmallBlobs)
	(&historyCluster{cluster, new(time.Now().UnixMicro()), map[string]bool{}}).storeSpan(model.TraceID{1}, "a", "", true)
	// isRecorded runs recordLocation for a node with prefix that has the leader's catalog and no record.
	isRecorded := func(prefix string) bool {
		node := &Node{taskGroup: newTaskGroup(nil), config: cluster.config, coordinator: cluster.replicas[0], locationPath: filepath.Join(t.TempDir(), "location")}
		defer node.stopTasks()
		node.config.S3.Prefix = prefix
		bucket, err := s3.NewBucket(node.config.S3)
		require.NoError(t, err)
		leader := cluster.getLeaderShard()
		node.shards = map[string]*Shard{"": {catalog: *leader.getCatalog(), backend: s3.NewBackend(bucket, leader.logID)}}
		_ = node.recordLocation()
		return node.GetUsedLocation() != ""
	}
	testutil.WaitUntil(t, "the correct prefix is recorded", func() bool { return isRecorded("test") })
	require.False(t, isRecorded("misspelled"), "a prefix without the objects")
	cluster.isLocationDisputed.Store(true)
	require.False(t, isRecorded("test"), "a prefix that another member lacks")
}
