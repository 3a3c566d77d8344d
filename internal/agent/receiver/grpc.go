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

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
)

const (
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
}

// NewGRPCServer returns a server with the OTLP TraceService. authorize checks the authorization header of a request.
func (receiver *Receiver) NewGRPCServer(authorize func(authorization, clientAddress string) error) *grpc.Server {
	server := grpc.NewServer(
		grpc.RPCDecompressor(deferredGzip{}), //nolint:staticcheck // The replacement is process-wide, not per server.
		grpc.ForceServerCodecV2(wholeMessageCodec{encoding.GetCodecV2("proto")}),
		grpc.MaxRecvMsgSize(receiver.memory.maxRequestBytes),
		grpc.InTapHandle(addReadTimeout),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.StaticStreamWindowSize(int32(receiver.memory.windowBytes)),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(min(receiver.memory.windowBytes/2, maxReadBufferBytes)),
		grpc.MaxHeaderListSize(MaxHeaderBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.NumStreamWorkers(1),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	handleExport := func(_ any, stream grpc.ServerStream) error {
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
		ServiceName: "opentelemetry.proto.collector.trace.v1.TraceService",
		Streams:     []grpc.StreamDesc{{StreamName: "Export", Handler: handleExport}},
	}, nil)
	RegisterIdentityService(server)
	return server
}

// addReadTimeout sets the context that ends a blocked read of the stream, and that identifies its connection.
func addReadTimeout(streamContext context.Context, _ *tap.Info) (context.Context, error) {
	ctx, cancel := context.WithTimeout(streamContext, readTimeout)
	_ = cancel // grpc-go cancels streamContext when the stream ends.
	client, _ := peer.FromContext(ctx)
	return connlimit.AddAddressToContext(ctx, client.LocalAddr), nil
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
	isGzip := bytes.HasPrefix(message, []byte{0x1f, 0x8b}) // 0x1f is no valid protobuf tag.
	return receiver.ingestRequest(stream.Context(), payload{reader: bytes.NewReader(message), length: int64(len(message)), isGzip: isGzip})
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
		}
		receiver.countFailure(err)
		return exportResponse{}, fmt.Errorf("read message header: %w", err)
	}
	length := int(binary.BigEndian.Uint32(header[1:]))
	response, err := receiver.ingestRequest(ctx, payload{
		reader: &messageReader{stream, length}, length: int64(length), isGzip: header[0] != 0,
		bufferedBytes: min(length, receiver.memory.windowBytes),
	})
	if err != nil && ctx.Err() != nil {
		receiver.sink.RecordLoss()
		return response, fmt.Errorf("%w: %w", errBusy, err)
	}
	return response, err
}

// messageReader reads the content of one message.
type messageReader struct {
	stream         messageStream
	remainingBytes int
}

func (r *messageReader) Read(destination []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	frames, err := r.stream.Read(min(len(destination), r.remainingBytes, maxReadBytes))
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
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
