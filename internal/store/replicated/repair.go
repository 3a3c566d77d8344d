package replicated

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
	"golang.org/x/sync/errgroup"
)

const (
	maxPacksPerQuery = 256
	// minRefillPackCount separates a refill from the repair of a few missed segments.
	minRefillPackCount = 8
	// maxConcurrentFetches overlaps the round trips and fsyncs of small packs.
	maxConcurrentFetches = 8
	// maxRepairRoundTime keeps a long repair from delaying garbage collection.
	maxRepairRoundTime = 10 * time.Second
)

// scrubPacks verifies the packs on which a read failed, and one further pack if it is due.
func (b *Backend) scrubPacks(ctx context.Context, state *catalog.Catalog) {
	if index, isDue := b.scrubSchedule.SelectFile(time.Now(), state.CountPacks()); isDue {
		b.disk.markSuspect(state.GetPack(index).ID)
	}
	limitRate := func(file io.ReaderAt) io.ReaderAt { return b.ScrubReader.LimitRate(ctx, file) }
	for _, id := range b.disk.listUnsettled(state) {
		if !b.disk.getState(id).suspect {
			continue
		}
		pack, _ := state.FindPack(id)
		damaged, err := b.disk.verifyPack(id, pack.Removed, limitRate)
		if err != nil {
			b.Logger.Warn("pack verification failed", "pack", id, "error", err)
		}
		b.reportCorruption(id, damaged)
	}
}

func (b *Backend) reportCorruption(id catalog.PackID, damaged catalog.ExtentSet) {
	for _, extent := range damaged {
		b.CorruptBytes.Add(float64(extent.Length()))
		b.Logger.Error("segments are corrupt and will be repaired", "pack", id, "offset", extent.Start, "length", extent.Length())
	}
}

// reportCorruptionAtStart covers the packs that openDisk has scanned. Their damaged segments are not held, so no scrub finds them.
func (b *Backend) reportCorruptionAtStart() {
	for _, id := range b.disk.listPacks(func(_ catalog.PackID, local packState) bool { return !local.complete }) {
		corrupt, err := b.disk.findCorruptExtents(id)
		if err != nil {
			b.Logger.Warn("pack verification failed", "pack", id, "error", err)
		}
		b.reportCorruption(id, corrupt)
	}
}

func (b *Backend) getMissingExtents(pack catalog.Pack) catalog.ExtentSet {
	return pack.GetExtents().Subtract(b.disk.getState(pack.ID).held)
}

// heldExtents maps the text of a pack ID to the extents that a replica holds.
type heldExtents map[string]catalog.ExtentSet

func (b *Backend) serveExtents(_ context.Context, ids []catalog.PackID) (heldExtents, error) {
	answer := make(heldExtents)
	for _, id := range ids {
		answer[id.String()] = b.disk.getState(id).held
	}
	return answer, nil
}

func (b *Backend) listIncompletePacks(state *catalog.Catalog) []catalog.Pack {
	return slices.DeleteFunc(b.listUnsettledPacks(state), func(pack catalog.Pack) bool { return len(b.getMissingExtents(pack)) == 0 })
}

// querySources returns what each peer that answers holds of packs.
func (b *Backend) querySources(ctx context.Context, peers []peer.Replica, packs []catalog.Pack) map[peer.Replica]heldExtents {
	ids := make([]catalog.PackID, len(packs))
	for index, pack := range packs {
		ids[index] = pack.ID
	}
	sources := peer.QueryAll[heldExtents](ctx, peer.PollTimeout, b.Peers, peers, "/extents", ids)
	// A replica that a forced recovery or a move has left outside the group keeps its files, which may be the only copy.
	if len(b.listUnavailable(packs, sources)) > 0 {
		maps.Copy(sources, peer.QueryAll[heldExtents](ctx, peer.PollTimeout, b.Peers, b.Peers.ListNonMembers(), "/extents", ids))
	}
	return sources
}

// IsRefilling reports whether this replica is fetching many packs, all of which its peers hold. Those should then serve the reads.
func (b *Backend) IsRefilling() bool { return b.isRefilling.Load() }

// repair fetches missing segments from the peers that hold them. It never gives up on a segment, because a disk that
// is not mounted cannot be told from an empty one.
func (b *Backend) repair(ctx context.Context, state *catalog.Catalog) error {
	var failures error
	startTime := time.Now()
	isRefilling := false
	defer func() { b.isRefilling.Store(isRefilling) }()
	for packs := range slices.Chunk(b.listIncompletePacks(state), maxPacksPerQuery) {
		peers := b.Peers.ListPeers()
		sources := b.querySources(ctx, peers, packs)
		unavailable := b.listUnavailable(packs, sources)
		b.isRefilling.Store(len(packs) >= minRefillPackCount && len(unavailable) == 0)
		fetchErr := b.fetchPacks(ctx, packs, sources)
		failures = errors.Join(failures, fetchErr)
		if len(unavailable) == 0 { // Otherwise the round continues, so that a batch without a source hides no pack after it.
			if fetchErr != nil || time.Since(startTime) > maxRepairRoundTime {
				isRefilling = fetchErr == nil
				break
			}
			continue
		}
		advice := "restore a copy, or run `retrace admin force-recovery --accept-data-loss`"
		if len(sources) < len(peers) {
			advice = "start or reconnect the replicas that do not answer"
		}
		failures = errors.Join(failures, fmt.Errorf("no reachable replica holds offset %d of pack %s: %s", unavailable[0].Extent.Start, unavailable[0].Pack, advice))
		if len(sources) == 0 {
			break
		}
	}
	return failures
}

// FindLosses returns the segments of state that no replica holds. It fails if a replica that may hold one is silent.
func (b *Backend) FindLosses(ctx context.Context, state *catalog.Catalog) (losses []catalog.Loss, err error) {
	peers := b.Peers.ListPeers()
	for packs := range slices.Chunk(b.listIncompletePacks(state), maxPacksPerQuery) {
		sources := b.querySources(ctx, peers, packs)
		unavailable := b.listUnavailable(packs, sources)
		for _, replica := range peers {
			if _, answered := sources[replica]; !answered && len(unavailable) > 0 {
				return nil, fmt.Errorf("replica %s may hold pack %s and does not answer: start it, with an empty disk if its own is lost", replica.Name, unavailable[0].Pack)
			}
		}
		losses = append(losses, unavailable...)
	}
	return losses, nil
}

// listUnavailable returns the extents of packs that neither this replica nor a source holds.
func (b *Backend) listUnavailable(packs []catalog.Pack, sources map[peer.Replica]heldExtents) (unavailable []catalog.Loss) {
	for _, pack := range packs {
		missing := b.getMissingExtents(pack)
		for _, held := range sources {
			missing = missing.Subtract(held[pack.ID.String()])
		}
		for _, extent := range missing {
			unavailable = append(unavailable, catalog.Loss{Pack: pack.ID, Extent: extent})
		}
	}
	return unavailable
}

// fetchPacks returns the first failure. It does not ask a source again that has failed.
func (b *Backend) fetchPacks(ctx context.Context, packs []catalog.Pack, sources map[peer.Replica]heldExtents) error {
	var failedSources sync.Map
	var fetches errgroup.Group
	fetches.SetLimit(maxConcurrentFetches)
	startTime := time.Now()
	for _, pack := range packs {
		if !b.HasSpace() {
			return errors.Join(fetches.Wait(), errDiskFull)
		}
		if time.Since(startTime) > maxRepairRoundTime {
			break
		}
		fetches.Go(func() error { return b.fetchPack(ctx, pack, sources, &failedSources) })
	}
	return fetches.Wait()
}

// fetchPack spreads the packs over the sources by the random order of map iteration.
func (b *Backend) fetchPack(ctx context.Context, pack catalog.Pack, sources map[peer.Replica]heldExtents, failedSources *sync.Map) (failures error) {
	for source, held := range sources {
		for _, extent := range b.getMissingExtents(pack).Intersect(held[pack.ID.String()]) {
			if _, hasFailed := failedSources.Load(source); hasFailed {
				break
			}
			if err := b.fetchExtent(ctx, source, pack.ID, extent); err != nil {
				failures = errors.Join(failures, fmt.Errorf("repair pack %s: %w", pack.ID, err))
				failedSources.Store(source, true)
			}
		}
	}
	return failures
}

// fetchExtent stores those segments of extent that are valid on source.
func (b *Backend) fetchExtent(ctx context.Context, source peer.Replica, id catalog.PackID, extent catalog.Extent) error {
	weight := min(extent.Length(), b.MaxBufferBytes)
	if err := b.repairMemory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer b.repairMemory.Release(weight)
	ctx, cancel := context.WithTimeout(ctx, peer.GetTransferTimeout(extent.Length()))
	defer cancel()
	if extent.Length() > b.MaxBufferBytes {
		return b.fetchLargeExtent(ctx, source, id, extent)
	}
	buffer := bufferpool.Bytes.Get(int(extent.Length()))
	defer bufferpool.Bytes.Put(buffer)
	data, err := b.Peers.Fetch(ctx, source, formatRangePath(id, extent), buffer)
	if err != nil {
		return err
	}
	for _, valid := range segment.FindValidExtents(data, segment.Location{LogID: b.LogID, Pack: id, Offset: extent.Start}) {
		if err := b.disk.write(id, valid.Start, data[valid.Start-extent.Start:valid.End-extent.Start]); err != nil {
			return err
		}
		b.RepairedBytes.Add(float64(valid.Length()))
	}
	return nil
}

// fetchLargeExtent verifies the segments in a temporary file. Unverified bytes must not replace the valid pages of a damaged segment.
func (b *Backend) fetchLargeExtent(ctx context.Context, source peer.Replica, id catalog.PackID, extent catalog.Extent) error {
	file, err := os.CreateTemp(b.Directory, "*"+packSuffix+".tmp")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	if err := b.Peers.CopyBody(ctx, source, formatRangePath(id, extent), file); err != nil {
		return err
	}
	segments, err := segment.ScanValidExtents(io.NewSectionReader(file, 0, extent.Length()), segment.Location{LogID: b.LogID, Pack: id, Offset: extent.Start})
	if err != nil {
		return err
	}
	for _, valid := range segments {
		err := b.disk.writeExtent(id, valid, func(pack *os.File) error {
			_, err := io.CopyN(io.NewOffsetWriter(pack, valid.Start), io.NewSectionReader(file, valid.Start-extent.Start, valid.Length()), valid.Length())
			return err
		})
		if err != nil {
			return err
		}
		b.RepairedBytes.Add(float64(valid.Length()))
	}
	return nil
}
