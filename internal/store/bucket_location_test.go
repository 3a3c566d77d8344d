package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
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
