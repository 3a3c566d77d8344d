package bufferpool

import (
	"slices"
	"sort"
	"sync"
)

const (
	// A SlicePool retains slices with a capacity from minCapacity to maxCapacity elements.
	minCapacity, maxCapacity = 256, 16 << 20
	// maxCapacityRatio bounds the capacity of a result, relative to the request. Small requests thus do not keep the slices
	// of a burst in use.
	maxCapacityRatio = 4
)

// Bytes is the SlicePool for segments, stripes, index files and large spans.
var Bytes = NewSlicePool[byte](false)

// SlicePool is a FreeList for large slices of any type and of varying size.
type SlicePool[Element any] struct {
	hasPointers bool

	mutex sync.Mutex
	idle  []idleSlice[Element] // By increasing capacity, then the latest first.
}

// NewSlicePool returns an empty pool. With hasPointers, Put clears the elements, so that an idle slice keeps nothing else alive.
func NewSlicePool[Element any](hasPointers bool) *SlicePool[Element] {
	pool := &SlicePool[Element]{hasPointers: hasPointers}
	registerList(pool)
	return pool
}

type idleSlice[Element any] struct {
	elements []Element
	isStale  bool // It was idle at the last trim.
}

// Get returns an empty slice with at least this capacity. The elements beyond its length have any value.
func (p *SlicePool[Element]) Get(capacity int) []Element {
	if capacity = max(capacity, minCapacity); capacity > maxCapacity {
		return make([]Element, 0, capacity)
	}
	if elements := p.takeIdle(capacity); elements != nil {
		return elements
	}
	return make([]Element, 0, min(capacity+capacity/4, maxCapacity))
}

func (p *SlicePool[Element]) takeIdle(capacity int) (elements []Element) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := p.findIndexLocked(capacity); index < len(p.idle) && cap(p.idle[index].elements) <= maxCapacityRatio*capacity {
		elements = p.idle[index].elements
		p.idle = slices.Delete(p.idle, index, index+1)
	}
	return elements
}

// findIndexLocked returns the index of the first idle slice with at least this capacity.
func (p *SlicePool[Element]) findIndexLocked(capacity int) int {
	return sort.Search(len(p.idle), func(index int) bool { return cap(p.idle[index].elements) >= capacity })
}

// Grow is slices.Grow, except that it ends the use of elements if it returns another slice.
func (p *SlicePool[Element]) Grow(elements []Element, count int) []Element {
	if count <= cap(elements)-len(elements) {
		return elements
	}
	grown := append(p.Get(max(len(elements)+count, 2*len(elements))), elements...)
	p.Put(elements)
	return grown
}

// Put ends the use of elements, up to its capacity. The slice need not be a result of Get.
func (p *SlicePool[Element]) Put(elements []Element) {
	if cap(elements) < minCapacity || cap(elements) > maxCapacity {
		return
	}
	if p.hasPointers {
		clear(elements)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = slices.Insert(p.idle, p.findIndexLocked(cap(elements)), idleSlice[Element]{elements: elements[:0]})
}

func (p *SlicePool[Element]) dropIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(idle idleSlice[Element]) bool { return idle.isStale })
	for index := range p.idle {
		p.idle[index].isStale = true
	}
}
