//go:build !race

package sdk_test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/sdk"
)

const spansPerVisit = 12

type discardSink struct{}

func (discardSink) PrefetchForIngest([]model.TraceID)           {}
func (discardSink) IsFull() bool                                { return false }
func (discardSink) Flush()                                      {}
func (discardSink) AddSpan(*otlp.Source, model.TraceID, []byte) {}
func (discardSink) AddEvent(*model.Event)                       {}
func (discardSink) MarkDropped(model.TraceID)                   {}
func (discardSink) MarkRecordLost(model.TraceID)                {}
func (discardSink) RecordOverflow(time.Duration)                {}
func (discardSink) RecordDrop(time.Duration)                    {}

func connectDiscardingProvider(t testing.TB) *sdk.Provider {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 36_000_000
	agent.Options.OnWakeup = func() { agent.DrainTo(discardSink{}) }
	return connectProvider(t, agent.Start())
}

func newHTTPAttributes() []attribute.KeyValue {
	return []attribute.KeyValue{
		attribute.String("http.request.method", "POST"),
		attribute.String("http.route", "/v1/payments/{id}/capture"),
		attribute.String("url.path", "/v1/payments/pay_8f3a61c2d94e/capture"),
		attribute.String("server.address", "payments.internal"),
		attribute.Int("server.port", 8443),
		attribute.String("network.peer.address", "10.12.7.201"),
		attribute.String("user_agent.original", "checkout/2.14.1 Go-http-client/2.0"),
		attribute.Int("http.response.status_code", 200),
	}
}

func TestSpanAllocatesOnlyItselfAndItsContext(t *testing.T) {
	provider := connectDiscardingProvider(t)
	tracer := provider.Tracer("test")
	options := []trace.SpanStartOption{trace.WithSpanKind(trace.SpanKindServer), trace.WithAttributes(newHTTPAttributes()...)}
	if actual := testing.AllocsPerRun(200, func() {
		ctx, root := tracer.Start(context.Background(), "root", options...)
		_, child := tracer.Start(ctx, "child", options...)
		child.End()
		root.End()
	}); actual > 4 {
		t.Errorf("expected 4 allocations for 2 spans, actual %v", actual)
	}
	if actual := testing.AllocsPerRun(200, func() {
		visit := provider.StartRootVisit(sdk.TraceID{1})
		visit.StartCall(sdk.NewCallID(), 1, sdk.RouteDirect)
		visit.WriteSpan([]byte("span"))
		visit.End()
	}); actual > 0 {
		t.Errorf("expected no allocation for a Visit, actual %v", actual)
	}
}

// BenchmarkSpan measures start, 8 attributes and end. Use -cpu to vary the goroutine count.
func BenchmarkSpan(b *testing.B) {
	recordSpans := func(b *testing.B, provider trace.TracerProvider) {
		tracer, attributes := provider.Tracer("benchmark"), newHTTPAttributes()
		b.ReportAllocs()
		b.ResetTimer()
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				ctx, root := tracer.Start(context.Background(), "POST /v1/payments/{id}/capture")
				root.SetAttributes(attributes...)
				for index := 1; index < spansPerVisit && iterations.Next(); index++ {
					_, child := tracer.Start(ctx, "capture payment")
					child.SetAttributes(attributes...)
					child.End()
				}
				root.End()
			}
		})
	}
	b.Run("retrace", func(b *testing.B) {
		provider := connectDiscardingProvider(b)
		recordSpans(b, provider)
		b.ReportMetric(float64(provider.GetStats().DroppedRecordCount)/float64(b.N), "drops/op")
	})
	b.Run("stock_without_exporter", func(b *testing.B) { recordSpans(b, sdktrace.NewTracerProvider()) })
}

// BenchmarkSpanWithoutReader measures one goroutine, and excludes the time that the agent's end takes.
func BenchmarkSpanWithoutReader(b *testing.B) {
	const spansPerDrain = 200 * spansPerVisit
	agent := queuetest.NewAgent(b, "host")
	agent.Options.BudgetBytes = 36_000_000
	tracer, attributes := connectProvider(b, agent.Start()).Tracer("benchmark"), newHTTPAttributes()
	ctx, root := tracer.Start(context.Background(), "capture payment")
	for index := 1; b.Loop(); index++ {
		span := root
		if index%spansPerVisit == 0 {
			ctx, root = tracer.Start(context.Background(), "capture payment")
		} else {
			_, span = tracer.Start(ctx, "capture payment")
		}
		span.SetAttributes(attributes...)
		span.End()
		if index%spansPerDrain == 0 {
			b.StopTimer()
			agent.DrainTo(discardSink{})
			b.StartTimer()
		}
	}
}

// BenchmarkTrigger measures the CPU of both ends of the socket at 30,000 triggers per second.
func BenchmarkTrigger(b *testing.B) {
	const triggersPerTick, tickInterval = 120, 4 * time.Millisecond
	readCPUNanoseconds := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	provider := connectDiscardingProvider(b)
	var pending sync.WaitGroup
	pending.Add(b.N)
	callback := func(_ sdk.TraceID, _ uint64, err error) {
		if err != nil {
			b.Error(err)
		}
		pending.Done()
	}
	ticks, startCPU := time.Tick(tickInterval), readCPUNanoseconds()
	for index := range b.N {
		if index%triggersPerTick == 0 {
			<-ticks
		}
		provider.SubmitTrigger(sdk.TraceID{1}, "slow", 0, callback)
	}
	pending.Wait()
	b.ReportMetric(float64(readCPUNanoseconds()-startCPU)/float64(b.N), "cpu-ns/op")
}
