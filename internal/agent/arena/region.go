package arena

import (
	"bytes"
	"fmt"
	"math/bits"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/encoding/compression"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	unitsPerWord  = 64
	wordsPerChunk = 1024
	// maxExpandedChunkCount chunks take 2 MiB, and describe 1 GiB of the spill file.
	maxExpandedChunkCount = 256
	// minFreeWordShare bounds the mean length of a search for a free word.
	minFreeWordShare = 16
	// writeAheadBytes is how far past the cursor memory is prefetched.
	writeAheadBytes = 2048
)

// region allocates runs of units by next fit, so consecutive writes are close to each other.
type region struct {
	data []byte                   // Nil for the spill file.
	used []*[wordsPerChunk]uint64 // One bit per unit, in chunks so that growth copies none. Nil unless expanded.
	// compressed is parallel to used. A chunk that is in neither has only free units. An incompressible one is stored as it is.
	compressed      [][]byte
	expandedIndexes []int // In the order of expansion.
	scratch         []byte
	wordCount       int
	usedCount       int
	usedWordCount   int // Of words with a used unit.
	cursor          int // The unit at which the next search starts.
}

// addUnits adds up to count free units: a multiple of unitsPerWord.
func (r *region) addUnits(count int) {
	for r.wordCount += count / unitsPerWord; len(r.used)*wordsPerChunk < r.wordCount; {
		r.used, r.compressed = append(r.used, nil), append(r.compressed, nil)
	}
}

// getWord returns the word with the bit of unit. It is valid until the next call.
func (r *region) getWord(unit uint) *uint64 {
	index := unit / unitsPerWord / wordsPerChunk
	if r.used[index] == nil {
		r.expandChunk(int(index))
	}
	return &r.used[index][unit/unitsPerWord%wordsPerChunk]
}

// expandChunk sets r.used[index]. If a spill file has maxExpandedChunkCount such chunks, it compresses the earliest of them.
func (r *region) expandChunk(index int) {
	var chunk *[wordsPerChunk]uint64
	if r.data == nil && len(r.expandedIndexes) == maxExpandedChunkCount {
		earliest := r.expandedIndexes[0]
		chunk, r.used[earliest], r.expandedIndexes = r.used[earliest], nil, r.expandedIndexes[1:]
		var isCompressed bool
		if r.scratch, isCompressed = compression.Append(r.scratch[:0], mapped.ViewBytes(chunk)); !isCompressed {
			r.scratch = append(r.scratch, mapped.ViewBytes(chunk)...)
		}
		r.compressed[earliest] = bytes.Clone(r.scratch)
		clear(chunk[:])
	} else {
		chunk = new([wordsPerChunk]uint64)
	}
	if stored, content := r.compressed[index], mapped.ViewBytes(chunk); len(stored) == 0 || len(stored) == len(content) {
		copy(content, stored)
	} else if _, err := compression.Decode(content, stored); err != nil {
		panic(fmt.Sprintf("decompress chunk %d of the spill file's bitmap: %v", index, err))
	}
	r.used[index], r.compressed[index], r.expandedIndexes = chunk, nil, append(r.expandedIndexes, index)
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

// skipToFreeWord moves the cursor to the next word that is wholly free, unless those are rare or the current run continues.
func (r *region) skipToFreeWord() {
	isRunOpen := r.cursor < r.getUnitCount() && *r.getWord(uint(r.cursor))>>(r.cursor%unitsPerWord) == 0
	if isRunOpen || r.wordCount-r.usedWordCount <= r.wordCount/minFreeWordShare {
		return
	}
	for word := r.cursor / unitsPerWord; ; word++ {
		r.cursor = word % r.wordCount * unitsPerWord
		if *r.getWord(uint(r.cursor)) == 0 {
			return
		}
	}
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
		if *word == 0 {
			r.usedWordCount++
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
		word := r.getWord(unit)
		wasUsed := *word != 0
		*word &^= (1<<(end-unit) - 1) << (unit % unitsPerWord)
		if wasUsed && *word == 0 {
			r.usedWordCount--
		}
	}
	r.usedCount -= count
}

// prefetchAhead is called for a write of sizeBytes, and loads the memory that a later write will probably use.
func (r *region) prefetchAhead(sizeBytes int) {
	ahead := r.data[min(r.cursor*unitBytes+writeAheadBytes, len(r.data)):]
	prefetch.LoadSlice(ahead[:min(len(ahead), sizeBytes+unitBytes, writeAheadBytes)])
}
