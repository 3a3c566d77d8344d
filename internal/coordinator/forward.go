package coordinator

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/peerrpc"
)

const (
	// shardTimeout is how long a request waits for a shard that cannot answer, as during an election.
	shardTimeout = 8 * time.Second
	// attemptTimeout is how long one replica gets to start its answer before the next is asked.
	attemptTimeout  = 2 * time.Second
	retryInterval   = 50 * time.Millisecond
	maxRequestBytes = 1 << 20
)

var (
	errNotInitialized = errors.New("the coordinator belongs to no cluster yet: run `retrace admin init`")
	// errNotStarted marks an attempt that had no effect.
	errNotStarted = errors.New("request not started")
)

// shardOperation is a request that some replica of a shard must serve, on this node or another. It is idempotent.
// An error makes the caller try the next replica.
type shardOperation[Request, Response any] struct {
	path string
	// prepare waits until the replica may answer, for at most attemptTimeout.
	prepare func(*replica, context.Context) error
	serve   func(*replica, context.Context, Request) (Response, error)
}

type forwardedRequest[Request any] struct {
	Shard   int
	Request Request
}

// forwardedResponse is encoded with gob, because responses are mostly span bytes.
type forwardedResponse[Response any] struct {
	Response Response
	Error    string
}

func (n *Node) registerPeerHandlers(mux *http.ServeMux) {
	triggerOperation.register(n, mux)
	lookupOperation.register(n, mux)
	searchOperation.register(n, mux)
	termsOperation.register(n, mux)
	mux.Handle("POST "+nodeStatusPath, peerrpc.NewHandler(n.getNodeStatus))
}

func (o shardOperation[Request, Response]) register(n *Node, mux *http.ServeMux) {
	mux.HandleFunc("POST "+o.path, func(writer http.ResponseWriter, request *http.Request) {
		var forwarded forwardedRequest[Request]
		if err := gob.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes)).Decode(&forwarded); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		response, err := o.runLocally(request.Context(), n, forwarded, func() { _ = http.NewResponseController(writer).Flush() })
		result := forwardedResponse[Response]{Response: response}
		if err != nil {
			result.Error = err.Error()
		}
		_ = gob.NewEncoder(writer).Encode(result) // The caller detects a truncated response.
	})
}

// run asks the shard's replicas in turn, the local one first, until one answers or shardTimeout has passed.
// repeated reports whether a failed attempt may have taken effect.
func (o shardOperation[Request, Response]) run(
	ctx context.Context, n *Node, shard int, request Request,
) (response Response, repeated bool, err error) {
	forwarded := forwardedRequest[Request]{shard, request}
	for deadline := time.Now().Add(shardTimeout - attemptTimeout); ; time.Sleep(retryInterval) {
		for _, node := range n.listReplicaNodes(shard) {
			if node.Name == n.cluster.GetSelf().Name {
				response, err = o.runLocally(ctx, n, forwarded, func() {})
			} else {
				response, err = o.runRemotely(ctx, n.network.Client(), node.Address, forwarded)
			}
			if err == nil {
				return response, repeated, nil
			}
			repeated = repeated || !errors.Is(err, errNotStarted) && !errors.Is(err, syscall.ECONNREFUSED)
			if ctx.Err() != nil || time.Now().After(deadline) {
				return response, repeated, fmt.Errorf("shard %d cannot answer: coordinator %s: %w", shard, node.Name, err)
			}
		}
	}
}

func (n *Node) listReplicaNodes(shard int) []membership.Node {
	topology, self := n.cluster.GetTopology(), n.cluster.GetSelf()
	var nodes []membership.Node
	for _, i := range rand.Perm(len(topology.Shards[shard])) {
		if node, found := topology.FindNode(topology.Shards[shard][i]); found && node.Name != self.Name {
			nodes = append(nodes, node)
		}
	}
	return slices.Insert(nodes, 0, self)
}

func (o shardOperation[Request, Response]) runLocally(
	ctx context.Context, n *Node, forwarded forwardedRequest[Request], onPrepared func(),
) (response Response, err error) {
	replica := n.getReplica(forwarded.Shard)
	if replica == nil {
		return response, fmt.Errorf("%w: the node holds no replica of the shard", errNotStarted)
	}
	prepareCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if err := o.prepare(replica, prepareCtx); err != nil {
		return response, fmt.Errorf("%w: %w", errNotStarted, err)
	}
	onPrepared()
	return o.serve(replica, ctx, forwarded.Request)
}

// runRemotely gives up after attemptTimeout unless the response header has arrived, which a prepared replica sends
// before it does the work.
func (o shardOperation[Request, Response]) runRemotely(
	ctx context.Context, client *http.Client, address string, forwarded forwardedRequest[Request],
) (Response, error) {
	var result forwardedResponse[Response]
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(forwarded); err != nil {
		return result.Response, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+o.path, &body)
	if err != nil {
		return result.Response, err
	}
	headerTimer := time.AfterFunc(attemptTimeout, func() { cancel(context.DeadlineExceeded) })
	response, err := client.Do(request)
	headerTimer.Stop()
	if err != nil {
		return result.Response, err
	}
	defer response.Body.Close()
	if err := gob.NewDecoder(response.Body).Decode(&result); err != nil {
		return result.Response, fmt.Errorf("decode response with status %d: %w", response.StatusCode, err)
	}
	_, _ = io.Copy(io.Discard, response.Body) // Reading to the end keeps the connection reusable.
	if detail, found := strings.CutPrefix(result.Error, errNotStarted.Error()); found {
		return result.Response, fmt.Errorf("%w%s", errNotStarted, detail)
	}
	if result.Error != "" {
		return result.Response, errors.New(result.Error)
	}
	return result.Response, nil
}
