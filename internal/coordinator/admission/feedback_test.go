package admission

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	modelTick     = 40 * time.Millisecond
	modelCapacity = 5000.0 // In traces per second.
)

// delayLine returns each value after a delay, which may change.
type delayLine []float64

func (line *delayLine) shiftValue(value float64, delay time.Duration) (sum float64) {
	for *line = append(*line, value); len(*line) > int(delay/modelTick); *line = (*line)[1:] {
		sum += (*line)[0]
	}
	return sum
}

// pipelineModel is a leader and a host that is in every trace, with the tick and the feedback delays of a busy cluster. Rates are
// multiples of modelCapacity.
type pipelineModel struct {
	leaderCapacity, hostCapacity float64
	// ingestShare is the share of the host's CPU that its input takes. Pins come first, so an excess of pins delays the input.
	ingestShare float64
	// commitLatency is the least time in the leader's backlog. feedDelay is that from the leader to the host, and from the host back.
	commitLatency, feedDelay time.Duration

	controller                *Controller
	now                       time.Duration
	log, feed, acks, segments delayLine
	uncommitted, queued       float64
	inputSeconds              float64 // The CPU time that the host's waiting input needs.
}

type pipelineResult struct {
	rates                  []float64 // Admitted in each second.
	meanRate               float64
	maxLag, maxBacklogTime float64 // In seconds.
}

func (m *pipelineModel) offerRate(rate float64, seconds int) (result pipelineResult) {
	if m.controller == nil {
		m.controller = NewController(0, Throughput{}, Backlog{MaxDeferral: time.Hour})
	}
	result.rates = make([]float64, seconds)
	for elapsed := time.Duration(0); elapsed < time.Duration(seconds)*time.Second; elapsed += modelTick {
		rampShare := min(m.now.Seconds()/3, 1)
		admittedCount, lag := m.runTick(int(math.Round(rampShare * rate * modelCapacity * modelTick.Seconds())))
		result.rates[elapsed/time.Second] += admittedCount / modelCapacity
		result.meanRate += admittedCount / modelCapacity / float64(seconds)
		result.maxLag, result.maxBacklogTime = max(result.maxLag, lag), max(result.maxBacklogTime, (m.uncommitted+m.queued)/modelCapacity)
	}
	return result
}

func (m *pipelineModel) runTick(offeredCount int) (admittedCount, lag float64) {
	m.now += modelTick
	for range offeredCount {
		if m.controller.isAdmitted(m.now, "storm", 0) {
			admittedCount++
		}
	}
	committedCount := m.log.shiftValue(admittedCount, m.commitLatency)
	fedCount := min(m.queued+committedCount, m.leaderCapacity*modelCapacity*modelTick.Seconds())
	m.uncommitted, m.queued = m.uncommitted+admittedCount-committedCount, m.queued+committedCount-fedCount
	pinSeconds := m.feed.shiftValue(fedCount, m.feedDelay) * (1 - m.ingestShare) / (m.hostCapacity * modelCapacity)
	m.inputSeconds = max(m.inputSeconds+pinSeconds-(1-m.ingestShare)*modelTick.Seconds(), 0)
	lag = m.inputSeconds / m.ingestShare
	reportedLag := time.Duration(min(m.acks.shiftValue(lag, m.feedDelay), 1) * float64(time.Second))
	m.controller.RecordStored(m.now, int(m.segments.shiftValue(fedCount, time.Second)), 0)
	m.controller.SetBacklog(m.now, Backlog{CreditedTraces: int(m.uncommitted + m.queued), HostLag: reportedLag, LeaderCount: 4, MaxDeferral: time.Hour})
	return admittedCount, lag
}

func TestOverloadWithFeedbackDelaySettlesAtTheCapacity(t *testing.T) {
	const commitLatency = 2 * modelTick
	for name, pipeline := range map[string]pipelineModel{
		"host":               {leaderCapacity: 100, hostCapacity: 1, ingestShare: 0.5, feedDelay: 160 * time.Millisecond},
		"distant host":       {leaderCapacity: 100, hostCapacity: 1, ingestShare: 0.5, feedDelay: 280 * time.Millisecond},
		"host, costly input": {leaderCapacity: 100, hostCapacity: 1, ingestShare: 0.75, feedDelay: 160 * time.Millisecond},
		"host, costly pins":  {leaderCapacity: 100, hostCapacity: 1, ingestShare: 0.35, feedDelay: 160 * time.Millisecond},
	} {
		for _, rate := range []float64{1.5, 3, 10} {
			t.Run(fmt.Sprintf("%s at %v", name, rate), func(t *testing.T) {
				m := pipeline
				m.commitLatency = commitLatency
				onset, settled := m.offerRate(rate, 15), m.offerRate(rate, 45)
				assert.Greater(t, onset.meanRate, 0.9)
				assert.Greater(t, settled.meanRate, 0.98)
				assert.Greater(t, slices.Min(settled.rates), 0.9)
				assert.Less(t, max(settled.maxLag, settled.maxBacklogTime), 0.55)
				m.offerRate(0.02, 5)
				assert.InDelta(t, 0.8, m.offerRate(0.8, 5).meanRate, 1e-9, "a storm below the capacity, 5 s later")
			})
		}
	}
}

func TestSlowCommitsCauseNoRefusalBelowTheCapacity(t *testing.T) {
	for _, latency := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
		m := pipelineModel{leaderCapacity: 2, hostCapacity: 100, ingestShare: 0.5, commitLatency: modelTick}
		m.offerRate(1, 10)
		m.commitLatency = latency
		assert.InDelta(t, 1, m.offerRate(1, 30).meanRate, 1e-9, "latency=%v", latency)
	}
}

func TestRecurringStallsBelowTheCapacityCauseNoRefusal(t *testing.T) {
	const stallTickCount, periodTickCount, offeredCount = 20, 60, 200 // 0.8 s in each 2.4 s, at modelCapacity.
	m := pipelineModel{leaderCapacity: 2, hostCapacity: 100, ingestShare: 0.5, commitLatency: 2 * modelTick}
	m.offerRate(1, 5)
	for index := range 20 * periodTickCount {
		if m.leaderCapacity = 2; index%periodTickCount < stallTickCount {
			m.leaderCapacity = 0
		}
		admittedCount, _ := m.runTick(offeredCount)
		require.EqualValues(t, offeredCount, admittedCount, "now=%v", m.now)
	}
}
