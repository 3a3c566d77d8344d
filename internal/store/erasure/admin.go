package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const closeRetryDelay = 10 * time.Millisecond

// CloseAllBlobs returns nil once every blob that had a stripe before the call is closed.
func (s *Shard) CloseAllBlobs(ctx context.Context) error {
	for latest := s.StartNewBlob(); s.GetLeadingTerm() != 0; {
		if err := s.CloseBlobs(ctx); err != nil || s.GetCatalog().IsBlobClosed(latest) {
			return err
		}
		if !wait.Sleep(ctx, closeRetryDelay) {
			return ctx.Err()
		}
	}
	return errors.New("this node does not lead the shard")
}

// ErasePayloads rewrites the closed blobs that hold the payloads, with zeros in their place. The earlier files become
// garbage.
func (s *Shard) ErasePayloads(ctx context.Context, payloads []segment.Pointer) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	state, extentsByBlob := s.GetCatalog(), make(map[catalog.BlobID][]catalog.Extent)
	for _, payload := range payloads {
		if blob, found := state.FindBlob(payload.Stripe.Blob); found {
			extentsByBlob[blob.ID] = append(extentsByBlob[blob.ID], blob.GetDataExtent(payload.Stripe.Extent, payload.Range))
		}
	}
	for id, extents := range extentsByBlob {
		blob, _ := state.FindBlob(id)
		if err := s.eraseData(ctx, blob, catalog.NewExtentSet(extents)); err != nil {
			return err
		}
	}
	return nil
}

// EraseLostStripes is ErasePayloads for whole stripes whose segments are lost. They leave Blob.Extents, so Blob.IsLost covers them if such a segment returns.
func (s *Shard) EraseLostStripes(ctx context.Context, id catalog.BlobID, stripes catalog.ExtentSet) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	blob, _ := s.GetCatalog().FindBlob(id)
	var erased catalog.ExtentSet
	for _, stripe := range stripes.Intersect(blob.Extents) {
		erased = erased.Add(getStripeData(&blob, stripe))
	}
	if len(erased) == 0 {
		return nil
	}
	return s.eraseData(ctx, blob, erased)
}

func (s *Shard) eraseData(ctx context.Context, blob catalog.Blob, erased catalog.ExtentSet) error {
	placement, writable := s.cluster.listWritable()
	nodes := placement.withParityOf(blob.Layout).completeLayout(make([]string, blob.DataCount), blob.DataCount, writable)
	if nodes == nil { // The rewrite frees its earlier files, so it may use the space below --min-free-disk.
		placement, writable = s.cluster.listResponsive(func(status nodeStatus) bool { return status.IsDiskLow && !status.CanUseReserve })
		nodes = placement.withParityOf(blob.Layout).completeLayout(make([]string, blob.DataCount), blob.DataCount, writable)
	}
	if nodes == nil {
		return fmt.Errorf("rewrite blob %s: only %d of %d coordinators can take fragments", blob.ID, len(writable), len(placement.ring))
	}
	sources := blob
	if blob.IsLossAccepted { // The rewrite gives up what its sources lack, and successors may hold the only copy.
		sources = s.takeFullInventory(ctx).selectSources(blob)
	}
	rebuilt, err := s.rebuildBlob(ctx, blob, sources, nodes, nil, erased)
	if err != nil {
		return err
	}
	return s.commitBlobs(ctx, rebuilt)
}

// RemoveUncommitted deletes, on every node that answers, the bytes that the catalog does not refer to. It returns the
// members that did not answer. Audit does the same when they return.
func (s *Shard) RemoveUncommitted(ctx context.Context) (silentNodes []string, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	clear(s.trimmed) // An abandoned write may have arrived after the trim.
	taken := s.takeFullInventory(ctx)
	return slices.DeleteFunc(slices.Clone(taken.ring), taken.hasAnswered), s.removeUncommitted(ctx, taken)
}

// AcceptDataLoss lets the repair give up the data that too few fragments hold, and returns its size. It fails if a
// member that may hold such a fragment is silent.
func (s *Shard) AcceptDataLoss(ctx context.Context) (lostBytes int64, err error) {
	if err := s.CloseAllBlobs(ctx); err != nil {
		return 0, err
	}
	taken := s.takeFullInventory(ctx)
	var ids []catalog.BlobID
	for _, blob := range taken.state.ClosedBlobs {
		count, err := s.countLostBytes(ctx, taken, &blob)
		if err != nil {
			return 0, err
		}
		// Successors may lack the traces of a purge that a forced recovery has undone.
		hasTooFewFragments, sources := count > 0, taken.selectSources(blob)
		if !slices.Equal(sources.Fragments, blob.Fragments) {
			if count, err = s.countLostBytes(ctx, taken, &sources); err != nil {
				return 0, err
			}
		}
		result, _ := s.verifier.findResult(&sources)
		if count += result.corruptBytes; (hasTooFewFragments || count > 0) && !blob.IsLossAccepted {
			ids, lostBytes = append(ids, blob.ID), lostBytes+count
		}
	}
	if len(ids) == 0 {
		return 0, nil
	}
	return lostBytes, s.Propose(ctx, catalog.EncodeBlobLoss(ids))
}

// countLostBytes reads the blob only if the result depends on a file that is damaged in part.
func (s *Shard) countLostBytes(ctx context.Context, taken *inventory, blob *catalog.Blob) (count int64, err error) {
	var unusable fragmentSet
	var hasDamagedFile bool
	for index, stored := range blob.Fragments {
		if taken.isIntact(blob, index) {
			continue
		}
		_, exists := taken.findFile(blob, index)
		unusable, hasDamagedFile = unusable|1<<index, hasDamagedFile || exists
		if index < blob.DataCount {
			count += blob.Extents.CountBytes()
		}
		if taken.isMember(stored.Node) && !taken.hasAnswered(stored.Node) {
			err = fmt.Errorf("coordinator %s may hold blob %s and does not answer: start it, with an empty disk if its own is lost", stored.Node, blob.ID)
		}
	}
	if len(listSources(blob, unusable)) == blob.DataCount {
		return 0, nil
	}
	if err == nil && hasDamagedFile {
		content := s.fetchBlob(ctx, blob, unusable)
		return content.countLostBytes(), content.failures
	}
	return count, err
}
