package erasure

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

// verification is the result of comparing all fragments of a blob with the checksums of its payloads.
type verification struct {
	fragments    []catalog.Fragment // The files to which the result applies.
	inconsistent fragmentSet
	corruptBytes int64 // Of the payloads that the fragments cannot supply.
}

func (v verification) hasDamage() bool { return v.inconsistent != 0 || v.corruptBytes > 0 }

// verifier holds what this replica has learned as a leader. Releases up to f6c4e16 could rebuild a fragment with wrong
// bytes under valid piece checksums, so each replica verifies all rebuilt blobs once, without waiting for the scrub.
type verifier struct {
	isFirstPassFinished atomic.Bool

	mutex   sync.Mutex
	results map[catalog.BlobID]verification
}

func (v *verifier) findResult(blob *catalog.Blob) (verification, bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if result := v.results[blob.ID]; slices.Equal(result.fragments, blob.Fragments) {
		return result, true
	}
	return verification{}, false
}

// awaitsFirstPass reports whether nothing is known yet about the rebuilt fragments of a blob.
func (v *verifier) awaitsFirstPass(blob *catalog.Blob) bool {
	_, isVerified := v.findResult(blob)
	return !isVerified && !v.isFirstPassFinished.Load() && hasRebuiltFragment(blob)
}

func (v *verifier) removeExpiredResults(state *catalog.Catalog) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	maps.DeleteFunc(v.results, func(id catalog.BlobID, _ verification) bool {
		_, found := state.FindBlob(id)
		return !found
	})
}

func hasRebuiltFragment(blob *catalog.Blob) bool {
	return slices.ContainsFunc(blob.Fragments, func(stored catalog.Fragment) bool { return stored.Version.Generation > 0 })
}

// loadBlob fetches and decodes a closed blob, and records what that shows. The caller holds maintenanceMutex.
func (s *Shard) loadBlob(ctx context.Context, blob *catalog.Blob, unverified fragmentSet) (*blobContent, error) {
	payloads, err := s.ListPayloads(ctx, blob)
	if err != nil {
		return nil, fmt.Errorf("list the payloads of blob %s: %w", blob.ID, err)
	}
	content := s.fetchBlob(ctx, blob, unverified)
	if content.decodeFiles(payloads); content.failures != nil {
		return content, nil
	}
	result := verification{blob.Fragments, content.inconsistent, content.corrupt.CountBytes()}
	if known, _ := s.verifier.findResult(blob); result.inconsistent&^known.inconsistent != 0 || result.corruptBytes > known.corruptBytes {
		s.cluster.Logger.Error("fragments do not match the checksums of their traces", "shard", s.Number, "blob", blob.ID, "unrecoverable_bytes", result.corruptBytes)
		s.auditSchedule.latest = time.Time{}
	}
	s.verifier.mutex.Lock()
	defer s.verifier.mutex.Unlock()
	s.verifier.results[blob.ID] = result
	return content, nil
}

// verifyBlob has no effect on a blob that was never rebuilt, or while a member that holds a fragment of it is down.
func (s *Shard) verifyBlob(ctx context.Context, id catalog.BlobID) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	blob, _ := s.GetCatalog().FindBlob(id)
	view := s.cluster.getView()
	isAwaited := func(stored catalog.Fragment) bool { return view.isMember(stored.Node) && !view.nodes[stored.Node].isUp }
	if !hasRebuiltFragment(&blob) || len(view.ring) == 0 || slices.ContainsFunc(blob.Fragments, isAwaited) || s.GetLeadingTerm() == 0 {
		return nil
	}
	if err := s.cluster.rebuilds.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.cluster.rebuilds.Release(1)
	content, err := s.loadBlob(ctx, &blob, 0)
	if err != nil {
		return err
	}
	return content.failures
}

// verifyRebuiltBlobs continues the first pass for at most maxRepairRoundTime, if this node leads. The pass ends once every rebuilt
// blob is verified or repaired.
func (s *Shard) verifyRebuiltBlobs(ctx context.Context) (firstFailure error) {
	if s.verifier.isFirstPassFinished.Load() || s.GetLeadingTerm() == 0 {
		return nil
	}
	blobs, startTime, isFinished := s.GetCatalog().ClosedBlobs, time.Now(), true
	for _, index := range rand.Perm(len(blobs)) {
		blob := &blobs[index]
		if s.verifier.awaitsFirstPass(blob) && time.Since(startTime) < maxRepairRoundTime {
			firstFailure = cmp.Or(firstFailure, s.verifyBlob(ctx, blob.ID))
		}
		result, _ := s.verifier.findResult(blob)
		isFinished = isFinished && !s.verifier.awaitsFirstPass(blob) && !result.hasDamage()
	}
	if !isFinished {
		return firstFailure
	}
	s.verifier.isFirstPassFinished.Store(true)
	return durable.WriteFile(s.VerifiedMarkerPath, nil)
}
