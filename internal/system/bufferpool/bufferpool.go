// Package bufferpool shares short-lived byte buffers between connections. A buffer that was just used is in the processor's
// cache, and an idle connection holds none. Unlike gRPC's pool, it does not clear them.
package bufferpool

import "math/bits"

// Capacities are the powers of two from 1<<minClass to 1<<maxClass. Larger ones come from Bytes.
const minClass, maxClass = 10, 19

var pools = NewFreeLists(maxClass)

// Buffer holds Bytes, which its owner may append to.
type Buffer struct{ Bytes []byte }

// Get returns an empty Buffer with at least this capacity.
func Get(capacity int) *Buffer {
	class := max(bits.Len(uint(max(capacity, 1)-1)), minClass)
	if class > maxClass {
		return &Buffer{Bytes.Get(capacity)}
	}
	if buffer := pools[class].Get(); buffer != nil {
		return buffer
	}
	return &Buffer{make([]byte, 0, 1<<class)}
}

// Grow makes room for byteCount more bytes. It invalidates earlier slices of b.Bytes.
func (b *Buffer) Grow(byteCount int) {
	if len(b.Bytes)+byteCount > cap(b.Bytes) {
		other := Get(len(b.Bytes) + byteCount)
		b.Bytes, other.Bytes = append(other.Bytes, b.Bytes...), b.Bytes
		other.Release()
	}
}

// Release ends the use of b and its bytes.
func (b *Buffer) Release() {
	if cap(b.Bytes) > 1<<maxClass {
		Bytes.Put(b.Bytes)
		return
	}
	pools[bits.Len(uint(cap(b.Bytes)))-1].Put(b)
}
