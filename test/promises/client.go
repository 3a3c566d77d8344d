package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/sdk"
)

const (
	probeInterval = 250 * time.Millisecond
	// feedReplayTime lets a host that has just returned pin the traces of the triggers that it missed.
	feedReplayTime       = 3 * time.Second
	finalReadConcurrency = 64
	defaultOTLPShare     = 0.5
)

type agentAddress struct{ host, url, socketPath string }

type clientConfig struct {
	recordPath               string
	coordinatorURLs          []string
	agents                   []agentAddress
	services                 []*service
	readToken, triggerToken  string
	adminToken               string
	deletesTraces            bool
	exportListener           net.Listener // Nil unless the cluster exports to this client.
	stormPerSecond           uint
	seed                     uint64
	requestsPerSecond        uint
	otlpShare                float64
	backgroundBytesPerSecond uint
	spanClockOffset          time.Duration
	duration, drainTimeout   time.Duration
}

type agent struct {
	agentAddress
	provider  *sdk.Provider // Nil without a socket.
	service   string        // Two hosts run each service.
	hostToken string        // For the breadcrumbs of this host.
}

// client generates load and records it.
type client struct {
	clientConfig
	allAgents, libraryAgents []*agent
	http                     *http.Client
	record                   *recordWriter
	startTime                time.Time
	traceIDs                 []string        // Of all requests, in their order.
	isRequest                map[string]bool // Has the same IDs.
}

func newClient(config clientConfig) *client {
	c := &client{clientConfig: config, isRequest: map[string]bool{}}
	c.http = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	for index := range uint64(c.duration.Seconds() * float64(c.requestsPerSecond)) {
		traceID := newRequest(c, index).traceID.String()
		c.traceIDs, c.isRequest[traceID] = append(c.traceIDs, traceID), true
	}
	return c
}

func (c *client) getElapsed() time.Duration { return time.Since(c.startTime) }

func (c *client) isPastDrain() bool { return c.getElapsed() > c.duration+c.drainTimeout }

// recordRun sends the load, waits for it to drain, reads every trace again from every coordinator and writes the record.
func (c *client) recordRun(ctx context.Context) error {
	defer c.http.CloseIdleConnections()
	connectCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for index, address := range c.agents {
		target := &agent{agentAddress: address, service: fmt.Sprint("service-", index/2)}
		if err := c.fetchHostToken(connectCtx, target); err != nil {
			return err
		}
		c.allAgents = append(c.allAgents, target)
		if address.socketPath == "" {
			continue
		}
		target.provider = connectLibrary(address.socketPath, target.service)
		defer target.provider.Shutdown(ctx) //nolint:errcheck // Every trigger has its answer by then.
		if err := target.provider.WaitUntilConnected(connectCtx); err != nil {
			return fmt.Errorf("connect to socket %s: %w", address.socketPath, err)
		}
		c.libraryAgents = append(c.libraryAgents, target)
	}
	for _, started := range c.services {
		index := slices.IndexFunc(c.libraryAgents, func(target *agent) bool { return target.host == started.hostName })
		if index < 0 {
			return fmt.Errorf("the host %s of a service is no agent with a socket", started.hostName)
		}
		started.host = c.libraryAgents[index]
		if _, err := started.getProcess(); err != nil {
			return err
		}
		defer started.stop()
	}
	var err error
	if c.record, err = createRecord(c.recordPath); err != nil {
		return err
	}
	c.startTime = time.Now()
	c.record.appendEvent(event{StartedAt: &c.startTime})
	stopProbes := c.startProbes(ctx)
	receiver, storm := c.startExportReceiver(), c.startStorm()
	c.runRequests(ctx)
	storm.sending.Wait()
	for _, delay := range []time.Duration{0, feedReplayTime} {
		time.Sleep(delay)
		for _, target := range c.allAgents {
			c.waitForPinRelease(ctx, target) // A late span is pinned until it is stored.
		}
	}
	judgments := c.readFinalTraces(ctx)
	storm.recordOutcome(ctx)
	c.searchFinalTraces(ctx)
	receiver.stopWhenCurrent(judgments)
	stopProbes()
	for _, target := range c.allAgents {
		c.record.appendEvent(event{Probe: c.waitForPinRelease(ctx, target)})
	}
	return c.record.Close()
}

// connectLibrary ignores the connection errors that faults cause. The record has their effects.
func connectLibrary(socketPath, serviceName string) *sdk.Provider {
	return sdk.NewProvider(sdk.WithSocketPath(socketPath), sdk.WithServiceName(serviceName), sdk.WithErrorHandler(func(error) {}))
}

func (c *client) startProbes(ctx context.Context) (stop func()) {
	var probes sync.WaitGroup
	running, cancel := context.WithCancel(ctx)
	repeatProbe := func(probe func() *probeEvent) {
		probes.Go(func() {
			for ; running.Err() == nil; time.Sleep(probeInterval) {
				c.record.appendEvent(event{Probe: probe()})
			}
		})
	}
	for _, target := range c.allAgents {
		repeatProbe(func() *probeEvent { return c.probeAgent(ctx, target) })
	}
	for _, url := range c.coordinatorURLs {
		repeatProbe(func() *probeEvent { return c.probeCoordinator(ctx, url) })
	}
	return func() {
		cancel()
		probes.Wait()
	}
}

// runRequests starts requests on a schedule that never waits for the cluster.
func (c *client) runRequests(ctx context.Context) {
	var requests sync.WaitGroup
	requests.Go(func() { c.sendBackgroundSpans(ctx) })
	for index := range c.traceIDs {
		time.Sleep(time.Duration(index)*time.Second/time.Duration(c.requestsPerSecond) - c.getElapsed())
		r := newRequest(c, uint64(index))
		requests.Go(func() { r.execute(ctx) })
	}
	requests.Wait()
}

// readFinalTraces returns the judgments of the finished traces.
func (c *client) readFinalTraces(ctx context.Context) map[string]judgment {
	var mutex sync.Mutex
	judgments := map[string]judgment{}
	// After the drain, one failed read cancels the others, which would each wait for their own timeout.
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(finalReadConcurrency)
	for _, traceID := range c.traceIDs {
		for _, url := range c.coordinatorURLs {
			readers.Go(func() error {
				for ; ; time.Sleep(probeInterval) {
					read := c.readTrace(ctx, url, traceID)
					read.Final = read.isFinished() || read.Status == http.StatusNotFound || c.isPastDrain()
					c.record.appendEvent(event{TraceID: traceID, Read: read})
					if read.isFinished() {
						mutex.Lock()
						judgments[traceID] = read.getJudgment()
						mutex.Unlock()
					}
					if read.Final && read.Error != "" {
						return errors.New(read.Error)
					} else if read.Final {
						return nil
					}
				}
			})
		}
	}
	_ = readers.Wait() // The record has the error.
	return judgments
}

// waitForPinRelease returns the first probe that shows a ready agent with no pin, or that follows the drain.
func (c *client) waitForPinRelease(ctx context.Context, target *agent) *probeEvent {
	for ; ; time.Sleep(probeInterval) {
		probe := c.probeAgent(ctx, target)
		if probe.Final = probe.Ready && probe.PinCount == 0 || c.isPastDrain(); probe.Final {
			return probe
		}
	}
}
