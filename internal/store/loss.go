package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// maxLossFingerprints bounds the catalog's list of the traces in one lost extent.
const maxLossFingerprints = 16384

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
		loss.Fingerprints = s.fetchLostTraces(ctx, loss)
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
	packs := s.getCatalog().ListPacks()
	if len(packs) == 0 {
		return time.Time{}
	}
	return time.UnixMicro(packs[len(packs)-1].WrittenAtUnixMicro)
}

// fetchLostTraces returns the value of loss.Fingerprints, which is known if any replica indexed the segments before the loss.
func (s *Shard) fetchLostTraces(ctx context.Context, loss catalog.Loss) []model.Fingerprint {
	fingerprints := s.listLostTraces(loss)
	if len(fingerprints) == 0 {
		for _, listed := range peer.QueryAll[lostTraces](ctx, silentNodeTimeout, s.peers, s.peers.ListPeers(), "/lost-traces", loss) {
			if len(listed.Fingerprints) > len(fingerprints) {
				fingerprints = listed.Fingerprints
			}
		}
	}
	return fingerprints
}

type lostTraces struct {
	Fingerprints []model.Fingerprint `json:"fingerprints"`
}

func (s *Shard) serveLostTraces(_ context.Context, loss catalog.Loss) (lostTraces, error) {
	return lostTraces{s.listLostTraces(loss)}, nil
}

// listLostTraces returns the value of loss.Fingerprints from this replica's index.
func (s *Shard) listLostTraces(loss catalog.Loss) (fingerprints []model.Fingerprint) {
	state := s.getCatalog()
	pack, found := state.FindPack(loss.Pack)
	if !found || pack.Length < loss.Extent.End {
		return nil
	}
	err := s.index.ReadTable(state, pack, func(reader *table.Reader) error {
		rows, err := reader.Match(&model.Query{})
		for _, row := range rows {
			if offset := int64(row.PageOffset); offset >= loss.Extent.Start && offset < loss.Extent.End {
				fingerprints = append(fingerprints, row.TraceID.Fingerprint())
			}
		}
		return err
	})
	if err != nil || len(fingerprints) > maxLossFingerprints {
		return nil
	}
	slices.Sort(fingerprints)
	return slices.Compact(fingerprints)
}
