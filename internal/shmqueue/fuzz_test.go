package shmqueue

import (
	"bufio"
	"bytes"
	"testing"
	"time"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// checkingSink fails the test on a record that violates the contract of Sink.
type checkingSink struct {
	t         *testing.T
	callCount int
}

func (s *checkingSink) PrefetchForIngest([]model.TraceID) {}

func (s *checkingSink) Flush() {}

func (s *checkingSink) IsFull() bool { return false }

func (s *checkingSink) AddSpan(source *otlp.Source, id model.TraceID, _ []byte) {
	if s.callCount++; source == nil || id == (model.TraceID{}) {
		s.t.Fatalf("invalid span: source=%v trace_id=%s", source, id)
	}
}

func (s *checkingSink) AddEvent(event *model.Event) {
	if s.callCount++; event.TraceID == (model.TraceID{}) || event.Visit.Flags&model.VisitOpen != 0 {
		s.t.Fatalf("invalid event %+v", event)
	}
}

func (s *checkingSink) MarkDropped(model.TraceID) { s.callCount++ }

func (s *checkingSink) MarkRecordLost(model.TraceID) { s.callCount++ }

func (s *checkingSink) RecordDrop(time.Duration) { s.callCount++ }

func (s *checkingSink) RecordOverflow(time.Duration) { s.callCount++ }

func FuzzDrain(f *testing.F) {
	var event [recordHeaderBytes + maxEventBytes]byte
	putRecordHeader(event[:], recordEvent, maxEventBytes)
	encodeEvent((*[maxEventBytes]byte)(event[recordHeaderBytes:]), &model.Event{TraceID: model.TraceID{1}, Kind: model.EventCall, Call: model.Call{ID: 1}})
	f.Add(event[:], []byte{}, uint64(planGeometry(minQueueBytes, hello{version: socketVersion}).subqueueBytes-9))
	f.Add(encodeFragments([]byte("0123456789abcdef\x02\x00span")), []byte("\x01r\x01s"), uint64(0))
	f.Add(encodeFragments([]byte("0123456789abcdef\xff\xff\x01r\x01sspan")), []byte{}, uint64(0))
	f.Add([]byte("\x10\x00\x00\x030123456789abcdef\x02\x00\x00\x05\x00\x00"), []byte{}, uint64(0))
	f.Add([]byte("\x3c\x00\x00\x06S 0af7651916cd43dd8448eb211c80319c 00f067aa0ba902b7 root 2 x"), []byte{}, uint64(0))
	f.Add([]byte("\x18\x00\x00\x090123456789abcdef01234567"), []byte{}, uint64(0))
	f.Fuzz(func(t *testing.T, records, sourceTable []byte, tail uint64) {
		data := make([]byte, minQueueBytes)
		m := &mapping{geometry: planGeometry(minQueueBytes, hello{version: socketVersion}), data: data, header: (*sharedHeader)(unsafe.Pointer(&data[0]))}
		copy(m.getSourceTable(), sourceTable)
		subqueue := m.getRing(0)
		subqueue.copyIn(int(tail%uint64(m.subqueueBytes)), records)
		subqueue.tail.Store(tail)
		subqueue.head.Store(tail + uint64(len(records)))
		q, err := newQueueReader(1, m)
		if err != nil {
			t.Fatal(err)
		}
		sink := &checkingSink{t: t}
		d := drainer{assembler: assembler{maxAssembledBytes: 2 * maxPayloadBytes}}
		if d.drainQueue(q, sink) == nil && subqueue.tail.Load() != subqueue.head.Load() {
			t.Fatalf("drain succeeded with tail=%d and head=%d", subqueue.tail.Load(), subqueue.head.Load())
		}
		if sink.callCount > len(records)/recordHeaderBytes {
			t.Fatalf("%d deliveries from %d bytes", sink.callCount, len(records))
		}
	})
}

func FuzzSocketMessages(f *testing.F) {
	f.Add(append(appendTrigger(hello{queueID: 1, subqueueCount: 2, service: "checkout"}.encode(), socketVersion, &model.TriggerRequest{RequestID: 7, ID: 1, TraceID: model.TraceID{1}, Name: "slow"}), messageWakeup))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := bufio.NewReader(bytes.NewReader(stream))
		request, err := readHello(reader)
		if err != nil {
			return
		}
		if !bytes.HasPrefix(stream, request.encode()) {
			t.Fatalf("hello %+v does not encode to its input", request)
		}
		server := &Server{options: Options{OnWakeup: func() {}, OnTriggers: func(_ *Producer, triggers []model.TriggerRequest) {
			for _, trigger := range triggers {
				if err := validateTrigger(trigger.TraceID, trigger.Name); err != nil {
					t.Fatal(err)
				}
			}
		}}}
		server.readMessages(reader, &Producer{wake: wait.NewSignal()}, request.service)
	})
}
