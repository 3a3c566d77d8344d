package workload

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// The constants of SplitMix64, and the inverses of its multipliers modulo 2^64.
const (
	stateIncrement          = 0x9e3779b97f4a7c15
	firstMultiplier         = 0xbf58476d1ce4e5b9
	secondMultiplier        = 0x94d049bb133111eb
	firstMultiplierInverse  = 0x96de1b173f119089
	secondMultiplierInverse = 0x319642b2d24d8ec3
)

// mixBits is a bijective hash.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * firstMultiplier
	value = (value ^ value>>27) * secondMultiplier
	return value ^ value>>31
}

// unmixBits is the inverse of mixBits.
func unmixBits(value uint64) uint64 {
	value = (value ^ value>>31 ^ value>>62) * secondMultiplierInverse
	value = (value ^ value>>27 ^ value>>54) * firstMultiplierInverse
	return value ^ value>>30 ^ value>>60
}

// random is a SplitMix64 generator. Unlike rand.Rand it is one word with no interface call, so each span seeds its own.
type random uint64

// deriveRandom returns the independent stream that label selects from seed.
func deriveRandom(seed, label uint64) random {
	return random(mixBits(seed ^ mixBits(label+stateIncrement)))
}

func (r *random) drawBits() uint64 {
	*r += stateIncrement
	return mixBits(uint64(*r))
}

// drawFraction returns a uniform value in [0, 1).
func (r *random) drawFraction() float64 { return float64(int64(r.drawBits()>>11)) / (1 << 53) }

// drawIndex returns a uniform value in [0, count).
func (r *random) drawIndex(count int) int {
	index, _ := bits.Mul64(r.drawBits(), uint64(count))
	return int(index)
}

func (r *random) drawBernoulli(probability float64) bool {
	return probability > 0 && r.drawFraction() < probability
}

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

// drawCount returns an integer of at least 1.
func (r *random) drawCount(distribution *scenario.Distribution) int {
	if distribution.Kind == scenario.Uniform {
		low, high := int(distribution.Low+0.5), int(distribution.High+0.5)
		return max(1, low+r.drawIndex(high-low+1))
	}
	return max(1, int(r.drawNumber(distribution)+0.5))
}

func (r *random) drawDuration(milliseconds *scenario.Distribution) time.Duration {
	return time.Duration(r.drawNumber(milliseconds) * float64(time.Millisecond))
}

func (r *random) appendBytes(destination []byte, count int) []byte {
	start := len(destination)
	destination = slices.Grow(destination, count+8)
	for rest := destination[start : start+count+7]; len(rest) >= 8; rest = rest[8:] {
		binary.LittleEndian.PutUint64(rest, r.drawBits())
	}
	return destination[:start+count]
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

func (table aliasTable) drawIndex(r *random) int {
	drawn := r.drawBits()
	index := uint32((drawn >> 32) * uint64(len(table)) >> 32)
	if entry := table[index]; uint32(drawn) >= entry.threshold {
		index = entry.alias
	}
	return int(index)
}
