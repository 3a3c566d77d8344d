package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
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

// On a congested network a retransmission takes seconds. Each new session would add a replay to the congestion.
func TestSessionsOutlastAStallOfACongestedNetwork(t *testing.T) {
	runWithCluster(t, coordinatorCount, func(t *testing.T, c *cluster) {
		c.startAgent(host)
		time.Sleep(settleTime)
		listSessions := func() (sessions []*hub.Session) {
			for _, name := range c.names {
				sessions = append(sessions, c.coordinators[name].findHost(host).GetSession())
			}
			return sessions
		}
		for range 20 {
			for _, name := range c.names {
				c.addLatency(name, 10*time.Millisecond)
			}
			time.Sleep(200 * time.Millisecond)
		}
		expected := listSessions()
		require.NotContains(t, expected, (*hub.Session)(nil))
		for _, name := range c.names {
			c.stallTraffic(name, append(c.listCoordinatorsExcept(name), host)...)
		}
		time.Sleep(2500 * time.Millisecond)
		c.resumeTraffic()
		time.Sleep(3 * time.Second)
		require.True(t, slices.Equal(expected, listSessions()), "a session was replaced")
	})
}

// The exchange precedes any verdict on the network, and would exceed answerTime through that gateway.
func TestSessionsLeaveAGatewayThatShedsItsWork(t *testing.T) {
	runForEachCoordinator(t, func(t *testing.T, c *cluster, target string) {
		c.setRouting(target, 1)
		time.Sleep(time.Second)
		for observer, node := range c.coordinators {
			require.Zero(t, node.GetWorkShare(target), "as %s sees it", observer)
		}
		c.addLatency(target, answerTime/3)
		c.requireExchange(host, c.listCoordinatorsExcept(target)...)
	})
}

func TestShortPartitionMakesNoNodeSlow(t *testing.T) {
	runForEachCoordinator(t, func(t *testing.T, c *cluster, target string) {
		c.stallTraffic(target, c.listCoordinatorsExcept(target)...)
		time.Sleep(1500 * time.Millisecond)
		c.resumeTraffic()
		time.Sleep(time.Second)
		require.False(t, c.coordinators[target].IsNodeSlow(target))
	})
}
