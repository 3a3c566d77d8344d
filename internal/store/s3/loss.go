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
		// A listing that overlaps the merge of a pack may miss both the old objects and the new one. A pack is merged once.
		for attempt := 0; attempt < 2 && len(lost) > 0; attempt++ {
			objects, err := b.listPackObjects(ctx, pack.ID)
			if err != nil {
				return nil, err
			}
			_, invalid, err := b.readPack(ctx, pack, objects)
			if err != nil {
				return nil, err
			}
			lost = lost.Intersect(invalid)
		}
		for _, extent := range lost {
			losses = append(losses, catalog.Loss{Pack: pack.ID, Extent: extent})
		}
	}
	return losses, nil
}
