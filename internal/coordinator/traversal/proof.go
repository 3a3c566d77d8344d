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

// unknownRequestAge is how long before the first trigger loss intervals count for a request whose start is lost.
const unknownRequestAge = 70 * time.Second

// lostParentAge is how long before the oldest surviving span an overwritten parent is looked for. A longer time would
// list every host that has wrapped.
const lostParentAge = 5 * time.Second

// lostRequestAge is how long before the first trigger a request with no surviving record is looked for. It is the
// history that a buffer is sized for.
const lostRequestAge = 20 * time.Second

// minReplyWait is the time that responsive hosts get to answer a pass, even after Options.TraceTimeout.
const minReplyWait = 2 * retryTimeout

// hasAge reports whether some host has told this traversal how old the request is.
func (t *trace) hasAge() bool {
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.hasAge })
}

// hasFinalAge reports whether the request is dated, and no unreachable host can later show that it started earlier.
func (t *trace) hasFinalAge(gaps []manifest.Warning, unverified []manifest.UnverifiedHost) bool {
	isParentGap := func(gap manifest.Warning) bool { return gap.Kind == manifest.WarningParentNotFound }
	hasRoot := t.flags&manifest.TraceRootFound != 0 || t.flags&manifest.TraceHintSpans != 0 && !slices.ContainsFunc(gaps, isParentGap)
	lacksAge := func(m *member) bool {
		return (m.SummaryTag != 0 || m.isAwaited() && !hasRoot) && !m.hasAge && !m.isDelivered()
	}
	mayHoldRoot := func(host manifest.UnverifiedHost) bool { return !hasRoot && host.Reason == model.ReasonUnreachable }
	return t.hasAge() && !slices.ContainsFunc(t.members, lacksAge) && !slices.ContainsFunc(unverified, mayHoldRoot)
}

// hasUndatedMember reports whether a host has a stored part and has not told this traversal its age.
func (t *trace) hasUndatedMember() bool {
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.SummaryTag != 0 && !m.hasAge })
}

func (t *trace) hasRecords() bool {
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.SummaryTag != 0 })
}

func (t *trace) hasSpans() bool {
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.SpanCount > 0 })
}

// hasLostRecords reports whether a member lost records, which may include calls to further hosts.
func (t *trace) hasLostRecords() bool {
	const lossFlags = manifest.HostRecordsDropped | manifest.HostHistoryExpired | manifest.HostBufferLost
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.Flags&lossFlags != 0 })
}

// hasLostFirstVisit reports whether the exact records of the trace lead to no root, remote parent or further caller.
func (t *trace) hasLostFirstVisit() bool {
	const entryFlags = manifest.TraceRootFound | manifest.TraceRemoteParent | manifest.TraceHintSpans
	return t.flags&entryFlags == 0 && t.graph.unmatchedCount == 0
}

// lacksRequestStart reports whether the request may be older than requestStart. A revision stores no ages, so that
// includes a stored part that its host no longer reports.
func (t *trace) lacksRequestStart() bool {
	return t.flags&manifest.TraceRootFound == 0 && t.graph.unmatchedCount > 0 || t.hasLostRecords() ||
		!t.hasRecords() || t.hasLostFirstVisit() || t.isAgeUnknown && !t.wasVerified
}

// getAcceptanceTime returns the real time of the first trigger. Callers use it only to extend a period, so it is the
// earlier of two estimates: shard time omits an outage of all replicas, and the wall clocks of two leaders may differ.
func (e *Engine) getAcceptanceTime(t *trace) time.Duration {
	return e.getRealTime() - max(e.now-t.waitStart, e.options.GetWallTime().Sub(time.UnixMicro(t.acceptedAtUnixMicro)))
}

// getLossesSince returns the real time from which loss intervals concern the trace.
func (e *Engine) getLossesSince(t *trace, requestStart time.Duration) time.Duration {
	if !t.lacksRequestStart() {
		return requestStart
	}
	return min(requestStart, e.getAcceptanceTime(t)) - unknownRequestAge
}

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
	if m.isUnanswered || e.isDown(m.peer.key) {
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
	} else if t.hasLostRecords() && !t.wasVerified {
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
	for _, m := range t.members {
		if m.isAwaited() {
			continue // The manifest lists it as unreachable.
		}
		if reason := e.verifyMember(t, m, period); reason != "" {
			hosts = append(hosts, manifest.UnverifiedHost{Name: m.Name, Reason: reason, Confirmed: true, Required: true})
		}
	}
	areAllRequired := hasGap || !t.hasSpans() || t.flags&manifest.TraceProducerSpan != 0 || t.hasLostRecords()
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
// proved the time that has since left the hosts' histories, and a new failure matters only if the trace has new spans,
// or lost records that may have led to some.
func (e *Engine) mergeStoredUnverified(t *trace, current []manifest.UnverifiedHost) []manifest.UnverifiedHost {
	var merged []manifest.UnverifiedHost
	isCurrentPartial := t.isAgeUnknown || t.flags&manifest.TraceAgeLost != 0 || len(current) >= maxUnverifiedHosts
	for _, stored := range t.storedUnverified {
		index := slices.IndexFunc(current, func(host manifest.UnverifiedHost) bool { return host.Name == stored.Name })
		if index >= 0 {
			host := current[index]
			host.Required = stored.Required || host.Required && t.hasGrown
			merged, current = append(merged, host), slices.Delete(current, index, index+1)
		} else if isCurrentPartial || !e.canRegainProof(stored) {
			merged = append(merged, stored)
		}
	}
	for _, host := range current {
		if (t.hasGrown || t.hasLostRecords()) && host.Reason != model.ReasonHistoryExpired {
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

// areRepliesInFlight is a constant-time test for the common reason why awaitReplies would wait.
func (e *Engine) areRepliesInFlight(t *trace) bool {
	last := t.passes[len(t.passes)-1]
	return last.ExpectsReplies() && e.getRealTime()-last.SentAt < e.options.HeartbeatTimeout
}

// awaitReplies reports whether the trace waits for an unverified host to answer a pass, and repeats the pass if the
// host can answer. A host that misses heartbeats delays only the traces that require it.
func (e *Engine) awaitReplies(t *trace, hosts []manifest.UnverifiedHost) bool {
	isWaiting, last := false, t.passes[len(t.passes)-1]
	if t.replyDeadline == 0 {
		t.replyDeadline, t.minSequence = e.now+minReplyWait, last.Sequence
	}
	isOverdue := e.now-t.triggeredAt >= e.options.TraceTimeout
	if isOverdue && e.now >= t.replyDeadline {
		return false
	}
	for _, unverified := range hosts {
		key := model.HashHostName(unverified.Name)
		if unverified.Reason != model.ReasonUnreachable || !e.broadcasts.IsUnanswered(key, t.getFinalPasses()...) {
			continue // An entry from an earlier revision may name a host that has answered.
		}
		host, timeout := e.fleet.Resolve(key), e.options.HeartbeatTimeout
		if isOverdue && !e.isResponsive(host) {
			continue
		}
		if unverified.Required {
			timeout = e.options.UnreachableTimeout
		}
		isWaiting = isWaiting || e.getSilence(host) < timeout
		if !e.isResponsive(host) {
			continue
		}
		// A new pass would discard a reply that is only late.
		if !e.broadcasts.IsReplyExpected(last, host.Key) || e.getRealTime()-last.SentAt >= retryTimeout {
			e.joinPass(t)
		}
	}
	return isWaiting
}

// hasDownHost reports whether a host that did not answer the trace's last pass is down.
func (e *Engine) hasDownHost(t *trace) bool {
	for key := range e.broadcasts.ListUnprovenHosts(t.passes[max(len(t.passes)-1, 0):], e.getRealTime(), e.getRealTime()) {
		if e.isDown(key) {
			return true
		}
	}
	return false
}
