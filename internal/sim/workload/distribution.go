package workload

import (
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

func (r *random) drawNumber(distribution *scenario.Distribution) float64 {
	switch distribution.Kind {
	case scenario.Uniform:
		return distribution.Low + (distribution.High-distribution.Low)*r.drawFraction()
	case scenario.Lognormal:
		normal := math.Sqrt2 * math.Erfinv(2*r.drawFraction()-1+0x1p-53)
		return min(distribution.High, distribution.Median*math.Exp(distribution.Sigma*normal))
	default:
		return distribution.Low
	}
}

// maxTabulatedCount keeps the table of a lognormal count within the processor's cache.
const maxTabulatedCount = 1 << 14

// countDistribution is a distribution of integers of at least 1.
type countDistribution struct {
	scenario.Distribution
	low, width int        // A constant or uniform draw is in [low, low + width).
	table      aliasTable // The probability of each rounded lognormal value, unless the cap is too high.
}

func newCountDistribution(source scenario.Distribution) *countDistribution {
	low, high := int(source.Low+0.5), int(source.High+0.5)
	counts := &countDistribution{Distribution: source, low: low, width: high - low + 1}
	if source.Kind == scenario.Lognormal && source.Sigma > 0 && high <= maxTabulatedCount {
		var probabilities []float64
		var previous float64
		for count := range high {
			cumulative := math.Erfc(-math.Log((float64(count)+0.5)/source.Median)/source.Sigma/math.Sqrt2) / 2
			probabilities, previous = append(probabilities, max(0, cumulative-previous)), cumulative
		}
		counts.table = newAliasTable(append(probabilities, 1-previous))
	}
	return counts
}

func (r *random) drawCount(counts *countDistribution) int {
	switch {
	case counts.Kind != scenario.Lognormal:
		return max(1, counts.low+r.drawIndex(counts.width))
	case counts.table != nil:
		return max(1, counts.table.selectIndex(r.drawBits()))
	default:
		return max(1, int(r.drawNumber(&counts.Distribution)+0.5))
	}
}

func (r *random) drawDuration(milliseconds *scenario.Distribution) time.Duration {
	return time.Duration(r.drawNumber(milliseconds) * float64(time.Millisecond))
}

// aliasTable draws an index by weight in constant time (Walker's alias method).
type aliasTable []aliasEntry

type aliasEntry struct {
	threshold uint32 // The probability, times 2^32, that the entry's own index is drawn.
	alias     uint32
}

func newAliasTable(weights []float64) aliasTable {
	var total float64
	for _, weight := range weights {
		total += weight
	}
	table := make(aliasTable, len(weights))
	scaled := make([]float64, len(weights))
	var small, large []int
	classify := func(index int) {
		if scaled[index] < 1 {
			small = append(small, index)
		} else {
			large = append(large, index)
		}
	}
	for index, weight := range weights {
		table[index].alias = uint32(index)
		scaled[index] = weight * float64(len(weights)) / total
		classify(index)
	}
	for len(small) > 0 && len(large) > 0 {
		low, high := small[0], large[0]
		small, large = small[1:], large[1:]
		table[low] = aliasEntry{threshold: uint32(scaled[low] * (1 << 32)), alias: uint32(high)}
		scaled[high] -= 1 - scaled[low]
		classify(high)
	}
	return table
}

// selectIndex maps 64 random bits to an index.
func (table aliasTable) selectIndex(drawn uint64) int {
	index := uint32((drawn >> 32) * uint64(len(table)) >> 32)
	entry := table[index]
	// The comparison is unpredictable, so a mask replaces the branch.
	belowThreshold := uint32((int64(uint32(drawn)) - int64(entry.threshold)) >> 63)
	return int(index&belowThreshold | entry.alias&^belowThreshold)
}
