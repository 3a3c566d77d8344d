package manifest

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
)

// HasSuspectHost reports whether the records show that an unverified host lacks something.
func (m *Manifest) HasSuspectHost() bool {
	for index := range m.Exceptions {
		if exception := &m.Exceptions[index]; exception.AppliesTo(&m.Facts, false) && m.isSuspect(exception) {
			return true
		}
	}
	return slices.ContainsFunc(m.Gaps, func(gap Missing) bool { // An earlier release listed the unverified hosts there.
		return gap.Cause == CauseUnverified && m.isOrigin(gap.Host) && m.findHost(gap.Host) == nil
	})
}

// isSuspect requires that exception applies. The trigger shows that an origin with no record lacks something. A host's counts show
// nothing if it lost a part of its buffer before it was read, which may have had the visits that they count.
func (m *Manifest) isSuspect(exception *Exception) bool {
	if exception.Scope == ScopeOverwrite {
		return true
	}
	host := m.findHost(exception.Host)
	if host == nil {
		return m.isOrigin(exception.Host)
	}
	if exception.To < m.Facts.GetInteriorStart() {
		return false
	}
	if exception.IsOverflow { // A span of a visit with no start and no end makes up for an absent span in the counts.
		return host.VisitCount > 0 && !exception.Proof.Covers(&m.Facts)
	}
	hasLostVisits := exception.Reason == model.ReasonHistoryExpired || exception.Reason == model.ReasonBufferLost && exception.To <= m.Facts.WrittenAt
	return hasLostVisits && host.Flags&HostUncounted == 0
}

func (m *Manifest) findHost(name string) *Host {
	if index := slices.IndexFunc(m.Hosts, func(host Host) bool { return host.Name == name }); index >= 0 {
		return &m.Hosts[index]
	}
	return nil
}

func (m *Manifest) isOrigin(name string) bool {
	return slices.ContainsFunc(m.Triggers, func(trigger model.Trigger) bool { return trigger.Host == name && !trigger.FromCoordinator })
}
