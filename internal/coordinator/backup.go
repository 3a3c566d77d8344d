package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

var (
	backupListOperation = shardOperation[struct{}, store.BackupLog]{"/shard/v1/backup-list", (*replica).waitForReadIndex, (*replica).listBackupPacks}
	// The response is a slice of one element, because peerrpc encodes only slices in binary.
	backupReadOperation = shardOperation[store.BackupRange, []store.BackupChunk]{"/shard/v1/backup-read", (*replica).waitForReadIndex, (*replica).readBackupChunk}
	// Its pages reach another node through serveImport, because they may exceed the limit of a JSON request.
	importOperation = shardOperation[[]segment.Page, int]{"/shard/v1/import", (*replica).confirmLeadership, (*replica).importPages}
)

func (r *replica) listBackupPacks(ctx context.Context, _ struct{}) (store.BackupLog, error) {
	return r.store.ListBackupPacks(ctx)
}

func (r *replica) readBackupChunk(ctx context.Context, selected store.BackupRange) ([]store.BackupChunk, error) {
	chunk, err := r.store.ReadBackupChunk(ctx, selected)
	return []store.BackupChunk{chunk}, err
}

func (r *replica) importPages(ctx context.Context, pages []segment.Page) (int, error) {
	return r.store.Import(ctx, pages)
}

// ListBackupPacks describes each shard as of a linearizable read.
func (n *Node) ListBackupPacks(ctx context.Context) (clusterID string, logs []store.BackupLog, err error) {
	shards, err := n.listShardIndexes()
	if err != nil {
		return "", nil, err
	}
	logs = make([]store.BackupLog, len(shards))
	return n.cluster.GetTopology().ClusterID, logs, readShards(ctx, shards, func(ctx context.Context, shard int) (err error) {
		logs[shard], _, err = backupListOperation.run(ctx, n, shard, struct{}{})
		return err
	})
}

// ReadBackupChunk reads from any replica of the shard.
func (n *Node) ReadBackupChunk(ctx context.Context, shard int, selected store.BackupRange) (store.BackupChunk, error) {
	if shards, _ := n.listShardIndexes(); shard >= len(shards) {
		return store.BackupChunk{}, fmt.Errorf("%w: shard is %d, expected less than %d", peerrpc.ErrInvalidRequest, shard, len(shards))
	}
	chunks, _, err := backupReadOperation.run(ctx, n, shard, selected)
	if err != nil {
		return store.BackupChunk{}, err
	}
	return chunks[0], nil
}

// ImportPages stores pages from a backup of a cluster with any shard count, and returns the number of new traces.
func (n *Node) ImportPages(ctx context.Context, pages []segment.Page) (int, error) {
	var addedCount atomic.Int64
	getID := func(page *segment.Page) model.TraceID { return page.Header.TraceID }
	err := forEachShardOf(ctx, n, pages, getID, func(ctx context.Context, shard int, pages []segment.Page) error {
		return n.callLeader(ctx, shard, func(node membership.Node) error {
			count, err := n.importOnNode(ctx, node, shard, pages)
			addedCount.Add(int64(count))
			return err
		})
	})
	return int(addedCount.Load()), err
}

func (n *Node) importOnNode(ctx context.Context, node membership.Node, shard int, pages []segment.Page) (int, error) {
	if node.Name == n.cluster.GetSelf().Name {
		return importOperation.runLocally(ctx, n, forwardedRequest[[]segment.Page]{shard, pages}, func() {})
	}
	// A request without pages shows, within attemptTimeout, whether the node leads.
	if _, err := importOperation.makeAttempt(ctx, n, node, forwardedRequest[[]segment.Page]{Shard: shard}); err != nil {
		return 0, err
	}
	response, err := peerrpc.Post(ctx, n.network.Client(), node.Address, importOperation.path+"/"+strconv.Itoa(shard), segment.EncodePages(pages, false))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(response))
}

func (n *Node) serveImport(writer http.ResponseWriter, request *http.Request) {
	var forwarded forwardedRequest[[]segment.Page]
	var addedCount int
	var err error
	if forwarded.Shard, err = strconv.Atoi(request.PathValue("shard")); err == nil {
		_, forwarded.Request, err = segment.ReadSegment(request.Body)
	}
	if err == nil {
		addedCount, err = importOperation.runLocally(request.Context(), n, forwarded, func() {})
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprint(writer, addedCount)
}
