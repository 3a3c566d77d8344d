package service

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/sdk"
)

// operation is the first byte of an event that a Child sends to its process. Events travel in frames, each with a
// 4-byte length. Both ends are the same executable, so the encoding has no version.
type operation uint8

const (
	operationConnect operation = iota
	operationStartVisit
	operationRecordCall
	operationReplaceCall
	operationWriteSpan
	operationEndVisit
	operationFinishTick
	operationSubmitTriggers
	operationStop
	operationKill
)

const frameHeaderBytes = 4

// operationWriter encodes the events of one frame.
type operationWriter struct{ frame []byte }

// moveFrame appends the frame to destination, and starts the next.
func (w *operationWriter) moveFrame(destination []byte) []byte {
	destination = append(binary.LittleEndian.AppendUint32(destination, uint32(len(w.frame))), w.frame...)
	w.frame = w.frame[:0]
	return destination
}

func (w *operationWriter) appendNumber(value uint64) {
	w.frame = binary.LittleEndian.AppendUint64(w.frame, value)
}

func (w *operationWriter) appendTimedOperation(kind operation, value time.Duration) {
	w.frame = append(w.frame, byte(kind))
	w.appendNumber(uint64(value))
}

func (w *operationWriter) appendVisitOperation(kind operation, visit *Visit) {
	w.frame = append(w.frame, byte(kind))
	w.appendNumber(visit.ID)
}

func (w *operationWriter) appendConnect(options Options) {
	encoded, _ := json.Marshal(options) // Its fields marshal without error.
	w.frame = codec.AppendBytes(append(w.frame, byte(operationConnect)), encoded)
}

// StartVisit implements Recorder.
func (w *operationWriter) StartVisit(visit *Visit) {
	w.appendVisitOperation(operationStartVisit, visit)
	w.frame = append(append(w.frame, visit.Inbound.TraceID[:]...), visit.Inbound.ParentSpanID[:]...)
	w.appendNumber(uint64(visit.Inbound.CallID))
	w.appendNumber(uint64(visit.Inbound.Caller))
	w.frame = codec.AppendBool(codec.AppendBool(codec.AppendBool(w.frame, visit.Inbound.IsMessage), visit.IsRoot), visit.IsBackground)
}

func readVisit(reader *codec.Reader) *Visit {
	visit := &Visit{ID: reader.ReadFixed64()}
	visit.Inbound.TraceID = reader.ReadTraceID()
	copy(visit.Inbound.ParentSpanID[:], reader.ReadRaw(len(visit.Inbound.ParentSpanID)))
	visit.Inbound.CallID = sdk.CallID(reader.ReadFixed64())
	visit.Inbound.Caller = sdk.HostKey(reader.ReadFixed64())
	visit.Inbound.IsMessage = reader.ReadBool()
	visit.IsRoot = reader.ReadBool()
	visit.IsBackground = reader.ReadBool()
	return visit
}

// RecordCall implements Recorder.
func (w *operationWriter) RecordCall(visit *Visit, call sdk.OutboundCall) {
	w.appendCall(operationRecordCall, visit, call)
}

// ReplaceCall implements Recorder.
func (w *operationWriter) ReplaceCall(visit *Visit, call sdk.OutboundCall) {
	w.appendCall(operationReplaceCall, visit, call)
}

func (w *operationWriter) appendCall(kind operation, visit *Visit, call sdk.OutboundCall) {
	w.appendVisitOperation(kind, visit)
	w.appendNumber(uint64(call.ID))
	w.appendNumber(uint64(call.Callee))
	w.frame = append(append(w.frame, call.SpanID[:]...), byte(call.Route))
}

func readCall(reader *codec.Reader) (call sdk.OutboundCall) {
	call.ID = sdk.CallID(reader.ReadFixed64())
	call.Callee = sdk.HostKey(reader.ReadFixed64())
	copy(call.SpanID[:], reader.ReadRaw(len(call.SpanID)))
	call.Route = sdk.Route(reader.ReadUint8())
	return call
}

// WriteSpan implements Recorder.
func (w *operationWriter) WriteSpan(visit *Visit, encoded []byte) {
	w.appendVisitOperation(operationWriteSpan, visit)
	w.frame = codec.AppendBytes(w.frame, encoded)
}

// EndVisit implements Recorder.
func (w *operationWriter) EndVisit(visit *Visit) { w.appendVisitOperation(operationEndVisit, visit) }

func (w *operationWriter) appendTriggers(triggers []Trigger, firstTime time.Duration) {
	w.appendTimedOperation(operationSubmitTriggers, firstTime)
	w.frame = binary.AppendUvarint(w.frame, uint64(len(triggers)))
	for _, trigger := range triggers {
		w.frame = codec.AppendBytes(append(w.frame, trigger.TraceID[:]...), trigger.Name)
		w.appendNumber(uint64(trigger.Key))
	}
}

func readTriggers(reader *codec.Reader) []Trigger {
	triggers := make([]Trigger, reader.ReadCount(len(sdk.TraceID{})))
	for index := range triggers {
		triggers[index] = Trigger{TraceID: reader.ReadTraceID(), Name: reader.ReadString(), Key: ledger.Key(reader.ReadFixed64())}
	}
	return triggers
}

type messageKind uint8

const (
	messageConnected messageKind = iota
	messageBatch                 // Number identifies the batch of the ticks from Start to End.
	messageDelivery              // Number, SinceExport.
	messageDrops                 // Number counts records.
	messageAnswer                // Key, Answer; Start is the firstTime of SubmitTriggers.
	messageTick                  // Number counts the spans of the tick at End; CPUTime.
)

// message is one call of a ChildObserver, which the process sends with encoding/gob.
type message struct {
	Kind                    messageKind
	Number                  int64
	Start, End, SinceExport time.Duration
	CPUTime                 time.Duration
	Key                     ledger.Key
	Answer                  ledger.Answer
}
