package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

type countingSocket struct {
	net.Conn
	writeCount int
}

func (s *countingSocket) Write(data []byte) (int, error) {
	s.writeCount++
	return s.Conn.Write(data)
}

func dialSecureEcho(t *testing.T) *coalescingConn {
	credentials := createCredentials(t)
	address := startServer(t, newNetwork(t, credentials, RoleCoordinator))
	stream, err := newNetwork(t, credentials, RoleAgent).DialStream(t.Context(), address, "/stream")
	require.NoError(t, err)
	t.Cleanup(func() { stream.Close() })
	_, err = io.CopyN(io.Discard, stream, int64(len("first")))
	require.NoError(t, err)
	return stream.(*coalescingConn)
}

func TestLargeWriteOverTLSTakesFewSystemCalls(t *testing.T) {
	stream, expected := dialSecureEcho(t), make([]byte, 2*maxCoalescedBytes+1)
	socket := &countingSocket{Conn: stream.socket.Conn}
	stream.socket.Conn = socket
	rand.Read(expected)
	var writing errgroup.Group
	writing.Go(func() error {
		_, err := stream.Write(expected)
		return err
	})
	actual, err := io.ReadAll(io.LimitReader(stream, int64(len(expected))))
	require.NoError(t, err)
	require.NoError(t, writing.Wait())
	require.True(t, bytes.Equal(expected, actual))
	require.Equal(t, 3, socket.writeCount)
}

func TestCloseInterruptsALargeWrite(t *testing.T) {
	stream := dialSecureEcho(t)
	var writing errgroup.Group
	writing.Go(func() error {
		_, err := stream.Write(make([]byte, 128<<20)) // More than the socket buffers hold, and the echo is not read.
		return err
	})
	_, err := stream.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, stream.Close())
	require.ErrorIs(t, writing.Wait(), net.ErrClosed)
}
