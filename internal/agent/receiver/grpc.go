package receiver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	maxConcurrentGRPCRequests = 2
	maxStreamsPerConnection   = 8
	// streamWindowBytes is the most that a request which waits for a slot holds in memory. A request below a
	// quarter of it causes no window update, which would cost a write.
	streamWindowBytes     = 2 << 20
	connectionWindowBytes = 16 << 20
	readBufferBytes       = 64 << 10
	// slotTimeout bounds the time for which a client that stalls within a message delays the others.
	slotTimeout       = time.Second
	keepaliveInterval = 15 * time.Second
	// gzipMagic starts a gzip stream. No protobuf message starts with it, because 0x1f has the invalid wire type 7.
	gzipMagic = "\x1f\x8b"
)

// NewGRPCServer returns a server with the OTLP TraceService. authorize checks the authorization header of a request.
func (receiver *Receiver) NewGRPCServer(authorize func(authorization string) error) *grpc.Server {
	server := grpc.NewServer(
		grpc.ForceServerCodecV2(rawCodec{}),
		grpc.RPCDecompressor(deferredGzip{}), //nolint:staticcheck // The replacement is process-wide, not per server.
		grpc.MaxRecvMsgSize(MaxRequestBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(readBufferBytes),
		grpc.NumStreamWorkers(1),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	handleExport := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if err := authorize(strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), ",")); err != nil {
			return nil, status.Error(codes.Unauthenticated, err.Error())
		}
		response, err := receiver.receiveMessage(ctx, decode)
		if err != nil {
			return nil, convertError(err).Err()
		}
		return response, nil
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "opentelemetry.proto.collector.trace.v1.TraceService",
		Methods:     []grpc.MethodDesc{{MethodName: "Export", Handler: handleExport}},
	}, nil)
	return server
}

func (receiver *Receiver) receiveMessage(ctx context.Context, decode func(any) error) (ptraceotlp.ExportResponse, error) {
	refuseUnread := func(err error) (ptraceotlp.ExportResponse, error) {
		receiver.sink.RecordLoss()
		receiver.countFailure(err)
		return ptraceotlp.ExportResponse{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if receiver.grpcSlots.Acquire(ctx, 1) != nil {
		return refuseUnread(errBusy)
	}
	releaseSlot := sync.OnceFunc(func() { receiver.grpcSlots.Release(1) })
	defer releaseSlot()
	buffer := receiver.getBuffer()
	defer receiver.buffers.Put(buffer)
	stallTimer := time.AfterFunc(slotTimeout, releaseSlot)
	err := decode(buffer)
	stallTimer.Stop()
	if status.Code(err) == codes.ResourceExhausted {
		return refuseUnread(errTooLarge)
	} else if err != nil {
		return refuseUnread(err)
	}
	return receiver.export(payload{data: buffer.Bytes(), isGzip: bytes.HasPrefix(buffer.Bytes(), []byte(gzipMagic))})
}

// convertError selects the code that tells an OTLP client whether to retry.
func convertError(err error) *status.Status {
	code := codes.InvalidArgument
	if errors.Is(err, errTooLarge) {
		code = codes.ResourceExhausted
	} else if errors.Is(err, errBusy) {
		code = codes.Unavailable
	}
	return status.New(code, formatError(err))
}

// rawCodec copies a request into a *bytes.Buffer without decoding it, and encodes a ptraceotlp.ExportResponse.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(response any) (mem.BufferSlice, error) {
	message, err := response.(ptraceotlp.ExportResponse).MarshalProto()
	return mem.BufferSlice{mem.SliceBuffer(message)}, err
}

func (rawCodec) Unmarshal(frames mem.BufferSlice, target any) error {
	buffer := target.(*bytes.Buffer)
	buffer.Grow(frames.Len())
	for _, frame := range frames {
		buffer.Write(frame.ReadOnlyData())
	}
	return nil
}

// deferredGzip accepts grpc-encoding gzip and leaves the message compressed, so that Receiver.export inflates it
// under the same memory bound as an HTTP body.
type deferredGzip struct{}

func (deferredGzip) Type() string { return "gzip" }

func (deferredGzip) Do(message io.Reader) ([]byte, error) { return io.ReadAll(message) }
