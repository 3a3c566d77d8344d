package e2e

import (
	"bytes"
	"net/http"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

// A streaming encoder, such as the Collector's, declares a window of 8 MiB however little it writes.
func TestConcurrentZstdBatchesStayInMemoryBudget(t *testing.T) {
	for _, bufferBytes := range []int64{8 * bytesize.MB, 64 * bytesize.MB} {
		agent := startMeasuredCluster(t, bufferBytes).Agents[0]
		connectLibrary(t, agent)
		batch := otlptest.NewRequest("checkout", otlptest.GenerateHTTPSpans(1, 3000)...)
		var senders sync.WaitGroup
		for index := range 6 {
			var body bytes.Buffer
			encoder, err := zstd.NewWriter(&body)
			require.NoError(t, err)
			_, err = encoder.Write(copyWithNewTraceIDs(batch, index+1))
			require.NoError(t, err)
			require.NoError(t, encoder.Close())
			senders.Go(func() {
				status, response := sendRequest(t, http.MethodPost, agent.HTTPURL+"/v1/traces", body.Bytes(), "Content-Type", protobufContentType, "Content-Encoding", "zstd")
				assert.Equal(t, http.StatusOK, status, "buffer_bytes=%d: %s", bufferBytes, response)
			})
		}
		senders.Wait()
	}
}
