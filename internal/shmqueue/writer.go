package shmqueue

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// maxUndrainedBytes is the fill of all subqueues together at which a wake-up is due, unless a quarter of the queue is
// less. It trades wake-ups of the agent against the time for which one drain holds the agent's lock.
const maxUndrainedBytes = 1 << 20

// prefetchDistanceBytes is how far ahead of head the subqueue is prefetched. The store of head waits for the record's
// cache lines, which the agent's core read last. See journal/go-library.md.
const prefetchDistanceBytes = 2 << 10

// Spans leave one part in eventReserveDivisor of the backlog to calls and ends. Those are small, and name the other hosts of a trace.
const eventReserveDivisor = 8

// Scope is a registered instrumentation scope.
type Scope struct {
	offset uint16
	inline []byte // The resource and scope, if the source table had no space for them.
}

// writer is the client's view of its queue.
type writer struct {
	subqueues    [maxSubqueueCount]subqueueWriter
	lane         subqueueWriter // Its mutex is taken after that of a subqueue. It has no backlog.
	subqueueMask atomic.Uint32  // Changed only while every subqueue is locked.
	// header and queue are changed only while every subqueue is locked. Without a queue, header is in the heap, and subqueue
	// 0 has no capacity and takes all records into its backlog.
	header *sharedHeader
	queue  *mapping

	maxBacklogBytes int64
	backlogBytes    atomic.Int64
	droppedCount    atomic.Uint64
	wakeupDue       atomic.Bool
	wake            wait.Signal
	// fragmentSubqueue has published only a part of a span. The fragments of other subqueues wait for the rest, because the
	// agent holds each incomplete span in its heap.
	fragmentSubqueue atomic.Pointer[subqueueWriter]

	sourceMutex sync.Mutex // Taken before the subqueue mutexes.
	resource    []byte     // With its length prefix.
	sourceTable []byte
}

type subqueueWriter struct {
	mutex sync.Mutex
	ring
	position  uint64 // The private copy of head.
	offset    int    // position modulo the capacity.
	knownTail uint64 // At most tail. It avoids reading the server's cache line for each record.
	watermark uint64
	backlog   backlog
	// unaccountedBytes is the length of the backlog up to its last record that no open visit in the file accounts for.
	unaccountedBytes int
	// lastDroppedID is a trace that the lane marks as having lost a record.
	lastDroppedID model.TraceID
}

func newWriter(resource []byte, maxBacklogBytes int64, wake wait.Signal) *writer {
	prefixed := protowire.AppendBytes(nil, resource)
	return &writer{header: new(sharedHeader), maxBacklogBytes: maxBacklogBytes, wake: wake, resource: prefixed, sourceTable: slices.Clone(prefixed)}
}

// RegisterScope returns the handle for the encoded fields of a ScopeSpans message other than its spans. Each call
// uses space in the source table, so the caller keeps the handle.
func (w *writer) RegisterScope(scope []byte) Scope {
	w.sourceMutex.Lock()
	defer w.sourceMutex.Unlock()
	offset, entry := len(w.sourceTable), protowire.AppendBytes(nil, scope)
	if offset+len(entry) > sourceTableBytes {
		return Scope{offset: inlineSourceOffset, inline: slices.Concat(w.resource, entry)}
	}
	w.sourceTable = append(w.sourceTable, entry...)
	if w.queue != nil {
		copy(w.queue.getSourceTable()[offset:], entry)
	}
	return Scope{offset: uint16(offset)}
}

// WriteSpan copies an encoded OTLP Span into the queue, or drops and counts it. It never waits for the agent. The span must
// belong to a visit whose start is written and whose end is not.
func (w *writer) WriteSpan(scope *Scope, id model.TraceID, span []byte) {
	var prefix [recordHeaderBytes + spanPrefixBytes]byte
	*(*model.TraceID)(prefix[recordHeaderBytes:]) = id
	binary.LittleEndian.PutUint16(prefix[recordHeaderBytes+traceIDBytes:], scope.offset)
	if payloadBytes := spanPrefixBytes + len(span); payloadBytes <= maxPayloadBytes && scope.inline == nil {
		putRecordHeader(prefix[:], recordSpan, payloadBytes)
		w.writeRecords(id, nil, prefix[:], span)
		return
	}
	if len(span) > MaxSpanBytes || len(scope.inline) > MaxSourceBytes {
		subqueue := w.lockSubqueue(id)
		w.dropRecordLocked(subqueue, id, nil)
		subqueue.mutex.Unlock()
		return
	}
	w.writeRecords(id, nil, nil, encodeFragments(slices.Concat(prefix[recordHeaderBytes:], scope.inline, span)))
}

// WriteEvent copies a breadcrumb into the queue, or drops and counts it. It never waits for the agent.
func (w *writer) WriteEvent(event *model.Event) {
	var record [recordHeaderBytes + maxEventBytes]byte
	payloadBytes := encodeEvent((*[maxEventBytes]byte)(record[recordHeaderBytes:]), event)
	putRecordHeader(record[:], recordEvent, payloadBytes)
	w.writeRecords(event.TraceID, event, record[:recordHeaderBytes+payloadBytes], nil)
}

// GetDroppedCount returns the number of records that were too large or found the queue and the backlog full.
func (w *writer) GetDroppedCount() uint64 { return w.droppedCount.Load() }

func selectSubqueue(id model.TraceID, subqueueMask uint32) uint32 {
	return uint32((binary.LittleEndian.Uint64(id[:])^binary.BigEndian.Uint64(id[8:]))*hashMultiplier>>56) & subqueueMask
}

func (w *writer) lockSubqueue(id model.TraceID) *subqueueWriter {
	for {
		subqueueMask := w.subqueueMask.Load()
		subqueue := &w.subqueues[selectSubqueue(id, subqueueMask)]
		subqueue.mutex.Lock()
		if w.subqueueMask.Load() == subqueueMask {
			return subqueue
		}
		subqueue.mutex.Unlock()
	}
}

// writeRecords writes the concatenation of prefix and body: one record, or all fragments of one span. If event is not nil,
// prefix is its record.
func (w *writer) writeRecords(id model.TraceID, event *model.Event, prefix, body []byte) {
	subqueue := w.lockSubqueue(id)
	if !subqueue.backlog.isEmpty() {
		w.flushSubqueueLocked(subqueue)
	}
	if subqueue.backlog.isEmpty() && subqueue.hasCapacity(len(prefix)+len(body)) {
		w.publishLocked(subqueue, prefix, body)
	} else {
		w.handleFullSubqueueLocked(subqueue, id, event, prefix, body)
	}
	subqueue.mutex.Unlock()
}

func (w *writer) handleFullSubqueueLocked(subqueue *subqueueWriter, id model.TraceID, event *model.Event, prefix, body []byte) {
	isStart := event != nil && event.Kind == model.EventVisitStart
	if isStart && w.writeToLaneLocked(prefix) {
		return
	}
	limitBytes := w.maxBacklogBytes
	if event == nil {
		limitBytes -= limitBytes / eventReserveDivisor
	}
	if w.backlogBytes.Load()+int64(len(prefix)+len(body)) > limitBytes {
		w.dropRecordLocked(subqueue, id, event)
		return
	}
	now := time.Now().UnixNano()
	w.deferLocked(subqueue, prefix, body, now)
	if hasLane := len(w.lane.data) > 0; isStart || !hasLane {
		w.markUnaccountedLocked(subqueue, now)
	}
}

func (subqueue *subqueueWriter) hasCapacity(byteCount int) bool {
	end := subqueue.position + uint64(byteCount)
	if end-subqueue.knownTail > uint64(len(subqueue.data)) && subqueue.data != nil {
		subqueue.knownTail = subqueue.tail.Load()
	}
	return end-subqueue.knownTail <= uint64(len(subqueue.data))
}

func (w *writer) publishLocked(subqueue *subqueueWriter, prefix, body []byte) {
	byteCount := len(prefix) + len(body)
	subqueue.offset = subqueue.copyIn(subqueue.copyIn(subqueue.offset, prefix), body)
	subqueue.position += uint64(byteCount)
	subqueue.head.Store(subqueue.position)
	if end := subqueue.offset + prefetchDistanceBytes; end <= len(subqueue.data) {
		prefetch.LoadForWrite(subqueue.data[end-min(byteCount, prefetchDistanceBytes) : end])
	}
	if subqueue.position-subqueue.knownTail >= subqueue.watermark && w.header.wakeupArmed.Load() != 0 {
		subqueue.knownTail = subqueue.tail.Load()
		if subqueue.position-subqueue.knownTail >= subqueue.watermark {
			w.requestWakeupLocked()
		}
	}
}

func (w *writer) requestWakeupLocked() {
	if w.header.wakeupArmed.Load() != 0 && w.header.wakeupArmed.Swap(0) != 0 {
		w.wakeupDue.Store(true)
		w.wake.Notify()
	}
}

func (w *writer) deferLocked(subqueue *subqueueWriter, prefix, body []byte, sinceUnixNano int64) {
	w.backlogBytes.Add(int64(len(prefix) + len(body)))
	if subqueue.backlog.isEmpty() {
		w.wake.Notify()
	}
	subqueue.backlog.push(prefix, body, sinceUnixNano)
}

// markUnaccountedLocked makes the agent wait for the backlog, up to its last record.
func (w *writer) markUnaccountedLocked(subqueue *subqueueWriter, sinceUnixNano int64) {
	if subqueue.unaccountedBytes == 0 && w.header.backlogSubqueueCount.Add(1) == 1 {
		w.header.backlogSinceUnixNano.Store(sinceUnixNano)
	}
	subqueue.unaccountedBytes = subqueue.backlog.byteCount
}

// flushSubqueueLocked moves records from a backlog that is not empty to the subqueue, while they fit.
func (w *writer) flushSubqueueLocked(subqueue *subqueueWriter) {
	for !subqueue.backlog.isEmpty() {
		record := subqueue.backlog.peekRecord()
		kind, _ := parseRecordHeader(record)
		if !subqueue.hasCapacity(len(record)) || kind == recordFirstFragment && !w.fragmentSubqueue.CompareAndSwap(nil, subqueue) {
			w.requestWakeupLocked()
			return
		}
		w.publishLocked(subqueue, record, nil)
		if kind == recordLastFragment {
			w.fragmentSubqueue.CompareAndSwap(subqueue, nil)
		}
		subqueue.backlog.discard(len(record))
		w.backlogBytes.Add(-int64(len(record)))
		if subqueue.unaccountedBytes > 0 {
			subqueue.unaccountedBytes -= len(record)
			if subqueue.unaccountedBytes == 0 {
				w.header.backlogSubqueueCount.Add(-1)
			}
		}
	}
}

// flushBacklog reports whether the backlog is empty afterwards. It also advances the published time of the backlog.
func (w *writer) flushBacklog() bool {
	if w.backlogBytes.Load() == 0 {
		return true
	}
	w.sourceMutex.Lock() // It excludes replaceQueue.
	defer w.sourceMutex.Unlock()
	sinceUnixNano := time.Now().UnixNano()
	for index := range w.subqueueMask.Load() + 1 {
		subqueue := &w.subqueues[index]
		subqueue.mutex.Lock()
		if !subqueue.backlog.isEmpty() {
			w.flushSubqueueLocked(subqueue)
		}
		if subqueue.unaccountedBytes > 0 {
			sinceUnixNano = min(sinceUnixNano, subqueue.backlog.chunks[0].sinceUnixNano)
		}
		subqueue.mutex.Unlock()
	}
	w.header.backlogSinceUnixNano.Store(sinceUnixNano)
	return w.backlogBytes.Load() == 0
}

// replaceQueue switches to queue, or to no queue if it is nil. The unread records of the previous queue, which were
// written after unreadSince, are reported as lost. The backlog is kept.
func (w *writer) replaceQueue(queue *mapping, unreadSince time.Time) {
	w.sourceMutex.Lock()
	defer w.sourceMutex.Unlock()
	var backlogs [maxSubqueueCount]backlog
	backlogSince := time.Now().UnixNano()
	for index := range w.subqueues {
		subqueue := &w.subqueues[index]
		subqueue.mutex.Lock()
		defer subqueue.mutex.Unlock()
		backlogs[index] = subqueue.backlog
		subqueue.ring, subqueue.backlog, subqueue.position, subqueue.knownTail = ring{}, backlog{}, 0, 0
		subqueue.unaccountedBytes, subqueue.lastDroppedID = 0, model.TraceID{}
		if !backlogs[index].isEmpty() {
			backlogSince = min(backlogSince, backlogs[index].chunks[0].sinceUnixNano)
		}
	}
	w.lane.ring, w.lane.position, w.lane.knownTail = ring{}, 0, 0
	lossSince := w.header.lossSinceUnixNano.Load()
	if w.queue != nil {
		if lossSince == 0 || lossSince > unreadSince.UnixNano() {
			lossSince = unreadSince.UnixNano()
		}
		w.queue.close()
	}
	w.backlogBytes.Store(0)
	w.fragmentSubqueue.Store(nil)
	w.queue = queue
	if queue == nil {
		w.header, w.maxBacklogBytes = new(sharedHeader), 0
		return
	}
	w.adoptQueueLocked(lossSince)
	for index := range backlogs {
		w.redistributeLocked(&backlogs[index], backlogSince)
	}
}

func (w *writer) adoptQueueLocked(lossSinceUnixNano int64) {
	w.header = w.queue.header
	w.header.backlogSubqueueCount.Store(0)
	w.header.lossSinceUnixNano.Store(lossSinceUnixNano)
	copy(w.queue.getSourceTable(), w.sourceTable)
	w.subqueueMask.Store(uint32(w.queue.subqueueCount - 1))
	watermark := min(w.queue.subqueueBytes/4, maxUndrainedBytes/w.queue.subqueueCount)
	for index := range w.queue.subqueueCount {
		w.subqueues[index].adoptRing(w.queue.getRing(index), watermark)
	}
	if w.queue.laneBytes > 0 {
		w.lane.adoptRing(w.queue.getLane(), watermark)
	}
}

func (subqueue *subqueueWriter) adoptRing(r ring, watermark int) {
	subqueue.ring, subqueue.watermark = r, uint64(watermark)
	subqueue.position, subqueue.knownTail = r.head.Load(), r.tail.Load()
	subqueue.offset = int(subqueue.position % uint64(len(r.data)))
}

// redistributeLocked moves the records of a previous backlog to the subqueues of the current queue.
func (w *writer) redistributeLocked(previous *backlog, sinceUnixNano int64) {
	subqueue := &w.subqueues[0]
	for !previous.isEmpty() {
		record := previous.peekRecord()
		// A later fragment has no trace ID. It follows the first fragment.
		if kind, _ := parseRecordHeader(record); kind != recordMiddleFragment && kind != recordLastFragment {
			subqueue = &w.subqueues[selectSubqueue(model.TraceID(record[recordHeaderBytes:]), w.subqueueMask.Load())]
		}
		w.deferLocked(subqueue, record, nil, sinceUnixNano)
		w.markUnaccountedLocked(subqueue, sinceUnixNano)
		previous.discard(len(record))
	}
}
