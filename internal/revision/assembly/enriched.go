package assembly

import (
	"context"
	"slices"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// spanCopy is one of the spans that are equal apart from their attributes.
type spanCopy struct {
	spanIndex       int
	attributeHashes []uint64
}

func (c spanCopy) hasAttributesOf(other spanCopy) bool {
	return len(other.attributeHashes) <= len(c.attributeHashes) && !slices.ContainsFunc(other.attributeHashes, func(hash uint64) bool {
		_, found := slices.BinarySearch(c.attributeHashes, hash)
		return !found
	})
}

// findEnrichedSpans moves a span from uses to duplicateIndexes if another one is equal apart from further attributes, as
// after a Collector's processor. The trace keeps every attribute of both.
func (a *Assembler) findEnrichedSpans(ctx context.Context, uses map[uint64]idUse) error {
	copiesByStructure := map[[2]uint64][]spanCopy{}
	var omittedIndexes []int
	err := a.forEachStoredSpan(ctx, func(spanIndex int, _ *part, source *otlp.Source, span []byte) error {
		id := a.scanSpanID(span)
		use := uses[id]
		if _, isDuplicate := slices.BinarySearch(a.duplicateIndexes, spanIndex); isDuplicate || !use.isReused() || a.fields.EndUnixNano == 0 {
			return nil
		}
		omitCopy := func(omitted spanCopy) {
			use.spanCount--
			uses[id], omittedIndexes = use, append(omittedIndexes, omitted.spanIndex)
		}
		structureHash, attributeHashes := otlp.HashAttributes(source, span)
		key, added := [2]uint64{id, structureHash}, spanCopy{spanIndex, attributeHashes}
		var kept []spanCopy
		if slices.ContainsFunc(copiesByStructure[key], func(earlier spanCopy) bool { return earlier.hasAttributesOf(added) }) {
			omitCopy(added)
			return nil
		}
		for _, earlier := range copiesByStructure[key] {
			if added.hasAttributesOf(earlier) {
				omitCopy(earlier)
			} else {
				kept = append(kept, earlier)
			}
		}
		if len(kept) < maxVariantCount {
			copiesByStructure[key] = append(kept, added)
		}
		return nil
	})
	a.duplicateIndexes = append(a.duplicateIndexes, omittedIndexes...)
	slices.Sort(a.duplicateIndexes)
	return err
}
