package receiver

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// startStalledUpload sends the first sentBytes of request, and returns the sender's end and the result.
func startStalledUpload(t *testing.T, receiver *Receiver, request []byte, sentBytes int) (net.Conn, <-chan error) {
	sender, transport := net.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := receiver.ingestRequest(t.Context(), payload{reader: transport, length: -1, setReadDeadline: func(deadline time.Time) { _ = transport.SetReadDeadline(deadline) }})
		result <- err
	}()
	_, err := sender.Write(request[:sentBytes])
	require.NoError(t, err)
	synctest.Wait()
	return sender, result
}

func TestStalledSenderGivesUpTheMappingSlotAndLosesNothing(t *testing.T) {
	const spanCount = 6000
	request := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, spanCount)...)
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		sink := new(recordingSink)
		receiver := New(sink, getTestKey, 64*bytesize.MB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
		sender, stalledResult := startStalledUpload(t, receiver, request, 600_000)
		startedAt := time.Now()
		_, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: -1})
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), time.Second)

		_, err = sender.Write(request[600_000:])
		require.NoError(t, errors.Join(err, sender.Close(), <-stalledResult))
		require.Equal(t, effects{SpanCount: 2 * spanCount}, sink.effects)
		require.True(t, receiver.memory.mappingSlot.TryAcquire(1))
	})
}

// startSlowUploads starts requests of requestBytes that send 20,000 bytes, and then one byte in each interval.
func startSlowUploads(t *testing.T, receiver *Receiver, count, requestBytes int, interval time.Duration) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for range count {
		sender, transport := net.Pipe()
		running.Go(func() {
			defer transport.Close()
			_, _ = receiver.ingestRequest(t.Context(), payload{reader: transport, length: int64(requestBytes)}) // It is never finished.
		})
		running.Go(func() {
			defer sender.Close()
			for _, err := sender.Write(make([]byte, 20_000)); err == nil && wait.Sleep(t.Context(), interval); {
				_, err = sender.Write([]byte{0})
			}
		})
		synctest.Wait()
	}
}

func TestSlowSendersLeaveMemoryForOtherServices(t *testing.T) {
	request := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, 512)...)
	for name, test := range map[string]struct {
		uploadCount, uploadBytes int
		maxDelay                 time.Duration
	}{
		"large requests": {30, 1_000_000, 0},
		"usual requests": {9, 500_000, 3 * stallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunWithFakeClock(t, func(t *testing.T) {
				receiver := New(new(recordingSink), getTestKey, 64*bytesize.MB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
				startSlowUploads(t, receiver, test.uploadCount, test.uploadBytes, stallTimeout/4)
				startedAt := time.Now()
				_, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: int64(len(request))})
				require.NoError(t, err)
				require.LessOrEqual(t, time.Since(startedAt), test.maxDelay)
			})
		})
	}
}

func TestStalledSenderGivesUpItsMemoryIfThatIsShort(t *testing.T) {
	previousLimit := debug.SetMemoryLimit(0)
	budget := memlimit.NewBudget(bytesize.GB) // It refuses everything.
	defer debug.SetMemoryLimit(previousLimit)
	request := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, 512)...)
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		sink := new(recordingSink)
		receiver := New(sink, getTestKey, 8*bytesize.MB, budget, new(Backlog), prometheus.NewRegistry())
		require.True(t, receiver.memory.pooledBytes.TryAcquire(minPoolBytes))
		_, stalledResult := startStalledUpload(t, receiver, request, 100_000)
		_, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: -1})
		require.NoError(t, err)
		require.True(t, isRetryable(<-stalledResult))
		require.Equal(t, effects{SpanCount: 512, HostLoss: true, IsRefused: true}, sink.effects)
	})
}

func TestReadTimeoutIsRetryableAndALoss(t *testing.T) {
	request := newRequest("span")
	for _, sentBytes := range []int{0, 3, len(request) - 1} {
		sink := new(recordingSink)
		response := postBody(sink, contentTypeProtobuf, "", io.MultiReader(bytes.NewReader(request[:sentBytes]), iotest.ErrReader(os.ErrDeadlineExceeded)))
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.True(t, sink.HostLoss, "sent_bytes=%d", sentBytes)
	}
}
