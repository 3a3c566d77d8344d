package generator

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/service"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/sdk"
)

func encodeSpanID(id uint64) (encoded [8]byte) {
	binary.BigEndian.PutUint64(encoded[:], id)
	return encoded
}

// describeVisit sets the exported fields of recorded, with what the caller sent, possibly from another machine.
func (visit *plannedVisit) describeVisit(recorded *service.Visit) {
	recorded.ID = visit.GetID()
	recorded.IsRoot = visit.Parent == workload.NoParent
	recorded.IsBackground = false
	recorded.Inbound = sdk.CallContext{TraceID: visit.TraceID}
	if recorded.IsRoot {
		return
	}
	recorded.Inbound.Caller = visit.caller
	recorded.Inbound.IsMessage = visit.Inbound.Kind == workload.CallAsync
	recorded.Inbound.ParentSpanID = encodeSpanID(visit.Inbound.GetSpanID(&visit.TraceID, visit.Parent))
	if visit.caller != 0 {
		recorded.Inbound.CallID = sdk.CallID(visit.Inbound.GetID(&visit.TraceID))
	}
}

// describeCall returns the record of a call whose callee is unknown.
func (visit *activeVisit) describeCall(call *workload.Call) sdk.OutboundCall {
	outbound := sdk.OutboundCall{ID: sdk.CallID(call.GetID(&visit.TraceID)), SpanID: encodeSpanID(call.GetSpanID(&visit.TraceID, visit.Index))}
	if call.Kind == workload.CallAsync {
		outbound.Route = sdk.RouteMessage
	}
	return outbound
}

// describeStartedCall returns what the visit's service knows before a response. A plug-in knows nothing of the route.
func (g *Generator) describeStartedCall(visit *activeVisit, call *workload.Call) sdk.OutboundCall {
	outbound := visit.describeCall(call)
	switch {
	case g.workload.Hosts[visit.Host].Ingest != scenario.IngestLibrary:
	case call.CalleeHost == workload.ExternalHost:
		outbound.Route = sdk.RouteExternal
	case !call.IsProxied:
		outbound.Callee = g.hostKeys[call.CalleeHost]
		// Only the Go library sends the response header that proves a connection to be direct.
		if g.workload.Hosts[call.CalleeHost].Ingest == scenario.IngestLibrary {
			outbound.Route = sdk.RouteDirect
		}
	}
	return outbound
}
