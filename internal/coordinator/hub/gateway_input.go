package hub

import (
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// gatewayChangeTimeout lets an agent time out on a silent gateway, and on the next one too.
const gatewayChangeTimeout = 10 * wire.HeartbeatInterval

// gatewayInput describes the input from one gateway's link.
type gatewayInput struct {
	receivedBytes         uint64
	receivedAt, sampledAt time.Time
}

func (h *Hub) recordGatewayInputLocked(gatewayID, receivedBytes uint64) {
	if h.gatewayInputs == nil {
		h.gatewayInputs = map[uint64]gatewayInput{}
	}
	input := h.gatewayInputs[gatewayID]
	if input.sampledAt = time.Now(); receivedBytes != input.receivedBytes {
		input.receivedBytes, input.receivedAt = receivedBytes, input.sampledAt
	}
	h.gatewayInputs[gatewayID] = input
}

func (h *Hub) removeClosedGatewaysLocked() {
	maps.DeleteFunc(h.gatewayInputs, func(_ uint64, input gatewayInput) bool { return time.Since(input.sampledAt) > gatewayChangeTimeout })
}

// IsChangingGateway reports whether the host's heartbeats have recently ended together with all input from its gateway.
// Their absence then says nothing about the host. A host that has closed its direct session may have chosen any gateway.
func (h *Hub) IsChangingGateway(host *Host) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	isExplainedBy := func(input gatewayInput) bool {
		silence := time.Since(input.receivedAt)
		return silence >= silentLinkTicks*keepaliveInterval && silence < gatewayChangeTimeout &&
			input.receivedAt.Sub(host.GetLastHeardAt()) < 2*wire.HeartbeatInterval
	}
	if gatewayID := host.gatewayID.Load(); gatewayID != 0 || host.IsConnected() {
		return isExplainedBy(h.gatewayInputs[gatewayID])
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(h.gatewayInputs)), isExplainedBy)
}
