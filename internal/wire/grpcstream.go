package wire

import (
	"context"
	"net"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
)

const grpcWindowBytes = 16 << 20 // A fixed window also turns off gRPC's bandwidth probes.

// frameCodec passes a frame as one gRPC message.
type frameCodec struct{}

func (frameCodec) Name() string { return "frame" }

func (frameCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(slices.Clone(value.([]byte)))}, nil
}

func (frameCodec) Unmarshal(data mem.BufferSlice, value any) error {
	*value.(*[]byte) = data.Materialize()
	return nil
}

type messageStream interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// grpcConn carries frames on one bidirectional gRPC stream over the socket.
type grpcConn struct {
	net.Conn
	stream messageStream
	unread []byte
}

func (c *grpcConn) Write(frame []byte) (int, error) { return len(frame), c.stream.SendMsg(frame) }

func (c *grpcConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		if err := c.stream.RecvMsg(&c.unread); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// OpenGRPCStream runs the client side on socket until ctx ends.
func OpenGRPCStream(ctx context.Context, socket net.Conn) (net.Conn, error) {
	client, err := grpc.NewClient("passthrough:///coordinator", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil }),
		grpc.WithStaticStreamWindowSize(grpcWindowBytes), grpc.WithStaticConnWindowSize(grpcWindowBytes))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = client.Close() })
	stream, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/retrace.Agent/Stream",
		grpc.ForceCodecV2(frameCodec{}), grpc.MaxCallRecvMsgSize(MaxFrameBytes))
	return &grpcConn{Conn: socket, stream: stream}, err
}

// socketListener returns the sockets of a channel.
type socketListener chan net.Conn

func (l socketListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l socketListener) Close() error   { close(l); return nil }

func (l socketListener) Accept() (net.Conn, error) {
	if socket, open := <-l; open {
		return socket, nil
	}
	return nil, net.ErrClosed
}

// AcceptGRPCStream runs the server side on socket until ctx ends.
func AcceptGRPCStream(ctx context.Context, socket net.Conn) (net.Conn, error) {
	streams, listener := make(chan messageStream, 1), make(socketListener, 1)
	server := grpc.NewServer(grpc.ForceServerCodecV2(frameCodec{}), grpc.MaxRecvMsgSize(MaxFrameBytes),
		grpc.StaticStreamWindowSize(grpcWindowBytes), grpc.StaticConnWindowSize(grpcWindowBytes),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			streams <- stream
			<-stream.Context().Done()
			return nil
		}))
	listener <- socket
	go func() { _ = server.Serve(listener) }()
	context.AfterFunc(ctx, server.Stop)
	select {
	case stream := <-streams:
		return &grpcConn{Conn: socket, stream: stream}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
