package hub

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// responsiveTimeout is how long after its last heartbeat a connected agent counts as running.
const responsiveTimeout = 3 * wire.HeartbeatInterval

// Host is a registered or connected agent. It outlives its sessions, and all its methods are thread-safe.
type Host struct {
	Key  model.HostKey
	Name string

	session      atomic.Pointer[Session]
	info         atomic.Pointer[model.HostInfo]
	hello        atomic.Pointer[wire.Hello]
	status       atomic.Pointer[model.HostStatus]
	lastHeardAt  atomic.Pointer[time.Time]
	gatewayID    atomic.Uint64 // Of the newest session.
	isRegistered atomic.Bool
	departure    atomic.Pointer[departure]

	// Those of the newest session. They change under Hub.mutex.
	generation     atomic.Uint64
	attachSequence uint64

	merged mergedRecord // Guarded by Hub.mutex.
}

func newHost(name string) *Host {
	host := &Host{Key: model.HashHostName(name), Name: name}
	host.status.Store(&model.HostStatus{})
	host.hello.Store(&wire.Hello{})
	host.lastHeardAt.Store(&time.Time{})
	return host
}

// mergeInfo adds an announcement or a registry entry to what is known of the host. Services accumulate. The other
// fields are replaced only if isCurrent is set. The caller holds Hub.mutex.
func (h *Host) mergeInfo(info model.HostInfo, isCurrent bool) {
	known := cmp.Or(h.info.Load(), &info)
	if isCurrent {
		h.info.Store(new(membership.MergeHostInfo(*known, info)))
	} else {
		h.info.Store(new(membership.MergeHostInfo(info, *known)))
	}
}

// IsRegistered reports whether the registry has had the host. GetInfo changes after it does.
func (h *Host) IsRegistered() bool { return h.isRegistered.Load() }

// IsReincarnated reports whether the host is known to have had another buffer than its current one.
func (h *Host) IsReincarnated() bool { return h.GetInfo().Reincarnated }

// Send queues messages for the agent, or discards them if it is not connected.
func (h *Host) Send(priority wire.Priority, messages []byte) {
	if session := h.session.Load(); session != nil {
		session.Send(priority, messages)
	}
}

// GetSession returns the agent's session with this node, or nil.
func (h *Host) GetSession() *Session { return h.session.Load() }

// IsConnected reports whether the agent has a session with this node.
func (h *Host) IsConnected() bool { return h.session.Load() != nil }

// GetLastHeardAt returns when this node last received a hello or a heartbeat of the agent, or the zero time.
func (h *Host) GetLastHeardAt() time.Time { return *h.lastHeardAt.Load() }

// IsResponsive is IsConnected, but false for an agent that is paused or cut off and whose session has not timed out yet.
func (h *Host) IsResponsive() bool { return h.IsConnected() && h.WasHeardRecently() }

// WasHeardRecently reports whether the agent's last hello or heartbeat is younger than responsiveTimeout.
func (h *Host) WasHeardRecently() bool { return time.Since(h.GetLastHeardAt()) < responsiveTimeout }

// GetInfo returns the agent's last announcement, or its registry entry if it is not connected.
func (h *Host) GetInfo() *model.HostInfo { return h.info.Load() }

// GetHello returns the agent's last announcement to this node, which is zero if there was none.
func (h *Host) GetHello() *wire.Hello { return h.hello.Load() }

// GetStatus returns the agent's last heartbeat.
func (h *Host) GetStatus() *model.HostStatus { return h.status.Load() }
