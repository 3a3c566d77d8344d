package main

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

func (c *checker) checkHistory(h *history) {
	c.Counts["requests"]++
	for _, write := range h.writes {
		if write.Library && write.End-write.Start > maxLibraryWriteTime {
			c.reportViolation(blockedService, "trace %s: a library write on %s took %s", h.traceID, write.Node, write.End-write.Start)
		}
	}
	for _, trigger := range h.triggers {
		c.checkTriggerAnswer(h, trigger)
	}
	for _, read := range h.reads {
		c.Counts[fmt.Sprint("read_", read.Status)]++
		(&readChecker{c, h, read}).checkRead()
	}
	index := slices.IndexFunc(h.reads, func(read *readEvent) bool { return read.Final })
	if index < 0 {
		c.reportViolation(unusableRecord, "trace %s has no final read", h.traceID)
	} else if final := h.reads[index]; final.isFinished() {
		c.Counts["final_"+final.TraceStatus]++
		for _, missing := range final.Missing {
			c.Counts["missing_"+missing.Reason]++
		}
	}
}

func (c *checker) checkTriggerAnswer(h *history, trigger *triggerEvent) {
	c.Counts[fmt.Sprint("trigger_", trigger.Status)]++
	if !slices.Contains([]int{0, http.StatusAccepted, http.StatusTooManyRequests, http.StatusServiceUnavailable}, trigger.Status) {
		c.reportViolation(invalidResponse, "trace %s: %s answered a trigger with status %d", h.traceID, trigger.Node, trigger.Status)
	}
	if hasOutage(c.getProbes(trigger.Node, trigger.Start, trigger.End)) {
		return
	}
	latency := trigger.End - trigger.Start
	c.MaxAnswerSeconds = max(c.MaxAnswerSeconds, latency.Seconds())
	if latency > maxAnswerTime {
		c.reportViolation(lateAnswer, "trace %s: the trigger sent to %s at %s took %s", h.traceID, trigger.Node, trigger.Start, latency)
	}
}

// readChecker compares one read with the other events of its trace. An event constrains the read only if it ended
// before the read started.
type readChecker struct {
	*checker
	*history
	read *readEvent
}

func (c *readChecker) reportRead(kind, format string, arguments ...any) {
	c.reportViolation(kind, "trace %s from %s at %s: %s", c.traceID, c.read.Node, c.read.Start, fmt.Sprintf(format, arguments...))
}

func (c *readChecker) checkRead() {
	read := c.read
	if read.Final && read.Status != http.StatusNotFound && !read.isFinished() {
		c.reportRead(unfinishedTrace, "status %d %q after the drain", read.Status, read.TraceStatus)
	}
	switch read.Status {
	case 0, http.StatusServiceUnavailable:
	case http.StatusOK, http.StatusNotFound:
		c.checkTriggers()
		c.checkEarlierReads()
		c.checkSpans()
		c.checkCompleteness()
	default:
		c.reportRead(invalidResponse, "status %d: %s", read.Status, read.Error)
	}
}

func (c *readChecker) checkTriggers() {
	wasTriggered := false
	for _, trigger := range c.triggers {
		wasTriggered = wasTriggered || trigger.Start < c.read.End && trigger.Status != http.StatusTooManyRequests
		isListed := slices.Contains(c.read.TriggerNames, trigger.Name)
		if trigger.Status == http.StatusAccepted && trigger.End < c.read.Start && !isListed {
			c.reportRead(lostTrigger, "status %d without trigger %q, accepted at %s", c.read.Status, trigger.Name, trigger.End)
		}
		if trigger.Status == http.StatusTooManyRequests && isListed {
			c.reportRead(refusalRecorded, "refused trigger %q is listed", trigger.Name)
		}
	}
	if c.read.Status == http.StatusOK && !wasTriggered {
		c.reportRead(untriggeredTrace, "status 200, but no trigger can have been accepted")
	}
}

func (c *readChecker) checkEarlierReads() {
	read := c.read
	hasLateSpan := slices.ContainsFunc(c.writes, func(write *writeEvent) bool { return c.isLate(write) && write.Start < read.End })
	for _, earlier := range c.reads {
		if earlier.Status != http.StatusOK || earlier.End >= read.Start {
			continue
		}
		if read.Status == http.StatusNotFound || read.Revision < earlier.Revision ||
			!containsAll(read.Spans, earlier.Spans) || !containsAll(read.TriggerNames, earlier.TriggerNames) ||
			earlier.TraceStatus == "complete" && read.TraceStatus == "incomplete" && !hasLateSpan {
			c.reportRead(readRegression, "%s follows %s at %s", describeRead(read), describeRead(earlier), earlier.End)
			return
		}
	}
}

func describeRead(read *readEvent) string {
	return fmt.Sprintf("(status=%d %s revision=%d span_count=%d triggers=%v missing=%v)",
		read.Status, read.TraceStatus, read.Revision, len(read.Spans), read.TriggerNames, read.Missing)
}

func containsAll[Element comparable](set, subset []Element) bool {
	return !slices.ContainsFunc(subset, func(element Element) bool { return !slices.Contains(set, element) })
}

func (c *readChecker) checkSpans() {
	digests := map[string]uint32{}
	for _, write := range c.writes {
		for _, sent := range write.Spans {
			digests[sent.ID] = sent.Digest
		}
	}
	for index, stored := range c.read.Spans {
		switch digest, wasSent := digests[stored.ID]; {
		case !wasSent:
			c.reportRead(foreignSpan, "span %s is not part of the request", stored.ID)
		case digest != stored.Digest:
			c.reportRead(alteredSpan, "span %s has digest %d, expected %d", stored.ID, stored.Digest, digest)
		case slices.Contains(c.read.Spans[:index], stored):
			c.reportRead(duplicateSpan, "span %s is stored twice", stored.ID)
		}
	}
}

// isLate reports whether the trace may have finished before the write reached its host.
func (h *history) isLate(write *writeEvent) bool {
	return write.Late || write.Delayed && h.isPastSettleWindow(write.End)
}

// isSentLate is isLate without the exports that were sent in time and then waited for their agent.
func (h *history) isSentLate(write *writeEvent) bool {
	return write.Late || write.Delayed && h.isPastSettleWindow(min(write.End, write.Start+maxDeliveryTime))
}

func (h *history) isPastSettleWindow(at time.Duration) bool {
	return slices.ContainsFunc(h.triggers, func(trigger *triggerEvent) bool {
		return trigger.Status != http.StatusTooManyRequests && at > trigger.Start+settleWindow
	})
}

// checkCompleteness requires every acknowledged span of the request, whatever the time of the read: an inferred trace
// must not be complete before the end of its settle window, nor a library trace while a visit is open.
func (c *readChecker) checkCompleteness() {
	read := c.read
	if read.Status == http.StatusOK && !read.isFinished() && read.TraceStatus != "collecting" ||
		(read.TraceStatus == "incomplete") != (len(read.Missing) > 0) {
		c.reportRead(invalidResponse, "%s %s", describeRead(read), read.Error)
	}
	for _, write := range c.writes {
		switch {
		case !read.isFinished() || containsAll(read.Spans, write.Spans):
		case write.Status != http.StatusOK:
			c.checkAbsentExport(write)
		case c.isLate(write):
			c.checkAbsentExport(write)
			c.checkAbsentLateSpan(write)
		case read.TraceStatus == "complete":
			c.reportRead(silentlyPartial, "complete without the spans written to %s at %s; warnings=%v", write.Node, write.End, read.Warnings)
		case !read.Final && !c.wasHeldAtAcceptance(write): // An incomplete trace may finish first, and gain the span later.
		case !slices.ContainsFunc(read.Missing, func(missing missingHost) bool { return missing.Host == write.Node }):
			c.reportRead(unlistedHost, "%s lacks the spans written to %s at %s", describeRead(read), write.Node, write.End)
		case !c.isLossExplained(write):
			c.reportRead(unexplainedLoss, "%s, but %s was reachable and held its spans", describeRead(read), write.Node)
		}
	}
}

// checkAbsentExport requires a trace to show that an agent was down, or refused or had not yet read spans of the request.
func (c *readChecker) checkAbsentExport(write *writeEvent) {
	if c.read.TraceStatus == "complete" && !c.isSentLate(write) && !slices.Contains(c.read.Warnings, warning{"host_unverified", write.Node}) {
		c.reportRead(unreportedDrop, "complete without the export to %s from %s to %s with status %d %s; warnings=%v",
			write.Node, write.Start, write.End, write.Status, write.Error, c.read.Warnings)
	}
}

// wasHeldAtAcceptance reports whether the write precedes all triggers, or one that was accepted before the read.
func (c *readChecker) wasHeldAtAcceptance(write *writeEvent) bool {
	return !slices.ContainsFunc(c.triggers, func(trigger *triggerEvent) bool { return trigger.Start < write.End }) ||
		slices.ContainsFunc(c.triggers, func(trigger *triggerEvent) bool {
			return trigger.Status == http.StatusAccepted && write.End < trigger.Start && trigger.End < c.read.Start
		})
}

// checkAbsentLateSpan requires a late span in the final read, if its host has stored spans and has kept its buffer.
func (c *readChecker) checkAbsentLateSpan(late *writeEvent) {
	index := slices.IndexFunc(c.writes, func(write *writeEvent) bool { return write.Node == late.Node && containsAll(c.read.Spans, write.Spans) })
	if c.read.Final && index >= 0 && !c.hasLostBuffer(late.Node, min(c.writes[index].Start, late.Start), min(c.read.Start, late.End+maxLateSpanDelay)) {
		c.reportRead(silentlyPartial, "%s lacks the late span written to %s at %s", describeRead(c.read), late.Node, late.End)
	}
}

// isLossExplained reports whether the probes show a cause for the loss between the write and the first read that
// showed the trace as finished.
func (c *readChecker) isLossExplained(write *writeEvent) bool {
	finishedAt := c.read.End
	for _, read := range c.reads {
		if read.isFinished() && read.End > write.End {
			finishedAt = min(finishedAt, read.End)
		}
	}
	if !c.wasHeldAtAcceptance(write) {
		finishedAt = max(finishedAt, write.End+maxLateSpanDelay)
	}
	heldSince := write.Start
	if write.Library {
		heldSince -= maxReconnectTime
	}
	probes := c.getProbes(write.Node, write.Start, finishedAt)
	hasReason := func(reason string) bool {
		isListed := func(read *readEvent) bool {
			return read.Start < c.read.End && slices.Contains(read.Missing, missingHost{write.Node, reason})
		}
		// A later trigger replaces the reason if the host has lost the spans since.
		return isListed(c.read) || slices.ContainsFunc(c.reads, isListed) && c.hasLostBuffer(write.Node, heldSince, c.read.End)
	}
	wasDisconnected := slices.ContainsFunc(probes, func(probe *probeEvent) bool { return !probe.Ready })
	return c.hasLostBuffer(write.Node, heldSince, finishedAt) ||
		hasReason("unreachable") && (wasDisconnected || hasOutage(probes)) ||
		hasReason("spans_dropped") && write.Library && hasOutage(probes)
}
