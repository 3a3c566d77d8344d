// Package agent assembles the process that runs on every host: the buffer, its two inputs (OTLP and the producer
// queues of the Go library), trigger rules, forwarding, the uplink to the coordinators and the HTTP API.
//
// Lock order: handoverMutex, the receiver's decode mutex, ownerMutex, the pipeline's ingestMutex or the uplink's mutex, the
// pipeline's mutex, then the mutex of the queue server, the rule dispatcher or the forwarder.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/forward"
	"github.com/dalmora-pay/retrace/internal/agent/gate"
	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/agent/uplink"
	"github.com/dalmora-pay/retrace/internal/agent/visitstream"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// maxBacklogBytes limits the span data that waits for the connections to coordinators.
const maxBacklogBytes = 3 << 20

// getTriggerBytes returns the memory for triggers that await an answer: about 22,000 of one name with a buffer of 8 MB,
// 98,000 with 64 MB, and 130,000 from 88 MB. After a pause of the agent, a service sends those of its last 9.5 s at once.
func getTriggerBytes(bufferBytes int64) int { return int(min(500_000+bufferBytes/16, 6_000_000)) }

// Agent is a running agent.
type Agent struct {
	config      Config
	logger      *slog.Logger
	registry    *prometheus.Registry
	budget      *memlimit.Budget
	network     *transport.Network
	addresses   []netip.Addr
	listeners   *listenerSet
	servers     serverSet
	settings    settingsState
	pipeline    pipeline
	propagation *propagationPublisher
	dispatcher  *rules.Dispatcher
	uplink      *uplink.Uplink

	closing, releasing       context.Context // They end when Close, and when stopBufferUsers, is called.
	cancelAll, cancelWorkers context.CancelFunc
	workers                  sync.WaitGroup // The goroutines that use the buffer.
	goroutines               sync.WaitGroup // All others.

	predecessor        *takeover.Conn // Nil unless Start takes over.
	inherited          takeover.State
	releaseRequestedAt time.Time

	handoverMutex sync.Mutex // Held while the agent hands over, leaves the fleet or closes.
	isStopping    bool
	replaced      chan error

	ownerMutex sync.RWMutex
	isReleased bool // Written under both mutexes.
}

// Start opens the buffer and the listeners, or takes them over. It does not wait for a coordinator.
func Start(config Config, logger *slog.Logger, registry *prometheus.Registry) (*Agent, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	a := &Agent{
		config: config, logger: logger, registry: registry, budget: memlimit.NewBudget(config.BufferBytes),
		listeners: newListenerSet(&config), replaced: make(chan error, 1),
	}
	a.closing, a.cancelAll = context.WithCancel(context.Background())
	a.releasing, a.cancelWorkers = context.WithCancel(context.Background())
	a.settings.changed, a.propagation = wait.NewSignal(), newPropagationPublisher(&config, logger)
	a.dispatcher = rules.NewDispatcher(registry, a.budget.HasFreeMemory, a.isMuted)
	a.pipeline.logger, a.pipeline.budget, a.pipeline.maxSpanBytes = logger, a.budget, memlimit.GetMaxSpanBytes(config.BufferBytes)
	a.pipeline.gate, a.pipeline.ingestDue = gate.New(), wait.NewSignal()
	a.pipeline.evaluator = rules.NewEvaluator(a.dispatcher, memlimit.GetWorkingBytes(config.BufferBytes)/3)
	a.pipeline.visitStreams = visitstream.NewTable(a.propagation.getKey)
	a.pipeline.library = librarySink{pipeline: &a.pipeline, sources: map[*otlp.Source]checkedSource{}}
	defer func() {
		if a.predecessor != nil {
			_ = a.predecessor.Close()
		}
	}()
	for _, start := range []func() error{
		// A setting is checked before openBuffer, so that an invalid one leaves a predecessor running.
		a.startForwarder, a.loadSettings, a.loadTokens, a.configureNetwork, a.contactPredecessor,
		a.openBuffer, a.listeners.openMissing, a.createUplink, a.openQueues, a.startWorkers, a.startServers, a.startUplink,
		a.serveTakeoverSocket, a.announceReady,
	} {
		if err := start(); err != nil {
			return nil, errors.Join(err, a.Close())
		}
	}
	registry.MustRegister(statusCollector{a})
	logger.Info("agent started", "host", a.config.Host, "http_address", a.listeners.http.Addr().String(),
		"grpc_address", a.listeners.grpc.Addr().String(), "socket", a.config.SocketPath, "buffer_dir", a.config.BufferDirectory)
	return a, nil
}

// Close stops the agent at once and waits for its goroutines. The buffer's files stay for the next Start.
func (a *Agent) Close() (err error) {
	if a.closing.Err() != nil {
		return nil
	}
	a.cancelAll()
	a.handoverMutex.Lock()
	a.isStopping = true
	a.servers.closeAll()
	a.listeners.closeAll()
	if !a.isReleased {
		err = errors.Join(a.stopBufferUsers(), a.closeBuffer())
	}
	a.handoverMutex.Unlock()
	a.goroutines.Wait()
	if a.pipeline.forwarder != nil {
		err = errors.Join(err, a.pipeline.forwarder.Close())
	}
	return err
}

// stopBufferUsers disconnects the producers before the uplink fails their triggers, so they repeat them to the next agent.
func (a *Agent) stopBufferUsers() (err error) {
	a.cancelWorkers()
	a.workers.Wait()
	if a.pipeline.queues != nil {
		err = a.pipeline.queues.Close()
	}
	a.ownerMutex.Lock()
	a.isReleased = true
	a.ownerMutex.Unlock()
	if a.uplink != nil {
		a.uplink.Close()
	}
	return errors.Join(err, a.dispatcher.Close())
}

func (a *Agent) closeBuffer() error {
	if a.pipeline.Buffer == nil {
		return nil
	}
	a.pipeline.runLocked(a.pipeline.visitStreams.Close)
	return a.pipeline.Close()
}

func (a *Agent) startForwarder() (err error) {
	if a.config.Forward.Endpoint != "" {
		a.pipeline.forwarder, err = forward.Start(a.config.Forward, a.budget, a.logger, a.registry)
	}
	return err
}

func (a *Agent) configureNetwork() (err error) {
	if a.network, err = transport.New(a.config.Transport, transport.RoleAgent); err != nil {
		return err
	}
	a.network.RegisterMetrics(a.registry)
	a.addresses, err = a.config.getHostAddresses()
	return err
}

func (a *Agent) openBuffer() (err error) {
	p := &a.pipeline
	options := buffer.Options{
		Directory: a.config.BufferDirectory, SizeBytes: a.config.BufferBytes, Compression: a.config.Compression,
		SpillDirectory: filepath.Join(a.config.DataDirectory, "spill"), SpillBytes: a.config.SpillBytes, Logger: a.logger,
		PrepareToCopy:    a.budget.PrepareToCopy,
		CanRedact:        func() bool { return p.hasClusterSettings && a.settings.redactionErr == nil },
		GetInputLag:      func() time.Duration { return time.Duration(p.inputLag.Load()) },
		GetRedactionHash: func() uint64 { return p.redactionHash },
		KeepsSpans:       func() bool { return p.redactor.KeepsSpans() },
		Redact:           func(source *otlp.Source, span []byte) (*otlp.Source, []byte) { return p.redactor.Redact(source, span) },
	}
	if a.predecessor == nil {
		// An agent that is still starting has the buffer's lock, but no takeover socket yet.
		if p.Buffer, err = buffer.Open(options); errors.Is(err, syscall.EWOULDBLOCK) && a.config.Takeover {
			err = a.waitForPredecessor()
		}
	}
	if err == nil && a.predecessor != nil {
		options.WaitForRelease = a.waitForRelease
		p.Buffer, err = buffer.Open(options)
	}
	if err != nil {
		return fmt.Errorf("open --buffer-dir=%s: %w", a.config.BufferDirectory, err)
	}
	p.SetExportWait(time.Duration(a.settings.cluster.Load().ExportWait))
	p.serviceSet, p.watermarks = map[string]bool{}, importProcesses(a.releaseRequestedAt, a.inherited.Processes)
	for _, service := range a.inherited.Services {
		p.registerServiceLocked(service)
	}
	return a.dispatcher.OpenLog(a.config.BufferDirectory, a.config.DataDirectory, a.logger)
}

// createUplink precedes all input. The uplink holds triggers until it is started.
func (a *Agent) createUplink() error {
	a.uplink = uplink.New(uplink.Options{
		Host:      model.HostInfo{Name: a.config.Host, Addresses: a.addresses, Incarnation: a.pipeline.Incarnation()},
		Addresses: a.config.Coordinators, DialStream: a.dialCoordinator,
		BacklogBytes: int(min(a.config.BufferBytes/20, maxBacklogBytes)), TriggerBytes: getTriggerBytes(a.config.BufferBytes), IsMuted: a.isMuted,
		Settings: a.settings.cluster.Load().Version, Redaction: &a.settings.cluster.Load().Redaction,
		OnSettings: a.receiveSettingsLocked, OnCluster: a.propagation.setCluster,
		Buffer: &a.pipeline, Release: a.config.Version, DirectSessions: a.config.DirectSessions, DirectBytesPerSecond: a.config.DirectRate,
		Logger: a.logger, Registry: a.registry,
	})
	return nil
}

func (a *Agent) dialCoordinator(ctx context.Context, address, path string) (net.Conn, error) {
	conn, err := a.network.DialStream(ctx, address, path)
	if err != nil {
		return nil, err
	}
	return a.pipeline.gate.WatchConn(conn), nil
}

func (a *Agent) openQueues() (err error) {
	a.pipeline.ingestMutex.Lock() // The callbacks wait here until the pipeline has the queues.
	defer a.pipeline.ingestMutex.Unlock()
	a.pipeline.queues, err = shmqueue.Listen(shmqueue.Options{
		SocketPath: a.config.SocketPath, Listener: a.listeners.producers.Listener.(*net.UnixListener), Handover: a.inherited.Queues,
		Directory: a.config.getQueueDirectory(), ExtensionBytes: memlimit.GetQueueExtensionBytes(a.config.BufferBytes),
		BudgetBytes: buffer.GetQueueBudget(a.config.BufferBytes), HostName: a.config.Host, GRPCPort: a.propagation.grpcPort, Logger: a.logger,
		MaxSpanBytes: a.pipeline.maxSpanBytes, Memory: a.budget, OnWakeup: a.pipeline.ingestDue.Notify, OnLostProducer: a.pipeline.recordLostProducer,
		WrapConnection: func(conn net.Conn) net.Conn { return a.pipeline.gate.WatchConn(conn) },
		OnTriggers: func(producer *shmqueue.Producer, requests []model.TriggerRequest) {
			a.uplink.SubmitTriggers(producer, requests)
		},
	})
	if err != nil {
		return fmt.Errorf("open --socket: %w", err)
	}
	a.propagation.setQueues(a.pipeline.queues)
	return nil
}

func (a *Agent) startWorkers() error {
	submit := func(requests []model.TriggerRequest) { a.uplink.SubmitTriggers(a.dispatcher, requests) }
	holdsSpans := func(id model.TraceID) (holds bool) {
		a.pipeline.runLocked(func() { holds = a.pipeline.RetainsSpans(id) })
		return holds
	}
	a.workers.Go(func() { a.dispatcher.Run(a.releasing, submit, holdsSpans) })
	a.startRuleSearches()
	a.workers.Go(func() { a.runIngest(a.releasing) })
	saved := a.settings.cluster.Load()
	a.goroutines.Go(func() { a.followSettings(a.releasing, saved) })
	return nil
}

// startUplink first lets running services connect, if the socket was closed. One that started before this host's first
// agent, or whose queue was deleted, has records that the agent cannot know of until then.
func (a *Agent) startUplink() error {
	if a.predecessor == nil {
		time.Sleep(shmqueue.ConnectDelay)
	}
	a.uplink.Start()
	return nil
}
