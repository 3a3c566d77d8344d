package s3

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// packDamage is what one replica knows of a pack in which a read has failed.
type packDamage struct {
	suspected  catalog.ExtentSet // The objects that overlap it await the next inspection.
	invalid    catalog.ExtentSet // The result of the last inspection.
	verifiedAt time.Time
}

// AddSuspects makes InspectDamage look at the packs of suspects, and read the objects that hold their extents.
func (b *Backend) AddSuspects(suspects ...catalog.Loss) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, suspect := range suspects {
		if damage := b.damages[suspect.Pack]; suspect.Extent.Length() > 0 {
			damage.suspected = damage.suspected.Add(suspect.Extent)
			b.damages[suspect.Pack] = damage
		}
	}
}

// CountDamagedBytes returns the bytes of state for which InspectDamage has found no valid object.
func (b *Backend) CountDamagedBytes(state *catalog.Catalog) (count int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for id, damage := range b.damages {
		if pack, found := state.FindPack(id); found {
			count += damage.invalid.Intersect(pack.GetExtents()).CountBytes()
		}
	}
	return count
}

// InspectDamage inspects each suspected or damaged pack once per interval, and returns the damage that it finds. Calls must not overlap.
func (b *Backend) InspectDamage(ctx context.Context, state *catalog.Catalog, interval time.Duration) (found []catalog.Loss, failures error) {
	b.mutex.Lock()
	maps.DeleteFunc(b.damages, func(id catalog.PackID, damage packDamage) bool {
		return state.IsGarbage(id) || len(damage.suspected)+len(damage.invalid) == 0 && time.Since(damage.verifiedAt) >= interval
	})
	damages := maps.Clone(b.damages)
	b.mutex.Unlock()
	for id, damage := range damages {
		pack, isCommitted := state.FindPack(id)
		if !isCommitted || time.Since(damage.verifiedAt) < interval {
			continue
		}
		suspected := damage.suspected
		for _, extent := range damage.invalid {
			suspected = suspected.Add(extent)
		}
		invalid, err := b.findDamagedExtents(ctx, pack, suspected)
		if err == nil && len(invalid) > 0 { // A listing that overlaps the merge of a pack may miss both the old objects and the new one.
			invalid, err = b.findDamagedExtents(ctx, pack, suspected)
		}
		b.mutex.Lock()
		current := b.damages[id]
		if current.verifiedAt = time.Now(); err == nil {
			current.suspected, current.invalid = current.suspected.Subtract(damage.suspected), invalid
		}
		b.damages[id] = current
		b.mutex.Unlock()
		for _, extent := range invalid {
			b.suspects.Store(id, true) // FindLosses may run on another replica than the read that failed.
			found = append(found, catalog.Loss{Pack: id, Extent: extent})
		}
		failures = errors.Join(failures, err)
	}
	return found, failures
}

// findDamagedExtents returns the required segments that no object holds. It verifies only the objects that overlap suspected.
func (b *Backend) findDamagedExtents(ctx context.Context, pack catalog.Pack, suspected catalog.ExtentSet) (catalog.ExtentSet, error) {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	objects, err := b.listPackObjects(ctx, pack.ID)
	if err != nil {
		return nil, err
	}
	var held []catalog.Extent
	var mutex sync.Mutex
	err = forEachObject(ctx, objects, func(ctx context.Context, item object) (err error) {
		valid := catalog.ExtentSet{item.extent}
		if len(valid.Intersect(suspected)) > 0 {
			data := io.NewSectionReader(b.newObjectReader(ctx, item), item.extent.Start, item.extent.Length())
			valid, err = segment.ScanValidExtents(data, segment.Location{LogID: b.logID, Pack: pack.ID, Offset: item.extent.Start})
		}
		mutex.Lock()
		defer mutex.Unlock()
		held = append(held, valid...)
		return err
	})
	if err != nil {
		return nil, err
	}
	return pack.GetExtents().Subtract(catalog.NewExtentSet(held)), nil
}
