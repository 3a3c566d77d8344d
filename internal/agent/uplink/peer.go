package uplink

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/wait"
	"github.com/dalmora-pay/retrace/internal/wire"
)

const (
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = 500 * time.Millisecond
	// unlistedReconnectDelay applies to a configured address that the connected coordinators do not list.
	unlistedReconnectDelay = 3 * time.Second
	// hedgeInterval is the period of further connection attempts while the first one has no answer.
	hedgeInterval = 800 * time.Millisecond
)

// peer is an address that the uplink keeps dialing.
type peer struct {
	address    string
	nodeName   string // The coordinator that was last known to have the address, or empty.
	configured bool   // The address is in Options.Addresses, so it is never removed.
	unlisted   bool   // No connected coordinator lists the address.
	cancel     context.CancelFunc
}

func (u *Uplink) addPeerLocked(address string) *peer {
	if existing := u.peers[address]; existing != nil {
		return existing
	}
	ctx, cancel := context.WithCancel(u.ctx)
	added := &peer{address: address, cancel: cancel}
	u.peers[address] = added
	u.goroutines.Go(func() { u.runPeer(ctx, added) })
	return added
}

// runPeer reconnects with jittered exponential backoff until ctx ends. It logs the first failure of each outage.
func (u *Uplink) runPeer(ctx context.Context, p *peer) {
	for delay := minReconnectDelay; ctx.Err() == nil; {
		u.mutex.Lock()
		isDuplicate := u.findConnectionLocked(p.nodeName) != nil
		maxDelay := maxReconnectDelay
		if p.unlisted && len(u.connections) > 0 {
			maxDelay = unlistedReconnectDelay
		}
		u.mutex.Unlock()
		if !isDuplicate {
			socket, err := u.dialHedged(ctx, p.address)
			if err == nil {
				connectedAt := time.Now()
				if err = u.serveConnection(ctx, p, socket); time.Since(connectedAt) > maxReconnectDelay {
					delay = minReconnectDelay
				}
			}
			if delay == minReconnectDelay && ctx.Err() == nil {
				u.options.Logger.Warn("no connection to coordinator, retrying", "address", p.address, "error", err)
			}
		}
		wait.Sleep(ctx, delay/2+rand.N(delay))
		delay = min(2*delay, maxDelay)
	}
}

// dialHedged lets the first attempt run to its own timeout, which an overloaded coordinator needs. Meanwhile it makes
// short attempts, so that the end of a partition is noticed without waiting for TCP's retransmission backoff.
func (u *Uplink) dialHedged(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	var (
		hedge        sync.WaitGroup
		hedgedSocket net.Conn
	)
	hedge.Go(func() {
		wait.Sleep(ctx, hedgeInterval)
		for ctx.Err() == nil {
			attempt, cancelAttempt := context.WithTimeout(ctx, hedgeInterval)
			if socket, err := u.options.DialStream(attempt, address, wire.Path); err == nil {
				hedgedSocket = socket
				cancel()
			}
			<-attempt.Done()
			cancelAttempt()
		}
	})
	socket, err := u.options.DialStream(ctx, address, wire.Path)
	cancel()
	hedge.Wait()
	if hedgedSocket == nil {
		return socket, err
	}
	if err == nil {
		socket.Close()
	}
	return hedgedSocket, nil
}
