package s3

import (
	"context"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// FindLosses returns the segments that no object holds, and the corrupt ones of the packs in which a read has failed its checksum.
func (b *Backend) FindLosses(ctx context.Context, state *catalog.Catalog) (losses []catalog.Loss, err error) {
	listed := make(map[catalog.PackID]catalog.ExtentSet)
	err = b.listObjects(ctx, b.prefix, "", func(item object) bool {
		listed[item.pack] = listed[item.pack].Add(item.extent)
		return true
	})
	if err != nil {
		return nil, err
	}
	for _, pack := range state.ListPacks() {
		lost := pack.GetExtents()
		if _, isSuspect := b.suspects.Load(pack.ID); !isSuspect {
			lost = lost.Subtract(listed[pack.ID])
		}
		if lost, err = b.FindInvalidSegments(ctx, pack, lost); err != nil {
			return nil, err
		}
		for _, extent := range lost {
			losses = append(losses, catalog.Loss{Pack: pack.ID, Extent: extent})
		}
	}
	return losses, nil
}

// FindInvalidSegments returns the part of candidates for which no object has valid bytes. It reads the whole pack unless candidates is empty.
func (b *Backend) FindInvalidSegments(ctx context.Context, pack catalog.Pack, candidates catalog.ExtentSet) (catalog.ExtentSet, error) {
	if len(candidates) == 0 {
		return candidates, nil
	}
	release, err := b.bucket.reserveMemory(ctx, readPackCopyCount*pack.Length)
	if err != nil {
		return nil, err
	}
	defer release()
	// A listing that overlaps the merge of a pack may miss both the old objects and the new one. A pack is merged once.
	for attempt := 0; attempt < 2 && len(candidates) > 0; attempt++ {
		objects, err := b.listPackObjects(ctx, pack.ID)
		if err != nil {
			return nil, err
		}
		_, invalid, err := b.readPack(ctx, pack, objects)
		if err != nil {
			return nil, err
		}
		candidates = candidates.Intersect(invalid)
	}
	return candidates, nil
}
