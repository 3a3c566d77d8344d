package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

// maxLossTraceCount bounds the catalog's list of the traces in one lost extent.
const maxLossTraceCount = 16384

// AcceptDataLoss records the data that no node can supply as lost, and returns its size. Until then, reads that
// depend on it fail and repair keeps looking for a copy. Only an operator's command may call it, on the leader.
func (s *Shard) AcceptDataLoss(ctx context.Context) (lostBytes int64, err error) {
	if !s.IsLeading() {
		return 0, errNotLeading
	}
	state := s.getCatalog()
	losses, err := s.backend.FindLosses(ctx, state)
	if err != nil {
		return 0, fmt.Errorf("find lost segments of shard %s: %w", s.label, err)
	}
	if lostBytes, err = s.blobs.AcceptDataLoss(ctx); err != nil {
		return 0, fmt.Errorf("find lost span data of shard %s: %w", s.label, err)
	}
	for _, loss := range losses {
		loss.TraceIDs = s.fetchLostTraces(ctx, loss)
		loss.Fingerprints = listFingerprints(loss.TraceIDs)
		if err := s.propose(ctx, catalog.EncodeLoss(loss)); err != nil {
			return lostBytes, fmt.Errorf("record loss in pack %s of shard %s: %w", loss.Pack, s.label, err)
		}
		s.logger.Error("an operator declared segments lost", "pack", loss.Pack, "offset", loss.Extent.Start, "length", loss.Extent.Length())
		lostBytes += loss.Extent.Length()
	}
	return lostBytes, nil
}

// GetLastWriteTime returns the time of the shard's newest segment, or the zero time if it has none. After a forced
// recovery from an older copy, nothing else shows what the log has lost.
func (s *Shard) GetLastWriteTime() time.Time {
	state := s.getCatalog()
	if state.CountPacks() == 0 {
		return time.Time{}
	}
	return time.UnixMicro(state.GetPack(state.CountPacks() - 1).WrittenAtUnixMicro)
}

// listFingerprints returns a sorted list.
func listFingerprints(ids []model.TraceID) (fingerprints []model.Fingerprint) {
	for _, id := range ids {
		fingerprints = append(fingerprints, id.Fingerprint())
	}
	slices.Sort(fingerprints)
	return slices.Compact(fingerprints)
}

// fetchLostTraces returns the value of loss.TraceIDs, which is known if any replica indexed the segments before the loss.
func (s *Shard) fetchLostTraces(ctx context.Context, loss catalog.Loss) []model.TraceID {
	local, _ := s.serveLostTraces(ctx, loss)
	ids := local.TraceIDs
	if len(ids) == 0 {
		for _, listed := range peer.QueryAll[lostTraces](ctx, silentNodeTimeout, s.peers, s.peers.ListPeers(), "/lost-traces", loss) {
			if len(listed.TraceIDs) > len(ids) {
				ids = listed.TraceIDs
			}
		}
	}
	return ids
}

type lostTraces struct {
	TraceIDs []model.TraceID `json:"trace_ids"`
}

// serveLostTraces returns the value of loss.TraceIDs from this replica's index. It returns no error.
func (s *Shard) serveLostTraces(_ context.Context, loss catalog.Loss) (lostTraces, error) {
	state := s.getCatalog()
	pack, found := state.FindPack(loss.Pack)
	if !found || pack.Length < loss.Extent.End {
		return lostTraces{}, nil
	}
	if ids, err := s.listIndexedTraces(state, pack, loss.Extent); err == nil && len(ids) <= maxLossTraceCount {
		return lostTraces{ids}, nil
	}
	return lostTraces{}, nil
}

// listIndexedTraces returns the distinct traces that the index lists in an extent of pack.
func (s *Shard) listIndexedTraces(state *catalog.Catalog, pack catalog.Pack, extent catalog.Extent) (ids []model.TraceID, err error) {
	rows, err := s.listPackRows(state, pack)
	for _, row := range rows {
		if offset := int64(row.PageOffset); offset >= extent.Start && offset < extent.End {
			ids = append(ids, row.TraceID)
		}
	}
	return sortDistinctIDs(ids), err
}

func sortDistinctIDs(ids []model.TraceID) []model.TraceID {
	slices.SortFunc(ids, func(a, b model.TraceID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids)
}
