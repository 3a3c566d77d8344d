package gateway

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// direction names the sender and the receiver of traffic.
type direction struct{ from, to string }

// network connects named nodes in memory. As with TCP, a stalled direction delivers its data once it resumes.
type network struct {
	mutex     sync.Mutex // Also guards the sockets.
	isStalled map[direction]bool
	sockets   []*socket
}

func newNetwork() *network { return &network{isStalled: map[direction]bool{}} }

func (n *network) updateState(update func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
	for _, socket := range n.sockets {
		socket.changed.Broadcast()
	}
}

// stallTraffic stops both directions between node and each of others.
func (n *network) stallTraffic(node string, others ...string) {
	n.updateState(func() {
		for _, other := range others {
			n.isStalled[direction{node, other}], n.isStalled[direction{other, node}] = true, true
		}
	})
}

func (n *network) resumeTraffic() { n.updateState(func() { clear(n.isStalled) }) }

func (n *network) connectSockets(from, to string, latency time.Duration) (client, server *socket) {
	client = &socket{network: n, inbound: direction{to, from}, latency: latency}
	server = &socket{network: n, inbound: direction{from, to}, latency: latency, peer: client}
	client.peer, client.changed.L, server.changed.L = server, &n.mutex, &n.mutex
	n.updateState(func() { n.sockets = append(n.sockets, client, server) })
	return client, server
}

// socket implements the methods of net.Conn that wire.Conn calls.
type socket struct {
	net.Conn
	network *network
	peer    *socket
	inbound direction
	latency time.Duration

	changed       sync.Cond
	input         bytes.Buffer
	arrivedBytes  int // The prefix of input whose latency has passed.
	isClosed      bool
	discardsWrite bool // For the next write only.
}

func (s *socket) Read(buffer []byte) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for ; !s.isClosed; s.changed.Wait() {
		switch {
		case s.network.isStalled[s.inbound]:
		case s.arrivedBytes > 0:
			count := copy(buffer, s.input.Next(min(len(buffer), s.arrivedBytes)))
			s.arrivedBytes -= count
			return count, nil
		case s.peer.isClosed && s.input.Len() == 0:
			return 0, io.EOF
		}
	}
	return 0, net.ErrClosed
}

func (s *socket) Write(data []byte) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	count := len(data)
	switch {
	case s.isClosed:
		return 0, net.ErrClosed
	case s.discardsWrite:
		s.discardsWrite = false
	default:
		s.peer.input.Write(data)
		time.AfterFunc(s.latency, func() { s.peer.deliverBytes(count) })
	}
	return count, nil
}

func (s *socket) deliverBytes(count int) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	s.arrivedBytes += count
	s.changed.Broadcast()
}

func (s *socket) Close() error {
	s.network.updateState(func() { s.isClosed = true })
	return nil
}

// SetDeadline is called only with a time in the past, to abort the connection.
func (s *socket) SetDeadline(time.Time) error { return s.Close() }

// upgradeWriter gives a socket to transport.AcceptStream, and discards its HTTP response.
type upgradeWriter struct {
	http.ResponseWriter
	socket *socket
}

func (w upgradeWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.socket.discardsWrite = true
	return w.socket, nil, nil
}
