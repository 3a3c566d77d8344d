package collector

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/settings"
)

func TestMeasurementsOfTheEventLoopCauseRefusals(t *testing.T) {
	batch := &triggerBatch{waiters: make([]waiter, 100_000)}
	for _, test := range []struct {
		expectedCause string
		addBacklog    func(*eventLoop)
	}{
		{"", func(l *eventLoop) { batch.fedAt, l.unaccepted = l.now, []*triggerBatch{batch} }},
		{"traces", func(l *eventLoop) { batch.fedAt, l.unaccepted = l.now-time.Second, []*triggerBatch{batch} }},
		{"", func(l *eventLoop) { // The batch waits only for storage.
			batch.fedAt, l.unaccepted = l.now-time.Second, []*triggerBatch{batch}
			l.options.Hub.Close()
			l.tracker.SendDueSections(l.now, true)
		}},
		{"traces", func(l *eventLoop) { l.intake.submittedCount = len(batch.waiters) }},
		{"inbox_delay", func(l *eventLoop) { l.handledUntil -= 2 * time.Second }},
		{"memory", func(l *eventLoop) { l.options.GetMemoryLoad = func() float64 { return 2 } }},
		{"host_lag", func(l *eventLoop) {
			l.tracker.OpenSession(l.now, l.tracker.SetHost(l.now, feed.Registration{Name: "a"}), 1, 1, 1)
			ack := new(model.GatewayAck)
			for index := range ack.Lags {
				ack.Lags[index] = 1
			}
			l.tracker.HandleGatewayAck(l.now, 1, ack)
		}},
	} {
		options := &Options{
			State: shard.NewState(nil), Hub: hub.New(nil, nil, nil, slog.New(slog.DiscardHandler)), Throughput: admission.NewThroughput(time.Now()),
			GetSettings: settings.NewDefault, GetMemoryLoad: func() float64 { return 0 }, LeaderCount: new(atomic.Int64),
			Metrics: NewMetrics(prometheus.NewRegistry()), clock: &shardClock{epoch: time.Now()},
		}
		defer options.Hub.Close()
		options.LeaderCount.Add(1)
		l := newEventLoop(t.Context(), options, &Collector{inbox: new(inbox), intake: newIntake(options, nil, 0)}, nil, new(sync.WaitGroup))
		l.handledUntil = l.now
		test.addBacklog(l)
		l.reportBacklog()
		for range 100 {
			l.intake.controller.Admit(0, "storm", "", 0)
		}
		require.Equal(t, test.expectedCause, l.intake.controller.GetRefusalCause())
	}
}
