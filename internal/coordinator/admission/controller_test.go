package admission

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type flow struct {
	name, service string
	perSecond     int
}

// newRefusingController returns a Controller with a max_deferral of zero.
func newRefusingController() *Controller { return NewController(0, Throughput{}, Backlog{}) }

func (c *Controller) isAdmitted(now time.Duration, name string, originPressure float64) bool {
	return c.Admit(now, name, "", originPressure) != DecisionRefuse
}

// shardModel is a queue that stores a fixed number of traces per second, which the controller is not told.
type shardModel struct {
	controller        *Controller
	capacityPerSecond int
	maxDeferral       time.Duration
	now               time.Duration
	queue             []bool // Whether each trace with credit was deferred.
	grantedCount      int
	maxQueued         int
	deferredCount     int
	deferredByName    map[string]int
}

func newShardModel(capacityPerSecond int, maxDeferral time.Duration) *shardModel {
	controller := NewController(0, Throughput{}, Backlog{MaxDeferral: maxDeferral})
	return &shardModel{controller: controller, capacityPerSecond: capacityPerSecond, maxDeferral: maxDeferral, deferredByName: map[string]int{}}
}

// run offers the flows for duration and returns the admitted rate of each.
func (m *shardModel) run(duration time.Duration, flows ...flow) []float64 {
	const stepsPerSecond = 1000
	rates := make([]float64, len(flows))
	for step := range int(duration.Seconds() * stepsPerSecond) {
		m.now += time.Second / stepsPerSecond
		for i, flow := range flows {
			for range (step+1)*flow.perSecond/stepsPerSecond - step*flow.perSecond/stepsPerSecond {
				switch m.controller.Admit(m.now, flow.name, flow.service, 0) {
				case DecisionCollect:
					m.queue = append(m.queue, false)
				case DecisionDefer:
					m.deferredCount++
					m.deferredByName[flow.name]++
				case DecisionRefuse:
					continue
				}
				rates[i] += 1 / duration.Seconds()
			}
		}
		if m.maxQueued = max(m.maxQueued, len(m.queue)); step%10 == 0 {
			m.storeTraces(min(len(m.queue), m.capacityPerSecond/100))
		}
	}
	return rates
}

func (m *shardModel) storeTraces(count int) {
	for _, wasDeferred := range m.queue[:count] {
		if wasDeferred {
			m.grantedCount--
		}
	}
	m.queue = m.queue[count:]
	m.controller.RecordStored(m.now, count, 0)
	m.controller.SetBacklog(m.now, Backlog{CreditedTraces: len(m.queue), GrantedTraces: m.grantedCount, DeferredTraces: m.deferredCount, MaxDeferral: m.maxDeferral})
	grantable, _ := m.controller.CountGrantable()
	for range min(grantable, m.deferredCount) {
		m.queue, m.grantedCount, m.deferredCount = append(m.queue, true), m.grantedCount+1, m.deferredCount-1
	}
}

func checkRates(t *testing.T, actual []float64, expected ...float64) {
	t.Helper()
	for i := range expected {
		if math.Abs(actual[i]-expected[i]) > 0.08*expected[i] {
			t.Fatalf("admitted rates are %.0f, expected %.0f", actual, expected)
		}
	}
}

func TestOverloadSharesCapacityMaxMinFairly(t *testing.T) {
	for _, capacity := range []int{2_000, 40_000} {
		shard := newShardModel(capacity, 0)
		flows := []flow{{"storm", "", 10 * capacity}, {"error", "", 2 * capacity}, {"slow", "", capacity / 10}, {"rare", "", 1}}
		shard.run(5*time.Second, flows...)
		checkRates(t, shard.run(5*time.Second, flows...), 0.45*float64(capacity), 0.45*float64(capacity), 0.1*float64(capacity), 1)
		if limit := 2 * max(minWindowTraces, float64(capacity)*windowDuration.Seconds()); float64(shard.maxQueued) > limit {
			t.Errorf("capacity %d: backlog reached %d traces, expected at most %.0f", capacity, shard.maxQueued, limit)
		}
		shard.run(3 * time.Second)
		checkRates(t, shard.run(time.Second, flow{"storm", "", capacity / 2}), float64(capacity)/2)
	}
}

func TestStormOfOneServicePreservesAnotherWithTheSameName(t *testing.T) {
	shard := newShardModel(5000, 0)
	flows := []flow{{"error", "ledger", 50_000}, {"error", "gateway", 100}}
	shard.run(3*time.Second, flows...)
	checkRates(t, shard.run(3*time.Second, flows...), 4900, 100)
}

func TestSuddenStormBelowCapacityIsAdmittedInFull(t *testing.T) {
	shard := newShardModel(100_000, 0)
	if actual := shard.run(time.Second, flow{"storm", "", 90_000})[0]; math.Round(actual) != 90_000 {
		t.Errorf("admitted %.0f per second, expected 90000", actual)
	}
}

func TestStormAboveTheCapacityIsDeferredAndDrainsAtTheCapacity(t *testing.T) {
	const capacity = 10_000
	shard := newShardModel(capacity, 10*time.Minute)
	checkRates(t, shard.run(10*time.Second, flow{"storm", "", 10 * capacity}, flow{"slow", "", capacity / 10}), 10*capacity, capacity/10)
	require.Zero(t, shard.deferredByName["slow"])
	require.Less(t, shard.maxQueued, capacity*11/10)
	expected := time.Duration(shard.deferredCount/capacity) * time.Second
	require.InEpsilon(t, expected, shard.controller.GetDrainTime(), 0.05)
	shard.run(5 * time.Second)
	shard.maxQueued = 0
	shard.run(expected - 3*time.Second)
	require.Zero(t, shard.deferredCount)
	require.Less(t, shard.maxQueued, capacity*6/10, "the backlog leaves half of the window")
}

func TestBacklogStopsGrowingAtMaxDeferral(t *testing.T) {
	const capacity, maxDeferral = 10_000, 20 * time.Second
	shard, flows := newShardModel(capacity, maxDeferral), []flow{{"storm", "", 5 * capacity}, {"rare", "", 10}}
	shard.run(10*time.Second, flows...)
	require.InDelta(t, 10, shard.run(10*time.Second, flows...)[1], 0.01)
	require.InEpsilon(t, capacity*maxDeferral.Seconds(), shard.deferredCount, 0.05)
	require.Equal(t, "max_deferral", shard.controller.GetRefusalCause())
}

func TestStallRefusesNothing(t *testing.T) {
	shard, normal := newShardModel(20_000, 10*time.Minute), flow{"storm", "", 10_000}
	shard.run(3*time.Second, normal)
	shard.capacityPerSecond = 0
	require.InDelta(t, 10_000, shard.run(time.Minute, normal)[0], 0.1)
	shard.capacityPerSecond = 20_000
	shard.run(65*time.Second, normal)
	require.Zero(t, shard.deferredCount)
}

func TestPinPressureIsChargedToTheNameThatPinsThere(t *testing.T) {
	controller := newRefusingController()
	controller.Admit(0, "storm", "", 0)
	controller.Admit(0, "slow", "", 0)
	controller.ChargePressure(0, "storm", 0.6)
	if controller.isAdmitted(0, "storm", 0) || !controller.isAdmitted(0, "slow", 0) {
		t.Error("expected a refusal for the charged name only")
	}
	if !controller.isAdmitted(pressureChargeDuration, "storm", 0) {
		t.Error("the charge did not expire")
	}
	if !controller.isAdmitted(0, "rare", 0.6) || controller.isAdmitted(0, "new", maxAdmittedPressure) {
		t.Error("expected a new name to be admitted from a host under pressure, but not from a nearly full one")
	}
}

func TestEachMeasureDecidesOnTheHeaviestNameFirst(t *testing.T) {
	for backlog, expected := range map[Backlog][2]Decision{
		{CreditedTraces: minWindowTraces, DeferredTraces: 1}: {DecisionDefer, DecisionCollect}, {CreditedTraces: 2 * minWindowTraces}: {DecisionDefer, DecisionDefer},
		{Bytes: minWindowBytes, DeferredTraces: 1}: {DecisionDefer, DecisionCollect}, {MemoryLoad: 2}: {DecisionDefer, DecisionDefer},
		{CreditedTraces: minWindowTraces}: {DecisionCollect, DecisionCollect}, {CreditedTraces: burstLoad * minWindowTraces}: {DecisionDefer, DecisionCollect},
		{MemoryLoad: 1}:        {DecisionDefer, DecisionCollect},
		{HostLag: time.Second}: {DecisionRefuse, DecisionCollect}, {UnstartedTriggers: 2 * maxUnstartedTriggers}: {DecisionRefuse, DecisionRefuse},
	} {
		controller := newRefusingController()
		for range 100 {
			controller.Admit(0, "storm", "", 0)
		}
		backlog.MaxDeferral = time.Minute
		controller.SetBacklog(0, backlog)
		require.Equal(t, expected, [2]Decision{controller.Admit(0, "storm", "", 0), controller.Admit(0, "rare", "", 0)}, "backlog=%+v", backlog)
	}
}

func TestManyLightNamesCannotFillAStalledShard(t *testing.T) {
	shard := newShardModel(0, 0)
	shard.run(time.Minute, flow{"a", "", 5000}, flow{"b", "", 1000}, flow{"c", "", 100}, flow{"d", "", 10})
	require.Less(t, shard.maxQueued, 2*minWindowTraces)
}

func TestDistinctNamesUseBoundedMemory(t *testing.T) {
	controller := NewController(0, Throughput{}, Backlog{DeferredTraces: 1})
	for i := range 10 * maxChildren {
		controller.Admit(0, fmt.Sprint(i), "", 0)
	}
	if actual := len(controller.shares.children); actual > maxChildren+1 {
		t.Errorf("table has %d names, expected at most %d", actual, maxChildren+1)
	}
	if controller.SetBacklog(time.Minute, Backlog{}); len(controller.shares.children) != 0 {
		t.Errorf("table has %d names after a minute, expected 0", len(controller.shares.children))
	}
}

func TestNewLeaderHasTheWindowOfItsPredecessor(t *testing.T) {
	const perSecond = 50_000
	now := time.Now()
	throughput := NewThroughput(now)
	for range 30 {
		now = now.Add(100 * time.Millisecond)
		throughput.AddTriggers(now, perSecond/10)
	}
	electedAt := throughput.GetTime(now) + time.Second
	controller := NewController(electedAt, throughput, Backlog{})
	for range perSecond {
		require.Equal(t, DecisionCollect, controller.Admit(electedAt, "storm", "", 0))
	}
}

func TestWindowGrowsWithTheLagOfTheHostsUpToALimit(t *testing.T) {
	for lag, expected := range map[time.Duration]int{0: minWindowTraces, 250 * time.Millisecond: 10_240, time.Minute: maxLagGrowth * minWindowTraces} {
		controller := NewController(0, Throughput{}, Backlog{HostLag: lag, CreditedTraces: expected})
		require.InDelta(t, 1, controller.getCreditLoad(), 0.001, "host_lag=%s", lag)
	}
}
