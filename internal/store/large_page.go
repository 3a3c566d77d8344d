package store

import (
	"context"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
)

// This file bounds the memory for a trace with a large page, or with many revisions that repeat many search terms.
// minMeasuredPageCount is the count of pages from which a lookup of a large trace first measures what it keeps of them.
const minMeasuredPageCount = 8

// addPages adds to budget the memory for the pages of one trace. It returns those to read, which may omit replaced ones.
func (s *Shard) addPages(ctx context.Context, budget *lookupBudget, state *catalog.Catalog, id model.TraceID, locations []index.Location) ([]index.Location, error) {
	frameBytes, workingBytes := countFrameBytes(locations), pagereader.CountWorkingBytes(locations)
	if budget.reserve == nil || len(locations) < minMeasuredPageCount || frameBytes <= max(maxUnreservedPageBytes, 2*workingBytes) {
		budget.totalBytes += frameBytes
		return locations, nil
	}
	budget.totalBytes += workingBytes
	if err := budget.reserveAbove(maxUnreservedPageBytes); err != nil {
		return nil, err
	}
	reader := pagereader.Reader{Packs: s.backend.NewReader(), State: state}
	defer reader.Packs.Close()
	trace, err := reader.ReadTrace(ctx, id, locations)
	locations = skipLocationsBelow(locations, trace.GetReplacingPosition())
	keptBytes := max(countFrameBytes(locations)-workingBytes, 0)
	if trace.DroppedTermBytes > 0 { // A page that keeps its terms also keeps its frame.
		keptBytes = min(keptBytes, 2*(reader.DecodedBytes-trace.DroppedTermBytes))
	}
	budget.totalBytes += keptBytes
	return locations, err
}

// countFrameBytes returns the memory for all of locations with their span data, apart from payloads.
func countFrameBytes(locations []index.Location) int64 {
	var budget lookupBudget
	for _, location := range locations {
		budget.addFrame(int64(location.Length))
	}
	return budget.totalBytes
}

// skipLocationsBelow returns the suffix of locations from position on.
func skipLocationsBelow(locations []index.Location, position int64) []index.Location {
	for len(locations) > 0 && locations[0].Position < position {
		locations = locations[1:]
	}
	return locations
}
