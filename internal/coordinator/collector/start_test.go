package collector

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
)

func TestFleetRecordIsTheFirstCommandOfATerm(t *testing.T) {
	logger, clock, current := slog.New(slog.DiscardHandler), new(pacing.Clock), settings.NewDefault()
	options := Options{
		ShardCount: 1, Term: 2, State: shard.NewState(nil), Hub: hub.New(nil, nil, clock, logger), Clock: clock, ShardEpoch: time.Now(),
		GetSettings: func() *settings.Settings { return current }, LeaderCount: new(atomic.Int64), Metrics: NewMetrics(prometheus.NewRegistry()), Logger: logger,
	}
	defer options.Hub.Close()
	var goroutines sync.WaitGroup
	var started *Collector
	earlyCommand := new(shard.Command)
	Start(options, func(published *Collector) {
		started = published
		started.proposer.queueCommand(earlyCommand, nil)
		started.cancel() // The goroutines end at once, so the commands stay queued.
	}, &goroutines)
	goroutines.Wait()
	require.Len(t, started.proposer.queued, 2)
	require.NotEmpty(t, started.proposer.queued[0].FleetRecord)
	require.Same(t, earlyCommand, started.proposer.queued[1])
}
