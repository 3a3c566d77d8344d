package manifest

import (
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
)

// MaxWarnings bounds the warnings of one manifest.
const MaxWarnings = 64

// Findings is the evidence that Finish needs and that a manifest does not store.
type Findings struct {
	// Triggers lists all triggers of the trace, including nameless ones. It is not empty.
	Triggers []model.Trigger
	// UnmatchedCalls has one element for each call that only one end reported.
	UnmatchedCalls []UnmatchedCall
	// Gaps lists the structural gaps among the spans.
	Gaps []Warning
}

// UnmatchedCall is a call that only one of its two ends reported.
type UnmatchedCall struct {
	Reporter string
	Inbound  bool         // Reporter is the callee.
	Peer     string       // The host at the other end. It is empty if that host is unknown.
	PeerLoss model.Reason // Why Peer may lack its record. It is empty if Peer reports no loss.
}

// Finish sets Status, Missing and Warnings from Hosts, Progress and findings. It is a pure function of them.
func (m *Manifest) Finish(findings Findings) {
	m.Missing, m.Warnings = m.Missing[:0], m.Warnings[:0]
	hasSpans := false
	for index := range m.Hosts {
		m.addHostLosses(&m.Hosts[index])
		hasSpans = hasSpans || m.Hosts[index].SpanCount > 0
	}
	for _, name := range m.Progress.AwaitedHosts {
		m.addMissing(Missing{name, model.ReasonUnreachable, true, "no answer before the timeout"})
	}
	for _, call := range findings.UnmatchedCalls {
		m.addMissing(explainUnmatchedCall(call))
	}
	if len(m.Hosts) == 0 || !hasSpans && len(m.Missing) == 0 {
		for _, trigger := range findings.Triggers {
			if !slices.Contains(m.Progress.AwaitedHosts, trigger.Host) {
				m.addMissing(Missing{trigger.Host, model.ReasonNotFound, false, "no host holds a span of this trace"})
			}
		}
	}
	m.addUnverifiedHosts()
	m.Status = model.StatusIncomplete
	if len(m.Missing) == 0 {
		m.Status = model.StatusComplete
		m.Warnings = append(m.Warnings, findings.Gaps...) // No missing host accounts for them.
	}
	m.Warnings = m.Warnings[:min(len(m.Warnings), MaxWarnings)]
}

// HasConfirmedLoss reports whether a host that is known to be on the request's path is missing.
func (m *Manifest) HasConfirmedLoss() bool {
	return slices.ContainsFunc(m.Missing, func(missing Missing) bool { return missing.Confirmed })
}

func (m *Manifest) addUnverifiedHosts() {
	earlier := m.Missing // Unverified hosts are distinct and may be many, so only these entries can repeat one.
	// An incomplete trace lists every candidate if no breadcrumb rules out a further host: it is inferred, or a host on
	// its path may have lost a call.
	isInferred := m.Evidence == EvidenceInferred
	mayHideHosts := func(host UnverifiedHost) bool { return host.Required && (isInferred || host.Confirmed) }
	areAllRequired := isInferred && len(earlier) > 0 || slices.ContainsFunc(m.Progress.Unverified, mayHideHosts)
	for _, host := range m.Progress.Unverified {
		missing := Missing{host.Name, host.Reason, host.Confirmed, "no proof that the host lost no span"}
		if !host.Required && !areAllRequired {
			m.Warnings = append(m.Warnings, Warning{Kind: WarningHostUnverified, Host: host.Name})
		} else if !slices.ContainsFunc(earlier, missing.isSameEntry) {
			m.Missing = append(m.Missing, missing)
		}
	}
}

func (m *Manifest) addHostLosses(host *Host) {
	if host.EvictedSpanCount > 0 {
		detail := fmt.Sprintf("%d of %d spans overwritten", host.EvictedSpanCount, host.EvictedSpanCount+host.SpanCount)
		m.addMissing(Missing{host.Name, model.ReasonEvicted, true, detail})
	}
	for flags := host.Flags; flags != 0; flags &= flags - 1 {
		reason, detail := flags.Explain()
		m.addMissing(Missing{host.Name, reason, true, detail})
	}
}

// Explain returns the reason and the detail text of the lowest flag that is set, or empty values if none is.
func (flags HostFlags) Explain() (reason model.Reason, detail string) {
	switch flags & -flags {
	case 0:
		return "", ""
	case HostRunning:
		return model.ReasonStillRunning, "a visit had not ended at the timeout"
	case HostPinCapacity:
		return model.ReasonPinCapacity, "the pin arena and the spill directory were full"
	case HostSizeLimit:
		return model.ReasonSizeLimit, "the trace passed the size cap"
	case HostHistoryExpired:
		return model.ReasonHistoryExpired, "a part of the trace left the buffer before it was stored"
	case HostBufferLost:
		return model.ReasonBufferLost, "the agent lost its buffer before the spans were stored"
	default:
		return model.ReasonSpansDropped, "records of this trace did not reach the buffer"
	}
}

func explainUnmatchedCall(call UnmatchedCall) Missing {
	switch {
	case call.PeerLoss != "" && call.Inbound:
		return Missing{call.Peer, call.PeerLoss, true, "no record of its call to " + call.Reporter}
	case call.PeerLoss != "":
		return Missing{call.Peer, call.PeerLoss, true, "no record of a call from " + call.Reporter}
	case call.Inbound && call.Peer != "":
		// A caller records a call before it sends it, so the record was lost.
		return Missing{call.Peer, model.ReasonSpansDropped, true, "no record of its call to " + call.Reporter}
	case call.Inbound:
		return Missing{call.Reporter, model.ReasonCallUnresolved, true, "the caller of a visit is not a registered host"}
	case call.Peer != "":
		return Missing{call.Reporter, model.ReasonCallUnresolved, true, "a call to " + call.Peer + " has no visit"}
	default:
		return Missing{call.Reporter, model.ReasonCallUnresolved, true, "the callee of a call was not found"}
	}
}

func (m Missing) isSameEntry(other Missing) bool {
	return m.Host == other.Host && m.Reason == other.Reason
}

// addMissing keeps one entry for each host and reason.
func (m *Manifest) addMissing(missing Missing) {
	if !slices.ContainsFunc(m.Missing, missing.isSameEntry) {
		m.Missing = append(m.Missing, missing)
	}
}
