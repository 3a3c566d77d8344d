package workload

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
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

// drawGeometric returns the number of failed trials before the first success.
func (r *random) drawGeometric(probability float64) int {
	if probability == 0 {
		return math.MaxInt32
	}
	return int(min(math.Log(1-r.drawFraction())/math.Log1p(-probability), math.MaxInt32))
}

func (r *random) appendBytes(destination []byte, count int) []byte {
	start := len(destination)
	destination = slices.Grow(destination, count+8)
	local := *r // It stays in a register, which *r cannot, because a store might change it.
	for rest := destination[start : start+count+7]; len(rest) >= 8; rest = rest[8:] {
		local += stateIncrement
		binary.LittleEndian.PutUint64(rest, mixBits(uint64(local)))
	}
	*r = local
	return destination[:start+count]
}
