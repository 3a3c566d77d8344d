package e2e

import (
	"crypto/rand"
	"encoding/base64"
	"io"
	"net/http"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const largeTraceBytes = 100 * bytesize.MB

// storeLargeTrace stores spans that do not compress.
func storeLargeTrace(t *testing.T, cluster *localcluster.Cluster) client.TraceID {
	const spanBytes, spansPerRequest = 10_000, 200
	id, payload := newTraceID(), make([]byte, spanBytes*3/4)
	addPayload := func(span ptrace.Span) {
		_, _ = rand.Read(payload) // It never fails.
		span.Attributes().PutStr("payload", base64.StdEncoding.EncodeToString(payload))
	}
	var spans []testSpan
	for index := range uint64(largeTraceBytes / spanBytes) {
		if spans = append(spans, testSpan{name: "item", id: index + 2, parentID: 1, customize: addPayload}); len(spans) == spansPerRequest {
			sendTraces(t, cluster.Agents[0], buildTraces(id, "batch", spans...))
			spans = nil
		}
	}
	submitTrace(t, cluster, buildTraces(id, "batch", testSpan{name: "root", id: 1}))
	testutil.WaitUntil(t, "the trace is finished", func() bool {
		page, _ := cluster.Coordinators[0].Client.ListTraces(t.Context(), client.Query{})
		return len(page.Traces) == 1 && page.Traces[0].Status != client.StatusCollecting
	})
	return id
}

func readPeakMemory(t *testing.T, node *localcluster.Node) int64 {
	process, err := procfs.NewProc(node.GetPID())
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	return int64(status.VmHWM)
}

// startDownload returns once the response header has arrived.
func startDownload(t *testing.T, url string) (statusCode int, body io.ReadCloser) {
	request, err := http.NewRequestWithContext(newWaitContext(t), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Body
}

func TestReadsStayInsideTheMemoryLimit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test reads /proc")
	}
	t.Parallel()
	const limitBytes = 512 * bytesize.MB
	binary := filepath.Join(t.TempDir(), "retrace")
	require.NoError(t, buildRetrace(binary, "-race=false"))
	cluster := startCluster(t, localcluster.Options{Binary: binary, Coordinators: 4, Shards: 1, HostNames: []string{"a"}, BufferBytes: bytesize.GB})
	id := storeLargeTrace(t, cluster).String()
	for _, node := range cluster.Coordinators { // A restart resets the peak.
		node.Stop()
		node.Command = append(node.Command, "--memory-limit="+bytesize.Size(limitBytes).String())
		require.NoError(t, node.Start())
	}
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), cluster.Coordinators...))
	var idleBytes []int64
	for _, node := range cluster.Coordinators {
		idleBytes = append(idleBytes, readPeakMemory(t, node))
	}

	// One of the four holds no replica, and forwards the read.
	for index, path := range []string{"/api/v1/traces/" + id, "/jaeger/api/traces?limit=1000", "/tempo/api/traces/" + id, "/tempo/api/v2/traces/" + id} {
		_, body := startDownload(t, cluster.Coordinators[index].APIURL+path)
		byteCount, err := io.Copy(io.Discard, body)
		require.NoError(t, err, path)
		require.Greater(t, byteCount, int64(largeTraceBytes), path)
	}
	for index, node := range cluster.Coordinators {
		addedBytes := readPeakMemory(t, node) - idleBytes[index]
		t.Logf("reads added %d MB on %s", addedBytes/bytesize.MB, node.Name)
		require.Less(t, addedBytes, int64(2*largeTraceBytes))
	}

	url := cluster.Coordinators[0].APIURL + "/api/v1/traces/" + id
	var stalledBodies []io.Closer
	for status, body := startDownload(t, url); status != http.StatusTooManyRequests; status, body = startDownload(t, url) {
		stalledBodies = append(stalledBodies, body)
		require.Less(t, len(stalledBodies), limitBytes/largeTraceBytes, "expected status 429, got %d", status)
	}
	fetchText(t, cluster.Coordinators[0].APIURL+"/api/v1/traces/"+submitTrace(t, cluster, buildTraces(newTraceID(), "web", testSpan{name: "small", id: 1})).String())
	for _, body := range stalledBodies {
		body.Close()
	}
	for range 10 { // A client that gives up and retries.
		status, body := startDownload(t, url)
		require.Equal(t, http.StatusOK, status)
		body.Close()
	}
	for _, node := range cluster.Coordinators {
		t.Logf("the peak of %s is %d MB", node.Name, readPeakMemory(t, node)/bytesize.MB)
		require.Less(t, readPeakMemory(t, node), int64(limitBytes))
	}
}
