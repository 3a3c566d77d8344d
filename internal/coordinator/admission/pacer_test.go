package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hostModel is a host in every trace that pins a fixed number per second, behind a leader with no backlog.
type hostModel struct {
	controller        *Controller
	capacityPerSecond int
	now, lag, maxLag  time.Duration
	queue             []time.Duration // The admission time of each trace.
}

// run offers the flows for duration and returns the admitted rate of each.
func (m *hostModel) run(duration time.Duration, flows ...flow) []float64 {
	const stepsPerSecond = 50
	rates := make([]float64, len(flows))
	m.maxLag = 0
	for range int(duration.Seconds() * stepsPerSecond) {
		m.now += time.Second / stepsPerSecond
		for i, flow := range flows {
			for range flow.perSecond / stepsPerSecond {
				if m.controller.isAdmitted(m.now, flow.name, 0) {
					rates[i] += 1 / duration.Seconds()
					m.queue = append(m.queue, m.now)
				}
			}
		}
		if count := min(len(m.queue), m.capacityPerSecond/stepsPerSecond); count > 0 {
			m.lag, m.queue = m.now-m.queue[count-1], m.queue[count:]
		} else {
			m.lag = 0
		}
		m.maxLag = max(m.maxLag, m.lag)
		m.controller.SetBacklog(m.now, Backlog{HostLag: min(m.lag, time.Second)})
	}
	return rates
}

func TestLaggingHostLimitsTheHeaviestNameToItsCapacity(t *testing.T) {
	const capacity = 2000
	for _, offered := range []int{capacity * 3 / 2, 3 * capacity, 10 * capacity} {
		host, rare := &hostModel{controller: newRefusingController(), capacityPerSecond: capacity}, flow{"rare", "", 50}
		for step := range 30 { // A ramp of 3 s.
			checkRates(t, host.run(100*time.Millisecond, rare, flow{"storm", "", offered * step / 30}), 50)
			require.Less(t, host.maxLag, 900*time.Millisecond, "offered=%d", offered)
		}
		checkRates(t, host.run(10*time.Second, rare, flow{"storm", "", offered}), 50, capacity-50)
		require.Less(t, host.maxLag, 2*targetQueueDelay, "offered=%d", offered)
		host.run(enforcementDuration+time.Second, rare)
		require.InDelta(t, capacity, host.run(time.Second, flow{"storm", "", capacity})[0], 0.5, "offered=%d", offered)
	}
}

// Processes that get little CPU lag and send their triggers in bursts. Refusing so few would not shorten the lag.
func TestPacerAdmitsTheBurstsOfALowRateWhileHostsLag(t *testing.T) {
	const burstInterval, burstCount = 800 * time.Millisecond, 8
	var p pacer
	for now := time.Duration(0); now < 20*time.Second; now += burstInterval {
		p.setDelay(now, 600*time.Millisecond, false)
		for range burstCount {
			if load := p.getLoad(); load >= 1 {
				t.Fatalf("the load at %v is %.2f, expected below 1", now, load)
			}
			p.addTrace()
		}
	}
}
