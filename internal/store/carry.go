package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// A trace expires with the pack of its first page, but its retention counts from its latest trigger. Packs outlive the
// retention by Config.getExpiryMargin, which covers triggers in quick succession. The page of a later trigger carries
// copies of all earlier revisions, and so becomes the first page. See journal/store-retention.md.
//
// carryTimeout bounds the delay that reading the span data for those copies causes.
const carryTimeout = 5 * time.Second

// hasTriggerSince reports whether the trace has a pending named trigger that was first accepted after unixMicro.
func (s *Shard) hasTriggerSince(id model.TraceID, unixMicro int64) bool {
	return slices.ContainsFunc(s.node.coordinator.GetTraceState(s.number, id).Triggers, func(trigger model.Trigger) bool {
		return trigger.Name != "" && trigger.AcceptedAtUnixMicro > unixMicro
	})
}

// outlivesPack reports whether a pending trigger requires the trace for longer than a pack that was last written at
// writtenAtUnixMicro is kept.
func (s *Shard) outlivesPack(id model.TraceID, writtenAtUnixMicro int64) bool {
	coveredUntil := writtenAtUnixMicro + s.node.config.getExpiryMargin().Microseconds()
	if s.clock.GetTime().UnixMicro() > coveredUntil { // A pending trigger may have been repeated until now.
		coveredUntil = math.MinInt64
	}
	return s.hasTriggerSince(id, coveredUntil)
}

// carryEarlierRevisions adds copies to the pages that need them. Where it cannot, it returns the oldest pack that must be
// retained instead, which delays the expiry of all later packs too.
func (s *Shard) carryEarlierRevisions(ctx context.Context, builder *segment.Builder, budget *carryBudget) (retained catalog.PackID, err error) {
	var indexes []int
	var ids []model.TraceID
	var revision model.Revision
	cutoff := s.clock.GetTime().Add(-s.node.config.getExpiryMargin()).UnixMicro()
	for index := range builder.Count() {
		builder.GetRevision(index, &revision)
		if header := &revision.Header; header.Revision > 1 && header.Revision != pagereader.DiscardedRevision &&
			header.AcceptedAtUnixMicro < cutoff && s.outlivesPack(header.TraceID, header.AcceptedAtUnixMicro) {
			indexes, ids = append(indexes, index), append(ids, header.TraceID)
		}
	}
	if len(ids) == 0 {
		return retained, nil
	}
	traces, state, err := s.readCurrentTraces(ctx, ids, nil)
	if err != nil {
		return retained, err
	}
	ctx, cancel := context.WithTimeout(ctx, carryTimeout)
	defer cancel()
	retainedPosition := int64(math.MaxInt64)
	for rank, trace := range traces {
		builder.GetRevision(indexes[rank], &revision)
		pack, _ := state.FindPackAt(trace.FirstPosition)
		switch {
		case len(trace.Pages) == 0: // An expiry committed while the index was unreadable.
			if revision.Header.Revision = 1; history.MarkStorageLoss(&revision, history.ConfirmedLoss, manifest.CauseEarlierSpansExpired) == nil {
				builder.Replace(indexes[rank], &revision, nil)
			}
		case !s.outlivesPack(ids[rank], pack.WrittenAtUnixMicro):
		case s.copyEarlierRevisions(ctx, builder, indexes[rank], &revision, trace.GetReplacingPosition(), budget):
		case pack.Position < retainedPosition:
			retained, retainedPosition = pack.ID, pack.Position
		}
	}
	return retained, nil
}

// copyEarlierRevisions makes no copies that exceed budget. See readWithinLimit for startPosition.
func (s *Shard) copyEarlierRevisions(
	ctx context.Context, builder *segment.Builder, index int, revision *model.Revision, startPosition int64, budget *carryBudget,
) (isCopied bool) {
	trace, state, err := s.readForCopy(ctx, revision.Header.TraceID, startPosition, budget)
	if err != nil || trace.AwaitsRepair(state) {
		return false
	}
	earlier, err := trace.ListStoredRevisions()
	if isCopied = err == nil && len(earlier) > 0; isCopied {
		builder.Replace(index, revision, earlier)
	}
	return isCopied
}

// limitExpiry lowers startPosition to the first pack with revisions that a collection or an import continues from.
func (s *Shard) limitExpiry(state *catalog.Catalog, startPosition int64) int64 {
	ids := append(s.node.coordinator.ListPendingTraces(s.number), s.historyGuard.listImportedIDs()...)
	if len(ids) == 0 {
		return startPosition
	}
	expiring := *state
	expiring.EndPosition = startPosition
	locations, err := s.index.FindPages(&expiring, ids)
	if err != nil && s.indexer.CheckProgress() == nil {
		return state.StartPosition // The index is being rebuilt, and a collection may have loaded its trace before that.
	}
	if err != nil {
		indexedPosition, _ := s.index.GetPositions()
		expiring.EndPosition = min(startPosition, indexedPosition)
		if locations, err = s.index.FindPages(&expiring, ids); err != nil {
			expiring.EndPosition = state.StartPosition
		}
		startPosition = min(startPosition, s.limitUnindexedExpiry(state, ids, expiring.EndPosition))
	}
	for index, pages := range locations {
		if len(pages) > 0 && pages[0].Position < startPosition {
			startPosition = min(startPosition, s.findRequiredPosition(state, ids[index], pages[0].Position))
		}
	}
	return startPosition
}

// limitUnindexedExpiry is limitExpiry for the pack at position, at which the index has stalled. That pack may hold any of ids, so it
// is kept for the retention of each trigger that may have a claim on it. Later triggers do not count, and the pack expires before
// its successors, because its expiry may be what removes the damage.
func (s *Shard) limitUnindexedExpiry(state *catalog.Catalog, ids []model.TraceID, position int64) int64 {
	pack, _ := state.FindPackAt(max(position, state.StartPosition))
	failure, config := s.indexer.GetFailure(), &s.node.config
	if failure == nil || failure.Position < state.StartPosition { // The index is about to advance.
		return pack.Position
	}
	// A trigger from before the stall may have loaded its trace, even if the pack was due by then.
	lastClaimAt := max(pack.WrittenAtUnixMicro+(config.Retention+config.getExpiryMargin()).Microseconds(), failure.StartTime.UnixMicro())
	retainedSince := s.clock.GetTime().Add(-config.Retention).UnixMicro()
	hasClaim := func(trigger model.Trigger) bool {
		return trigger.Name != "" && trigger.AcceptedAtUnixMicro > retainedSince && trigger.AcceptedAtUnixMicro <= lastClaimAt
	}
	for _, id := range ids {
		if slices.ContainsFunc(s.node.coordinator.GetTraceState(s.number, id).Triggers, hasClaim) {
			return pack.Position
		}
	}
	return pack.GetEndPosition()
}

// findRequiredPosition returns the position of the oldest pack that a pending trace needs. Its oldest page is at pagePosition.
func (s *Shard) findRequiredPosition(state *catalog.Catalog, id model.TraceID, pagePosition int64) int64 {
	ctx, cancel := context.WithTimeout(s.ctx, carryTimeout)
	defer cancel()
	traces, current, err := s.readCurrentTraces(ctx, []model.TraceID{id}, nil)
	if err == nil && len(traces[0].Pages) > 0 {
		pack, _ := current.FindPackAt(traces[0].FirstPosition)
		return pack.Position
	}
	// A read that only waited for the index, or that the shard's closure interrupted, does not show that the trace is unreadable.
	isInconclusive := s.ctx.Err() != nil || errors.Is(err, index.ErrBehind) && s.indexer.CheckProgress() == nil
	// An unreadable trace stays pending, so it delays the expiry only for the retention of its trigger.
	if pack, _ := state.FindPackAt(pagePosition); isInconclusive || err != nil && s.hasTriggerSince(id, s.clock.GetTime().Add(-s.node.config.Retention).UnixMicro()) {
		return pack.Position
	}
	return math.MaxInt64
}
