package generator

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	pluginExportInterval = 200 * time.Millisecond
	exportTimeout        = 10 * time.Second // The default of the OpenTelemetry SDKs. It includes the retries.
	minRetryInterval     = 200 * time.Millisecond
	maxRetryInterval     = 2 * time.Second
	// maxBatchBytes counts spans. With the records of a plug-in, a request stays below gRPC's default limit of 4 MiB.
	maxBatchBytes    = 1 << 20
	maxQueuedBatches = 64
)

// exporter is the batch processor and OTLP/gRPC exporter of one service. It has one request in flight, retries it until
// exportTimeout, and drops a batch that finds the queue full. A plug-in reports each such loss, and a stock SDK does not.
type exporter struct {
	connection *grpc.ClientConn
	logger     *slog.Logger
	getTime    func() time.Duration
	log        *hostlog.Log
	host       int
	queue      chan *batch
	cancel     context.CancelFunc
	sending    sync.WaitGroup
	buffers    sync.Pool // Of *[]byte.

	pendingCount atomic.Int64
	droppedCount atomic.Int64
	// firstLoss is the earliest dropped batch that no request has reported yet.
	firstLoss atomic.Pointer[batch]

	// The remaining fields belong to the host's worker.
	records             *counted.Encoder // Nil for a stock SDK.
	source              otlp.Source
	spans               otlp.Builder
	tick, interval      time.Duration
	nextExportTime      time.Duration
	startTime           time.Duration // Of the open batch.
	latestTick          time.Duration // The time of the last finished tick.
	createdAt           time.Time
	hasAnnouncedRequest bool // The last request had a watermark.
}

// batch is one export request.
type batch struct {
	request   *[]byte
	spanCount int64
	lossTime  time.Duration // The lower of its start time and the time of the loss that the request reports.
	logged    *hostlog.Batch
}

func (g *Generator) newExporter(agent Agent, interval time.Duration, records *counted.Encoder, logger *slog.Logger) (*exporter, error) {
	encodedResource, err := proto.Marshal(&tracepb.ResourceSpans{Resource: &resourcepb.Resource{Attributes: []*commonpb.KeyValue{
		{Key: "service.name", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: g.workload.GetServiceName(agent.Host)}}},
	}}})
	if err != nil {
		return nil, err
	}
	connection, err := grpc.NewClient("passthrough:///"+agent.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithWriteBufferSize(256<<10), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		return nil, err
	}
	connection.Connect()
	ctx, cancel := context.WithCancel(context.Background())
	e := &exporter{
		connection: connection, logger: logger, getTime: g.getTime, log: g.log, host: agent.Host,
		queue: make(chan *batch, maxQueuedBatches), cancel: cancel, buffers: sync.Pool{New: func() any { return new([]byte) }},
		records: records, source: otlp.Source{Resource: encodedResource}, tick: g.options.Tick, interval: interval,
		nextExportTime: g.getFirstTimerTime(agent.Host, interval), startTime: g.startTime, latestTick: g.startTime, createdAt: time.Now(),
	}
	e.sending.Go(func() { e.sendBatches(ctx) })
	return e, nil
}

func (e *exporter) writeSpan(visit *activeVisit, encoded []byte) {
	if e.spans.Size() >= maxBatchBytes {
		e.flushBatch(e.latestTick + e.tick)
	}
	e.spans.Add(&e.source, encoded)
	visit.endedSpanCount++
}

func (e *exporter) finishTick(tickTime time.Duration) {
	if e.latestTick = tickTime; tickTime >= e.nextExportTime && e.pendingCount.Load() == 0 {
		e.nextExportTime = max(e.nextExportTime+e.interval, tickTime)
		e.flushBatch(tickTime)
	}
}

func (e *exporter) flushBatch(endTime time.Duration) {
	startTime, lossTime := e.startTime, e.startTime
	e.startTime = e.latestTick
	if lost := e.firstLoss.Swap(nil); lost != nil && e.records != nil {
		lossTime = lost.lossTime
		e.records.AddLoss(e.getTime() - lossTime)
	}
	isEmpty := e.spans.Count() == 0 && (e.records == nil || e.records.IsEmpty())
	if isEmpty && !e.hasAnnouncedRequest {
		return
	}
	if e.hasAnnouncedRequest = !isEmpty && e.records != nil; e.hasAnnouncedRequest {
		e.records.AddWatermark(time.Since(e.createdAt) + time.Millisecond)
	}
	flushed := &batch{request: e.buffers.Get().(*[]byte), spanCount: int64(e.spans.Count()), lossTime: lossTime, logged: e.log.AddBatch(e.host, startTime, endTime)}
	if *flushed.request = e.spans.AppendRequest((*flushed.request)[:0]); e.records != nil {
		*flushed.request = e.records.AppendMarker(*flushed.request)
	}
	e.spans.Reset()
	e.pendingCount.Add(1)
	select {
	case e.queue <- flushed:
	default:
		e.dropBatch(flushed)
	}
}

// dropBatch does not reuse the buffer, because the transport may still read it.
func (e *exporter) dropBatch(dropped *batch) {
	dropped.request = nil
	e.droppedCount.Add(dropped.spanCount)
	for first := e.firstLoss.Load(); first == nil || dropped.lossTime < first.lossTime; first = e.firstLoss.Load() {
		if e.firstLoss.CompareAndSwap(first, dropped) {
			break
		}
	}
	e.pendingCount.Add(-1)
}

func (e *exporter) sendBatches(ctx context.Context) {
	for next := range e.queue {
		rejectedCount, err := e.sendRequest(ctx, *next.request)
		if err != nil {
			e.logger.Debug("export failed", "span_count", next.spanCount, "error", err)
			e.dropBatch(next)
			continue
		}
		if e.droppedCount.Add(rejectedCount); rejectedCount == 0 {
			e.log.MarkDelivered(e.getTime(), next.logged)
		}
		e.buffers.Put(next.request)
		next.request = nil
		e.pendingCount.Add(-1)
	}
}

func (e *exporter) sendRequest(ctx context.Context, encoded []byte) (rejectedCount int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	for interval := minRetryInterval; ; interval = min(2*interval, maxRetryInterval) {
		response, err := collectorpb.NewTraceServiceClient(e.connection).Export(ctx, &collectorpb.ExportTraceServiceRequest{},
			grpc.ForceCodecV2(encodedRequestCodec{encoding.GetCodecV2("proto"), encoded}))
		if !isRetryable(err) || !wait.Sleep(ctx, interval) {
			return response.GetPartialSuccess().GetRejectedSpans(), err
		}
	}
}

// isRetryable follows the table of the OTLP specification.
func isRetryable(err error) bool {
	switch failure := status.Convert(err); failure.Code() {
	case codes.Canceled, codes.DeadlineExceeded, codes.Aborted, codes.OutOfRange, codes.Unavailable, codes.DataLoss:
		return true
	case codes.ResourceExhausted:
		return len(failure.Details()) > 0 // The only detail that a receiver sends is RetryInfo.
	default:
		return false
	}
}

// encodedRequestCodec sends an encoded request without a copy, in place of the call's argument.
type encodedRequestCodec struct {
	encoding.CodecV2
	request mem.SliceBuffer
}

func (codec encodedRequestCodec) Marshal(any) (mem.BufferSlice, error) {
	return mem.BufferSlice{codec.request}, nil
}

func (e *exporter) finishRun() int64 {
	e.log.AddBatch(e.host, e.startTime, workload.Never)
	return e.droppedCount.Load()
}

// shutDown sends the remaining spans until ctx ends. The worker must have stopped using the exporter.
func (e *exporter) shutDown(ctx context.Context) {
	defer e.cancel()
	defer context.AfterFunc(ctx, e.cancel)()
	if ctx.Err() == nil {
		e.flushBatch(e.latestTick)
		e.flushBatch(e.latestTick) // A plug-in reports that it is idle.
	}
	close(e.queue)
	e.sending.Wait()
	e.connection.Close()
}
