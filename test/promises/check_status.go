package main

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// isLate reports whether the status of read may date from before the write reached its host.
func (h *history) isLate(write *writeEvent, read *readEvent) bool {
	return h.isLateAt(write, read, write.End)
}

// isSentLate is isLate without the exports that were sent in time and then waited for their agent.
func (h *history) isSentLate(write *writeEvent, read *readEvent) bool {
	return h.isLateAt(write, read, min(write.End, write.Start+maxDeliveryTime))
}

// isLateAt is false for a referenced write, whose absence is a gap at any time.
func (h *history) isLateAt(write *writeEvent, read *readEvent, arrivalTime time.Duration) bool {
	if write.Input == inputStock {
		arrivalTime = max(write.VisitEnd, arrivalTime-exportWait)
	}
	return write.Unreferenced && arrivalTime > h.getVerifiedTime(read)
}

// getVerifiedTime returns the start of the last trigger that read lists. Every trigger verifies up to its own time.
func (h *history) getVerifiedTime(read *readEvent) time.Duration {
	last := h.getFirstTriggerTime()
	for _, trigger := range h.triggers {
		if slices.Contains(read.TriggerNames, trigger.Name) {
			last = max(last, trigger.Start)
		}
	}
	return last
}

// getFirstTriggerTime returns the start of the first trigger that may have been accepted.
func (h *history) getFirstTriggerTime() time.Duration {
	first := unlimitedTime
	for _, trigger := range h.triggers {
		if trigger.Status != http.StatusTooManyRequests {
			first = min(first, trigger.Start)
		}
	}
	return first
}

func (h *history) listAbsentWrites(read *readEvent) []*writeEvent {
	return slices.DeleteFunc(slices.Clone(h.writes), func(write *writeEvent) bool { return containsAll(read.Spans, write.Spans) })
}

// checkCompleteness applies to every finished read, including the first.
func (c *readChecker) checkCompleteness() {
	read := c.read
	if read.Status == http.StatusOK && !read.isFinished() && !read.isCollecting() ||
		(read.TraceStatus == "incomplete") != (len(read.Missing) > 0) {
		c.reportRead(invalidResponse, "%s %s", describeRead(read), read.Error)
	}
	if !read.isFinished() {
		return
	}
	hasStockSpan := slices.ContainsFunc(c.writes, func(write *writeEvent) bool { return write.Input == inputStock && containsAll(read.Spans, write.Spans) })
	if read.TraceStatus == "complete" && hasStockSpan != (read.Evidence == "inferred") {
		c.reportRead(invalidResponse, "%s has evidence=%s and has_stock_span=%t", describeRead(read), read.Evidence, hasStockSpan)
	}
	absentWrites := c.listAbsentWrites(read)
	c.checkGap(absentWrites)
	for _, write := range absentWrites {
		if c.checkAbsentWrite(write); read.Final {
			c.checkLossAfterAcceptance(write)
		}
	}
	for _, missing := range read.Missing {
		if missing.Confirmed && !slices.ContainsFunc(absentWrites, func(write *writeEvent) bool { return write.Node == missing.Host }) {
			c.reportRead(wronglyConfirmed, "%s has every span of %s", describeRead(read), missing.Host)
		} else if len(absentWrites) == 0 && !c.isDoubtExplained(missing.Host, missing.Reason) {
			c.isWronglyIncomplete = true
			c.reportRead(wronglyIncomplete, "%s has every span, and %s had no fault", describeRead(read), missing.Host)
		}
	}
}

func (c *readChecker) checkAbsentWrite(write *writeEvent) {
	switch read := c.read; {
	case write.Status != http.StatusOK:
		c.checkAbsentExport(write)
	case c.isLate(write, read):
		c.checkAbsentExport(write)
		c.checkAbsentLateSpan(write)
	case read.TraceStatus == "complete":
		c.reportRead(silentlyPartial, "%s lacks %s", describeRead(read), describeWrite(write))
	case !read.Final && !c.wasHeldAtAcceptance(write): // An incomplete trace may finish first, and gain the span later.
	case !slices.ContainsFunc(read.Missing, func(missing missingHost) bool { return missing.Host == write.Node }):
		c.reportRead(unlistedHost, "%s lacks %s", describeRead(read), describeWrite(write))
	case !c.isLossExplained(write):
		c.reportRead(unexplainedLoss, "%s, but the host was reachable and held %s", describeRead(read), describeWrite(write))
	}
}

func describeWrite(write *writeEvent) string {
	return fmt.Sprintf("the %s write to %s (start=%s end=%s status=%d unreferenced=%t)", write.Input, write.Node, write.Start, write.End, write.Status, write.Unreferenced)
}

// checkAbsentExport requires a trace to show that an agent was down, or refused or had not yet read spans of the request.
func (c *readChecker) checkAbsentExport(write *writeEvent) {
	isOptional := write.MayNotHaveStarted && write.Unreferenced
	if c.read.TraceStatus == "complete" && !c.isSentLate(write, c.read) && !isOptional {
		c.reportRead(unreportedDrop, "%s, triggered at %s, lacks %s: %s", describeRead(c.read), c.getVerifiedTime(c.read), describeWrite(write), write.Error)
	}
}

// isDoubtExplained reports whether the host had a fault between the start of the request's period and the
// first finished read of this revision that lists it. A status can change with no new revision.
func (c *readChecker) isDoubtExplained(host, reason string) bool {
	start, end := c.getFirstTriggerTime(), c.read.End
	for _, write := range c.writes {
		start = min(start, write.RequestStart)
	}
	for _, read := range c.reads {
		isListed := slices.ContainsFunc(read.Missing, func(missing missingHost) bool { return missing.Host == host })
		if read.isFinished() && read.Revision == c.read.Revision && isListed {
			end = min(end, read.End)
		}
	}
	// A host of another client may have stock SDKs.
	hasStockSDK := c.stockHosts[host] || len(c.probes[host]) == 0
	if start -= libraryMargin; hasStockSDK || slices.ContainsFunc(c.writes, func(write *writeEvent) bool { return write.Input == inputStock }) {
		start -= exportWait + maxDeliveryTime - libraryMargin
	}
	if c.hasLostBuffer(host, start, end) || hasStockSDK && c.getRetriesEnd(host, start) >= start {
		return true
	}
	// The period starts earlier if a span arrives just after its agent has started or resumed (A17).
	isStartKnown := !slices.ContainsFunc(c.writes, func(write *writeEvent) bool { return c.hasFailed(write.Node, write.Start-maxRecoveryTime, write.End) })
	if isStartKnown && (reason == "spans_dropped" || reason == "buffer_lost") { // A partition, an upgrade or a fault of coordinators loses no input.
		return c.hasFailed(host, start, end) || c.hasDeclaredFault(host, start, end, faultOutage) || c.hasFailedExport(host, start, end)
	}
	return c.wasUnreachable(host, start, end)
}

// hasFailedExport reports whether an agent may have refused a request without reading its trace IDs. That makes the time before it unverified.
func (c *checker) hasFailedExport(host string, start, end time.Duration) bool {
	return slices.ContainsFunc(c.failedExports, func(export *writeEvent) bool {
		return export.Node == host && export.End >= start && export.Start-exportTimeout-exportWait <= end
	})
}

// getRetriesEnd returns the time until which stock SDKs may drop spans because of the host's outages before a time.
func (c *checker) getRetriesEnd(host string, before time.Duration) time.Duration {
	type outage struct {
		start, end  time.Duration
		minDuration time.Duration // Of the retries.
	}
	var outages []outage
	var previous *probeEvent
	for _, probe := range c.getProbes(host, -unlimitedTime, before) {
		if probe.Status != http.StatusOK {
			continue
		}
		if previous != nil && probe.Incarnation != previous.Incarnation {
			outages = append(outages, outage{previous.Start, probe.End, newBufferRetryDelay})
		} else if previous != nil && (probe.ProcessStart != previous.ProcessStart || probe.End-previous.Start > exportTimeout) {
			outages = append(outages, outage{previous.Start, probe.End, 0})
		}
		previous = probe
	}
	for _, fault := range c.faults {
		if fault.affectsHost(host) && (fault.Kind == faultOutage || fault.Kind == faultPowerLoss) && len(c.probes[host]) == 0 {
			outages = append(outages, outage{fault.Start.Sub(c.startedAt), fault.End.Sub(c.startedAt) + maxRecoveryTime, newBufferRetryDelay})
		}
	}
	slices.SortFunc(outages, func(a, b outage) int { return cmp.Compare(a.start, b.start) })
	resumedAt, retriesEnd := -unlimitedTime, -unlimitedTime
	for _, next := range outages {
		if next.start > before {
			break
		}
		if next.start < retriesEnd { // The backoff has kept growing.
			next.start = min(next.start, resumedAt)
		}
		resumedAt, retriesEnd = next.end, max(retriesEnd, next.end+max(firstRetryDelay+next.end-next.start, next.minDuration))
	}
	return retriesEnd
}

// wasUnreachable reports whether a fault of the host or of coordinators may have kept a leader from reaching the host.
func (c *checker) wasUnreachable(host string, start, end time.Duration) bool {
	probes := c.getProbes(host, start, end)
	return hasOutage(probes) || wasDisconnected(probes) || c.wasInterrupted(host, start, end) || c.wasInterrupted(coordinatorHost, start, end)
}

func wasDisconnected(probes []*probeEvent) bool {
	return slices.ContainsFunc(probes, func(probe *probeEvent) bool { return !probe.Ready })
}

// wasHeldAtAcceptance reports whether the write precedes all triggers, or one that was accepted before the read.
func (c *readChecker) wasHeldAtAcceptance(write *writeEvent) bool {
	return !slices.ContainsFunc(c.triggers, func(trigger *triggerEvent) bool { return trigger.Start < write.End }) ||
		slices.ContainsFunc(c.triggers, func(trigger *triggerEvent) bool {
			return trigger.Status == http.StatusAccepted && write.End < trigger.Start && trigger.End < c.read.Start
		})
}

// checkAbsentLateSpan requires a late span in the final read if its host has kept its buffer, and either has stored spans
// or received it before watched_until.
func (c *readChecker) checkAbsentLateSpan(late *writeEvent) {
	heldSince, isWatched := late.Start-maxReconnectTime, late.End < c.getFirstTriggerTime()+c.read.LateWindow
	index := slices.IndexFunc(c.writes, func(write *writeEvent) bool { return write.Node == late.Node && containsAll(c.read.Spans, write.Spans) })
	if !isWatched && index >= 0 {
		heldSince, isWatched = min(c.writes[index].Start, late.Start), true
	}
	if c.read.Final && isWatched && !c.hasLostBuffer(late.Node, heldSince, min(c.read.Start, late.End+maxLateSpanDelay)) {
		c.reportRead(silentlyPartial, "%s lacks a late span: %s", describeRead(c.read), describeWrite(late))
	}
}

// isLossExplained reports whether the probes show a cause for the loss between the write and the first later read that
// showed the trace as finished.
func (c *readChecker) isLossExplained(write *writeEvent) bool {
	finishedAt := c.read.End
	for _, read := range c.reads {
		if read.isFinished() && read.Start > write.Start {
			finishedAt = min(finishedAt, read.End)
		}
	}
	if !c.wasHeldAtAcceptance(write) {
		finishedAt = max(finishedAt, write.End+maxLateSpanDelay)
	}
	heldSince := write.Start
	if write.Input.usesQueue() {
		heldSince -= maxReconnectTime
	}
	probes := c.getProbes(write.Node, write.Start, finishedAt)
	hasReason := func(reason string) bool {
		isListed := func(read *readEvent) bool {
			return read.Start < c.read.End && slices.ContainsFunc(read.Missing, func(missing missingHost) bool { return missing.Host == write.Node && missing.Reason == reason })
		}
		// A later trigger replaces the reason if the host has lost the spans since.
		return isListed(c.read) || slices.ContainsFunc(c.reads, isListed) && c.hasLostBuffer(write.Node, heldSince, c.read.End)
	}
	return c.hasLostBuffer(write.Node, heldSince, finishedAt) ||
		hasReason("unreachable") && c.wasUnreachable(write.Node, write.Start, finishedAt) ||
		hasReason("spans_dropped") && write.Input.usesQueue() && hasOutage(probes)
}
