package assembly

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// spanIdentity is equal for a span with no end time and its final version.
type spanIdentity struct {
	id, startUnixNano, serviceHash uint64
	hostIndex                      int
	kind                           otlp.SpanKind
}

func (use idUse) mayBeSuperseded() bool { return use.hasUnfinished && use.spanCount > 1 }

// findSupersededSpans moves each span with no end time whose final version is stored too from uses to duplicateIndexes.
func (a *Assembler) findSupersededSpans(ctx context.Context, uses map[uint64]idUse) error {
	unfinishedIndexes, isFinished := map[spanIdentity][]int{}, map[spanIdentity]bool{}
	err := a.forEachStoredSpan(ctx, func(spanIndex int, origin *part, source *otlp.Source, span []byte) error {
		id := a.scanSpanID(span)
		if _, isDuplicate := slices.BinarySearch(a.duplicateIndexes, spanIndex); isDuplicate || !uses[id].mayBeSuperseded() {
			return nil
		}
		identity := spanIdentity{id, a.fields.StartUnixNano, xxhash.Sum64(otlp.GetServiceName(source)), origin.hostIndex, a.fields.Kind}
		if a.fields.EndUnixNano == 0 {
			unfinishedIndexes[identity] = append(unfinishedIndexes[identity], spanIndex)
		} else {
			isFinished[identity] = true
		}
		return nil
	})
	for identity := range isFinished {
		use := uses[identity.id]
		use.spanCount -= int32(len(unfinishedIndexes[identity]))
		uses[identity.id], a.duplicateIndexes = use, append(a.duplicateIndexes, unfinishedIndexes[identity]...)
	}
	slices.Sort(a.duplicateIndexes)
	return err
}
