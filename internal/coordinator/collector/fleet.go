package collector

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// fleetRefreshDelayPerHost bounds the share of the event loop that copying the hub's hosts takes.
const fleetRefreshDelayPerHost = 100 * time.Microsecond

// fleetHost pairs a host of the hub with the tracker's view of it.
type fleetHost struct {
	agent        *hub.Host
	view         *feed.Host
	info         *model.HostInfo // The source of registration.
	registration feed.Registration

	pins, releases []byte // Messages in the outbox.
}

// fleet is the event loop's copy of the hub's hosts, so that the engine reads them without locks.
type fleet struct {
	hub         *hub.Hub
	tracker     *feed.Tracker
	version     uint64
	refreshedAt time.Duration
	byKey       map[model.HostKey]*fleetHost
}

// findSender returns the host of a session, or nil if the hub no longer lists it. It first applies an announcement that
// adds the host or changes its roles, because the message that follows may depend on it.
func (f *fleet) findSender(now time.Duration, agent *hub.Host) *fleetHost {
	host := f.byKey[agent.Key]
	if host == nil || host.agent != agent {
		f.copyHosts(now)
		return f.byKey[agent.Key]
	}
	if agent.GetInfo() != host.info {
		host.readRegistration(now)
		host.view.Registration = host.registration
	}
	return host
}

func (f *fleet) refreshIfDue(now time.Duration) {
	if now-f.refreshedAt >= fleetRefreshDelayPerHost*time.Duration(len(f.byKey)) {
		f.copyHosts(now)
	}
}

func (f *fleet) copyHosts(now time.Duration) {
	version := f.hub.GetFleetVersion()
	if version == f.version {
		return
	}
	previous, agents := f.byKey, f.hub.ListHosts()
	f.version, f.refreshedAt, f.byKey = version, now, make(map[model.HostKey]*fleetHost, len(agents))
	registrations := make([]feed.Registration, len(agents))
	for index, agent := range agents {
		host := previous[agent.Key]
		if host == nil {
			host = new(fleetHost)
		}
		host.agent, f.byKey[agent.Key] = agent, host
		host.readRegistration(now)
		registrations[index] = host.registration
	}
	f.tracker.SetHosts(now, registrations)
	for key, host := range f.byKey {
		host.view = f.tracker.Resolve(key)
	}
}

func (host *fleetHost) readRegistration(now time.Duration) {
	registration := &host.registration
	if info := host.agent.GetInfo(); info != host.info {
		host.info, *registration = info, feed.Registration{Name: info.Name, Roles: info.Roles, IsFirstIncarnation: !info.Reincarnated}
		for _, address := range info.Addresses {
			registration.Addresses = append(registration.Addresses, model.HashHostAddress(address))
		}
		for _, service := range info.Services {
			registration.Services = append(registration.Services, manifest.HashService([]byte(service)))
		}
	}
	leftAt, isExpired := host.agent.GetDeparture()
	if registration.HasLeft, registration.IsExpired = !leftAt.IsZero(), isExpired; registration.HasLeft {
		registration.LeftAt = now - time.Since(leftAt)
	}
}
