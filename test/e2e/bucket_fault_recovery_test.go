package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

var (
	segmentKeyPattern  = regexp.MustCompile(`/[0-9a-f]{8}-[0-9a-f]{8}$`)
	deletionKeyPattern = regexp.MustCompile(`/\d{4}-\d\d-\d\d/\w+$`)
)

// bucketProxy answers 503 to the requests that isRefused selects.
type bucketProxy struct {
	isRefused atomic.Pointer[func(*http.Request) bool]
	// deletionCount counts the uploads to the deletion log that the bucket has answered.
	deletionCount atomic.Int64
}

func startClusterWithBucketProxy(t *testing.T) (*localcluster.Cluster, *bucketProxy) {
	proxy, forwarder := &bucketProxy{}, httputil.NewSingleHostReverseProxy(testserver.StartS3(t).EndpointURL())
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isRefused := proxy.isRefused.Load(); isRefused != nil && (*isRefused)(request) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		forwarder.ServeHTTP(writer, request)
		if request.Method == http.MethodPut && deletionKeyPattern.MatchString(request.URL.Path) {
			proxy.deletionCount.Add(1)
		}
	}))
	t.Cleanup(server.Close)
	return startCluster(t, localcluster.Options{Coordinators: 3, Shards: 1, CoordinatorFlags: []string{
		"--store=s3", "--s3-endpoint=" + server.URL, "--s3-bucket=" + testserver.S3Bucket,
		"--s3-access-key-id=" + testserver.S3AccessKeyID, "--s3-secret-access-key=" + testserver.S3SecretAccessKey,
	}}), proxy
}

// recoverFromLastCoordinator erases the disks of the other coordinators. The last one must be down.
func recoverFromLastCoordinator(t *testing.T, cluster *localcluster.Cluster) {
	survivor := cluster.Coordinators[2]
	restartWithEmptyDisk(t, cluster.Coordinators[:2]...)
	require.NoError(t, survivor.Start())
	testutil.WaitForSuccess(t, func() error {
		_, err := survivor.Client.ForceRecovery(t.Context(), true)
		return err
	})
}

func waitForSearchResult(t *testing.T, coordinator *localcluster.Node) (page client.Page) {
	testutil.WaitForSuccess(t, func() (err error) {
		page, err = coordinator.Client.ListTraces(t.Context(), client.Query{})
		return err
	})
	return page
}

func TestNoTraceIsAbsentWhileTheImportFromTheBucketIsUnfinished(t *testing.T) {
	t.Parallel()
	cluster, proxy := startClusterWithBucketProxy(t)
	survivor := cluster.Coordinators[2]
	survivor.Kill()
	ids := storeOneSpanTraces(t, cluster, 3)
	proxy.isRefused.Store(new(func(request *http.Request) bool {
		return request.Method == http.MethodGet && segmentKeyPattern.MatchString(request.URL.Path)
	}))
	recoverFromLastCoordinator(t, cluster)
	testutil.WaitForSuccess(t, func() error { return survivor.Client.DeleteTrace(t.Context(), ids[0]) })
	testutil.WaitForSuccess(t, func() error { return checkTraceIsAbsent(t, survivor, ids[0]) })
	_, err := survivor.Client.ListTraces(newWaitContext(t), client.Query{})
	require.True(t, client.HasStatus(err, http.StatusServiceUnavailable), "search: %v", err)
	_, err = survivor.Client.GetTrace(newWaitContext(t), ids[1])
	require.True(t, client.HasStatus(err, http.StatusServiceUnavailable), "read: %v", err)

	proxy.isRefused.Store(nil)
	for _, coordinator := range cluster.Coordinators {
		require.Len(t, waitForSearchResult(t, coordinator).Traces, 2)
		testutil.WaitForSuccess(t, func() error { return checkTraceIsAbsent(t, coordinator, newTraceID()) })
	}
}

func TestDeletionInAnOutageOfTheBucketFailsAndIsLoggedLater(t *testing.T) {
	t.Parallel()
	cluster, proxy := startClusterWithBucketProxy(t)
	survivor := cluster.Coordinators[2]
	survivor.Kill()
	ids := storeOneSpanTraces(t, cluster, 2)
	proxy.isRefused.Store(new(func(request *http.Request) bool { return deletionKeyPattern.MatchString(request.URL.Path) }))
	testutil.WaitUntil(t, "the deletion is committed", func() bool {
		err := cluster.Coordinators[0].Client.DeleteTrace(newWaitContext(t), ids[0])
		require.Error(t, err)
		return strings.Contains(err.Error(), "repeat the deletion")
	})
	proxy.isRefused.Store(nil)
	testutil.WaitUntil(t, "the bucket has the deletion", func() bool { return proxy.deletionCount.Load() > 0 })
	recoverFromLastCoordinator(t, cluster)
	require.Len(t, waitForSearchResult(t, survivor).Traces, 1)
	testutil.WaitForSuccess(t, func() error { return checkTraceIsAbsent(t, survivor, ids[0]) })
}
