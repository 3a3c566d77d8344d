package store

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/deletionlog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/s3"
)

// deletionUploads holds the uploads of LogDeletionInBucket that have failed, oldest first.
type deletionUploads struct {
	mutex   sync.Mutex
	pending []func(context.Context) error
}

// LogDeletionInBucket keeps entry for maxAge in the bucket, which outlives the coordinators' disks. Without a bucket it does nothing.
// After an error the node retries until it closes, because a deletion by filter that is repeated no longer finds the traces.
func (node *Node) LogDeletionInBucket(ctx context.Context, clusterID string, entry deletionlog.Entry, maxAge time.Duration) error {
	if node.bucket == nil {
		return nil
	}
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	upload := func(ctx context.Context) error {
		err := node.bucket.PutDeletionEntry(ctx, clusterID, line, entry.DeletedAt, maxAge)
		if errors.Is(err, s3.ErrExpiredEntriesRemain) {
			node.logger.Warn("the deletion log in the bucket was not truncated", "error", err)
			return nil
		}
		return err
	}
	if err = upload(ctx); err != nil {
		node.deletionUploads.mutex.Lock()
		defer node.deletionUploads.mutex.Unlock()
		node.deletionUploads.pending = append(node.deletionUploads.pending, upload)
	}
	return err
}

// retryDeletionUploads stops at the first failure. Calls must not overlap.
func (node *Node) retryDeletionUploads() error {
	uploads := &node.deletionUploads
	uploads.mutex.Lock()
	pending := uploads.pending
	uploads.mutex.Unlock()
	for _, upload := range pending {
		ctx, cancel := context.WithTimeout(node.ctx, peer.GetTransferTimeout(0))
		err := upload(ctx)
		cancel()
		if err != nil {
			return err
		}
		uploads.mutex.Lock()
		uploads.pending = uploads.pending[1:]
		uploads.mutex.Unlock()
	}
	return nil
}

// ListDeletionsInBucket returns the deletions of LogDeletionInBucket. With an error it may return some of them.
func (node *Node) ListDeletionsInBucket(ctx context.Context, clusterID string) ([]catalog.Tombstone, error) {
	if node.bucket == nil {
		return nil, nil
	}
	lines, err := node.bucket.ReadDeletionEntries(ctx, clusterID)
	return deletionlog.ParseTombstones(lines), err
}
