package e2e

import (
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestConcurrentLargeBatchesStayInMemoryBudget(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the peak RSS of a running process is read from /proc")
	}
	const bufferBytes, sendersPerVariant = 64 * bytesize.MB, 4
	binary := filepath.Join(t.TempDir(), "retrace")
	require.NoError(t, buildRetrace(binary, "-race=false")) // The race detector's shadow memory would count as RSS.
	agent := startCluster(t, localcluster.Options{Binary: binary, HostNames: localcluster.GetHostNames(1), BufferBytes: bufferBytes}).Agents[0]
	spans := otlptest.GenerateHTTPSpans(1, 32_000)
	protobufBatch := otlptest.NewRequest("checkout", spans...)
	var sequence atomic.Int32
	for variant, batch := range map[*ingestVariant][]byte{
		{name: "grpc"}: protobufBatch,
		{name: "http", contentType: protobufContentType}:                        protobufBatch,
		{name: "http_gzip", contentType: protobufContentType, encoding: "gzip"}: protobufBatch,
		{name: "http_json", contentType: "application/json"}:                    otlptest.NewRequest("checkout", spans[:len(spans)/2]...),
	} {
		var senders sync.WaitGroup
		for range sendersPerVariant {
			senders.Go(func() {
				exporter, err := otlpclient.New("grpc://"+agent.GRPCAddress, nil)
				if err == nil {
					defer exporter.Close()
					err = variant.sendBatch(t.Context(), agent, exporter, copyWithNewTraceIDs(batch, int(sequence.Add(1))))
				}
				if err != nil {
					t.Errorf("%s: %v", variant.name, err)
				}
			})
		}
		senders.Wait()
	}
	limit, actual := int64(bufferBytes*11/10+32*bytesize.MB), localcluster.GetUsage(agent).PeakRSSBytes
	t.Logf("batch_bytes=%d peak_rss_bytes=%d", len(protobufBatch), actual)
	if actual > limit {
		t.Errorf("expected a peak RSS of at most %d bytes, actual %d", limit, actual)
	}
}
