package shmqueue

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	assemblyGrowthFactor = 3
	// firstAssemblyBytes is the initial capacity of an assembly. One such buffer is kept for the next span.
	firstAssemblyBytes = 8 * maxPayloadBytes
)

// assembly is the incomplete span of one subqueue.
type assembly struct {
	data []byte
	// reservedBytes is the capacity that was requested for data. The pool may have returned more, which must not cause a drop.
	reservedBytes int
	isDropped     bool // The remaining fragments are skipped.
}

// assembler joins the fragments of large spans in the heap.
type assembler struct {
	memory Memory
	// maxAssembledBytes limits one assembly. Their total is checked against memory only beyond that size.
	maxAssembledBytes int
	heldBytes         int // The sum of assembly.reservedBytes.
	spare             []byte
}

// deliverFragment reports whether the fragment was valid and in sequence.
func (a *assembler) deliverFragment(q *queueReader, current *assembly, kind recordKind, fragment []byte, sink Sink) bool {
	isOpen := current.data != nil || current.isDropped
	if kind == recordFirstFragment {
		if a.discardAssembly(current); len(fragment) < spanPrefixBytes || model.TraceID(fragment) == (model.TraceID{}) {
			return false
		}
		if a.spare == nil {
			a.spare = make([]byte, 0, firstAssemblyBytes)
		}
		current.data, a.spare = append(a.spare, fragment...), nil
		a.reserveBytes(current, firstAssemblyBytes)
		return !isOpen
	}
	if current.data != nil && !a.appendFragment(current, fragment) {
		sink.MarkDropped(model.TraceID(current.data))
		a.discardAssembly(current)
		current.isDropped = true
	}
	if !isOpen || kind == recordMiddleFragment {
		return isOpen
	}
	defer a.discardAssembly(current)
	defer sink.Flush()
	return current.isDropped || deliverSpan(q, current.data, sink)
}

// appendFragment returns false if the span is too large, or if there is no memory for it.
func (a *assembler) appendFragment(current *assembly, fragment []byte) bool {
	byteCount := len(current.data) + len(fragment)
	if byteCount > a.maxAssembledBytes {
		return false
	}
	if byteCount > current.reservedBytes {
		capacity := min(assemblyGrowthFactor*byteCount, a.maxAssembledBytes)
		heldBytes := a.heldBytes - current.reservedBytes + capacity
		if heldBytes > a.maxAssembledBytes && !a.memory.CanAllocate(capacity) {
			return false
		}
		grown := append(bufferpool.Bytes.Get(capacity), current.data...)
		a.discardAssembly(current)
		current.data = grown
		a.reserveBytes(current, capacity)
	}
	current.data = append(current.data, fragment...)
	return true
}

func (a *assembler) reserveBytes(current *assembly, byteCount int) {
	current.reservedBytes = byteCount
	a.heldBytes += byteCount
}

func (a *assembler) discardAssembly(current *assembly) {
	if cap(current.data) == firstAssemblyBytes {
		a.spare = current.data[:0]
	} else {
		bufferpool.Bytes.Put(current.data)
	}
	a.heldBytes -= current.reservedBytes
	*current = assembly{}
}
