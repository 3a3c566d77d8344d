package rawsocket

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestWrapImplementsConn(t *testing.T) {
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		socket, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return nil, nil, nil, err
		}
		server, err = Listener{listener}.Accept()
		return Wrap(socket), server, func() {
			socket.Close()
			server.Close()
		}, err
	})
}
