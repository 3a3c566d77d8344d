package traversal

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/broadcast"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// maxUnverifiedHosts bounds the unverified hosts of one trace that no breadcrumb names. At the bound all are required,
// because an unlisted one might be.
const maxUnverifiedHosts = 256

// explainUnmatchedCall returns why the peer of an edge may lack its end, or the empty reason.
func (e *Engine) explainUnmatchedCall(t *trace, edge *edge) model.Reason {
	// A call precedes its visit by an unknown time in a queue. Until the delay, the caller's update may be in flight.
	isCallOverdue := !edge.Recorded && e.now-t.triggeredAt >= e.options.CollectingDelay
	return e.explainMissingRecord(t, edge.peer, t.isAgeUnknown || isCallOverdue && !edge.peer.isRunning)
}

// explainMissingRecord returns why a member may lack a record, or the empty reason if it reports no loss.
// isTimeUnknown says that the record may be older than every report.
func (e *Engine) explainMissingRecord(t *trace, m *member, isTimeUnknown bool) model.Reason {
	if reason, _ := (m.Flags &^ manifest.HostRunning).Explain(); reason != "" {
		return reason
	}
	if m.isUnanswered || e.isDown(t, m.peer.key) {
		return model.ReasonUnreachable
	}
	since := t.requestStart
	if isTimeUnknown {
		since = -model.UnlimitedAge / 2
	}
	if reason := e.findLoss(t, m.peer.key, since); reason != "" {
		return reason
	}
	if m.horizon > since {
		return model.ReasonHistoryExpired
	}
	return ""
}

func (e *Engine) findLoss(t *trace, key model.HostKey, since time.Duration) model.Reason {
	host := e.fleet.Resolve(key)
	return e.broadcasts.FindLoss(key, broadcast.LossFilter{
		Since: since, IncludeOTLP: t.needsSettling(), IgnoreStart: host != nil && host.FirstIncarnation,
	})
}

func (e *Engine) listUnmatchedCalls(t *trace) []manifest.UnmatchedCall {
	if t.graph.unmatchedCount == 0 {
		return nil
	}
	var calls []manifest.UnmatchedCall
	lossByPeer := map[string]model.Reason{}
	for index := range t.graph.edges {
		edge := &t.graph.edges[index]
		if !edge.isUnmatched {
			continue
		}
		reporterKey := edge.Caller
		if !edge.Recorded {
			reporterKey = edge.Visited
		}
		call := manifest.UnmatchedCall{Inbound: !edge.Recorded}
		if reporter := t.findMember(reporterKey); reporter != nil {
			call.Reporter = reporter.Name
		}
		if edge.peer != nil {
			call.Peer, call.PeerLoss = edge.peer.Name, e.explainUnmatchedCall(t, edge)
			lossByPeer[call.Peer] = cmp.Or(call.PeerLoss, lossByPeer[call.Peer])
		}
		calls = append(calls, call)
	}
	for index, call := range calls { // A host that lost one record of the trace may have lost the others too.
		calls[index].PeerLoss = cmp.Or(call.PeerLoss, lossByPeer[call.Peer])
	}
	return calls
}

// listUnverifiedHosts returns the hosts that have not proved that they lost nothing of a trace with a current pass.
func (e *Engine) listUnverifiedHosts(t *trace, hasGap bool) []manifest.UnverifiedHost {
	if t.hasSpans() && !t.wasVerified && !t.hasAge() { // Only a revision has spans, and it verified no history.
		t.requestStart = min(t.requestStart, t.triggeredAt+e.pausedTime-unknownRequestAge)
	}
	requestStart := t.requestStart
	if !t.wasVerified || len(t.storedUnverified) > 0 { // Every surviving span may have arrived long after the acceptance.
		requestStart = min(requestStart, e.getAcceptanceTime(t))
	}
	if !t.hasRecords() {
		requestStart -= lostRequestAge
	} else if t.lacksRequestStart() && !t.wasVerified {
		requestStart -= lostParentAge
	}
	hosts := e.verifyHosts(t, requestStart, hasGap)
	isExpired := func(host manifest.UnverifiedHost) bool { return host.Reason == model.ReasonHistoryExpired }
	if !hasGap || t.wasVerified || !t.needsSettling() || !slices.ContainsFunc(hosts, isExpired) {
		return hosts
	}
	// The trace lost the race and lacks a parent, which may have ended before every surviving span started.
	return e.verifyHosts(t, requestStart-lostParentAge, hasGap)
}

// proofPeriod holds the real times from which a trace needs the history of a host, and the absence of loss intervals.
type proofPeriod struct{ historySince, lossesSince time.Duration }

// verifyHosts is listUnverifiedHosts for the real time from requestStart on.
func (e *Engine) verifyHosts(t *trace, requestStart time.Duration, hasGap bool) []manifest.UnverifiedHost {
	var hosts []manifest.UnverifiedHost
	period := proofPeriod{historySince: requestStart, lossesSince: e.getLossesSince(t, requestStart)}
	areAllRequired := hasGap || !t.hasSpans() || t.flags&manifest.TraceProducerSpan != 0 || t.hasLostRecords()
	for _, m := range t.members {
		if m.isAwaited() {
			continue // The manifest lists it as unreachable.
		}
		if reason := e.verifyMember(t, m, period); reason != "" {
			hosts = append(hosts, manifest.UnverifiedHost{Name: m.Name, Reason: reason, Confirmed: true, Required: true})
		}
	}
	hosts = append(hosts, e.listUnnamedHosts(t, period, areAllRequired)...)
	if t.wasVerified {
		return e.mergeStoredUnverified(t, hosts)
	}
	return t.addStoredLosses(hosts)
}

// addStoredLosses keeps the losses that an earlier revision listed without knowing the age of the request. A span that
// arrives later does not show that the request started after them.
func (t *trace) addStoredLosses(current []manifest.UnverifiedHost) []manifest.UnverifiedHost {
	for _, stored := range t.storedUnverified {
		if stored.Reason == model.ReasonUnreachable {
			continue
		}
		if index := slices.IndexFunc(current, func(host manifest.UnverifiedHost) bool { return host.Name == stored.Name }); index >= 0 {
			current[index].Required = current[index].Required || stored.Required
		} else {
			current = append(current, stored)
		}
	}
	return current
}

// verifyMember returns why a member may have lost a part of the trace without a record of it. The pin is the proof from
// the member's horizon on, and the passes before the pin are the proof up to it.
func (e *Engine) verifyMember(t *trace, m *member, period proofPeriod) model.Reason {
	if reason := e.verifyReply(t, m.peer.key, period.lossesSince); reason != "" {
		return reason
	}
	if !t.wasVerified && (m.SummaryTag == 0 && t.isAgeUnknown || m.SummaryTag != 0 && t.hasLostFirstVisit()) {
		return e.explainMissingRecord(t, m, true)
	}
	if m.horizon > period.historySince &&
		m.horizon > e.broadcasts.GetProvenTime(t.listCoveringPasses(m.matchSequence), m.peer.key, period.historySince) {
		return model.ReasonHistoryExpired
	}
	return ""
}

// verifyReply returns a reason if the host has answered no final pass or reports a loss during the request.
func (e *Engine) verifyReply(t *trace, key model.HostKey, lossesSince time.Duration) model.Reason {
	if e.broadcasts.IsUnanswered(key, t.getFinalPasses()...) {
		return model.ReasonUnreachable
	}
	return e.findLoss(t, key, lossesSince)
}

// listUnnamedHosts returns the unverified hosts that are not members.
func (e *Engine) listUnnamedHosts(t *trace, period proofPeriod, areAllRequired bool) []manifest.UnverifiedHost {
	var hosts []manifest.UnverifiedHost
	var visited keyIndex
	for key := range e.broadcasts.ListUnprovenHosts(t.passes, period.historySince, period.lossesSince) {
		host := e.fleet.Resolve(key)
		if _, isNew := visited.addKey(uint64(key)); !isNew || host == nil || t.findMember(key) != nil {
			continue
		}
		reason, isRequired := e.verifyUnnamedHost(t, key, period)
		if reason == "" {
			continue
		}
		hosts = append(hosts, manifest.UnverifiedHost{
			Name: host.Name, Reason: reason, Required: areAllRequired || isRequired || t.usesServiceOf(host),
		})
		if len(hosts) == maxUnverifiedHosts {
			for index := range hosts {
				hosts[index].Required = true
			}
			break
		}
	}
	return hosts
}

// verifyUnnamedHost returns why a host that is not a member lacks proof. isRequired says that the host's history
// expired while the trace waited for a pass, so it may have held spans when the trigger was accepted. With spans of a
// stock SDK any expired history counts: the busiest hosts wrap first, and are the likeliest to have held a span.
func (e *Engine) verifyUnnamedHost(t *trace, key model.HostKey, period proofPeriod) (reason model.Reason, isRequired bool) {
	if reason = e.verifyReply(t, key, period.lossesSince); reason != "" {
		return reason, false
	}
	provenTime := e.broadcasts.GetProvenTime(t.listCoveringPasses(math.MaxUint64), key, period.historySince)
	if provenTime >= t.getFinalPasses()[0].SentAt {
		return "", false
	}
	return model.ReasonHistoryExpired, provenTime > period.historySince || t.isFirstPassLate || t.flags&manifest.TraceHintSpans != 0
}

func (t *trace) usesServiceOf(host *Host) bool {
	areTermsTruncated := len(t.terms) >= maxTermBytes
	return areTermsTruncated || slices.ContainsFunc(host.Services, func(service string) bool {
		return t.terms.Contains(model.TermService, []byte(service))
	})
}

// mergeStoredUnverified judges the current unverified hosts against the revision that finished earlier. That revision
// proved the time that has since left the hosts' histories. A new failure makes the trace incomplete only if it has new
// spans, or lost records that may have led to some. Otherwise it is a warning, unless breadcrumbs prove the host set.
func (e *Engine) mergeStoredUnverified(t *trace, current []manifest.UnverifiedHost) []manifest.UnverifiedHost {
	var merged []manifest.UnverifiedHost
	hasLostRecords := t.hasLostRecords()
	hasChanged := t.hasGrown || hasLostRecords
	isCurrentPartial := t.isAgeUnknown || t.flags&manifest.TraceAgeLost != 0 || len(current) >= maxUnverifiedHosts
	for _, stored := range t.storedUnverified {
		index := slices.IndexFunc(current, func(host manifest.UnverifiedHost) bool { return host.Name == stored.Name })
		if index >= 0 {
			host := current[index]
			host.Required = stored.Required || host.Required && hasChanged
			merged, current = append(merged, host), slices.Delete(current, index, index+1)
		} else if isCurrentPartial || !e.canRegainProof(stored) {
			merged = append(merged, stored)
		}
	}
	for _, host := range current {
		mayHaveNewVisit := hasLostRecords && host.Confirmed // A visit whose records are lost may have continued.
		if mayHaveNewVisit || (hasChanged || t.mayHideHosts()) && host.Reason != model.ReasonHistoryExpired {
			host.Required = host.Required && hasChanged
			merged = append(merged, host)
		}
	}
	return merged
}

// canRegainProof reports whether a later pass can verify a host that a revision lists. Lost history never returns, and a
// host that has left the fleet is not asked.
func (e *Engine) canRegainProof(stored manifest.UnverifiedHost) bool {
	return stored.Reason != model.ReasonHistoryExpired && stored.Reason != model.ReasonBufferLost &&
		e.fleet.Resolve(model.HashHostName(stored.Name)) != nil
}
