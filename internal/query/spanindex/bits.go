package spanindex

import (
	"encoding/binary"
	"math/bits"
)

// maxFieldBits is the widest value that one unaligned 64-bit word always holds.
const maxFieldBits = 56

// bitWriter appends bit fields, lower bits first.
type bitWriter struct {
	data         []byte
	pending      uint64
	pendingCount int // Below 8.
}

// writeBits appends value, which must be below 2^count, for count <= maxFieldBits.
func (w *bitWriter) writeBits(value uint64, count int) {
	w.pending |= value << w.pendingCount
	w.pendingCount += count
	byteCount := w.pendingCount / 8
	w.data = binary.LittleEndian.AppendUint64(w.data, w.pending)[:len(w.data)+byteCount]
	w.pending >>= 8 * byteCount
	w.pendingCount %= 8
}

// writeUnary appends value zeros and a one.
func (w *bitWriter) writeUnary(value uint64) {
	for ; value >= maxFieldBits; value -= maxFieldBits {
		w.writeBits(0, maxFieldBits)
	}
	w.writeBits(1<<value, int(value)+1)
}

// writeRice appends the Golomb-Rice code of value, which is shortest for values near 2^lowBits.
func (w *bitWriter) writeRice(value uint64, lowBits int) {
	if high := int(value >> lowBits); high+1+lowBits <= maxFieldBits {
		w.writeBits((value&(1<<lowBits-1)<<1|1)<<high, high+1+lowBits)
		return
	}
	w.writeUnary(value >> lowBits)
	w.writeBits(value&(1<<lowBits-1), lowBits)
}

// writeGamma appends the Elias gamma code of value, which must be positive.
func (w *bitWriter) writeGamma(value uint64) {
	lowBits := bits.Len64(value) - 1
	w.writeUnary(uint64(lowBits))
	w.writeBits(value&(1<<lowBits-1), lowBits)
}

// finish pads the last byte. The result is valid until the next write, which starts again.
func (w *bitWriter) finish() []byte {
	w.writeBits(0, -w.pendingCount&7)
	data := w.data
	w.data = data[:0]
	return data
}

// bitReader reads what a bitWriter wrote. Beyond the end of data it reads ones, so every loop ends.
type bitReader struct {
	data      []byte
	bitOffset int
}

// peek returns at least maxFieldBits bits.
func (r *bitReader) peek() uint64 {
	offset := r.bitOffset / 8
	if offset+8 <= len(r.data) {
		return binary.LittleEndian.Uint64(r.data[offset:]) >> (r.bitOffset % 8)
	}
	word := [8]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
	copy(word[:], r.data[min(offset, len(r.data)):])
	return binary.LittleEndian.Uint64(word[:]) >> (r.bitOffset % 8)
}

func (r *bitReader) readBits(count int) uint64 {
	value := r.peek() & (1<<count - 1)
	r.bitOffset += count
	return value
}

func (r *bitReader) readUnary() (value uint64) {
	for {
		if zeroCount := bits.TrailingZeros64(r.peek()); zeroCount < maxFieldBits {
			r.bitOffset += zeroCount + 1
			return value + uint64(zeroCount)
		}
		r.bitOffset += maxFieldBits
		value += maxFieldBits
	}
}

func (r *bitReader) readRice(lowBits int) uint64 {
	word := r.peek()
	if high := bits.TrailingZeros64(word); high+1+lowBits <= maxFieldBits { // Nearly every code is in one word.
		r.bitOffset += high + 1 + lowBits
		return uint64(high)<<lowBits | word>>(high+1)&(1<<lowBits-1)
	}
	high := r.readUnary()
	return high<<lowBits | r.readBits(lowBits)
}

func (r *bitReader) readGamma() uint64 {
	lowBits := int(min(r.readUnary(), maxFieldBits))
	return 1<<lowBits | r.readBits(lowBits)
}

func (r *bitReader) isBeyondEnd() bool { return r.bitOffset > 8*len(r.data) }
