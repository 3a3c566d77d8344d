package shmqueue

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	chunkBytes = 2 * maxPayloadBytes
	// maxChunkEventCount bounds the memory of the decoded events of a chunk.
	maxChunkEventCount = 512
)

var (
	errMemoryFault = errors.New("memory fault: the queue file was truncated")
	errSinkFull    = errors.New("sink is full")
)

// Sink receives the records of the queues. A span is valid until Flush, a Source is immutable, and other arguments are
// valid only during the call. Records of one trace and one process arrive in the order they were written, except that a start may be
// early. A span arrives at most once. After a crash, the last other record may arrive again.
type Sink interface {
	// IsFull precedes each chunk of records, and ends the Drain if it returns true.
	IsFull() bool
	// PrefetchForIngest announces the traces of the next records, so that the sink can overlap its cache misses.
	PrefetchForIngest(ids []model.TraceID)
	// AddSpan receives an encoded OTLP Span, whose content is not validated.
	AddSpan(source *otlp.Source, id model.TraceID, span []byte)
	// AddEvent receives a valid breadcrumb.
	AddEvent(event *model.Event)
	// MarkDropped says that a span of the trace was dropped, for its size or the lack of memory.
	MarkDropped(id model.TraceID)
	// MarkRecordLost says that a record of the trace was invalid or was dropped by the client. It need not have been a span.
	MarkRecordLost(id model.TraceID)
	// RecordDrop says that records written between `since` ago and now may be missing.
	RecordDrop(since time.Duration)
	// RecordOverflow is RecordDrop for records that a client has dropped because its queue and its lane were full.
	RecordOverflow(since time.Duration)
	// Flush follows each chunk of records, each fragmented span and each Drain.
	Flush()
}

// SpanInspector is a Sink with work that a crash must not skip.
type SpanInspector interface {
	// InspectSpan receives the arguments of each AddSpan of a chunk, in order, while the queue still holds the chunk. After a
	// crash it receives them again. It does not receive fragmented spans.
	InspectSpan(source *otlp.Source, id model.TraceID, span []byte)
}

// SpanPlanner is a Sink whose IsFull depends on the size of the next span.
type SpanPlanner interface {
	// ExpectSpan precedes IsFull if the next chunk continues a span, and receives the span's bytes so far.
	ExpectSpan(sizeBytes int)
}

// queueReader is the server's view of one queue. It trusts nothing in the mapping.
type queueReader struct {
	*mapping
	id         uint64
	subqueues  []subqueueReader // The lane comes last, if the file has one.
	openVisits openVisitTable
	// drainedAt is the start of the last pass that finished the queue. It is zero for a recovered queue until then.
	drainedAt   time.Time
	createdAt   time.Time // Zero for a recovered queue.
	wordsReadAt time.Time // When the words of a named queue were last valid.
	isInPass    bool      // The current pass has set the passHead of each subqueue.
	isLastPass  bool      // The queue was abandoned by then.

	sources          map[uint16]*otlp.Source
	sourceBytes      int // Size of the cached scopes.
	resource         []byte
	lastSource       *otlp.Source
	lastSourceOffset uint16

	producer  *Producer   // Guarded by Server.mutex. Nil while the process is not connected.
	abandoned atomic.Bool // No process holds the file any more.
}

type subqueueReader struct {
	ring
	position uint64 // The private copy of tail.
	passHead uint64 // Where the current pass ends.
	assembly assembly
}

func newQueueReader(id uint64, m *mapping) (*queueReader, error) {
	now := time.Now()
	q := &queueReader{mapping: m, id: id, openVisits: m.getOpenVisits(), drainedAt: now, createdAt: now, wordsReadAt: now, sources: map[uint16]*otlp.Source{}}
	for index := range m.subqueueCount {
		q.subqueues = append(q.subqueues, subqueueReader{ring: m.getRing(index)})
	}
	if m.laneBytes > 0 {
		q.subqueues = append(q.subqueues, subqueueReader{ring: m.getLane()})
	}
	return q, q.guardAccess(func() {
		for index := range q.subqueues {
			subqueue := &q.subqueues[index]
			subqueue.position = subqueue.tail.Load()
			subqueue.tailWord.store(uint32(subqueue.position))
		}
	})
}

// getMaxUnreadAge bounds the age of the unread records.
func (q *queueReader) getMaxUnreadAge() time.Duration {
	return min(max(time.Since(q.drainedAt), MaxUnreadAge), model.UnlimitedAge)
}

// guardAccess runs access and turns a memory fault inside the mapping into an error. Other panics continue.
func (q *queueReader) guardAccess(access func()) error {
	if filesystem.CatchMappingFault(q.containsAddress, access) {
		return errMemoryFault
	}
	return nil
}

// resolveSource returns the source whose scope is at offset in the source table, or nil if the table is invalid.
func (q *queueReader) resolveSource(offset uint16) *otlp.Source {
	if q.lastSource != nil && offset == q.lastSourceOffset {
		return q.lastSource
	}
	source := q.sources[offset]
	if source == nil {
		if int(offset) >= sourceTableBytes {
			return nil
		}
		table := bytes.Clone(q.getSourceTable())
		resource, resourceBytes := protowire.ConsumeBytes(table)
		scope, scopeBytes := protowire.ConsumeBytes(table[offset:])
		if resourceBytes < 0 || scopeBytes < 0 || q.sourceBytes+scopeBytes > sourceTableBytes {
			return nil
		}
		if q.resource == nil {
			q.resource = bytes.Clone(resource)
		}
		source = &otlp.Source{Resource: q.resource, Scope: bytes.Clone(scope)}
		q.sources[offset] = source
		q.sourceBytes += scopeBytes
	}
	q.lastSource, q.lastSourceOffset = source, offset
	return source
}

// drainer holds the state that all queues share during a drain.
type drainer struct {
	assembler
	chunk               [chunkBytes]byte
	event               model.Event
	events              []counted.Record // Of the current chunk.
	deliveredEventCount int
	traceIDs            []model.TraceID
	startedAt           time.Time                      // Of the current pass.
	backlogAge          time.Duration                  // Of the oldest backlog that the pass found.
	key                 atomic.Pointer[breadcrumb.Key] // It verifies the breadcrumbs in lines.
	invalidRecordCount  atomic.Uint64
}

// drainQueue delivers the records that were published when the pass reached the queue. The caller guards against memory
// faults. After an error other than errSinkFull the queue is unusable.
func (d *drainer) drainQueue(q *queueReader, sink Sink) error {
	if !q.isInPass {
		if err := d.enterQueue(q, sink); err != nil {
			return err
		}
	}
	if q.laneBytes > 0 {
		if err := d.drainSubqueue(q, q.subqueueCount, sink); err != nil {
			return err
		}
	}
	for index := range q.subqueueCount {
		if err := d.drainSubqueue(q, index, sink); err != nil {
			return err
		}
	}
	if q.isLastPass {
		if err := q.openVisits.abortVisits(sink); err != nil {
			return err
		}
	}
	q.isInPass, q.drainedAt = false, d.startedAt
	return nil
}

func (d *drainer) drainSubqueue(q *queueReader, index int, sink Sink) error {
	for subqueue := &q.subqueues[index]; subqueue.position != subqueue.passHead; {
		if subqueue.assembly.data != nil {
			if planner, ok := sink.(SpanPlanner); ok {
				planner.ExpectSpan(len(subqueue.assembly.data))
			}
		}
		if sink.IsFull() {
			return errSinkFull
		}
		if err := d.drainChunk(q, index, subqueue.passHead, sink); err != nil {
			return err
		}
		if index < q.subqueueCount && q.laneBytes > 0 && !sink.IsFull() {
			if err := d.drainLaneChunk(q, sink); err != nil {
				return err
			}
		}
	}
	return nil
}

// drainLaneChunk reads one chunk beyond the lane's part of the pass, which is finished. A pass over a full queue can outlast
// the lane. With one chunk for each of a subqueue, a pass at most doubles.
func (d *drainer) drainLaneChunk(q *queueReader, sink Sink) error {
	lane := &q.subqueues[q.subqueueCount]
	head, err := q.readHead(q.subqueueCount)
	if err != nil || head == lane.position {
		return err
	}
	err = d.drainChunk(q, q.subqueueCount, head, sink)
	lane.passHead = lane.position
	return err
}

// enterQueue reports the queue's loss and backlog, and sets the extent of the pass.
func (d *drainer) enterQueue(q *queueReader, sink Sink) (err error) {
	q.isInPass, q.isLastPass = true, q.abandoned.Load()
	var backlogAge time.Duration
	if !q.isNamed {
		backlogAge = q.readDescriptorHeader(sink)
	} else if backlogAge, err = q.readNamedHeader(sink); err != nil {
		return err
	}
	if !q.isLastPass {
		d.backlogAge = max(d.backlogAge, backlogAge)
	} else if backlogAge > 0 {
		sink.RecordDrop(backlogAge)
	}
	for index := range q.subqueues {
		if q.subqueues[index].passHead, err = q.readHead(index); err != nil {
			return err
		}
	}
	return nil
}

// readHead returns the end of the published records of a subqueue or the lane.
func (q *queueReader) readHead(index int) (uint64, error) {
	subqueue := &q.subqueues[index]
	head := subqueue.head.Load()
	if head-subqueue.position > uint64(len(subqueue.data)) {
		return 0, fmt.Errorf("subqueue %d has head=%d, tail=%d and capacity=%d", index, head, subqueue.position, len(subqueue.data))
	}
	if q.isNamed {
		head = subqueue.publishFrames(q.id, head, subqueue.position)
	}
	return head, nil
}

// readDescriptorHeader reports the loss that the client of a descriptor queue has marked, and returns the age of its backlog.
func (q *queueReader) readDescriptorHeader(sink Sink) (backlogAge time.Duration) {
	if q.header.wakeupArmed.Load() == 0 {
		q.header.wakeupArmed.Store(1)
	}
	// Loss is read first: a backlog that ends after this point has been reported.
	if q.header.lossSinceUnixNano.Load() != 0 {
		since := q.header.lossSinceUnixNano.Swap(0)
		if q.laneBytes == 0 && q.header.backlogSubqueueCount.Load() > 0 { // The first release marks only the start of a backlog.
			q.header.lossSinceUnixNano.CompareAndSwap(0, time.Now().UnixNano())
		}
		q.reportClientLoss(getAge(since), sink)
	}
	if q.header.backlogSubqueueCount.Load() == 0 {
		return 0
	}
	if since := q.header.backlogSinceUnixNano.Load(); since != 0 {
		return max(getAge(since), 1)
	}
	return 0
}

// reportClientLoss passes on a loss that the client has marked. One that precedes the queue is that of its earlier queue.
func (q *queueReader) reportClientLoss(since time.Duration, sink Sink) {
	if since-2*time.Millisecond > time.Since(q.createdAt) { // The age of a word is up to 2 ms too high.
		sink.RecordDrop(since)
	} else {
		sink.RecordOverflow(since)
	}
}

func getAge(unixNano int64) time.Duration {
	return min(max(time.Since(time.Unix(0, unixNano)), 0), model.UnlimitedAge)
}

// drainChunk copies the next bytes of a subqueue into private memory and delivers the whole records among them.
func (d *drainer) drainChunk(q *queueReader, subqueueIndex int, head uint64, sink Sink) error {
	subqueue := &q.subqueues[subqueueIndex]
	chunk := d.chunk[:min(head-subqueue.position, chunkBytes)]
	subqueue.copyOut(chunk, subqueue.position)
	if chunk = d.scanChunk(q, chunk); len(chunk) == 0 {
		return fmt.Errorf("record of subqueue %d at position=%d exceeds head=%d or the size limit", subqueueIndex, subqueue.position, head)
	}
	defer sink.Flush() // Also after a memory fault, because the next chunk overwrites the spans.
	if inspector, ok := sink.(SpanInspector); ok {
		inspectChunk(q, chunk, inspector)
	}
	sink.PrefetchForIngest(d.traceIDs)
	prefetchRange := q.findPrefetchRange(subqueueIndex, subqueue.position+uint64(len(chunk)), head)
	subqueue.tail.Add(0) // A barrier between the copy and storeTail.
	for len(chunk) > 0 {
		kind, recordBytes := parseRecordHeader(chunk)
		subqueue.position += uint64(recordBytes)
		isRepeatable := kind == recordEvent || kind == recordLine || kind == recordDropped
		if !isRepeatable {
			subqueue.storeTail()
		}
		prefetchBytes := min(recordBytes, len(prefetchRange))
		prefetch.LoadSlice(prefetchRange[:prefetchBytes])
		prefetchRange = prefetchRange[prefetchBytes:]
		if !d.deliverRecord(q, subqueue, kind, chunk[recordHeaderBytes:recordBytes], sink) {
			d.invalidRecordCount.Add(1)
			sink.RecordDrop(q.getMaxUnreadAge())
		}
		if isRepeatable {
			subqueue.storeTail()
		}
		chunk = chunk[recordBytes:]
	}
	if q.isNamed {
		subqueue.tailWord.store(uint32(subqueue.position))
	}
	return nil
}

func inspectChunk(q *queueReader, chunk []byte, inspector SpanInspector) {
	for len(chunk) > 0 {
		kind, recordBytes := parseRecordHeader(chunk)
		if kind == recordSpan {
			if source, id, span := parseSpan(q, chunk[recordHeaderBytes:recordBytes]); source != nil {
				inspector.InspectSpan(source, id, span)
			}
		}
		chunk = chunk[recordBytes:]
	}
}

// storeTail publishes position without the wait for earlier stores that an atomic store has on x86. The call keeps the
// compiler from reordering it.
//
//go:noinline
func (subqueue *subqueueReader) storeTail() {
	*(*uint64)(unsafe.Pointer(&subqueue.tail)) = subqueue.position
}

// findPrefetchRange returns the start of the chunk after the one that ends at position. Those bytes are in the cache of
// the producer's core, so they are prefetched while the current chunk is delivered.
func (q *queueReader) findPrefetchRange(subqueueIndex int, position, head uint64) []byte {
	if position == head && subqueueIndex+1 < q.subqueueCount {
		subqueueIndex++
		position, head = q.subqueues[subqueueIndex].position, q.subqueues[subqueueIndex].passHead
	}
	data := q.subqueues[subqueueIndex].data
	data = data[position%uint64(len(data)):]
	return data[:min(head-position, uint64(len(data)))]
}

// getMaxSourceChangeCount bounds the copies of the resource that one chunk can make the sink store: one for each scope.
func (q *queueReader) getMaxSourceChangeCount() int {
	if q.resource == nil {
		return 2 * chunkBytes / sourceTableBytes
	}
	return 2 * chunkBytes / max(len(q.resource), 1)
}

// scanChunk returns the whole records at the start of chunk, sets traceIDs without consecutive repeats, and decodes the events and
// lines, so the sink need not be locked for that. It stops after a fragmented span, whose Flush would end the validity of later
// inspected spans, and at the limits on events and on changes of the source.
func (d *drainer) scanChunk(q *queueReader, chunk []byte) []byte {
	ids, offset := d.traceIDs[:0], 0
	lastSourceOffset, maxChangeCount := -1, q.getMaxSourceChangeCount()
	d.events, d.deliveredEventCount = d.events[:0], 0
	for offset+recordHeaderBytes <= len(chunk) {
		kind, recordBytes := parseRecordHeader(chunk[offset:])
		if offset+recordBytes > len(chunk) {
			break
		}
		var id model.TraceID
		payload := chunk[offset+recordHeaderBytes : offset+recordBytes]
		if kind == recordEvent || kind == recordLine {
			event := d.decodeNextEvent(kind, payload)
			q.openVisits.prefetchVisit(event)
			id = event.TraceID
		} else if len(payload) >= traceIDBytes { // A later fragment has no trace ID, so it costs one useless prefetch.
			id = model.TraceID(payload)
		}
		if id != (model.TraceID{}) && (len(ids) == 0 || id != ids[len(ids)-1]) {
			ids = append(ids, id)
		}
		if kind == recordSpan && len(payload) >= spanPrefixBytes {
			if sourceOffset := int(binary.LittleEndian.Uint16(payload[traceIDBytes:])); sourceOffset != lastSourceOffset {
				lastSourceOffset, maxChangeCount = sourceOffset, maxChangeCount-1
			}
		}
		if offset += recordBytes; kind == recordLastFragment || maxChangeCount == 0 || len(d.events) == maxChunkEventCount {
			break
		}
	}
	d.traceIDs = ids
	return chunk[:offset]
}

// decodeNextEvent appends to d.events. An invalid event record becomes the zero value.
func (d *drainer) decodeNextEvent(kind recordKind, payload []byte) *model.Event {
	d.events = slices.Grow(d.events, 1)[:len(d.events)+1]
	record := &d.events[len(d.events)-1]
	if kind == recordLine {
		record.Parse(payload, d.key.Load())
	} else if !decodeEvent(payload, &record.Event) {
		*record = counted.Record{}
	}
	return &record.Event
}

// deliverRecord reports whether the record was valid.
func (d *drainer) deliverRecord(q *queueReader, subqueue *subqueueReader, kind recordKind, payload []byte, sink Sink) bool {
	switch kind {
	case recordSpan:
		return deliverSpan(q, payload, sink)
	case recordEvent, recordLine:
		return d.deliverNextEvent(q, sink)
	case recordFrame:
		return q.isNamed
	case recordDropped:
		return d.deliverDropped(q, payload, sink)
	case recordFirstFragment, recordMiddleFragment, recordLastFragment:
		return d.deliverFragment(q, &subqueue.assembly, kind, payload, sink)
	default:
		return false
	}
}

func (q *queueReader) deliverEvent(event *model.Event, sink Sink) {
	q.openVisits.applyEvent(event)
	sink.AddEvent(event)
}

func (d *drainer) deliverNextEvent(q *queueReader, sink Sink) bool {
	record := &d.events[d.deliveredEventCount]
	d.deliveredEventCount++
	switch {
	case record.Event.Kind != 0:
		q.deliverEvent(&record.Event, sink)
	case record.Event.TraceID != model.TraceID{}:
		d.invalidRecordCount.Add(1)
		sink.MarkRecordLost(record.Event.TraceID)
	case record.LossAge > 0:
		sink.RecordDrop(record.LossAge + q.getMaxUnreadAge())
	default:
		return false
	}
	return true
}

func (d *drainer) deliverDropped(q *queueReader, payload []byte, sink Sink) bool {
	if len(payload) != traceIDBytes && len(payload) != maxDroppedBytes || model.TraceID(payload) == (model.TraceID{}) {
		return false
	}
	if len(payload) == traceIDBytes {
		sink.MarkRecordLost(model.TraceID(payload))
		return true
	}
	d.event = model.Event{TraceID: model.TraceID(payload), Kind: model.EventVisitEndDropped, VisitID: binary.BigEndian.Uint64(payload[traceIDBytes:])}
	q.deliverEvent(&d.event, sink)
	return true
}

func deliverSpan(q *queueReader, payload []byte, sink Sink) bool {
	source, id, span := parseSpan(q, payload)
	if source != nil {
		sink.AddSpan(source, id, span)
	}
	return source != nil
}

// parseSpan returns a nil source for an invalid payload.
func parseSpan(q *queueReader, payload []byte) (source *otlp.Source, id model.TraceID, span []byte) {
	if len(payload) < spanPrefixBytes || model.TraceID(payload) == (model.TraceID{}) {
		return nil, id, nil
	}
	id, span = model.TraceID(payload), payload[spanPrefixBytes:]
	if offset := uint16(payload[traceIDBytes]) | uint16(payload[traceIDBytes+1])<<8; offset == inlineSourceOffset {
		source, span = splitInlineSource(span)
	} else {
		source = q.resolveSource(offset)
	}
	return source, id, span
}

func splitInlineSource(body []byte) (source *otlp.Source, span []byte) {
	resource, resourceBytes := protowire.ConsumeBytes(body)
	if resourceBytes < 0 {
		return nil, nil
	}
	scope, scopeBytes := protowire.ConsumeBytes(body[resourceBytes:])
	if scopeBytes < 0 || len(resource)+len(scope) > MaxSourceBytes {
		return nil, nil
	}
	return &otlp.Source{Resource: bytes.Clone(resource), Scope: bytes.Clone(scope)}, body[resourceBytes+scopeBytes:]
}
