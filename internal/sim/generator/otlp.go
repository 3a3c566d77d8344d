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
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/sdk"
)

const (
	exportInterval     = 200 * time.Millisecond
	exportTimeout      = 10 * time.Second // The default of the OpenTelemetry SDKs.
	maxExportBytes     = 3 << 20
	maxExportsInFlight = 64
	// retryPolicy resends an export after UNAVAILABLE, as the OTLP specification requires.
	retryPolicy = `{"methodConfig": [{"name": [{}], "waitForReady": true, "retryPolicy": {"maxAttempts": 5,
		"initialBackoff": "0.2s", "maxBackoff": "2s", "backoffMultiplier": 2, "retryableStatusCodes": ["UNAVAILABLE"]}}]}`
)

// otlpIngest exports ended spans over OTLP/gRPC in batches, with no breadcrumbs.
type otlpIngest struct {
	connection     *grpc.ClientConn
	logger         *slog.Logger
	source         otlp.Source
	batch          otlp.Builder
	nextExportTime time.Duration
	buffers        sync.Pool // Of *[]byte.
	exports        sync.WaitGroup
	inFlightCount  atomic.Int64
	droppedCount   atomic.Int64
}

func newOTLPIngest(address, service string, firstExportTime time.Duration, logger *slog.Logger) (*otlpIngest, error) {
	encodedResource, err := proto.Marshal(&tracepb.ResourceSpans{Resource: &resourcepb.Resource{Attributes: []*commonpb.KeyValue{
		{Key: "service.name", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: service}}},
	}}})
	if err != nil {
		return nil, err
	}
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithDefaultServiceConfig(retryPolicy), grpc.WithWriteBufferSize(256<<10),
		grpc.WithDefaultCallOptions(grpc.MaxRetryRPCBufferSize(2*maxExportBytes)))
	if err != nil {
		return nil, err
	}
	connection.Connect()
	return &otlpIngest{
		connection: connection, logger: logger, source: otlp.Source{Resource: encodedResource},
		nextExportTime: firstExportTime, buffers: sync.Pool{New: func() any { return new([]byte) }},
	}, nil
}

func (*otlpIngest) startVisit(*activeVisit, sdk.HostKey)                        {}
func (*otlpIngest) startCall(*activeVisit, sdk.CallID, sdk.HostKey, sdk.Route)  {}
func (*otlpIngest) recordProxiedResponse(*activeVisit, sdk.CallID, sdk.HostKey) {}
func (*otlpIngest) endVisit(*activeVisit)                                       {}

func (o *otlpIngest) writeSpan(_ *activeVisit, encoded []byte) {
	if o.batch.Size()+len(encoded) > maxExportBytes {
		o.flushBatch()
	}
	o.batch.Add(&o.source, encoded)
}

func (o *otlpIngest) finishTick(tickTime time.Duration) {
	if tickTime >= o.nextExportTime {
		o.nextExportTime += exportInterval
		o.flushBatch()
	}
}

func (o *otlpIngest) flushBatch() {
	defer o.batch.Reset()
	spanCount := int64(o.batch.Count())
	if spanCount == 0 || o.inFlightCount.Load() >= maxExportsInFlight {
		o.droppedCount.Add(spanCount)
		return
	}
	buffer := o.buffers.Get().(*[]byte)
	*buffer = o.batch.AppendRequest((*buffer)[:0])
	o.inFlightCount.Add(1)
	o.exports.Go(func() {
		if err := o.exportSpans(*buffer); err != nil {
			o.logger.Debug("export failed", "span_count", spanCount, "error", err)
			o.droppedCount.Add(spanCount)
		} else {
			o.buffers.Put(buffer) // After a failure, the transport may still read it.
		}
		o.inFlightCount.Add(-1)
	})
}

func (o *otlpIngest) exportSpans(encoded []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), exportTimeout)
	defer cancel()
	response, err := collectorpb.NewTraceServiceClient(o.connection).Export(ctx, &collectorpb.ExportTraceServiceRequest{},
		grpc.ForceCodecV2(encodedRequestCodec{encoding.GetCodecV2("proto"), encoded}))
	o.droppedCount.Add(response.GetPartialSuccess().GetRejectedSpans())
	return err
}

// encodedRequestCodec sends an encoded request without a copy, in place of the call's argument.
type encodedRequestCodec struct {
	encoding.CodecV2
	request mem.SliceBuffer
}

func (codec encodedRequestCodec) Marshal(any) (mem.BufferSlice, error) {
	return mem.BufferSlice{codec.request}, nil
}

func (o *otlpIngest) getDroppedCount() int64 { return o.droppedCount.Load() }

func (o *otlpIngest) close() {
	o.connection.Close()
	o.exports.Wait()
}
