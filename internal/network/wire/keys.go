package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Keys are uniform, so the differences of n sorted keys are geometric, and their Rice code is within 0.15 bits of the entropy:
// 41.6 - log2(n) bits for each key (journal/merged-feed.md).

const (
	keyBits = 8 * model.FeedKeyBytes
)

// getRiceBits returns the width of a difference's remainder. Its quotient then averages about 1.
func getRiceBits(keyCount int) int { return keyBits - bits.Len(uint(keyCount)) }

// appendSortedKeys sorts keys and appends their code. It omits duplicates.
func appendSortedKeys(dst []byte, keys []model.FeedKey) []byte {
	slices.Sort(keys)
	keys = slices.Compact(keys)
	if len(keys) == 0 {
		return append(dst, 0)
	}
	riceBits := getRiceBits(len(keys))
	var bitCount int
	var previous model.FeedKey
	for _, key := range keys {
		bitCount += int((key-previous)>>riceBits) + 1 + riceBits
		previous = key
	}
	byteCount := (bitCount + 7) / 8
	dst = appendUvarints(dst, uint64(len(keys)), uint64(byteCount))
	start := len(dst)
	dst = append(dst, make([]byte, byteCount+8)...) // The last store needs 8 bytes.
	offset := 8 * start
	previous = 0
	for _, key := range keys {
		difference := uint64(key - previous)
		offset += int(difference >> riceBits) // The quotient is a run of zero bits, which a one ends.
		code := (difference&(1<<riceBits-1))<<1 | 1
		word := dst[offset/8:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|code<<(offset%8))
		offset += 1 + riceBits
		previous = key
	}
	return dst[:start+byteCount]
}

// readSortedKeys appends the keys of appendSortedKeys to dst.
func readSortedKeys(dst []model.FeedKey, reader *codec.Reader) []model.FeedKey {
	keyCount := reader.ReadCount(1)
	if keyCount == 0 {
		return dst
	}
	code, riceBits := reader.ReadBytes(), getRiceBits(keyCount)
	var key uint64
	var offset int
	for range keyCount {
		word := loadBitsAt(code, offset)
		for uint8(word) == 0 && offset < 8*len(code) { // The quotient and the remainder must fit in one load.
			key += 8 << riceBits
			offset += 8
			word = loadBitsAt(code, offset)
		}
		quotient := bits.TrailingZeros8(uint8(word))
		key += uint64(quotient)<<riceBits | word>>(quotient+1)&(1<<riceBits-1)
		offset += quotient + 1 + riceBits
		if offset > 8*len(code) || key >= 1<<keyBits {
			reader.Fail()
			return dst
		}
		dst = append(dst, model.FeedKey(key))
	}
	return dst
}

// loadBitsAt returns at least 56 bits from the bit at offset on. Those beyond code are zero.
func loadBitsAt(code []byte, offset int) uint64 {
	rest := code[offset/8:]
	if len(rest) >= 8 {
		return binary.LittleEndian.Uint64(rest) >> (offset % 8)
	}
	var padded [8]byte
	copy(padded[:], rest)
	return binary.LittleEndian.Uint64(padded[:]) >> (offset % 8)
}
