package runner

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/client"
)

const (
	statusTimeout = 5 * time.Second
	pollTimeout   = time.Second
	readTimeout   = 30 * time.Second
	// readRetryTimeout is how long the checker retries before it counts a trace as unreadable.
	readRetryTimeout  = 90 * time.Second
	readRetryInterval = 250 * time.Millisecond
	maxDownloadBytes  = 64 << 20
)

// coordinatorAPI calls any coordinator that answers. It is safe for concurrent use.
type coordinatorAPI struct {
	urls      []string
	token     string
	clients   []*client.Client
	hasFailed []atomic.Bool
	nextIndex atomic.Int64
}

func newCoordinatorAPI(urls []string, token string, firstIndex int) *coordinatorAPI {
	api := &coordinatorAPI{urls: urls, token: token, hasFailed: make([]atomic.Bool, len(urls))}
	api.nextIndex.Store(int64(firstIndex))
	for _, url := range urls {
		api.clients = append(api.clients, client.New(url, token))
	}
	return api
}

// callAnyCoordinator tries each coordinator at most once, each for at most timeout. One whose latest call failed comes
// last, so an unreachable coordinator costs one timeout, not one in each rotation.
func (api *coordinatorAPI) callAnyCoordinator(ctx context.Context, timeout time.Duration, call func(context.Context, *client.Client) error) (err error) {
	var healthy, failed []int
	first := int(api.nextIndex.Load())
	for offset := range api.clients {
		if index := (first + offset) % len(api.clients); api.hasFailed[index].Load() {
			failed = append(failed, index)
		} else {
			healthy = append(healthy, index)
		}
	}
	for _, index := range append(healthy, failed...) {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		err = call(attemptContext, api.clients[index])
		cancel()
		if api.hasFailed[index].Store(err != nil); err == nil {
			break
		}
	}
	return err
}

// resetFailures puts every coordinator back into the rotation.
func (api *coordinatorAPI) resetFailures() {
	for index := range api.hasFailed {
		api.hasFailed[index].Store(false)
	}
}

func (api *coordinatorAPI) getStatus(ctx context.Context) (status client.ClusterStatus, err error) {
	err = api.callAnyCoordinator(ctx, statusTimeout, func(ctx context.Context, node *client.Client) (err error) {
		status, err = node.GetStatus(ctx)
		return err
	})
	return status, err
}

// download returns the body of a monitoring endpoint of any node.
func (api *coordinatorAPI) download(ctx context.Context, url string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if api.token != "" {
		request.Header.Set("Authorization", "Bearer "+api.token)
	}
	response, err := api.clients[0].HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", url, response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxDownloadBytes))
}

func (api *coordinatorAPI) close() {
	for _, node := range api.clients {
		node.Close()
	}
}

// traceReader implements checker.TraceReader.
type traceReader struct {
	api            *coordinatorAPI
	attemptTimeout time.Duration
	retryTimeout   time.Duration
	// isRoundRobin starts each read at the next coordinator.
	isRoundRobin bool
	// hasTimedOut stops all retries, so that a lost shard does not cost retryTimeout for each batch.
	hasTimedOut atomic.Bool
}

func (reader *traceReader) GetTraces(ctx context.Context, ids []client.TraceID) (traces []*client.Trace, err error) {
	if reader.isRoundRobin {
		reader.api.nextIndex.Add(1)
	}
	for start := time.Now(); ; time.Sleep(readRetryInterval) {
		err = reader.api.callAnyCoordinator(ctx, reader.attemptTimeout, func(ctx context.Context, node *client.Client) (err error) {
			traces, err = node.GetTraces(ctx, ids)
			return err
		})
		if err != nil && time.Since(start) >= reader.retryTimeout {
			reader.hasTimedOut.Store(true)
		}
		if err == nil || ctx.Err() != nil || reader.hasTimedOut.Load() {
			return traces, err
		}
	}
}
