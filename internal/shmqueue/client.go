package shmqueue

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// ConnectDelay is the time after Listen by which every running producer has made several attempts to connect.
const ConnectDelay = 4 * maxReconnectDelay

const (
	minReconnectDelay = 5 * time.Millisecond
	maxReconnectDelay = 50 * time.Millisecond
	// busyWritesPerSecond is the rate of trigger writes at which they are batched.
	busyWritesPerSecond = 90
	// maxTriggerDeferral bounds the time for which triggers wait for a backlog, which may hold their spans.
	maxTriggerDeferral = 250 * time.Millisecond
	pollInterval       = time.Millisecond
)

// ClientOptions configures a Client.
type ClientOptions struct {
	SocketPath string
	// Service names the process for fair admission of its triggers. It is truncated to 255 bytes.
	Service string
	// Resource holds the encoded fields of a ResourceSpans message other than its scope spans.
	Resource []byte
	// SubqueueCount is the number of goroutines that are expected to write at the same time.
	SubqueueCount int
	// MaxBacklogBytes bounds the records that wait in the heap while the queue is full or absent.
	MaxBacklogBytes int64
	// OnError, which is required, receives the first connection error of each outage.
	OnError func(error)

	socketVersion uint8 // Zero selects the latest.
}

// Client is a service's end of its queue. It connects and reconnects in the background. It is safe for concurrent use.
type Client struct {
	*writer
	options     ClientOptions
	triggers    triggerTable
	expiryWake  wait.Signal
	host        atomic.Uint64
	propagation atomic.Pointer[breadcrumb.Propagation]
	connected   atomic.Bool
	cancel      context.CancelFunc
	group       sync.WaitGroup

	// Only the goroutine of maintainConnection uses these.
	agentVersion   uint8
	queueID        uint64
	queueInfo      os.FileInfo
	disconnectedAt time.Time
	presence       *os.File // Nil once the client has a queue.
}

// NewClient returns at once, whether or not an agent is running.
func NewClient(options ClientOptions) *Client {
	c := newUnconnectedClient(options)
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel, c.presence = cancel, lockPresence(options.SocketPath)
	c.group.Go(func() { c.maintainConnection(ctx) })
	c.group.Go(func() { c.expireTriggers(ctx) })
	return c
}

// NewClosedClient returns a Client that never connects, drops every record and refuses every trigger.
func NewClosedClient() *Client {
	c := newUnconnectedClient(ClientOptions{})
	c.triggers.close()
	return c
}

func newUnconnectedClient(options ClientOptions) *Client {
	c := &Client{
		writer:     newWriter(options.Resource, options.MaxBacklogBytes, wait.NewSignal()),
		options:    options,
		triggers:   triggerTable{epoch: time.Now()},
		expiryWake: wait.NewSignal(),
		cancel:     func() {},
	}
	c.propagation.Store(new(breadcrumb.Propagation))
	return c
}

// GetHost returns the key of the agent's host name, or zero before the first connection.
func (c *Client) GetHost() model.HostKey { return model.HostKey(c.host.Load()) }

// IsConnected reports whether the client has a connection to the agent.
func (c *Client) IsConnected() bool { return c.connected.Load() }

// WaitUntilConnected returns nil once the client has a connection to the agent.
func (c *Client) WaitUntilConnected(ctx context.Context) error {
	for !c.IsConnected() {
		if !wait.Sleep(ctx, minReconnectDelay) {
			return fmt.Errorf("connect to the agent at %s: %w", c.options.SocketPath, ctx.Err())
		}
	}
	return nil
}

// SubmitTrigger never blocks. It calls callback exactly once, within 10 s: on a goroutine of the client, or before it
// returns if the trigger fails locally. A trigger that has no answer is sent again after a reconnection.
func (c *Client) SubmitTrigger(id model.TraceID, name string, token uint64, callback TriggerCallback) {
	c.SubmitTriggerTo(id, name, token, callback)
}

// SubmitTriggerTo is SubmitTrigger for either kind of callback.
func (c *Client) SubmitTriggerTo(id model.TraceID, name string, token uint64, callback TriggerHandler) {
	err := validateTrigger(id, name)
	if err == nil {
		err = c.triggers.add(pendingTrigger{id: model.NewTriggerID(), traceID: id, name: name, token: token, callback: callback})
	}
	if err != nil {
		callback.HandleResult(id, token, TriggerResult{}, err)
		return
	}
	c.wake.Notify()
	c.expiryWake.Notify()
}

// Flush waits until the backlog is empty. Records in the queue outlive the process.
func (c *Client) Flush(ctx context.Context) error {
	for !c.flushBacklog() {
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("flush backlog_bytes=%d to the agent at %s: %w", c.backlogBytes.Load(), c.options.SocketPath, ctx.Err())
		}
	}
	return nil
}

// Close waits for the backlog and the pending triggers until ctx ends, at most 10 s, and then releases the queue.
// Later records are dropped.
func (c *Client) Close(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, triggerTimeout)
	defer cancel()
	c.triggers.close()
	err := c.Flush(ctx)
	for !c.triggers.isEmpty() {
		if !wait.Sleep(ctx, pollInterval) {
			break
		}
	}
	c.cancel()
	c.group.Wait()
	runCallbacks(c.triggers.takeExpired(model.UnlimitedAge))
	if c.backlogBytes.Load() > 0 {
		c.markFailedConnection()
	}
	c.releasePresence()
	c.replaceQueue(nil, time.Time{})
	return err
}

func (c *Client) expireTriggers(ctx context.Context) {
	for wait.ForChannel(ctx, c.expiryWake) {
		for wait.Sleep(ctx, expiryInterval) && !c.triggers.isEmpty() {
			runCallbacks(c.triggers.takeExpired(time.Since(c.triggers.epoch)))
		}
	}
}

// maintainConnection reports an outage only if the first attempt to connect fails, which it does not when another agent
// process takes over the socket.
func (c *Client) maintainConnection(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		err := c.runConnection(ctx)
		if c.connected.Swap(false) {
			c.disconnectedAt, delay = time.Now(), 0
		} else if ctx.Err() == nil {
			if c.markFailedConnection(); delay == 0 {
				c.options.OnError(fmt.Errorf("no connection to the Retrace agent at %s, retrying: %w", c.options.SocketPath, err))
			}
			delay = min(max(2*delay, minReconnectDelay), maxReconnectDelay)
		}
	}
}

// runConnection connects once and returns the error that ended the connection.
func (c *Client) runConnection(clientContext context.Context) error {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: c.options.SocketPath, Net: "unix"})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(clientContext)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := c.performHandshake(conn); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(conn, socketBufferBytes)
	if err := c.readPropagation(reader); err != nil {
		return err
	}
	c.connected.Store(true)
	c.triggers.markAllUnsent()
	c.wake.Notify()
	var group sync.WaitGroup
	group.Go(func() { cancel(c.receiveResults(reader)) })
	cancel(c.sendMessages(ctx, conn))
	group.Wait()
	return context.Cause(ctx)
}

func (c *Client) performHandshake(conn *net.UnixConn) error {
	service := c.options.Service[:min(len(c.options.Service), maxServiceNameBytes)]
	request := hello{version: cmp.Or(c.options.socketVersion, socketVersion), queueID: c.queueID, subqueueCount: min(max(c.options.SubqueueCount, 1), maxSubqueueCount), service: service}
	if _, err := conn.Write(request.encode()); err != nil {
		return err
	}
	answer, err := receiveHelloReply(conn)
	if err != nil {
		return err
	}
	c.host.Store(uint64(answer.host))
	c.agentVersion = answer.version
	info, err := answer.file.Stat()
	// A restored copy of the directory has the same queue ID but is another file.
	if err != nil || os.SameFile(info, c.queueInfo) {
		return errors.Join(err, answer.file.Close())
	}
	queue, err := mapQueue(answer.file)
	if err != nil {
		return errors.Join(err, answer.file.Close())
	}
	c.queueID, c.queueInfo = answer.queueID, info
	c.replaceQueue(queue, c.disconnectedAt.Add(-MaxUnreadAge))
	c.releasePresence()
	return nil
}

// sendMessages moves the backlog into the queue and writes wake-ups and batches of triggers.
func (c *Client) sendMessages(ctx context.Context, conn *net.UnixConn) error {
	var batch []byte
	var backlogSince time.Time
	pacer := pacing.Pacer{BusyPerSecond: busyWritesPerSecond, Phase: pacing.ServicePhase}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-c.wake:
		}
		batch = batch[:0]
		var pause time.Duration
		if c.flushBacklog() {
			backlogSince = time.Time{}
		} else if backlogSince.IsZero() {
			backlogSince = time.Now()
		}
		if backlogSince.IsZero() || time.Since(backlogSince) > maxTriggerDeferral {
			if batch = c.triggers.appendUnsent(batch, c.agentVersion); len(batch) > 0 {
				pacer.AddItems(1)
				pause = pacer.GetDelay(time.Now())
			}
		}
		if c.wakeupDue.Swap(false) {
			batch = append(batch, messageWakeup)
		}
		if len(batch) > 0 {
			if _, err := conn.Write(batch); err != nil {
				return err
			}
		}
		if !backlogSince.IsZero() {
			pause = pollInterval
			c.wake.Notify()
		}
		time.Sleep(pause)
	}
}

func (c *Client) receiveResults(reader *bufio.Reader) error {
	var results []model.TriggerResult
	var ended []pendingTrigger
	for {
		var err error
		if results, err = readResults(reader, results[:0]); err == nil && len(results) == 0 {
			err = c.readPropagation(reader)
		}
		if err != nil {
			return err
		}
		ended = c.triggers.takeAnswered(ended[:0], results)
		runCallbacks(ended)
	}
}
