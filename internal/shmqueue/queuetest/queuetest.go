// Package queuetest runs the agent's end of the producer queues in a test, and records what arrives.
package queuetest

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// ClusterID is the cluster of every Agent.
const ClusterID = "test-cluster"

// Span is a recorded span.
type Span struct {
	Source  *otlp.Source
	TraceID model.TraceID
	Encoded []byte
}

// Records is a shmqueue.Sink that keeps everything.
type Records struct {
	Spans         []Span
	Events        []model.Event
	Drops         []time.Duration
	DroppedIDs    []model.TraceID // Of MarkDropped and MarkRecordLost.
	OverflowCount int             // Of the elements of Drops that are overflows.
	BacklogAge    time.Duration   // Of the last drain.
	MaxSpanCount  int             // If it is not zero, the sink is full once it has that many spans.
}

// IsFull implements shmqueue.Sink.
func (r *Records) IsFull() bool { return r.MaxSpanCount > 0 && len(r.Spans) >= r.MaxSpanCount }

// PrefetchForIngest implements shmqueue.Sink.
func (r *Records) PrefetchForIngest([]model.TraceID) {}

// Flush implements shmqueue.Sink.
func (r *Records) Flush() {}

// AddSpan implements shmqueue.Sink.
func (r *Records) AddSpan(source *otlp.Source, id model.TraceID, span []byte) {
	r.Spans = append(r.Spans, Span{Source: source, TraceID: id, Encoded: bytes.Clone(span)})
}

// AddEvent implements shmqueue.Sink.
func (r *Records) AddEvent(event *model.Event) { r.Events = append(r.Events, *event) }

// MarkDropped implements shmqueue.Sink.
func (r *Records) MarkDropped(id model.TraceID) { r.DroppedIDs = append(r.DroppedIDs, id) }

// MarkRecordLost implements shmqueue.Sink.
func (r *Records) MarkRecordLost(id model.TraceID) { r.MarkDropped(id) }

// RecordDrop implements shmqueue.Sink.
func (r *Records) RecordDrop(since time.Duration) { r.Drops = append(r.Drops, since) }

// RecordOverflow implements shmqueue.Sink.
func (r *Records) RecordOverflow(since time.Duration) {
	r.RecordDrop(since)
	r.OverflowCount++
}

// FilterEvents returns the events of one kind.
func (r *Records) FilterEvents(kind model.EventKind) (events []model.Event) {
	for _, event := range r.Events {
		if event.Kind == kind {
			events = append(events, event)
		}
	}
	return events
}

// GetCalls returns the last description of each call, in the order in which the calls started.
func (r *Records) GetCalls() (calls []model.Call) {
	indexes := map[model.CallID]int{}
	for _, event := range r.FilterEvents(model.EventCall) {
		if index, found := indexes[event.Call.ID]; found {
			calls[index] = event.Call
		} else {
			indexes[event.Call.ID] = len(calls)
			calls = append(calls, event.Call)
		}
	}
	return calls
}

// Agent is a queue server that drains only when the test asks. Change Options before Start.
type Agent struct {
	Options shmqueue.Options
	Server  *shmqueue.Server

	t       testing.TB
	mutex   sync.Mutex
	records Records

	lostProducerCount atomic.Int32 // Since the last Drain.
}

// NewAgent returns a stopped agent that accepts every trigger.
func NewAgent(t testing.TB, hostName string) *Agent {
	directory, err := os.MkdirTemp("", "queue") // The path of t.TempDir can exceed the limit for a socket.
	if err != nil {
		t.Fatal(err)
	}
	a := &Agent{t: t, Options: shmqueue.Options{
		SocketPath:   filepath.Join(directory, "agent.sock"),
		Directory:    filepath.Join(directory, "queues"),
		BudgetBytes:  2 << 20,
		MaxSpanBytes: shmqueue.MaxSpanBytes + shmqueue.MaxSourceBytes,
		Memory:       Memory{},
		HostName:     hostName,
		Logger:       slog.New(slog.DiscardHandler),
		OnWakeup:     func() {},
		OnTriggers:   AnswerTriggers(model.OutcomeAccepted),
	}}
	a.Options.OnLostProducer = func() { a.lostProducerCount.Add(1) }
	t.Cleanup(func() {
		a.Stop()
		_ = os.RemoveAll(directory)
	})
	return a
}

// Memory is a shmqueue.Memory with a fixed answer.
type Memory struct{ IsFull bool }

// CanAllocate implements shmqueue.Memory.
func (memory Memory) CanAllocate(int) bool { return !memory.IsFull }

// AddMappedBytes implements shmqueue.Memory.
func (Memory) AddMappedBytes(int) {}

// AnswerTriggers returns a value for Options.OnTriggers that gives every trigger the same outcome.
func AnswerTriggers(outcome model.Outcome) func(*shmqueue.Producer, []model.TriggerRequest) {
	return func(producer *shmqueue.Producer, requests []model.TriggerRequest) {
		results := make([]model.TriggerResult, len(requests))
		for index, request := range requests {
			results[index] = model.TriggerResult{RequestID: request.RequestID, Outcome: outcome}
		}
		producer.SendResults(results)
	}
}

// Start starts or restarts the server and returns a.
func (a *Agent) Start() *Agent {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var err error
	if a.Server, err = shmqueue.Listen(a.Options); err != nil {
		a.t.Fatal(err)
	}
	a.Server.SetPropagation(breadcrumb.Propagation{Key: breadcrumb.NewKey(ClusterID)})
	return a
}

// Stop closes the server, if it is running, and keeps the queue files.
func (a *Agent) Stop() {
	if a.Server == nil {
		return
	}
	if err := a.Server.Close(); err != nil {
		a.t.Error(err)
	}
	a.Server = nil
}

// DrainTo drains the queues into sink instead of recording them.
func (a *Agent) DrainTo(sink shmqueue.Sink) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.Server.Drain(sink)
}

// Drain drains the queues and returns all records so far.
func (a *Agent) Drain() *Records {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for range a.lostProducerCount.Swap(0) {
		a.records.RecordDrop(shmqueue.MaxUnreadAge)
	}
	a.records.BacklogAge = a.Server.Drain(&a.records)
	return new(a.records)
}

// WaitForSpans drains until spanCount spans have arrived.
func (a *Agent) WaitForSpans(spanCount int) *Records {
	a.t.Helper()
	testutil.WaitForSuccess(a.t, func() error {
		if records := a.Drain(); len(records.Spans) < spanCount {
			return fmt.Errorf("expected %d spans, actual %d with dropped_ids=%v and drops=%v", spanCount, len(records.Spans), records.DroppedIDs, records.Drops)
		}
		return nil
	})
	return a.Drain()
}

// WaitForVisits drains until a visit has arrived and none is open. It fails the test unless the counts in the end
// records match the spans and calls, which is the check by which the real agent detects loss.
func (a *Agent) WaitForVisits() (records *Records) {
	a.t.Helper()
	testutil.WaitUntil(a.t, "all visits end", func() bool {
		records = a.Drain()
		return len(records.Events) > 0 && len(records.FilterEvents(model.EventVisitStart)) == len(records.FilterEvents(model.EventVisitEnd))
	})
	var spanCount, callCount int
	for _, event := range records.FilterEvents(model.EventVisitEnd) {
		spanCount, callCount = spanCount+int(event.SpanCount), callCount+int(event.CallCount)
	}
	if spanCount != len(records.Spans) || callCount != len(records.GetCalls()) {
		a.t.Fatalf("visits count %d spans and %d calls, actual %d and %d", spanCount, callCount, len(records.Spans), len(records.GetCalls()))
	}
	return records
}
