package collector

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
)

// fleetHost pairs a host of the hub with the engine's copy of its state.
type fleetHost struct {
	view         traversal.Host
	agent        *hub.Host
	messageCount uint64

	pins, releases []byte // Messages in the outbox.
}

// fleet is the event loop's copy of the hub's hosts, so that the engine reads them without locks.
// It implements traversal.Fleet.
type fleet struct {
	hub     *hub.Hub
	version uint64
	// byKey has name keys and address keys. An address that several hosts announce maps to nil.
	byKey map[model.HostKey]*fleetHost
	hosts []*fleetHost
	views []*traversal.Host
}

func (f *fleet) Resolve(key model.HostKey) *traversal.Host {
	if host := f.byKey[key]; host != nil {
		return &host.view
	}
	return nil
}

func (f *fleet) GetHosts() []*traversal.Host { return f.views }

func (f *fleet) refresh(now time.Duration) {
	if version := f.hub.GetFleetVersion(); version != f.version {
		f.version = version
		f.copyHosts(now)
	}
	for _, host := range f.hosts {
		host.view.Connected, host.view.SpanHistory = host.agent.IsConnected(), 0
		if status := host.agent.GetStatus(); status.Wrapped {
			host.view.SpanHistory = status.SpanHistory
		}
		if messageCount := host.agent.CountMessages(); messageCount != host.messageCount {
			host.messageCount, host.view.LastMessageAt = messageCount, now
		}
	}
}

func (f *fleet) copyHosts(now time.Duration) {
	previous := f.byKey
	f.byKey, f.hosts, f.views = make(map[model.HostKey]*fleetHost, len(previous)), nil, nil
	for _, agent := range f.hub.ListHosts() {
		host := previous[agent.Key]
		if host == nil {
			host = &fleetHost{view: traversal.Host{Key: agent.Key, Name: agent.Name, LastMessageAt: now}}
		}
		info := agent.GetInfo()
		host.agent = agent
		host.view.Services, host.view.Incarnation, host.view.FirstIncarnation = info.Services, info.Incarnation, !agent.IsReincarnated()
		f.byKey[agent.Key], f.hosts, f.views = host, append(f.hosts, host), append(f.views, &host.view)
		for _, address := range info.Addresses {
			key := model.HashHostAddress(address)
			if owner, taken := f.byKey[key]; taken && owner != host {
				f.byKey[key] = nil
			} else {
				f.byKey[key] = host
			}
		}
	}
}
