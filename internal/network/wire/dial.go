package wire

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// hedgeInterval is the period of further connection attempts while the first one has no answer.
const hedgeInterval = 800 * time.Millisecond

// Dialer is transport.Network.DialStream.
type Dialer func(ctx context.Context, address, path string) (net.Conn, error)

// DialHedged lets the first attempt run to its own timeout, which an overloaded coordinator needs. Meanwhile it makes
// short attempts, so that the end of a partition is noticed without waiting for TCP's retransmission backoff.
func (dial Dialer) DialHedged(ctx context.Context, address, path string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	var (
		hedge        sync.WaitGroup
		hedgedSocket net.Conn
	)
	hedge.Go(func() {
		wait.Sleep(ctx, hedgeInterval)
		for ctx.Err() == nil {
			attempt, cancelAttempt := context.WithTimeout(ctx, hedgeInterval)
			if socket, err := dial(attempt, address, path); err == nil {
				hedgedSocket = socket
				cancel()
			}
			<-attempt.Done()
			cancelAttempt()
		}
	})
	socket, err := dial(ctx, address, path)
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
