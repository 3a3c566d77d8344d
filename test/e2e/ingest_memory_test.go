package e2e

import (
	"bytes"
	"context"
	"flag"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// startMeasuredCluster starts a cluster of one agent, and checks the agent's peak RSS when the test ends.
func startMeasuredCluster(t *testing.T, bufferBytes int64, agentFlags ...string) *localcluster.Cluster {
	if runtime.GOOS != "linux" {
		t.Skip("the peak RSS of a running process is read from /proc")
	}
	binary := retraceBinary + "-no-race"
	require.NoError(t, buildRetrace(binary, "-race=false")) // The race detector's shadow memory would count as RSS.
	cluster := startCluster(t, localcluster.Options{
		Binary: binary, Coordinators: 1, HostNames: localcluster.GetHostNames(1), BufferBytes: bufferBytes, AgentFlags: agentFlags,
	})
	t.Cleanup(func() {
		limit, actual := bufferBytes*11/10+32*bytesize.MB, localcluster.GetUsage(cluster.Agents[0]).PeakRSSBytes
		t.Logf("limit_bytes=%d peak_rss_bytes=%d", limit, actual)
		require.True(t, cluster.Agents[0].IsRunning())
		require.LessOrEqual(t, actual, limit)
	})
	return cluster
}

func TestConcurrentLargeBatchesStayInMemoryBudget(t *testing.T) {
	const sendersPerVariant = 4
	agent := startMeasuredCluster(t, 64*bytesize.MB).Agents[0]
	connectLibrary(t, agent) // Its queue leaves less memory for requests.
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
}

// startChunkedBatchSender returns a function that posts one of batchCount large batches and reports whether it was accepted.
// A chunked gzip request has no size estimate, so it learns late that it must wait for memory (journal/agent-memory.md).
func startChunkedBatchSender(t *testing.T, batchCount int) func(index int) bool {
	agent := startMeasuredCluster(t, 64*bytesize.MB).Agents[0]
	connectLibrary(t, agent)
	batch := otlptest.NewRequest("checkout", otlptest.GenerateHTTPSpans(1, 32_000)...)
	bodies := make([][]byte, batchCount)
	for index := range bodies {
		bodies[index] = compressWithGzip(copyWithNewTraceIDs(batch, index+1))
	}
	return func(index int) bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, agent.HTTPURL+"/v1/traces", bytes.NewReader(bodies[index]))
		request.Header = http.Header{"Content-Type": {protobufContentType}, "Content-Encoding": {"gzip"}}
		request.ContentLength = -1
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Error(err)
			return false
		}
		if response.Body.Close(); response.StatusCode == http.StatusOK {
			return true
		}
		if delay := response.Header.Get("Retry-After"); response.StatusCode != http.StatusServiceUnavailable || delay != "1" {
			t.Errorf("expected status 503 with Retry-After 1, actual %d with %q", response.StatusCode, delay)
		}
		return false
	}
}

func TestEachRoundOfLargeChunkedGzipBatchesMakesProgress(t *testing.T) {
	var isAccepted [16]bool
	postBatch := startChunkedBatchSender(t, len(isAccepted))
	for slices.Contains(isAccepted[:], false) {
		var senders sync.WaitGroup
		previous := isAccepted
		for index := range previous {
			senders.Go(func() { isAccepted[index] = previous[index] || postBatch(index) })
		}
		if senders.Wait(); isAccepted == previous {
			t.Fatalf("every batch of a round was refused: accepted=%v", isAccepted)
		}
		time.Sleep(time.Second)
	}
}

func TestLargeChunkedGzipBatchesSucceedAfterRetryableRefusals(t *testing.T) {
	const senderCount, maxAttemptCount = 16, 30
	postBatch := startChunkedBatchSender(t, senderCount)
	var senders sync.WaitGroup
	for index := range senderCount {
		senders.Go(func() {
			for range maxAttemptCount {
				if postBatch(index) {
					return
				}
				time.Sleep(time.Second)
			}
			t.Errorf("a batch was refused %d times", maxAttemptCount)
		})
	}
	senders.Wait()
}

var memoryBufferMB = flag.Int64("memory-buffer-mb", 8, "buffer size in TestOverloadDuringOutageStaysInMemoryBudget")

// overload sends input to an agent until ctx ends. The agent may refuse any of it.
type overload struct {
	*testing.T
	ctx      context.Context
	agent    *localcluster.Node
	provider *sdk.Provider
	senders  sync.WaitGroup
}

func (o *overload) repeatAction(goroutineCount int, action func()) {
	for range goroutineCount {
		o.senders.Go(func() {
			for wait.Sleep(o.ctx, 20*time.Millisecond) {
				action()
			}
		})
	}
}

func (o *overload) sendTriggers() {
	o.repeatAction(500, func() {
		_ = o.agent.Client.Trigger(o.ctx, newTraceID(), "storm")
		wait.Sleep(o.ctx, time.Second)
	})
	o.repeatAction(1, func() {
		for range 500 {
			o.provider.SubmitTrigger(newTraceID(), "storm", 0, func(sdk.TraceID, uint64, error) {})
		}
	})
}

func (o *overload) openStalledConnections() {
	for address, prefix := range map[string]string{
		strings.TrimPrefix(o.agent.HTTPURL, "http://"): "POST /v1/traces HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n" +
			"Content-Encoding: gzip\r\nContent-Length: 1000\r\n\r\n" + string(compressWithGzip([]byte("{}"))[:12]),
		o.agent.GRPCAddress: http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00", // An empty SETTINGS frame.
	} {
		o.repeatAction(500, func() {
			if connection, err := net.Dial("tcp", address); err == nil {
				defer connection.Close()
				_, _ = io.WriteString(connection, prefix)
				<-o.ctx.Done()
			}
		})
	}
}

func (o *overload) sendBatches(senderCount int, batch []byte) {
	for index := range senderCount {
		exporter, err := otlpclient.New("grpc://"+o.agent.GRPCAddress, nil)
		require.NoError(o, err)
		context.AfterFunc(o.ctx, func() { exporter.Close() })
		variant := []ingestVariant{{}, {contentType: protobufContentType, encoding: "gzip"}, {contentType: "application/json"}}[index%3]
		o.repeatAction(2, func() { _ = variant.sendBatch(o.ctx, o.agent, exporter, batch) })
	}
}

func (o *overload) sendLargeInput() {
	bufferBytes := *memoryBufferMB * bytesize.MB
	usualBatch := otlptest.NewRequest("checkout", otlptest.GenerateHTTPSpans(1, 512)...)
	requestBytes := int(min(bufferBytes/5+2*bytesize.MB, 30*bytesize.MB))
	o.sendBatches(30, usualBatch)
	o.sendBatches(2, bytes.Repeat(usualBatch, requestBytes/len(usualBatch)))
	o.sendBatches(3, otlptest.NewRequest(strings.Repeat("x", requestBytes), otlptest.Marshal(otlptest.NewSpan(1, "large resource"))))
	for _, spanBytes := range []int{memlimit.GetMaxSpanBytes(bufferBytes) * 95 / 100, 4 * bytesize.MB, requestBytes} {
		content := make([]byte, spanBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		span := otlptest.Marshal(otlptest.NewSpan(spanBytes, "large", otlptest.NewAttribute("body", content), otlptest.NewAttribute("retrace.trigger", "large")))
		o.sendBatches(3, otlptest.NewRequest("checkout", span))
		o.repeatAction(1, func() {
			oldID, id := otlptest.NewTraceID(spanBytes), newTraceID()
			visit := o.provider.StartRootVisit(id)
			visit.WriteSpan(bytes.Replace(span, oldID[:], id[:], 1))
			visit.End()
			_ = o.provider.ForceFlush(o.ctx)
			o.provider.SubmitTrigger(id, "large", 0, func(sdk.TraceID, uint64, error) {})
		})
	}
}

func TestOverloadDuringOutageStaysInMemoryBudget(t *testing.T) {
	const phaseDuration = 1500 * time.Millisecond
	for name, loads := range map[string][]func(*overload){
		"connections": {(*overload).sendTriggers, (*overload).openStalledConnections},
		"large input": {(*overload).sendLargeInput},
		"combined":    {(*overload).sendLargeInput, (*overload).sendTriggers, (*overload).openStalledConnections},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startMeasuredCluster(t, *memoryBufferMB*bytesize.MB, "--rules", "../../internal/agent/rules/testdata/ten-rules.yaml")
			agent, coordinator := cluster.Agents[0], cluster.Coordinators[0]
			ctx, cancel := context.WithCancel(t.Context())
			o := &overload{T: t, ctx: ctx, agent: agent, provider: connectLibrary(t, agent)}
			for _, startLoad := range loads {
				startLoad(o)
			}
			for _, startPhase := range []func(){coordinator.Pause, agent.Pause, agent.Resume, coordinator.Resume, cancel} {
				time.Sleep(phaseDuration)
				startPhase()
			}
			o.senders.Wait()
			id := newTraceID()
			batch := encodeTraces(t, buildTraces(id, "shop", testSpan{name: "root", id: 1}))
			testutil.WaitForSuccess(t, func() error {
				return ingestVariant{contentType: protobufContentType}.sendBatch(t.Context(), agent, nil, batch)
			})
			triggerTrace(t, agent, id, "recovered")
		})
	}
}
