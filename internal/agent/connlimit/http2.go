package connlimit

import (
	"bytes"
	"context"
	"net"

	"golang.org/x/net/http2"
)

// maxControlFrameBytes exceeds what a client sends in answer to the close of its connection.
const maxControlFrameBytes = 1024

// hasOnlyControlFrames reports whether input consists of whole frames of stream 0, such as GOAWAY and PING.
func hasOnlyControlFrames(input []byte) bool {
	for rest := bytes.NewBuffer(input); rest.Len() > 0; {
		header, err := http2.ReadFrameHeader(rest)
		if err != nil || header.StreamID != 0 || header.Type == http2.FrameData || len(rest.Next(int(header.Length))) < int(header.Length) {
			return false
		}
	}
	return len(input) < maxControlFrameBytes
}

// connectionAddress refers to its connection, of which a gRPC server gives its handlers only the addresses.
type connectionAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

// AddAddressToContext is AddConnectionToContext for the connection with this local address, if a Listener accepted it.
func AddAddressToContext(ctx context.Context, local net.Addr) context.Context {
	if address, isAccepted := local.(connectionAddress); isAccepted {
		return AddConnectionToContext(ctx, address.connection)
	}
	return ctx
}
