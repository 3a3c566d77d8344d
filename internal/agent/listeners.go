package agent

import (
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"

	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

// listener is a listening socket that a takeover passes on. Listener is nil until it is open.
type listener struct {
	net.Listener
	endpoint takeover.Endpoint
	listen   func() (net.Listener, error)
}

// listenerSet holds all of the agent's listening sockets.
type listenerSet struct{ http, grpc, producers, takeover listener }

func newListenerSet(config *Config) *listenerSet {
	describeTCP := func(flag, address string) listener {
		return listener{
			endpoint: takeover.Endpoint{Flag: flag, Address: address},
			listen:   func() (net.Listener, error) { return net.Listen("tcp", address) },
		}
	}
	return &listenerSet{
		http: describeTCP("--http-address", config.HTTPAddress),
		grpc: describeTCP("--grpc-address", config.GRPCAddress),
		producers: listener{
			endpoint: takeover.Endpoint{Flag: "--socket", Address: config.SocketPath},
			listen:   func() (net.Listener, error) { return shmqueue.ListenUnix(config.SocketPath) },
		},
		takeover: listener{
			endpoint: takeover.Endpoint{Flag: "--buffer-dir"},
			listen:   func() (net.Listener, error) { return takeover.Listen(config.BufferDirectory) },
		},
	}
}

func (set *listenerSet) listAll() []*listener {
	return []*listener{&set.http, &set.grpc, &set.producers, &set.takeover}
}

// openMissing opens the listeners that were not inherited.
func (set *listenerSet) openMissing() error {
	for _, l := range set.listAll() {
		if l.Listener == nil {
			opened, err := l.listen()
			if err != nil {
				return fmt.Errorf("listen on %s: %w", l.endpoint.Flag, err)
			}
			l.Listener = opened
		}
	}
	return nil
}

func (set *listenerSet) createOffer() (offer takeover.Offer, sockets []syscall.Conn) {
	for _, l := range set.listAll() {
		offer.Listeners, sockets = append(offer.Listeners, l.endpoint), append(sockets, l.Listener.(syscall.Conn))
	}
	return offer, sockets
}

// inheritSockets duplicates the offered sockets whose configured address is unchanged.
func (set *listenerSet) inheritSockets(offer *takeover.Offer, sockets []*os.File) (err error) {
	for _, l := range set.listAll() {
		if index := slices.Index(offer.Listeners, l.endpoint); index >= 0 && index < len(sockets) {
			if l.Listener, err = net.FileListener(sockets[index]); err != nil {
				return fmt.Errorf("inherit the listener of %s: %w", l.endpoint.Flag, err)
			}
		}
	}
	return nil
}

// closeAll closes this process's descriptors. A socket that another process shares stays open.
func (set *listenerSet) closeAll() {
	for _, l := range set.listAll() {
		if l.Listener != nil {
			_ = l.Close() // Its server may have closed it.
		}
	}
}

func closeSockets(sockets []*os.File) {
	for _, socket := range sockets {
		_ = socket.Close()
	}
}
