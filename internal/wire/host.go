package wire

import (
	"encoding/binary"
	"math"

	"github.com/dalmora-pay/retrace/internal/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// AppendHeartbeat appends a TypeHeartbeat message.
func AppendHeartbeat(dst []byte, status *model.HostStatus) []byte {
	dst, bodyOffset := beginMessage(dst, TypeHeartbeat)
	dst = appendAge(dst, status.SpanHistory)
	dst = codec.AppendBool(dst, status.Wrapped)
	dst = binary.AppendUvarint(dst, status.PinCount)
	dst = binary.AppendUvarint(dst, status.PinnedBytes)
	dst = binary.AppendUvarint(dst, status.PinCapacityBytes)
	return endMessage(binary.LittleEndian.AppendUint64(dst, math.Float64bits(status.PinPressure)), bodyOffset)
}

// DecodeHeartbeat decodes the body of a TypeHeartbeat message.
func DecodeHeartbeat(body []byte, status *model.HostStatus) error {
	reader := codec.NewReader(body)
	status.SpanHistory = readAge(&reader)
	status.Wrapped = reader.ReadBool()
	status.PinCount = reader.ReadUvarint()
	status.PinnedBytes = reader.ReadUvarint()
	status.PinCapacityBytes = reader.ReadUvarint()
	status.PinPressure = min(max(math.Float64frombits(reader.ReadFixed64()), 0), 1)
	if math.IsNaN(status.PinPressure) {
		reader.Fail()
	}
	return finishMessage(&reader)
}

// AppendKeepalive appends a TypeKeepalive message. It answers a heartbeat with the count of heartbeats that the
// connection has carried. Both ends of a link send it periodically, with a count of zero.
func AppendKeepalive(dst []byte, heartbeatCount uint64) []byte {
	dst, bodyOffset := beginMessage(dst, TypeKeepalive)
	return endMessage(binary.AppendUvarint(dst, heartbeatCount), bodyOffset)
}

// DecodeKeepalive decodes the body of a TypeKeepalive message.
func DecodeKeepalive(body []byte, heartbeatCount *uint64) error {
	reader := codec.NewReader(body)
	*heartbeatCount = reader.ReadUvarint()
	return finishMessage(&reader)
}

// PeekShard returns the shard index that starts the body of a broadcast or its reply.
func PeekShard(body []byte) int {
	reader := codec.NewReader(body)
	return int(reader.ReadUvarint32())
}

// AppendBroadcast appends a TypeBroadcast message.
func AppendBroadcast(dst []byte, broadcast *model.Broadcast) []byte {
	dst, bodyOffset := beginMessage(dst, TypeBroadcast)
	dst = binary.AppendUvarint(dst, uint64(broadcast.Shard))
	dst = binary.AppendUvarint(dst, broadcast.Term)
	dst = binary.AppendUvarint(dst, broadcast.Sequence)
	dst = codec.AppendBool(dst, broadcast.IsFull)
	dst = appendFingerprints(appendFingerprints(dst, broadcast.Fingerprints), broadcast.LastPassFingerprints)
	return endMessage(dst, bodyOffset)
}

// DecodeBroadcast decodes the body of a TypeBroadcast message.
func DecodeBroadcast(body []byte, broadcast *model.Broadcast) error {
	reader := codec.NewReader(body)
	broadcast.Shard = reader.ReadUvarint32()
	broadcast.Term = reader.ReadUvarint()
	broadcast.Sequence = reader.ReadUvarint()
	broadcast.IsFull = reader.ReadBool()
	broadcast.Fingerprints = readFingerprints(&reader, broadcast.Fingerprints[:0])
	broadcast.LastPassFingerprints = readFingerprints(&reader, broadcast.LastPassFingerprints[:0])
	return finishMessage(&reader)
}

// AppendBroadcastReply appends a TypeBroadcastReply message.
func AppendBroadcastReply(dst []byte, reply *model.BroadcastReply) []byte {
	dst, bodyOffset := beginMessage(dst, TypeBroadcastReply)
	dst = binary.AppendUvarint(dst, uint64(reply.Shard))
	dst = binary.AppendUvarint(dst, reply.Term)
	dst = binary.AppendUvarint(dst, reply.Sequence)
	dst = binary.AppendUvarint(codec.AppendBool(dst, reply.IsFull), reply.Number)
	dst = binary.AppendUvarint(dst, uint64(len(reply.Matches)))
	for _, id := range reply.Matches {
		dst = append(dst, id[:]...)
	}
	dst = appendAge(dst, reply.Coverage.HistoryAge)
	dst = binary.AppendUvarint(dst, uint64(len(reply.Coverage.Losses)))
	for _, loss := range reply.Coverage.Losses {
		dst = appendAge(appendAge(dst, loss.StartAge), loss.EndAge)
		dst = codec.AppendBool(dst, loss.Reason == model.ReasonBufferLost)
		dst = codec.AppendBool(dst, loss.OTLPOnly)
	}
	return endMessage(dst, bodyOffset)
}

// DecodeBroadcastReply decodes the body of a TypeBroadcastReply message.
func DecodeBroadcastReply(body []byte, reply *model.BroadcastReply) error {
	reader := codec.NewReader(body)
	reply.Shard = reader.ReadUvarint32()
	reply.Term = reader.ReadUvarint()
	reply.Sequence = reader.ReadUvarint()
	reply.IsFull, reply.Number = reader.ReadBool(), reader.ReadUvarint()
	reply.Matches = reply.Matches[:0]
	for range reader.ReadCount(len(model.TraceID{})) {
		reply.Matches = append(reply.Matches, reader.ReadTraceID())
	}
	reply.Coverage.HistoryAge = readAge(&reader)
	reply.Coverage.Losses = reply.Coverage.Losses[:0]
	for range reader.ReadCount(4) {
		loss := model.LossInterval{StartAge: readAge(&reader), EndAge: readAge(&reader), Reason: model.ReasonSpansDropped}
		if reader.ReadBool() {
			loss.Reason = model.ReasonBufferLost
		}
		loss.OTLPOnly = reader.ReadBool()
		reply.Coverage.Losses = append(reply.Coverage.Losses, loss)
	}
	return finishMessage(&reader)
}
