package assembly

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	// maxVariantCount bounds the comparisons for one span.
	maxVariantCount = 64
	// A pass of findVariants holds about minPassBytes plus passBytesPerSpan for each stored span. The count of passes thus
	// depends on the attributes per span, and not on the count of spans.
	minPassBytes     = 512 << 10
	passBytesPerSpan = 16
	// variantOverheadBytes is the size of a variant and its map entry, without its hashes.
	variantOverheadBytes = 96
)

// variantRule says when one span makes another with different content redundant.
type variantRule struct {
	// hashSpan returns a structureHash that is equal for both spans, and the arguments of covers.
	hashSpan func(source *otlp.Source, span []byte) (structureHash uint64, hashes []uint64)
	covers   func(kept, omitted []uint64) bool
	// needsEndTime excludes the spans with no end time.
	needsEndTime bool
}

// redactionRule matches spans that differ only in redacted values. A host redacts a span again for each pin of its trace,
// so the copies differ if the redaction has changed in between.
var redactionRule = variantRule{otlp.HashRedactableValues, func(kept, omitted []uint64) bool {
	return slices.EqualFunc(kept, omitted, func(a, b uint64) bool { return a == b || a == 0 || b == 0 })
}, false}

// enrichmentRule prefers a span with further attributes, as after a Collector's processor. The trace keeps every attribute of both.
var enrichmentRule = variantRule{otlp.HashAttributes, func(kept, omitted []uint64) bool {
	return len(omitted) <= len(kept) && !slices.ContainsFunc(omitted, func(hash uint64) bool {
		_, found := slices.BinarySearch(kept, hash)
		return !found
	})
}, true}

// variantKey is a hash of a span's ID and times, which are equal for all spans that a variantRule can match.
type variantKey uint64

var variantKeySeed = maphash.MakeSeed()

type variant struct {
	spanIndex     int
	structureHash uint64
	hashes        []uint64
}

// addVariant returns variants without those that added covers, and with added unless one covers it. It calls omit for each covered span.
func (rule *variantRule) addVariant(variants []variant, added variant, omit func(spanIndex int)) []variant {
	covers := func(kept, omitted variant) bool {
		isCovered := kept.structureHash == omitted.structureHash && rule.covers(kept.hashes, omitted.hashes)
		if isCovered {
			omit(omitted.spanIndex)
		}
		return isCovered
	}
	if slices.ContainsFunc(variants, func(earlier variant) bool { return covers(earlier, added) }) {
		return variants
	}
	if variants = slices.DeleteFunc(variants, func(earlier variant) bool { return covers(added, earlier) }); len(variants) == maxVariantCount {
		return variants
	}
	return append(variants, added)
}

func (a *Assembler) scanVariantKey(span []byte) (id uint64, key variantKey) {
	id = a.scanSpanID(span)
	return id, variantKey(maphash.Comparable(variantKeySeed, [3]uint64{id, a.fields.StartUnixNano, a.fields.EndUnixNano}))
}

// countVariants counts the spans that rule applies to by key. isDone is true at the index of every other span.
func (a *Assembler) countVariants(ctx context.Context, uses map[uint64]idUse, rule *variantRule) (counts map[variantKey]int, isDone []bool, err error) {
	counts, isDone = map[variantKey]int{}, make([]bool, len(a.spanIDs))
	for _, spanIndex := range a.duplicateIndexes {
		isDone[spanIndex] = true
	}
	err = a.forEachStoredSpan(ctx, func(spanIndex int, _ *part, _ *otlp.Source, span []byte) error {
		id, key := a.scanVariantKey(span)
		if isDone[spanIndex] = isDone[spanIndex] || !uses[id].isReused() || rule.needsEndTime && a.fields.EndUnixNano == 0; !isDone[spanIndex] {
			counts[key]++
		}
		return nil
	})
	maps.DeleteFunc(counts, func(_ variantKey, count int) bool { return count == 1 })
	return counts, isDone, err
}

// findVariants moves each span that another one covers from uses to duplicateIndexes. A pass admits keys until its memory is
// used up, and compares all spans of those keys. The other keys wait for a later pass.
func (a *Assembler) findVariants(ctx context.Context, uses map[uint64]idUse, rule *variantRule) error {
	remainingCounts, isDone, err := a.countVariants(ctx, uses, rule)
	variantsByKey := map[variantKey][]variant{}
	for len(remainingCounts) > 0 && err == nil {
		freeBytes := minPassBytes + passBytesPerSpan*len(isDone)
		err = a.forEachStoredSpan(ctx, func(spanIndex int, _ *part, source *otlp.Source, span []byte) error {
			if isDone[spanIndex] {
				return nil
			}
			id, key := a.scanVariantKey(span)
			variants, isAdmitted := variantsByKey[key]
			remainingCount := remainingCounts[key]
			if isDone[spanIndex] = remainingCount == 0; isDone[spanIndex] || !isAdmitted && freeBytes <= 0 {
				return nil
			}
			structureHash, hashes := rule.hashSpan(source, span)
			if isDone[spanIndex] = true; !isAdmitted {
				freeBytes -= (variantOverheadBytes + 8*cap(hashes)) * min(remainingCount-1, maxVariantCount)
			}
			variantsByKey[key] = rule.addVariant(variants, variant{spanIndex, structureHash, hashes}, func(omittedIndex int) {
				use := uses[id]
				use.spanCount--
				uses[id], a.duplicateIndexes = use, append(a.duplicateIndexes, omittedIndex)
			})
			if remainingCounts[key]--; remainingCount == 1 {
				delete(remainingCounts, key)
				delete(variantsByKey, key)
			}
			return nil
		})
	}
	slices.Sort(a.duplicateIndexes)
	return err
}
