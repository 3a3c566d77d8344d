package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// The limits of one lookup of ReadFinished. A larger trace is read page by page.
const (
	exportLookupBytes      = 8 << 20
	exportLookupTraceCount = 128
)

// ErrLookupTooLarge says that traces need more memory than the limit of their lookup.
var ErrLookupTooLarge = errors.New("the traces are too large for one lookup")

// IsLeading reports whether this replica leads the shard.
func (s *Shard) IsLeading() bool { return s.group.IsLeading() }

// GetExportPosition returns the replicated position below which each finished revision was exported or refused.
func (s *Shard) GetExportPosition() int64 {
	state := s.getCatalog()
	return max(state.ExportPosition, state.StartPosition)
}

// CommitExportPosition advances the export position.
func (s *Shard) CommitExportPosition(ctx context.Context, position int64) error {
	return s.propose(ctx, catalog.EncodeExport(position))
}

// ListRefusals returns the traces that the export destination refused.
func (s *Shard) ListRefusals() catalog.Refusals { return s.getCatalog().ListOwnRefusals() }

// ChangeRefusals commits a change of that list.
func (s *Shard) ChangeRefusals(ctx context.Context, change catalog.RefusalChange) error {
	return s.propose(ctx, catalog.EncodeRefusalChange(change))
}

// FinishedTrace is a trace as of a segment that holds a finished revision of it.
type FinishedTrace struct {
	Revisions []model.Revision
	// ExportedCount is the length of the prefix of Revisions that an earlier FinishedTrace held.
	ExportedCount int
	// ExportedPart is the last revision of that prefix as it was exported, or nil if Revisions has it so.
	ExportedPart *model.Revision
	EndPosition  int64 // Of the segment.
	// IsUnsettled says that the last revision is collecting, and may get a status without a later one.
	IsUnsettled bool
}

// ListExportedRevisions returns the first ExportedCount revisions. The last one has the status with which it was exported.
func (t *FinishedTrace) ListExportedRevisions() []model.Revision {
	if t.ExportedPart == nil || t.ExportedCount == 0 {
		return t.Revisions[:t.ExportedCount]
	}
	return append(slices.Clone(t.Revisions[:t.ExportedCount-1]), *t.ExportedPart)
}

// ListFinished returns the traces with a whole revision in the segment at position, and the positions of that segment. Those are empty if
// the log ends there.
func (s *Shard) ListFinished(ctx context.Context, position int64) (ids []model.TraceID, positions catalog.Extent, err error) {
	ids, endPosition, err := s.listFinished(ctx, position)
	if err != nil {
		return nil, positions, fmt.Errorf("export from position %d of shard %s: %w", position, s.label, err)
	}
	isListed := make(map[model.TraceID]bool, len(ids))
	return slices.DeleteFunc(ids, func(id model.TraceID) (isRepeated bool) {
		isRepeated, isListed[id] = isListed[id], true
		return isRepeated
	}), catalog.Extent{Start: position, End: endPosition}, nil
}

// ReadFinished calls visit for those results of ListFinished that still exist. Their revisions have the statuses of the coverage log
// before version.
func (s *Shard) ReadFinished(ctx context.Context, ids []model.TraceID, positions catalog.Extent, version time.Duration, visit func(FinishedTrace) error) (err error) {
	for err == nil && len(ids) > 0 {
		var traces []FinishedTrace
		traces, err = s.lookupPrefix(ctx, ids[:min(len(ids), exportLookupTraceCount)], positions, version)
		for _, trace := range traces {
			if err == nil && len(trace.Revisions) > 0 {
				err = visit(trace)
			}
		}
		ids = ids[len(traces):]
	}
	if err != nil {
		return fmt.Errorf("export from position %d of shard %s: %w", positions.Start, s.label, err)
	}
	return nil
}

// ReadStatus returns the last revision of a trace that ends before endPosition, without span data and as it is stored, and the state to
// judge it with. It returns nil if the trace has a later revision, or none.
func (s *Shard) ReadStatus(ctx context.Context, id model.TraceID, endPosition int64) (*model.Revision, status.State, error) {
	state := s.node.coordinator.GetTraceState(s.number, id)
	traces, _, err := s.readCurrentTraces(ctx, []model.TraceID{id}, nil)
	if err != nil || len(traces[0].Positions) == 0 || slices.Max(traces[0].Positions) >= endPosition {
		return nil, state, err
	}
	revisions, err := traces[0].ListRevisions()
	if err != nil {
		return nil, state, err
	}
	return &revisions[len(revisions)-1], state, nil
}

func (s *Shard) listFinished(ctx context.Context, position int64) (ids []model.TraceID, endPosition int64, err error) {
	state := s.getCatalog()
	if position < state.StartPosition || position >= state.EndPosition {
		return nil, max(position, state.StartPosition), nil
	}
	pack, _ := state.FindPackAt(position)
	if absent, isAbsent := pack.FindAbsentSegments(position - pack.Position); isAbsent {
		return nil, pack.Position + absent.End, nil
	}
	reader := s.backend.NewReader()
	defer reader.Close()
	err = s.indexer.ReadFooter(ctx, reader, pack.ID, position-pack.Position, func(extent catalog.Extent, rows table.Decoded) {
		ids, endPosition = rows.ListFinishedTraces(), pack.Position+extent.End
	})
	return ids, endPosition, err
}

// lookupPrefix returns the first traces of ids, at least one, as they were when the log ended with the segment at positions.
func (s *Shard) lookupPrefix(ctx context.Context, ids []model.TraceID, positions catalog.Extent, version time.Duration) (finished []FinishedTrace, err error) {
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		earlier := *state
		earlier.EndPosition = positions.End
		pages, err := s.index.FindPages(&earlier, ids)
		if err != nil {
			return err
		}
		traces, err := s.readFirstTraces(ctx, state, ids, pages)
		if err != nil {
			return err
		}
		isDecided, err := s.judgeHistories(ctx, traces, version, func(int) int64 { return positions.End })
		finished = make([]FinishedTrace, len(traces))
		for rank := 0; rank < len(traces) && err == nil; rank++ {
			trace := &finished[rank]
			trace.IsUnsettled = !isDecided[rank]
			if trace.Revisions, err = traces[rank].ListRevisions(); err == nil && len(trace.Revisions) > 1 {
				trace.ExportedCount, trace.ExportedPart, err = s.countExportedRevisions(ctx, state, &traces[rank], pages[rank], positions.Start)
			}
			if trace.EndPosition = positions.End; len(trace.Revisions) != traces[rank].CountRevisions(len(traces[rank].Pages)) {
				trace.ExportedCount = 0 // It counts a revision that history.Summarize has removed.
			}
		}
		return err
	})
	return finished, err
}

// countExportedRevisions returns FinishedTrace.ExportedCount and ExportedPart for the segment at position. The copies in
// Page.Earlier count only if their originals prove a delivery: they may come from a backup, have been refused, or precede the
// first export.
func (s *Shard) countExportedRevisions(
	ctx context.Context, state *catalog.Catalog, trace *pagereader.Trace, locations []index.Location, position int64,
) (count int, part *model.Revision, err error) {
	id, pageCount := trace.Pages[0].Header.TraceID, trace.CountFinishedPages(position)
	if pageCount > 0 || len(trace.Pages[0].Earlier) == 0 || slices.ContainsFunc(state.Refusals, func(refusal catalog.Refusal) bool { return refusal.TraceID == id }) {
		return trace.CountRevisions(pageCount), trace.FindExportedPart(position), nil
	}
	reader := pagereader.Reader{Packs: s.backend.NewReader(), State: state}
	defer reader.Packs.Close()
	isReplacing := func(location index.Location) bool { return location.Position == trace.Positions[0] }
	original, err := reader.ReadTrace(ctx, id, locations[:slices.IndexFunc(locations, isReplacing)])
	if err != nil {
		return 0, nil, err
	}
	for index := range min(len(original.Pages), len(trace.Pages[0].Earlier)) { // The copies have been judged.
		if copied := &trace.Pages[0].Earlier[index]; copied.Header.Revision == original.Pages[index].Header.Revision && copied.Header.Status == model.StatusCollecting {
			original.Pages[index].Header.Status = model.StatusCollecting
		}
	}
	original.Pages = original.Pages[:original.CountFinishedPages(state.ExportPosition)]
	exported, err := original.ListStoredRevisions()
	exported, _ = history.RemoveLastPartMark(exported) // The mark concerns later revisions, so the export of these lacked no span.
	if err != nil || history.HasStorageLoss(exported...) || !history.HasPrefix(trace.Pages[0].Earlier, exported) {
		return 0, nil, err
	}
	return len(exported), original.FindExportedPart(state.ExportPosition), nil
}
