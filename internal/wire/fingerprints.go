package wire

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/dalmora-pay/retrace/internal/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// getRemainderBitCount returns the Rice parameter for the differences among count uniform fingerprints.
func getRemainderBitCount(count int) int { return 32 - bits.Len32(uint32(count)) }

// appendFingerprints sorts fingerprints in place and appends their Rice-coded differences: 24 bits each for 750.
func appendFingerprints(dst []byte, fingerprints []model.Fingerprint) []byte {
	slices.Sort(fingerprints)
	remainderBitCount := getRemainderBitCount(len(fingerprints))
	// The quotients add up to less than twice the count. The last word may start in the last byte.
	encoded := make([]byte, len(fingerprints)*(remainderBitCount+3)/8+8)
	bitOffset, previous := 0, model.Fingerprint(0)
	for _, fingerprint := range fingerprints {
		difference := uint64(fingerprint - previous)
		bitOffset += int(difference >> remainderBitCount)
		code, word := difference&(1<<remainderBitCount-1)<<1|1, encoded[bitOffset/8:]
		binary.LittleEndian.PutUint64(word, uint64(word[0])|code<<(bitOffset%8))
		bitOffset, previous = bitOffset+1+remainderBitCount, fingerprint
	}
	return codec.AppendBytes(binary.AppendUvarint(dst, uint64(len(fingerprints))), encoded[:(bitOffset+7)/8])
}

// readFingerprints appends the list that appendFingerprints encoded to dst.
func readFingerprints(reader *codec.Reader, dst []model.Fingerprint) []model.Fingerprint {
	count, encoded := int(reader.ReadUvarint32()), reader.ReadBytes()
	remainderBitCount := getRemainderBitCount(count)
	for bitOffset, value := 0, uint64(0); count > 0; {
		zeroCount := min(bits.TrailingZeros64(peekBits(encoded, bitOffset)), peekedBitCount)
		bitOffset, value = bitOffset+zeroCount, value+uint64(zeroCount)<<remainderBitCount
		if zeroCount < peekedBitCount {
			value += peekBits(encoded, bitOffset+1) & (1<<remainderBitCount - 1)
			dst, bitOffset, count = append(dst, model.Fingerprint(value)), bitOffset+1+remainderBitCount, count-1
		}
		if bitOffset > 8*len(encoded) || value > math.MaxUint32 {
			reader.Fail()
			break
		}
	}
	return dst
}

const peekedBitCount = 56

// peekBits returns at least peekedBitCount bits from bitOffset on. Those past the end of encoded are zero.
func peekBits(encoded []byte, bitOffset int) uint64 {
	word := encoded[min(bitOffset>>3, len(encoded)):]
	if len(word) < 8 {
		var padded [8]byte
		copy(padded[:], word)
		word = padded[:]
	}
	return binary.LittleEndian.Uint64(word) >> (bitOffset & 7)
}
