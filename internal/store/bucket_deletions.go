package store

import (
	"context"
	"encoding/json"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/deletionlog"
)

// LogDeletionInBucket keeps entry for maxAge in the bucket, which outlives the coordinators' disks. Without a bucket it does nothing.
func (node *Node) LogDeletionInBucket(ctx context.Context, clusterID string, entry deletionlog.Entry, maxAge time.Duration) error {
	if node.bucket == nil {
		return nil
	}
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	return node.bucket.PutDeletionEntry(ctx, clusterID, line, entry.DeletedAt, maxAge)
}

// ListDeletionsInBucket returns the deletions of LogDeletionInBucket. With an error it may return some of them.
func (node *Node) ListDeletionsInBucket(ctx context.Context, clusterID string) ([]catalog.Tombstone, error) {
	if node.bucket == nil {
		return nil, nil
	}
	lines, err := node.bucket.ReadDeletionEntries(ctx, clusterID)
	return deletionlog.ParseTombstones(lines), err
}
