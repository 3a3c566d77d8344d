package gate

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/system/rawsocket"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// stalledConn is a wrapper whose Read takes a value from allowed before it reads the socket, and another before it returns.
type stalledConn struct {
	net.Conn
	allowed chan struct{}
}

func (c stalledConn) NetConn() net.Conn { return c.Conn }

func (c stalledConn) Read(buffer []byte) (int, error) {
	<-c.allowed
	defer func() { <-c.allowed }()
	return c.Conn.Read(buffer)
}

func connectSockets(t *testing.T) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, rawsocket.Wrap(server)
}

// sendInput returns once the one socket of g has input.
func sendInput(t *testing.T, g *Gate, client net.Conn, input ...byte) {
	_, err := client.Write(input)
	require.NoError(t, err)
	testutil.WaitUntil(t, "the socket has input", func() bool {
		sockets := []unix.PollFd{{Fd: g.listSources()[0].descriptor, Events: unix.POLLIN}}
		return pollSockets(sockets) == nil && sockets[0].Revents != 0
	})
}

func TestWaitCoversTheSocketAndItsReader(t *testing.T) {
	client, server := connectSockets(t)
	g, allowed, received := New(), make(chan struct{}), make(chan struct{})
	conn := g.WatchConn(stalledConn{server, allowed})
	requireBlocked := func(reason string) {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		require.False(t, g.Wait(ctx), reason)
	}
	go func() {
		_, _ = conn.Read(make([]byte, 2))
		close(received)
	}()
	require.True(t, g.Wait(t.Context()))
	sendInput(t, g, client, 1)
	requireBlocked("the socket has input")
	allowed <- struct{}{}
	requireBlocked("Read has taken the input and has not returned")
	allowed <- struct{}{}
	<-received
	requireBlocked("the reader has input")
	conn.SetExempt(true)
	require.True(t, g.Wait(t.Context()))
	conn.SetExempt(false)
	require.NoError(t, conn.Close())
	require.True(t, g.Wait(t.Context()))
}

func TestWaitCoversOnlyEarlierInput(t *testing.T) {
	client, server := connectSockets(t)
	g := New()
	conn := g.WatchConn(server)
	sendInput(t, g, client, 1, 2, 3)
	sources := g.listSources()
	readInput := func(expectedCount int) {
		count, err := conn.Read(make([]byte, 2))
		require.NoError(t, err)
		require.Equal(t, expectedCount, count)
	}
	readInput(2)
	readInput(1)
	sendInput(t, g, client, 4, 5, 6)
	require.Len(t, g.removeClearSources(sources), 1, "the reader has the last byte of the earlier input")
	readInput(2)
	require.Empty(t, g.removeClearSources(sources))
	require.Len(t, g.removeClearSources(g.listSources()), 1, "a later Wait covers the later input")
}
