package receiver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
)

const (
	traceServiceName = "opentelemetry.proto.collector.trace.v1.TraceService"

	maxStreamsPerConnection = 8
	connectionWindowBytes   = 16 << 20
	maxReadBufferBytes      = 64 << 10
	writeBufferBytes        = 4 << 10
	// maxReadBytes bounds the frames that grpc-go collects for one read.
	maxReadBytes      = 256 << 10
	keepaliveInterval = 15 * time.Second
)

// messageStream is the part of grpc-go's transport stream that reads a message in pieces. ServerStream.RecvMsg would
// hold the whole message in the heap before its size is known. These methods are not in the public API.
type messageStream interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	RecvCompress() string
}

// NewGRPCServer returns a server with the OTLP TraceService. authorize checks the authorization header of a request.
func (receiver *Receiver) NewGRPCServer(authorize func(authorization, clientAddress string) error) *grpc.Server {
	server := grpc.NewServer(
		grpc.RPCDecompressor(deferredGzip{}), //nolint:staticcheck // The replacement is process-wide, not per server.
		grpc.ForceServerCodecV2(wholeMessageCodec{encoding.GetCodecV2("proto")}),
		grpc.MaxRecvMsgSize(receiver.memory.maxRequestBytes),
		grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
			return receiver.startStream(ctx, info, authorize), nil
		}),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.StaticStreamWindowSize(int32(receiver.memory.windowBytes)),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(min(receiver.memory.windowBytes/2, maxReadBufferBytes)),
		grpc.MaxHeaderListSize(MaxHeaderBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.NumStreamWorkers(1),
		experimental.BufferPool(new(framePool)),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	handleExport := func(_ any, stream grpc.ServerStream) error {
		getStreamState(stream.Context()).markHandled()
		_ = grpc.SetSendCompressor(stream.Context(), encoding.Identity) // It fails only after the headers are sent.
		client, _ := peer.FromContext(stream.Context())
		if err := authorize(strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), ","), client.Addr.String()); err != nil {
			return status.Error(codes.Unauthenticated, err.Error())
		}
		response, err := receiver.receiveMessage(stream, grpc.ServerTransportStreamFromContext(stream.Context()))
		if err != nil {
			return convertError(err).Err()
		}
		return stream.SendMsg(response.toMessage())
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: traceServiceName,
		Streams:     []grpc.StreamDesc{{StreamName: "Export", Handler: handleExport}},
	}, nil)
	RegisterIdentityService(server)
	return server
}

type streamStateKey struct{}

// streamState is what the handler needs of startStream.
type streamState struct {
	cancelReads context.CancelFunc
	markHandled func() bool
}

func getStreamState(ctx context.Context) *streamState {
	return ctx.Value(streamStateKey{}).(*streamState)
}

// startStream returns the context that ends a blocked read of the stream, and that identifies its connection. It records a loss
// if grpc-go refuses an export before its handler runs, as it does for an unknown grpc-encoding.
func (receiver *Receiver) startStream(streamContext context.Context, info *tap.Info, authorize func(authorization, clientAddress string) error) context.Context {
	client, _ := peer.FromContext(streamContext)
	state := new(streamState)
	if strings.HasPrefix(info.FullMethodName, "/"+traceServiceName+"/") {
		state.markHandled = context.AfterFunc(streamContext, func() {
			if authorize(strings.Join(info.Header.Get("authorization"), ","), client.Addr.String()) == nil {
				receiver.requests.WithLabelValues("invalid").Inc()
				receiver.recordUnreadableExport()
			}
		})
	}
	ctx, cancel := context.WithTimeout(streamContext, readTimeout) // grpc-go cancels streamContext when the stream ends.
	state.cancelReads = cancel
	return connlimit.AddAddressToContext(context.WithValue(ctx, streamStateKey{}, state), client.LocalAddr)
}

// receiveMessage works with a grpc-go whose transport stream is no messageStream, but then exceeds the memory bound.
// TestTransportStreamReadsInChunks fails for such a version.
func (receiver *Receiver) receiveMessage(stream grpc.ServerStream, transport grpc.ServerTransportStream) (exportResponse, error) {
	if pieces, isMessageStream := transport.(messageStream); isMessageStream {
		return receiver.receiveInPieces(stream.Context(), pieces)
	}
	var message wholeMessage
	if err := stream.RecvMsg(&message); err != nil {
		receiver.sink.RecordLoss()
		return exportResponse{}, err
	}
	sent := payload{reader: bytes.NewReader(message), length: int64(len(message))}
	if bytes.HasPrefix(message, gzipMagic) { // 0x1f is no valid protobuf tag.
		sent.compression = compressionGzip
	}
	return receiver.ingestRequest(stream.Context(), sent)
}

// wholeMessage is a request that wholeMessageCodec does not decode.
type wholeMessage []byte

type wholeMessageCodec struct{ encoding.CodecV2 }

func (wholeMessageCodec) Unmarshal(data mem.BufferSlice, message any) error {
	*message.(*wholeMessage) = data.Materialize()
	return nil
}

func (receiver *Receiver) receiveInPieces(ctx context.Context, stream messageStream) (exportResponse, error) {
	var header [5]byte // The compression flag and the length.
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		if ctx.Err() != nil { // The client gave up on a request that may have had spans.
			receiver.sink.RecordLoss()
			err = fmt.Errorf("%w: %w", errStalled, err)
		}
		receiver.countFailure(err)
		return exportResponse{}, fmt.Errorf("read message header: %w", err)
	}
	length := int(binary.BigEndian.Uint32(header[1:]))
	reader := &messageReader{stream: stream, ctx: ctx, remainingBytes: length}
	sent := payload{reader: reader, length: int64(length), bufferedBytes: min(length, receiver.memory.windowBytes)}
	if header[0] != 0 {
		sent.compression = max(compressionsByName[stream.RecvCompress()], compressionGzip)
	}
	sent.setReadDeadline = func(deadline time.Time) { time.AfterFunc(time.Until(deadline), getStreamState(ctx).cancelReads) }
	return receiver.ingestRequest(ctx, sent)
}

// messageReader reads the content of one message.
type messageReader struct {
	stream         messageStream
	ctx            context.Context
	remainingBytes int
}

func (r *messageReader) Read(destination []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	frames, err := r.stream.Read(min(len(destination), r.remainingBytes, maxReadBytes))
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	} else if err != nil && r.ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", errStalled, err)
	}
	defer frames.Free()
	count := frames.CopyTo(destination)
	r.remainingBytes -= count
	return count, err
}

// convertError selects the code that tells an OTLP client whether to retry.
func convertError(err error) *status.Status {
	code := codes.InvalidArgument
	if errors.Is(err, errTooLarge) {
		code = codes.ResourceExhausted
	} else if isRetryable(err) {
		code = codes.Unavailable
	}
	return status.New(code, formatError(err))
}

// deferredGzip makes grpc-go accept grpc-encoding gzip. Receiver.ingestRequest inflates the message.
type deferredGzip struct{}

func (deferredGzip) Type() string { return "gzip" }

func (deferredGzip) Do(message io.Reader) ([]byte, error) { return io.ReadAll(message) }

// zstdCompressor makes grpc-go accept grpc-encoding zstd. It has only one slot for a decompressor of a single server, so this one
// is registered for the process. An export does not use its methods, because receiveInPieces decompresses within the budget.
type zstdCompressor struct{}

func init() { encoding.RegisterCompressor(zstdCompressor{}) } //nolint:gochecknoinits // grpc-go allows the registration only here.

func (zstdCompressor) Name() string { return compressionZstd.String() }

func (zstdCompressor) Compress(destination io.Writer) (io.WriteCloser, error) {
	return zstd.NewWriter(destination, zstd.WithEncoderConcurrency(1))
}

func (zstdCompressor) Decompress(source io.Reader) (io.Reader, error) {
	return zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(MaxRequestBytes))
}
