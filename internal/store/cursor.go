package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// The limits of one lookup of ReadFinished, unless it has a single trace.
const (
	exportLookupBytes      = 8 << 20
	exportLookupTraceCount = 128
)

var errLookupTooLarge = errors.New("the traces are too large for one lookup")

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
func (s *Shard) ListRefusals() catalog.Refusals { return s.getCatalog().Refusals }

// ChangeRefusals commits a change of that list.
func (s *Shard) ChangeRefusals(ctx context.Context, change catalog.RefusalChange) error {
	return s.propose(ctx, catalog.EncodeRefusalChange(change))
}

// ReadFinished calls visit for each finished revision in the segment at position, with all revisions of its trace up to
// that one and the end of the segment. It returns that end, or position if the log ends there.
func (s *Shard) ReadFinished(ctx context.Context, position int64, visit func(revisions []model.Revision, endPosition int64) error) (int64, error) {
	ids, endPosition, err := s.listFinished(ctx, position)
	for err == nil && len(ids) > 0 {
		var traces [][]model.Revision
		traces, err = s.lookupPrefix(ctx, ids[:min(len(ids), exportLookupTraceCount)], endPosition)
		for _, revisions := range traces {
			if err == nil && len(revisions) > 0 {
				err = visit(revisions, endPosition)
			}
		}
		ids = ids[len(traces):]
	}
	if err != nil {
		return 0, fmt.Errorf("export from position %d of shard %s: %w", position, s.label, err)
	}
	return endPosition, nil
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
	err = s.readFooter(ctx, reader, pack.ID, position-pack.Position, func(extent catalog.Extent, rows table.Decoded) {
		ids, endPosition = rows.ListFinishedTraces(), pack.Position+extent.End
	})
	return ids, endPosition, err
}

// lookupPrefix returns the first traces of ids, at least one, as they were when the log ended at endPosition.
func (s *Shard) lookupPrefix(ctx context.Context, ids []model.TraceID, endPosition int64) (traces [][]model.Revision, err error) {
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		earlier := *state
		earlier.EndPosition = endPosition
		pages, err := s.index.FindPages(&earlier, ids)
		if err != nil {
			return err
		}
		for count := len(ids); ; count /= 2 {
			var totalBytes int64
			traces, err = s.readTracesWithin(ctx, state, ids[:count], pages[:count], func(byteCount int64) error {
				if totalBytes += byteCount; totalBytes > exportLookupBytes && count > 1 {
					return errLookupTooLarge
				}
				return nil
			})
			if !errors.Is(err, errLookupTooLarge) {
				return err
			}
		}
	})
	return traces, err
}
