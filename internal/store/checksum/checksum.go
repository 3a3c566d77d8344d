// Package checksum protects byte strings of the store's formats with a trailing CRC-32C.
package checksum

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// Size is the length of an encoded checksum.
const Size = 4

// ErrCorrupt is wrapped by every error that reports stored bytes as invalid.
var ErrCorrupt = errors.New("corrupt data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Compute returns the CRC-32C of data.
func Compute(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Append appends the checksum of dst[start:]. It is stored inverted, so that four zero bytes are not valid.
func Append(dst []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(dst, ^Compute(dst[start:]))
}

// Verify checks the trailing checksum of data and returns the bytes before it.
func Verify(data []byte) ([]byte, error) {
	end := len(data) - Size
	if end < 0 || ^Compute(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorrupt, len(data))
	}
	return data[:end:end], nil
}
