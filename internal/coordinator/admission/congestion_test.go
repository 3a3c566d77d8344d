package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func holdBacklog(controller *Controller, duration time.Duration, backlog Backlog) {
	backlog.MaxDeferral = time.Hour
	for end := controller.updatedAt + duration; controller.updatedAt < end; {
		controller.SetBacklog(controller.updatedAt+100*time.Millisecond, backlog)
	}
}

func TestCongestionDefersTheHeaviestNameAndRefusesNone(t *testing.T) {
	controller := newRefusingController()
	congested := Backlog{CreditedTraces: minWindowTraces / 2, DeferredTraces: 1, NetworkDelay: 300 * time.Millisecond, HostLag: 600 * time.Millisecond}
	holdBacklog(controller, 2*time.Second, congested)
	for range 1000 {
		controller.Admit(controller.updatedAt, "storm", "", 0)
	}
	require.Equal(t, DecisionDefer, controller.Admit(controller.updatedAt, "storm", "", 0))
	require.Equal(t, DecisionCollect, controller.Admit(controller.updatedAt, "rare", "", 0))
	backlogCount, _ := controller.CountGrantable()
	require.Zero(t, backlogCount)

	holdBacklog(controller, time.Minute, Backlog{CreditedTraces: minWindowTraces / 10, DeferredTraces: 1, NetworkDelay: time.Second})
	require.InDelta(t, minWindowShare, controller.GetWindowShare(), 0.001)
	backlogCount, _ = controller.CountGrantable()
	require.Positive(t, backlogCount, "the backlog must drain at any delay")

	holdBacklog(controller, 20*time.Second, Backlog{})
	require.InDelta(t, 1, controller.GetWindowShare(), 0.001)
}

// The link has a third of the capacity that the whole window would need, and its delay is measured a second late.
func TestShareKeepsALinkBusyWithAShortQueue(t *testing.T) {
	const step, capacityShare, roundTrip = 100 * time.Millisecond, 1.0 / 3, 700 * time.Millisecond
	var c congestion
	var delays []time.Duration
	var worstDelay time.Duration
	var utilization float64
	for index := range 600 {
		load := c.getShare() / capacityShare
		if delays = append(delays, time.Duration(max(load-1, 0)*float64(roundTrip))); index >= 10 {
			c.addDelay(delays[index-10], step, c.getShare())
		}
		if index >= 300 {
			worstDelay, utilization = max(worstDelay, delays[index]), utilization+min(load, 1)/300
		}
	}
	require.Less(t, worstDelay, 3*targetNetworkDelay)
	require.Greater(t, utilization, 0.85)
}

func TestDelayOfAnIdleShardLeavesItsWindow(t *testing.T) {
	controller := newRefusingController()
	holdBacklog(controller, 10*time.Second, Backlog{CreditedTraces: 10, StoreDelay: 5 * time.Second})
	require.InDelta(t, 1, controller.GetWindowShare(), 0.001)
}

func TestFewGrantsWhileMostHostsAreBehind(t *testing.T) {
	controller := newRefusingController()
	holdBacklog(controller, time.Second, Backlog{DeferredTraces: 1, AreMostHostsBehind: true})
	backlogCount, _ := controller.CountGrantable()
	require.EqualValues(t, minWindowTraces*backlogShare*minWindowShare, backlogCount)
}
