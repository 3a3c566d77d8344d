package generator

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/sdk"
)

// ingestPath carries the events of one host to its agent. One goroutine calls it, and no call but close blocks.
type ingestPath interface {
	startVisit(visit *activeVisit, caller sdk.HostKey)
	startCall(visit *activeVisit, id sdk.CallID, callee sdk.HostKey, route sdk.Route)
	recordProxiedResponse(visit *activeVisit, id sdk.CallID, callee sdk.HostKey)
	writeSpan(visit *activeVisit, encoded []byte)
	endVisit(visit *activeVisit)
	finishTick(tickTime time.Duration)
	getDroppedCount() int64
	close()
}

// libraryIngest writes through the Go library. The call context that it builds equals the one that the caller's
// StartCall returns, possibly on another machine.
type libraryIngest struct{ provider *sdk.Provider }

func (l libraryIngest) startVisit(visit *activeVisit, caller sdk.HostKey) {
	if visit.Parent == workload.NoParent {
		visit.recording = l.provider.StartRootVisit(visit.TraceID)
		return
	}
	visit.recording = l.provider.StartVisit(sdk.CallContext{TraceID: visit.TraceID, CallID: sdk.CallID(visit.GetCallID()), Caller: caller})
}

func (libraryIngest) startCall(visit *activeVisit, id sdk.CallID, callee sdk.HostKey, route sdk.Route) {
	visit.recording.StartCall(id, callee, route)
}

func (libraryIngest) recordProxiedResponse(visit *activeVisit, id sdk.CallID, callee sdk.HostKey) {
	visit.recording.UpdateCall(id, callee, sdk.RouteIndirect)
}

func (libraryIngest) writeSpan(visit *activeVisit, encoded []byte) {
	visit.recording.WriteSpan(encoded)
}
func (libraryIngest) endVisit(visit *activeVisit) { visit.recording.End() }
func (libraryIngest) finishTick(time.Duration)    {}
func (l libraryIngest) getDroppedCount() int64 {
	return int64(l.provider.GetStats().DroppedRecordCount)
}
func (libraryIngest) close() {}
