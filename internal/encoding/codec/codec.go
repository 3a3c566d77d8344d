// Package codec reads and appends the primitives of Retrace's binary formats: uvarints, little-endian integers and
// length-prefixed byte strings. Integers are appended with encoding/binary.
package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
)

// ErrMalformed reports input that is truncated, has trailing bytes or holds a value out of range.
var ErrMalformed = errors.New("malformed binary encoding")

// AppendBytes appends the length of value as a uvarint, then value.
func AppendBytes[Text ~string | ~[]byte](dst []byte, value Text) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendDuration appends the nanoseconds of value as a uvarint.
func AppendDuration(dst []byte, value time.Duration) []byte {
	return binary.AppendUvarint(dst, uint64(value))
}

// maxScratchBytes is the capacity above which ResetScratch drops a buffer.
const maxScratchBytes = 256 << 10

// ResetScratch empties a reusable buffer. It returns nil for one that an unusually large value has grown.
func ResetScratch(scratch []byte) []byte {
	if cap(scratch) > maxScratchBytes {
		return nil
	}
	return scratch[:0]
}

// Reader decodes values from a byte slice. After the first failure every method returns a zero value, so a caller
// checks Finish once. Returned slices alias the input.
type Reader struct {
	data   []byte
	offset int
	failed bool
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Finish returns ErrMalformed if a read failed or input remains.
func (r *Reader) Finish() error {
	if r.failed || r.HasMore() {
		return ErrMalformed
	}
	return nil
}

// HasMore reports whether unread input remains.
func (r *Reader) HasMore() bool { return r.offset < len(r.data) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.failed, r.offset = true, len(r.data) }

// ReadRaw returns the next length bytes, or nil on failure.
func (r *Reader) ReadRaw(length int) []byte {
	if uint(length) > uint(len(r.data)-r.offset) {
		r.Fail()
		return nil
	}
	start := r.offset
	r.offset += length
	return r.data[start:r.offset:r.offset]
}

// ReadRest reads all remaining bytes.
func (r *Reader) ReadRest() []byte { return r.ReadRaw(len(r.data) - r.offset) }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if !r.HasMore() {
		r.Fail()
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadBool reads what AppendBool wrote.
func (r *Reader) ReadBool() bool { return r.ReadUint8() != 0 }

// ReadDuration reads what AppendDuration wrote.
func (r *Reader) ReadDuration() time.Duration { return time.Duration(r.ReadUvarint()) }

// ReadFixed32 reads 4 little-endian bytes.
func (r *Reader) ReadFixed32() uint32 {
	if raw := r.ReadRaw(4); raw != nil {
		return binary.LittleEndian.Uint32(raw)
	}
	return 0
}

// ReadFixed64 reads 8 little-endian bytes.
func (r *Reader) ReadFixed64() uint64 {
	if raw := r.ReadRaw(8); raw != nil {
		return binary.LittleEndian.Uint64(raw)
	}
	return 0
}

// ReadTraceID reads 16 bytes.
func (r *Reader) ReadTraceID() [16]byte {
	if raw := r.ReadRaw(16); raw != nil {
		return [16]byte(raw)
	}
	return [16]byte{}
}

// ReadUvarint reads an unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	if r.offset < len(r.data) && r.data[r.offset] < 0x80 {
		r.offset++
		return uint64(r.data[r.offset-1])
	}
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.offset += size
	return value
}

// ReadUvarint32 reads an unsigned varint that must fit in 32 bits.
func (r *Reader) ReadUvarint32() uint32 {
	value := r.ReadUvarint()
	if value > math.MaxUint32 {
		r.Fail()
		return 0
	}
	return uint32(value)
}

// ReadCount reads the length of a list whose elements take at least minElementBytes each. It fails if the remaining
// input cannot hold them, so the result is safe to allocate.
func (r *Reader) ReadCount(minElementBytes int) int {
	count := uint64(r.ReadUvarint32())
	if count*uint64(minElementBytes) > uint64(len(r.data)-r.offset) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads what AppendBytes wrote.
func (r *Reader) ReadBytes() []byte { return r.ReadRaw(int(r.ReadUvarint32())) }

// ReadString reads what AppendBytes wrote, as a copy.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// ReadStringInto is ReadString, but it does not allocate if *target already has the value.
func (r *Reader) ReadStringInto(target *string) {
	if value := r.ReadBytes(); string(value) != *target {
		*target = string(value)
	}
}
