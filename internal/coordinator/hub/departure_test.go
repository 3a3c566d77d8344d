package hub

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestDepartureKeepsItsTimeUntilTheHostIsHeardAgain(t *testing.T) {
	for _, departure := range []membership.Departure{{Cause: membership.CauseDrained, IdleTime: 15 * time.Second}, {Cause: membership.CauseExpired}} {
		testutil.RunWithFakeClock(t, func(t *testing.T) {
			hub, info := New(discardingHandler{}, nil, nil, slog.New(slog.DiscardHandler)), model.HostInfo{Name: "host"}
			defer hub.Close()
			expected := time.Now().Add(-departure.IdleTime)
			for range 2 {
				hub.SetRegistry([]*membership.HostRecord{{HostInfo: info, Generation: 1, Departure: departure}}, nil)
				time.Sleep(time.Second)
			}
			host := hub.ListHosts()[0]
			actual, isExpired := host.GetDeparture()
			require.Equal(t, expected, actual)
			require.Equal(t, departure.Cause == membership.CauseExpired, isExpired)

			hub.openSession(wire.Channel{}, 0, &wire.Hello{HostInfo: info, Generation: 2}).close()
			actual, _ = host.GetDeparture()
			require.Zero(t, actual)
		})
	}
}
