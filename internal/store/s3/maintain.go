package s3

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	// fullSweepInterval is the time between listings of the whole shard, which find late writes of former leaders.
	fullSweepInterval = 24 * time.Hour
	sweepTimeout      = 30 * time.Minute
	// A sealed pack is merged if its mean object size is below minMeanObjectBytes.
	minMeanObjectBytes = 1 << 20
	// readPackCopyCount counts the result of readPack, and the objects that it is built from.
	readPackCopyCount = 2
)

// Maintain deletes the objects that state rules out and merges sealed packs of small objects, if leading is set.
// It sends requests only after a pack was sealed or has expired. Calls must not overlap.
func (b *Backend) Maintain(ctx context.Context, state *catalog.Catalog, leading bool) error {
	b.dropLargeListings(state)
	if !leading {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	if time.Since(b.sweptAt) > fullSweepInterval {
		b.sweptAt, b.sweptState = time.Now(), catalog.Catalog{}
		b.forgetErasures()
	}
	var err error
	if state.StartPosition > b.sweptState.StartPosition {
		err = b.sweep(ctx, state, catalog.PackID{}, state.IsGarbage)
	}
	if state.LatestID != b.sweptState.LatestID || state.Open.ID != b.sweptState.Open.ID {
		err = errors.Join(err, b.sweep(ctx, state, b.sweptState.LatestID, state.IsFinal))
	}
	// A retry does not help against a corrupt object. The next full sweep reports it again.
	if err == nil || errors.Is(err, checksum.ErrCorrupt) {
		b.sweptState = *state
	}
	return err
}

// dropLargeListings bounds the cache: the listing of a sealed pack of small objects is obsolete after its merge.
func (b *Backend) dropLargeListings(state *catalog.Catalog) {
	const maxSealedObjectCount = 128
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for id, listing := range b.listings {
		if last := len(state.Sealed) - 1; len(listing) > maxSealedObjectCount && last >= 0 && id.Compare(state.Sealed[last].ID) < 0 {
			delete(b.listings, id)
		}
	}
}

// sweep cleans the packs from first on, and stops at the first one for which include is false.
func (b *Backend) sweep(ctx context.Context, state *catalog.Catalog, first catalog.PackID, include func(catalog.PackID) bool) error {
	var objects []object
	var failures error
	err := b.listObjects(ctx, b.prefix, b.formatKey(object{pack: first}), func(item object) bool {
		if !include(item.pack) {
			return false
		}
		if len(objects) > 0 && objects[0].pack != item.pack {
			failures, objects = errors.Join(failures, b.cleanPack(ctx, state, objects)), nil
		}
		objects = append(objects, item)
		return true
	})
	if err == nil && len(objects) > 0 {
		err = b.cleanPack(ctx, state, objects)
	}
	return errors.Join(failures, err)
}

// cleanPack processes all objects of one pack that is sealed or garbage.
func (b *Backend) cleanPack(ctx context.Context, state *catalog.Catalog, objects []object) error {
	pack, found := state.FindPack(objects[0].pack)
	if !found {
		return b.deleteObjects(ctx, objects)
	}
	merged := object{pack.ID, catalog.Extent{End: pack.Length}}
	if !slices.Contains(objects, merged) {
		committedCount := len(objects)
		for committedCount > 0 && objects[committedCount-1].extent.Start >= pack.Length {
			committedCount--
		}
		// A forced recovery can leave a pack shorter than its merged object.
		hasUncommittedEnd := slices.ContainsFunc(objects[:committedCount], func(item object) bool { return item.extent.End > pack.Length })
		if !hasUncommittedEnd && (pack.Length >= int64(committedCount)*minMeanObjectBytes || len(pack.Removed) > 0) {
			return b.deleteObjects(ctx, objects[committedCount:])
		}
		if err := b.mergeObjects(ctx, pack, objects); err != nil {
			return err
		}
	}
	return b.deleteObjects(ctx, slices.DeleteFunc(objects, func(item object) bool { return item == merged }))
}

func (b *Backend) mergeObjects(ctx context.Context, pack catalog.Pack, objects []object) error {
	release, err := b.bucket.reserveMemory(ctx, readPackCopyCount*pack.Length)
	if err != nil {
		return err
	}
	defer release()
	tags, err := b.listEntityTags(ctx, pack.ID)
	if err != nil {
		return fmt.Errorf("list the objects of pack %s: %w", pack.ID, err)
	}
	data, invalid, err := b.readPack(ctx, pack, objects)
	if err != nil {
		return err
	}
	if len(invalid) > 0 {
		return fmt.Errorf("merge %d objects of pack %s: %w", len(objects), pack.ID, checksum.ErrCorrupt)
	}
	// A successor may have merged and purged the pack while this node was paused.
	ctx, cancel := context.WithTimeout(ctx, b.getRewriteTimeout(pack))
	defer cancel()
	if current, err := b.listEntityTags(ctx, pack.ID); err != nil || len(current) != len(objects) || !maps.Equal(current, tags) {
		return errors.Join(err, fmt.Errorf("the objects of pack %s may have changed during their merge", pack.ID))
	}
	return b.putObject(ctx, object{pack.ID, catalog.Extent{End: pack.Length}}, data)
}

// readPack returns the committed bytes of a pack, and the required segments that are absent from objects or corrupt.
func (b *Backend) readPack(ctx context.Context, pack catalog.Pack, objects []object) (data []byte, invalid catalog.ExtentSet, err error) {
	data, invalid = make([]byte, pack.Length), catalog.ExtentSet{{End: pack.Length}}
	var mutex sync.Mutex
	err = forEachObject(ctx, objects, func(ctx context.Context, item object) error {
		extent := catalog.Extent{Start: item.extent.Start, End: min(item.extent.End, pack.Length)}
		if extent.Length() <= 0 {
			return nil
		}
		content := make([]byte, extent.Length())
		if err := b.getObjectRange(ctx, item, extent.Start, content); err != nil {
			return err
		}
		valid := segment.FindValidExtents(content, segment.Location{LogID: b.logID, Pack: pack.ID, Offset: extent.Start})
		mutex.Lock()
		defer mutex.Unlock()
		for _, part := range invalid.Intersect(catalog.ExtentSet{extent}) { // Objects overlap during a merge.
			copy(data[part.Start:part.End], content[part.Start-extent.Start:])
		}
		invalid = invalid.Subtract(valid)
		return nil
	})
	return data, invalid.Intersect(pack.GetExtents()), err
}

func (b *Backend) deleteObjects(ctx context.Context, objects []object) error {
	return forEachObject(ctx, objects, func(ctx context.Context, item object) error {
		key := b.formatKey(item)
		if err := b.bucket.client.RemoveObject(ctx, b.bucket.name, key, minio.RemoveObjectOptions{}); err != nil {
			return fmt.Errorf("delete object %s: %w", key, err)
		}
		return nil
	})
}

func forEachObject[Object any](ctx context.Context, objects []Object, process func(context.Context, Object) error) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(requestConcurrency)
	for _, item := range objects {
		requests.Go(func() error { return process(ctx, item) })
	}
	return requests.Wait()
}
