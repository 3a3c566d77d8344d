package uplink

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestFewAddressesAreDialedAtFirstAndAllLater(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		var dialed sync.Map
		options := Options{Buffer: new(fakeBuffer), Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry()}
		options.DialStream = func(_ context.Context, address, _ string) (net.Conn, error) {
			dialed.Store(address, true)
			return nil, net.ErrClosed
		}
		for index := range 21 {
			options.Addresses = append(options.Addresses, fmt.Sprint("coordinator-", index))
		}
		countDialed := func(after time.Duration) (count int) {
			time.Sleep(after)
			for range dialed.Range {
				count++
			}
			return count
		}
		u := New(options)
		u.Start()
		defer u.Close()
		require.Equal(t, wire.AgentConnectionCount, countDialed(900*time.Millisecond))
		require.Equal(t, len(options.Addresses), countDialed(4*time.Second))
	})
}
