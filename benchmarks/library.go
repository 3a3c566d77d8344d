package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/sdk"
)

const (
	libraryHeader = "attributes\tgoroutines\tprovider\tCPU ns (range)\tratio\twall ns\tallocs"

	// A burst fits in the queue and the agent drains it during the pause, so no span takes the cheaper drop path.
	tracesPerBurst = 2048
	burstPause     = 30 * time.Millisecond
	repeatCount    = 3
)

type tracerProvider interface {
	trace.TracerProvider
	ForceFlush(context.Context) error
}

// spanCost is the cost of one span to the service's process.
type spanCost struct {
	cpu, wall       time.Duration
	allocationCount float64
}

// spanWorkload records spans with 8 attributes, given either to Start or to SetAttributes.
type spanWorkload struct {
	name           string
	goroutineCount int
	startOptions   []trace.SpanStartOption
	attributes     []attribute.KeyValue
}

func listSpanWorkloads() (workloads []spanWorkload) {
	attributes := []attribute.KeyValue{
		attribute.String("http.request.method", "POST"),
		attribute.String("http.route", "/v1/payments/{id}/capture"),
		attribute.String("url.path", "/v1/payments/pay_8f3a61c2d94e/capture"),
		attribute.String("server.address", "payments.internal"),
		attribute.Int("server.port", 8443),
		attribute.String("network.peer.address", "10.12.7.201"),
		attribute.String("user_agent.original", "checkout/2.14.1"),
		attribute.Int("http.response.status_code", 200),
	}
	for _, goroutineCount := range []int{1, 32} {
		workloads = append(workloads,
			spanWorkload{name: "Start", goroutineCount: goroutineCount, startOptions: []trace.SpanStartOption{trace.WithAttributes(attributes...)}},
			spanWorkload{name: "Set", goroutineCount: goroutineCount, attributes: attributes})
	}
	return workloads
}

func measureLibraries(ctx context.Context, agent *localcluster.Node, duration time.Duration) (rows []string, err error) {
	log.Print("measuring the Go library and the stock SDK")
	exporter, err := otlptracegrpc.New(ctx, otlptracegrpc.WithEndpoint(agent.GRPCAddress), otlptracegrpc.WithInsecure())
	if err != nil {
		return nil, err
	}
	exporting := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter, sdktrace.WithBlocking()))
	library := sdk.NewProvider(sdk.WithSocketPath(agent.SocketPath))
	defer func() { err = errors.Join(err, checkNoDrops(library), library.Shutdown(ctx), exporting.Shutdown(ctx)) }()
	if err := library.WaitUntilConnected(ctx); err != nil {
		return nil, err
	}
	names, providers := strings.Fields("retrace stock stock+OTLP"), []tracerProvider{library, sdktrace.NewTracerProvider(), exporting}
	for _, workload := range listSpanWorkloads() {
		costs := make([][repeatCount]spanCost, len(providers))
		for repeat := range repeatCount {
			for index, provider := range providers {
				if costs[index][repeat], err = workload.measureCost(ctx, provider, duration/10); err != nil {
					return nil, err
				}
			}
		}
		for index, name := range names {
			runs := costs[index][:]
			slices.SortFunc(runs, func(a, b spanCost) int { return int(a.cpu - b.cpu) })
			median := runs[repeatCount/2]
			rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%d (%d-%d)\t%.1f\t%d\t%.0f", workload.name, workload.goroutineCount, name,
				median.cpu, runs[0].cpu, runs[repeatCount-1].cpu, float64(median.cpu)/float64(costs[0][repeatCount/2].cpu), median.wall, median.allocationCount))
		}
	}
	return rows, nil
}

func readProcessCost() spanCost {
	var memory runtime.MemStats
	var resources syscall.Rusage
	runtime.ReadMemStats(&memory)
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	return spanCost{cpu: time.Duration(resources.Utime.Nano() + resources.Stime.Nano()), allocationCount: float64(memory.Mallocs)}
}

// measureCost counts the CPU of the whole process, so it includes garbage collection and export.
func (w spanWorkload) measureCost(ctx context.Context, provider tracerProvider, duration time.Duration) (spanCost, error) {
	tracer := provider.Tracer("benchmark")
	runtime.GC()
	before := readProcessCost()
	var wall time.Duration
	spanCount := 0
	for start := time.Now(); time.Since(start) < duration; time.Sleep(burstPause) {
		burstStart := time.Now()
		var group sync.WaitGroup
		for range w.goroutineCount {
			group.Go(func() { w.recordTraces(tracer, tracesPerBurst/w.goroutineCount) })
		}
		group.Wait()
		if err := provider.ForceFlush(ctx); err != nil {
			return spanCost{}, err
		}
		wall += time.Since(burstStart)
		spanCount += tracesPerBurst * spansPerTrace
	}
	after := readProcessCost()
	return spanCost{
		cpu:             (after.cpu - before.cpu) / time.Duration(spanCount),
		wall:            wall / time.Duration(spanCount),
		allocationCount: (after.allocationCount - before.allocationCount) / float64(spanCount),
	}, nil
}

func (w spanWorkload) recordTraces(tracer trace.Tracer, traceCount int) {
	startSpan := func(ctx context.Context) (context.Context, trace.Span) {
		ctx, span := tracer.Start(ctx, "capture payment", w.startOptions...)
		if w.attributes != nil {
			span.SetAttributes(w.attributes...)
		}
		return ctx, span
	}
	for range traceCount {
		ctx, root := startSpan(context.Background())
		for range spansPerTrace - 1 {
			_, child := startSpan(ctx)
			child.End()
		}
		root.End()
	}
}
