package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/rawsocket"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	relayBufferBytes = 256 << 10
	// relayConnectTimeout ends a connection attempt across a partition, so that attempts do not use up file descriptors.
	relayConnectTimeout = 3 * time.Second
)

// relay forwards the connections to each coordinator's cluster listener, and identifies the dialing node by its
// source address. Across a partition it forwards nothing, not even a close. To both ends that is packet loss:
// silence, and then the outstanding bytes if the connection is still open when the partition ends.
type relay struct {
	ctx             context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	nodeBySource    map[netip.Addr]*Node // Not modified after the first call of listen.
	lastPartitionID atomic.Uint64
}

// Partition stops all traffic between nodes and the other nodes of the cluster until heal is called.
// Services and API clients still reach them.
func (c *Cluster) Partition(nodes ...*Node) (heal func(), err error) {
	if c.relay == nil {
		return nil, errors.New("partition requires Options.Partitionable")
	}
	id := c.relay.lastPartitionID.Add(1)
	for _, node := range nodes {
		node.partitionID.Store(id)
	}
	return func() {
		for _, node := range nodes {
			node.partitionID.CompareAndSwap(id, 0)
		}
	}, nil
}

func newRelay() *relay {
	ctx, cancel := context.WithCancel(context.Background())
	return &relay{ctx: ctx, cancel: cancel, nodeBySource: map[netip.Addr]*Node{}}
}

func (r *relay) assignSourceAddress(node *Node) netip.Addr {
	number := len(r.nodeBySource) + 1
	address := netip.AddrFrom4([4]byte{127, 1, byte(number >> 8), byte(number)})
	r.nodeBySource[address] = node
	return address
}

// listen forwards from the ClusterAddress of coordinator to the address that it listens on.
func (r *relay) listen(coordinator *Node, targetAddress string) error {
	listener, err := net.Listen("tcp", coordinator.ClusterAddress)
	if err != nil {
		return fmt.Errorf("start the relay of %s: %w", coordinator.Name, err)
	}
	context.AfterFunc(r.ctx, func() { listener.Close() })
	r.goroutines.Go(func() {
		for {
			if inbound, err := listener.Accept(); err == nil {
				r.goroutines.Go(func() { r.forwardConnection(inbound, coordinator, targetAddress) })
			} else if !wait.Sleep(r.ctx, pollInterval) { // The process may be out of file descriptors for a moment.
				return
			}
		}
	})
	return nil
}

func (r *relay) forwardConnection(inbound net.Conn, target *Node, targetAddress string) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { inbound.Close() })
	source, found := r.nodeBySource[inbound.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()]
	if !found {
		source = new(Node) // A process that the cluster did not start is on the side of the unpartitioned nodes.
	}
	path := link{source: source, target: target}
	connectCtx, cancelConnect := context.WithTimeout(ctx, relayConnectTimeout)
	defer cancelConnect()
	if !path.waitUntilConnected(connectCtx) {
		return
	}
	outbound, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { outbound.Close() })
	r.goroutines.Go(func() {
		defer cancel()
		path.copyBytes(ctx, inbound, outbound)
	})
	path.copyBytes(ctx, outbound, inbound)
}

func (r *relay) close() {
	r.cancel()
	r.goroutines.Wait()
}

// link is the network path between two nodes.
type link struct{ source, target *Node }

// waitUntilConnected returns false if ctx ends during a partition.
func (l link) waitUntilConnected(ctx context.Context) bool {
	for l.source.partitionID.Load() != l.target.partitionID.Load() {
		if !wait.Sleep(ctx, pollInterval) {
			return false
		}
	}
	return true
}

func (l link) copyBytes(ctx context.Context, destination, origin net.Conn) {
	destination, origin = rawsocket.Wrap(destination), rawsocket.Wrap(origin)
	buffer := make([]byte, relayBufferBytes)
	for {
		length, err := origin.Read(buffer)
		if !l.waitUntilConnected(ctx) || err != nil {
			return
		}
		if _, err := destination.Write(buffer[:length]); err != nil {
			return
		}
	}
}
