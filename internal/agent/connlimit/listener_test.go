package connlimit

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
)

type fixture struct {
	*testing.T
	listener     *Listener
	accepted     chan net.Conn
	refusedCount atomic.Int32
}

func newFixture(t *testing.T, maxCount int) *fixture {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	f := &fixture{T: t, accepted: make(chan net.Conn, 1)}
	f.listener = NewListener(socket, ListenerOptions{
		Budget: memlimit.NewBudget(0), Backlog: new(Backlog), MaxBytes: maxCount, ConnectionBytes: 1, Refusal: "busy",
		OnRefusal: func() { f.refusedCount.Add(1) }, OnIdleClose: func() {},
	})
	go func() {
		for {
			server, err := f.listener.Accept()
			if err != nil {
				return
			}
			f.accepted <- server
		}
	}()
	return f
}

func (f *fixture) sendRequest(request string) net.Conn {
	client, err := net.Dial("tcp", f.listener.Addr().String())
	require.NoError(f, err)
	f.Cleanup(func() { client.Close() })
	_, err = io.WriteString(client, request)
	require.NoError(f, err)
	return client
}

func (f *fixture) requireClosedAfter(client net.Conn, expected string) {
	actual, err := io.ReadAll(client)
	require.NoError(f, err)
	require.Equal(f, expected, string(actual))
}

func TestNewConnectionReplacesLongestIdleOne(t *testing.T) {
	f := newFixture(t, 2)
	first, firstServer := f.sendRequest(""), <-f.accepted
	second, _ := f.sendRequest(""), <-f.accepted
	_, _ = io.WriteString(firstServer, "before")
	f.sendRequest("")
	<-f.accepted
	f.requireClosedAfter(second, "")
	_, _ = io.WriteString(firstServer, ", after")
	firstServer.Close()
	f.requireClosedAfter(first, "before, after")
	require.Zero(t, f.refusedCount.Load())
}

func TestConnectionIsRefusedIfOthersHaveUnreadInput(t *testing.T) {
	f := newFixture(t, 1)
	_, server := f.sendRequest("spans"), <-f.accepted
	f.requireClosedAfter(f.sendRequest(""), "busy")
	require.EqualValues(t, 1, f.refusedCount.Load())
	server.Close()
	f.sendRequest("")
	<-f.accepted
}

func TestRequestThatRacesWithIdleCloseCountsAsRefused(t *testing.T) {
	f := newFixture(t, 1)
	_, server := f.sendRequest("spans"), <-f.accepted
	f.listener.watchForLateInput(server.(*connection).socket)
	server.Close()
	f.listener.watchers.Wait()
	require.EqualValues(t, 1, f.refusedCount.Load())
}

func TestSuspendedConnectionsDisplaceNeitherOthersNorRareNames(t *testing.T) {
	const maxCount = 2 * rareSuspendedCount
	f := newFixture(t, maxCount)
	suspendNext := func(name string) bool {
		f.sendRequest("")
		return f.listener.suspendConnection((<-f.accepted).(*connection), name)
	}
	for range maxCount {
		require.True(t, suspendNext("storm"))
	}
	require.False(t, suspendNext("storm"))
	require.True(t, suspendNext("rare"))
}
