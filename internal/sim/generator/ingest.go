package generator

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/sdk"
)

// ingestPath carries the events of one host to its agent. One goroutine calls it, and no call blocks.
type ingestPath interface {
	startVisit(visit *activeVisit)
	startCall(visit *activeVisit, call *workload.Call)
	writeSpan(visit *activeVisit, encoded []byte)
	endVisit(visit *activeVisit)
	finishTick(tickTime time.Duration)
	// finishRun logs that no span after the last finished tick is delivered, and returns the count of dropped records.
	finishRun() (droppedCount int64)
}

func encodeSpanID(id uint64) (encoded [8]byte) {
	binary.BigEndian.PutUint64(encoded[:], id)
	return encoded
}

// getCallContext returns what the caller of a visit sent, possibly on another machine.
func (visit *activeVisit) getCallContext() sdk.CallContext {
	context := sdk.CallContext{
		TraceID: visit.TraceID, Caller: visit.caller, IsMessage: visit.Inbound.Kind == workload.CallAsync,
		ParentSpanID: encodeSpanID(visit.Inbound.GetSpanID(&visit.TraceID, visit.Parent)),
	}
	if visit.caller != 0 {
		context.CallID = sdk.CallID(visit.Inbound.GetID(&visit.TraceID))
	}
	return context
}

// describeCall returns the record of a call whose callee is unknown.
func (visit *activeVisit) describeCall(call *workload.Call) sdk.OutboundCall {
	outbound := sdk.OutboundCall{ID: sdk.CallID(call.GetID(&visit.TraceID)), SpanID: encodeSpanID(call.GetSpanID(&visit.TraceID, visit.Index))}
	if call.Kind == workload.CallAsync {
		outbound.Route = sdk.RouteMessage
	}
	return outbound
}

// libraryIngest writes through the Go library.
type libraryIngest struct {
	provider  *sdk.Provider
	generator *Generator
	host      int

	latestTick   time.Duration
	droppedCount uint64
	backlog      []*hostlog.Batch // One for each tick since the library's backlog was last empty.
}

// endedContext makes ForceFlush report whether there is a backlog, without waiting.
var endedContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func (l *libraryIngest) finishTick(tickTime time.Duration) {
	log, hasBacklog := l.generator.log, l.provider.ForceFlush(endedContext) != nil
	if droppedCount := l.provider.GetStats().DroppedRecordCount; droppedCount != l.droppedCount {
		l.droppedCount = droppedCount
		log.AddBatch(l.host, l.latestTick, tickTime)
	} else if hasBacklog {
		l.backlog = append(l.backlog, log.AddBatch(l.host, l.latestTick, tickTime))
	}
	if l.latestTick = tickTime; !hasBacklog && len(l.backlog) > 0 {
		log.MarkDelivered(l.generator.getTime(), l.backlog...)
		l.backlog = l.backlog[:0]
	}
}

func (l *libraryIngest) finishRun() int64 {
	l.generator.log.AddBatch(l.host, min(l.latestTick, l.generator.hosts[l.host].CrashTime-1), workload.Never)
	return int64(l.provider.GetStats().DroppedRecordCount)
}

func (l *libraryIngest) startVisit(visit *activeVisit) {
	if visit.Parent == workload.NoParent {
		visit.recording = l.provider.StartRootVisit(visit.TraceID)
	} else {
		visit.recording = l.provider.StartVisit(visit.getCallContext())
	}
}

func (l *libraryIngest) startCall(visit *activeVisit, call *workload.Call) {
	outbound := visit.describeCall(call)
	if call.CalleeHost == workload.ExternalHost {
		outbound.Route = sdk.RouteExternal
	} else if !call.IsProxied {
		outbound.Callee = l.generator.hostKeys[call.CalleeHost]
		// Only the Go library sends the response header that proves a connection to be direct.
		if l.generator.workload.Hosts[call.CalleeHost].Ingest == scenario.IngestLibrary {
			outbound.Route = sdk.RouteDirect
		}
	}
	visit.recording.RecordCall(outbound)
}

func (*libraryIngest) writeSpan(visit *activeVisit, encoded []byte) {
	visit.recording.WriteSpan(encoded)
}
func (*libraryIngest) endVisit(visit *activeVisit) { visit.recording.End() }

// stockIngest exports ended spans and nothing else, as a stock OpenTelemetry SDK does.
type stockIngest struct{ *exporter }

func (stockIngest) startVisit(*activeVisit)                {}
func (stockIngest) startCall(*activeVisit, *workload.Call) {}
func (stockIngest) endVisit(*activeVisit)                  {}

// pluginIngest adds the records of docs/formats/counted-visits.md to each export.
type pluginIngest struct{ *exporter }

func (p pluginIngest) startVisit(visit *activeVisit) { p.addVisitEvent(visit, model.EventVisitStart) }
func (p pluginIngest) endVisit(visit *activeVisit)   { p.addVisitEvent(visit, model.EventVisitEnd) }

func (p pluginIngest) addVisitEvent(visit *activeVisit, kind model.EventKind) {
	event := model.Event{TraceID: visit.TraceID, Kind: kind, VisitID: visit.GetID(), SpanCount: visit.endedSpanCount, CallCount: visit.callCount}
	if visit.Parent == workload.NoParent {
		event.Visit.Flags = model.VisitRoot
	} else {
		context := visit.getCallContext()
		event.Visit = model.Visit{CallID: context.CallID, Caller: context.Caller, ParentSpanID: context.ParentSpanID}
		if context.IsMessage {
			event.Visit.Flags = model.VisitMessage
		}
	}
	p.records.AddEvent(&event)
}

func (p pluginIngest) startCall(visit *activeVisit, call *workload.Call) {
	if call.CalleeHost == workload.ExternalHost && !call.HasSpan {
		return // A plug-in sees a call only through its span or the injection of its context, and this one has neither.
	}
	visit.callCount++
	outbound := visit.describeCall(call)
	p.records.AddEvent(&model.Event{
		TraceID: visit.TraceID, Kind: model.EventCall, Call: model.Call{ID: outbound.ID, SpanID: outbound.SpanID, Flags: model.CallFlags(outbound.Route)},
	})
}
