// Package generator writes the traffic of a workload to the agents of one machine, in open loop and only through the
// public ingest paths.
//
// Each worker goroutine owns some hosts, derives their events from the seed as another machine would, and writes them
// once per tick. An event is never written before its scheduled time. The events of one visit keep their order, and a
// trigger follows every event on this machine that was scheduled before it. Other events of different workers are
// reordered by at most maxWorkerLead plus one tick.
package generator

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/sdk/resource"

	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/sdk"
)

const (
	connectTimeout  = time.Minute
	shutdownTimeout = 200 * time.Millisecond
)

// Agent locates the agent of a host.
type Agent struct {
	Host        int
	SocketPath  string
	GRPCAddress string
}

// Options configures a Generator.
type Options struct {
	// Tick is the interval between a worker's wake-ups. It adds half its length to the mean of measured latencies.
	Tick time.Duration
	// WorkerCount is the number of writing goroutines. If it is 0, it follows the scenario's load.
	WorkerCount int
}

// Generator runs once.
type Generator struct {
	workload *workload.Workload
	options  Options
	answers  *ledger.Ledger
	hosts    []*host // By host index; nil on other machines.
	local    []*host
	hostKeys []sdk.HostKey
	workers  []*worker

	clock              *clock.Clock
	startTime, endTime time.Duration
	hasEnded           atomic.Bool
	barrier            *tickBarrier
	submittedCount     atomic.Int64
}

// host is the simulated service process of one host.
type host struct {
	index          int
	provider       *sdk.Provider
	ingest         ingestPath
	answerCallback sdk.TriggerCallback

	background          workload.Background
	backgroundBytesPerS float64
	creditBytes         float64
	nextBackgroundTime  time.Duration

	acceptedCount, refusedCount atomic.Int64
}

// Connect returns a generator once it is connected to all agents. It records the answers to triggers in answers.
func Connect(ctx context.Context, w *workload.Workload, agents []Agent, answers *ledger.Ledger, options Options, logger *slog.Logger) (*Generator, error) {
	g := &Generator{
		workload: w, options: options, answers: answers, hosts: make([]*host, len(w.HostNames)),
		startTime: scenario.ToDuration(-w.Scenario.WarmupS), endTime: w.Scenario.GetEndTime(),
	}
	for _, name := range w.HostNames {
		g.hostKeys = append(g.hostKeys, sdk.HashHostName(name))
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for _, agent := range agents {
		name := w.HostNames[agent.Host]
		if err := g.connectHost(ctx, agent, logger.With("host", name)); err != nil {
			g.Close()
			return nil, fmt.Errorf("connect to the agent of %s: %w", name, err)
		}
	}
	g.createWorkers()
	return g, nil
}

func (g *Generator) connectHost(ctx context.Context, agent Agent, logger *slog.Logger) error {
	service := g.workload.GetServiceName(agent.Host)
	// Real hosts have unsynchronized timers, so each host's periodic work starts at its own fraction of the period.
	getFirstTime := func(period time.Duration) time.Duration {
		return g.startTime + period*time.Duration(agent.Host+1)/time.Duration(len(g.hosts))
	}
	h := &host{
		index: agent.Host,
		provider: sdk.NewProvider(sdk.WithSocketPath(agent.SocketPath), sdk.WithResource(resource.Empty()),
			sdk.WithServiceName(service), sdk.WithConcurrency(1),
			sdk.WithErrorHandler(func(err error) { logger.Debug("library error", "error", err) })),
		background:          g.workload.NewBackground(agent.Host),
		backgroundBytesPerS: g.workload.GetBackgroundRate(agent.Host),
		nextBackgroundTime:  getFirstTime(backgroundInterval),
	}
	h.answerCallback = func(_ sdk.TraceID, token uint64, err error) { g.recordAnswer(h, ledger.Key(token), err) }
	h.ingest = libraryIngest{h.provider}
	g.hosts[agent.Host], g.local = h, append(g.local, h)
	if g.workload.Scenario.Ingest == scenario.IngestOTLP {
		exporter, err := newOTLPIngest(agent.GRPCAddress, service, getFirstTime(exportInterval), logger)
		if err != nil {
			return err
		}
		h.ingest = exporter
	}
	return h.provider.WaitUntilConnected(ctx)
}

// Run writes traffic from the start of the warmup to the end of the drain, or until ctx ends. A trigger that has no
// answer by then stays unanswered in the ledger.
func (g *Generator) Run(ctx context.Context, runClock *clock.Clock) report.Traffic {
	g.clock = runClock
	var running sync.WaitGroup
	for _, w := range g.workers {
		running.Go(func() { w.runTicks(ctx) })
	}
	running.Wait()
	g.hasEnded.Store(true)
	var traffic report.Traffic
	for _, w := range g.workers {
		traffic.Merge(&w.traffic)
	}
	for _, h := range g.local {
		traffic.DroppedRecordCount += h.ingest.getDroppedCount()
	}
	return traffic
}

func (g *Generator) createWorkers() {
	var hostIndexes []int
	for _, h := range g.local {
		hostIndexes = append(hostIndexes, h.index)
	}
	for index, group := range partitionHosts(g.workload, hostIndexes, g.options.WorkerCount) {
		g.workers = append(g.workers, g.newWorker(index, group))
	}
	g.barrier = newTickBarrier(len(g.workers))
}

// getTick returns the first tick that is not before eventTime.
func (g *Generator) getTick(eventTime time.Duration) int {
	return int((eventTime - g.startTime + g.options.Tick - 1) / g.options.Tick)
}

// Progress counts the triggers so far.
type Progress struct {
	Submitted, Accepted, Refused int64
	// Lag is how far the slowest worker is behind the schedule.
	Lag time.Duration
}

// GetProgress may be called during Run. now is the scenario time.
func (g *Generator) GetProgress(now time.Duration) Progress {
	nextTick := g.barrier.getCommonCount()
	progress := Progress{Submitted: g.submittedCount.Load(), Lag: max(0, now-g.startTime-time.Duration(nextTick)*g.options.Tick)}
	for _, h := range g.local {
		progress.Accepted += h.acceptedCount.Load()
		progress.Refused += h.refusedCount.Load()
	}
	return progress
}

// Close disconnects from the agents. It must not be called during Run.
func (g *Generator) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	var closing sync.WaitGroup
	for _, h := range g.local {
		closing.Go(func() {
			h.ingest.close()
			_ = h.provider.Shutdown(ctx) // Records that a dead agent never took are of no interest after the run.
		})
	}
	closing.Wait()
}
