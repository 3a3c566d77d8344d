package runner

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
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
	maxBodyBytes      = 64 << 20
)

// coordinatorAPI calls any coordinator that answers. It is safe for concurrent use.
type coordinatorAPI struct {
	urls      []string
	token     string
	clients   []*client.Client
	hasFailed []atomic.Bool
	nextIndex atomic.Int64
	// replicaIndexes has, by shard, the indexes in clients of the coordinators that read the shard without forwarding.
	replicaIndexes [][]int
}

func newCoordinatorAPI(urls []string, token string, firstIndex int) *coordinatorAPI {
	api := &coordinatorAPI{urls: urls, token: token, hasFailed: make([]atomic.Bool, len(urls))}
	api.nextIndex.Store(int64(firstIndex))
	for _, url := range urls {
		api.clients = append(api.clients, client.New(url, token))
	}
	return api
}

// locateReplicas must precede all reads of traces. addresses are the coordinators' cluster addresses. If their order is
// not that of urls, reads are only slower.
func (api *coordinatorAPI) locateReplicas(status client.ClusterStatus, addresses []string) {
	api.replicaIndexes = make([][]int, len(status.Shards))
	for _, coordinator := range status.Coordinators {
		index := slices.Index(addresses, coordinator.Address)
		for shard := range status.Shards {
			if index >= 0 && index < len(api.clients) && slices.Contains(status.Shards[shard].Replicas, coordinator.Name) {
				api.replicaIndexes[shard] = append(api.replicaIndexes[shard], index)
			}
		}
	}
}

// listRotation returns the indexes of all coordinators, starting with the preferred ones in random order.
func (api *coordinatorAPI) listRotation(preferred []int) (indexes []int) {
	for _, position := range rand.Perm(len(preferred)) {
		indexes = append(indexes, preferred[position])
	}
	first := int(api.nextIndex.Load())
	for offset := range api.clients {
		if index := (first + offset) % len(api.clients); !slices.Contains(preferred, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// callAnyCoordinator tries each coordinator at most once, each for at most timeout. One whose latest call failed comes
// last, so an unreachable coordinator costs one timeout, not one in each rotation.
func (api *coordinatorAPI) callAnyCoordinator(ctx context.Context, preferred []int, timeout time.Duration, call func(context.Context, *client.Client) error) (err error) {
	var healthy, failed []int
	for _, index := range api.listRotation(preferred) {
		if api.hasFailed[index].Load() {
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

// resetFailure puts the coordinator with this URL, if there is one, back into the rotation.
func (api *coordinatorAPI) resetFailure(url string) {
	if index := slices.Index(api.urls, url); index >= 0 {
		api.hasFailed[index].Store(false)
	}
}

func (api *coordinatorAPI) getStatus(ctx context.Context) (status client.ClusterStatus, err error) {
	err = api.callAnyCoordinator(ctx, nil, statusTimeout, func(ctx context.Context, node *client.Client) (err error) {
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
	return io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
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
	// prefersReplica sends each read to a replica of its first trace's shard, or else to the next coordinator.
	prefersReplica bool
	// hasTimedOut stops all retries, so that a lost shard does not cost retryTimeout for each batch.
	hasTimedOut atomic.Bool
}

func (reader *traceReader) GetTraces(ctx context.Context, ids []client.TraceID) (traces []*client.Trace, err error) {
	var replicas []int
	if reader.prefersReplica {
		replicas = reader.api.replicaIndexes[ids[0].Shard(len(reader.api.replicaIndexes))]
		reader.api.nextIndex.Add(1)
	}
	for start := time.Now(); ; time.Sleep(readRetryInterval) {
		err = reader.api.callAnyCoordinator(ctx, replicas, reader.attemptTimeout, func(ctx context.Context, node *client.Client) (err error) {
			traces, err = node.GetTracesWithoutPromotion(ctx, ids)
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
