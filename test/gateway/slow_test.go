package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// addLatency changes the open connections of node.
func (n *network) addLatency(node string, latency time.Duration) {
	n.updateState(func() {
		for _, socket := range n.sockets {
			if socket.inbound.from == node || socket.inbound.to == node {
				socket.latency += latency
			}
		}
	})
}

// An exchange through the slow gateway would exceed answerTime.
func TestSessionsLeaveASlowGatewayWithinTwoSeconds(t *testing.T) {
	runForEachCoordinator(t, func(t *testing.T, c *cluster, target string) {
		requireSlowNode := func(expected string) {
			for observer, node := range c.coordinators {
				for _, name := range c.names {
					require.Equal(t, name == expected, node.IsNodeSlow(name), "%s as %s sees it", name, observer)
				}
			}
		}
		c.addLatency(target, answerTime/3)
		time.Sleep(1500 * time.Millisecond)
		for range 10 {
			requireSlowNode(target)
			c.requireExchange(host, c.listCoordinatorsExcept(target)...)
			time.Sleep(time.Second)
		}
		c.addLatency(target, -answerTime/3)
		time.Sleep(time.Second)
		requireRecovery(t, c)
		requireSlowNode("")
	})
}
