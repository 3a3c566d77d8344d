package agent

import (
	"crypto/rand"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func encodeIncompressibleSpan(traceNumber, payloadBytes int) []byte {
	payload := make([]byte, payloadBytes)
	_, _ = rand.Read(payload)
	return otlptest.Marshal(otlptest.NewSpan(traceNumber, "name", otlptest.NewAttribute("payload", payload)))
}

// startProcessWithResource returns a process whose resource has about resourceBytes, and scopeCount scopes of it.
func startProcessWithResource(t *testing.T, config Config, resourceBytes, scopeCount int) (*shmqueue.Client, []shmqueue.Scope) {
	source := otlptest.NewSource(fmt.Sprintf("%0*d", resourceBytes, 0))
	client := shmqueue.NewClient(shmqueue.ClientOptions{
		SocketPath: config.SocketPath, Resource: source.Resource, SubqueueCount: 1, MaxBacklogBytes: 256 << 20, OnError: func(error) {},
	})
	t.Cleanup(func() { _ = client.Close(t.Context()) })
	require.NoError(t, client.WaitUntilConnected(t.Context()))
	var scopes []shmqueue.Scope
	for index := range scopeCount {
		scopes = append(scopes, client.RegisterScope(fmt.Appendf(nil, "\x0a\x05\x0a\x03%03d", index)))
	}
	return client, scopes
}

// A trigger waits at all times, except when the test evicts. Only those evictions may remove the oldest trace.
func TestCombinedInputEvictsNothingWhileATriggerWaits(t *testing.T) {
	const firstNumber, lastNumber = 1001, 1120
	for name, sendInput := range map[string]func(*testing.T, Config, *Agent, *sync.WaitGroup) (resumeInput func()){
		"large spans of the library and over OTLP": func(t *testing.T, config Config, a *Agent, exports *sync.WaitGroup) func() {
			conn, process := dialHTTP(t, a), startLibraryProcess(t, config)
			exports.Go(func() {
				assert.NoError(t, conn.finishRequest(encodeHTTPExport(otlptest.NewRequest("stock", encodeIncompressibleSpan(lastNumber, 1_200_000)))))
			})
			testutil.WaitUntil(t, "the export waits", a.pipeline.isFull.Load)
			process.WriteSpan(&process.scope, otlptest.NewTraceID(firstNumber), encodeIncompressibleSpan(firstNumber, 40_000))
			process.writeTraces(firstNumber+1, 100)
			a.ownerMutex.Lock() // The library uses the free pages before the export does.
			a.pipeline.runLocked(func() { a.pipeline.EvictAhead() })
			testutil.WaitUntil(t, "the library's spans are stored, or wait", func() (isDone bool) {
				a.pipeline.DrainInput()
				a.pipeline.runLocked(func() { isDone = a.pipeline.IsFull() || a.pipeline.HoldsSpans(otlptest.NewTraceID(firstNumber+100)) })
				return isDone
			})
			return a.ownerMutex.Unlock
		},
		"many scopes of a large resource": func(t *testing.T, config Config, _ *Agent, _ *sync.WaitGroup) func() {
			client, scopes := startProcessWithResource(t, config, 15_000, 60)
			return func() {
				for number := firstNumber; number <= lastNumber; number++ {
					client.WriteSpan(&scopes[number%len(scopes)], otlptest.NewTraceID(number), encodeIncompressibleSpan(number, 1))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig(t)
			a := startAgent(t, config)
			p := &a.pipeline
			oldestNumber := fillRing(t, a, startLibraryProcess(t, config))
			defer p.gate.Hold()()
			var exports sync.WaitGroup
			resumeInput := sendInput(t, config, a, &exports)
			holdsOldest := func() bool { return p.HoldsSpans(otlptest.NewTraceID(oldestNumber)) }
			findOldestAfterEviction := func() {
				for p.EvictAhead(); !holdsOldest() && oldestNumber < lastNumber; {
					oldestNumber++
				}
			}
			p.runLocked(findOldestAfterEviction)
			resumeInput()
			testutil.WaitUntil(t, "the input is stored", func() (isStored bool) {
				p.runLocked(func() {
					assert.True(t, holdsOldest(), "input has evicted trace %d", oldestNumber)
					if isStored = p.HoldsSpans(otlptest.NewTraceID(lastNumber)); p.IsFull() {
						findOldestAfterEviction()
					}
				})
				return isStored
			})
			exports.Wait()
		})
	}
}
