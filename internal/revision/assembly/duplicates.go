package assembly

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// maxReuseWarnings bounds the warnings that name a span ID. One without an ID stands for the rest.
const maxReuseWarnings = 1000

// idUse describes the distinct spans that have one ID.
type idUse struct {
	spanCount            int32
	hasClient, hasServer bool
	hasUnfinished        bool // One of them has no end time.
}

// isReused excepts the two halves of a call, which share an ID in Zipkin.
func (use idUse) isReused() bool {
	return use.spanCount > 2 || use.spanCount == 2 && (!use.hasClient || !use.hasServer)
}

func (a *Assembler) scanSpanID(span []byte) uint64 {
	_ = otlp.ScanSpan(span, &a.fields) // The agent has validated the span.
	return binary.BigEndian.Uint64(a.fields.SpanID[:])
}

// findDuplicates sets duplicateIndexes from spanIDs, and returns a warning for each ID that distinct spans share. It hashes
// only the spans whose ID repeats, and in most traces there is none.
func (a *Assembler) findDuplicates(ctx context.Context) (warnings []client.Warning, err error) {
	slices.Sort(a.spanIDs)
	var uses map[uint64]idUse
	for index := 1; index < len(a.spanIDs); index++ {
		if a.spanIDs[index] == a.spanIDs[index-1] {
			if uses == nil {
				uses = map[uint64]idUse{}
			}
			uses[a.spanIDs[index]] = idUse{}
		}
	}
	if uses == nil {
		return nil, nil
	}
	hasPlaceholder, err := a.compareSpans(ctx, uses)
	if err == nil && hasPlaceholder && slices.ContainsFunc(slices.Collect(maps.Values(uses)), idUse.isReused) {
		err = a.findVariants(ctx, uses, &redactionRule)
	}
	if err == nil && slices.ContainsFunc(slices.Collect(maps.Values(uses)), idUse.mayBeSuperseded) {
		err = a.findSupersededSpans(ctx, uses)
	}
	if err == nil && slices.ContainsFunc(slices.Collect(maps.Values(uses)), idUse.isReused) {
		err = a.findVariants(ctx, uses, &enrichmentRule)
	}
	return listReuseWarnings(uses), err
}

// compareSpans sets the values of uses, and duplicateIndexes to the spans that equal an earlier one.
func (a *Assembler) compareSpans(ctx context.Context, uses map[uint64]idUse) (hasPlaceholder bool, err error) {
	isSeen := map[[2]uint64]bool{}
	err = a.forEachStoredSpan(ctx, func(spanIndex int, _ *part, source *otlp.Source, span []byte) error {
		id := a.scanSpanID(span)
		use, isRepeated := uses[id]
		if !isRepeated {
			return nil
		}
		hasPlaceholder = hasPlaceholder || slices.ContainsFunc([][]byte{span, source.Resource, source.Scope}, otlp.ContainsPlaceholder)
		// A span may arrive in several encodings: as protobuf and as JSON, or directly and through a Collector.
		if key := [2]uint64{id, otlp.HashContent(source, span)}; isSeen[key] {
			a.duplicateIndexes = append(a.duplicateIndexes, spanIndex)
		} else {
			isSeen[key] = true
			uses[id] = idUse{
				use.spanCount + 1, use.hasClient || a.fields.Kind == otlp.SpanKindClient, use.hasServer || a.fields.Kind == otlp.SpanKindServer,
				use.hasUnfinished || a.fields.EndUnixNano == 0,
			}
		}
		return nil
	})
	return hasPlaceholder, err
}

func listReuseWarnings(uses map[uint64]idUse) (warnings []client.Warning) {
	maps.DeleteFunc(uses, func(_ uint64, use idUse) bool { return !use.isReused() })
	for _, id := range slices.Sorted(maps.Keys(uses)) {
		if len(warnings) == maxReuseWarnings {
			return append(warnings, client.Warning{Kind: client.WarningSpanIDReused})
		}
		warnings = append(warnings, client.Warning{Kind: client.WarningSpanIDReused, SpanID: fmt.Sprintf("%016x", id)})
	}
	return warnings
}
