package membership

import (
	"reflect"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// maxServicesPerHost bounds the names that accumulate over an agent's restarts. It never drops an announced one.
const maxServicesPerHost = 4096

// Cause says why a host has left the fleet. Its values are stored.
type Cause string

// The causes of a departure.
const (
	CauseDrained        Cause = "drained"
	CauseExpired        Cause = "expired"
	CauseDecommissioned Cause = "decommissioned"
)

// Departure is zero for a host that belongs to the fleet. It holds no time, because no node trusts another's clock.
type Departure struct {
	Cause Cause `json:"cause"`
	// IdleTime is how long a drained agent had received no span when it asked to leave.
	IdleTime time.Duration `json:"idle_ns,omitempty"`
	// StateVersion is that of the commit. It distinguishes two departures of a host.
	StateVersion uint64 `json:"state_version,omitempty"`
}

// HostRecord is an entry of the host registry, or an agent's announcement. A departed host stays for model.LateWindow.
type HostRecord struct {
	model.HostInfo
	Generation uint64    `json:"generation,string,omitempty"` // Identifies the agent's process.
	Departure  Departure `json:"departure,omitzero"`
}

// HasDeparted reports whether the host has left the fleet.
func (r *HostRecord) HasDeparted() bool { return r.Departure.Cause != "" }

// MergeHostInfo returns announced with what remains true of previous: its services, RoleConsumer and, once the host has
// lost a buffer, RoleUnlinked.
func MergeHostInfo(previous, announced model.HostInfo) model.HostInfo {
	announced.Services = mergeServices(previous.Services, announced.Services)
	announced.Reincarnated = announced.Reincarnated || previous.Reincarnated || previous.Incarnation != announced.Incarnation
	if announced.Roles |= previous.Roles & model.RoleConsumer; announced.Reincarnated {
		announced.Roles |= previous.Roles & model.RoleUnlinked
	}
	return announced
}

// supersedeHost keeps the departure of a drained process, whose earlier announcements other coordinators may still submit.
func supersedeHost(previous, announced HostRecord) HostRecord {
	announced.HostInfo = MergeHostInfo(previous.HostInfo, announced.HostInfo)
	if previous.Departure.Cause == CauseDrained && previous.Generation == announced.Generation {
		announced.Departure = previous.Departure
	} else if announced.HasDeparted() && announced.Generation < previous.Generation {
		return previous
	}
	return announced
}

// containsHost reports whether the announcement would leave the registry unchanged.
func (s *clusterState) containsHost(announced HostRecord) bool {
	index, found := s.findHost(announced.Name)
	return found && reflect.DeepEqual(s.Hosts[index], supersedeHost(s.Hosts[index], announced))
}

// applyHostChanges modifies a state that is not shared yet.
func (s *clusterState) applyHostChanges(c *command) {
	s.Hosts = slices.Clone(s.Hosts)
	for _, host := range c.RegisterHosts {
		if host.HasDeparted() {
			host.Departure.StateVersion = s.Version
		}
		if index, found := s.findHost(host.Name); found {
			s.Hosts[index] = supersedeHost(s.Hosts[index], host)
		} else {
			s.Hosts = slices.Insert(s.Hosts, index, host)
		}
	}
	s.markDeparted(c.ExpireHosts, CauseExpired)
	s.markDeparted(c.DecommissionHosts, CauseDecommissioned)
	for _, name := range slices.Concat(c.RemoveHosts, c.PurgeHosts) {
		if index, found := s.findHost(name); found && (s.Hosts[index].HasDeparted() || len(c.RemoveHosts) > 0) {
			s.Hosts = slices.Delete(s.Hosts, index, index+1)
		}
	}
}

// markDeparted keeps an earlier departure, except that an operator may decommission an expired host.
func (s *clusterState) markDeparted(names []string, cause Cause) {
	for _, name := range names {
		index, found := s.findHost(name)
		if found && (!s.Hosts[index].HasDeparted() || cause == CauseDecommissioned && s.Hosts[index].Departure.Cause == CauseExpired) {
			s.Hosts[index].Departure = Departure{Cause: cause, StateVersion: s.Version}
		}
	}
}

// mergeServices returns known followed by the announced services that it lacks, in linear time. A restarted agent
// announces only the services that have sent a span since, but its host is still needed by traces of the others. Past
// maxServicesPerHost, the oldest services that are not announced are dropped. It modifies neither argument.
func mergeServices(known, announced []string) []string {
	if len(announced) <= len(known) && slices.Equal(known[:len(announced)], announced) {
		return known
	}
	isAnnounced := make(map[string]bool, len(known))
	for _, service := range known {
		isAnnounced[service] = false
	}
	merged := slices.Clone(known)
	for _, service := range announced {
		if _, isMerged := isAnnounced[service]; !isMerged {
			merged = append(merged, service)
		}
		isAnnounced[service] = true
	}
	excessCount := len(merged) - maxServicesPerHost
	return slices.DeleteFunc(merged, func(service string) bool {
		if excessCount <= 0 || isAnnounced[service] {
			return false
		}
		excessCount--
		return true
	})
}
