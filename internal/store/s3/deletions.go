package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/minio-go/v7"

	"github.com/dalmora-pay/retrace/internal/store/peer"
)

// formatDeletionPrefix uses a log ID that no shard has.
func (bucket *Bucket) formatDeletionPrefix(clusterID string) string {
	return NewBackend(bucket, xxhash.Sum64String("deletions/"+clusterID)).prefix
}

// listKeys returns the keys under prefix that sort before endKey.
func (bucket *Bucket) listKeys(ctx context.Context, prefix, endKey string) (keys []string, err error) {
	for info := range bucket.client.ListObjectsIter(ctx, bucket.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if info.Err != nil {
			return nil, fmt.Errorf("list objects under %s: %w", prefix, info.Err)
		}
		if info.Key >= endKey {
			break
		}
		keys = append(keys, info.Key)
	}
	return keys, ctx.Err()
}

// ErrExpiredEntriesRemain means that PutDeletionEntry has stored its line, but failed to delete the expired ones.
var ErrExpiredEntriesRemain = errors.New("expired entries remain in the deletion log of the bucket")

// PutDeletionEntry stores one line of package deletionlog, and then deletes those that are older than maxAge.
func (bucket *Bucket) PutDeletionEntry(ctx context.Context, clusterID string, line []byte, now time.Time, maxAge time.Duration) error {
	prefix := bucket.formatDeletionPrefix(clusterID)
	key := prefix + now.UTC().Format(time.DateOnly) + "/" + rand.Text()
	if _, err := bucket.client.Client.PutObject(ctx, bucket.name, key, bytes.NewReader(line), int64(len(line)), putOptions); err != nil {
		return fmt.Errorf("put object %s: %w", key, err)
	}
	expiredKeys, err := bucket.listKeys(ctx, prefix, prefix+now.Add(-maxAge).UTC().Format(time.DateOnly))
	err = cmp.Or(err, forEachObject(ctx, expiredKeys, func(ctx context.Context, key string) error {
		return bucket.client.RemoveObject(ctx, bucket.name, key, minio.RemoveObjectOptions{})
	}))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrExpiredEntriesRemain, err)
	}
	return nil
}

// ReadDeletionEntries returns the lines of PutDeletionEntry, in any order. With an error it may return some of them.
func (bucket *Bucket) ReadDeletionEntries(ctx context.Context, clusterID string) (lines []byte, err error) {
	prefix := bucket.formatDeletionPrefix(clusterID)
	// An outage must not use up ctx, which the caller needs for the deletions from other sources.
	listingCtx, cancel := context.WithTimeout(ctx, 2*peer.GetTransferTimeout(0))
	defer cancel()
	keys, err := bucket.listKeys(listingCtx, prefix, prefix+"~")
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	err = forEachObject(ctx, keys, func(ctx context.Context, key string) error {
		body, _, _, err := bucket.client.GetObject(ctx, bucket.name, key, minio.GetObjectOptions{})
		if err != nil {
			return fmt.Errorf("get object %s: %w", key, err)
		}
		defer body.Close()
		line, err := io.ReadAll(body)
		mutex.Lock()
		defer mutex.Unlock()
		lines = append(append(lines, line...), '\n')
		return err
	})
	return lines, err
}
