package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

func (c *checker) checkHistory(h *history) {
	c.Counts["requests"]++
	for _, write := range h.writes {
		if write.Input == inputLibrary && write.End-write.Start > maxLibraryWriteTime {
			c.reportViolation(blockedService, "trace %s: a library write on %s took %s", h.traceID, write.Node, write.End-write.Start)
		}
	}
	for _, trigger := range h.triggers {
		c.checkTriggerAnswer(h, trigger)
	}
	c.checkDeletion(h)
	c.checkSearches(h)
	c.checkExports(h)
	c.checkBackups(h)
	c.checkFinishTime(h)
	for _, read := range h.reads {
		c.Counts[fmt.Sprint("read_", read.Status)]++
		(&readChecker{c, h, read}).checkRead()
	}
	if index := slices.IndexFunc(h.reads, (*readEvent).isFinished); index >= 0 {
		c.countStatus("first_", h, h.reads[index])
	}
	if h.wasDeferred() {
		c.Counts["deferred_traces"]++
	}
	if h.isWronglyIncomplete {
		c.Counts["wrongly_incomplete_traces"]++
	}
	if final := h.findFinalRead(); final == nil {
		c.reportViolation(unusableRecord, "trace %s has no final read", h.traceID)
	} else if final.isFinished() {
		c.countStatus("final_", h, final)
	}
}

func (h *history) findFinalRead() *readEvent {
	if index := slices.IndexFunc(h.reads, func(read *readEvent) bool { return read.Final }); index >= 0 {
		return h.reads[index]
	}
	return nil
}

func (c *checker) countStatus(prefix string, h *history, read *readEvent) {
	c.Counts[prefix+read.TraceStatus]++
	if len(read.Missing) > 0 && len(h.listAbsentWrites(read)) == 0 {
		c.Counts[prefix+"whole_incomplete"]++
	}
	for _, missing := range read.Missing {
		c.Counts[prefix+"missing_"+missing.Reason]++
	}
}

func (c *checker) checkTriggerAnswer(h *history, trigger *triggerEvent) {
	c.Counts[fmt.Sprint("trigger_", trigger.Status)]++
	if trigger.Status == http.StatusBadRequest && h.mayBeDeleted(trigger.End) {
		return
	}
	if !slices.Contains([]int{0, http.StatusAccepted, http.StatusTooManyRequests, http.StatusServiceUnavailable}, trigger.Status) {
		c.reportViolation(invalidResponse, "trace %s: %s answered a trigger with status %d", h.traceID, trigger.Node, trigger.Status)
	}
	if trigger.Unstored {
		c.checkUnstoredAnswer(h, trigger)
	}
	host := trigger.Node
	if isCoordinator(host) {
		host = coordinatorHost
	}
	if hasOutage(c.getProbes(trigger.Node, trigger.Start, trigger.End)) || c.hasDeclaredFault(host, trigger.Start, trigger.End, faultOutage, faultPowerLoss) {
		return
	}
	latency := trigger.End - trigger.Start
	c.MaxAnswerSeconds = max(c.MaxAnswerSeconds, latency.Seconds())
	if latency > maxAnswerTime {
		c.reportViolation(lateAnswer, "trace %s: the trigger sent to %s at %s took %s", h.traceID, trigger.Node, trigger.Start, latency)
	}
}

func isCoordinator(node string) bool { return strings.Contains(node, "://") }

// checkUnstoredAnswer keeps stored: false from being a way around checkStorageBeforeAcceptance.
func (c *checker) checkUnstoredAnswer(h *history, trigger *triggerEvent) {
	c.Counts["trigger_unstored"]++
	if latency := trigger.End - trigger.Start; latency < minUnstoredTime && !h.wasDeferred() && h.deletion == nil { // A deletion can precede every read.
		c.reportViolation(needlesslyUnstored, "trace %s: %s answered stored: false after %s, and no read shows a deferral", h.traceID, trigger.Node, latency)
	}
}

func (h *history) wasDeferred() bool {
	return slices.ContainsFunc(h.reads, func(read *readEvent) bool { return read.Deferred || read.WasGranted })
}

// checkFinishTime limits the time for which a trace is collecting and not deferred, whatever triggers join it.
// Only the intervals between
// consecutive successful polls count, because the shard may have had no leader in the others.
func (c *checker) checkFinishTime(h *history) {
	var elapsed, longest time.Duration
	previous := new(readEvent)
	for _, read := range h.reads {
		if read.isFinished() {
			elapsed = 0
		} else if interval := read.End - previous.End; read.isCollecting() && previous.isCollecting() && !previous.Deferred && interval <= maxPollInterval+maxPollLatency {
			elapsed += interval
		}
		previous, longest = read, max(longest, elapsed)
	}
	if c.MaxCollectingSeconds = max(c.MaxCollectingSeconds, longest.Seconds()); longest > maxFinishTime {
		c.reportViolation(unfinishedTrace, "trace %s: collecting for %s while its shard answered, expected at most %s", h.traceID, longest, maxFinishTime)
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
	if read.Status == http.StatusNotFound && c.mayBeDeleted(read.End) {
		return
	}
	if read.Final && read.Status != http.StatusNotFound && !read.isFinished() {
		c.reportRead(unfinishedTrace, "status %d %q after the drain", read.Status, read.TraceStatus)
	}
	switch read.Status {
	case 0, http.StatusServiceUnavailable:
	case http.StatusTooManyRequests:
		if read.End-read.Start < readBudgetTimeout {
			c.reportRead(invalidResponse, "status 429 after %s, expected a wait of %s: %s", read.End-read.Start, readBudgetTimeout, read.Error)
		}
	case http.StatusOK, http.StatusNotFound:
		c.checkTriggers()
		c.checkEarlierReads()
		c.checkSpans()
		c.checkGapField()
		c.checkStorageBeforeAcceptance()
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
	for _, earlier := range c.reads {
		if earlier.Status != http.StatusOK || earlier.End >= read.Start {
			continue
		}
		// Only a late span or a further trigger extends the period that the hosts must verify.
		isPeriodExtended := len(read.TriggerNames) > len(earlier.TriggerNames) ||
			slices.ContainsFunc(c.writes, func(write *writeEvent) bool { return c.isLate(write, earlier) && write.Start < read.End })
		if read.Status == http.StatusNotFound || read.Revision < earlier.Revision ||
			!containsAll(read.Spans, earlier.Spans) || !containsAll(read.TriggerNames, earlier.TriggerNames) ||
			earlier.TraceStatus == "complete" && read.TraceStatus == "incomplete" && !isPeriodExtended {
			c.reportRead(readRegression, "%s follows %s at %s", describeRead(read), describeRead(earlier), earlier.End)
			return
		}
	}
}

func describeRead(read *readEvent) string {
	return fmt.Sprintf("(status=%d %s gap=%s revision=%d span_count=%d triggers=%v missing=%v)",
		read.Status, read.TraceStatus, read.Gap, read.Revision, len(read.Spans), read.TriggerNames, read.Missing)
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
