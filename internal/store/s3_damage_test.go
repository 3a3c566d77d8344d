package store

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// bucketCluster gives a test access to the objects of its shard.
type bucketCluster struct {
	*testCluster
	client *minio.Client
}

func (c bucketCluster) listKeys() (keys []string) {
	options := minio.ListObjectsOptions{Prefix: "test/" + c.getLeaderShard().formatLogID() + "/", Recursive: true}
	for info := range c.client.ListObjectsIter(c.t.Context(), testserver.S3Bucket, options) {
		require.NoError(c.t, info.Err)
		keys = append(keys, info.Key)
	}
	return keys
}

func (c bucketCluster) readObject(key string) []byte {
	object, err := c.client.GetObject(c.t.Context(), testserver.S3Bucket, key, minio.GetObjectOptions{})
	require.NoError(c.t, err)
	content, err := io.ReadAll(object)
	require.NoError(c.t, err)
	return content
}

func (c bucketCluster) writeObject(key string, content []byte) {
	_, err := c.client.PutObject(c.t.Context(), testserver.S3Bucket, key, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	require.NoError(c.t, err)
}

func (c bucketCluster) mergeOpenPack() {
	shard := c.getLeaderShard()
	require.NoError(c.t, shard.sealEarlierWrites(c.t.Context(), shard.group.GetLeadingTerm()))
	testutil.WaitUntil(c.t, "the pack is merged", func() bool { return len(c.listKeys()) == 1 })
}

func TestS3Damage(t *testing.T) {
	t.Parallel()
	client := testserver.StartS3(t)
	startBucketCluster := func(t *testing.T) bucketCluster {
		t.Parallel()
		return bucketCluster{startCluster(t, Config{Backend: BackendS3, DisableCompression: true, S3: s3.Config{
			Endpoint: client.EndpointURL().String(), Region: testserver.S3Region, Bucket: testserver.S3Bucket, Prefix: "test",
			AccessKeyID: testserver.S3AccessKeyID, SecretAccessKey: testserver.S3SecretAccessKey,
		}}, useSmallBlobs), client}
	}
	for _, damage := range []string{"deleted", "flipped", "truncated"} {
		t.Run("LossIsAccepted/"+damage, func(t *testing.T) {
			cluster, revisions := startBucketCluster(t), newTraceGenerator(500).generateTraces(3)
			cluster.replicas[1].stop()
			cluster.storeSegments(1, revisions...)
			key := cluster.listKeys()[0]
			switch content := cluster.readObject(key); damage {
			case "deleted":
				require.NoError(t, client.RemoveObject(t.Context(), testserver.S3Bucket, key, minio.RemoveObjectOptions{}))
			case "flipped":
				content[0] ^= 1
				cluster.writeObject(key, content)
			case "truncated":
				cluster.writeObject(key, content[:len(content)/2])
			}
			cluster.replicas[1].start()
			cluster.electLeader(1)
			testutil.WaitUntil(t, "the loss is recorded", func() bool {
				lostBytes, err := cluster.getLeaderShard().AcceptDataLoss(t.Context())
				return err == nil && lostBytes > 0
			})
			for _, replica := range cluster.replicas {
				testutil.WaitForSuccess(t, func() error { return replica.node.CheckReady(nil) })
			}
			cluster.requireStored(revisions[1:])
		})
	}
	for name, isLost := range map[string]bool{"PurgeOfSegmentWithACorruptPage": false, "PurgeOfSegmentWithALostHeader": true} {
		t.Run(name, func(t *testing.T) {
			cluster, revisions := startBucketCluster(t), newTraceGenerator(500).generateTraces(3)
			cluster.replicas[1].stop()
			cluster.storeSegments(3, revisions...)
			key := cluster.listKeys()[0]
			content, offset := cluster.readObject(key), 0
			if !isLost {
				offset = bytes.Index(content, revisions[1].Data[0].Blocks[:16])
			}
			content[offset] ^= 1
			cluster.writeObject(key, content)
			cluster.replicas[1].start()
			cluster.electLeader(1)
			shard := cluster.getLeaderShard()
			testutil.WaitUntil(t, "a loss is recorded", func() bool {
				lostBytes, err := shard.AcceptDataLoss(t.Context())
				return err == nil && isLost == (lostBytes > 0)
			})
			require.NoError(t, shard.Delete(t.Context(), listTraceIDs(revisions[:1])))
			testutil.WaitForSuccess(t, shard.indexer.CheckProgress)
			_, err := shard.Purge(t.Context())
			require.NoError(t, err)
			for _, key := range cluster.listKeys() {
				require.False(t, bytes.Contains(cluster.readObject(key), revisions[0].Data[0].Blocks[:16]))
			}
			if !isLost {
				cluster.requireStored(revisions[2:])
			}
		})
	}
	t.Run("PackIsShorterThanItsMergedObject", func(t *testing.T) {
		cluster, revisions := startBucketCluster(t), newTraceGenerator(500).generateTraces(3)
		cluster.storeSegments(1, revisions[:2]...)
		cluster.discardCommitsOf(func() {
			cluster.storeSegments(1, revisions[2])
			cluster.mergeOpenPack()
		})
		keys := cluster.listKeys()
		cluster.electLeader(0)
		cluster.mergeOpenPack()
		testutil.WaitUntil(t, "the object is replaced", func() bool { return !slices.Contains(cluster.listKeys(), keys[0]) })
		require.Len(t, cluster.listKeys(), 1)
		cluster.requireLookup(revisions, revisions[:2])
	})
	t.Run("PurgeErasesAnUploadOfAFormerLeader", func(t *testing.T) {
		cluster, revisions := startBucketCluster(t), newTraceGenerator(500).generateTraces(2)
		cluster.storeSegments(1, revisions...)
		cluster.mergeOpenPack()
		key, shard := cluster.listKeys()[0], cluster.getLeaderShard()
		unerased := cluster.readObject(key)
		require.NoError(t, shard.Delete(t.Context(), listTraceIDs(revisions[:1])))
		for range 2 {
			cluster.writeObject(key, unerased)
			_, err := shard.Purge(t.Context())
			require.NoError(t, err)
			require.False(t, bytes.Contains(cluster.readObject(key), revisions[0].Data[0].Blocks[:16]))
		}
	})
}
