package service

import (
	"context"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/sim/service/namedqueue"
	"github.com/dalmora-pay/retrace/sdk"
)

// backlogTracker tells an Observer about the ticks whose records did not go straight to a queue.
type backlogTracker struct {
	observer     Observer
	latestTick   time.Duration
	droppedCount int64
	// pending marks a batch as delivered, for each tick since the backlog was last empty.
	pending []func(time.Duration)
}

func (t *backlogTracker) recordTick(tickTime time.Duration, hasBacklog bool, droppedCount int64) {
	if droppedCount != t.droppedCount {
		t.observer.AddDrops(droppedCount - t.droppedCount)
		t.droppedCount = droppedCount
		t.observer.AddBatch(t.latestTick, tickTime)
	} else if hasBacklog {
		t.pending = append(t.pending, t.observer.AddBatch(t.latestTick, tickTime))
	}
	t.latestTick = tickTime
	if !hasBacklog {
		for _, markDelivered := range t.pending {
			markDelivered(0)
		}
		t.pending = t.pending[:0]
	}
}

// libraryRecorder writes through the Go library.
type libraryRecorder struct {
	backlogTracker
	provider *sdk.Provider
}

// endedContext makes ForceFlush report whether there is a backlog, without waiting. With a deadline, it sets none.
var endedContext = func() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 0)
	cancel()
	return ctx
}()

func (l *libraryRecorder) FinishTick(tickTime time.Duration) {
	l.recordTick(tickTime, l.provider.ForceFlush(endedContext) != nil, int64(l.provider.GetStats().DroppedRecordCount))
}

func (l *libraryRecorder) StartVisit(visit *Visit) {
	if visit.IsRoot {
		visit.recording = l.provider.StartRootVisit(visit.Inbound.TraceID)
	} else {
		visit.recording = l.provider.StartVisit(visit.Inbound)
	}
}

func (*libraryRecorder) RecordCall(visit *Visit, call sdk.OutboundCall) {
	visit.recording.RecordCall(call)
}
func (*libraryRecorder) ReplaceCall(visit *Visit, call sdk.OutboundCall) {
	visit.recording.ReplaceCall(call)
}
func (*libraryRecorder) WriteSpan(visit *Visit, encoded []byte) { visit.recording.WriteSpan(encoded) }
func (*libraryRecorder) EndVisit(visit *Visit)                  { visit.recording.End() }

// namedQueueRecorder writes what a plug-in writes to its queue.
type namedQueueRecorder struct {
	backlogTracker
	queue *namedqueue.Client
	lines *counted.Encoder
}

func (n *namedQueueRecorder) FinishTick(tickTime time.Duration) {
	n.recordTick(tickTime, !n.queue.Flush(), n.queue.GetDroppedCount())
}

func (n *namedQueueRecorder) writeEvent(event model.Event) {
	n.queue.WriteLine(&event, n.lines.EncodeLine(&event))
}

func (n *namedQueueRecorder) StartVisit(visit *Visit) { n.writeEvent(visit.describeStart()) }
func (n *namedQueueRecorder) EndVisit(visit *Visit) {
	n.writeEvent(visit.describeEvent(model.EventVisitEnd))
}
func (n *namedQueueRecorder) RecordCall(visit *Visit, call sdk.OutboundCall) {
	n.writeEvent(visit.describeCall(call))
}
func (*namedQueueRecorder) ReplaceCall(*Visit, sdk.OutboundCall) {}

func (n *namedQueueRecorder) WriteSpan(visit *Visit, encoded []byte) {
	n.queue.WriteSpan(visit.Inbound.TraceID, encoded)
	visit.spanCount++
}
