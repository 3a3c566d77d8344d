package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/deletionlog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	appendDeletionPath = "/deletions/v1/append"
	readDeletionsPath  = "/deletions/v1/read"
	// A coordinator that does not answer within these times is skipped.
	appendDeletionTimeout = time.Second
	readDeletionsTimeout  = 5 * time.Second
	// bucketDeletionTimeout bounds the delay of a deletion in an outage of the bucket.
	bucketDeletionTimeout = 10 * time.Second
	// deletionLogMargin is how long a deletion stays in the log beyond --retention.
	deletionLogMargin      = 48 * time.Hour
	tombstonesPerRequest   = 1000
	deletionRetryInterval  = time.Second
	deletionRepeatInterval = 10 * time.Minute
	// deletionPauseFactor bounds the share of time that a node spends on repeating its log.
	deletionPauseFactor = 10
)

var repeatDeletionsOperation = shardOperation[[]catalog.Tombstone, struct{}]{"/shard/v1/repeat-deletions", (*replica).confirmLeadership, (*replica).repeatDeletions}

func (r *replica) repeatDeletions(ctx context.Context, tombstones []catalog.Tombstone) (struct{}, error) {
	return struct{}{}, r.store.RepeatDeletions(ctx, tombstones)
}

func (n *Node) registerDeletionLogHandlers(mux *http.ServeMux) {
	directory := n.getDeletionLogDirectory()
	repeatDeletionsOperation.register(n, mux)
	mux.Handle("POST "+appendDeletionPath, peerrpc.NewHandler(func(_ context.Context, entry deletionlog.Entry) (struct{}, error) {
		return struct{}{}, n.appendDeletions(entry)
	}))
	mux.HandleFunc("GET "+readDeletionsPath, func(writer http.ResponseWriter, _ *http.Request) {
		if err := deletionlog.CopyFiles(writer, directory); err != nil {
			n.logger.Error("a part of the deletion log was not sent", "error", err)
		}
	})
}

func (n *Node) appendDeletions(entries ...deletionlog.Entry) error {
	return deletionlog.AppendEntries(n.getDeletionLogDirectory(), n.config.Store.Retention+deletionLogMargin, entries...)
}

// LogTombstones implements store.Coordinator. It covers the deletions of earlier releases, and those that logDeletion did not bring here.
func (h replicaHost) LogTombstones(tombstones []catalog.Tombstone) error {
	idsByTime := make(map[int64][]model.TraceID)
	for _, tombstone := range tombstones {
		idsByTime[tombstone.DeletedAtUnixMicro] = append(idsByTime[tombstone.DeletedAtUnixMicro], tombstone.TraceID)
	}
	var entries []deletionlog.Entry
	for deletedAt, ids := range idsByTime {
		entries = append(entries, deletionlog.Entry{DeletedAt: time.UnixMicro(deletedAt).UTC(), TraceIDs: ids})
	}
	defer h.node.tombstonesLogged.Notify()
	return h.node.appendDeletions(entries...)
}

// logDeletion copies a committed deletion to every coordinator that answers, and to the bucket. The error is the bucket's.
func (n *Node) logDeletion(ctx context.Context, entry deletionlog.Entry) (bucketErr error) {
	bucketCtx, cancelBucket := context.WithTimeout(context.WithoutCancel(ctx), bucketDeletionTimeout)
	defer cancelBucket()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), appendDeletionTimeout)
	defer cancel()
	var calls sync.WaitGroup
	calls.Go(func() {
		if err := n.store.LogDeletionInBucket(bucketCtx, n.cluster.GetTopology().ClusterID, entry, n.config.Store.Retention+deletionLogMargin); err != nil {
			bucketErr = fmt.Errorf("the traces are deleted, but a forced recovery could undo that until the bucket has the record; repeat the deletion: %w", err)
		}
	})
	for _, node := range n.cluster.GetTopology().Nodes {
		calls.Go(func() {
			if _, err := peerrpc.Call[struct{}](ctx, n.network.Client(), node.Address, appendDeletionPath, entry); err != nil {
				n.logger.Debug("coordinator did not log a deletion", "coordinator", node.Name, "error", err)
			}
		})
	}
	calls.Wait()
	return bucketErr
}

// fetchDeletionLog does not use package peerrpc, which limits the size of a response. With an error it may return a prefix.
func (n *Node) fetchDeletionLog(ctx context.Context, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+readDeletionsPath, http.NoBody)
	if err != nil {
		return nil, err
	}
	response, err := n.network.Client().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status is %d, expected 200", response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

// fetchDeletions returns the latest deletion of each trace in the bucket and in the logs of the coordinators that answer. The error is the bucket's.
func (n *Node) fetchDeletions(ctx context.Context) (tombstones []catalog.Tombstone, bucketErr error) {
	deletionTimes := make(map[model.TraceID]int64)
	addDeletions := func(added []catalog.Tombstone) {
		for _, tombstone := range added {
			deletionTimes[tombstone.TraceID] = max(deletionTimes[tombstone.TraceID], tombstone.DeletedAtUnixMicro)
		}
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	calls.Go(func() {
		var stored []catalog.Tombstone
		stored, bucketErr = n.store.ListDeletionsInBucket(ctx, n.cluster.GetTopology().ClusterID)
		mutex.Lock()
		defer mutex.Unlock()
		addDeletions(stored)
	})
	peerCtx, cancel := context.WithTimeout(ctx, readDeletionsTimeout)
	defer cancel()
	for _, node := range n.cluster.GetTopology().Nodes {
		calls.Go(func() {
			content, err := n.fetchDeletionLog(peerCtx, node.Address)
			if err != nil {
				n.logger.Warn("coordinator did not send its deletion log", "coordinator", node.Name, "error", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			addDeletions(deletionlog.ParseTombstones(content))
		})
	}
	calls.Wait()
	for id, deletedAt := range deletionTimes {
		tombstones = append(tombstones, catalog.Tombstone{TraceID: id, DeletedAtUnixMicro: deletedAt})
	}
	return tombstones, bucketErr
}

// FetchTombstones implements store.Coordinator.
func (h replicaHost) FetchTombstones(ctx context.Context) ([]catalog.Tombstone, error) {
	return h.node.fetchDeletions(ctx)
}

// RepeatDeletions deletes the traces that a forced recovery has made readable again. It is idempotent.
func (n *Node) RepeatDeletions(ctx context.Context) error {
	tombstones, bucketErr := n.fetchDeletions(ctx)
	if err := errors.Join(bucketErr, n.repeatTombstones(ctx, tombstones)); err != nil {
		return fmt.Errorf("the groups are recovered, but deleted traces may be readable until the command is repeated: %w", err)
	}
	return nil
}

func (n *Node) repeatTombstones(ctx context.Context, tombstones []catalog.Tombstone) error {
	getID := func(tombstone *catalog.Tombstone) model.TraceID { return tombstone.TraceID }
	return forEachShardOf(ctx, n, tombstones, getID, true, func(ctx context.Context, shard int, tombstones []catalog.Tombstone) error {
		for batch := range slices.Chunk(tombstones, tombstonesPerRequest) {
			if _, err := runOnLeader(ctx, n, repeatDeletionsOperation, shard, batch); err != nil {
				return err
			}
		}
		return nil
	})
}

// repeatOwnDeletions repeats this node's log until ctx ends, because the node may have been down or cut off during a forced recovery.
func (n *Node) repeatOwnDeletions(ctx context.Context) {
	for delay, retryDelay := deletionRetryInterval, deletionRetryInterval; wait.ForChannelOrTimeout(ctx, n.tombstonesLogged, delay); {
		startTime := time.Now()
		var content bytes.Buffer
		if err := deletionlog.CopyFiles(&content, n.getDeletionLogDirectory()); err != nil {
			n.logger.Error("a part of the deletion log is unreadable", "error", err)
		}
		if n.repeatTombstones(ctx, deletionlog.ParseTombstones(content.Bytes())) == nil {
			delay, retryDelay = deletionRepeatInterval, deletionRetryInterval
			wait.Sleep(ctx, min(deletionPauseFactor*time.Since(startTime), deletionRepeatInterval))
		} else {
			delay, retryDelay = retryDelay, min(retryDelay+retryDelay/4, deletionRepeatInterval)
		}
	}
}

func (n *Node) getDeletionLogDirectory() string {
	return filepath.Join(n.config.Membership.DataDirectory, "deletions")
}
