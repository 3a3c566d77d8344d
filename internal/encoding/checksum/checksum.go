// Package checksum protects stored bytes with CRC-32C, and an agent's memory with XXH3.
package checksum

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/zeebo/xxh3"
)

// Size is the length of an encoded checksum.
const Size = 4

// ErrCorrupt is wrapped by every error that reports stored bytes as invalid.
var ErrCorrupt = errors.New("corrupt data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Compute returns the CRC-32C of data.
func Compute(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// ComputeWithSeed is Compute from an initial value. A seed that depends on the location of data also detects stale
// and misplaced data.
func ComputeWithSeed(seed uint32, data []byte) uint32 { return crc32.Update(seed, castagnoli, data) }

// Hash returns the lower half of the XXH3-64 of data, XOR seed. It suits a process that wakes with cold caches, because
// CRC-32C needs lookup tables from 504 bytes on.
func Hash(seed uint32, data []byte) uint32 { return uint32(xxh3.Hash(data)) ^ seed }

// Append appends the checksum of dst[start:]. It is stored inverted, so that four zero bytes are not valid.
func Append(dst []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(dst, ^Compute(dst[start:]))
}

// IsValid reports whether data ends with the checksum that Append gives the bytes before it.
func IsValid(data []byte) bool {
	end := len(data) - Size
	return end >= 0 && ^Compute(data[:end]) == binary.LittleEndian.Uint32(data[end:])
}

// Verify checks the trailing checksum of data and returns the bytes before it.
func Verify(data []byte) ([]byte, error) {
	if !IsValid(data) {
		return nil, fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorrupt, len(data))
	}
	return slices.Clip(data[:len(data)-Size]), nil
}
