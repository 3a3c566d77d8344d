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
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/service"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/sdk"
)

const connectTimeout = time.Minute

// Agent locates the agent of a host.
type Agent struct {
	Host        int
	SocketPath  string
	GRPCAddress string
}

// Options configures a Generator. ApplyDefaults must precede Connect.
type Options struct {
	// Tick is the interval between a worker's wake-ups. It adds half its length to the mean of measured latencies.
	Tick time.Duration
	// WorkerCount is the number of writing goroutines.
	WorkerCount int
	// ClusterID selects the key of the breadcrumbs that plug-in hosts receive.
	ClusterID string
	// ServiceCommand is the command line of a process that calls service.ServeParent. Faults of services require it.
	ServiceCommand []string
	// Shares holds the part of each stream that visits the hosts of the generator.
	Shares []*workload.Share
	// OnAnswer, if set, gets each answer with a delay that the ledger has not rounded. Calls are concurrent.
	OnAnswer func(key ledger.Key, answer ledger.Answer, delay time.Duration)
}

// Generator runs once.
type Generator struct {
	workload       *workload.Workload
	options        Options
	answers        *ledger.Ledger
	log            *hostlog.Log
	logger         *slog.Logger
	hosts          []*host // By host index; nil on other machines.
	local          []*host
	hostKeys       []sdk.HostKey
	workers        []*worker
	isLocal        []bool // By host index.
	owners         []int  // By host index: the index of its worker.
	lookaheadTicks int

	clock              atomic.Pointer[clock.Clock]
	startTime, endTime time.Duration
	hasEnded           atomic.Bool
	barrier            *tickBarrier
	stopping           sync.WaitGroup

	submittedCount, acceptedCount, refusedCount atomic.Int64
	childCPUTime                                atomic.Int64
	droppedCount                                atomic.Int64

	resultMutex sync.Mutex // Guards the remaining fields.
	childSpans  report.Lateness
	failures    []error
}

// Connect returns a generator once it is connected to all agents. It records the answers to triggers in answers, and
// the delivery of spans in log.
func Connect(ctx context.Context, w *workload.Workload, agents []Agent, answers *ledger.Ledger, log *hostlog.Log, options Options, logger *slog.Logger) (*Generator, error) {
	g := &Generator{
		workload: w, options: options, answers: answers, log: log, logger: logger, hosts: make([]*host, len(w.HostNames)),
		startTime: scenario.ToDuration(-w.Scenario.WarmupS), endTime: w.Scenario.GetEndTime(),
	}
	for _, name := range w.HostNames {
		g.hostKeys = append(g.hostKeys, sdk.HashHostName(name))
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for _, agent := range agents {
		name := w.HostNames[agent.Host]
		if err := g.connectHost(ctx, agent); err != nil {
			g.Close()
			return nil, fmt.Errorf("connect to the agent of %s: %w", name, err)
		}
	}
	g.createWorkers()
	return g, nil
}

// Run writes traffic from the start of the warmup to the end of the drain, or until ctx ends. A trigger that has no
// answer by then stays unanswered in the ledger. It is an error if a service process failed.
func (g *Generator) Run(ctx context.Context, runClock *clock.Clock) (report.Traffic, error) {
	g.clock.Store(runClock)
	var running sync.WaitGroup
	for _, w := range g.workers {
		running.Go(func() { w.runTicks(ctx) })
	}
	running.Wait()
	g.hasEnded.Store(true)
	g.stopping.Wait()
	var traffic report.Traffic
	for _, w := range g.workers {
		traffic.Merge(&w.traffic)
	}
	for _, h := range g.local {
		h.finishRun()
	}
	g.resultMutex.Lock()
	defer g.resultMutex.Unlock()
	traffic.Spans.Merge(&g.childSpans)
	traffic.DroppedRecordCount = g.droppedCount.Load()
	return traffic, errors.Join(g.failures...)
}

func (g *Generator) addFailure(err error) {
	g.resultMutex.Lock()
	defer g.resultMutex.Unlock()
	g.failures = append(g.failures, err)
}

func (g *Generator) createWorkers() {
	var hostIndexes []int
	for _, h := range g.local {
		hostIndexes = append(hostIndexes, h.index)
	}
	g.isLocal, g.owners, g.lookaheadTicks = make([]bool, len(g.hosts)), make([]int, len(g.hosts)), int(maxWorkerLead/g.options.Tick)+1
	groups := partitionHosts(g.workload, hostIndexes, g.options.WorkerCount)
	for index, group := range groups {
		g.workers = append(g.workers, g.newWorker(index, len(groups), group))
	}
	for tick := range g.lookaheadTicks {
		for _, w := range g.workers {
			w.buildRequests(tick)
		}
	}
	g.barrier = newTickBarrier(len(g.workers), func() { g.log.AddTick(g.getTime()) })
}

// getTick returns the first tick that is not before eventTime.
func (g *Generator) getTick(eventTime time.Duration) int {
	return int((eventTime - g.startTime + g.options.Tick - 1) / g.options.Tick)
}

func (g *Generator) getTickTime(tick int) time.Duration {
	return g.startTime + time.Duration(tick)*g.options.Tick
}

func (g *Generator) getTime() time.Duration { return g.clock.Load().GetTime() }

// WaitForRetirement returns true once the service of a retired host on this machine has ended, or false if ctx ends.
func (g *Generator) WaitForRetirement(ctx context.Context, host int) bool {
	select {
	case <-g.hosts[host].stopped:
		return true
	case <-ctx.Done():
		return false
	}
}

// GetCPUTime returns the CPU time of this process and of the services' own processes. It may be called during Run.
func (g *Generator) GetCPUTime() time.Duration {
	return service.GetOwnCPUTime() + time.Duration(g.childCPUTime.Load())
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
	return Progress{g.submittedCount.Load(), g.acceptedCount.Load(), g.refusedCount.Load(), max(0, now-g.getTickTime(nextTick))}
}

// Close disconnects from the agents. It must not be called during Run.
func (g *Generator) Close() {
	for _, h := range g.local {
		g.stopping.Go(func() { g.stopService(h, 0) })
	}
	g.stopping.Wait()
}
