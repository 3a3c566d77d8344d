package service

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// exitTimeout is how long a child gets to read its remaining operations and exit, in addition to the timeout of Stop.
const exitTimeout = 30 * time.Second

// flushInterval bounds the wake-ups of a child, which cost more than its events. A trigger is sent at once, after all earlier events.
const flushInterval = 10 * time.Millisecond

// ChildObserver also learns when a Child has written each tick, which is later than the calls of its Recorder.
type ChildObserver interface {
	Observer
	// RecordTick also gets the CPU time of the process since its preceding tick.
	RecordTick(tickTime time.Duration, spanCount int64, cpuTime time.Duration)
}

// Child is a Process that runs ServeParent in a process of its own. Its Recorder sends each event to that process
// through a socket, and keeps the events in memory while the process is stopped.
type Child struct {
	operationWriter
	options       Options
	observer      ChildObserver
	command       *exec.Cmd
	nextFlushTime time.Duration

	mutex  sync.Mutex
	unsent []byte
	wake   wait.Signal

	connected chan struct{}
	exited    chan struct{}
	// isEnding says that an exit of the process is expected.
	isEnding atomic.Bool
	exitErr  error // Set before exited is closed.
}

// StartChild starts arguments, a command line that calls ServeParent. The process stays unknown to the agent until Connect.
// It exits when its standard input ends, and so with this process.
func StartChild(arguments []string, options Options, observer ChildObserver) (*Child, error) {
	c := &Child{
		options: options, observer: observer, nextFlushTime: options.FirstTick, command: exec.Command(arguments[0], arguments[1:]...),
		wake: wait.NewSignal(), connected: make(chan struct{}), exited: make(chan struct{}),
	}
	c.command.Stderr = os.Stderr
	connection, childEnd, err := createSocketPair()
	if err != nil {
		return nil, err
	}
	defer childEnd.Close()
	c.command.Stdin = childEnd
	if err := c.command.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the process of %s: %w", options.Name, err), connection.Close())
	}
	go c.sendOperations(connection)
	go c.receiveMessages(connection)
	return c, nil
}

func createSocketPair() (connection net.Conn, childEnd *os.File, err error) {
	syscall.ForkLock.RLock() // Another child must not inherit either end.
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptors[0])
		syscall.CloseOnExec(descriptors[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, fmt.Errorf("create the socket of a service process: %w", err)
	}
	parentEnd, childEnd := os.NewFile(uintptr(descriptors[0]), "parent"), os.NewFile(uintptr(descriptors[1]), "child")
	defer parentEnd.Close()
	if connection, err = net.FileConn(parentEnd); err != nil {
		return nil, nil, errors.Join(err, childEnd.Close())
	}
	return connection, childEnd, nil
}

// Connect starts the life of the service. It precedes all events.
func (c *Child) Connect() {
	c.appendConnect(c.options)
	c.flushOperations()
}

// WaitUntilConnected implements Process.
func (c *Child) WaitUntilConnected(ctx context.Context) error {
	select {
	case <-c.connected:
		return nil
	case <-c.exited:
		return c.exitErr
	case <-ctx.Done():
		return ctx.Err()
	}
}

// FinishTick implements Recorder.
func (c *Child) FinishTick(tickTime time.Duration) {
	c.appendTimedOperation(operationFinishTick, tickTime)
	if tickTime >= c.nextFlushTime {
		c.nextFlushTime = tickTime + flushInterval
		c.flushOperations()
	}
}

// SubmitTriggers implements Process.
func (c *Child) SubmitTriggers(triggers []Trigger, firstTime time.Duration) {
	c.appendTriggers(triggers, firstTime)
	c.flushOperations()
}

// Pause sends SIGSTOP.
func (c *Child) Pause() { c.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (c *Child) Resume() { c.sendSignal(syscall.SIGCONT) }

// Kill makes the process send itself SIGKILL once it has performed all earlier events, so that the workload alone says
// which visits had started. It does not wait.
func (c *Child) Kill() { c.requestExit(operationKill, 0) }

// Stop implements Process. With a timeout of 0 it sends SIGKILL at once. Otherwise it resumes a paused process.
func (c *Child) Stop(timeout time.Duration) error {
	if timeout == 0 {
		c.isEnding.Store(true)
		c.sendSignal(syscall.SIGKILL)
	} else {
		c.requestExit(operationStop, timeout)
		c.Resume()
	}
	return c.WaitForExit(timeout)
}

// WaitForExit returns once the process has ended and its observer has every message. It is an error if the process
// exited by itself, or had to be killed because it took more than timeout and exitTimeout.
func (c *Child) WaitForExit(timeout time.Duration) error {
	select {
	case <-c.exited:
		return c.exitErr
	case <-time.After(timeout + exitTimeout):
		c.sendSignal(syscall.SIGKILL)
		<-c.exited
		return fmt.Errorf("the process of %s did not exit within %v", c.options.Name, timeout+exitTimeout)
	}
}

func (c *Child) sendSignal(signal syscall.Signal) {
	_ = c.command.Process.Signal(signal) // It fails only after the exit, which WaitForExit reports.
}

func (c *Child) requestExit(kind operation, timeout time.Duration) {
	c.isEnding.Store(true)
	c.appendTimedOperation(kind, timeout)
	c.flushOperations()
}

func (c *Child) flushOperations() {
	c.mutex.Lock()
	c.unsent = c.moveFrame(c.unsent)
	c.mutex.Unlock()
	c.wake.Notify()
}

func (c *Child) sendOperations(input io.Writer) {
	var sending []byte
	for {
		select {
		case <-c.exited:
			return
		case <-c.wake:
		}
		c.mutex.Lock()
		sending, c.unsent = c.unsent, sending[:0]
		c.mutex.Unlock()
		if _, err := input.Write(sending); err != nil {
			return // receiveMessages reports the exit.
		}
	}
}

func (c *Child) receiveMessages(connection net.Conn) {
	defer close(c.exited)
	defer connection.Close()
	decoder := gob.NewDecoder(bufio.NewReader(connection))
	undelivered := map[int64]func(time.Duration){}
	for {
		var received message
		if decoder.Decode(&received) != nil {
			break
		}
		c.handleMessage(&received, undelivered)
	}
	status := c.command.Wait()
	if !c.isEnding.Load() {
		c.exitErr = errors.Join(fmt.Errorf("the process of %s exited unexpectedly", c.options.Name), status)
	}
}

func (c *Child) handleMessage(received *message, undelivered map[int64]func(time.Duration)) {
	switch received.Kind {
	case messageConnected:
		close(c.connected)
	case messageBatch:
		undelivered[received.Number] = c.observer.AddBatch(received.Start, received.End)
	case messageDelivery:
		undelivered[received.Number](received.SinceExport)
		delete(undelivered, received.Number)
	case messageDrops:
		c.observer.AddDrops(received.Number)
	case messageAnswer:
		c.observer.RecordAnswer(received.Key, received.Answer, received.Start)
	case messageTick:
		c.observer.RecordTick(received.End, received.Number, received.CPUTime)
	}
}
