package store

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// historyMerger builds the pages of one Import.
type historyMerger struct {
	shard   *Shard
	state   *catalog.Catalog
	options ImportOptions
	builder segment.Builder
	result  ImportResult
	// These belong to the segment in builder.
	carryBudget  carryBudget
	retainedPack catalog.Pack // See catalog.Append.RetainedPack.
}

func (m *historyMerger) startSegment() {
	m.builder.Reset()
	m.carryBudget.releasePermit()
	m.carryBudget = carryBudget{}
	m.retainedPack = catalog.Pack{}
}

// appendRevisions adds the successors of a trace's revisions, and makes its retention count from now.
func (m *historyMerger) appendRevisions(ctx context.Context, trace *pagereader.Trace, added []model.Revision) {
	firstIndex := m.builder.Count()
	for index := range added {
		m.builder.Add(&added[index])
	}
	pack, _ := m.state.FindPackAt(trace.FirstPosition)
	cutoff := m.shard.clock.GetTime().Add(-m.shard.node.config.getExpiryMargin()).UnixMicro()
	switch {
	case len(added) == 0 || len(trace.Pages) == 0 || pack.WrittenAtUnixMicro >= cutoff:
	case m.shard.copyEarlierRevisions(ctx, &m.builder, firstIndex, &added[0], trace.GetReplacingPosition(), &m.carryBudget):
	case m.retainedPack.Length == 0 || pack.Position < m.retainedPack.Position:
		m.retainedPack = pack
	}
}

// mergeTrace adds the pages that give a trace the union of its revisions and imported. trace has no span data.
func (m *historyMerger) mergeTrace(ctx context.Context, trace *pagereader.Trace, imported []model.Revision, isPending bool) error {
	id := imported[0].Header.TraceID
	stored, err := trace.ListStoredRevisions()
	if err != nil {
		return err
	}
	// A part mark is no loss here, because the trace continues after it.
	marked := imported
	imported, isPart := history.RemoveLastPartMark(imported)
	stored, _ = history.RemoveLastPartMark(stored)
	hasStoredLoss, hasImportedLoss := history.HasStorageLoss(stored...), history.HasStorageLoss(imported...)
	hasLostSegment, _ := m.state.FindLostRevision(id, 0)
	isOwnBackup := m.options.CoveredPosition > 0
	switch {
	case len(stored) == 0 && imported[0].Header.Revision > 1 && !hasImportedLoss: // It had expired in the source.
		return nil
	case hasOnlyPlaceholders(imported) && (trace.LostRevision != nil || hasOnlyPlaceholders(stored) || isOwnBackup && len(stored) > 0):
		return nil // This cluster records the loss, or has repaired it.
	case !hasStoredLoss && (isOwnBackup || !hasImportedLoss) && history.ContainsAll(stored, imported):
		return nil
	case isPending, !m.options.IsRepair && (hasStoredLoss || hasLostSegment || hasImportedLoss && len(stored) > 0):
		m.result.DamagedIDs = append(m.result.DamagedIDs, id)
		return nil
	}
	if !hasStoredLoss && !hasImportedLoss && !hasLostSegment {
		merged, err := history.Merge(ctx, stored, imported)
		if err != nil {
			return err
		}
		if history.IsLinear(merged) && history.HasPrefix(merged, stored) {
			if isPart {
				merged[len(merged)-1] = marked[len(marked)-1]
			}
			m.appendRevisions(ctx, trace, merged[len(stored):])
			m.countTrace(trace)
			return nil
		}
	}
	// The start of a trace that is sent in parts would be merged as one that has lost its end.
	if !m.options.IsRepair && (isPart || imported[len(imported)-1].Header.Status == model.StatusCollecting) {
		m.result.DamagedIDs = append(m.result.DamagedIDs, id)
		return nil
	}
	return m.replaceTrace(ctx, marked, trace.GetReplacingPosition())
}

func (m *historyMerger) countTrace(previous *pagereader.Trace) {
	if len(previous.Pages) == 0 {
		m.result.AddedCount++
	} else {
		m.result.RepairedCount++
	}
}

// replaceTrace adds one page with the merged history, unless imported changes nothing. See readWithinLimit for startPosition.
func (m *historyMerger) replaceTrace(ctx context.Context, imported []model.Revision, startPosition int64) error {
	id := imported[0].Header.TraceID
	limitBytes := cmp.Or(2*m.shard.node.config.MemoryLimitBytes/ImportLimitDivisor, math.MaxInt64) // It counts span data twice.
	trace, state, err := m.shard.readWithinLimit(ctx, id, startPosition, new(carryBudget), limitBytes)
	if errors.Is(err, ErrLookupTooLarge) {
		m.result.DamagedIDs, m.result.TooLargeIDs = append(m.result.DamagedIDs, id), append(m.result.TooLargeIDs, id)
		return nil
	}
	if err != nil {
		return err
	}
	// The merged history may end with a revision of the backup, to which this shard's coverage log does not apply.
	isDecided, err := m.shard.judgeHistories(ctx, []pagereader.Trace{*trace}, manifest.MaxTime, func(int) int64 { return state.EndPosition })
	if err != nil {
		return err
	}
	if !isDecided[0] {
		m.result.DamagedIDs = append(m.result.DamagedIDs, id)
		return nil
	}
	stored, err := trace.ListStoredRevisions()
	if err == nil { // A stored revision without span data must remain repairable.
		stored, err = history.ConvertReleasedLosses(stored, false)
	}
	if err == nil { // The backup's position is past the segments that were lost before it was taken, so only its gaps show them.
		imported, err = history.ConvertReleasedLosses(imported, true)
	}
	retained := stored
	coveredPosition := m.options.CoveredPosition
	lostPosition, isUncovered, isListed := state.LocateLostRevision(id, catalog.Extent{Start: coveredPosition, End: state.EndPosition})
	// A loss that starts within the backup may list the trace only for a revision that the backup has.
	uncoveredLoss := history.NewLoss(isUncovered, isListed && lostPosition >= coveredPosition)
	if hasLostSegment, _ := state.FindLostRevision(id, 0); hasLostSegment && coveredPosition > 0 && !hasOnlyPlaceholders(stored) && err == nil {
		retained, _, err = history.ExtractSegmentLoss(stored)
	}
	if err == nil {
		retained, imported, err = absorbPlaceholders(retained, imported)
	}
	if err != nil {
		return err
	}
	merged, err := history.Merge(ctx, retained, imported)
	// A segment with unknown traces concerns a trace from another cluster only if stored says so.
	if err == nil && (uncoveredLoss == history.ConfirmedLoss || coveredPosition > 0) {
		err = history.MarkStorageLoss(&merged[len(merged)-1], uncoveredLoss, manifest.CauseLostSegment)
	}
	if err == nil && !history.IsEquivalent(stored, merged) {
		m.builder.AddPage(newReplacingPage(merged, len(stored)))
		m.countTrace(trace)
	}
	return err
}

// newReplacingPage returns a page that hides the earlier pages of its trace, which only one with Page.Earlier does. It repeats
// the last revision until it has more than replacedCount, because users take that count as the version of the trace.
func newReplacingPage(revisions []model.Revision, replacedCount int) *segment.Page {
	for len(revisions) <= max(replacedCount, 1) {
		repeated := revisions[len(revisions)-1]
		repeated.Data = nil
		revisions = append(revisions, repeated)
	}
	last := len(revisions) - 1
	return &segment.Page{Revision: revisions[last], Earlier: revisions[:last]}
}
