package membership

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// maxServicesPerHost bounds the names that accumulate over an agent's restarts. It never drops an announced one.
	maxServicesPerHost = 4096
	// maxArchivedHosts bounds the expired hosts that status pages name. Those that expired first are removed.
	maxArchivedHosts = 1000
)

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
	// IsArchived means that the host expired more than model.LateWindow ago. Its record serves status pages,
	// and shows whether the host has kept its buffer if it returns.
	IsArchived bool `json:"archived,omitempty"`
}

// HostRecord is an entry of the host registry, or an agent's announcement. A departed host stays for model.LateWindow. An
// expired one is then archived until it returns or is decommissioned.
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
	if previous.Departure.IsArchived {
		return announced
	}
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
	host := s.getHost(announced.Name)
	return host != nil && reflect.DeepEqual(*host, supersedeHost(*host, announced))
}

// getHost returns nil if the registry has no such host.
func (s *clusterState) getHost(name string) *HostRecord {
	if index, found := s.findHost(name); found {
		return s.Hosts[index]
	}
	return nil
}

// setHost, like removeHost, modifies a state whose Hosts are not shared yet.
func (s *clusterState) setHost(host *HostRecord) {
	if index, found := s.findHost(host.Name); found {
		s.Hosts[index] = host
	} else {
		s.Hosts = slices.Insert(s.Hosts, index, host)
	}
}

func (s *clusterState) removeHost(name string) {
	if index, found := s.findHost(name); found {
		s.Hosts = slices.Delete(s.Hosts, index, index+1)
	}
}

// applyHostChanges modifies a state that is not shared yet, and returns the names of the hosts that may have changed.
func (s *clusterState) applyHostChanges(c *command) (names []string) {
	s.Hosts = slices.Clone(s.Hosts)
	for _, host := range c.RegisterHosts {
		if host.HasDeparted() {
			host.Departure.StateVersion = s.Version
		}
		if previous := s.getHost(host.Name); previous != nil {
			host = supersedeHost(*previous, host)
		}
		s.setHost(&host)
		names = append(names, host.Name)
	}
	s.markDeparted(c.ExpireHosts, CauseExpired)
	s.markDeparted(c.DecommissionHosts, CauseDecommissioned)
	for _, name := range slices.Concat(c.RemoveHosts, c.PurgeHosts) {
		if host := s.getHost(name); host != nil && (host.HasDeparted() || len(c.RemoveHosts) > 0) {
			s.removeHost(name)
		}
	}
	return slices.Concat(names, c.ExpireHosts, c.DecommissionHosts, c.RemoveHosts, c.PurgeHosts, c.ArchiveHosts, s.archiveHosts(c.ArchiveHosts))
}

// markDeparted keeps an earlier departure, except that an operator may decommission an expired host.
func (s *clusterState) markDeparted(names []string, cause Cause) {
	for _, name := range names {
		switch host := s.getHost(name); {
		case host == nil:
		case host.Departure.IsArchived && cause == CauseDecommissioned:
			s.removeHost(name)
		case !host.HasDeparted() || cause == CauseDecommissioned && host.Departure.Cause == CauseExpired:
			departed := *host
			departed.Departure = Departure{Cause: cause, StateVersion: s.Version}
			s.setHost(&departed)
		}
	}
}

// archiveHosts archives those of names that are expired, and returns the hosts that it removed for maxArchivedHosts.
func (s *clusterState) archiveHosts(names []string) (removed []string) {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if host := s.getHost(name); host != nil && host.Departure.Cause == CauseExpired {
			record := *host
			record.Departure.IsArchived = true
			s.setHost(&record)
		}
	}
	archived := slices.DeleteFunc(slices.Clone(s.Hosts), func(host *HostRecord) bool { return !host.Departure.IsArchived })
	slices.SortStableFunc(archived, func(a, b *HostRecord) int { return cmp.Compare(a.Departure.StateVersion, b.Departure.StateVersion) })
	for _, host := range archived[:max(len(archived)-maxArchivedHosts, 0)] {
		s.removeHost(host.Name)
		removed = append(removed, host.Name)
	}
	return removed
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
