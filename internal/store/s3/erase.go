package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// ErasePages applies Pack.Erased to the objects, if leading is set, and reports whether none is left. Calls must not
// overlap with each other or with Maintain.
func (b *Backend) ErasePages(ctx context.Context, state *catalog.Catalog, leading bool) (isFinished bool, failures error) {
	if b.isRecheckDue.Swap(false) || !leading {
		b.forgetErasures()
	}
	if !leading {
		clear(b.rechecks)
		state = new(catalog.Catalog)
	}
	for _, id := range b.unerasedPacks.Update(state) {
		pack, found := state.FindPack(id)
		if !found {
			delete(b.erasedBytes, id)
			delete(b.rechecks, id)
		}
		erasedBytes := pack.Erased.CountBytes()
		schedule, startTime := b.rechecks[id], time.Now()
		isChanged := erasedBytes != b.erasedBytes[id]
		if !isChanged && schedule.delay == 0 {
			b.unerasedPacks.Remove(id)
		}
		if !isChanged && !schedule.isDue(startTime) {
			continue
		}
		isRewritten, err := b.erasePack(ctx, pack)
		b.hasStaleVersions = b.hasStaleVersions || isRewritten && !isChanged
		if failures = errors.Join(failures, err); err != nil {
			continue
		}
		if isRewritten || erasedBytes != schedule.erasedBytes {
			timeout := b.getRewriteTimeout(pack) // The service needs more time to commit an upload.
			schedule = recheckSchedule{erasedBytes: erasedBytes, erasedAt: time.Now(), delay: timeout + timeout/4}
		}
		b.rechecks[pack.ID], b.erasedBytes[pack.ID] = schedule.advancePast(startTime), erasedBytes
	}
	if b.hasStaleVersions && failures == nil {
		b.hasStaleVersions, failures = false, b.RemoveOldVersions(ctx) // After a failure, the next purge repeats it.
	}
	isSwept := !leading || b.sweptState.LatestID == state.LatestID // The sweep deletes the uncommitted copies.
	return failures == nil && isSwept && !b.isRecheckDue.Load(), failures
}

// forgetErasures makes ErasePages inspect every erased page again.
func (b *Backend) forgetErasures() {
	clear(b.erasedBytes)
	b.unerasedPacks = catalog.Worklist{}
}

// RequestRecheck makes the next ErasePages inspect every erased page again, because a former leader may have uploaded an older copy.
func (b *Backend) RequestRecheck() { b.isRecheckDue.Store(true) }

// erasePack replaces each object under its own key, because an erasure changes no offset, or deletes it if nothing in it remains.
func (b *Backend) erasePack(ctx context.Context, pack catalog.Pack) (isRewritten bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	objects, err := b.listPackObjects(ctx, pack.ID)
	if err != nil {
		return false, err
	}
	var hasChange atomic.Bool
	err = forEachObject(ctx, objects, func(ctx context.Context, item object) error {
		if pack.Removed.Contains(item.extent) {
			hasChange.Store(true)
			return b.deleteObjects(ctx, []object{item})
		}
		readAt := func(offset int64, buffer []byte) error { return b.getObjectRange(ctx, item, offset, buffer) }
		if segment.ArePagesErased(catalog.ExtentSet{item.extent}.Intersect(pack.Erased), readAt) {
			return nil
		}
		hasChange.Store(true)
		release, err := b.bucket.reserveMemory(ctx, item.extent.Length())
		if err != nil {
			return err
		}
		defer release()
		ctx, cancel := context.WithTimeout(ctx, b.getRewriteTimeout(pack))
		defer cancel()
		data := make([]byte, item.extent.Length())
		if err := b.getObjectRange(ctx, item, item.extent.Start, data); err != nil {
			return err
		}
		if err := segment.ErasePack(data, segment.Location{LogID: b.logID, Pack: pack.ID, Offset: item.extent.Start}, pack); err != nil {
			b.suspects.Store(pack.ID, true)
			return err
		}
		return b.putObject(ctx, item, data)
	})
	return hasChange.Load(), err
}

// RemoveOldVersions deletes what a versioned bucket has kept of the shard's replaced and deleted objects.
func (b *Backend) RemoveOldVersions(ctx context.Context) error {
	var versions, markers []minio.ObjectInfo
	options := minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true, WithVersions: true}
	for info := range b.bucket.client.ListObjectsIter(ctx, b.bucket.name, options) {
		_, isOwn := b.parseKey(info.Key)
		switch {
		case info.Err != nil && !b.bucket.isVersioned.Load() && (IsRefusal(info.Err) || minio.ToErrorResponse(info.Err).StatusCode == http.StatusNotImplemented):
			return nil // Only a versioned bucket needs this operation and its permission.
		case info.Err != nil:
			return fmt.Errorf("list the object versions under %s, which needs s3:ListBucketVersions: %w", b.prefix, info.Err)
		case isOwn && info.IsDeleteMarker:
			markers = append(markers, info)
		case isOwn && !info.IsLatest:
			versions = append(versions, info)
		}
	}
	removeVersion := func(ctx context.Context, info minio.ObjectInfo) error {
		if err := b.bucket.client.RemoveObject(ctx, b.bucket.name, info.Key, minio.RemoveObjectOptions{VersionID: info.VersionID}); err != nil {
			return fmt.Errorf("delete version %s of object %s, which needs s3:DeleteObjectVersion and no object lock: %w", info.VersionID, info.Key, err)
		}
		return nil
	}
	// Without its delete marker, the version before it would become the object again.
	if err := cmp.Or(ctx.Err(), forEachObject(ctx, versions, removeVersion)); err != nil {
		return err
	}
	return forEachObject(ctx, markers, removeVersion)
}
