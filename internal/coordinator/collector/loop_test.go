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
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/settings"
)

func TestUnhandledMessagesCountAsLoad(t *testing.T) {
	options := &Options{
		State: shard.NewState(nil), Hub: hub.New(nil, nil, nil, slog.New(slog.DiscardHandler)), Admission: admission.NewGuard(nil),
		GetSettings: settings.NewDefault, GetMemoryLoad: func() float64 { return 0 }, LeaderCount: new(atomic.Int64),
		Metrics: NewMetrics(prometheus.NewRegistry()), clock: &shardClock{epoch: time.Now()},
	}
	defer options.Hub.Close()
	options.LeaderCount.Add(1)
	collector := &Collector{inbox: new(inbox), intake: &intake{options: options, admission: options.Admission}}
	loop := newEventLoop(t.Context(), options, collector, new(sync.WaitGroup))
	loop.handledUntil = loop.now
	loop.reportBacklog()
	require.Zero(t, collector.GetLoad())
	loop.now += 2 * time.Second
	loop.reportBacklog()
	require.GreaterOrEqual(t, collector.GetLoad(), 1.0)
}
