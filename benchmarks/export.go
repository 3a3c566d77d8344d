package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"time"

	"go.opentelemetry.io/otel/trace"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/sdk"
)

const (
	exportHeader = "export\ttraces/s\tcoordinator CPU ms per trace\tpeak RSS MB"

	storedTracesPerSecond = 15_000 // Of -duration.
	spansPerExportTrace   = 20 * spansPerTrace
	destinationLatency    = 250 * time.Millisecond
	maxExportDuration     = 8 * time.Second
	writersPerAgent       = 48
)

// measureExport stores traces of 100 KB while the destination answers nothing, and then measures their export.
func measureExport(ctx context.Context, binary, scheme string, totalCount int) (row string, err error) {
	log.Printf("measuring export over %s", scheme)
	directory, err := os.MkdirTemp("/dev/shm", "retrace-benchmark-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	stored := make(chan struct{})
	destination := newDestination(stored)
	go func() { _ = destination.Serve(listener) }() // It returns after Close.
	defer destination.Close()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Binary: binary, DataDirectory: directory, HostNames: localcluster.GetHostNames(8), Coordinators: 3, Shards: 12, BufferBytes: bufferBytes / 4,
		CoordinatorFlags: []string{"--export-endpoint", scheme + "://" + listener.Addr().String()},
	})
	if err != nil {
		return "", err
	}
	defer cluster.Close()
	if err := storeTraces(ctx, cluster.Agents, totalCount); err != nil {
		return "", err
	}
	time.Sleep(2 * time.Second) // Collection ends.
	close(stored)
	return measureExportRate(cluster.Coordinators, scheme, int64(totalCount))
}

// newDestination returns an OTLP/HTTP and OTLP/gRPC server that discards each request.
func newDestination(stored <-chan struct{}) *http.Server {
	const windowBytes = 4<<20 - 1
	server := &http.Server{
		Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerConnection: windowBytes, MaxReceiveBufferPerStream: windowBytes},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // After an error, the client gets no response.
		<-stored
		if time.Sleep(destinationLatency); request.ProtoMajor == 2 {
			writer.Header().Set("Content-Type", "application/grpc")
			_, _ = writer.Write(make([]byte, 5)) // An empty message.
			writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
		}
	})
	return server
}

func storeTraces(ctx context.Context, agents []*localcluster.Node, totalCount int) error {
	var writers errgroup.Group
	for _, agent := range agents {
		provider := sdk.NewProvider(sdk.WithSocketPath(agent.SocketPath), sdk.WithServiceName(agent.Host))
		defer func() { _ = provider.Shutdown(ctx) }() // Every trigger has its answer.
		for range writersPerAgent {
			writers.Go(func() error { return writeTraces(ctx, provider, totalCount/writersPerAgent/len(agents)) })
		}
	}
	return writers.Wait()
}

func writeTraces(ctx context.Context, provider *sdk.Provider, traceCount int) error {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	b, err := generateBatch(random)
	for ; err == nil && traceCount > 0; traceCount-- {
		b.replaceTraceIDs(random)
		id := trace.TraceID(b.binaryIDs[0])
		visit := provider.StartRootVisit(sdk.TraceID(id))
		for index, span := range b.spans[:spansPerExportTrace] {
			copy(b.binaryIDs[index], id[:])
			visit.WriteSpan(span)
		}
		visit.End()
		traced := trace.ContextWithSpanContext(ctx, trace.SpanContext{}.WithTraceID(id))
		for err = provider.Trigger(traced, "export"); errors.Is(err, sdk.ErrOverloaded); err = provider.Trigger(traced, "export") {
			time.Sleep(50 * time.Millisecond)
		}
	}
	return err
}

// measureExportRate measures from the third second, when the concurrency has risen, until a fifth of the traces is left.
func measureExportRate(coordinators []*localcluster.Node, name string, totalCount int64) (string, error) {
	time.Sleep(2 * time.Second)
	start, startCPU := time.Now(), localcluster.GetUsage(coordinators...).CPUSeconds
	startCount, err := countExportedTraces(coordinators)
	count := startCount
	for err == nil && (count == startCount || count < totalCount*4/5) && time.Since(start) < maxExportDuration {
		time.Sleep(destinationLatency)
		count, err = countExportedTraces(coordinators)
	}
	used, traceCount := localcluster.GetUsage(coordinators...), float64(count-startCount)
	return fmt.Sprintf("%s\t%.0f\t%.3f\t%d", name, traceCount/time.Since(start).Seconds(), (used.CPUSeconds-startCPU)*1000/traceCount, used.PeakRSSBytes/1e6), err
}

func countExportedTraces(coordinators []*localcluster.Node) (count int64, err error) {
	for _, coordinator := range coordinators {
		spanCount, err := readCounter(coordinator.APIURL, "retrace_export_sent_spans_total")
		if err != nil {
			return 0, err
		}
		count += spanCount / spansPerExportTrace
	}
	return count, nil
}
