package agent

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// libraryProcess is a service on the Go library.
type libraryProcess struct {
	*shmqueue.Client
	scope shmqueue.Scope
}

func startLibraryProcess(t *testing.T, config Config) *libraryProcess {
	source := otlptest.NewSource("library")
	client := shmqueue.NewClient(shmqueue.ClientOptions{
		SocketPath: config.SocketPath, Resource: source.Resource, SubqueueCount: 1, MaxBacklogBytes: 64 << 20, OnError: func(error) {},
	})
	t.Cleanup(func() { _ = client.Close(t.Context()) })
	require.NoError(t, client.WaitUntilConnected(t.Context()))
	return &libraryProcess{client, client.RegisterScope(source.Scope)}
}

func encodeRandomSpan(traceNumber int) []byte {
	payload := make([]byte, 8000)
	_, _ = rand.Read(payload)
	return otlptest.Marshal(otlptest.NewSpan(traceNumber, "name", otlptest.NewAttribute("payload", payload)))
}

func (p *libraryProcess) writeTraces(firstNumber, count int) {
	for number := firstNumber; number < firstNumber+count; number++ {
		p.WriteSpan(&p.scope, otlptest.NewTraceID(number), encodeRandomSpan(number))
	}
}

// fillRing writes traces until the ring has wrapped, and returns the number of the oldest one that it holds.
func fillRing(t *testing.T, a *Agent, process *libraryProcess) (oldestNumber int) {
	const traceCount = 1000
	process.writeTraces(1, traceCount)
	testutil.WaitUntil(t, "the agent has stored all traces", func() bool {
		return countSpans(a, traceCount) == 1 && !a.pipeline.needsEviction.Load()
	})
	for oldestNumber = 1; countSpans(a, oldestNumber) == 0; {
		oldestNumber++
	}
	require.Greater(t, oldestNumber, 1)
	return oldestNumber
}

// exportRandomSpans sends count requests. It reconnects after a network error, because an agent at its connection limit closes
// connections that are silent, also those that wait for it.
func exportRandomSpans(t *testing.T, conn httpConnection, traceNumber, count int) {
	const maxReconnectCount = 10
	for sentCount, reconnectCount := 0, 0; sentCount < count; {
		err := conn.finishRequest(encodeHTTPExport(otlptest.NewRequest("stock", encodeRandomSpan(traceNumber))))
		_, isNetworkError := errors.AsType[*net.OpError](err)
		if !isNetworkError && !errors.Is(err, io.ErrUnexpectedEOF) || reconnectCount == maxReconnectCount {
			assert.NoError(t, err)
			sentCount++
			continue
		}
		socket, err := net.Dial("tcp", conn.RemoteAddr().String())
		if !assert.NoError(t, err) {
			return
		}
		t.Cleanup(func() { socket.Close() })
		conn, reconnectCount = httpConnection{socket, bufio.NewReader(socket)}, reconnectCount+1
	}
}

func TestTriggersThatWaitedInAPausePrecedeTheInput(t *testing.T) {
	config := newConfig(t)
	a := startAgent(t, config)
	a.pipeline.runLocked(func() { a.receiveSettingsLocked(settings.NewDefault()) })
	busy, triggering := startLibraryProcess(t, config), startLibraryProcess(t, config)
	oldestNumber, triggerConnection := fillRing(t, a, busy), dialHTTP(t, a)

	a.pipeline.mutex.Lock() // Pauses ingest and pins.
	busy.writeTraces(10_000, 1000)
	var exports sync.WaitGroup
	for number := range 100 {
		if conn := dialHTTP(t, a); number%10 == 0 {
			exports.Go(func() { exportRandomSpans(t, conn, 20_000+number, 10) })
		}
	}
	const earlierTriggerCount = 2000
	for range earlierTriggerCount {
		triggering.SubmitTrigger(otlptest.NewTraceID(30_000), "earlier", 0, func(model.TraceID, uint64, error) {})
	}
	triggering.SubmitTrigger(otlptest.NewTraceID(oldestNumber), "library", 0, func(model.TraceID, uint64, error) {})
	body := fmt.Sprintf(`{"trace_id": "%s", "name": "http"}`, otlptest.NewTraceID(oldestNumber+1))
	_, err := fmt.Fprintf(triggerConnection, "%s /api/v1/triggers HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		http.MethodPost, len(body), body)
	assert.NoError(t, err)
	time.Sleep(300 * time.Millisecond) // The process writes its triggers in the background.
	a.pipeline.mutex.Unlock()

	exports.Wait()
	testutil.WaitUntil(t, "the input has overwritten the ring", func() bool {
		return countSpans(a, 10_999) == 1 && a.uplink.GetStatus().PendingTriggerCount == earlierTriggerCount+2
	})
	require.Zero(t, countSpans(a, oldestNumber+2))
	for _, number := range []int{oldestNumber, oldestNumber + 1} {
		var report model.Report
		a.pipeline.runLocked(func() { report = *a.pipeline.Pin(&model.PinRequest{TraceID: otlptest.NewTraceID(number)}) })
		require.Equal(t, []uint32{1, 0}, []uint32{report.SeenSpanCount, report.EvictedSpanCount}, "seen and evicted spans of trace %d; the oldest was %d", number, oldestNumber)
	}
}

func TestInputThatWaitsForATriggerIsReportedAsIncomplete(t *testing.T) {
	config := newConfig(t)
	a := startAgent(t, config)
	process := startLibraryProcess(t, config)
	oldestNumber := fillRing(t, a, process)
	releaseGate := a.pipeline.gate.Hold()
	process.writeTraces(10_000, 1000)
	writtenAt := time.Now()
	testutil.WaitUntil(t, "the ring is full", a.pipeline.isFull.Load)
	require.True(t, a.pipeline.DrainInput().Before(writtenAt))

	var export sync.WaitGroup
	conn := dialHTTP(t, a)
	export.Go(func() { assert.NoError(t, conn.finishRequest(encodeHTTPExport(encodeExport(20_000)))) })
	testutil.WaitUntil(t, "the export has waited", func() bool { return a.pipeline.requestBacklog.GetAge() > 0 })
	require.EqualValues(t, 1, countSpans(a, oldestNumber))
	releaseGate()
	export.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, process.Flush(ctx))
	testutil.WaitUntil(t, "the input is complete", func() bool { return a.pipeline.DrainInput().After(writtenAt) })
	requireNoLossSinceFirstStart(t, a)
}

func TestExportsAreRefusedOnceTheRingHasBeenFullForTheTimeout(t *testing.T) {
	config := newConfig(t)
	a := startAgent(t, config)
	p, process := &a.pipeline, startLibraryProcess(t, config)
	fillRing(t, a, process)
	releaseGate := p.gate.Hold()
	process.writeTraces(10_000, 1000)
	testutil.WaitUntil(t, "the ring is full", p.isFull.Load)

	var exports sync.WaitGroup
	for number := range 3 {
		conn := dialHTTP(t, a)
		exports.Go(func() {
			assert.ErrorContains(t, conn.finishRequest(encodeHTTPExport(encodeExport(20_000+number))), "503")
		})
	}
	testutil.WaitUntil(t, "an export waits", func() bool { return p.freePagesDeadline.Load() != nil })
	require.LessOrEqual(t, time.Until(*p.freePagesDeadline.Load()), 10*time.Second)
	p.freePagesDeadline.Store(new(time.Now()))
	exports.Wait()
	p.runLocked(func() {
		losses := p.GetCoverage().Losses
		assert.Equal(t, model.ReasonSpansDropped, losses[len(losses)-1].Reason)
	})

	releaseGate()
	testutil.WaitUntil(t, "the ring has had free pages", func() bool { return p.freePagesDeadline.Load() == nil })
	require.NoError(t, dialHTTP(t, a).finishRequest(encodeHTTPExport(encodeExport(20_000))))
	require.EqualValues(t, 1, countSpans(a, 20_000))
}

func TestLargeInputEvictsNothingWhileATriggerWaits(t *testing.T) {
	encodeSpan := func(traceNumber, payloadBytes int) []byte {
		payload := make([]byte, payloadBytes)
		_, _ = rand.Read(payload)
		return otlptest.Marshal(otlptest.NewSpan(traceNumber, "name", otlptest.NewAttribute("payload", payload)))
	}
	const largeBytes, firstNumber = 1_200_000, 10_000
	var interleaved [][2]int
	for index := range 1000 {
		interleaved = append(interleaved, [2]int{firstNumber + index%20, 1000})
	}
	// Each element is a trace number and a size. The earlier spans are stored before the trigger waits.
	for name, test := range map[string]struct{ earlier, later [][2]int }{
		"new large span":          {later: [][2]int{{firstNumber, largeBytes}}},
		"large span at the tail":  {earlier: [][2]int{{firstNumber, largeBytes}}},
		"long traces at the tail": {earlier: interleaved},
	} {
		for _, usesLibrary := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, library=%t", name, usesLibrary), func(t *testing.T) {
				config := newConfig(t)
				a := startAgent(t, config)
				p, process, conn := &a.pipeline, startLibraryProcess(t, config), dialHTTP(t, a)
				oldestNumber := fillRing(t, a, process)
				sendSpans := func(spans [][2]int) {
					for _, span := range spans {
						if encoded := encodeSpan(span[0], span[1]); usesLibrary {
							process.WriteSpan(&process.scope, otlptest.NewTraceID(span[0]), encoded)
						} else {
							assert.NoError(t, conn.finishRequest(encodeHTTPExport(otlptest.NewRequest("stock", encoded))))
						}
					}
				}
				sendSpans(append(test.earlier, [2]int{firstNumber - 1, 1}))
				testutil.WaitUntil(t, "the earlier spans are stored", func() bool { return countSpans(a, firstNumber-1) == 1 && !p.needsEviction.Load() })
				releaseGate := p.gate.Hold()
				for countSpans(a, oldestNumber) == 0 {
					oldestNumber++
				}

				var sender sync.WaitGroup
				later := test.later
				for number := range 200 {
					later = append(later, [2]int{20_000 + number, 8000})
				}
				sender.Go(func() { sendSpans(later) })
				testutil.WaitUntil(t, "the ring is full", p.isFull.Load)
				assert.EqualValues(t, 1, countSpans(a, oldestNumber))
				releaseGate()
				sender.Wait()
				testutil.WaitUntil(t, "the later spans are stored", func() bool { return countSpans(a, 20_199) == 1 })
			})
		}
	}
}
