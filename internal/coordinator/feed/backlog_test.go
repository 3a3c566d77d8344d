package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// lagFixture has one gateway whose agents answer each batch after a delay.
type lagFixture struct {
	*trackerFixture
	merger *Merger
	agents []*laggingAgent
}

type laggingAgent struct {
	receiver *Receiver
	load     model.HostLoad
	delay    time.Duration
	isSilent bool
}

func newLagFixture(agentCount int, pinShare float32) *lagFixture {
	f := &lagFixture{trackerFixture: newTrackerFixture(), merger: NewMerger()}
	for id := range agentCount {
		f.agents = append(f.agents, &laggingAgent{receiver: f.merger.AddReceiver(uint64(100 + id)), load: model.HostLoad{PinShare: pinShare}})
	}
	f.measureMaxLag(time.Second)
	return f
}

// measureMaxLag returns the highest Tracker.GetHostLag during duration.
func (f *lagFixture) measureMaxLag(duration time.Duration) (maxLag time.Duration) {
	for end := f.now + duration; f.now < end; f.now += model.LagStep {
		f.merger.AddSection(model.FeedHeader{Term: f.options.Term, Time: f.now})
		f.merger.CloseBatch(f.now)
		for _, agent := range f.agents {
			for next := agent.receiver.acknowledged.next; !agent.isSilent && next != nil && f.now-next.sentAt >= agent.delay; next = next.next {
				f.merger.HandleAck(f.now, agent.receiver, &model.BatchAck{Number: next.number, HostLoad: agent.load})
			}
		}
		f.merger.Settle(f.now, func(ack *model.GatewayAck) { f.HandleGatewayAck(f.now, 0, ack) })
		maxLag = max(maxLag, f.GetHostLag())
	}
	return maxLag
}

func TestLagCountsByTheShareOfPins(t *testing.T) {
	const lag = 600 * time.Millisecond
	f := newLagFixture(100, 0.2)
	f.agents[0].delay, f.agents[1].load.InputLag = maxLatency+lag, lag
	require.Zero(t, f.measureMaxLag(3*time.Second), "two slow hosts in a hundred")
	f.agents[2].delay = maxLatency + lag/2
	require.Greater(t, f.measureMaxLag(latencyRiseDivisor*maxLatency), lag/2, "before the estimate of the latency has risen")
	require.Equal(t, lag/2, f.measureMaxLag(3*time.Second), "three slow hosts")
	f.agents[1].load.PinShare = 0.8
	require.Equal(t, lag, f.measureMaxLag(3*time.Second), "a slow host in most traces")
	f.agents[1].load.PinShare = 0
	f.measureMaxLag(time.Second)
	require.Equal(t, lag, f.measureMaxLag(time.Second), "a slow host that loses its input")
}

func TestSilentHostHasNoLagUntilItHasCaughtUpOrHadTimeTo(t *testing.T) {
	f := newLagFixture(2, 1)
	agent := f.agents[0]
	agent.isSilent = true
	require.Zero(t, f.measureMaxLag(15*time.Second))
	agent.isSilent, agent.load.InputLag = false, 15*time.Second
	require.Zero(t, f.measureMaxLag(MaxLag))
	require.Equal(t, time.Second, f.measureMaxLag(time.Second), "the host has not caught up")

	agent.isSilent = true
	f.measureMaxLag(silenceTimeout + ackTimeout)
	require.Zero(t, f.measureMaxLag(time.Second))
	agent.isSilent, agent.load.InputLag = false, 0
	require.Zero(t, f.measureMaxLag(time.Second))
	agent.load.InputLag = 500 * time.Millisecond
	require.Equal(t, agent.load.InputLag, f.measureMaxLag(time.Second), "the host lags again after it has caught up")
}

func TestBriefDelayOfAWholeGatewayIsNoLag(t *testing.T) {
	f := newLagFixture(190, 0.005)
	for _, agent := range f.agents {
		agent.delay = 350 * time.Millisecond
	}
	require.Zero(t, f.measureMaxLag(3*time.Second))
}

func TestDelayOfOneHostIsLagUntilItProvesToBeLatency(t *testing.T) {
	const delay = 350 * time.Millisecond
	f := newLagFixture(10, 0.6)
	f.agents[0].delay = delay
	require.InDelta(t, delay, f.measureMaxLag(time.Second), float64(model.LagStep))
	f.measureMaxLag(latencyRiseDivisor * delay)
	require.Zero(t, f.measureMaxLag(time.Second))
}
