package agent

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

// observedSink calls afterSpan at each point at which a crash would leave one more span in the buffer.
type observedSink struct {
	*librarySink
	afterSpan func()
}

func (sink observedSink) AddSpan(source *otlp.Source, id model.TraceID, span []byte) {
	sink.librarySink.AddSpan(source, id, span)
	sink.afterSpan()
}

func TestRuleTriggerIsLoggedBeforeItsLibrarySpanIsStored(t *testing.T) {
	const spanCount, fragmentedNumber = 20, 7
	config, source := newConfig(t), otlptest.NewSource("library")
	a := startAgent(t, config)
	applyErrorRule(t, a, "error-rule")
	producer := shmqueue.NewClient(shmqueue.ClientOptions{SocketPath: config.SocketPath, Resource: source.Resource, SubqueueCount: 1, OnError: func(error) {}})
	defer producer.Close(t.Context())
	require.NoError(t, producer.WaitUntilConnected(t.Context()))
	scope := producer.RegisterScope(source.Scope)

	a.pipeline.ingestMutex.Lock()
	defer a.pipeline.ingestMutex.Unlock()
	for number := 1; number <= spanCount; number++ {
		span := newFailedSpan(number)
		if number == fragmentedNumber {
			span.Name = string(make([]byte, 40_000))
		}
		producer.WriteSpan(&scope, otlptest.NewTraceID(number), otlptest.Marshal(span))
	}
	storedCount := 0
	a.pipeline.queues.Drain(observedSink{&a.pipeline.library, func() {
		storedCount++
		assert.GreaterOrEqual(t, a.dispatcher.GetPendingCount(), storedCount)
	}})
	require.Equal(t, spanCount, storedCount)
	require.Equal(t, spanCount, a.dispatcher.GetPendingCount())
}
