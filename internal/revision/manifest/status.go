package manifest

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Facts is all that the status of a trace depends on, besides the fleet's Exceptions.
type Facts struct {
	HasGap           bool
	HasUncountedSpan bool
	HasMessage       bool
	// CalleeServices lists the services that received an indirect call.
	CalleeServices []ServiceKey
	// Start and End bound the request's period.
	Start, End time.Duration
	// TriggeredAt is the time at which the trigger entered the feed.
	TriggeredAt time.Duration
}

// ComputeStatus returns model.StatusComplete exactly if the trace has no gap and no unverified host.
func (f *Facts) ComputeStatus(exceptions *Exceptions) model.Status {
	if f.HasGap || f.HasUnverifiedHost(exceptions) {
		return model.StatusIncomplete
	}
	return model.StatusComplete
}

// HasUnverifiedHost reports whether an exception of a candidate applies to the trace.
func (f *Facts) HasUnverifiedHost(exceptions *Exceptions) bool {
	return exceptions.findCandidate(f.GetCandidateRoles(), f.CalleeServices, f.IsAffectedBy)
}

// GetCandidateRoles returns the roles of the hosts that may hold a span that no record refers to. The hosts of
// CalleeServices are candidates too. A leader gives every host of the fleet model.RoleUnlinked, but stored exceptions may
// have narrower roles.
func (f *Facts) GetCandidateRoles() model.HostRoles {
	roles := model.RoleUnlinked
	if f.HasMessage {
		roles |= model.RoleConsumer
	}
	if f.HasUncountedSpan {
		roles |= model.RoleService
	}
	if f.HasGap {
		roles |= model.RoleService | model.RoleWasDown
	}
	return roles
}

// IsAffectedBy reports whether the exception lasts into the period, and either starts before its end or includes the
// acknowledgement of the trigger.
func (f *Facts) IsAffectedBy(exception *Exception) bool {
	return exception.To >= f.Start && (exception.From < f.End || exception.AcknowledgedAt < f.TriggeredAt)
}

// ListMissing returns the gaps and then the unverified hosts. shared is the revision's encoded Exceptions. It omits an
// unverified host or a permanent gap that adds nothing to an earlier entry.
func (m *Manifest) ListMissing(shared []byte) ([]Missing, error) {
	var missing []Missing
	isListed := map[Missing]bool{}
	addEntry := func(entry Missing, mayRepeat bool) {
		key := Missing{Host: entry.Host, Reason: entry.Reason, Confirmed: entry.Confirmed, SpanID: entry.SpanID}
		if !mayRepeat || !isListed[key] {
			isListed[key], isListed[Missing{Host: entry.Host, Reason: entry.Reason}], missing = true, true, append(missing, entry)
		}
	}
	for _, gap := range m.Gaps {
		addEntry(gap, gap.IsPermanent())
	}
	unverified, err := m.ListUnverified(shared)
	for _, exception := range unverified {
		addEntry(exception.DescribeMissing(), true)
	}
	return missing, err
}

// ListUnverified returns the exceptions in shared that apply to the trace. It may repeat one.
func (m *Manifest) ListUnverified(shared []byte) (unverified []*Exception, err error) {
	exceptions, err := DecodeExceptions(shared)
	addException := func(exception *Exception) bool {
		if m.Facts.IsAffectedBy(exception) {
			unverified = append(unverified, exception)
		}
		return false
	}
	if exceptions.findCandidate(m.Facts.GetCandidateRoles(), m.Facts.CalleeServices, addException); len(m.Gaps)+len(unverified) > 0 {
		// A listed host may hold the only record that refers to the visit in which a trigger was sent.
		exceptions.findCandidate(model.RoleService, nil, func(exception *Exception) bool {
			return m.isOriginWithoutRecords(exception.Host) && addException(exception)
		})
	}
	return unverified, err
}

// DescribeMissing returns the entry of a trace to which the exception applies.
func (e *Exception) DescribeMissing() Missing {
	return Missing{Host: e.Host, Reason: e.Reason, Detail: unverifiedDetail}
}

const unverifiedDetail = "the host cannot prove that it had no further span"

func (m *Manifest) isOriginWithoutRecords(name string) bool {
	return slices.ContainsFunc(m.Triggers, func(trigger model.Trigger) bool { return trigger.Host == name && !trigger.FromCoordinator }) &&
		!slices.ContainsFunc(m.Hosts, func(host Host) bool { return host.Name == name })
}

// ListUnreachableHosts returns the missing hosts if their return can complete the trace, and otherwise nil.
func (m *Manifest) ListUnreachableHosts(shared []byte) (names []string) {
	entries, _ := m.ListMissing(shared) // A read of the trace reports the error.
	for _, missing := range entries {
		if missing.Reason != model.ReasonUnreachable {
			return nil
		}
		names = append(names, missing.Host)
	}
	return names
}
