package hub

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestOnlyASilentGatewayExplainsMissingHeartbeats(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		const pausedGatewayID, runningGatewayID = 1, 2
		hub := New(discardingHandler{}, nil, nil, slog.New(slog.DiscardHandler))
		defer hub.Close()
		connectHost := func(name string, gatewayID uint64) *Host {
			return hub.openSession(wire.Channel{}, gatewayID, &wire.Hello{HostInfo: model.HostInfo{Name: name}}).Host
		}
		relayed, crashed, direct := connectHost("relayed", pausedGatewayID), connectHost("crashed", runningGatewayID), connectHost("direct", 0)
		moved := connectHost("moved", 0)
		moved.session.Store(nil)
		for seconds := range uint64(15) {
			hub.mutex.Lock()
			hub.recordGatewayInputLocked(pausedGatewayID, 1)
			hub.recordGatewayInputLocked(runningGatewayID, 1+seconds)
			hub.mutex.Unlock()
			require.Equal(t, seconds < 10, relayed.IsResponsive() || hub.IsChangingGateway(relayed), "after %d s", seconds)
			require.Equal(t, seconds < 10, moved.WasHeardRecently() || hub.IsChangingGateway(moved), "after %d s", seconds)
			require.False(t, hub.IsChangingGateway(crashed) || hub.IsChangingGateway(direct), "after %d s", seconds)
			time.Sleep(time.Second)
		}
	})
}
