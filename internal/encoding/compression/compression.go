// Package compression encodes and decodes the MinLZ blocks of the ring, of pins and of stored pages.
package compression

import (
	"slices"

	"github.com/minio/minlz"
)

// MaxBytes limits the uncompressed size of a block to 8 MiB.
const MaxBytes = minlz.MaxBlockSize

// GetMaxOutputBytes returns the free capacity that Append needs for inputBytes.
func GetMaxOutputBytes(inputBytes int) int {
	if inputBytes > MaxBytes {
		return 0
	}
	return minlz.MaxEncodedLen(inputBytes)
}

// Append appends the compressed form of data. If that is not smaller, or data exceeds MaxBytes, it appends nothing and
// returns false.
func Append(dst, data []byte) (extended []byte, isCompressed bool) {
	if len(data) > MaxBytes {
		return dst, false
	}
	dst = slices.Grow(dst, GetMaxOutputBytes(len(data)))
	compressed := minlz.TryEncode(dst[len(dst):cap(dst)], data, minlz.LevelFastest)
	return append(dst, compressed...), compressed != nil // compressed is already in place.
}

// Decode returns the data that Append compressed. It reuses the memory of buffer.
func Decode(buffer, compressed []byte) ([]byte, error) {
	// minlz.Decode also accepts Snappy and S2 blocks, which have a much higher size limit.
	if isMinLZ, _, _ := minlz.IsMinLZ(compressed); !isMinLZ {
		return nil, minlz.ErrCorrupt
	}
	return minlz.Decode(buffer, compressed)
}
