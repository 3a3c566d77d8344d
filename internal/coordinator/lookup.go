package coordinator

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const (
	// A read reserves one window for all its traces. A trace that does not fit gets a reservation of its own.
	windowBytesPerTrace = 2 << 20
	maxWindowBytes      = 24 << 20
	// reservationTimeout is how long a read waits for memory before it is refused.
	reservationTimeout = 5 * time.Second
)

var errLookupTooLarge = errors.New("the traces exceed MaxBytes")

// lookupRequest asks one shard for the longest prefix of IDs that fits in MaxBytes, which Caller has reserved.
type lookupRequest struct {
	IDs      []model.TraceID
	MaxBytes int64
	Caller   string
}

var lookupOperation = shardOperation[lookupRequest, lookupResponse]{"/shard/v2/lookup", (*replica).waitForReadIndex, (*replica).lookUpTraces}

func (n *Node) reserveMemory(ctx context.Context, byteCount int64) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
	defer cancel()
	return n.config.Budget.Reserve(ctx, byteCount)
}

func (r *replica) lookUpTraces(ctx context.Context, request lookupRequest) (lookupResponse, error) {
	if request.Caller != r.node.cluster.GetSelf().Name {
		release, err := r.node.reserveMemory(ctx, request.MaxBytes)
		if err != nil {
			return lookupResponse{RefusedBy: r.node.cluster.GetSelf().Name}, nil //nolint:nilerr // An error would lose its type on the way.
		}
		defer func() { context.AfterFunc(ctx, release) }() // The context of a handler ends once its response is sent.
	}
	for count := int64(len(request.IDs)); ; {
		var neededBytes atomic.Int64
		reserve := func(byteCount int64) error {
			if neededBytes.Add(byteCount) > request.MaxBytes {
				return errLookupTooLarge
			}
			return nil
		}
		ids := request.IDs[:count]
		traces, err := r.getTraces(ids, func() ([][]model.Revision, error) { return r.store.LookupWithin(ctx, ids, reserve) })
		switch {
		case !errors.Is(err, errLookupTooLarge):
			return lookupResponse{Traces: traces}, err
		case count == 1:
			return lookupResponse{NeededBytes: neededBytes.Load()}, nil
		}
		count = max(1, count*request.MaxBytes/neededBytes.Load()*3/4)
	}
}

// getTraces reads the pending triggers before the store, so a trace that finishes in between is in both, not neither.
func (r *replica) getTraces(ids []model.TraceID, lookUpRevisions func() ([][]model.Revision, error)) ([]model.StoredTrace, error) {
	traces, salvageErr := make([]model.StoredTrace, len(ids)), r.checkSalvageFinished()
	states := make([]status.State, len(ids))
	for i, id := range ids {
		if states[i] = r.GetTraceState(id); !r.store.IsDeleted(id) {
			traces[i].Pending, traces[i].IsDeferred = states[i].Triggers, states[i].IsDeferred
		}
	}
	revisions, err := lookUpRevisions()
	if err != nil {
		return nil, err
	}
	for i := range traces {
		if traces[i].Revisions = revisions[i]; len(revisions[i]) > 0 {
			_, _ = status.JudgeRevision(&revisions[i][len(revisions[i])-1], states[i]) // Package assembly reports a damaged manifest.
		}
		if salvageErr != nil && len(revisions[i]) == 0 && len(traces[i].Pending) == 0 && !r.store.IsDeleted(ids[i]) {
			return nil, salvageErr
		}
	}
	return traces, nil
}

// lookupQueue is one shard's part of a read. It holds the traces of at most two responses.
type lookupQueue struct {
	unreadIDs   []model.TraceID
	traces      []model.StoredTrace
	lastCount   int   // Of the traces in the last response.
	neededBytes int64 // For unreadIDs[0], if that exceeds the shard's share of the window.
}

// ForEachTrace reads traces linearizably, and calls visit in the order of ids. visit must keep no reference to the trace.
// The error wraps budget.ErrExhausted if memory did not become available in time.
func (n *Node) ForEachTrace(ctx context.Context, ids []model.TraceID, visit func(model.TraceID, model.StoredTrace) error) error {
	topology := n.cluster.GetTopology()
	if topology == nil {
		return errNotInitialized
	}
	queues := make([]lookupQueue, len(topology.Shards))
	for _, id := range ids {
		queue := &queues[id.Shard(len(queues))]
		queue.unreadIDs = append(queue.unreadIDs, id)
	}
	if err := n.waitForUnavailableShards(ctx, func(shard int) bool { return len(queues[shard].unreadIDs) > 0 }); err != nil {
		return err
	}
	windowBytes := min(int64(len(ids))*windowBytesPerTrace, maxWindowBytes)
	release, err := n.reserveMemory(ctx, windowBytes)
	if err != nil {
		return err
	}
	defer release()
	for _, id := range ids {
		shard := id.Shard(len(queues))
		queue := &queues[shard]
		if len(queue.traces) == 0 && queue.neededBytes == 0 {
			if err := n.fillQueues(ctx, queues, windowBytes/int64(2*min(len(ids), len(queues)))); err != nil {
				return err
			}
		}
		if len(queue.traces) > 0 {
			err = visit(id, queue.traces[0])
			queue.traces[0], queue.traces = model.StoredTrace{}, queue.traces[1:]
		} else {
			for queue.unreadIDs = queue.unreadIDs[1:]; queue.neededBytes > 0; {
				queue.neededBytes, err = n.visitLargeTrace(ctx, shard, id, queue.neededBytes, visit)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) fillQueues(ctx context.Context, queues []lookupQueue, maxResponseBytes int64) error {
	var shards []int
	for shard, queue := range queues {
		if len(queue.unreadIDs) > 0 && queue.neededBytes == 0 && len(queue.traces) <= queue.lastCount {
			shards = append(shards, shard)
		}
	}
	return readShards(ctx, shards, func(ctx context.Context, shard int) error {
		queue := &queues[shard]
		ids := queue.unreadIDs
		if queue.lastCount > 0 {
			ids = ids[:min(len(ids), queue.lastCount*9/8+1)]
		}
		response, err := n.lookUpInShard(ctx, shard, ids, maxResponseBytes)
		queue.traces, queue.unreadIDs = append(queue.traces, response.Traces...), queue.unreadIDs[len(response.Traces):]
		queue.lastCount, queue.neededBytes = len(response.Traces), response.NeededBytes
		return err
	})
}

// visitLargeTrace returns zero, or the bytes that it needs if those exceed byteCount.
func (n *Node) visitLargeTrace(
	ctx context.Context, shard int, id model.TraceID, byteCount int64, visit func(model.TraceID, model.StoredTrace) error,
) (neededBytes int64, err error) {
	if n.mustReadInParts(byteCount) {
		return 0, n.visitTraceInParts(ctx, partsRequest{shard, id}, visit)
	}
	release, err := n.reserveMemory(ctx, byteCount)
	if err != nil {
		return 0, &model.TraceMemoryError{TraceID: id, Cause: err}
	}
	defer release()
	response, err := n.lookUpInShard(ctx, shard, []model.TraceID{id}, byteCount)
	if errors.Is(err, budget.ErrExhausted) {
		return 0, &model.TraceMemoryError{TraceID: id, Cause: err}
	}
	if len(response.Traces) == 0 {
		return response.NeededBytes, err
	}
	defer clear(response.Traces)
	return 0, visit(id, response.Traces[0])
}

func (n *Node) lookUpInShard(ctx context.Context, shard int, ids []model.TraceID, maxBytes int64) (lookupResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	response, _, err := lookupOperation.run(ctx, n, shard, lookupRequest{ids, maxBytes, n.cluster.GetSelf().Name})
	if err != nil {
		return lookupResponse{}, err
	}
	if response.RefusedBy != "" {
		err = fmt.Errorf("%w: coordinator %s has no room for %d bytes under its --memory-limit", budget.ErrExhausted, response.RefusedBy, maxBytes)
	}
	return response, err
}
