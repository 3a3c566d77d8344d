// Package s3 is the store back end that keeps segments in an S3-compatible bucket. The index stays on local disks.
//
// An object holds an extent of a pack, and its key is PREFIX/LOG/PACK/START-END. Write stores one object per
// segment. Once a pack of small segments is sealed, the leader stores it as one object and then deletes the others,
// so at every moment some object holds each committed byte. The service must be strongly consistent, lists included.
package s3

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const extentFormat = "%08x-%08x"

var putOptions = minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}

// object identifies an object of one shard.
type object struct {
	pack   catalog.PackID
	extent catalog.Extent
}

// Backend is one replica's access to one shard. It is safe for concurrent use.
type Backend struct {
	bucket *Bucket
	logID  uint64
	prefix string

	mutex sync.Mutex
	// listings caches the extents of each pack's objects, in key order. A listing may be incomplete or stale.
	listings map[catalog.PackID][]catalog.Extent
	damages  map[catalog.PackID]packDamage

	isRecheckDue atomic.Bool
	suspects     sync.Map // Has the catalog.PackID of each pack in which a read found invalid bytes.

	// Only Maintain and ErasePages use these fields.
	sweptAt    time.Time
	sweptState catalog.Catalog
	// erasedBytes holds the size of each Pack.Erased that is known to be applied to the objects.
	erasedBytes map[catalog.PackID]int64
	// unerasedPacks lists the packs that differ from erasedBytes, or have a recheck.
	unerasedPacks catalog.Worklist
	// rechecks holds the schedule of the inspections for an upload with bytes from before the last erasure of a pack.
	rechecks map[catalog.PackID]recheckSchedule
	// hasStaleVersions says that such an upload was replaced, so that a versioned bucket still holds it.
	hasStaleVersions bool
	// rewriteTimeout replaces the result of getRewriteTimeout in tests, unless it is zero.
	rewriteTimeout time.Duration
}

// NewBackend returns the back end of the shard with this log ID.
func NewBackend(bucket *Bucket, logID uint64) *Backend {
	prefix := path.Join(strings.Trim(bucket.prefix, "/"), fmt.Sprintf("%016x", logID)) + "/"
	return &Backend{
		bucket: bucket, logID: logID, prefix: prefix, listings: make(map[catalog.PackID][]catalog.Extent), damages: make(map[catalog.PackID]packDamage),
		erasedBytes: make(map[catalog.PackID]int64), rechecks: make(map[catalog.PackID]recheckSchedule),
	}
}

func (b *Backend) formatPackPrefix(id catalog.PackID) string { return b.prefix + id.String() + "/" }

func (b *Backend) formatKey(item object) string {
	return b.formatPackPrefix(item.pack) + fmt.Sprintf(extentFormat, item.extent.Start, item.extent.End)
}

func (b *Backend) parseKey(key string) (item object, valid bool) {
	packName, extentName, _ := strings.Cut(strings.TrimPrefix(key, b.prefix), "/")
	_, err := fmt.Sscanf(extentName, extentFormat, &item.extent.Start, &item.extent.End)
	if err == nil {
		item.pack, err = catalog.ParsePackID(packName)
	}
	return item, err == nil && b.formatKey(item) == key
}

// Write returns nil once the service has stored the segment.
func (b *Backend) Write(ctx context.Context, written *segment.Segment) error {
	// After a failure the HTTP client may still read the body, so the segment then stays retained.
	written.Retain()
	if err := b.putObject(ctx, object{written.Pack, written.GetExtent()}, written.Bytes()); err != nil {
		return err
	}
	written.Release()
	return nil
}

func (b *Backend) putObject(ctx context.Context, item object, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, peer.GetTransferTimeout(item.extent.Length()))
	defer cancel()
	key := b.formatKey(item)
	deadline, _ := ctx.Deadline()
	body := io.NewSectionReader(expiringReader{bytes.NewReader(data), deadline}, 0, int64(len(data)))
	info, err := b.bucket.client.Client.PutObject(ctx, b.bucket.name, key, body, body.Size(), putOptions)
	if err != nil {
		return fmt.Errorf("put object %s: %w", key, err)
	}
	if info.VersionID != "" {
		b.bucket.isVersioned.Store(true)
	}
	return nil
}

// listObjects calls visit, in key order, for the objects under prefix whose key is after startAfter, until it
// returns false. It ignores keys that this package did not write.
func (b *Backend) listObjects(ctx context.Context, prefix, startAfter string, visit func(object) bool) error {
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: startAfter, Recursive: true}
	for info := range b.bucket.client.ListObjectsIter(ctx, b.bucket.name, options) {
		if info.Err != nil {
			return fmt.Errorf("list objects under %s: %w", prefix, info.Err)
		}
		if item, valid := b.parseKey(info.Key); valid && !visit(item) {
			break
		}
	}
	return ctx.Err()
}

func (b *Backend) listPackObjects(ctx context.Context, id catalog.PackID) (objects []object, err error) {
	err = b.listObjects(ctx, b.formatPackPrefix(id), "", func(item object) bool {
		objects = append(objects, item)
		return true
	})
	return objects, err
}

// CheckPackExists fails if the bucket has no object of the pack.
func (b *Backend) CheckPackExists(ctx context.Context, id catalog.PackID) error {
	hasObject := false
	err := b.listObjects(ctx, b.formatPackPrefix(id), "", func(object) bool {
		hasObject = true
		return false
	})
	if err == nil && !hasObject {
		return fmt.Errorf("no object has the prefix %s; check --s3-bucket and --s3-prefix", b.formatPackPrefix(id))
	}
	return err
}

// CountMissingBytes returns zero, because a replica needs no local copy.
func (*Backend) CountMissingBytes(*catalog.Catalog) int64 { return 0 }

// Close does nothing, because the back end has no goroutines.
func (*Backend) Close() {}
