package rules

import (
	"math/rand/v2"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	operationSetCount = 128
	operationWayCount = 8
	// agingPeriod is the mean count of evictions after which the use counts of a set are halved.
	agingPeriod = 256
)

// operationTable is a fixed-size, set-associative map from the hash of an operation to a value. It evicts the least
// used entry, so span names with unbounded cardinality do not displace frequent operations.
type operationTable[Value any] [operationSetCount][operationWayCount]struct {
	key      uint64
	useCount uint64
	value    *Value
}

// getValue returns the value of key. If isNew, the caller resets the value, which may be that of an evicted key.
func (table *operationTable[Value]) getValue(key uint64) (value *Value, isNew bool) {
	set := &table[key%operationSetCount]
	victim := &set[0]
	for index := range set {
		entry := &set[index]
		if entry.key == key && entry.value != nil {
			entry.useCount++
			return entry.value, false
		}
		if entry.useCount < victim.useCount {
			victim = entry
		}
	}
	if victim.value == nil {
		victim.value = new(Value)
	} else if rand.N(agingPeriod) == 0 {
		for index := range set {
			set[index].useCount /= 2
		}
	}
	victim.key, victim.useCount = key, 1
	return victim.value, true
}

// requestHistory is a ring of the latest traces of one operation.
type requestHistory struct {
	count  uint64
	newest model.TraceID // A copy beside count, so that an addition reads one cache line.
	// isUsed is false in a new value. isReused says that the table has evicted an operation, so it may have evicted this one before.
	isUsed, isReused bool
	ids              [128]model.TraceID
}

func (history *requestHistory) addTrace(id model.TraceID) {
	const capacity = uint64(len(history.ids))
	if history.count == 0 || history.newest != id {
		history.ids[history.count%capacity], history.newest = id, id
		history.count++
	}
}

// historyTable holds the history of each operation. It applies additions in batches, so that their cache misses overlap.
type historyTable struct {
	operations operationTable[requestHistory]
	pending    []pendingRequest
	spans      callCounter // Counts the copies of each span, so that a resent one is not added again.
}

// maxSpanCounterBytes lets historyTable.spans recognize a copy after about 5,000 other requests.
const maxSpanCounterBytes = 128 << 10

type pendingRequest struct {
	operation uint64
	id        model.TraceID
	spanHash  uint64 // Zero for a span that cannot be a copy.
}

func (table *historyTable) addTrace(operation uint64, fields *otlp.SpanFields, mayBeCopy bool) {
	const batchSize = 1024
	table.pending = slices.Grow(table.pending, 1)[:len(table.pending)+1]
	request := &table.pending[len(table.pending)-1]
	request.operation, request.id, request.spanHash = operation, fields.TraceID, 0
	if mayBeCopy {
		request.spanHash = extendHash(operation^fields.TraceID.Hash(), fields.SpanID[:])
	}
	if len(table.pending) == batchSize {
		table.applyPending()
	}
}

func (table *historyTable) applyPending() {
	const prefetchDistance = 16
	for index := range table.pending {
		if ahead := index + prefetchDistance; ahead < len(table.pending) && table.pending[ahead].spanHash != 0 {
			prefetch.LoadSlice(table.spans.getSet(table.pending[ahead].spanHash)[:1])
		}
		if request := &table.pending[index]; request.spanHash == 0 || table.spans.addCall(request.spanHash) == 1 {
			table.getHistory(request.operation).addTrace(request.id)
		}
	}
	table.pending = table.pending[:0]
}

// getHistory omits the additions since the last applyPending.
func (table *historyTable) getHistory(operation uint64) *requestHistory {
	history, isNew := table.operations.getValue(operation)
	if isNew {
		history.count, history.isUsed, history.isReused = 0, true, history.isUsed
	}
	return history
}

// listPredecessors returns the traces before id, newest first. If the ring has id repeatedly, usesFirstOccurrence selects the
// oldest. isComplete is false if id or an earlier trace may have left the ring.
func (history *requestHistory) listPredecessors(id model.TraceID, usesFirstOccurrence bool) (ids []model.TraceID, isComplete bool) {
	const capacity = uint64(len(history.ids))
	for age := range min(history.count, capacity) {
		ids = append(ids, history.ids[(history.count-1-age)%capacity])
	}
	index := slices.Index(ids, id)
	if index < 0 {
		return nil, false
	}
	for older := index + 1; usesFirstOccurrence && older < len(ids); older++ {
		if ids[older] == id {
			index = older
		}
	}
	return ids[index+1:], history.count <= capacity && !history.isReused
}
