package service

import (
	"context"
	"time"

	"github.com/dalmora-pay/retrace/sdk"
)

// queueRecorder writes to the shared-memory queue. A plug-in writes the same records as the Go library, and never names a callee.
type queueRecorder struct {
	provider *sdk.Provider
	observer Observer

	latestTick   time.Duration
	droppedCount uint64
	// backlog marks a batch as delivered, for each tick since the library's backlog was last empty.
	backlog []func(time.Duration)
}

// endedContext makes ForceFlush report whether there is a backlog, without waiting. With a deadline, it sets none.
var endedContext = func() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 0)
	cancel()
	return ctx
}()

func (q *queueRecorder) FinishTick(tickTime time.Duration) {
	hasBacklog := q.provider.ForceFlush(endedContext) != nil
	if droppedCount := q.provider.GetStats().DroppedRecordCount; droppedCount != q.droppedCount {
		q.observer.AddDrops(int64(droppedCount - q.droppedCount))
		q.droppedCount = droppedCount
		q.observer.AddBatch(q.latestTick, tickTime)
	} else if hasBacklog {
		q.backlog = append(q.backlog, q.observer.AddBatch(q.latestTick, tickTime))
	}
	q.latestTick = tickTime
	if !hasBacklog {
		for _, markDelivered := range q.backlog {
			markDelivered(0)
		}
		q.backlog = q.backlog[:0]
	}
}

func (q *queueRecorder) StartVisit(visit *Visit) {
	if visit.IsRoot {
		visit.recording = q.provider.StartRootVisit(visit.Inbound.TraceID)
	} else {
		visit.recording = q.provider.StartVisit(visit.Inbound)
	}
}

func (*queueRecorder) RecordCall(visit *Visit, call sdk.OutboundCall) {
	visit.recording.RecordCall(call)
}
func (*queueRecorder) ReplaceCall(visit *Visit, call sdk.OutboundCall) {
	visit.recording.ReplaceCall(call)
}
func (*queueRecorder) WriteSpan(visit *Visit, encoded []byte) { visit.recording.WriteSpan(encoded) }
func (*queueRecorder) EndVisit(visit *Visit)                  { visit.recording.End() }
