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

// shardModel is a queue that clears a fixed number of traces per second, which the controller is not told.
type shardModel struct {
	controller        *Controller
	capacityPerSecond int
	now               time.Duration
	queued            int
	maxQueued         int
	evictionRate      float64
}

// run offers the flows for duration and returns the admitted rate of each.
func (m *shardModel) run(duration time.Duration, flows ...flow) []float64 {
	const stepsPerSecond = 1000
	rates := make([]float64, len(flows))
	for step := range int(duration.Seconds() * stepsPerSecond) {
		m.now += time.Second / stepsPerSecond
		for i, flow := range flows {
			for range (step+1)*flow.perSecond/stepsPerSecond - step*flow.perSecond/stepsPerSecond {
				if m.controller.Admit(m.now, flow.name, flow.service, 0) {
					rates[i] += 1 / duration.Seconds()
					m.queued++
				}
			}
		}
		m.maxQueued = max(m.maxQueued, m.queued)
		if step%10 == 0 {
			m.controller.RecordStored(m.now, min(m.queued, m.capacityPerSecond/100), 0)
			m.queued = max(m.queued-m.capacityPerSecond/100, 0)
			m.controller.SetBacklog(m.now, Backlog{Traces: m.queued, EvictionRate: m.evictionRate})
		}
	}
	return rates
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
		shard := &shardModel{controller: NewController(0, Throughput{}, 0), capacityPerSecond: capacity}
		flows := []flow{{"storm", "", 10 * capacity}, {"error", "", 2 * capacity}, {"slow", "", capacity / 10}, {"rare", "", 1}}
		shard.run(5*time.Second, flows...)
		checkRates(t, shard.run(5*time.Second, flows...), 0.45*float64(capacity), 0.45*float64(capacity), 0.1*float64(capacity), 1)
		if limit := 2 * (initialBacklogTraces + float64(capacity)*targetDelay.Seconds()); float64(shard.maxQueued) > limit {
			t.Errorf("capacity %d: backlog reached %d traces, expected at most %.0f", capacity, shard.maxQueued, limit)
		}
		shard.run(time.Second)
		checkRates(t, shard.run(time.Second, flow{"storm", "", capacity / 2}), float64(capacity)/2)
	}
}

func TestStormOfOneServicePreservesAnotherWithTheSameName(t *testing.T) {
	shard := &shardModel{controller: NewController(0, Throughput{}, 0), capacityPerSecond: 5000}
	flows := []flow{{"error", "ledger", 50_000}, {"error", "gateway", 100}}
	shard.run(3*time.Second, flows...)
	checkRates(t, shard.run(3*time.Second, flows...), 4900, 100)
}

func TestSuddenStormBelowCapacityIsAdmittedInFull(t *testing.T) {
	shard := &shardModel{controller: NewController(0, Throughput{}, 0), capacityPerSecond: 100_000}
	if actual := shard.run(time.Second, flow{"storm", "", 90_000})[0]; math.Round(actual) != 90_000 {
		t.Errorf("admitted %.0f per second, expected 90000", actual)
	}
}

func TestPinPressureIsChargedToTheNameThatPinsThere(t *testing.T) {
	controller := NewController(0, Throughput{}, 0)
	controller.Admit(0, "storm", "", 0)
	controller.Admit(0, "slow", "", 0)
	controller.ChargePressure(0, "storm", 0.5)
	if controller.Admit(0, "storm", "", 0) || !controller.Admit(0, "slow", "", 0) {
		t.Error("expected a refusal for the charged name only")
	}
	if !controller.Admit(pressureChargeDuration, "storm", "", 0) {
		t.Error("the charge did not expire")
	}
	if !controller.Admit(0, "rare", "", 0.5) || controller.Admit(0, "new", "", 2*pressureThreshold) {
		t.Error("expected a new name to be admitted from a host under pressure, but not from a nearly full one")
	}
}

func TestDelayRefusesOnlyHeavyNamesAndMemoryRefusesAll(t *testing.T) {
	for backlog, admitsRareName := range map[Backlog]bool{
		{Traces: 100 * initialBacklogTraces}: true, {InboxDelay: time.Minute}: true, {HostLag: time.Second}: true,
		{Bytes: 2 * initialBacklogBytes}: false, {MemoryLoad: 2}: false,
	} {
		controller := NewController(0, Throughput{}, 0)
		for range 100 {
			controller.Admit(0, "storm", "", 0)
		}
		controller.SetBacklog(0, backlog)
		require.False(t, controller.Admit(0, "storm", "", 0), "backlog=%+v", backlog)
		require.Equal(t, admitsRareName, controller.Admit(0, "rare", "", 0), "backlog=%+v", backlog)
	}
}

func TestManyLightNamesCannotFillAStalledShard(t *testing.T) {
	shard := &shardModel{controller: NewController(0, Throughput{}, 0)}
	shard.run(time.Minute, flow{"a", "", 5000}, flow{"b", "", 1000}, flow{"c", "", 100}, flow{"d", "", 10})
	require.Less(t, shard.maxQueued, 2*initialBacklogTraces)
}

func TestDistinctNamesUseBoundedMemory(t *testing.T) {
	controller := NewController(0, Throughput{}, 0)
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

func TestBurstAfterStallIsAdmittedButLastingOverloadKeepsBacklogShort(t *testing.T) {
	const capacity = 20_000
	shard, normal := &shardModel{controller: NewController(0, Throughput{}, 0), capacityPerSecond: capacity}, flow{"storm", "", capacity / 2}
	shard.run(3*time.Second, normal)
	shard.capacityPerSecond = 0
	checkRates(t, shard.run(time.Second, normal), capacity/2)

	shard.capacityPerSecond = capacity
	shard.run(5*time.Second, flow{"storm", "", 10 * capacity})
	if limit := capacity / 2; shard.queued > limit {
		t.Errorf("backlog is %d traces, expected at most %d", shard.queued, limit)
	}
}

func TestTracesThatSettleAfterAStormCauseNoRefusal(t *testing.T) {
	const storedPerStep, step = 100, 10 * time.Millisecond
	controller := NewController(0, Throughput{}, 0)
	for now := step; now < 10*time.Second; now += step {
		controller.RecordStored(now, storedPerStep, 0)
		controller.SetBacklog(now, Backlog{Traces: 10 * storedPerStep})
		if !controller.Admit(now, "slow", "", 0) {
			t.Fatalf("refused at %v with a backlog of %v", now, 10*step)
		}
	}
}

func TestInheritedTracesDisplaceNoTriggerUntilTheyAreOverdue(t *testing.T) {
	const pendingCount = 10 * initialBacklogTraces
	controller := NewController(2*time.Minute, Throughput{}, pendingCount)
	for index, age := range []time.Duration{10 * time.Millisecond, inheritanceDuration} {
		controller.RecordStored(2*time.Minute+age, 1000, 4<<20)
		controller.SetBacklog(2*time.Minute+age, Backlog{Traces: []int{2 * pendingCount, pendingCount}[index]})
		if expected, actual := age < inheritanceDuration, controller.GetLoad() < 1; actual != expected {
			t.Errorf("%v after the election: expected admission %t, actual %t", age, expected, actual)
		}
	}
}

func TestBurstAllowanceFollowsCapacityAndHistory(t *testing.T) {
	const capacity = 20_000
	for history, expected := range map[time.Duration]time.Duration{time.Minute: burstDelay, time.Second: time.Second / 4} {
		shard := &shardModel{controller: NewController(0, Throughput{}, 0), capacityPerSecond: capacity, evictionRate: 1 / history.Seconds()}
		shard.run(5*time.Second, flow{"storm", "", capacity})
		shard.run(200*time.Millisecond, flow{"storm", "", 20 * capacity})
		require.InDelta(t, (targetQueueDelay + expected).Seconds(), float64(shard.maxQueued)/capacity, 0.1, "history=%v", history)
	}
}

func TestNewLeaderAdmitsTheTriggersThatQueuedUpDuringTheElection(t *testing.T) {
	const perSecond = 50_000
	now := time.Now()
	throughput := NewThroughput(now)
	for range 30 {
		now = now.Add(100 * time.Millisecond)
		throughput.AddTriggers(now, perSecond/10)
	}
	electedAt := throughput.GetTime(now) + time.Second
	controller := NewController(electedAt, throughput, 0)
	for range perSecond {
		require.True(t, controller.Admit(electedAt, "storm", "", 0))
	}
}
