package bufferpool

import "slices"

// maxScratchBytes is the capacity above which the owner of a reusable buffer only borrows it. The steps that copy a large span
// then share a few buffers, and none keeps one while it is idle.
const maxScratchBytes = 256 << 10

// GrowScratch is slices.Grow for a reusable buffer. It ends the use of scratch if it returns another slice.
func GrowScratch(scratch []byte, byteCount int) []byte {
	if len(scratch)+byteCount <= maxScratchBytes {
		return slices.Grow(scratch, byteCount)
	}
	if byteCount <= cap(scratch)-len(scratch) {
		return scratch
	}
	grown := append(Bytes.Get(max(len(scratch)+byteCount, len(scratch)*3/2)), scratch...)
	ReleaseScratch(scratch)
	return grown
}

// ReleaseScratch ends the use of a reusable buffer's content. It returns the empty buffer, or nil if Bytes has taken it.
func ReleaseScratch(scratch []byte) []byte {
	if cap(scratch) <= maxScratchBytes {
		return scratch[:0]
	}
	Bytes.Put(scratch)
	return nil
}
