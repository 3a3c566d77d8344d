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

func TestMeasurementsOfTheEventLoopDeferOrRefuseTriggers(t *testing.T) {
	for _, test := range []struct {
		expected      admission.Decision
		expectedCause string
		addBacklog    func(*eventLoop)
	}{
		{admission.DecisionCollect, "", func(*eventLoop) {}},
		{admission.DecisionDefer, "", func(l *eventLoop) { l.intake.unstartedCredits = 100_000 }},
		{admission.DecisionDefer, "", func(l *eventLoop) { l.options.GetMemoryLoad = func() float64 { return 2 } }},
		{admission.DecisionRefuse, "uncommitted", func(l *eventLoop) { l.intake.unstartedCount = 1_000_000 }},
		{admission.DecisionRefuse, "max_deferral", func(l *eventLoop) { l.intake.unstartedCredits, l.settings.MaxDeferral = 100_000, 0 }},
		{admission.DecisionRefuse, "host_lag", func(l *eventLoop) {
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
		l := newEventLoop(t.Context(), options, &Collector{inbox: new(inbox), intake: newIntake(options, nil)}, nil, new(sync.WaitGroup))
		l.handledUntil = l.now
		test.addBacklog(l)
		l.reportBacklog()
		for range 100 {
			l.intake.controller.Admit(0, "storm", "", 0)
		}
		require.Equal(t, test.expected, l.intake.controller.Admit(0, "storm", "", 0))
		require.Equal(t, test.expectedCause, l.intake.controller.GetRefusalCause())
	}
}
