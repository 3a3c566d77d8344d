package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// These bound one batch of ExportBatch, and so what a failover repeats.
const (
	maxExportBatchBytes    = 8 << 20
	maxExportBatchSegments = 256
	exportLookupSize       = 32
)

// ExportSink receives finished traces.
type ExportSink interface {
	// AddTrace receives all revisions of a trace up to a finished one.
	AddTrace(ctx context.Context, revisions []model.Revision) error
	// Flush returns nil once everything from AddTrace is delivered.
	Flush(ctx context.Context) error
}

// IsLeading reports whether this replica leads the shard.
func (s *Shard) IsLeading() bool { return s.group.IsLeading() }

// ExportBatch passes the next finished revisions after the replicated export position to sink, in commit order, and
// commits the new position once the sink has flushed. It reports whether the log had more than one batch.
func (s *Shard) ExportBatch(ctx context.Context, sink ExportSink) (hasMore bool, err error) {
	state, reader := s.getCatalog(), s.backend.NewReader()
	defer reader.Close()
	position := max(state.ExportPosition, state.StartPosition)
	limit := min(state.EndPosition, position+maxExportBatchBytes)
	if position >= limit {
		return false, nil
	}
	for count := 0; position < limit && count < maxExportBatchSegments; count++ {
		if position, err = s.exportSegment(ctx, state, reader, position, sink); err != nil {
			return false, fmt.Errorf("export from shard %s: %w", s.label, err)
		}
	}
	if err := sink.Flush(ctx); err != nil {
		return false, err
	}
	return position < state.EndPosition, s.propose(ctx, catalog.EncodeExport(position))
}

// exportSegment returns the position of the next segment.
func (s *Shard) exportSegment(ctx context.Context, state *catalog.Catalog, reader segment.PackReader, position int64, sink ExportSink) (int64, error) {
	pack, _ := state.FindPackAt(position)
	if lost, isLost := pack.GetLostExtents().Find(position - pack.Position); isLost {
		return pack.Position + lost.End, nil
	}
	extent, rows, err := s.readFooter(ctx, reader, pack.ID, position-pack.Position)
	if err != nil {
		return 0, err
	}
	endPosition := pack.Position + extent.End
	for ids := range slices.Chunk(rows.ListFinishedTraces(), exportLookupSize) {
		traces, err := s.lookupBefore(ctx, ids, endPosition)
		for _, revisions := range traces {
			if err == nil && len(revisions) > 0 {
				err = sink.AddTrace(ctx, revisions)
			}
		}
		if err != nil {
			return 0, err
		}
	}
	return endPosition, nil
}

// lookupBefore returns traces as they were when the log ended at endPosition.
func (s *Shard) lookupBefore(ctx context.Context, ids []model.TraceID, endPosition int64) (traces [][]model.Revision, err error) {
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		earlier := *state
		earlier.EndPosition = endPosition
		pages, err := s.index.FindPages(&earlier, ids)
		if err == nil {
			traces, err = s.readTraces(ctx, state, ids, pages, true)
		}
		return err
	})
	return traces, err
}
