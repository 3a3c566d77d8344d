package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// PurgeResult is the outcome of Purge.
type PurgeResult struct {
	// PendingCoordinators did not answer. Each removes its copies once it is back.
	PendingCoordinators []string `json:"pending_coordinators"`
}

// BackupListing describes everything that a cluster stores.
type BackupListing struct {
	ClusterID string        `json:"cluster_id"`
	Shards    []BackupShard `json:"shards"`
}

// BackupShard describes the log of one shard.
type BackupShard struct {
	StartPosition int64        `json:"start_position"` // Everything below it has expired.
	Packs         []BackupPack `json:"packs"`          // Oldest first.
}

// BackupPack describes one part of a shard's log. Only its Length grows while its Version stays the same.
type BackupPack struct {
	ID       string `json:"id"`
	Position int64  `json:"position"`
	Length   int64  `json:"length"`
	Size     int64  `json:"size"` // The stored bytes, with the span data outside the log.
	Version  int64  `json:"version"`
	// LossVersion changes if a forced recovery gives up data that an earlier copy of the pack may have.
	LossVersion int64 `json:"loss_version,omitempty"`
}

// RestoreResult is the outcome of RestoreSegment or RepairTraces.
type RestoreResult struct {
	AddedTraces    int `json:"added_traces"`
	RepairedTraces int `json:"repaired_traces,omitempty"`
	// DamagedTraceIDs lists the traces that RestoreSegment skipped because the cluster has lost some of their spans.
	DamagedTraceIDs []TraceID `json:"damaged_trace_ids,omitempty"`
}

// DeleteTrace returns nil once the deletion is committed, also for an unknown trace. It needs the admin scope.
func (c *Client) DeleteTrace(ctx context.Context, id TraceID) error {
	return c.callJSON(ctx, http.MethodDelete, "/api/v1/traces/"+id.String(), nil, nil)
}

// DeleteTraces is DeleteTrace for at most MaxBatchSize traces. After an error, some may be deleted.
func (c *Client) DeleteTraces(ctx context.Context, ids []TraceID) error {
	return c.callJSON(ctx, http.MethodPost, "/api/v1/admin/delete", BatchRequest{TraceIDs: ids}, nil)
}

// Purge returns once the bytes of all deleted traces have left the disks or the bucket, which otherwise happens an hour
// after a deletion.
func (c *Client) Purge(ctx context.Context) (result PurgeResult, err error) {
	err = c.callJSON(ctx, http.MethodPost, "/api/v1/admin/purge", nil, &result)
	return result, err
}

// GetBackupListing covers every revision that was stored before the call.
func (c *Client) GetBackupListing(ctx context.Context) (listing BackupListing, err error) {
	err = c.callJSON(ctx, http.MethodGet, "/api/v1/admin/backup", nil, &listing)
	return listing, err
}

// GetBackupSegment returns the revisions of a pack from the offset start to the offset next, which is at most end. segment
// is empty if they are all deleted. Status 410 means that the pack has expired.
func (c *Client) GetBackupSegment(ctx context.Context, shard int, packID string, start, end int64) (segment []byte, next int64, err error) {
	const prefixBytes = 8
	path := fmt.Sprintf("/api/v1/admin/backup/%d/%s?start=%d&end=%d", shard, url.PathEscape(packID), start, end)
	response, err := c.sendRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, 0, err
	}
	defer response.Close()
	body, err := io.ReadAll(response)
	if err != nil {
		return nil, 0, err
	}
	if len(body) < prefixBytes {
		return nil, 0, fmt.Errorf("response of GET %s has %d bytes, expected at least %d", path, len(body), prefixBytes)
	}
	return body[prefixBytes:], int64(binary.LittleEndian.Uint64(body)), nil
}

// RestoreSegment stores the revisions from GetBackupSegment that the cluster lacks. Segments of one shard must be
// restored in order.
func (c *Client) RestoreSegment(ctx context.Context, segment []byte) (result RestoreResult, err error) {
	err = c.callJSON(ctx, http.MethodPost, "/api/v1/admin/restore", segment, &result)
	return result, err
}

// RepairTraces returns lost spans to the traces of RestoreResult.DamagedTraceIDs. segment has one page for each, with all
// its revisions from one shard of a backup of clusterID. That shard's log ended at position.
func (c *Client) RepairTraces(ctx context.Context, segment []byte, clusterID string, position int64) (result RestoreResult, err error) {
	path := fmt.Sprintf("/api/v1/admin/repair?cluster_id=%s&position=%d", url.QueryEscape(clusterID), position)
	err = c.callJSON(ctx, http.MethodPost, path, segment, &result)
	return result, err
}
