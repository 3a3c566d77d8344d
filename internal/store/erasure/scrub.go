package erasure

import (
	"context"
	"errors"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
)

// Scrub makes the holders verify the blobs in which a read failed and, on the leader, one further blob if it is due.
// The leader also verifies the payloads of rebuilt blobs. Calls must not overlap.
func (s *Shard) Scrub(ctx context.Context) (failures error) {
	failures = s.verifyRebuiltBlobs(ctx)
	state := s.GetCatalog()
	if index, isDue := s.scrubSchedule.SelectFile(time.Now(), state.CountBlobs()); isDue && s.GetLeadingTerm() != 0 {
		s.suspects.Store(state.GetBlob(index).ID, true)
	}
	for id := range s.suspects.Range {
		s.suspects.Delete(id)
		blob, _ := state.FindBlob(id.(catalog.BlobID))
		for index, stored := range blob.Fragments {
			if node := s.cluster.getNode(stored.Node); node.isUp {
				err := node.holder.VerifyFile(ctx, fragment.Committed{Key: fragment.NewKey(s.LogID, &blob, index), Extents: blob.Extents})
				failures = errors.Join(failures, err)
			}
		}
		failures = errors.Join(failures, s.verifyBlob(ctx, blob.ID))
	}
	return failures
}
