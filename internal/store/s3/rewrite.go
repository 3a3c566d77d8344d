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
// erased pack again after that time. The network may hold a request for longer, so further inspections follow.

// maxUploadDelay is twice the 15 minutes by which a request's signature may differ from the service's clock, because the clock
// of the signer may be ahead by as much.
const maxUploadDelay = 30 * time.Minute

// recheckSchedule doubles the time between an erasure and each inspection, until one has followed maxUploadDelay.
type recheckSchedule struct {
	erasedBytes int64 // The size of Pack.Erased at erasedAt.
	erasedAt    time.Time
	delay       time.Duration // From erasedAt to the next inspection, or zero if none remains.
}

func (s recheckSchedule) isDue(now time.Time) bool {
	return s.delay > 0 && now.Sub(s.erasedAt) >= s.delay
}

// advancePast returns the schedule after an inspection that began at startTime.
func (s recheckSchedule) advancePast(startTime time.Time) recheckSchedule {
	for s.isDue(startTime) {
		if s.delay > maxUploadDelay {
			s.delay = 0
		}
		s.delay *= 2
	}
	return s
}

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
