package wire

import (
	"encoding/binary"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// encodeAge encodes an age as its microseconds plus one, and model.UnlimitedAge as zero.
func encodeAge(age time.Duration) uint64 {
	if age >= model.UnlimitedAge {
		return 0
	}
	return uint64(max(age, 0)/time.Microsecond) + 1
}

func decodeAge(encoded uint64) time.Duration {
	return time.Duration(min(encoded-1, uint64(model.UnlimitedAge/time.Microsecond))) * time.Microsecond
}

func appendAge(dst []byte, age time.Duration) []byte {
	return binary.AppendUvarint(dst, encodeAge(age))
}

func readAge(reader *codec.Reader) time.Duration { return decodeAge(reader.ReadUvarint()) }

// PeekTraceID returns the trace ID that starts the body of a trigger request, pin request, report or release.
// It is zero if the body is too short.
func PeekTraceID(body []byte) model.TraceID {
	reader := codec.NewReader(body)
	return reader.ReadTraceID()
}

// AppendPinRequest appends a TypePinRequest message.
func AppendPinRequest(dst []byte, request *model.PinRequest) []byte {
	dst, bodyOffset := beginMessage(dst, TypePinRequest)
	dst = append(dst, request.TraceID[:]...)
	dst = binary.AppendUvarint(dst, request.TriggerIndex)
	dst = binary.AppendUvarint(dst, request.PinID)
	dst = binary.AppendUvarint(dst, request.Offset)
	dst = binary.LittleEndian.AppendUint32(dst, request.Credit)
	return endMessage(codec.AppendBool(dst, request.Fetch), bodyOffset)
}

// LimitInlineCredit lowers the credit of each pin request in messages to maxCredit, in place. It changes no fetch.
func LimitInlineCredit(messages []byte, maxCredit uint32) {
	const trailerBytes = 5 // The credit and the fetch flag.
	for messageType, body := range Messages(messages) {
		if messageType == TypePinRequest && len(body) >= trailerBytes && body[len(body)-1] == 0 {
			credit := body[len(body)-trailerBytes:]
			binary.LittleEndian.PutUint32(credit, min(binary.LittleEndian.Uint32(credit), maxCredit))
		}
	}
}

// RemoveReportData returns a copy of messages in which no report has data.
func RemoveReportData(messages []byte) (copied []byte) {
	var report model.Report
	for messageType, body := range Messages(messages) {
		if messageType == TypeReport && DecodeReport(body, &report) == nil {
			report.Data = nil
			copied = AppendReport(copied, &report)
		} else {
			copied = AppendMessage(copied, Message{messageType, body})
		}
	}
	return copied
}

// DecodePinRequest decodes the body of a TypePinRequest message.
func DecodePinRequest(body []byte, request *model.PinRequest) error {
	reader := codec.NewReader(body)
	request.TraceID = reader.ReadTraceID()
	request.TriggerIndex = reader.ReadUvarint()
	request.PinID = reader.ReadUvarint()
	request.Offset = reader.ReadUvarint()
	request.Credit = reader.ReadFixed32()
	request.Fetch = reader.ReadBool()
	return finishMessage(&reader)
}

// AppendRelease appends a TypeRelease message.
func AppendRelease(dst []byte, release *model.Release) []byte {
	dst, bodyOffset := beginMessage(dst, TypeRelease)
	dst = append(dst, release.TraceID[:]...)
	dst = binary.AppendUvarint(dst, release.TriggerIndex)
	dst = binary.AppendUvarint(dst, release.PinID)
	dst = binary.AppendUvarint(dst, uint64(release.Version))
	dst = binary.AppendUvarint(dst, release.Offset)
	return endMessage(codec.AppendBool(codec.AppendBool(dst, release.Final), release.Discard), bodyOffset)
}

// DecodeRelease decodes the body of a TypeRelease message.
func DecodeRelease(body []byte, release *model.Release) error {
	reader := codec.NewReader(body)
	release.TraceID = reader.ReadTraceID()
	release.TriggerIndex = reader.ReadUvarint()
	release.PinID = reader.ReadUvarint()
	release.Version = reader.ReadUvarint32()
	release.Offset = reader.ReadUvarint()
	release.Final, release.Discard = reader.ReadBool(), reader.ReadBool()
	return finishMessage(&reader)
}

// reportWasStored encodes model.Report.WasStored above the bits of model.ReportFlags.
const reportWasStored = 1 << 16

// AppendReport appends a TypeReport message.
func AppendReport(dst []byte, report *model.Report) []byte {
	dst, bodyOffset := beginMessage(dst, TypeReport)
	dst = append(dst, report.TraceID[:]...)
	dst = binary.AppendUvarint(dst, report.TriggerIndex)
	dst = binary.LittleEndian.AppendUint64(dst, report.PinID)
	dst = binary.AppendUvarint(dst, uint64(report.Version))
	flags := uint64(report.Flags)
	if report.WasStored {
		flags |= reportWasStored
	}
	dst = binary.AppendUvarint(dst, flags)
	dst = binary.LittleEndian.AppendUint64(dst, report.SummaryID)
	dst = binary.AppendUvarint(dst, uint64(report.SeenSpanCount))
	dst = binary.AppendUvarint(dst, uint64(report.EvictedSpanCount))
	dst = binary.AppendUvarint(dst, report.SpanBytes)
	dst = appendAge(appendAge(dst, report.TraceAge), report.StallDuration)
	dst = binary.AppendUvarint(dst, uint64(report.ShardTime.Milliseconds()))
	dst = appendAge(dst, report.OverwrittenAge)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(report.PinnedAtUnixMicro))
	dst = appendBreadcrumbs(dst, report)
	dst = binary.LittleEndian.AppendUint64(dst, report.StartUnixNano)
	dst = binary.LittleEndian.AppendUint64(dst, report.EndUnixNano)
	dst = codec.AppendBytes(dst, report.Terms)
	dst = binary.AppendUvarint(dst, report.ReleasedOffset)
	dst = binary.AppendUvarint(dst, report.EndOffset)
	dst = binary.AppendUvarint(dst, report.DataOffset)
	return endMessage(codec.AppendBytes(dst, report.Data), bodyOffset)
}

// DecodeReport decodes the body of a TypeReport message.
func DecodeReport(body []byte, report *model.Report) error {
	reader := codec.NewReader(body)
	report.TraceID = reader.ReadTraceID()
	report.TriggerIndex = reader.ReadUvarint()
	report.PinID = reader.ReadFixed64()
	report.Version = reader.ReadUvarint32()
	flags := reader.ReadUvarint()
	report.Flags, report.WasStored = model.ReportFlags(flags), flags&reportWasStored != 0
	report.SummaryID = reader.ReadFixed64()
	report.SeenSpanCount = reader.ReadUvarint32()
	report.EvictedSpanCount = reader.ReadUvarint32()
	report.SpanBytes = reader.ReadUvarint()
	report.TraceAge, report.StallDuration = readAge(&reader), readAge(&reader)
	report.ShardTime = time.Duration(reader.ReadUvarint()) * time.Millisecond
	report.OverwrittenAge = readAge(&reader)
	report.PinnedAtUnixMicro = int64(reader.ReadFixed64())
	readBreadcrumbs(&reader, report)
	report.StartUnixNano = reader.ReadFixed64()
	report.EndUnixNano = reader.ReadFixed64()
	report.Terms = reader.ReadBytes()
	report.ReleasedOffset = reader.ReadUvarint()
	report.EndOffset = reader.ReadUvarint()
	report.DataOffset = reader.ReadUvarint()
	report.Data = reader.ReadBytes()
	return finishMessage(&reader)
}

// breadcrumbBytes is the least encoded size of a visit or a call.
const breadcrumbBytes = 17

func appendBreadcrumb(dst []byte, id model.CallID, peer model.HostKey, flags uint8) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(id))
	return append(binary.LittleEndian.AppendUint64(dst, uint64(peer)), flags)
}

func readBreadcrumb(reader *codec.Reader) (id model.CallID, peer model.HostKey, flags uint8) {
	return model.CallID(reader.ReadFixed64()), model.HostKey(reader.ReadFixed64()), reader.ReadUint8()
}

func appendBreadcrumbs(dst []byte, report *model.Report) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(report.Visits)))
	for _, visit := range report.Visits {
		dst = appendBreadcrumb(dst, visit.CallID, visit.Caller, uint8(visit.Flags))
		if visit.Flags&model.VisitRemoteParent != 0 {
			dst = append(dst, visit.ParentSpanID[:]...)
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(report.Calls)))
	for _, call := range report.Calls {
		dst = append(appendBreadcrumb(dst, call.ID, call.Callee, uint8(call.Flags)), call.SpanID[:]...)
	}
	dst = binary.AppendUvarint(dst, uint64(len(report.Hints)))
	for _, hint := range report.Hints {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(hint))
	}
	return dst
}

func readBreadcrumbs(reader *codec.Reader, report *model.Report) {
	report.Visits, report.Calls, report.Hints = report.Visits[:0], report.Calls[:0], report.Hints[:0]
	for range reader.ReadCount(breadcrumbBytes) {
		id, caller, flags := readBreadcrumb(reader)
		visit := model.Visit{CallID: id, Caller: caller, Flags: model.VisitFlags(flags)}
		if visit.Flags&model.VisitRemoteParent != 0 {
			copy(visit.ParentSpanID[:], reader.ReadRaw(len(visit.ParentSpanID)))
		}
		report.Visits = append(report.Visits, visit)
	}
	for range reader.ReadCount(breadcrumbBytes) {
		id, callee, flags := readBreadcrumb(reader)
		call := model.Call{ID: id, Callee: callee, Flags: model.CallFlags(flags)}
		copy(call.SpanID[:], reader.ReadRaw(len(call.SpanID)))
		report.Calls = append(report.Calls, call)
	}
	for range reader.ReadCount(8) {
		report.Hints = append(report.Hints, model.HostKey(reader.ReadFixed64()))
	}
}
