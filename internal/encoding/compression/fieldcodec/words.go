package fieldcodec

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// words reads Encoder.data and its padding without bounds checks, which would double the cost of a comparison.
type words struct{ start unsafe.Pointer }

func (e *Encoder) getWords() words { return words{unsafe.Pointer(unsafe.SliceData(e.data))} }

func (w words) loadWord(offset uint32) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(w.start, offset))[:])
}

// countCommonPrefix compares up to maxCount bytes from two offsets.
func (w words) countCommonPrefix(a, b, maxCount uint32) (count uint32) {
	for ; count < maxCount; count += 8 {
		if difference := w.loadWord(a+count) ^ w.loadWord(b+count); difference != 0 {
			return min(count+uint32(bits.TrailingZeros64(difference))/8, maxCount)
		}
	}
	return maxCount
}

// countCommonSuffix compares up to maxCount bytes before two offsets.
func (w words) countCommonSuffix(a, b, maxCount uint32) (count uint32) {
	for ; count < maxCount; count += 8 {
		if difference := w.loadWord(a-8-count) ^ w.loadWord(b-8-count); difference != 0 {
			return min(count+uint32(bits.LeadingZeros64(difference))/8, maxCount)
		}
	}
	return maxCount
}

// mixWords hashes two words into the upper bits of its result.
func mixWords(first, second uint64) uint64 {
	return (bits.RotateLeft64(first*firstMultiplier, 29) ^ second) * secondMultiplier
}
