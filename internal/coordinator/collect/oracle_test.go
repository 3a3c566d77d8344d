package collect_test

import (
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// The oracle knows what the requests wrote, which faults happened, and what readers see. It reads none of the engine's facts.

// maxConnectTime is the time after which a leader must know a new session.
const maxConnectTime = 100 * time.Millisecond

// maxRecoveryTime is the 4 s that hosts get after an election, the export wait, 2 s for their answers and 2 s for the commit.
const maxRecoveryTime = 14 * time.Second

func (r *simulatedRequest) isStored(span writtenSpan) bool { return r.spanHosts[span.id] != "" }

func (r *simulatedRequest) isWhole(visit *simulatedVisit) bool {
	return !slices.ContainsFunc(visit.spans, func(span writtenSpan) bool { return !r.isStored(span) })
}

func (r *simulatedRequest) hasVisit(isMatch func(*simulatedVisit) bool) bool {
	return slices.ContainsFunc(r.visits, isMatch)
}

func (r *simulatedRequest) hasAllSpans() bool {
	return !r.hasVisit(func(visit *simulatedVisit) bool { return !r.isWhole(visit) })
}

func (r *simulatedRequest) isListed(host *simulatedHost) bool {
	return slices.ContainsFunc(r.missing, func(missing manifest.Missing) bool { return missing.Host == host.Name })
}

// getVerifiedTime returns the time of the last trigger that has a finished revision.
func (r *simulatedRequest) getVerifiedTime() time.Duration {
	return r.triggers[max(r.finishedCount, 1)-1].committedAt
}

// mayFinishLate reports whether spans wait for memory, or the hosts have not had maxRecoveryTime since a fault of the leader.
func (s *randomSchedule) mayFinishLate() bool {
	return s.budget < 1<<20 || s.now <= s.leaderFaultEndsAt+maxRecoveryTime
}

// checkStatus checks each finished status that readers see. It answers for every trigger so far.
func (s *randomSchedule) checkStatus(trace *committedTrace) {
	r := s.requests[trace.id[15]]
	if r.manifest.Status == model.StatusCollecting {
		return
	}
	for ; r.finishedCount < len(r.triggers); r.finishedCount++ {
		if delay := s.now - max(r.triggers[r.finishedCount].committedAt, r.grantedAt); delay > 40*time.Second && !s.mayFinishLate() {
			s.reportViolation("trace %d finished %v after its trigger %d", r.id[15], delay, r.finishedCount)
		}
		r.hasCompletedWhole = false // Each trigger verifies up to its own time, when a host may have failed.
	}
	isComplete := r.manifest.Status == model.StatusComplete
	if isComplete != (len(r.missing) == 0) {
		s.reportViolation("trace %d is %s", r.id[15], trace)
	}
	// A host that served outside the fleet may be unable to prove, on its return, that it had no span.
	hasReturnedWithLoss := slices.ContainsFunc(s.hosts, func(host *simulatedHost) bool {
		return r.isListed(host) && s.faults[host].mayHaveLostSpans && host.wasOutsideFleet(r.visits[0].start)
	})
	// A host that fails may have sent the report for which the trace was pending at an election.
	mayHaveLostReport := r.wasResumed && s.now <= max(s.leaderFaultEndsAt, r.grantedAt)+40*time.Second &&
		!slices.ContainsFunc(r.missing, func(missing manifest.Missing) bool { return !missing.IsUnverified() })
	hasLateFault := slices.ContainsFunc(s.hosts, func(host *simulatedHost) bool { return r.isListed(host) && s.mayLoseLateSpan(r, host) })
	if r.hasCompletedWhole && !isComplete && !hasReturnedWithLoss && !mayHaveLostReport && !hasLateFault && !s.mayMovePeriods {
		s.reportViolation("trace %d was complete with every span and became incomplete", r.id[15])
	}
	r.wasResumed = r.wasResumed && len(s.state.GetTriggers(r.id)) > 0
	r.hasCompletedWhole = isComplete && r.hasAllSpans() && !slices.ContainsFunc(s.state.GetTriggers(r.id), func(trigger model.Trigger) bool { return trigger.Name != "" })
	s.checkAbsentSpans(r, false)
	s.checkGap(r)
	s.checkHostsStayListed(r)
	for _, missing := range r.missing {
		if !s.isActiveAtTimeout(r, missing) && !s.isDelayedByLeader(r, missing) {
			s.checkListedHost(r, missing)
		}
	}
}

// mayLoseLateSpan reports whether the host has had a fault that counts after its proof: an overflow while the trace was watched, or a
// fault while its idle exporter could hold a span of the request.
func (s *randomSchedule) mayLoseLateSpan(r *simulatedRequest, host *simulatedHost) bool {
	wasIdle := host.Roles&model.RoleIdleExporter != 0 || host.idleUntil != 0 && host.idleUntil > r.visits[0].start-inputDelays[model.InputStock]
	return host.overflowedAt != 0 && host.overflowedAt < r.getWatchEnd()+time.Second || wasIdle && s.hasHadFault(host)
}

// getWatchEnd returns the watched_until that readers see.
func (r *simulatedRequest) getWatchEnd() time.Duration {
	return time.Duration(r.manifest.WatchedUntilUnixMicro) * time.Microsecond
}

// isActiveAtTimeout reports whether missing says still_running of a host of a request that wrote a record too late for
// a stock SDK's spans of that time to arrive before the status is due. checkFinalState accepts no such entry.
func (s *randomSchedule) isActiveAtTimeout(r *simulatedRequest, missing manifest.Missing) bool {
	return missing.Reason == model.ReasonStillRunning && !missing.Confirmed && s.now-r.triggers[0].committedAt >= 38*time.Second &&
		s.now-max(r.lastRecordAt, r.getVerifiedTime(), r.grantedAt) <= inputDelays[model.InputStock]+2*time.Second &&
		r.hasVisit(func(visit *simulatedVisit) bool { return visit.host.Name == missing.Host })
}

// mayBeInExporter reports whether a stock span ended within its host's export wait of a status that says still_running, unless it
// precedes the trigger, the trace has a gap, and that host has another span in it. The 40 s leave no time to wait for it.
func (s *randomSchedule) mayBeInExporter(r *simulatedRequest, host *simulatedHost, span writtenSpan) bool {
	return host.input == model.InputStock && span.endedAt > s.now-inputDelays[host.input]-2*time.Second &&
		(span.endedAt > r.getVerifiedTime() || !r.manifest.HasGap() || !slices.Contains(slices.Collect(maps.Values(r.spanHosts)), host.Name)) &&
		slices.ContainsFunc(r.missing, func(missing manifest.Missing) bool { return s.isActiveAtTimeout(r, missing) })
}

// isWaitingForLoad reports whether the trace is incomplete while the store delays the read of its last revision. The log does not say
// whose reports wait for that.
func (s *randomSchedule) isWaitingForLoad(r *simulatedRequest) bool {
	return s.now <= r.slowLoadEndsAt && len(r.missing) > 0
}

// isDelayedByLeader reports whether missing says still_running because a slow load or an outage has delayed records until their export
// wait passes the time at which the status is due. checkFinalState accepts no such entry.
func (s *randomSchedule) isDelayedByLeader(r *simulatedRequest, missing manifest.Missing) bool {
	isRecent := (r.slowLoadEndsAt != 0 || s.hasHadOutage) && s.now-r.revisedAt <= inputDelays[model.InputStock]+2*time.Second
	return missing.Reason == model.ReasonStillRunning && !missing.Confirmed && (isRecent || s.isWaitingForLoad(r))
}

// checkHostsStayListed requires that a host that was listed while its span was absent is listed until that span is stored.
// A host that was outside the fleet at the start of the request is listed only while the trace has a gap.
func (s *randomSchedule) checkHostsStayListed(r *simulatedRequest) {
	for _, visit := range r.visits {
		for _, span := range visit.spans {
			switch {
			case r.isStored(span) || span.endedAt > s.now || visit.host.wasOutsideFleet(r.visits[0].start) && r.gap == model.GapNone:
			case r.isListed(visit.host):
				r.declaredSpans[span.id] = r.declaredSpans[span.id] || span.endedAt <= r.getVerifiedTime()
			case r.declaredSpans[span.id] && !s.isWaitingForLoad(r):
				s.reportViolation("trace %d no longer lists %s, but lacks its span %d", r.id[15], visit.host.Name, span.id)
			}
		}
	}
}

// checkAbsentSpans requires a declaration for each absent span that ended before any finished trigger or before a stored span, or
// that a stored record refers to. In the end, isFinal, that also holds for any span of a host that has lost nothing.
func (s *randomSchedule) checkAbsentSpans(r *simulatedRequest, isFinal bool) {
	dueAt, storedCount := r.getVerifiedTime(), 0
	for _, visit := range r.visits {
		for _, span := range visit.spans {
			if r.spanHosts[span.id] == visit.host.Name {
				dueAt, storedCount = max(dueAt, span.endedAt), storedCount+1
			}
		}
	}
	if storedCount != len(r.spanHosts) {
		s.reportViolation("trace %d has a foreign span, or a span with the wrong host", r.id[15])
	}
	for _, visit := range r.visits {
		for _, span := range visit.spans {
			switch faults := s.faults[visit.host]; {
			case r.isStored(span):
			case isFinal && !faults.mayHaveLostSpans:
				s.reportViolation("trace %d lacks span %d, which %s still had", r.id[15], span.id, visit.host.Name)
			case len(r.missing) == 0 && r.isReferredTo(visit, span):
				s.reportViolation("trace %d is complete, but a record refers to the absent span %d", r.id[15], span.id)
			case isFinal && !r.isListed(visit.host) && visit.host.hasReportedOverflow(r.id, span.id, r.getWatchEnd()-time.Second):
				s.reportViolation("trace %d does not list %s, whose queue dropped span %d while the trace was watched", r.id[15], visit.host.Name, span.id)
			case !isFinal && span.endedAt < visit.host.idleUntil: // No status waits for an idle exporter.
			case !isFinal && s.isWaitingForLoad(r):
			case !isFinal && s.mayBeInExporter(r, visit.host, span):
			case span.endedAt <= dueAt && !s.isDeclared(r, visit, span.endedAt, isFinal):
				s.reportViolation("trace %d silently lacks span %d of %s", r.id[15], span.id, visit.host.Name)
			}
		}
	}
}

// recordAcceptance notes the spans that a connected host holds at the acceptance of a trigger.
func (h *simulatedHost) recordAcceptance(trigger *committedTrigger) {
	summary, session := h.traces[trigger.id[15]].summary, h.session
	if summary != nil && session != nil && !session.gateway.isDead && session.openedAt < trigger.committedAt-maxConnectTime {
		summary.acceptedCount = len(summary.spans)
	}
}

func (c *simulatedCluster) listHeldSpans(id model.TraceID) map[*simulatedSession][]uint64 {
	heldSpans := map[*simulatedSession][]uint64{}
	for _, host := range c.hosts {
		if summary := host.traces[id[15]].summary; summary != nil && host.session != nil && host.session.openedAt < c.now-time.Second {
			for _, span := range summary.spans[summary.evictedCount:] {
				heldSpans[host.session] = append(heldSpans[host.session], span.id)
			}
		}
	}
	return heldSpans
}

// checkAnswer requires the delay of each outcome, and that the hosts with no fault have pinned or stored their spans.
func (c *simulatedCluster) checkAnswer(trigger *committedTrigger) {
	switch delay := c.now - trigger.committedAt; {
	case trigger.outcome == model.OutcomeAccepted:
		c.checkHeldSpans(trigger, false)
	case trigger.outcome == model.OutcomeAcceptedUnstored && (delay >= 1400*time.Millisecond || trigger.isDeferred):
		c.checkHeldSpans(trigger, true)
	case trigger.outcome != model.OutcomeUnknown || delay < 10*time.Second:
		c.reportViolation("a trigger of trace %d has outcome %d after %v", trigger.id[15], trigger.outcome, delay)
	}
}

// checkIndexedStatus requires that search can find a trace whose status is not that of its header.
func (c *simulatedCluster) checkIndexedStatus(trace *committedTrace, state status.State) {
	indexed := trace.revisions[len(trace.revisions)-1].Header.Status
	if trace.manifest.Status == indexed || len(state.Triggers) > 0 || c.hasEditedRevision {
		return
	}
	if !state.Log.ListAffectedRanges(state.Log.GetUnsettledRange(status.MaxGapWait)).Overlaps(trace.position, trace.position+1) {
		c.reportViolation("trace %d is %s, but the index says %v and no range of the log has it", trace.id[15], trace, indexed)
	}
}

// checkGap requires a gap if a stored record refers to an absent span, and none in a trace that is complete.
func (s *randomSchedule) checkGap(r *simulatedRequest) {
	if r.manifest.Status == model.StatusComplete && r.gap != model.GapNone {
		s.reportViolation("trace %d is complete with gap %v", r.id[15], r.gap)
	}
	for _, visit := range r.visits {
		for _, span := range visit.spans {
			if r.gap == model.GapNone && !r.isStored(span) && r.isReferredTo(visit, span) {
				s.reportViolation("trace %d has no gap, but a record refers to the absent span %d", r.id[15], span.id)
			}
		}
	}
}

// checkHeldSpans requires the spans of every host that has had no fault to be stored, or with mayBePinned to be pinned.
func (c *simulatedCluster) checkHeldSpans(trigger *committedTrigger, mayBePinned bool) {
	for _, host := range c.hosts {
		if mayBePinned && host.traces[trigger.id[15]].pin != nil {
			continue
		}
		for _, id := range trigger.heldSpans[host.session] {
			if c.traces[trigger.id[15]].spanHosts[id] == "" && !host.session.gateway.isDead && !c.hasHadFault(host) {
				c.reportViolation("trace %d is accepted before span %d of %s is stored", trigger.id[15], id, host.Name)
			}
		}
	}
}

// checkEviction is called before the ring evicts the spans of a trace. Another check covers the release of a pin.
func (h *simulatedHost) checkEviction(traceIndex int) {
	state := &h.traces[traceIndex]
	for index := state.summary.evictedCount; index < state.summary.acceptedCount && state.pin == nil; index++ {
		if id := state.summary.spans[index].id; h.cluster.traces[traceIndex].spanHosts[id] == "" {
			h.cluster.reportViolation("lost_after_acceptance: %s overwrites span %d of trace %d", h.Name, id, traceIndex)
		}
	}
}

// isReferredTo reports whether the stored records certainly show that a span is absent.
func (r *simulatedRequest) isReferredTo(visit *simulatedVisit, span writtenSpan) bool {
	hasStoredSpan := slices.ContainsFunc(visit.spans, r.isStored)
	if hasStoredSpan && (visit.host.input != model.InputStock || span.id == visit.spanID) {
		return true
	}
	if r.hasVisit(func(child *simulatedVisit) bool {
		return child.call != nil && child.call.parentSpanID == span.id && r.spanHosts[child.spanID] != ""
	}) {
		return true
	}
	call := visit.call
	if call == nil || span.id != visit.spanID || r.spanHosts[call.parentSpanID] == "" || call.id == 0 && call.parentSpanID == call.caller.spanID {
		return false
	}
	return !r.hasVisit(func(other *simulatedVisit) bool { // Another child of the same span may pass for the callee.
		return other.call != nil && r.spanHosts[other.spanID] != "" &&
			(other.call == call || other.call.parentSpanID == call.parentSpanID && other.host.input == model.InputStock)
	})
}

// isDeclared reports whether the trace lists the host of a visit, or of an absent visit that led to it. A host that was
// outside the fleet both at the request's start and at endedAt needs no entry, unless isFinal and it has returned in the late window.
func (s *randomSchedule) isDeclared(r *simulatedRequest, visit *simulatedVisit, endedAt time.Duration, isFinal bool) bool {
	host := visit.host
	hasReturned := isFinal && !host.isStopped && !host.wasOutsideFleet(r.getVerifiedTime()+model.LateWindow-time.Minute)
	if r.isListed(host) || host.wasOutsideFleet(r.visits[0].start) && host.wasOutsideFleet(endedAt) && !hasReturned {
		return true
	}
	if visit.killedAt != 0 { // The visit never reached its planned end.
		endedAt = min(endedAt, visit.killedAt)
	}
	isDated := func(other *simulatedVisit) bool { return r.isWhole(other) && !s.faults[other.host].mayHaveLostSpans }
	if len(r.missing) > 0 && endedAt < r.triggers[0].committedAt-model.LateWindow && !r.hasVisit(isDated) {
		return true // If no record dates the request, the period starts with the late window.
	}
	return visit.call != nil && !r.isWhole(visit.call.caller) && s.isDeclared(r, visit.call.caller, visit.call.sentAt, isFinal)
}

// checkListedHost requires a cause for an entry.
func (s *randomSchedule) checkListedHost(r *simulatedRequest, missing manifest.Missing) {
	if missing.Reason == model.ReasonNotFound && len(r.spanHosts) == 0 && !missing.Confirmed {
		return
	}
	if missing.Host == coverage.ForgottenHosts { // Only an undated period can precede the first record, which an election may delay.
		if root := r.visits[0]; s.term == 1 || r.isWhole(root) && s.faults[root.host].endsAt == 0 && !r.isEdgeRequest {
			s.reportViolation("trace %d lists forgotten hosts without a cause", r.id[15])
		}
		return
	}
	host := s.hosts[slices.IndexFunc(s.hosts, func(host *simulatedHost) bool { return host.Name == missing.Host })]
	lacksSpan := r.hasVisit(func(visit *simulatedVisit) bool { return visit.host == host && !r.isWhole(visit) })
	lacksEndedSpan := r.hasVisit(func(visit *simulatedVisit) bool {
		return visit.host == host && slices.ContainsFunc(visit.spans, func(span writtenSpan) bool { return span.endedAt <= s.now && !r.isStored(span) })
	})
	if missing.Confirmed && (!lacksEndedSpan || missing.Reason == model.ReasonStillRunning) {
		s.reportViolation("trace %d confirms a loss on %s as %s, but its absent spans may still be running", r.id[15], host.Name, missing.Reason)
	}
	if missing.Reason == model.ReasonStillRunning && r.hasVisit(func(visit *simulatedVisit) bool { return visit.host == host && visit.end > s.now-2*time.Second }) {
		return // The end record follows the last span, and may still be in flight.
	}
	mayLackRecord := func(visit *simulatedVisit) bool { return !r.isWhole(visit) || s.faults[visit.host].endsAt > 0 }
	hasAbsentNeighbor := r.hasVisit(func(visit *simulatedVisit) bool {
		return visit.call != nil && (visit.host == host && mayLackRecord(visit.call.caller) || visit.call.caller.host == host && mayLackRecord(visit))
	})
	isDangling := missing.Reason == model.ReasonCallUnresolved || missing.Reason == model.ReasonParentNotFound
	mayBeUndated := !r.isWhole(r.visits[0]) || s.faults[r.visits[0].host].mayHaveLostSpans ||
		r.isEdgeRequest && (r.gap != model.GapNone || s.mayHaveHadAttempt(host, missing))
	// The period starts early, and a loss ends late, by up to the delay of a message.
	isFaulty := s.faults[host].endsAt > 0 && (s.faults[host].endsAt >= r.visits[0].start-time.Second || mayBeUndated)
	hasCause := lacksSpan || isDangling && (hasAbsentNeighbor || mayLackRecord(r.visits[0])) || isFaulty
	if !hasCause {
		s.reportViolation("trace %d lists %s as %s without a cause", r.id[15], host.Name, missing.Reason)
	}
}

// mayHaveHadAttempt reports whether the leader lacks the proof that host could not have had an earlier attempt of an edge request.
func (s *randomSchedule) mayHaveHadAttempt(host *simulatedHost, missing manifest.Missing) bool {
	hasLostInput := missing.Reason == model.ReasonSpansDropped || missing.Reason == model.ReasonHistoryExpired
	return slices.Contains(host.ServiceNames, edgeService) || !hasLostInput || s.term > 1 || host.disconnectionCount > 0 || s.faults[host].wasSlow
}

// checkFinalState checks liveness after the faults have ended.
func (s *randomSchedule) checkFinalState() {
	for _, r := range s.requests {
		if len(r.triggers) == 0 {
			continue
		}
		if r.finishedCount < len(r.triggers) {
			s.reportViolation("trace %d has no finished revision for its trigger %d", r.id[15], r.finishedCount)
			continue
		}
		for _, missing := range r.missing {
			s.checkListedHost(r, missing)
		}
		r.hasCompletedWhole = r.manifest.Status == model.StatusComplete && r.hasAllSpans() // The last read may have met a resubmission.
		if s.checkAbsentSpans(r, true); s.isLossless && !r.hasCompletedWhole {
			s.reportViolation("trace %d is %s although nothing was lost", r.id[15], r.committedTrace)
		}
		if header := r.revisions[len(r.revisions)-1].Header; r.hasAllSpans() && int(header.SpanCount) != len(r.spanHosts) && int(header.Revision) == len(r.revisions) {
			s.reportViolation("trace %d has %d spans, but its header counts %d", r.id[15], len(r.spanHosts), header.SpanCount)
		}
	}
}

func (c *simulatedCluster) isIdle() bool {
	isCollecting := func(trace *committedTrace) bool {
		return len(trace.revisions) > 0 && trace.manifest.Status == model.StatusCollecting
	}
	return !slices.ContainsFunc(c.traces, isCollecting) && c.state.CountPending() == 0 && len(c.unanswered) == 0 &&
		c.engine.GetStats() == collect.Stats{} && !slices.ContainsFunc(c.hosts, (*simulatedHost).hasPins)
}
