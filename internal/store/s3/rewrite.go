package s3

import (
	"context"
	"io"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

// A merge and an erasure upload bytes that they have read from the bucket, and a successor may erase those in between. So an
// upload must end within getRewriteTimeout of the request that last showed its source to be current, and a leader inspects each
// erased pack again after that time.

// getRewriteTimeout allows for one download and one upload.
func (b *Backend) getRewriteTimeout(pack catalog.Pack) time.Duration {
	if b.rewriteTimeout != 0 {
		return b.rewriteTimeout
	}
	return 2 * peer.GetTransferTimeout(pack.Length)
}

// expiringReader fails after deadline. A context does not suffice, because a process that resumes from a pause can send a request
// before its timers run.
type expiringReader struct {
	source   io.ReaderAt
	deadline time.Time
}

func (r expiringReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if time.Now().After(r.deadline) {
		return 0, context.DeadlineExceeded
	}
	return r.source.ReadAt(buffer, offset)
}

// listEntityTags returns the ETag of each object of a pack, by key.
func (b *Backend) listEntityTags(ctx context.Context, id catalog.PackID) (map[string]string, error) {
	tags := make(map[string]string)
	for info := range b.bucket.client.ListObjectsIter(ctx, b.bucket.name, minio.ListObjectsOptions{Prefix: b.formatPackPrefix(id), Recursive: true}) {
		if info.Err != nil {
			return nil, info.Err
		}
		if _, isOwn := b.parseKey(info.Key); isOwn {
			tags[info.Key] = info.ETag
		}
	}
	return tags, ctx.Err()
}
