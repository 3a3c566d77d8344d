package s3

import (
	"context"
	"errors"
	"maps"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// ErasePages applies Pack.Erased to the objects, if leading is set, and reports whether none is left. Calls must not
// overlap with each other or with Maintain.
func (b *Backend) ErasePages(ctx context.Context, state *catalog.Catalog, leading bool) (isFinished bool, failures error) {
	maps.DeleteFunc(b.erasedBytes, func(id catalog.PackID, _ int64) bool { return !leading || state.IsGarbage(id) })
	for _, pack := range state.Sealed {
		if erasedBytes := pack.Erased.CountBytes(); leading && erasedBytes != b.erasedBytes[pack.ID] {
			err := b.erasePack(ctx, pack)
			if failures = errors.Join(failures, err); err == nil {
				b.erasedBytes[pack.ID] = erasedBytes
			}
		}
	}
	isSwept := !leading || b.sweptState.LatestID == state.LatestID // The sweep deletes the uncommitted copies.
	return failures == nil && isSwept, failures
}

// erasePack replaces each object under its own key, because an erasure changes no offset.
func (b *Backend) erasePack(ctx context.Context, pack catalog.Pack) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	var objects []object
	err := b.listObjects(ctx, b.formatPackPrefix(pack.ID), "", func(item object) bool {
		objects = append(objects, item)
		return true
	})
	if err != nil {
		return err
	}
	return forEachObject(ctx, objects, func(ctx context.Context, item object) error {
		readAt := func(offset int64, buffer []byte) error { return b.getObjectRange(ctx, item, offset, buffer) }
		if segment.ArePagesErased(catalog.ExtentSet{item.extent}.Intersect(pack.Erased), readAt) {
			return nil
		}
		data := make([]byte, item.extent.Length())
		if err := readAt(item.extent.Start, data); err != nil {
			return err
		}
		if err := segment.ErasePages(data, segment.Location{LogID: b.logID, Pack: pack.ID, Offset: item.extent.Start}, pack.Erased); err != nil {
			return err
		}
		return b.putObject(ctx, item, data)
	})
}
