package store

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/store/s3"
)

// newBucketFixture reads every version of each object.
func newBucketFixture(t *testing.T, client *minio.Client, config Config) lifecycleFixture {
	return lifecycleFixture{config, func(shard *Shard) (content []byte) {
		options := minio.ListObjectsOptions{Prefix: "test/" + shard.formatLogID() + "/", Recursive: true, WithVersions: true}
		for info := range client.ListObjectsIter(t.Context(), config.S3.Bucket, options) {
			require.NoError(t, info.Err)
			object, err := client.GetObject(t.Context(), config.S3.Bucket, info.Key, minio.GetObjectOptions{VersionID: info.VersionID})
			require.NoError(t, err)
			data, _ := io.ReadAll(object) // It may be a delete marker, or a merge may have deleted it.
			content = append(content, data...)
		}
		return content
	}}
}

func TestS3Conformance(t *testing.T) {
	t.Parallel()
	client := testserver.StartS3(t)
	config := Config{Backend: BackendS3, S3: s3.Config{
		Endpoint: client.EndpointURL().String(), Region: testserver.S3Region, Bucket: testserver.S3Bucket, Prefix: "test",
		AccessKeyID: testserver.S3AccessKeyID, SecretAccessKey: testserver.S3SecretAccessKey,
	}}
	runConformanceSuite(t, backendFixture{config, func(replica *testReplica) (count int, size int64) {
		options := minio.ListObjectsOptions{Prefix: "test/" + replica.shard.formatLogID() + "/", Recursive: true}
		for object := range client.ListObjectsIter(t.Context(), testserver.S3Bucket, options) {
			require.NoError(replica.cluster.t, object.Err)
			count, size = count+1, size+object.Size
		}
		return count, size
	}})
	runLifecycleSuite(t, newBucketFixture(t, client, config))
	t.Run("VersionedBucket", func(t *testing.T) {
		t.Parallel()
		versioned := config
		versioned.S3.Bucket = "versioned"
		require.NoError(t, client.MakeBucket(t.Context(), versioned.S3.Bucket, minio.MakeBucketOptions{}))
		require.NoError(t, client.EnableVersioning(t.Context(), versioned.S3.Bucket))
		testPurgeRemovesEveryCopy(t, newBucketFixture(t, client, versioned))
	})
	t.Run("Outage", func(t *testing.T) {
		t.Parallel()
		var isDown atomic.Bool
		upstream := httputil.NewSingleHostReverseProxy(client.EndpointURL())
		upstream.ErrorLog = log.New(io.Discard, "", 0)
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if isDown.Load() {
				panic(http.ErrAbortHandler)
			}
			upstream.ServeHTTP(writer, request)
		}))
		t.Cleanup(proxy.Close)
		proxied := config
		proxied.S3.Endpoint = proxy.URL
		testS3Outage(t, startCluster(t, proxied, useSmallLimits), &isDown)
	})
}

func testS3Outage(t *testing.T, cluster *testCluster, isDown *atomic.Bool) {
	revisions := newTraceGenerator(500).generateTraces(21)
	cluster.storeSegments(2, revisions[:20]...)
	cluster.requireStored(revisions[:20])

	isDown.Store(true)
	if _, err := cluster.write(revisions[20]); err == nil {
		t.Fatal("a write succeeded during the outage")
	}
	if actual, err := cluster.getLeaderShard().Lookup(t.Context(), listTraceIDs(revisions[:1]), true); err == nil {
		t.Fatalf("a lookup returned %d revisions during the outage, expected an error", len(actual[0]))
	}
	cluster.replicas[1].restartEmpty()

	isDown.Store(false)
	cluster.commitAfterRetries()
	cluster.requireStored(revisions)
}
