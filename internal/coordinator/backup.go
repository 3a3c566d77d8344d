package coordinator

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

var (
	backupListOperation = shardOperation[struct{}, store.BackupLog]{"/shard/v1/backup-list", (*replica).waitForReadIndex, (*replica).listBackupPacks}
	// The response is a slice of one element, because peerrpc encodes only slices in binary.
	backupReadOperation = shardOperation[backupRequest, []store.BackupChunk]{"/shard/v1/backup-read", (*replica).waitForReadIndex, (*replica).readBackupChunk}
	// Its pages reach another node through serveImport, because they may exceed the limit of a JSON request.
	importOperation = shardOperation[importRequest, store.ImportResult]{"/shard/v1/import", (*replica).confirmLeadership, (*replica).importPages}
)

const backupStreamPath = "/shard/v1/backup-stream"

type backupRequest struct {
	store.BackupRange
	// AllowsStream says that the sender handles store.BackupChunk.StreamBytes, which earlier releases do not.
	AllowsStream bool
}

type importRequest struct {
	pages   []segment.Page
	options store.ImportOptions
}

func (r *replica) listBackupPacks(ctx context.Context, _ struct{}) (store.BackupLog, error) {
	return r.store.ListBackupPacks(ctx)
}

func (r *replica) readBackupChunk(ctx context.Context, request backupRequest) ([]store.BackupChunk, error) {
	readChunk := r.store.ReadBackupChunk
	if request.AllowsStream {
		readChunk = r.store.StreamBackupChunk
	}
	chunk, err := readChunk(ctx, request.BackupRange)
	chunk.StreamAddress = r.node.cluster.GetSelf().Address
	return []store.BackupChunk{chunk}, err
}

func (r *replica) importPages(ctx context.Context, request importRequest) (store.ImportResult, error) {
	for index := range request.pages {
		if err := r.checkOwnership(request.pages[index].Header.TraceID); err != nil {
			return store.ImportResult{}, err
		}
	}
	return r.store.Import(ctx, request.pages, request.options)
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
	chunks, _, err := backupReadOperation.run(ctx, n, shard, backupRequest{selected, true})
	if err != nil {
		return store.BackupChunk{}, err
	}
	if chunks[0].StreamBytes > 0 && chunks[0].WriteStream == nil {
		return n.openBackupStream(ctx, chunks[0].StreamAddress, shard, selected)
	}
	return chunks[0], nil
}

// openBackupStream repeats a read on another node, because its response to backupReadOperation cannot hold a stream. The end of ctx releases it.
func (n *Node) openBackupStream(ctx context.Context, address string, shard int, selected store.BackupRange) (chunk store.BackupChunk, err error) {
	response, err := peerrpc.OpenStream(ctx, n.network.Client(), address, backupStreamPath, forwardedRequest[backupRequest]{Shard: shard, Request: backupRequest{selected, true}})
	if err != nil {
		return chunk, err
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	if err := binary.Read(response.Body, binary.LittleEndian, &chunk.End); err != nil || response.ContentLength < 0 {
		return store.BackupChunk{}, errors.Join(err, fmt.Errorf("response of %s%s lacks its length or its end offset", address, backupStreamPath))
	}
	chunk.StreamBytes, chunk.WriteStream = response.ContentLength-int64(binary.Size(chunk.End)), func(output io.Writer) error {
		_, err := io.Copy(output, response.Body)
		return err
	}
	return chunk, nil
}

// serveBackupStream answers openBackupStream with store.BackupChunk.End and the segment.
func (n *Node) serveBackupStream(writer http.ResponseWriter, request *http.Request) {
	const maxRequestBytes = 4 << 10
	var forwarded forwardedRequest[backupRequest]
	var chunks []store.BackupChunk
	body, err := io.ReadAll(io.LimitReader(request.Body, maxRequestBytes))
	if err = errors.Join(err, json.Unmarshal(body, &forwarded)); err == nil {
		chunks, err = backupReadOperation.runLocally(request.Context(), n, forwarded, func() {})
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	chunks[0].WriteResponse(writer)
}

// ReserveImport reserves the memory to import a segment of segmentBytes, which is negative if it is unknown.
func (n *Node) ReserveImport(ctx context.Context, segmentBytes int64) (release func(), err error) {
	// The copies are the request, its decompressed pages, a forwarded request, a stripe with its parity, and a segment.
	const copyCount, minSegmentBytes = store.ImportLimitDivisor, 2 << 20
	if n.config.Budget == nil {
		return func() {}, nil
	}
	limitBytes := n.config.Budget.GetUsage().LimitBytes
	if copyCount*segmentBytes > limitBytes {
		return nil, fmt.Errorf("%w: its %d bytes need --memory-limit=%dMB or more on every coordinator", store.ErrImportTooLarge, segmentBytes, copyCount*segmentBytes/bytesize.MB+1)
	}
	// A larger reservation might never succeed, and the trace could then not be restored.
	return n.reserveMemory(ctx, min(copyCount*max(segmentBytes, minSegmentBytes), limitBytes/3))
}

// ImportPages stores pages from a backup of a cluster with any shard count. options.CoveredPosition counts only if
// sourceClusterID is this cluster's.
func (n *Node) ImportPages(ctx context.Context, pages []segment.Page, sourceClusterID string, options store.ImportOptions) (total store.ImportResult, err error) {
	if topology := n.cluster.GetTopology(); topology == nil || topology.ClusterID != sourceClusterID {
		options.CoveredPosition = 0
	}
	var mutex sync.Mutex
	getID := func(page *segment.Page) model.TraceID { return page.Header.TraceID }
	err = forEachShardOf(ctx, n, pages, getID, false, func(ctx context.Context, shard int, pages []segment.Page) error {
		var refusal error
		err := n.callLeader(ctx, shard, func(node membership.Node) error {
			result, err := n.importOnNode(ctx, node, shard, importRequest{pages, options})
			if errors.Is(err, store.ErrImportTooLarge) { // A retry cannot succeed.
				refusal, err = fmt.Errorf("coordinator %s: %w", node.Name, err), nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.AddedCount += result.AddedCount
			total.RepairedCount += result.RepairedCount
			total.DamagedIDs = append(total.DamagedIDs, result.DamagedIDs...)
			total.TooLargeIDs = append(total.TooLargeIDs, result.TooLargeIDs...)
			return err
		})
		return cmp.Or(err, refusal)
	})
	return total, err
}

func (n *Node) importOnNode(ctx context.Context, node membership.Node, shard int, request importRequest) (result store.ImportResult, err error) {
	if node.Name == n.cluster.GetSelf().Name {
		return importOperation.runLocally(ctx, n, forwardedRequest[importRequest]{Shard: shard, Request: request}, func() {})
	}
	// A request without pages shows, within attemptTimeout, whether the node leads.
	if _, err := importOperation.makeAttempt(ctx, n, node, forwardedRequest[importRequest]{Shard: shard}); err != nil {
		return result, err
	}
	path := fmt.Sprintf("%s/"+importArgumentsFormat, importOperation.path, shard, request.options.IsRepair, request.options.CoveredPosition)
	return postImport(ctx, n.network.Client(), node.Address, path, segment.EncodePages(request.pages, false))
}

// postImport calls serveImport, and restores store.ErrImportTooLarge from the message of its error.
func postImport(ctx context.Context, client *http.Client, address, path string, body []byte) (result store.ImportResult, err error) {
	response, err := peerrpc.Post(ctx, client, address, path, body)
	if err == nil {
		err = json.Unmarshal(response, &result)
	} else if _, detail, isRefused := strings.Cut(err.Error(), store.ErrImportTooLarge.Error()); isRefused {
		err = fmt.Errorf("%w%s", store.ErrImportTooLarge, detail)
	}
	return result, err
}

// importArgumentsFormat holds the shard and the store.ImportOptions.
const importArgumentsFormat = "%d,%t,%d"

func (n *Node) serveImport(writer http.ResponseWriter, request *http.Request) {
	var forwarded forwardedRequest[importRequest]
	var result store.ImportResult
	options := &forwarded.Request.options
	_, err := fmt.Sscanf(request.PathValue("arguments"), importArgumentsFormat, &forwarded.Shard, &options.IsRepair, &options.CoveredPosition)
	var release func()
	if err == nil {
		release, err = n.ReserveImport(request.Context(), request.ContentLength)
	}
	if err == nil {
		defer release()
		_, forwarded.Request.pages, err = segment.ReadSegment(request.Body)
	}
	if err == nil {
		result, err = importOperation.runLocally(request.Context(), n, forwarded, func() {})
	}
	if err != nil {
		_, _ = io.Copy(io.Discard, request.Body) // A client that is still sending might not read the response.
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(writer).Encode(result) // The client detects a short body.
}
