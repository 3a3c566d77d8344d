package service

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/sdk"
)

// The functions of this file return the events from which a plug-in writes its lines, and keep the counts of a visit.

func (visit *Visit) describeStart() model.Event {
	visit.spanCount = 0
	visit.callCount = 0
	return visit.describeEvent(model.EventVisitStart)
}

func (visit *Visit) describeEvent(kind model.EventKind) model.Event {
	inbound := &visit.Inbound
	event := model.Event{TraceID: inbound.TraceID, Kind: kind, VisitID: visit.ID, SpanCount: visit.spanCount, CallCount: visit.callCount}
	if visit.IsRoot {
		event.Visit.Flags = model.VisitRoot
		return event
	}
	event.Visit = model.Visit{CallID: inbound.CallID, Caller: inbound.Caller, ParentSpanID: inbound.ParentSpanID}
	if inbound.IsMessage {
		event.Visit.Flags = model.VisitMessage
	}
	return event
}

func (visit *Visit) describeCall(call sdk.OutboundCall) model.Event {
	visit.callCount++
	return model.Event{
		TraceID: visit.Inbound.TraceID, Kind: model.EventCall, Call: model.Call{ID: call.ID, SpanID: call.SpanID, Flags: model.CallFlags(call.Route)},
	}
}
