// Package agent assembles the process that runs on every host: the buffer, its two inputs (OTLP and the producer
// queues of the Go library), trigger rules, forwarding, the uplink to the coordinators and the HTTP API.
//
// Lock order: the receiver's decode mutex, the uplink's mutex, the pipeline's mutex, then the mutex of the queue
// server, the rule dispatcher or the forwarder.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/forward"
	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/agent/uplink"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/transport"
)

// maxBacklogBytes limits the span data that waits for the connections to coordinators.
const maxBacklogBytes = 3 << 20

// Agent is a running agent.
type Agent struct {
	config     Config
	logger     *slog.Logger
	registry   *prometheus.Registry
	budget     *memlimit.Budget
	pipeline   pipeline
	dispatcher *rules.Dispatcher
	uplink     *uplink.Uplink

	propagation *propagationPublisher

	httpAddress, grpcAddress net.Addr
	closers                  []func() error // In the order in which the components started.
}

// Start opens the buffer and the listeners. It does not wait for a coordinator.
func Start(config Config, logger *slog.Logger, registry *prometheus.Registry) (*Agent, error) {
	a := &Agent{config: config, logger: logger, registry: registry, budget: memlimit.NewBudget(config.BufferBytes)}
	a.dispatcher = rules.NewDispatcher(registry, a.budget.HasSpareMemory)
	a.pipeline.budget, a.pipeline.maxSpanBytes = a.budget, memlimit.GetMaxSpanBytes(config.BufferBytes)
	a.pipeline.evaluator = rules.NewEvaluator(a.dispatcher, memlimit.GetWorkingBytes(config.BufferBytes)/3)
	a.pipeline.library = librarySink{pipeline: &a.pipeline, sources: map[*otlp.Source]checkedSource{}}
	for _, start := range []func() error{
		a.config.complete, a.loadRules, a.startForwarder, a.openBuffer, a.openQueues, a.startDispatcher, a.startServers, a.startUplink,
	} {
		if err := start(); err != nil {
			return nil, errors.Join(err, a.Close())
		}
	}
	registry.MustRegister(statusCollector{a})
	logger.Info("agent started", "host", a.config.Host, "http_address", a.httpAddress.String(),
		"grpc_address", a.grpcAddress.String(), "socket", a.config.SocketPath, "buffer_dir", a.config.BufferDirectory)
	return a, nil
}

// Close stops the components in reverse order and waits for them. The buffer's files stay for the next Start.
func (a *Agent) Close() (err error) {
	for _, closeComponent := range slices.Backward(a.closers) {
		err = errors.Join(err, closeComponent())
	}
	a.closers = nil
	return err
}

// ReloadRules reads the rule file again, and logs the result. After an error the earlier rules stay in force.
func (a *Agent) ReloadRules() error {
	err := errors.New("the agent was started without --rules")
	if a.config.RulesPath != "" {
		err = a.loadRules()
	}
	if err != nil {
		a.logger.Error("rules are unchanged", "error", err)
	}
	return err
}

func (a *Agent) loadRules() error {
	if a.config.RulesPath == "" {
		return nil
	}
	definitions, err := rules.Load(a.config.RulesPath)
	if err != nil {
		return err
	}
	a.pipeline.mutex.Lock()
	err = a.pipeline.evaluator.SetRules(definitions)
	a.pipeline.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("load --rules=%s: %w", a.config.RulesPath, err)
	}
	a.logger.Info("rules loaded", "path", a.config.RulesPath, "rule_count", len(definitions))
	return nil
}

func (a *Agent) startForwarder() (err error) {
	if a.config.Forward.Endpoint == "" {
		return nil
	}
	if a.pipeline.forwarder, err = forward.Start(a.config.Forward, a.config.Redaction, a.budget, a.logger, a.registry); err == nil {
		a.closers = append(a.closers, a.pipeline.forwarder.Close)
	}
	return err
}

func (a *Agent) openBuffer() (err error) {
	options := buffer.Options{
		Directory: a.config.BufferDirectory, SizeBytes: a.config.BufferBytes, Compression: a.config.Compression,
		SpillDirectory: filepath.Join(a.config.DataDirectory, "spill"), SpillBytes: a.config.SpillBytes, Logger: a.logger,
		PrepareToCopy: a.budget.PrepareToCopy,
	}
	if a.config.Redaction.IsEnabled() {
		redactor, err := redaction.New(a.config.Redaction)
		if err != nil {
			return err
		}
		options.Redact = redactor.Redact
	}
	if a.pipeline.Buffer, err = buffer.Open(options); err != nil {
		return fmt.Errorf("open buffer in --buffer-dir=%s: %w", a.config.BufferDirectory, err)
	}
	a.pipeline.now = time.Now()
	a.closers = append(a.closers, a.pipeline.Close)
	return nil
}

// openQueues also creates the uplink, which holds triggers until it is started.
func (a *Agent) openQueues() error {
	network, err := transport.New(a.config.Transport, transport.RoleAgent)
	if err != nil {
		return err
	}
	addresses, err := a.config.getHostAddresses()
	if err != nil {
		return err
	}
	a.propagation = newPropagationPublisher(&a.config, a.logger)
	a.uplink = uplink.New(uplink.Options{
		Host:      model.HostInfo{Name: a.config.Host, Addresses: addresses, Incarnation: a.pipeline.Incarnation()},
		Addresses: a.config.Coordinators, DialStream: network.DialStream,
		BacklogBytes: int(min(a.config.BufferBytes/20, maxBacklogBytes)), HasSpareMemory: a.budget.HasSpareMemory,
		Buffer: &a.pipeline, Logger: a.logger, Registry: a.registry,
		OnCluster: a.propagation.setCluster, OnSettings: a.propagation.setSettings,
	})
	a.pipeline.mutex.Lock() // The callbacks wait here until the pipeline has the queues.
	a.pipeline.queues, err = shmqueue.Listen(shmqueue.Options{
		SocketPath: a.config.SocketPath, Directory: filepath.Join(a.config.BufferDirectory, "queues"),
		BudgetBytes: buffer.GetQueueBudget(a.config.BufferBytes), HostName: a.config.Host, Logger: a.logger,
		MaxSpanBytes: a.pipeline.maxSpanBytes, Memory: a.budget, OnDoorbell: a.uplink.Activate,
		OnTriggers: func(producer *shmqueue.Producer, requests []model.TriggerRequest) {
			a.uplink.SubmitTriggers(producer, requests)
		},
	})
	a.pipeline.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("open --socket: %w", err)
	}
	a.propagation.setQueues(a.pipeline.queues)
	a.closers = append(a.closers, a.pipeline.queues.Close, func() error { a.uplink.Close(); return nil })
	return nil
}

func (a *Agent) startDispatcher() error {
	submit := func(requests []model.TriggerRequest) { a.uplink.SubmitTriggers(a.dispatcher, requests) }
	holdsSpans := func(id model.TraceID) (holds bool) {
		a.pipeline.runLocked(func() { holds = a.pipeline.HoldsSpans(id) })
		return holds
	}
	ctx, cancel := context.WithCancel(context.Background())
	var runner sync.WaitGroup
	runner.Go(func() { a.dispatcher.Run(ctx, submit, holdsSpans) })
	a.closers = append(a.closers, func() error { cancel(); runner.Wait(); return nil })
	return nil
}

// startUplink first lets running services connect. One that started before this host's first agent, or whose queue
// was deleted, has records that the agent cannot know of until then.
func (a *Agent) startUplink() error {
	time.Sleep(shmqueue.ConnectDelay)
	a.uplink.Start()
	return nil
}
