package fieldcodec

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// Text of lower-case hexadecimal digits and at most one other character, the separator, is packed at two characters per
// byte. That covers most identifiers, UUIDs, numbers and IP addresses. Both directions work on eight characters at once.
//
//	packed = length<<1 | has a separator (1 byte), four bits per character, [separator, one bit per character]
const (
	minPackedBytes = 8
	maxPackedBytes = 64

	eachByte = 0x0101010101010101
	highBits = 0x80 * eachByte
)

// formatDigits converts eight values below 16 to their digits.
func formatDigits(values uint64) uint64 {
	return values + '0'*eachByte + (values+6*eachByte)>>4&eachByte*('a'-'9'-1)
}

// markNonzeroBytes sets the high bit of each byte of word that is not zero, and clears all other bits.
func markNonzeroBytes(word uint64) uint64 { return (word&^highBits + 0x7f*eachByte | word) & highBits }

// appendPacked appends nothing and returns false if text, of minPackedBytes to maxPackedBytes, cannot be packed.
func appendPacked(dst []byte, data words, text extent) (extended []byte, isPacked bool) {
	const maxSize = 1 + maxPackedBytes/2 + 1 + 8
	dst = slices.Grow(dst, maxSize)
	packed, length := (*[maxSize]byte)(dst[len(dst):][:maxSize]), text.getLength()
	var separators, repeatedSeparator uint64
	for offset := uint32(0); offset < length; offset += 8 {
		start := min(offset, length-8)
		shift := 8 * (offset - start) % 64
		word := data.loadWord(text.start+start) >> shift
		values := (word&(0x0f*eachByte) + word>>6&eachByte*9) & (0x0f * eachByte)
		if others := markNonzeroBytes(formatDigits(values)^word) >> 7 & (eachByte >> shift); others != 0 {
			if separators == 0 {
				repeatedSeparator = word >> bits.TrailingZeros64(others) & 0xff * eachByte
			}
			if (word^repeatedSeparator)&(others*0xff) != 0 {
				return dst, false
			}
			separators |= others * 0x0102040810204080 >> 56 << (offset % 64)
		}
		values = (values | values>>4) & 0x00ff00ff00ff00ff
		values = (values | values>>8) & 0x0000ffff0000ffff
		binary.LittleEndian.PutUint32(packed[1+offset%64/2:], uint32(values|values>>16))
	}
	size := 1 + (length+1)/2
	if packed[0] = byte(length << 1); separators != 0 {
		packed[0], packed[size] = packed[0]|1, byte(repeatedSeparator)
		binary.LittleEndian.PutUint64(packed[size+1:], separators)
		size += 1 + (length+7)/8
	}
	return dst[:len(dst)+int(size)], true
}

// unpackText reads what appendPacked wrote into text, and returns its length.
func unpackText(text *[maxPackedBytes]byte, reader *codec.Reader) int {
	header := reader.ReadUint8()
	length := int(header >> 1)
	packed := reader.ReadRaw((length + 1) / 2)
	if length > maxPackedBytes || len(packed) < minPackedBytes/2 {
		reader.Fail()
		return 0
	}
	for offset := uint(0); offset < uint(len(packed)); offset += 4 {
		start := min(offset, uint(len(packed))-4)
		values := uint64(binary.LittleEndian.Uint32(packed[start:start+4]) >> (8 * (offset - start) % 32))
		values = (values | values<<16) & 0x0000ffff0000ffff
		values = (values | values<<8) & 0x00ff00ff00ff00ff
		binary.LittleEndian.PutUint64(text[2*offset&56:], formatDigits((values|values<<4)&(0x0f*eachByte)))
	}
	if header&1 != 0 {
		separator, separators := reader.ReadUint8(), uint64(0)
		for index, part := range reader.ReadRaw((length + 7) / 8) {
			separators |= uint64(part) << (8 * index & 63)
		}
		for ; separators != 0; separators &= separators - 1 {
			text[bits.TrailingZeros64(separators)] = separator
		}
	}
	return length
}
