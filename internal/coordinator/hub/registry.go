package hub

import (
	"maps"
	"slices"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
)

// mergedRecord is the registry entry that a Host last took in.
type mergedRecord struct {
	record       *membership.HostRecord
	wasConnected bool
}

// SetRegistry implements membership.Fleet. A host that is not registered is removed, unless it is connected, or
// isAnnounced holds for its name and it has not been registered yet.
func (h *Hub) SetRegistry(records []*membership.HostRecord, isAnnounced func(name string) bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	registered := make(map[model.HostKey]bool, len(records))
	h.archived = map[string]*membership.HostRecord{}
	for _, record := range records {
		if record.Departure.IsArchived {
			h.archived[record.Name] = record
			continue
		}
		host := h.getOrAddHostLocked(record.Name)
		registered[host.Key] = true
		if merged := (mergedRecord{record, host.IsConnected()}); merged != host.merged {
			host.merged = merged
			host.isRegistered.Store(true)
			host.mergeInfo(record.HostInfo, !merged.wasConnected)
			host.setDeparture(record)
		}
	}
	for key, host := range h.hosts {
		switch {
		case registered[key]:
		case host.IsConnected():
			registered[key] = h.registered[key] // Checked again at the next change.
			h.mergeArchivedLocked(host)
		case h.registered[key] || !isAnnounced(host.Name):
			delete(h.hosts, key)
		}
	}
	h.registered = registered
	h.fleetVersion.Add(1)
}

// mergeArchivedLocked marks a host that has returned without the buffer of its archived record. It may have served requests until then.
func (h *Hub) mergeArchivedLocked(host *Host) {
	if record := h.archived[host.Name]; record != nil && record.Incarnation != host.GetInfo().Incarnation && !host.IsReincarnated() {
		host.mergeInfo(model.HostInfo{Incarnation: record.Incarnation}, false)
	}
}

// ListResponsiveHosts implements membership.Fleet.
func (h *Hub) ListResponsiveHosts() []membership.HostRecord {
	hosts := h.ListHosts()
	announcements := make([]membership.HostRecord, 0, len(hosts))
	for _, host := range hosts {
		if host.IsResponsive() {
			announcements = append(announcements, host.GetAnnouncement())
		}
	}
	return announcements
}

func (h *Hub) getOrAddHostLocked(name string) *Host {
	key := model.HashHostName(name)
	if h.hosts[key] == nil {
		h.hosts[key] = newHost(name)
	}
	return h.hosts[key]
}

// GetFleetVersion returns a number that changes when a host is added, removed or announces itself.
func (h *Hub) GetFleetVersion() uint64 { return h.fleetVersion.Load() }

// ListHosts returns the registered and the connected hosts, in no order.
func (h *Hub) ListHosts() []*Host {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.AppendSeq(make([]*Host, 0, len(h.hosts)), maps.Values(h.hosts))
}
