package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

func TestHostUsesDirectSessionsWhileItSendsManyBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const threshold, coordinatorCount = 100_000, 2
		f.accessBuffer(func(*fakeBuffer) { f.path.threshold = threshold })
		isDirectAfter := func(duration time.Duration, bytesPerSecond int) (isDirect bool) {
			for range duration / (100 * time.Millisecond) {
				f.a.send(wire.AppendPinRequest(nil, &model.PinRequest{Credit: uint32(bytesPerSecond * coordinatorCount / 10)}))
				receiveMessage(t, f.a, wire.TypeReport, wire.DecodeReport)
				time.Sleep(100 * time.Millisecond)
			}
			f.accessBuffer(func(*fakeBuffer) {
				isDirect = !slices.ContainsFunc(f.connections, func(c *connection) bool { return !slices.Contains(c.channels, wire.DirectChannel) })
			})
			return isDirect
		}
		// Coordinator a becomes a gateway to b.
		f.a.send(wire.AppendRouting(nil, &wire.Routing{
			ClusterID: "cluster", ShardCount: 1, Sender: "a", Coordinators: []wire.Coordinator{{Name: "a", Address: "a"}, {Name: "b", Address: "b"}},
			Targets: []wire.Target{{Name: "a", Leading: []wire.Leadership{{Term: 1}}}, {Name: "b", Channel: 1}},
		}))
		require.False(t, isDirectAfter(5*time.Second, threshold/2))
		require.True(t, isDirectAfter(3*time.Second, 2*threshold))
		require.True(t, isDirectAfter(2*returnDelay, threshold/2))
		require.True(t, isDirectAfter(returnDelay/2, 0))
		require.False(t, isDirectAfter(returnDelay, 0))
	})
}
