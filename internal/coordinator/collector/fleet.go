package collector

import (
	"maps"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/model"
)

// fleetRefreshDelayPerHost bounds the share of the event loop that comparing its hosts with the hub's takes.
const fleetRefreshDelayPerHost = 100 * time.Microsecond

// fleetHost pairs a host of the hub with the tracker's view of it.
type fleetHost struct {
	view        *feed.Host
	session     *hub.Session // The one that the tracker knows, or nil.
	incarnation uint64

	pins, releases []byte // Messages in the outbox.

	// The sources of the view's registration.
	agent   *hub.Host
	info    *model.HostInfo
	leftAt  time.Time
	version uint64 // Of the last refresh that found the host in the hub.
}

// fleet keeps the tracker's hosts equal to the hub's, so that the engine reads them without locks.
type fleet struct {
	hub         *hub.Hub
	tracker     *feed.Tracker
	version     uint64
	refreshedAt time.Duration
	byKey       map[model.HostKey]*fleetHost
	bySession   map[*hub.Session]*fleetHost
	byIndex     []*fleetHost // By feed.Host.Index.
}

func (f *fleet) getHost(view *feed.Host) *fleetHost { return f.byIndex[view.Index] }

// updateHost applies a host's announcement or registry entry, if it has changed.
func (f *fleet) updateHost(now time.Duration, agent *hub.Host) *fleetHost {
	host := f.byKey[agent.Key]
	if host == nil {
		host = new(fleetHost)
		f.byKey[agent.Key] = host
	}
	info := agent.GetInfo()
	if leftAt, _ := agent.GetDeparture(); info != host.info || !leftAt.Equal(host.leftAt) {
		host.agent, host.info, host.leftAt, host.view = agent, info, leftAt, f.tracker.SetHost(now, readRegistration(now, agent))
		f.byIndex = append(f.byIndex, make([]*fleetHost, max(host.view.Index+1-len(f.byIndex), 0))...)
		f.byIndex[host.view.Index] = host
	}
	return host
}

// setSession tells the tracker of a host's session, which is nil if it has ended.
func (f *fleet) setSession(now time.Duration, host *fleetHost, session *hub.Session) {
	if session == host.session {
		return
	}
	delete(f.bySession, host.session)
	if host.session = session; session == nil {
		f.tracker.CloseSession(host.view)
		return
	}
	f.bySession[session], host.incarnation = host, session.Incarnation
	f.tracker.OpenSession(now, host.view, session.Incarnation, session.GatewayID, session.ConnectionID)
}

// newFleet creates the tracker, and gives it the sessions that opened before the term.
func newFleet(now time.Duration, source *hub.Hub, options feed.Options, sender feed.Sender) *fleet {
	agents := source.ListHosts()
	registrations := make([]feed.Registration, len(agents))
	for index, agent := range agents {
		registrations[index] = readRegistration(now, agent)
	}
	f := &fleet{
		hub: source, tracker: feed.NewTracker(now, options, registrations, sender), byKey: map[model.HostKey]*fleetHost{},
		bySession: map[*hub.Session]*fleetHost{}, byIndex: make([]*fleetHost, 1),
	}
	for _, agent := range agents {
		f.setSession(now, f.updateHost(now, agent), agent.GetSession())
	}
	return f
}

// refreshIfDue applies the changes of the registry.
func (f *fleet) refreshIfDue(now time.Duration) {
	version := f.hub.GetFleetVersion()
	if version == f.version || now-f.refreshedAt < fleetRefreshDelayPerHost*time.Duration(len(f.byKey)) {
		return
	}
	f.version, f.refreshedAt = version, now
	for _, agent := range f.hub.ListHosts() {
		f.updateHost(now, agent).version = version
	}
	maps.DeleteFunc(f.byKey, func(_ model.HostKey, host *fleetHost) bool {
		if host.version != version {
			f.setSession(now, host, nil)
			f.byIndex[host.view.Index] = nil
			f.tracker.RemoveHost(now, host.view)
		}
		return host.version != version
	})
}

func readRegistration(now time.Duration, agent *hub.Host) feed.Registration {
	info := agent.GetInfo()
	registration := feed.Registration{Name: info.Name, ServiceNames: info.Services, Roles: info.Roles, IsFirstIncarnation: !info.Reincarnated}
	registration.Incarnation, registration.IsUnregistered = info.Incarnation, !agent.IsRegistered()
	for _, address := range info.Addresses {
		registration.Addresses = append(registration.Addresses, model.HashHostAddress(address))
	}
	if leftAt, isExpired := agent.GetDeparture(); !leftAt.IsZero() {
		registration.HasLeft, registration.IsExpired = true, isExpired
		registration.LeftAt, registration.DepartureID = now-time.Since(leftAt), agent.GetDepartureID()
	}
	return registration
}
