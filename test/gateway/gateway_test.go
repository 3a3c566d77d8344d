package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/network/wire"
)

const (
	host             = "host"
	coordinatorCount = 6
)

func TestEveryAgentReachesEveryLeaderOverThreeConnections(t *testing.T) {
	for _, count := range []int{wire.AgentConnectionCount, coordinatorCount} {
		runWithCluster(t, count, func(t *testing.T, c *cluster) {
			for index := range 8 {
				c.startAgent(fmt.Sprint("host-", index))
			}
			time.Sleep(settleTime)
			for name, agent := range c.agents {
				require.Equal(t, wire.AgentConnectionCount, agent.GetStatus().ConnectionCount, name)
				c.requireExchange(name, c.names...)
			}
		})
	}
}

// runForEachCoordinator runs test with a connected agent and each coordinator as the target of its fault. That covers the
// agent's gateway, its standby connections and the nodes that it does not dial.
func runForEachCoordinator(t *testing.T, test func(t *testing.T, c *cluster, target string)) {
	for index := range coordinatorCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runWithCluster(t, coordinatorCount, func(t *testing.T, c *cluster) {
				c.startAgent(host)
				time.Sleep(settleTime)
				c.requireExchange(host, c.names...) // The pins keep the agent active.
				test(t, c, c.names[index])
			})
		})
	}
}

// requireRecovery ends all faults, and checks that the agent returns to its usual connections.
func requireRecovery(t *testing.T, c *cluster) {
	t.Helper()
	c.resumeTraffic()
	time.Sleep(settleTime)
	c.requireExchange(host, c.names...)
	require.Equal(t, wire.AgentConnectionCount, c.agents[host].GetStatus().ConnectionCount)
}

func TestSessionsLeaveAKilledGatewayAtOnce(t *testing.T) {
	runForEachCoordinator(t, func(t *testing.T, c *cluster, target string) {
		c.killCoordinator(target)
		time.Sleep(answerTime)
		c.requireExchange(host, c.listCoordinatorsExcept(target)...)
		time.Sleep(settleTime)
		require.Equal(t, wire.AgentConnectionCount, c.agents[host].GetStatus().ConnectionCount)
	})
}

func TestSessionsLeaveASilentGatewayWithinASecond(t *testing.T) {
	runForEachCoordinator(t, func(t *testing.T, c *cluster, target string) {
		others := c.listCoordinatorsExcept(target)
		c.stallTraffic(target, append(others, host)...)
		time.Sleep(time.Second)
		c.requireExchange(host, others...)
		requireRecovery(t, c)
	})
}

func TestSessionsLeaveAGatewayThatReachesOnlyAgents(t *testing.T) {
	runForEachCoordinator(t, func(t *testing.T, c *cluster, target string) {
		others := c.listCoordinatorsExcept(target)
		c.stallTraffic(target, others...)
		time.Sleep(time.Second)
		c.requireExchange(host, others...)
		requireRecovery(t, c)
	})
}

// Leaders stop waiting for a host 4 s after its last heartbeat, which may be 1 s older than the fault.
func TestSessionsLeaveAnUnreachableGatewayBeforeLeadersGiveUp(t *testing.T) {
	runForEachCoordinator(t, func(t *testing.T, c *cluster, target string) {
		c.stallTraffic(target, host)
		time.Sleep(3*time.Second - answerTime)
		c.requireExchange(host, c.names...)
		requireRecovery(t, c)
	})
}

func TestAgentDialsALeaderThatNoGatewayReaches(t *testing.T) {
	runForEachCoordinator(t, func(t *testing.T, c *cluster, target string) {
		c.stallTraffic(target, c.listCoordinatorsExcept(target)...)
		time.Sleep(settleTime)
		for range 30 { // The connection must stay although every shard now has a route.
			c.requireExchange(host, target)
		}
		requireRecovery(t, c)
	})
}

func TestDelayedHelloOfAnEarlierProcessReplacesNoSession(t *testing.T) {
	runForEachCoordinator(t, func(t *testing.T, c *cluster, target string) {
		others := c.listCoordinatorsExcept(target)
		c.stallTraffic(target, others...)
		c.agents[host].Close()
		c.startAgent(host) // If target is the gateway, this agent's hellos wait on its links.
		time.Sleep(answerTime)
		c.stallTraffic(target, host)
		c.agents[host].Close()
		expected := c.startAgent(host)
		time.Sleep(time.Second)
		c.requireExchange(host, others...)
		c.updateState(func() {
			for _, other := range others {
				delete(c.isStalled, direction{target, other})
			}
		})
		time.Sleep(time.Millisecond)
		for _, name := range others {
			require.Equal(t, expected, c.coordinators[name].findHost(host).GetInfo().Incarnation, name)
		}
		requireRecovery(t, c)
	})
}

func TestDirectSessionsUseNoLinkAndFallBackToAGateway(t *testing.T) {
	runWithCluster(t, coordinatorCount, func(_ *testing.T, c *cluster) {
		c.usesDirectSessions = true
		c.startAgent(host)
		time.Sleep(settleTime)
		for _, name := range c.names {
			c.stallTraffic(name, c.names...)
		}
		c.requireExchange(host, c.names...)
		c.resumeTraffic()
		c.stallTraffic(host, c.names[3])
		time.Sleep(settleTime)
		c.requireExchange(host, c.names...)
	})
}

// Each gateway with a session of an agent sends it the whole feed.
func TestActiveAgentReturnsToOneGatewayAfterALinkRecovers(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c *cluster) {
		c.startAgent("host")
		time.Sleep(settleTime)
		listFeedSenders := func() []string {
			previousBytes := map[string]uint64{}
			for name, node := range c.coordinators {
				previousBytes[name] = node.CountFeedBytes()
			}
			c.requireExchange("host", c.names...)
			return slices.DeleteFunc(slices.Clone(c.names), func(name string) bool { return c.coordinators[name].CountFeedBytes() == previousBytes[name] })
		}
		gateways := listFeedSenders()
		require.Len(t, gateways, 1)
		triggerFor := func(duration time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(answerTime) {
				c.agents["host"].SubmitTrigger(t.Context(), findTraceID(slices.Index(c.names, gateways[0]), len(c.names)), "slow")
			}
		}
		other := c.listCoordinatorsExcept(gateways[0])[0]
		c.stallTraffic(gateways[0], other)
		triggerFor(settleTime / 2)
		c.resumeTraffic()
		triggerFor(settleTime / 2)
		require.Len(t, listFeedSenders(), 1)
	})
}
