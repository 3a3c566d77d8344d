package membership

import "slices"

// maxLoggedChanges bounds the change log. A node that is further behind gets the whole state.
const maxLoggedChanges = 512

// changeLog names the hosts that changed in the last versionCount versions of a state. It is not stored, and the zero
// value is that of a decoded state.
type changeLog struct {
	versionCount uint64
	changes      []hostChange // In order of version.
}

// hostChange says that a host changed at version, or in a delta that ended there.
type hostChange struct {
	version uint64
	name    string
}

// stateDelta turns any state from BaseVersion on into State, whose Hosts are only those that changed.
type stateDelta struct {
	// BaseVersion is zero if State has all hosts.
	BaseVersion  uint64       `json:"base_version"`
	State        clusterState `json:"state"`
	RemovedHosts []string     `json:"removed_hosts,omitempty"`
}

// logChanges records that the named hosts changed after previousVersion. It modifies a state that is not shared yet.
func (s *clusterState) logChanges(previousVersion uint64, names []string) {
	s.log.versionCount += s.Version - previousVersion
	s.log.changes = slices.Clip(s.log.changes)
	for _, name := range names {
		s.log.changes = append(s.log.changes, hostChange{s.Version, name})
	}
	if excessCount := len(s.log.changes) - maxLoggedChanges; excessCount > 0 {
		s.log = changeLog{s.Version - s.log.changes[excessCount-1].version, s.log.changes[excessCount:]}
	}
}

// buildDelta returns what a holder of baseVersion, which is at most s.Version, lacks.
func (s *clusterState) buildDelta(baseVersion uint64) *stateDelta {
	if baseVersion == 0 || s.Version-baseVersion > s.log.versionCount {
		return &stateDelta{State: *s}
	}
	var names []string
	for _, change := range s.log.changes {
		if change.version > baseVersion {
			names = append(names, change.name)
		}
	}
	slices.Sort(names)
	delta := &stateDelta{BaseVersion: baseVersion, State: *s}
	delta.State.Hosts, delta.State.log = nil, changeLog{}
	for _, name := range slices.Compact(names) {
		if host := s.getHost(name); host != nil {
			delta.State.Hosts = append(delta.State.Hosts, host)
		} else {
			delta.RemovedHosts = append(delta.RemovedHosts, name)
		}
	}
	return delta
}

// applyDelta returns the state after delta, or s if delta is not newer or does not reach back to s.
func (s *clusterState) applyDelta(delta *stateDelta) *clusterState {
	next := delta.State
	switch {
	case next.Version <= s.Version || delta.BaseVersion > s.Version:
		return s
	case delta.BaseVersion == 0:
		return &next
	}
	next.Hosts, next.log = slices.Clone(s.Hosts), s.log
	names := slices.Clone(delta.RemovedHosts)
	for _, name := range names {
		next.removeHost(name)
	}
	for _, host := range delta.State.Hosts {
		next.setHost(host)
		names = append(names, host.Name)
	}
	next.logChanges(s.Version, names)
	return &next
}
