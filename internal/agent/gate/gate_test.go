package gate

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/system/rawsocket"
)

// stalledConn is a wrapper whose Read takes its input only when allowed delivers a value.
type stalledConn struct {
	net.Conn
	allowed chan struct{}
}

func (c stalledConn) NetConn() net.Conn { return c.Conn }

func (c stalledConn) Read(buffer []byte) (int, error) {
	<-c.allowed
	return c.Conn.Read(buffer)
}

func TestWaitCoversTheSocketAndItsReader(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	socket, err := listener.Accept()
	require.NoError(t, err)

	g, allowed, received := New(), make(chan struct{}), make(chan struct{})
	conn := g.WatchConn(stalledConn{rawsocket.Wrap(socket), allowed})
	requireBlocked := func(reason string) {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		require.False(t, g.Wait(ctx), reason)
	}
	go func() {
		_, _ = conn.Read(make([]byte, 1))
		close(received)
	}()
	require.True(t, g.Wait(t.Context()))
	_, err = client.Write([]byte{1})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(g.removeClearSources(g.listSources())) == 1 }, time.Minute, time.Millisecond)
	requireBlocked("the socket has input")
	close(allowed)
	<-received
	requireBlocked("the reader has input")
	conn.SetExempt(true)
	require.True(t, g.Wait(t.Context()))
	conn.SetExempt(false)
	require.NoError(t, conn.Close())
	require.True(t, g.Wait(t.Context()))
}
