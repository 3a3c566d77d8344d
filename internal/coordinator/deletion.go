package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/store/deletionlog"
)

var (
	deleteOperation = shardOperation[[]model.TraceID, deleteResponse]{"/shard/v1/delete", (*replica).confirmLeadership, (*replica).deleteTraces}
	purgeOperation  = shardOperation[struct{}, []string]{"/shard/v1/purge", (*replica).confirmLeadership, (*replica).purgeDeletedTraces}
)

type deleteResponse struct {
	// DeletedAtUnixMicro is the shard's time, which a slow clock does not lower. It is zero from an earlier release.
	DeletedAtUnixMicro int64 `json:"deleted_at_unix_micro"`
}

// confirmLeadership returns nil if a majority accepts this replica as the leader.
func (r *replica) confirmLeadership(ctx context.Context) error {
	if !r.group.GetStatus().Leading {
		return raftgroup.ErrNotLeader
	}
	return r.group.WaitForReadIndex(ctx)
}

func (r *replica) deleteTraces(ctx context.Context, ids []model.TraceID) (deleteResponse, error) {
	return deleteResponse{r.store.GetTime().UnixMicro()}, r.store.Delete(ctx, ids)
}

func (r *replica) purgeDeletedTraces(ctx context.Context, _ struct{}) ([]string, error) {
	expiredErr := r.store.EraseExpiredTraces(ctx)
	silentNodes, err := r.store.Purge(ctx)
	return silentNodes, errors.Join(expiredErr, err)
}

// forEachShardOf calls process concurrently for each shard that has elements, with those elements in their order. With includesCopies, an
// element also goes to the shards that may have kept a copy of its trace in a split.
func forEachShardOf[Element any](
	ctx context.Context, n *Node, elements []Element, getID func(*Element) model.TraceID, includesCopies bool,
	process func(context.Context, int, []Element) error,
) error {
	ctx = n.PinShardCount(ctx)
	topology := n.cluster.GetTopology()
	if topology == nil {
		return errNotInitialized
	}
	stride := len(topology.Shards)
	if includesCopies {
		stride = topology.GetOriginalShardCount()
	}
	elementsByShard := make(map[int][]Element)
	for index := range elements {
		for shard := getID(&elements[index]).Shard(stride); shard < len(topology.Shards); shard += stride {
			elementsByShard[shard] = append(elementsByShard[shard], elements[index])
		}
	}
	return readShards(ctx, slices.Collect(maps.Keys(elementsByShard)), func(ctx context.Context, shard int) error {
		return process(ctx, shard, elementsByShard[shard])
	})
}

// DeleteTraces returns nil once the deletion is committed in every shard that it concerns, and logged in the bucket, if any.
func (n *Node) DeleteTraces(ctx context.Context, ids []model.TraceID) error {
	getID := func(id *model.TraceID) model.TraceID { return *id }
	var mutex sync.Mutex
	deletedAt := time.Now().UnixMicro()
	err := forEachShardOf(ctx, n, ids, getID, true, func(ctx context.Context, shard int, ids []model.TraceID) error {
		response, err := runOnLeader(ctx, n, deleteOperation, shard, ids)
		mutex.Lock()
		defer mutex.Unlock()
		deletedAt = max(deletedAt, response.DeletedAtUnixMicro)
		return err
	})
	if err != nil {
		return err
	}
	return n.logDeletion(ctx, deletionlog.Entry{DeletedAt: time.UnixMicro(deletedAt).UTC(), TraceIDs: ids})
}

// PurgeDeletedTraces purges every shard, also if another fails. It returns the sorted names of the nodes that did not answer.
func (n *Node) PurgeDeletedTraces(ctx context.Context) (silentNodes []string, err error) {
	shards, err := n.listShardIndexes()
	namesByShard := make([][]string, len(shards))
	var purges errgroup.Group
	for shard := range shards {
		purges.Go(func() (err error) {
			namesByShard[shard], err = runOnLeader(ctx, n, purgeOperation, shard, struct{}{})
			return err
		})
	}
	err = errors.Join(err, purges.Wait())
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(namesByShard...)))), err
}
