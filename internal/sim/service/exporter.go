package service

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

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// ExportTimeout is the default of the OpenTelemetry SDKs. It includes the retries.
const ExportTimeout = 10 * time.Second

const (
	minRetryInterval = 200 * time.Millisecond
	maxRetryInterval = 2 * time.Second
	// maxBatchBytes counts spans. With the records of a plug-in, a request stays below gRPC's default limit of 4 MiB.
	maxBatchBytes    = 1 << 20
	maxQueuedExports = 64
)

// exportingRecorder is a Recorder that uses an exporter.
type exportingRecorder interface {
	// exportRemainder enqueues everything that has been recorded.
	exportRemainder()
}

// exporter is the OTLP/gRPC exporter of one service. It has one request in flight, retries it until ExportTimeout, and
// drops an export that finds the queue full.
type exporter struct {
	connection *grpc.ClientConn
	logger     *slog.Logger
	observer   Observer
	queue      chan []*batch
	cancel     context.CancelFunc
	sending    sync.WaitGroup
	buffers    bufferPool

	pendingCount atomic.Int64
	// firstLoss is the earliest dropped batch that no request has reported yet.
	firstLoss atomic.Pointer[batch]

	// The remaining fields belong to the goroutine that calls the Recorder.
	resource       []byte   // The fields of a ResourceSpans other than scope_spans.
	spans          spanList // The open batch.
	tick, interval time.Duration
	nextExportTime time.Duration
	startTime      time.Duration // The open batch has only spans of later ticks.
	latestTick     time.Duration // The time of the last finished tick.
}

// batch is one export request.
type batch struct {
	// The request is header and then body.
	header, body  []byte
	spanCount     int64
	markDelivered func(sinceExport time.Duration) // Nil for background spans.
	// lossStart is the time of its oldest record, or of the earlier loss that the request reports.
	lossStart time.Time
}

// encodeResource returns the fields of a service's ResourceSpans other than scope_spans.
func encodeResource(serviceName string) []byte {
	encoded, _ := proto.Marshal(&tracepb.ResourceSpans{Resource: &resourcepb.Resource{Attributes: []*commonpb.KeyValue{
		{Key: "service.name", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: serviceName}}},
	}}}) // It fails only for invalid UTF-8.
	return encoded
}

func newExporter(options Options, observer Observer, logger *slog.Logger) (*exporter, error) {
	connection, err := grpc.NewClient("passthrough:///"+options.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithWriteBufferSize(256<<10), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		return nil, err
	}
	connection.Connect()
	ctx, cancel := context.WithCancel(context.Background())
	e := &exporter{
		connection: connection, logger: logger, observer: observer,
		queue: make(chan []*batch, maxQueuedExports), cancel: cancel,
		resource: encodeResource(options.Name), buffers: make(bufferPool, maxQueuedExports), tick: options.Tick, interval: options.ExportInterval,
		nextExportTime: options.FirstExport, startTime: options.FirstTick - options.Tick, latestTick: options.FirstTick - options.Tick,
	}
	e.sending.Go(func() { e.sendBatches(ctx) })
	return e, nil
}

// advanceTick reports whether an export is due. That waits for the preceding export, unless a batch is full.
func (e *exporter) advanceTick(tickTime time.Duration, hasFullBatch bool) (isDue bool) {
	e.latestTick = tickTime
	if tickTime < e.nextExportTime || e.pendingCount.Load() > 0 && !hasFullBatch {
		return false
	}
	e.nextExportTime = max(e.nextExportTime+e.interval, tickTime)
	return true
}

// closeBatch returns the open batch, whose last span belongs to the tick at endTime, and announces it to the observer.
func (e *exporter) closeBatch(endTime time.Duration) *batch {
	closed := e.takeBatch(&e.spans)
	closed.markDelivered = e.observer.AddBatch(e.startTime, endTime)
	e.startTime = e.latestTick
	return closed
}

func (e *exporter) enqueueBatches(batches ...*batch) {
	if len(batches) == 0 {
		return
	}
	e.pendingCount.Add(int64(len(batches)))
	select {
	case e.queue <- batches:
	default:
		for _, dropped := range batches {
			e.dropBatch(dropped)
		}
	}
}

// dropBatch does not reuse the buffer, because the transport may still read it.
func (e *exporter) dropBatch(dropped *batch) {
	dropped.body = nil
	e.observer.AddDrops(dropped.spanCount)
	for first := e.firstLoss.Load(); first == nil || dropped.lossStart.Before(first.lossStart); first = e.firstLoss.Load() {
		if e.firstLoss.CompareAndSwap(first, dropped) {
			break
		}
	}
	e.pendingCount.Add(-1)
}

func (e *exporter) sendBatches(ctx context.Context) {
	for batches := range e.queue {
		for _, next := range batches {
			e.sendBatch(ctx, next)
		}
	}
}

func (e *exporter) sendBatch(ctx context.Context, sent *batch) {
	exportTime := time.Now()
	rejectedCount, err := e.sendRequest(ctx, mem.BufferSlice{mem.SliceBuffer(sent.header), mem.SliceBuffer(sent.body)})
	if err != nil {
		e.logger.Debug("export failed", "span_count", sent.spanCount, "error", err)
		e.dropBatch(sent)
		return
	}
	if rejectedCount > 0 {
		e.observer.AddDrops(rejectedCount)
	} else if sent.markDelivered != nil {
		sent.markDelivered(time.Since(exportTime))
	}
	e.buffers.putBuffer(sent.body)
	sent.body = nil
	e.pendingCount.Add(-1)
}

func (e *exporter) sendRequest(ctx context.Context, encoded mem.BufferSlice) (rejectedCount int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, ExportTimeout)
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
	request mem.BufferSlice
}

func (codec encodedRequestCodec) Marshal(any) (mem.BufferSlice, error) {
	return codec.request, nil
}

// shutDown sends the queued batches until ctx ends.
func (e *exporter) shutDown(ctx context.Context) {
	defer e.cancel()
	defer context.AfterFunc(ctx, e.cancel)()
	close(e.queue)
	e.sending.Wait()
	e.connection.Close()
}
