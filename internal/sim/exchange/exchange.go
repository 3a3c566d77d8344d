// Package exchange passes named values between the machines of a run, through an HTTP server on machine 0.
//
// Every machine sends heartbeats. A reader waits for a value for as long as its writer is alive, so a slow machine
// delays a run but is never left out of it.
package exchange

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	heartbeatInterval = 5 * time.Second
	heartbeatName     = "heartbeat"
	// silenceTimeout is how long after its last request a machine counts as lost. Before its first, startTimeout applies.
	silenceTimeout = 45 * time.Second
	startTimeout   = 2 * time.Minute
	// pollTimeout is how long the server holds a read of a value that is not there yet.
	pollTimeout    = 10 * time.Second
	requestTimeout = time.Minute
	retryInterval  = 250 * time.Millisecond
	maxValueBytes  = 256 << 20
)

// ErrMachineLost says that the writer of a value stopped sending heartbeats.
var ErrMachineLost = errors.New("the machine sends no heartbeat")

// Options are equal on all machines of a run, except for Machine.Index.
type Options struct {
	Machine workload.Machine
	Address string // Machine 0 listens here.
	RunID   string // Keeps a machine of another run out.
	Token   string // May be empty.
}

// Exchange is one machine's end. It is safe for concurrent use.
type Exchange struct {
	options  Options
	client   *http.Client
	server   *http.Server // Nil except on machine 0.
	cancel   context.CancelFunc
	running  sync.WaitGroup
	deadline atomic.Pointer[time.Time] // From this time on, machine 0 counts as lost.
}

// Open starts the heartbeats, and on machine 0 the server.
func Open(options Options) (*Exchange, error) {
	var listener net.Listener
	if options.Machine.Index == 0 {
		var err error
		if listener, err = net.Listen("tcp", options.Address); err != nil {
			return nil, err
		}
	}
	e := start(options, &http.Transport{MaxIdleConnsPerHost: 4})
	if listener != nil {
		e.server = transport.NewHTTPServer(newHandler(options), false)
		e.running.Go(func() { _ = e.server.Serve(listener) }) // After a failure, each machine reports that machine 0 is lost.
	}
	return e, nil
}

func start(options Options, roundTripper http.RoundTripper) *Exchange {
	ctx, cancel := context.WithCancel(context.Background())
	e := &Exchange{options: options, client: &http.Client{Transport: roundTripper, Timeout: requestTimeout}, cancel: cancel}
	e.deadline.Store(new(time.Now().Add(startTimeout)))
	e.running.Go(func() {
		for e.WriteValue(ctx, heartbeatName, nil) == nil && ctx.Err() == nil {
			wait.Sleep(ctx, heartbeatInterval)
		}
	})
	return e
}

// WriteValue publishes this machine's value of name. Only its first write of a name has an effect.
func (e *Exchange) WriteValue(ctx context.Context, name string, value []byte) error {
	_, err := e.retryRequest(ctx, http.MethodPut, name, e.options.Machine.Index, value)
	return err
}

// WriteSharedValue is WriteValue in the name of machine 0, for a value that any machine may be the first to write.
func (e *Exchange) WriteSharedValue(ctx context.Context, name string, value []byte) error {
	_, err := e.retryRequest(ctx, http.MethodPut, name, 0, value)
	return err
}

// ReadValue waits for a machine's value of name.
func (e *Exchange) ReadValue(ctx context.Context, name string, machineIndex int) ([]byte, error) {
	return e.retryRequest(ctx, http.MethodGet, name, machineIndex, nil)
}

// ReadValues passes each machine's value of name to handle, and returns the indexes of the lost machines.
func (e *Exchange) ReadValues(ctx context.Context, name string, handle func(machineIndex int, value []byte) error) (lostIndexes []int, err error) {
	for index := range e.options.Machine.Count {
		value, err := e.ReadValue(ctx, name, index)
		if errors.Is(err, ErrMachineLost) {
			lostIndexes = append(lostIndexes, index)
			continue
		}
		if err == nil {
			err = handle(index, value)
		}
		if err != nil {
			return nil, fmt.Errorf("read the %s of machine %d: %w", name, index, err)
		}
	}
	return lostIndexes, nil
}

func (e *Exchange) retryRequest(ctx context.Context, method, name string, machineIndex int, body []byte) ([]byte, error) {
	url := fmt.Sprintf("http://%s/runs/%s/%s/%d", e.options.Address, e.options.RunID, name, machineIndex)
	for {
		status, response, err := e.sendRequest(ctx, method, url, body)
		switch {
		case err != nil:
		case status == http.StatusOK, status == http.StatusAccepted:
			if e.deadline.Store(new(time.Now().Add(silenceTimeout))); status == http.StatusOK {
				return response, nil
			}
			continue
		case status == http.StatusGone:
			return nil, ErrMachineLost
		case status == http.StatusNotFound: // Machine 0 may still be in the preceding run.
			err = errors.New("its scenario, --set, --start-time, --machine-count or --declare-fault differs")
		default:
			return nil, fmt.Errorf("machine 0 at %s answered with status %d: %s", e.options.Address, status, bytes.TrimSpace(response))
		}
		if time.Now().After(*e.deadline.Load()) || !wait.Sleep(ctx, retryInterval) {
			return nil, fmt.Errorf("reach machine 0 at %s: %w", e.options.Address, err)
		}
	}
}

func (e *Exchange) sendRequest(ctx context.Context, method, url string, body []byte) (status int, content []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", getAuthorization(e.options.Token))
	response, err := e.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(io.LimitReader(response.Body, maxValueBytes))
	return response.StatusCode, content, err
}

// Close ends the heartbeats. Machine 0 first finishes the responses that it is sending.
func (e *Exchange) Close() {
	e.cancel()
	e.client.CloseIdleConnections()
	if e.server != nil {
		ctx, cancel := context.WithTimeout(context.Background(), heartbeatInterval)
		defer cancel()
		if e.server.Shutdown(ctx) != nil {
			e.server.Close()
		}
	}
	e.running.Wait()
}
