package generator

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"go.opentelemetry.io/otel/sdk/resource"

	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/sdk"
)

// host is the simulated service process of one host. In every ingest mode it submits triggers through the Go library.
type host struct {
	workload.Host
	index    int
	provider *sdk.Provider
	ingest   ingestPath
	exporter *exporter // Nil with the Go library.

	background          workload.Background
	backgroundBytesPerS float64
	creditBytes         float64
	nextBackgroundTime  time.Duration
	// idleTime is the time of the last event or trigger that is scheduled so far.
	idleTime time.Duration

	stopOnce sync.Once
	stopped  chan struct{}
}

func (g *Generator) connectHost(ctx context.Context, agent Agent, logger *slog.Logger) (err error) {
	h := &host{
		Host: g.workload.Hosts[agent.Host], index: agent.Host, stopped: make(chan struct{}),
		provider: sdk.NewProvider(sdk.WithSocketPath(agent.SocketPath), sdk.WithResource(resource.Empty()),
			sdk.WithServiceName(g.workload.GetServiceName(agent.Host)), sdk.WithConcurrency(1),
			sdk.WithErrorHandler(func(err error) { logger.Debug("library error", "error", err) })),
		background:          g.workload.NewBackground(agent.Host),
		backgroundBytesPerS: g.workload.GetBackgroundRate(agent.Host),
		nextBackgroundTime:  g.getFirstTimerTime(agent.Host, backgroundInterval),
	}
	g.hosts[agent.Host], g.local = h, append(g.local, h)
	switch h.Ingest {
	case scenario.IngestLibrary:
		h.ingest = &libraryIngest{provider: h.provider, generator: g, host: agent.Host, latestTick: g.startTime - g.options.Tick}
	case scenario.IngestOTLP:
		h.exporter, err = g.newExporter(agent, scenario.ToDuration(g.workload.Scenario.ExportDelayMS/1000), nil, logger)
		h.ingest = stockIngest{h.exporter}
	case scenario.IngestPlugin:
		records := counted.NewEncoder(breadcrumb.NewKey(g.options.ClusterID))
		h.exporter, err = g.newExporter(agent, pluginExportInterval, records, logger)
		h.ingest = pluginIngest{h.exporter}
	}
	if err != nil {
		return err
	}
	return h.provider.WaitUntilConnected(ctx)
}

// getFirstTimerTime starts each host's periodic work at its own fraction of period, as on unsynchronized real hosts.
func (g *Generator) getFirstTimerTime(host int, period time.Duration) time.Duration {
	return g.startTime + period*time.Duration(host+1)/time.Duration(len(g.hosts))
}

// getStopTime returns the time after which the service has no work. It is final from RemovalTime on.
func (h *host) getStopTime() time.Duration { return min(h.CrashTime, max(h.RemovalTime, h.idleTime)) }

// stopService delivers the remaining records and triggers for at most timeout, and disconnects.
func (h *host) stopService(timeout time.Duration) {
	h.stopOnce.Do(func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		if h.exporter != nil {
			h.exporter.shutDown(ctx)
		}
		_ = h.provider.Shutdown(ctx) // The checker finds the records and triggers that the agent did not take.
		close(h.stopped)
	})
}
