// Package service is the simulated service process of one host: it hands visits, calls, spans and triggers to the host's
// agent through the public ingest paths, as its ingest mode does.
//
// A Local runs inside the simulator, which is cheap. A fault of a service must look to the agent as it does on a real
// host, where the kernel closes the descriptors of a killed process and a stopped one reads nothing. So a Child runs a
// Local in a process of its own, which receives real signals.
//
// The package reads no scenario clock. It reports each delivery and answer to an Observer at once, which takes the time.
package service

import (
	"context"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/sdk"
)

// Options describes a service process. Its times are scenario times.
type Options struct {
	Name                    string
	Ingest                  scenario.Ingest
	SocketPath, GRPCAddress string
	// ClusterID selects the key of the breadcrumbs that a plug-in receives.
	ClusterID string
	Tick      time.Duration
	// FirstTick is the time of the first tick, and FirstExport that of the first export over OTLP.
	FirstTick, FirstExport time.Duration
	ExportInterval         time.Duration
}

// Visit is one execution in a Process. It must not be copied between StartVisit and EndVisit.
type Visit struct {
	// ID is unique in the process.
	ID uint64
	// Inbound is what the caller sent. A root has only its TraceID.
	Inbound sdk.CallContext
	IsRoot  bool
	// IsBackground says that the visit is never triggered, so the delivery of its spans need not be observed.
	IsBackground bool

	recording            sdk.Visit // With the Go library.
	spanCount, callCount uint32    // With a plug-in.
}

// Trigger is a trigger to submit.
type Trigger struct {
	TraceID sdk.TraceID
	Name    string
	Key     ledger.Key
}

// Recorder carries the events of a service to its agent. One goroutine calls it, and no call blocks.
type Recorder interface {
	StartVisit(visit *Visit)
	RecordCall(visit *Visit, call sdk.OutboundCall)
	// ReplaceCall names the callee of a recorded call. Only the Go library can.
	ReplaceCall(visit *Visit, call sdk.OutboundCall)
	WriteSpan(visit *Visit, encoded []byte)
	EndVisit(visit *Visit)
	// FinishTick follows all events of a tick.
	FinishTick(tickTime time.Duration)
}

// Process is one life of a service. It is not safe for concurrent use.
type Process interface {
	Recorder
	WaitUntilConnected(ctx context.Context) error
	// SubmitTriggers passes firstTime back with each answer.
	SubmitTriggers(triggers []Trigger, firstTime time.Duration)
	// Stop delivers the remaining records and triggers for at most timeout, and returns once the process has ended.
	Stop(timeout time.Duration) error
}

// Observer learns what a Process has handed to its agent. Calls are concurrent.
type Observer interface {
	// AddBatch announces that the spans of the ticks after startTime and up to endTime have not reached the agent. Neither
	// time is below that of the preceding batch. markDelivered is called once the agent has them all, with the time since
	// they left the process.
	AddBatch(startTime, endTime time.Duration) (markDelivered func(sinceExport time.Duration))
	// AddDrops counts records that will never reach the agent.
	AddDrops(recordCount int64)
	RecordAnswer(key ledger.Key, answer ledger.Answer, firstTime time.Duration)
}
