package wire

import (
	"encoding/binary"
	"math"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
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
	dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(status.PinPressure))
	for _, count := range listDropCounts(&status.RuleDrops) {
		dst = binary.AppendUvarint(dst, *count)
	}
	if dst = codec.AppendBytes(dst, status.RuleDrops.RecentRule); status.HasSettingsError {
		dst = codec.AppendBytes(dst, "\x01") // An optional field.
	}
	return endMessage(dst, bodyOffset)
}

func listDropCounts(drops *model.RuleDrops) [5]*uint64 {
	return [...]*uint64{&drops.Muted, &drops.Limited, &drops.RateLimited, &drops.Expired, &drops.QueueFull}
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
	for _, count := range listDropCounts(&status.RuleDrops) {
		*count = reader.ReadUvarint()
	}
	status.RuleDrops.RecentRule = reader.ReadString()
	status.HasSettingsError = reader.HasMore() && string(reader.ReadBytes()) == "\x01"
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

// PeekShard returns the shard index that starts the body of a feed batch or its ack.
func PeekShard(body []byte) int {
	reader := codec.NewReader(body)
	return int(reader.ReadUvarint32())
}
