package store

import (
	"context"
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// A trace expires with the pack of its first page, but its retention counts from its latest trigger. Packs outlive the
// retention by Config.getExpiryMargin, which covers triggers in quick succession. The page of a later trigger carries
// copies of all earlier revisions, and so becomes the first page. See journal/store-retention.md.
const (
	// maxCarriedBytes bounds the copies in one segment.
	maxCarriedBytes = 256 << 20
	// carryTimeout bounds the delay that reading the span data for those copies causes.
	carryTimeout = 5 * time.Second
)

// getLatestTriggerTime returns the acceptance time of the latest named trigger of a trace that is not finished, in Unix
// microseconds, or zero.
func (s *Shard) getLatestTriggerTime(id model.TraceID) (latest int64) {
	for _, trigger := range s.node.coordinator.GetPendingTriggers(s.number, id) {
		if trigger.Name != "" {
			latest = max(latest, trigger.AcceptedAtUnixMicro)
		}
	}
	return latest
}

// outlivesPack reports whether a pending trigger requires the trace for longer than a pack that was last written at
// writtenAtUnixMicro is kept.
func (s *Shard) outlivesPack(id model.TraceID, writtenAtUnixMicro int64) bool {
	return s.getLatestTriggerTime(id) > writtenAtUnixMicro+s.node.config.getExpiryMargin().Microseconds()
}

// carryEarlierRevisions adds copies to the pages that need them. Where it cannot, it returns the oldest pack that must be
// retained instead, which delays the expiry of all later packs too.
func (s *Shard) carryEarlierRevisions(ctx context.Context, builder *segment.Builder) (retained catalog.PackID, err error) {
	var indexes []int
	var ids []model.TraceID
	var revision model.Revision
	cutoff := time.Now().Add(-s.node.config.getExpiryMargin()).UnixMicro()
	for index := range builder.Count() {
		builder.GetRevision(index, &revision)
		if header := &revision.Header; header.Revision > 1 && header.Revision != discardedRevision &&
			header.AcceptedAtUnixMicro < cutoff && s.outlivesPack(header.TraceID, header.AcceptedAtUnixMicro) {
			indexes, ids = append(indexes, index), append(ids, header.TraceID)
		}
	}
	if len(ids) == 0 {
		return retained, nil
	}
	var state *catalog.Catalog
	var traces []tracePages
	err = s.readIndexed(ctx, func(current *catalog.Catalog) error {
		locations, err := s.index.FindPages(current, ids)
		if state = current; err == nil {
			traces, err = s.readPages(ctx, state, ids, locations, false)
		}
		return err
	})
	if err != nil {
		return retained, err
	}
	ctx, cancel := context.WithTimeout(ctx, carryTimeout)
	defer cancel()
	retainedPosition, sizeLimit := int64(math.MaxInt64), builder.Size()+maxCarriedBytes
	for rank, trace := range traces {
		builder.GetRevision(indexes[rank], &revision)
		pack, _ := state.FindPackAt(trace.firstPosition)
		switch {
		case len(trace.pages) == 0: // The trigger was accepted while the pack expired.
			if revision.Header.Revision = 1; MarkStorageLoss(&revision, true, "earlier spans of this trace have expired") == nil {
				builder.Replace(indexes[rank], &revision, nil)
			}
		case !s.outlivesPack(ids[rank], pack.WrittenAtUnixMicro):
		case builder.Size() < sizeLimit && s.copyEarlierRevisions(ctx, builder, indexes[rank], &revision):
		case pack.Position < retainedPosition:
			retained, retainedPosition = pack.ID, pack.Position
		}
	}
	return retained, nil
}

func (s *Shard) copyEarlierRevisions(ctx context.Context, builder *segment.Builder, index int, revision *model.Revision) (isCopied bool) {
	earlier, err := s.Lookup(ctx, []model.TraceID{revision.Header.TraceID}, true)
	if isCopied = err == nil && len(earlier[0]) > 0; isCopied {
		builder.Replace(index, revision, earlier[0])
	}
	return isCopied
}

// limitExpiry lowers startPosition to the first pack whose revisions a pending trigger has yet to carry.
func (s *Shard) limitExpiry(state *catalog.Catalog, startPosition int64) int64 {
	expiring := *state
	indexedPosition, _ := s.index.GetPositions()
	expiring.EndPosition = min(startPosition, indexedPosition)
	ids := s.node.coordinator.ListPendingTraces(s.number)
	// An index that is being rebuilt must not stop the expiry, which may be what removes the damage.
	locations, _ := s.index.FindPages(&expiring, ids)
	for index, pages := range locations {
		if len(pages) > 0 {
			if pack, _ := state.FindPackAt(pages[0].Position); s.outlivesPack(ids[index], pack.WrittenAtUnixMicro) {
				startPosition = min(startPosition, pack.Position)
			}
		}
	}
	return startPosition
}
