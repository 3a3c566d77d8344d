package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// purgeDelay collects deletions, so that a pack or a blob is rewritten once for all of them.
	purgeDelay         = time.Hour
	purgeCheckInterval = time.Minute
	// silentNodeTimeout is how long a purge waits for a replica's answer before it finishes without that replica.
	silentNodeTimeout = 10 * time.Second
	// tombstoneLifetime is how long a deleted trace stays deleted despite new triggers and spans.
	tombstoneLifetime = 24 * time.Hour
)

// purger is the state of the removal of deleted traces from the disks.
type purger struct {
	mutex sync.Mutex // Serializes purges.
	// packRewriteCount is the Catalog.RewriteCount up to which this replica's packs are erased.
	packRewriteCount atomic.Int64
	// startedAtUnixMicro is the start of this replica's last successful purge.
	startedAtUnixMicro atomic.Int64
	// isRequested makes a purge due at once, and demand wakes its task.
	isRequested atomic.Bool
	demand      wait.Signal
}

// deletedPage is a page that the index lists for a trace with a tombstone.
type deletedPage struct {
	traceID  model.TraceID
	location index.Location
}

// Purge removes the span data and the search terms of all deleted traces from every node that answers, and from the
// bucket. It returns the other nodes, which follow once they are back. It fails unless this node leads.
func (s *Shard) Purge(ctx context.Context) (silentNodes []string, err error) {
	s.purger.mutex.Lock()
	defer s.purger.mutex.Unlock()
	startTime, term, tombstones := s.clock.GetTime(), s.group.GetLeadingTerm(), s.getCatalog().Tombstones
	if len(tombstones) > 0 {
		if err = s.sealEarlierWrites(ctx, term); err == nil {
			err = errors.Join(s.eraseTraces(ctx, tombstones), s.eraseUnindexedSegments(ctx, tombstones), s.eraseStripesOfLostSegments(ctx))
		}
	}
	if err == nil {
		err = s.waitForSalvage(ctx, term)
	}
	if err == nil {
		silentNodes, err = s.waitForErasure(ctx, term)
	}
	var silentHolders []string
	if bucket, isS3 := s.backend.(*s3.Backend); err == nil && isS3 {
		err = bucket.RemoveOldVersions(ctx)
	} else if err == nil {
		silentHolders, err = s.blobs.RemoveUncommitted(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("purge deleted traces of shard %s: %w", s.label, err)
	}
	s.purger.startedAtUnixMicro.Store(startTime.UnixMicro())
	return append(silentNodes, silentHolders...), nil
}

// sealEarlierWrites returns nil once every write that has started is in a sealed pack and a closed blob. Later writes
// discard the traces that are deleted now.
func (s *Shard) sealEarlierWrites(ctx context.Context, term uint64) error {
	s.importMutex.Lock()
	allocated := s.allocator.GetState(term)
	s.importMutex.Unlock()
	startedSequence := allocated.StartedSequence
	err := s.waitInTerm(ctx, term, func() bool {
		if allocated.LastSequence < startedSequence {
			allocated = s.allocator.GetState(term)
		}
		return allocated.LastSequence >= startedSequence && allocated.End.IsCommitted(s.getCatalog())
	})
	if err != nil {
		return err
	}
	latest := s.getCatalog().LatestID
	err = s.waitInTerm(ctx, term, func() bool {
		open := s.getCatalog().Open
		if open.Length == 0 || open.ID != latest {
			return true
		}
		_ = s.sealPack(ctx, term, open) // The next call sees the result.
		return false
	})
	if err != nil {
		return err
	}
	return s.blobs.CloseAllBlobs(ctx)
}

// findDeletedPages returns the pages of tombstones that are not erased yet, by pack.
func (s *Shard) findDeletedPages(state *catalog.Catalog, tombstones []catalog.Tombstone) (map[catalog.PackID][]deletedPage, error) {
	const lookupBatchSize = 1024
	pagesByPack := make(map[catalog.PackID][]deletedPage)
	for batch := range slices.Chunk(tombstones, lookupBatchSize) {
		ids := make([]model.TraceID, len(batch))
		for index, tombstone := range batch {
			ids[index] = tombstone.TraceID
		}
		found, err := s.index.FindPages(state, ids)
		if err != nil {
			return nil, err
		}
		for index, locations := range found {
			for _, location := range locations {
				if pack, _ := state.FindPackAt(location.Position); !pack.IsErased(location.Position - pack.Position) {
					pagesByPack[pack.ID] = append(pagesByPack[pack.ID], deletedPage{ids[index], location})
				}
			}
		}
	}
	return pagesByPack, nil
}

// eraseTraces continues after a pack that fails.
func (s *Shard) eraseTraces(ctx context.Context, tombstones []catalog.Tombstone) error {
	var pagesByPack map[catalog.PackID][]deletedPage
	failure := s.readIndexed(ctx, func(state *catalog.Catalog) (err error) {
		pagesByPack, err = s.findDeletedPages(state, tombstones)
		return err
	})
	for id, pages := range pagesByPack {
		if err := s.erasePages(ctx, id, pages); err != nil && !s.getCatalog().IsGarbage(id) {
			failure = err
		}
	}
	return failure
}

// eraseUnindexedSegments removes the remains of the lost segments in which this replica's index cannot locate the deleted traces.
func (s *Shard) eraseUnindexedSegments(ctx context.Context, tombstones []catalog.Tombstone) (failures error) {
	for _, pack := range s.getCatalog().Sealed {
		for _, loss := range pack.Losses {
			if pack.Removed.Contains(loss.Extent) {
				continue
			}
			isLocated, err := s.locatesDeletedTraces(ctx, pack, loss, tombstones)
			if err == nil && !isLocated {
				err = s.propose(ctx, catalog.EncodeErasure(catalog.Erasure{Pack: pack.ID, Segments: catalog.ExtentSet{loss.Extent}}))
			}
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// locatesDeletedTraces reports whether the traces of a loss are known, and the index has a page in it for each deleted one. The list may
// come from the index of another replica.
func (s *Shard) locatesDeletedTraces(ctx context.Context, pack catalog.Pack, loss catalog.Loss, tombstones []catalog.Tombstone) (isLocated bool, err error) {
	var ids []model.TraceID
	for _, tombstone := range tombstones {
		if _, isListed := slices.BinarySearch(loss.Fingerprints, tombstone.TraceID.Fingerprint()); isListed {
			ids = append(ids, tombstone.TraceID)
		}
	}
	if len(ids) == 0 {
		return len(loss.Fingerprints) > 0, nil
	}
	isInLoss := func(page index.Location) bool {
		return page.Position >= pack.Position+loss.Extent.Start && page.Position < pack.Position+loss.Extent.End
	}
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		locations, err := s.index.FindPages(state, ids)
		isLocated = !slices.ContainsFunc(locations, func(pages []index.Location) bool { return !slices.ContainsFunc(pages, isInLoss) })
		return err
	})
	return isLocated, err
}

// eraseStripesOfLostSegments removes the span data that no read can reach, because any of it may belong to a deleted trace.
func (s *Shard) eraseStripesOfLostSegments(ctx context.Context) (failures error) {
	state := s.getCatalog()
	packs := slices.DeleteFunc(state.ListPacks(), func(pack catalog.Pack) bool { return len(pack.Losses) == 0 })
	for _, blob := range state.ClosedBlobs {
		if !slices.ContainsFunc(packs, func(pack catalog.Pack) bool { return mayReferToBlob(pack, &blob) }) {
			continue
		}
		references, err := s.findBlobReferences(ctx, &blob)
		if err == nil {
			err = s.blobs.EraseLostStripes(ctx, blob.ID, references.unreferenced)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// erasePages erases the payloads before the pages, which alone say where they are.
func (s *Shard) erasePages(ctx context.Context, id catalog.PackID, pages []deletedPage) error {
	reader := pagereader.Reader{Packs: s.backend.NewReader(), State: s.getCatalog()}
	defer reader.Packs.Close()
	pack, found := reader.State.FindPack(id)
	if !found || !reader.State.IsFinal(id) || ctx.Err() != nil {
		return ctx.Err()
	}
	var extents []catalog.Extent
	var bodyOffsets []int64 // Where the first frame of a segment may be.
	erasure := catalog.Erasure{Pack: id}
	var payloads []segment.Pointer
	var hasCorruptPage bool
	bucket, isS3 := s.backend.(*s3.Backend)
	for _, deleted := range pages {
		page, isOwnPage, err := reader.ReadPage(ctx, deleted.traceID, deleted.location)
		// A purge that a forced recovery has undone may have erased the page. A page in a bucket refers to no blob.
		if isS3 && errors.Is(err, checksum.ErrCorrupt) {
			page, isOwnPage, err, hasCorruptPage = segment.Page{}, true, nil, true
		}
		if err != nil {
			return err
		}
		offset := deleted.location.Position - pack.Position
		if _, isLost := pack.GetLostExtents().Find(offset); isOwnPage || isLost {
			extents = append(extents, catalog.Extent{Start: offset, End: offset + int64(deleted.location.Length)})
		}
		if isOwnPage && page.HasPayload() {
			payloads, erasure.PayloadBytes = append(payloads, page.Payload), erasure.PayloadBytes+page.Payload.Range.Length()
		}
		if isOwnPage && page.SharedFrame.Length() > 0 {
			bodyOffsets = append(bodyOffsets, offset+page.SharedFrame.Start)
		}
	}
	if err := s.blobs.ErasePayloads(ctx, payloads); err != nil {
		return err
	}
	erasure.Pages = catalog.NewExtentSet(extents)
	erased := catalog.NewExtentSet(slices.Concat(pack.Erased, erasure.Pages))
	for _, page := range erasure.Pages {
		enclosing, _ := erased.Find(page.Start)
		bodyOffsets = append(bodyOffsets, enclosing.Start)
	}
	erasure.Segments = s.findEmptySegments(ctx, reader.Packs, id, bodyOffsets, erased)
	if hasCorruptPage {
		removed, err := s.findRemovedSegments(ctx, bucket, pack, erased)
		if err != nil {
			return err
		}
		erasure.Segments = catalog.NewExtentSet(slices.Concat(erasure.Segments, removed))
	}
	return s.propose(ctx, catalog.EncodeErasure(erasure))
}

// findRemovedSegments returns the ranges of a pack that the bucket lacks, and in which the index lists only pages of erased.
func (s *Shard) findRemovedSegments(ctx context.Context, bucket *s3.Backend, pack catalog.Pack, erased catalog.ExtentSet) (catalog.ExtentSet, error) {
	invalid, err := bucket.FindInvalidSegments(ctx, pack, pack.GetExtents())
	if err != nil {
		return nil, err
	}
	var rows []table.Row
	err = s.readIndexed(ctx, func(state *catalog.Catalog) (err error) {
		rows, err = s.listPackRows(state, pack)
		return err
	})
	return slices.DeleteFunc(invalid, func(extent catalog.Extent) bool {
		return len(erased.Intersect(catalog.ExtentSet{extent})) == 0 || slices.ContainsFunc(rows, func(row table.Row) bool {
			_, isErased := erased.Find(int64(row.PageOffset))
			return !isErased && int64(row.PageOffset) >= extent.Start && int64(row.PageOffset) < extent.End
		})
	}), err
}

// findEmptySegments returns the segments whose header ends at one of bodyOffsets and whose pages are all in erased. It leaves
// out one that it cannot read, which only costs space.
func (s *Shard) findEmptySegments(ctx context.Context, reader segment.PackReader, id catalog.PackID, bodyOffsets []int64, erased catalog.ExtentSet) catalog.ExtentSet {
	var segments []catalog.Extent
	slices.Sort(bodyOffsets)
	for _, bodyOffset := range slices.Compact(bodyOffsets) {
		// Other bytes than a header are no damage, so this read must not report them to the back end.
		offset, buffer := bodyOffset-segment.HeaderBytes, make([]byte, segment.HeaderBytes)
		if offset < 0 || reader.Read(ctx, id, offset, buffer, func([]byte) error { return nil }) != nil {
			continue
		}
		if header, err := segment.DecodeHeader(buffer); err != nil || !header.IsAt(segment.Location{LogID: s.logID, Pack: id, Offset: offset}) {
			continue
		}
		isRetained := func(row table.Row) bool {
			_, isErased := erased.Find(offset + int64(row.PageOffset))
			return !isErased
		}
		_ = s.indexer.ReadFooter(ctx, reader, id, offset, func(extent catalog.Extent, footer table.Decoded) { // An unreadable segment stays.
			if !slices.ContainsFunc(footer.ListRows(), isRetained) {
				segments = append(segments, extent)
			}
		})
	}
	return catalog.NewExtentSet(segments)
}

func (s *Shard) serveRewriteCount(context.Context, struct{}) (int64, error) {
	return min(s.purger.packRewriteCount.Load(), s.indexer.GetRewriteCount(), s.getSpanIndexRewriteCount()), nil
}

// waitForErasure waits until each replica that answers has applied the erasures of the catalog to its files.
func (s *Shard) waitForErasure(ctx context.Context, term uint64) (silentNodes []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, purgeDelay) // A replica that cannot write must not hold up the next purge.
	defer cancel()
	expected := s.getCatalog().RewriteCount
	// A former leader reports expected only after its last upload, so the bucket is inspected after the peers.
	err = s.waitInTerm(ctx, term, func() bool {
		peers := s.peers.ListPeers()
		counts := peer.QueryAll[int64](ctx, silentNodeTimeout, s.peers, peers, "/rewrite-count", struct{}{})
		silentNodes = nil
		for _, replica := range peers {
			if count, hasAnswered := counts[replica]; !hasAnswered {
				silentNodes = append(silentNodes, replica.Name)
			} else if count < expected {
				return false
			}
		}
		return true
	})
	if bucket, isS3 := s.backend.(*s3.Backend); isS3 {
		bucket.RequestRecheck()
	}
	s.purger.packRewriteCount.Store(0) // As a follower, this replica was not responsible for the bucket.
	if err == nil {
		err = s.waitInTerm(ctx, term, func() bool {
			local, _ := s.serveRewriteCount(ctx, struct{}{})
			return local >= expected
		})
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("wait for the replicas to rewrite their files: %w", err)
	}
	// A former replica applies no erasure. It deletes its files once its successors hold all data.
	for former := range peer.QueryAll[int64](ctx, peer.PollTimeout, s.peers, s.peers.ListNonMembers(), "/rewrite-count", struct{}{}) {
		silentNodes = append(silentNodes, former.Name)
	}
	return silentNodes, nil
}

// purgeIfDue purges once a deletion is purgeDelay old, and drops the tombstones that have served their time.
func (s *Shard) purgeIfDue(localTime time.Time) error {
	if !s.IsLeading() {
		return nil
	}
	return s.purgeIfDueAt(localTime.Add(s.clock.GetLag()), s.clock.FetchMajorityTime(s.ctx, localTime).Earliest)
}

// purgeIfDueAt drops tombstones by majorityTime, because that is irreversible. A zero majorityTime drops none.
func (s *Shard) purgeIfDueAt(now, majorityTime time.Time) error {
	expiredBefore, purgedBefore := max(majorityTime.Add(-tombstoneLifetime).UnixMicro(), 0), s.purger.startedAtUnixMicro.Load()
	if purgedBefore > now.UnixMicro() { // The clock was ahead.
		purgedBefore = 0
	}
	isDue := func(tombstone catalog.Tombstone) bool {
		// A deletion commits up to proposalTimeout after its time, so a purge may have missed it.
		deletedAt := tombstone.DeletedAtUnixMicro
		return deletedAt+purgeDelay.Microseconds() < expiredBefore ||
			deletedAt+proposalTimeout.Microseconds() >= purgedBefore && deletedAt+purgeDelay.Microseconds() < now.UnixMicro()
	}
	isRequested := s.purger.isRequested.Swap(false)
	if !isRequested && !slices.ContainsFunc(s.getCatalog().Tombstones, isDue) {
		return nil
	}
	// A blob can outlive the first page of a trace that was copied, and no page then locates that span data.
	expiredErr := s.eraseExpiredData(s.ctx, s.eraseExpiredStripes)
	if _, err := s.Purge(s.ctx); err != nil || expiredErr != nil {
		s.purger.isRequested.CompareAndSwap(false, isRequested || expiredErr != nil)
		return errors.Join(expiredErr, err)
	}
	return s.propose(s.ctx, catalog.EncodeExpireTombstones(expiredBefore))
}
