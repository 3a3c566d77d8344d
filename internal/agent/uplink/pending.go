package uplink

import (
	"slices"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	triggerBytes = int(unsafe.Sizeof(trigger{}))
	// originBytes estimates an origin with its entries in both maps, without its strings.
	originBytes = 256
	// The last eighth of the table is for names with under rarePendingTriggers, so that a storm does not displace a rare
	// trigger before the leader's fair admission sees it.
	rarePendingTriggers = 512
	chunkTriggers       = 512
	// A RequestID on the wire is the attempt's number, followed by slotIndexBits for the index of the trigger's slot.
	slotIndexBits = 20
)

// trigger is one slot of a triggerTable. It has no pointers, so the garbage collector does not read it.
type trigger struct {
	id          model.TriggerID
	traceID     model.TraceID
	requestID   uint64 // The requester's.
	attempt     uint32 // Each one has a new number, so a stale result finds nothing.
	originIndex uint32
	deadline    uint32 // In Uplink.getMilliseconds.
	isPending   bool
	isSent      bool // The leader in triggerTable.routes has the attempt.
	isUncertain bool // An earlier attempt may have been recorded.
	isPinned    bool // The trigger holds a provisional pin.
}

// releasedChunk stands in for a chunk whose memory was freed. It is only read.
var releasedChunk [chunkTriggers]trigger

// origin is what the triggers of a storm have in common.
type origin struct {
	requester     Requester
	name, service string
	weight        uint32
}

func newOrigin(requester Requester, request *model.TriggerRequest) origin {
	return origin{requester, request.Name, request.Service, request.Weight}
}

func (o *origin) countBytes() int { return originBytes + len(o.name) + len(o.service) }

type sharedOrigin struct {
	origin
	triggerCount int
}

// triggerTable holds the triggers that await an answer, in at most maxBytes. It allocates only while their count grows.
type triggerTable struct {
	maxBytes, usedBytes int
	count               int
	chunks              []*[chunkTriggers]trigger
	freeSlots           []uint32
	origins             []sharedOrigin
	freeOrigins         []uint32
	originIndexes       map[origin]uint32
	countByName         map[string]int

	lastAttempt uint32
	routes      []route // Uplink.routes at the last retry.
	needsRetry  bool    // A leader returned a trigger undecided.
}

func newTriggerTable(maxBytes int) triggerTable {
	return triggerTable{maxBytes: min(maxBytes, triggerBytes<<slotIndexBits/2), originIndexes: map[origin]uint32{}, countByName: map[string]int{}}
}

func (table *triggerTable) hasCapacity(name string) bool {
	return table.usedBytes < table.maxBytes/8*7 || table.usedBytes < table.maxBytes && table.countByName[name] < rarePendingTriggers
}

func (table *triggerTable) countSlots() uint32 { return uint32(len(table.chunks) * chunkTriggers) }

func (table *triggerTable) getSlot(index uint32) *trigger {
	return &table.chunks[index/chunkTriggers][index%chunkTriggers]
}

func (table *triggerTable) prefetchSlot(index uint32) {
	if index < table.countSlots() {
		prefetch.LoadValue(table.getSlot(index))
	}
}

func (table *triggerTable) getOrigin(index uint32) *origin {
	return &table.origins[table.getSlot(index).originIndex].origin
}

// startAttempt returns the RequestID of a new attempt, and invalidates that of the previous one.
func (table *triggerTable) startAttempt(index uint32) uint64 {
	table.lastAttempt++
	table.getSlot(index).attempt = table.lastAttempt
	return uint64(table.lastAttempt)<<slotIndexBits | uint64(index)
}

// findAttempt returns the slot of the trigger whose current attempt has requestID.
func (table *triggerTable) findAttempt(requestID uint64) (index uint32, found bool) {
	if index = uint32(requestID % (1 << slotIndexBits)); index >= table.countSlots() {
		return 0, false
	}
	t := table.getSlot(index)
	return index, t.isPending && uint64(t.attempt) == requestID>>slotIndexBits
}

func popIndex(indexes *[]uint32) (index uint32) {
	last := len(*indexes) - 1
	index, *indexes = (*indexes)[last], (*indexes)[:last]
	return index
}

// addTrigger returns the slot of t.
func (table *triggerTable) addTrigger(t trigger, source origin) uint32 {
	originIndex, found := table.originIndexes[source]
	if !found {
		if len(table.freeOrigins) == 0 {
			table.freeOrigins, table.origins = append(table.freeOrigins, uint32(len(table.origins))), append(table.origins, sharedOrigin{})
		}
		originIndex = popIndex(&table.freeOrigins)
		table.origins[originIndex].origin, table.originIndexes[source] = source, originIndex
		table.usedBytes += source.countBytes()
	}
	table.origins[originIndex].triggerCount++
	table.countByName[source.name]++
	table.count, table.usedBytes = table.count+1, table.usedBytes+triggerBytes
	if len(table.freeSlots) == 0 {
		table.addChunk()
	}
	const prefetchDistance = 8
	if len(table.freeSlots) > prefetchDistance {
		table.prefetchSlot(table.freeSlots[len(table.freeSlots)-1-prefetchDistance])
	}
	index := popIndex(&table.freeSlots)
	t.originIndex, t.isPending = originIndex, true
	*table.getSlot(index) = t
	return index
}

func (table *triggerTable) addChunk() {
	index := slices.Index(table.chunks, &releasedChunk)
	if index < 0 {
		index, table.chunks = len(table.chunks), append(table.chunks, nil)
	}
	table.chunks[index] = new([chunkTriggers]trigger)
	table.addFreeSlots(index)
}

func (table *triggerTable) addFreeSlots(chunkIndex int) {
	for offset, t := range slices.Backward(table.chunks[chunkIndex][:]) {
		if !t.isPending {
			table.freeSlots = append(table.freeSlots, uint32(chunkIndex*chunkTriggers+offset))
		}
	}
}

func (table *triggerTable) removeTrigger(index uint32) {
	t := table.getSlot(index)
	source := &table.origins[t.originIndex]
	if table.countByName[source.name]--; table.countByName[source.name] == 0 {
		delete(table.countByName, source.name)
	}
	if source.triggerCount--; source.triggerCount == 0 {
		delete(table.originIndexes, source.origin)
		table.usedBytes -= source.countBytes()
		*source, table.freeOrigins = sharedOrigin{}, append(table.freeOrigins, t.originIndex)
	}
	t.isPending, table.freeSlots = false, append(table.freeSlots, index)
	table.count, table.usedBytes = table.count-1, table.usedBytes-triggerBytes
}

// releaseMemory frees the capacity that a past storm or outage needed. New triggers then take the lowest slots, so a later
// call frees more.
func (table *triggerTable) releaseMemory() {
	if len(table.freeSlots) <= max(chunkTriggers, table.count) {
		return
	}
	table.freeSlots = nil
	for index, chunk := range slices.Backward(table.chunks) {
		if slices.ContainsFunc(chunk[:], func(t trigger) bool { return t.isPending }) {
			table.addFreeSlots(index)
		} else if table.chunks[index] = &releasedChunk; index == len(table.chunks)-1 {
			table.chunks = table.chunks[:index]
		}
	}
	if table.count == 0 {
		table.origins, table.freeOrigins, table.originIndexes, table.countByName = nil, nil, map[origin]uint32{}, map[string]int{}
	}
}
