package generator

const (
	chunkCapacity    = 64
	initialSlotCount = 1024
)

// timingWheel holds items by tick, in insertion order. Items are stored in chunks that are reused most recent first, so
// memory follows the item count and stays in cache. The zero value starts at tick 0.
type timingWheel[T any] struct {
	nextTick int
	slots    []slot[T] // A ring whose length is a power of two.
	free     *chunk[T]
}

type slot[T any] struct{ head, tail *chunk[T] }

type chunk[T any] struct {
	next  *chunk[T]
	count int
	items [chunkCapacity]T
}

// addItem schedules item. tick must be at least nextTick.
func (wheel *timingWheel[T]) addItem(tick int, item T) {
	for tick-wheel.nextTick >= len(wheel.slots) {
		wheel.growSlots()
	}
	target := &wheel.slots[tick&(len(wheel.slots)-1)]
	if target.tail == nil {
		target.head = wheel.allocateChunk()
		target.tail = target.head
	} else if target.tail.count == chunkCapacity {
		target.tail.next = wheel.allocateChunk()
		target.tail = target.tail.next
	}
	target.tail.items[target.tail.count] = item
	target.tail.count++
}

func (wheel *timingWheel[T]) allocateChunk() *chunk[T] {
	reused := wheel.free
	if reused == nil {
		return new(chunk[T])
	}
	wheel.free, reused.next, reused.count = reused.next, nil, 0
	return reused
}

func (wheel *timingWheel[T]) growSlots() {
	grown := make([]slot[T], max(initialSlotCount, 2*len(wheel.slots)))
	for tick := wheel.nextTick; tick < wheel.nextTick+len(wheel.slots); tick++ {
		grown[tick&(len(grown)-1)] = wheel.slots[tick&(len(wheel.slots)-1)]
	}
	wheel.slots = grown
}

// hasItems reports whether tick, which must be at least nextTick, has an item.
func (wheel *timingWheel[T]) hasItems(tick int) bool {
	return tick-wheel.nextTick < len(wheel.slots) && wheel.slots[tick&(len(wheel.slots)-1)].head != nil
}

// drainTick removes the items of nextTick, passes them to handle in batches, and advances nextTick.
func (wheel *timingWheel[T]) drainTick(handle func([]T)) {
	var drained *chunk[T]
	if len(wheel.slots) > 0 {
		current := &wheel.slots[wheel.nextTick&(len(wheel.slots)-1)]
		drained, *current = current.head, slot[T]{}
	}
	wheel.nextTick++
	for drained != nil {
		handle(drained.items[:drained.count])
		next := drained.next
		drained.next, wheel.free = wheel.free, drained
		drained = next
	}
}
