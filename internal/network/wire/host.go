package wire

import (
	"errors"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire/wirepb"
)

// AppendHeartbeat appends a TypeHeartbeat message.
func AppendHeartbeat(dst []byte, status *model.HostStatus) []byte {
	drops := &status.RuleDrops
	var services []*wirepb.ServiceUsage
	for _, usage := range status.HeaviestServices {
		services = append(services, &wirepb.ServiceUsage{
			Name: toUTF8(usage.Name), BytesPerSecond: usage.BytesPerSecond, HistorySeconds: usage.HistorySeconds, SpanBytes: usage.SpanBytes,
		})
	}
	return appendProtobuf(dst, TypeHeartbeat, &wirepb.Heartbeat{
		SpanHistory: encodeAge(status.SpanHistory), HasWrapped: status.Wrapped, HasSettingsError: status.HasSettingsError,
		PinCount: status.PinCount, PinnedBytes: status.PinnedBytes, PinCapacityBytes: status.PinCapacityBytes, PinPressure: status.PinPressure,
		MutedCount: drops.Muted, LimitedCount: drops.Limited, RateLimitedCount: drops.RateLimited, ExpiredCount: drops.Expired,
		QueueFullCount: drops.QueueFull, RecentRule: toUTF8(drops.RecentRule), HeaviestServices: services, WaitingPinCount: status.WaitingPinCount,
	})
}

// DecodeHeartbeat decodes the body of a TypeHeartbeat message.
func DecodeHeartbeat(body []byte, status *model.HostStatus) error {
	var message wirepb.Heartbeat
	if err := proto.Unmarshal(body, &message); err != nil {
		return err
	}
	if math.IsNaN(message.PinPressure) {
		return errors.New("pin_pressure is not a number")
	}
	*status = model.HostStatus{
		SpanHistory: decodeAge(message.SpanHistory), Wrapped: message.HasWrapped, HasSettingsError: message.HasSettingsError,
		PinCount: message.PinCount, PinnedBytes: message.PinnedBytes, PinCapacityBytes: message.PinCapacityBytes,
		PinPressure: min(max(message.PinPressure, 0), 1), WaitingPinCount: message.WaitingPinCount,
		RuleDrops: model.RuleDrops{
			Muted: message.MutedCount, Limited: message.LimitedCount, RateLimited: message.RateLimitedCount, Expired: message.ExpiredCount,
			QueueFull: message.QueueFullCount, RecentRule: message.RecentRule,
		},
	}
	for _, usage := range message.HeaviestServices[:min(len(message.HeaviestServices), model.MaxHeaviestServiceCount)] {
		if math.IsNaN(usage.HistorySeconds) || math.IsInf(usage.HistorySeconds, 0) {
			return errors.New("history_seconds of a service is not a finite number")
		}
		status.HeaviestServices = append(status.HeaviestServices, model.ServiceUsage{
			Name: usage.Name, BytesPerSecond: usage.BytesPerSecond, HistorySeconds: usage.HistorySeconds, SpanBytes: usage.SpanBytes,
		})
	}
	return nil
}

// AppendKeepalive appends a TypeKeepalive message. It answers a heartbeat with the count of heartbeats that the
// connection has carried. Both ends of a link send it periodically, with a count of zero.
func AppendKeepalive(dst []byte, heartbeatCount uint64) []byte {
	return appendProtobuf(dst, TypeKeepalive, &wirepb.Keepalive{HeartbeatCount: heartbeatCount})
}

// DecodeKeepalive decodes the body of a TypeKeepalive message.
func DecodeKeepalive(body []byte, heartbeatCount *uint64) error {
	var message wirepb.Keepalive
	err := proto.Unmarshal(body, &message)
	*heartbeatCount = message.HeartbeatCount
	return err
}
