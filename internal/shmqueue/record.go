package shmqueue

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/model"
)

// MaxSpanBytes is the size limit of one encoded span. A larger span is dropped and counted.
const MaxSpanBytes = 4 << 20

// MaxSourceBytes is the size limit of an encoded resource and scope together.
const MaxSourceBytes = 256 << 10

type recordKind uint8

const (
	recordSpan recordKind = iota + 1
	recordEvent
	// A span payload over maxPayloadBytes is split into consecutive fragments, so it may exceed its subqueue.
	recordFirstFragment
	recordMiddleFragment
	recordLastFragment
	recordLine
	recordFrame              // The header of a frame, which publishFrames has verified.
	recordDropped recordKind = 9
)

const (
	recordHeaderBytes = 4
	maxPayloadBytes   = 16 << 10
	traceIDBytes      = len(model.TraceID{})
	spanPrefixBytes   = traceIDBytes + 2
	eventBytes        = traceIDBytes + 34
	maxEventBytes     = eventBytes + 8   // With the parent span ID of an unlinked visit.
	maxDroppedBytes   = traceIDBytes + 8 // With the visit ID of a dropped end.
	maxAssembledBytes = spanPrefixBytes + 2*binary.MaxVarintLen32 + MaxSourceBytes + MaxSpanBytes

	// inlineSourceOffset replaces an offset in the source table if the resource and scope precede the span.
	inlineSourceOffset = 0xffff
)

func putRecordHeader(destination []byte, kind recordKind, payloadBytes int) {
	binary.LittleEndian.PutUint32(destination, uint32(kind)<<24|uint32(payloadBytes))
}

// parseRecordHeader returns the kind of a record and its size, header included.
func parseRecordHeader(record []byte) (kind recordKind, recordBytes int) {
	word := binary.LittleEndian.Uint32(record)
	return recordKind(word >> 24), recordHeaderBytes + int(word&0xffffff)
}

// encodeEvent returns the size of the payload.
func encodeEvent(payload *[maxEventBytes]byte, event *model.Event) int {
	id, callID, host, flags := event.VisitID, event.Visit.CallID, event.Visit.Caller, uint8(event.Visit.Flags)
	if event.Kind == model.EventCall {
		id, callID, host, flags = binary.LittleEndian.Uint64(event.Call.SpanID[:]), event.Call.ID, event.Call.Callee, uint8(event.Call.Flags)
	}
	*(*model.TraceID)(payload[:]) = event.TraceID
	binary.LittleEndian.PutUint64(payload[16:], id)
	binary.LittleEndian.PutUint64(payload[24:], uint64(callID))
	binary.LittleEndian.PutUint64(payload[32:], uint64(host))
	binary.LittleEndian.PutUint32(payload[40:], event.SpanCount)
	binary.LittleEndian.PutUint32(payload[44:], event.CallCount)
	payload[48], payload[49] = uint8(event.Kind), flags
	if event.Visit.ParentSpanID == [8]byte{} {
		return eventBytes
	}
	return eventBytes + copy(payload[eventBytes:], event.Visit.ParentSpanID[:])
}

// decodeEvent overwrites event and reports whether payload is valid.
func decodeEvent(payload []byte, event *model.Event) bool {
	if len(payload) != eventBytes && len(payload) != maxEventBytes {
		return false
	}
	*event = model.Event{TraceID: model.TraceID(payload), Kind: model.EventKind(payload[48])}
	if event.TraceID == (model.TraceID{}) {
		return false
	}
	callID := model.CallID(binary.LittleEndian.Uint64(payload[24:]))
	host := model.HostKey(binary.LittleEndian.Uint64(payload[32:]))
	switch event.Kind {
	case model.EventCall:
		event.Call = model.Call{ID: callID, Callee: host, SpanID: [8]byte(payload[16:]), Flags: model.CallFlags(payload[49])}
		return callID != 0 && event.Call.Flags&^(model.CallDirect|model.CallNoCallee|model.CallAwaitingResult|model.CallMessage) == 0
	case model.EventVisitStart, model.EventVisitEnd:
		flags := model.VisitFlags(payload[49])
		event.VisitID = binary.LittleEndian.Uint64(payload[16:])
		event.Visit = model.Visit{CallID: callID, Caller: host, Flags: flags}
		event.SpanCount = binary.LittleEndian.Uint32(payload[40:])
		event.CallCount = binary.LittleEndian.Uint32(payload[44:])
		copy(event.Visit.ParentSpanID[:], payload[eventBytes:])
		if flags &^= model.VisitMessage; callID != 0 {
			return flags&^model.VisitKeepsBreadcrumb == 0 || flags == model.VisitRemoteParent
		}
		return flags == model.VisitRoot || flags == model.VisitRemoteParent || flags == model.VisitContinuation
	default:
		return false
	}
}

// encodeFragments returns the records that carry a span payload of any size.
func encodeFragments(payload []byte) []byte {
	records := make([]byte, 0, len(payload)+(len(payload)/maxPayloadBytes+1)*recordHeaderBytes)
	for start := 0; start < len(payload); start += maxPayloadBytes {
		end := min(start+maxPayloadBytes, len(payload))
		kind := recordMiddleFragment
		switch {
		case start == 0 && end == len(payload):
			kind = recordSpan
		case start == 0:
			kind = recordFirstFragment
		case end == len(payload):
			kind = recordLastFragment
		}
		var header [recordHeaderBytes]byte
		putRecordHeader(header[:], kind, end-start)
		records = append(append(records, header[:]...), payload[start:end]...)
	}
	return records
}
