package bufferpool

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"time"
)

const (
	// minIdleTime is how long a FreeList keeps a buffer that is not needed.
	minIdleTime = time.Second
	// With less than minHeadroomBytes between the live heap and its goal, the garbage collector would run continuously.
	minHeadroomBytes = 1 << 20
)

// FreeList holds unused buffers of one capacity. It is safe for concurrent use, and is never garbage collected.
//
// A sync.Pool drops what was not used between two collections. Near a memory limit, collections are more frequent than
// the uses of a large buffer, so each use allocates and causes the next collection (journal/agent-memory.md).
type FreeList struct {
	mutex     sync.Mutex
	buffers   []*Buffer
	idleCount int // The first ones, which have not been used since the last trim.
}

// idleDropper drops the buffers that have not been used since its last call.
type idleDropper interface{ dropIdle() }

var (
	listsMutex sync.Mutex
	lists      []idleDropper
)

func registerList(list idleDropper) {
	listsMutex.Lock()
	defer listsMutex.Unlock()
	if lists = append(lists, list); len(lists) == 1 {
		trimAfterCollection(time.Now())
	}
}

// NewFreeLists returns one FreeList for each class up to maxClass.
func NewFreeLists(maxClass int) []FreeList {
	created := make([]FreeList, maxClass+1)
	for index := range created {
		registerList(&created[index])
	}
	return created
}

// Get returns the buffer that was added last, or nil.
func (l *FreeList) Get() *Buffer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.buffers) - 1
	if last < 0 {
		return nil
	}
	buffer := l.buffers[last]
	l.buffers, l.idleCount = slices.Delete(l.buffers, last, last+1), min(l.idleCount, last)
	return buffer
}

// Put empties buffer and adds it.
func (l *FreeList) Put(buffer *Buffer) {
	buffer.Bytes = buffer.Bytes[:0]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffers = append(l.buffers, buffer)
}

func (l *FreeList) dropIdle() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffers = slices.Delete(l.buffers, 0, l.idleCount)
	l.idleCount = len(l.buffers)
}

// dropIdleBuffers leaves to the garbage collector the buffers of all lists that have not been used since its last call.
func dropIdleBuffers() {
	listsMutex.Lock()
	defer listsMutex.Unlock()
	for _, list := range lists {
		list.dropIdle()
	}
}

// DropBuffers leaves the buffers of all lists to the garbage collector.
func DropBuffers() {
	dropIdleBuffers()
	dropIdleBuffers()
}

// trimAfterCollection needs no timer, which would wake an idle process.
func trimAfterCollection(trimmedAt time.Time) {
	runtime.AddCleanup(new(Buffer), func(trimmedAt time.Time) {
		samples := [...]metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
		if metrics.Read(samples[:]); time.Since(trimmedAt) >= minIdleTime || samples[0].Value.Uint64() < samples[1].Value.Uint64()+minHeadroomBytes {
			dropIdleBuffers()
			trimmedAt = time.Now()
		}
		trimAfterCollection(trimmedAt)
	}, trimmedAt)
}
