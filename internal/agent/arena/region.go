package arena

import (
	"math/bits"

	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	unitsPerWord  = 64
	wordsPerChunk = 1024
	// writeAheadBytes is how far past the cursor memory is prefetched.
	writeAheadBytes = 2048
)

// region allocates runs of units by next fit, so consecutive writes are close to each other.
type region struct {
	data      []byte                   // Nil for the spill file.
	used      []*[wordsPerChunk]uint64 // One bit per unit, in chunks so that growth copies none.
	wordCount int
	usedCount int
	cursor    int // The unit at which the next search starts.
}

// addUnits adds up to count free units: a multiple of unitsPerWord.
func (r *region) addUnits(count int) {
	for r.wordCount += count / unitsPerWord; len(r.used)*wordsPerChunk < r.wordCount; {
		r.used = append(r.used, new([wordsPerChunk]uint64))
	}
}

// getWord returns the word with the bit of unit.
func (r *region) getWord(unit uint) *uint64 {
	return &r.used[unit/unitsPerWord/wordsPerChunk][unit/unitsPerWord%wordsPerChunk]
}

func (r *region) getUnitCount() int { return r.wordCount * unitsPerWord }

func (r *region) getFreeCount() int { return r.getUnitCount() - r.usedCount }

// allocateRun allocates the next run of 1 to maxCount free units. At least one unit must be free.
func (r *region) allocateRun(maxCount int) (first, count int) {
	if r.usedCount == 0 {
		r.cursor = 0 // A lightly used arena then touches few pages.
	}
	for first = r.cursor; ; first += unitsPerWord - first%unitsPerWord {
		if first == r.getUnitCount() {
			first = 0
		}
		if free := ^*r.getWord(uint(first)) >> (first % unitsPerWord); free != 0 {
			first += bits.TrailingZeros64(free)
			break
		}
	}
	count = r.markFreeRun(first, maxCount)
	r.cursor = first + count
	return first, count
}

// markFreeRun marks up to maxCount consecutive free units as used, starting at first, and returns their number.
func (r *region) markFreeRun(first, maxCount int) int {
	unit, end := uint(first), uint(min(first+maxCount, r.getUnitCount()))
	for unit < end {
		word, shift := r.getWord(unit), unit%unitsPerWord
		count := min(uint(bits.TrailingZeros64(*word>>shift)), unitsPerWord-shift, end-unit)
		if count == 0 {
			break
		}
		*word |= (1<<count - 1) << shift
		unit += count
	}
	r.usedCount += int(unit) - first
	return int(unit) - first
}

// claimRun marks units as used and reports whether they all existed and were free.
func (r *region) claimRun(first, count int) bool { return r.markFreeRun(first, count) == count }

func (r *region) freeRun(first, count int) {
	for unit, end := uint(first), uint(first+count); unit < end; unit += unitsPerWord - unit%unitsPerWord {
		*r.getWord(unit) &^= (1<<(end-unit) - 1) << (unit % unitsPerWord)
	}
	r.usedCount -= count
}

// prefetchAhead is called for a write of sizeBytes, and loads the memory that a later write will probably use.
func (r *region) prefetchAhead(sizeBytes int) {
	ahead := r.data[min(r.cursor*unitBytes+writeAheadBytes, len(r.data)):]
	prefetch.LoadSlice(ahead[:min(len(ahead), sizeBytes+unitBytes, writeAheadBytes)])
}
