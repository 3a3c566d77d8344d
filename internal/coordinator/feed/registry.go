package feed

import (
	"reflect"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// hostTable holds the registered hosts.
type hostTable struct {
	hosts     []*Host // By Host.Index. An unused element is nil.
	byKey     map[model.HostKey]*Host
	byAddress map[model.HostKey]addressOwners // Without the hosts that have left.
}

// addressOwners summarizes the hosts that have an address. A whole fleet can share one, such as that of a container bridge.
type addressOwners struct {
	count    int
	indexSum int // Of Host.Index, which names a sole owner.
}

// SetHost adds a host or replaces its registration.
func (t *Tracker) SetHost(now time.Duration, registration Registration) *Host {
	host := t.byKey[model.HashHostName(registration.Name)]
	// Each new session repeats the registration, and listing the exceptions again takes time for every host.
	if host == nil || !reflect.DeepEqual(host.Registration, registration) {
		t.exceptions.discardUntil(manifest.MaxTime)
	}
	if host == nil {
		host = t.addHost(now, registration.Name)
	} else if host.HasLeft && !registration.HasLeft {
		t.recordReturn(now, host)
	}
	// The buffer that the host has described is not its first after all, unless the registration is of its successor.
	hasSuccessor := host.describedIncarnation == host.Incarnation && registration.Incarnation != host.Incarnation
	hadLeft, hasNewLoss := host.HasLeft, host.IsFirstIncarnation && !registration.IsFirstIncarnation && !hasSuccessor
	if host.isSameDeparture(&registration) {
		registration.LeftAt = host.LeftAt // A node that learns of a departure later dates it later.
	} else if host.isDepartureUncorrected = true; host.HasLeft {
		host.dueSince = min(host.dueSince, now)
	}
	t.countAddresses(host, -1)
	if registration.IsUnregistered && !host.IsUnregistered {
		t.history.hasChanged, t.history.hasJoin = true, true
	}
	if host.Registration = registration; registration.HasLeft {
		host.isAwaited, host.isResponsive, t.summary.areWaitsStale = false, false, true
		if !hadLeft {
			t.journal.openDeparture(now, host)
		}
	}
	t.countAddresses(host, 1)
	t.stopFollowing(host)
	if hasNewLoss {
		t.logLosses(host, host.bufferFloor)
	}
	t.summary.maxExportWait = max(t.summary.maxExportWait, host.ExportWait)
	t.markChanged(host)
	t.summary.isStale = true
	return host
}

func (t *Tracker) addHost(now time.Duration, name string) *Host {
	former, host := t.FindKnownHost(model.HashHostName(name)), newHost(name)
	if hasUnusedIndex := len(t.byKey)+1 < len(t.hosts); hasUnusedIndex {
		host.Index = 1 + slices.Index(t.hosts[1:], nil)
	} else {
		host.Index, t.hosts = len(t.hosts), append(t.hosts, nil)
	}
	t.hosts[host.Index], t.byKey[host.Key] = host, host
	host.cursor, host.floor = newCursor(t.journal.feedPosition, now), t.journal.getFleetProof()
	host.bufferFloor = host.floor
	if former != nil {
		t.succeedFormerHost(now, host, former)
	}
	return host
}

// RemoveHost removes a host that the registry has forgotten. Its exceptions remain.
func (t *Tracker) RemoveHost(now time.Duration, host *Host) {
	t.CloseSession(host)
	t.countAddresses(host, -1)
	delete(t.byKey, host.Key)
	t.hosts[host.Index], host.Index = nil, 0
	t.addFormerHost(now, host)
	t.closeDeparture(host)
}

// countAddresses adds the host to the owners of its addresses if change is 1, and removes it if change is -1.
func (t *hostTable) countAddresses(host *Host, change int) {
	if host.HasLeft {
		return
	}
	for _, address := range host.Addresses {
		owners := t.byAddress[address]
		t.byAddress[address] = addressOwners{owners.count + change, owners.indexSum + change*host.Index}
		if owners.count+change == 0 {
			delete(t.byAddress, address)
		}
	}
}

// Resolve returns the host with this name key or address key, or nil. An address of several hosts names none.
func (t *hostTable) Resolve(key model.HostKey) *Host {
	if !key.IsAddress() {
		return t.byKey[key]
	}
	if owners := t.byAddress[key]; owners.count == 1 {
		return t.hosts[owners.indexSum]
	}
	return nil
}

// GetHost returns the host with this name. No trace waits for one that is not registered.
func (t *hostTable) GetHost(name string) *Host {
	if host := t.byKey[model.HashHostName(name)]; host != nil {
		return host
	}
	return newHost(name)
}

// FindKnownHost returns the registered host with this name key, or else a former one, or nil.
func (t *Tracker) FindKnownHost(key model.HostKey) *Host {
	if host := t.byKey[key]; host != nil {
		return host
	}
	for _, host := range slices.Backward(t.history.formerHosts) {
		if host.Key == key {
			return host
		}
	}
	return nil
}
