// Package runner performs one machine's part of a run: it starts the processes, runs the generator, the faults and the
// monitors on one clock, and then checks every request.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/checker"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/exchange"
	"github.com/dalmora-pay/retrace/internal/sim/fault"
	"github.com/dalmora-pay/retrace/internal/sim/generator"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/service/namedqueue"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const (
	// startDelay lets the goroutines of a run start before its first event is due.
	startDelay = 100 * time.Millisecond
	// readsPerCoordinator bounds the concurrent reads of all machines' checkers together.
	readsPerCoordinator = 24
	// readsPerCore keeps a core busy while other reads wait for the network.
	readsPerCore = 3
)

type run struct {
	options     Options
	progress    progressWriter
	logger      *slog.Logger
	scenario    *scenario.Scenario
	workload    *workload.Workload
	hosts       []int // This machine's host indexes, in the order of cluster.Agents.
	answers     *ledger.Ledger
	hostLog     *hostlog.Log
	result      report.Result
	errorsMutex sync.Mutex // Guards result.Errors.

	dataDirectory string
	cluster       *localcluster.Cluster
	api           *coordinatorAPI
	clock         *clock.Clock
	exchange      *exchange.Exchange // Nil in a run on one machine.
}

// Run returns the result of this machine, or on machine 0 that of all machines. An invalid run or a violation is not an error.
func Run(ctx context.Context, options Options, progress io.Writer, logger *slog.Logger) (*report.Result, error) {
	r := &run{options: options, progress: newProgressWriter(progress), logger: logger}
	err := r.loadScenario()
	if err != nil {
		return nil, err
	}
	token, err := r.readToken()
	if err != nil {
		return nil, err
	}
	if options.Machine.Count > 1 {
		if err := r.openExchange(token); err != nil {
			return nil, err
		}
		defer r.exchange.Close()
	}
	for _, stream := range r.workload.Streams {
		r.options.Generator.Shares = append(r.options.Generator.Shares, r.workload.ComputeShare(stream, options.Machine))
	}
	if r.dataDirectory, err = createDataDirectory(options.DataDirectory); err != nil {
		return nil, err
	}
	if !options.KeepData {
		defer os.RemoveAll(r.dataDirectory)
	}
	if r.cluster, err = r.startCluster(ctx); err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	r.api = r.connectAPI(cmp.Or(token, r.cluster.AdminToken))
	defer r.api.close()
	if err := r.readTopology(ctx); err != nil {
		return nil, err
	}
	if err := r.runScenario(ctx); err != nil {
		return nil, err
	}
	if options.ResultPath != "" {
		if err := r.result.WriteFile(options.ResultPath); err != nil {
			return nil, err
		}
	}
	if r.exchange != nil {
		return r.gatherResults(ctx)
	}
	return &r.result, nil
}

// addError makes the run invalid.
func (r *run) addError(format string, arguments ...any) {
	r.errorsMutex.Lock()
	defer r.errorsMutex.Unlock()
	r.result.Errors = append(r.result.Errors, fmt.Sprintf(format, arguments...))
}

func (r *run) newHostLog() *hostlog.Log {
	return hostlog.New(scenario.ToDuration(-r.scenario.WarmupS), r.options.Generator.Tick)
}

func (r *run) loadScenario() (err error) {
	if r.scenario, err = scenario.Load(r.options.ScenarioPath, r.options.Overrides); err != nil {
		return err
	}
	if r.options.RandomFaults {
		r.scenario.Faults = fault.GenerateSchedule(r.scenario)
	}
	if r.options.SkipExternalFaults {
		r.scenario.Faults = slices.DeleteFunc(r.scenario.Faults, fault.NeedsLocalCoordinators)
	}
	if err := errors.Join(r.options.applyExternalDefaults(), r.options.validate(r.scenario)); err != nil {
		return err
	}
	machine := r.options.Machine
	r.workload = workload.New(r.scenario)
	r.hosts = machine.ListHosts(r.scenario.Fleet.Hosts)
	if r.options.Generator.ServiceCommand, err = r.options.buildServiceCommand(); err != nil {
		return err
	}
	r.options.Generator.ApplyDefaults(r.workload, r.hosts)
	r.answers, r.hostLog = ledger.New(r.workload.TriggeredCount), r.newHostLog()
	r.result = report.Result{Run: report.RunIdentity{Scenario: *r.scenario, MachineCount: machine.Count}, MachineIndexes: []int{machine.Index}}
	for _, text := range r.options.DeclaredFaults {
		declared, err := parseDeclaredFault(text, r.workload.HostNames, machine.Count)
		if err != nil {
			return fmt.Errorf("--declare-fault %q: %w", text, err)
		}
		r.result.Run.ExternalFaults = append(r.result.Run.ExternalFaults, declared)
	}
	return nil
}

// checkSeedIsUnused fails early if the coordinators hold an earlier run, whose spans would count as altered.
func (r *run) checkSeedIsUnused(ctx context.Context) error {
	for _, stream := range r.workload.GetPhaseStreams() {
		cursor := stream.NewCursor()
		for cursor.IsValid() && !cursor.IsTriggered() {
			cursor.Advance()
		}
		id := cursor.GetTraceID()
		traces, err := (&traceReader{api: r.api, attemptTimeout: readTimeout, retryTimeout: readRetryTimeout}).GetTraces(ctx, []client.TraceID{id})
		if err != nil {
			return fmt.Errorf("read from the coordinators: %w", err)
		}
		if traces[0] != nil {
			return fmt.Errorf("the coordinators already hold trace %v of seed %d: pass another with --set seed=N", id, r.scenario.Seed)
		}
	}
	return nil
}

// choosePluginTransport does what a plug-in does with an agent that has no queue for it.
func (r *run) choosePluginTransport() error {
	if r.scenario.Ingest[scenario.IngestQueuePlugin] == 0 {
		return nil
	}
	isSupported, err := namedqueue.IsSupported(r.cluster.Agents[0].SocketPath)
	if err != nil {
		return fmt.Errorf("read the socket version of %s: %w", r.cluster.Agents[0].Name, err)
	}
	if !isSupported {
		r.progress.printLine("the agents have no queues for plug-ins, so queue_plugin services use OTLP")
		r.workload.ReplaceIngest(scenario.IngestQueuePlugin, scenario.IngestPlugin)
	}
	return nil
}

func (r *run) runScenario(ctx context.Context) error {
	if err := r.choosePluginTransport(); err != nil {
		return err
	}
	var agents []generator.Agent
	for index, node := range r.cluster.Agents {
		agents = append(agents, generator.Agent{Host: r.hosts[index], SocketPath: node.SocketPath, GRPCAddress: node.GRPCAddress})
	}
	traffic, err := generator.Connect(ctx, r.workload, agents, r.answers, r.hostLog, r.options.Generator, r.logger)
	if err != nil {
		return err
	}
	defer traffic.Close()
	if r.options.OnReady != nil {
		r.options.OnReady()
	}
	if err := r.startClock(ctx); err != nil {
		return err
	}
	requestChecker := checker.New(r.workload, r.options.Machine, r.answers, r.newHostLogReader(ctx), r.clock)
	requestChecker.OnFinishedTrace = r.options.OnFinishedTrace
	var waitForSoak func()
	if r.options.SoakRetention > 0 {
		waitForSoak = r.startSoak(ctx, requestChecker)
	}
	polled := r.generateTraffic(ctx, traffic, requestChecker)
	shared := triggerAnswers{Lateness: r.result.Traffic.Triggers, Faults: r.result.Faults}
	if waitForSoak != nil {
		waitForSoak()
	} else {
		shared = r.checkAfterDrain(ctx, requestChecker, shared)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	requestChecker.RecordPolling(r.result.Outcomes, polled, slices.Concat(shared.Faults, r.result.Run.ExternalFaults))
	r.reportCrashes()
	return context.Cause(ctx)
}

func (r *run) startClock(ctx context.Context) (err error) {
	start, warmup := time.Now().Add(startDelay), scenario.ToDuration(r.scenario.WarmupS)
	if r.options.StartUnixS != 0 {
		start = time.Unix(r.options.StartUnixS, 0)
	} else if r.exchange != nil {
		if start, err = r.agreeOnStart(ctx); err != nil {
			return fmt.Errorf("agree on the start time: %w", err)
		}
	}
	r.clock = clock.New(start.Add(warmup), r.options.ClockOffset)
	r.result.Run.EpochUnixNano = r.clock.Epoch.UnixNano()
	// A machine that starts during the warmup catches up, and its late spans count against the run's validity.
	if now := r.clock.GetTime(); now > 0 && r.options.StartUnixS != 0 {
		return fmt.Errorf("the agents became ready %v after --start-time, expected at most warmup_s", (now + warmup).Round(time.Millisecond))
	}
	return nil
}

// generateTraffic returns at the end of the drain, once every fault has ended. Each goroutine sets its own fields.
func (r *run) generateTraffic(ctx context.Context, traffic *generator.Generator, requestChecker *checker.Checker) (polled *checker.PollResult) {
	defer r.progress.startUpdates(func() string {
		now := r.clock.GetTime()
		progress := traffic.GetProgress(min(now, r.scenario.GetEndTime()))
		return fmt.Sprintf("%4.0f s of %.0f s: %d triggers, %d accepted, %d refused, generator lag %d ms", now.Seconds(),
			r.scenario.GetEndTime().Seconds(), progress.Submitted, progress.Accepted, progress.Refused, progress.Lag.Milliseconds())
	})()
	if !r.options.KeepPriority {
		defer localcluster.RaisePriority()()
	}
	resources := &r.result.Resources
	var running sync.WaitGroup
	running.Go(func() { r.writeTraffic(ctx, traffic) })
	running.Go(func() { resources.CPUSeconds, resources.PeakCores = r.measureCPU(ctx, traffic) })
	running.Go(func() { r.sampleAgents(ctx) })
	running.Go(func() { resources.CoordinatorPeakRSSBytes = r.sampleExternalMemory(ctx) })
	running.Go(func() { r.injectFaults(ctx, traffic) })
	running.Go(func() {
		polled = requestChecker.PollSamples(ctx, &traceReader{api: r.api, attemptTimeout: pollTimeout})
	})
	if r.options.WatchCluster != nil {
		running.Go(func() { r.options.WatchCluster(ctx, r.cluster, r.clock) })
	}
	if r.options.ProfileDirectory != "" {
		if err := r.saveProfiles(ctx); err != nil {
			r.logger.Warn("some profiles were not saved", "error", err)
		}
	}
	running.Wait()
	if r.result.Traffic.Spans.IsInvalid() || r.result.Traffic.Triggers.IsInvalid() {
		r.result.Traffic.LateMachines = []int{r.options.Machine.Index}
	}
	resources.AgentCount = len(r.hosts)
	resources.AgentPeakRSSBytes = localcluster.GetUsage(r.cluster.Agents...).PeakRSSBytes
	resources.CoordinatorPeakRSSBytes = max(resources.CoordinatorPeakRSSBytes, localcluster.GetUsage(r.cluster.Coordinators...).PeakRSSBytes)
	resources.FinalPinCount = r.countPins(ctx)
	return polled
}

func (r *run) writeTraffic(ctx context.Context, traffic *generator.Generator) {
	var err error
	if r.result.Traffic, err = traffic.Run(ctx, r.clock); err != nil {
		r.addError("run the services: %v", err)
	}
}

func (r *run) injectFaults(ctx context.Context, services fault.Services) {
	var err error
	if r.result.Faults, err = fault.Run(ctx, r.cluster, r.scenario, services, r.clock.Epoch); err != nil {
		r.addError("inject faults: %v", err)
	}
}

// checkAfterDrain returns the union of shared over all machines.
func (r *run) checkAfterDrain(ctx context.Context, requestChecker *checker.Checker, shared triggerAnswers) triggerAnswers {
	start := time.Now()
	if r.exchange != nil {
		var err error
		if shared, err = r.exchangeAnswers(ctx, shared); err != nil {
			r.addError("exchange the answers to triggers: %v", err)
		}
	}
	if shared.Lateness.IsInvalid() {
		// The run fails anyway. The generator's lateness must not also appear as violations of the cluster.
		requestChecker.ExtendDrain(ctx, scenario.ToDuration(shared.Lateness.MaxMS/1000))
	}
	r.api.resetFailures()
	defer r.progress.startUpdates(func() string {
		return fmt.Sprintf("checked %d requests; the phases have %d", requestChecker.GetCheckedCount(), r.workload.TriggeredCount)
	})()
	r.classifyRequests(ctx, requestChecker, shared.Faults)
	r.result.Resources.CheckS = time.Since(start).Seconds()
	return shared
}

func (r *run) classifyRequests(ctx context.Context, requestChecker *checker.Checker, faults []report.Fault) {
	workerCount := r.options.CheckWorkerCount
	if workerCount == 0 {
		workerCount = max(1, min(readsPerCore*runtime.GOMAXPROCS(0), readsPerCoordinator*len(r.api.urls)/r.options.Machine.Count))
	}
	externalFaults := r.result.Run.ExternalFaults
	reader := &traceReader{api: r.api, attemptTimeout: readTimeout, retryTimeout: readRetryTimeout, prefersReplica: true}
	r.result.Outcomes = requestChecker.CheckRequests(ctx, reader, slices.Concat(faults, externalFaults), workerCount,
		func() *report.Outcomes { return report.NewOutcomes(r.scenario, externalFaults, len(r.result.Leaders)) })
}
