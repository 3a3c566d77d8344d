package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestAbandonedDialsStartFewHandshakes(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		limiter := handshakeLimiter{queues: map[handshakeKey]*handshakeQueue{}}
		var helloCount, openCount atomic.Int32
		dialSilentPeer := func(address string) {
			local, remote := net.Pipe()
			openCount.Add(1)
			go func() {
				if byteCount, _ := io.Copy(io.Discard, remote); byteCount > 0 {
					helloCount.Add(1)
				}
				openCount.Add(-1)
			}()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			start := time.Now()
			require.ErrorIs(t, limiter.runHandshake(ctx, handshakeKey{address: address}, tls.Client(local, &tls.Config{ServerName: "peer"})), context.DeadlineExceeded)
			require.Equal(t, time.Second, time.Since(start))
		}
		for range 8 {
			dialSilentPeer("slow")
		}
		dialSilentPeer("other")
		time.Sleep(dialTimeout)
		require.EqualValues(t, maxHandshakeCount+1, helloCount.Load())
		require.Zero(t, openCount.Load())
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		require.Empty(t, limiter.queues)
	})
}
