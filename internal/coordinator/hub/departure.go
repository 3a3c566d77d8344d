package hub

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// departure is a committed membership.Departure as this node knows it.
type departure struct {
	membership.Departure
	generation uint64
	learnedAt  time.Time
}

// setDeparture follows the host's registry entry. The caller holds Hub.mutex.
func (h *Host) setDeparture(record *membership.HostRecord) {
	if known := h.departure.Load(); !record.HasDeparted() {
		h.departure.Store(nil)
	} else if known == nil || known.Departure != record.Departure {
		h.departure.Store(&departure{record.Departure, record.Generation, time.Now()})
		h.confirmDeparture()
	}
}

// isDrainOf reports whether the agent process that sent hello asked for the departure.
func (d *departure) isDrainOf(hello *wire.Hello) bool {
	return d != nil && d.Cause == membership.CauseDrained && d.generation == hello.Generation
}

// confirmDeparture tells a draining agent that it may exit.
func (h *Host) confirmDeparture() {
	if h.departure.Load().isDrainOf(h.GetHello()) {
		h.Send(wire.Immediate, wire.AppendMessage(nil, wire.Message{Type: wire.TypeDeparted}))
	}
}

// GetDeparture returns when the host left the fleet, on this node's clock and never earlier than the truth, or the
// zero time while it belongs to the fleet. A host that this node hears again is back before the registry says so.
func (h *Host) GetDeparture() (at time.Time, isExpired bool) {
	d := h.departure.Load()
	if d == nil || !d.isDrainOf(h.GetHello()) && (h.IsResponsive() || h.GetLastHeardAt().After(d.learnedAt)) {
		return time.Time{}, false
	}
	return d.learnedAt.Add(-d.IdleTime), d.Cause == membership.CauseExpired
}

// GetDepartureID returns a number that distinguishes the host's departures, or zero.
func (h *Host) GetDepartureID() uint64 {
	if d := h.departure.Load(); d != nil {
		return d.StateVersion
	}
	return 0
}

// GetAnnouncement returns what the registry should record for the agent's last hello.
func (h *Host) GetAnnouncement() membership.HostRecord {
	hello := h.GetHello()
	record := membership.HostRecord{HostInfo: *h.GetInfo(), Generation: hello.Generation}
	record.Services = hello.Services
	if hello.IsLeaving {
		record.Departure = membership.Departure{Cause: membership.CauseDrained, IdleTime: max(hello.IdleTime, 0)}
	}
	return record
}
