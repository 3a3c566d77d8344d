package store

import (
	"bytes"
	"os"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func readMetricValue(t *testing.T, metric prometheus.Metric) int64 {
	var value dto.Metric
	require.NoError(t, metric.Write(&value))
	return int64(value.GetCounter().GetValue() + value.GetGauge().GetValue())
}

func TestEveryReplicaReportsADamagedObjectThatOneHasRead(t *testing.T) {
	t.Parallel()
	client := testserver.StartS3(t)
	for _, damage := range []string{"deleted", "flipped"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			cluster := bucketCluster{startCluster(t, Config{Backend: BackendS3, DisableCompression: true, S3: s3.Config{
				Endpoint: client.EndpointURL().String(), Region: testserver.S3Region, Bucket: testserver.S3Bucket, Prefix: "test",
				AccessKeyID: testserver.S3AccessKeyID, SecretAccessKey: testserver.S3SecretAccessKey,
			}}, useSmallBlobs), client}
			revisions := newTraceGenerator(500).generateTraces(3)
			cluster.storeSegments(1, revisions...)
			cluster.requireStored(revisions)
			key := cluster.listKeys()[0]
			content := cluster.readObject(key)
			if corrupt := bytes.Clone(content); damage == "flipped" {
				corrupt[bytes.Index(content, revisions[0].Data[0].Blocks[:16])] ^= 1
				cluster.writeObject(key, corrupt)
			} else {
				require.NoError(t, client.RemoveObject(t.Context(), testserver.S3Bucket, key, minio.RemoveObjectOptions{}))
			}
			waitForMissingBytes := func(expected int64) {
				for _, replica := range cluster.replicas {
					testutil.WaitUntil(t, "the gauge has the missing bytes", func() bool {
						return readMetricValue(t, replica.node.metrics.missingBytes.WithLabelValues("0")) == expected
					})
					require.True(t, replica.shard.HoldsAllSegments())
				}
				require.Equal(t, expected, cluster.getLeaderShard().CountDegradedBytes())
			}
			_, err := cluster.replicas[1].shard.Lookup(t.Context(), listTraceIDs(revisions[:1]), true)
			require.Error(t, err)
			waitForMissingBytes(int64(len(content)))
			cluster.writeObject(key, content)
			waitForMissingBytes(0)
		})
	}
}

func TestStartCountsCorruptionButNoInterruptedWrite(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		edit      func(content []byte) []byte
		isCorrupt bool
	}{
		"flipped body":   {func(content []byte) []byte { content[1000] ^= 1; return content }, true},
		"flipped header": {func(content []byte) []byte { content[10] ^= 1; return content }, true},
		"short file":     {func(content []byte) []byte { return content[:len(content)-100] }, false},
		"zero sector":    {func(content []byte) []byte { clear(content[512:1024]); return content }, false},
		"zero header":    {func(content []byte) []byte { clear(content[:512]); return content }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, Config{DisableCompression: true}, useSmallBlobs)
			cluster.storeSegments(1, newTraceGenerator(500).generateTraces(2)...)
			cluster.waitForEqualPackFiles()
			replica := cluster.replicas[1]
			replica.stop()
			path := replica.listFiles("packs/*.pack")[0]
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, test.edit(content), 0o600))
			replica.start()
			require.Equal(t, test.isCorrupt, readMetricValue(t, replica.node.metrics.corruptBytes) > 0)
			cluster.waitForEqualPackFiles()
		})
	}
}

// storeBlobWithReserve starts six nodes with reserveBytes as --min-free-disk, and stores two traces in a blob.
func storeBlobWithReserve(t *testing.T, reserveBytes int64) (*testCluster, *Shard, []model.Revision) {
	cluster := startClusterInZones(t, Config{MinFreeDiskBytes: reserveBytes}, useSmallBlobs, make([]string, 6)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(2)
	cluster.storeSegments(2, revisions...)
	shard := cluster.getLeaderShard()
	require.NotEmpty(t, shard.getCatalog().ListBlobs())
	return cluster, shard, revisions
}

func TestPurgeUsesTheSpaceBelowMinFreeDisk(t *testing.T) {
	t.Parallel()
	const reserveBytes = 80_000
	cluster, shard, revisions := storeBlobWithReserve(t, reserveBytes)
	cluster.nodes[5].stop() // It then reports no state between a free and a full disk.
	cluster.nodes[5].freeBytes.Store(0)
	cluster.nodes[5].start()
	for _, node := range cluster.nodes[:5] {
		node.freeBytes.Store(reserveBytes - 1)
	}
	testutil.WaitUntil(t, "all disks are low", func() bool { return shard.node.holders.CountWritable() == 0 })
	require.NoError(t, shard.Delete(t.Context(), listTraceIDs(revisions[:1])))
	_, err := shard.Purge(t.Context())
	require.NoError(t, err)
	require.False(t, bytes.Contains(lifecycleFixture{}.readStoredBytes(cluster), revisions[0].Data[0].Blocks[:16]))
	cluster.requireStored(revisions[1:])
}

func TestPurgeKeepsTheLogReserve(t *testing.T) {
	t.Parallel()
	const reserveBytes = 80_000
	cluster, shard, revisions := storeBlobWithReserve(t, reserveBytes)
	for _, node := range cluster.nodes {
		node.freeBytes.Store(reserveBytes/2 + 1)
	}
	testutil.WaitUntil(t, "all disks are low", func() bool { return shard.node.holders.CountWritable() == 0 })
	require.NoError(t, shard.Delete(t.Context(), listTraceIDs(revisions[:1])))
	_, err := shard.Purge(t.Context())
	require.Error(t, err)
	cluster.requireStored(revisions[1:])

	for _, node := range cluster.nodes {
		node.freeBytes.Store(reserveBytes - 1)
	}
	testutil.WaitUntil(t, "a purge succeeds", func() bool {
		_, err := shard.Purge(t.Context())
		return err == nil
	})
	require.False(t, bytes.Contains(lifecycleFixture{}.readStoredBytes(cluster), revisions[0].Data[0].Blocks[:16]))
	cluster.requireStored(revisions[1:])
}
