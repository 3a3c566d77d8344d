package hub

import (
	"cmp"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/wire"
)

// Host is a registered or connected agent. It outlives its sessions, and all its methods are thread-safe.
type Host struct {
	Key  model.HostKey
	Name string

	session      atomic.Pointer[Session]
	info         atomic.Pointer[model.HostInfo]
	hello        atomic.Pointer[wire.Hello]
	status       atomic.Pointer[model.HostStatus]
	messageCount atomic.Uint64
	reincarnated atomic.Bool

	// Those of the newest session. They change under Hub.mutex.
	generation     atomic.Uint64
	attachSequence uint64
}

func newHost(name string) *Host {
	host := &Host{Key: model.HashHostName(name), Name: name}
	host.status.Store(&model.HostStatus{})
	host.hello.Store(&wire.Hello{})
	return host
}

// mergeInfo adds an announcement or a registry entry to what is known of the host. Services accumulate. The other
// fields are replaced only if isCurrent is set. The caller holds Hub.mutex.
func (h *Host) mergeInfo(info model.HostInfo, isCurrent bool) {
	known := cmp.Or(h.info.Load(), &info)
	if info.Reincarnated || known.Incarnation != info.Incarnation {
		h.reincarnated.Store(true)
	}
	services := membership.MergeServices(known.Services, info.Services)
	if !isCurrent {
		info = *known
	}
	info.Services = services
	h.info.Store(&info)
}

// IsReincarnated reports whether the host is known to have had another buffer than its current one.
func (h *Host) IsReincarnated() bool { return h.reincarnated.Load() }

// Send queues messages for the agent, or discards them if it is not connected.
func (h *Host) Send(lane wire.Lane, messages []byte) {
	if session := h.session.Load(); session != nil {
		session.Send(lane, messages)
	}
}

// IsConnected reports whether the agent has a session with this node.
func (h *Host) IsConnected() bool { return h.session.Load() != nil }

// GetInfo returns the agent's last announcement, or its registry entry if it is not connected.
func (h *Host) GetInfo() *model.HostInfo { return h.info.Load() }

// GetHello returns the agent's last announcement to this node, which is zero if there was none.
func (h *Host) GetHello() *wire.Hello { return h.hello.Load() }

// GetStatus returns the agent's last heartbeat.
func (h *Host) GetStatus() *model.HostStatus { return h.status.Load() }

// CountMessages returns the number of messages received from the agent. A change shows that it is alive.
func (h *Host) CountMessages() uint64 { return h.messageCount.Load() }
