package generator

import (
	"context"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/service"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const pluginExportInterval = 200 * time.Millisecond

// host is the state of one host's service, across the lives of its process.
type host struct {
	workload.Host
	index int
	agent Agent

	// process is nil during an outage. child is the same process if the service has faults, and otherwise nil.
	process  service.Process
	child    *service.Child
	observer *observer // Of the latest process.
	// successor delivers the process that follows the current outage.
	successor chan successor
	// outageIndex and pauseIndex count the faults that have ended.
	outageIndex, pauseIndex int
	isPaused                bool

	background          workload.Background
	backgroundBytesPerS float64
	creditBytes         float64
	nextBackgroundTime  time.Duration
	// idleTime is the time of the last event or trigger that is scheduled so far.
	idleTime time.Duration

	stopOnce sync.Once
	stopped  chan struct{}
}

func (g *Generator) connectHost(ctx context.Context, agent Agent) error {
	h := &host{
		Host: g.workload.Hosts[agent.Host], index: agent.Host, agent: agent, stopped: make(chan struct{}),
		background:          g.workload.NewBackground(agent.Host),
		backgroundBytesPerS: g.workload.GetBackgroundRate(agent.Host),
		nextBackgroundTime:  g.startTime + g.getTimerOffset(agent.Host, backgroundInterval),
	}
	h.observer = g.newObserver(h, g.startTime)
	if h.HasServiceFaults() {
		child, err := service.StartChild(g.options.ServiceCommand, g.describeService(h, g.startTime), h.observer)
		if err != nil {
			return err
		}
		h.connectChild(child)
	} else {
		local, err := service.NewLocal(g.describeService(h, g.startTime), h.observer, g.logger.With("host", g.workload.HostNames[h.index]))
		if err != nil {
			return err
		}
		h.process = local
	}
	g.hosts[agent.Host] = h
	g.local = append(g.local, h)
	return h.process.WaitUntilConnected(ctx)
}

func (g *Generator) describeService(h *host, firstTick time.Duration) service.Options {
	interval := pluginExportInterval
	if h.Ingest == scenario.IngestOTLP {
		interval = scenario.ToDuration(g.workload.Scenario.ExportDelayMS / 1000)
	}
	options := service.Options{
		Name: g.workload.GetServiceName(h.index), Ingest: h.Ingest, SocketPath: h.agent.SocketPath, GRPCAddress: h.agent.GRPCAddress,
		ClusterID: g.options.ClusterID, Tick: g.options.Tick, FirstTick: firstTick, ExportInterval: interval, FirstExport: firstTick,
	}
	// A plug-in exports as soon as it starts. At the start of a run, the services count as running already.
	if firstTick == g.startTime {
		options.FirstExport += g.getTimerOffset(h.index, interval)
	}
	return options
}

// getTimerOffset starts each host's periodic work at its own fraction of period, as on unsynchronized real hosts. The
// fraction is not proportional to the host index, which would make all hosts of a service act together.
func (g *Generator) getTimerOffset(host int, period time.Duration) time.Duration {
	const multiplier = 0x9e3779b9 // Fibonacci hashing.
	return time.Duration(float64(period) * float64(uint32(host+1)*multiplier) / (1 << 32))
}

// getStopTime returns the time after which the service has no work. It is final from RemovalTime on.
func (h *host) getStopTime() time.Duration {
	stopTime := max(h.RemovalTime, h.idleTime)
	if h.isPaused {
		stopTime = max(stopTime, h.Pauses[h.pauseIndex].End)
	}
	return min(h.CrashTime, stopTime)
}

// stopService delivers the remaining records and triggers for at most timeout, and ends the process.
func (g *Generator) stopService(h *host, timeout time.Duration) {
	h.stopOnce.Do(func() {
		defer close(h.stopped)
		process := h.process
		if h.successor != nil {
			if next := <-h.successor; next.child != nil {
				process, timeout = next.child, 0
			}
		}
		if process == nil {
			return
		}
		if err := process.Stop(timeout); err != nil {
			g.addFailure(err)
		}
	})
}
