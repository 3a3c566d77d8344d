package main

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

// These checks compare searches, the export and backups with the reads, which the other checks compare with the workload.

// listing is a search for all traces, after the final reads.
type listing struct {
	*searchEvent
	resultsByID map[string][]searchResult
}

func (c *checker) addListing(search *searchEvent) {
	if search.Status != http.StatusOK {
		c.reportViolation(searchDisagrees, "search %s has status %d after the drain: %s", search.Query, search.Status, search.Error)
		return
	}
	added := listing{search, map[string][]searchResult{}}
	for _, result := range search.Results {
		added.resultsByID[result.TraceID] = append(added.resultsByID[result.TraceID], result)
	}
	c.listings = append(c.listings, added)
}

func (c *checker) checkSearches(h *history) {
	for _, search := range h.searches {
		if c.Counts[fmt.Sprint("search_", search.Status)]++; search.Status != http.StatusOK {
			if !slices.Contains([]int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable}, search.Status) {
				c.reportViolation(invalidResponse, "search %s has status %d: %s", search.Query, search.Status, search.Error)
			}
		} else if read := h.findStableRead(search.Start, search.End); read != nil {
			c.Counts["search_between_equal_reads"]++
			c.checkSearchResults(h, search, search.Results, read)
		}
	}
	if final := h.findFinalRead(); final != nil && (final.isFinished() || final.Status == http.StatusNotFound) {
		for _, listed := range c.listings {
			c.checkSearchResults(h, listed.searchEvent, listed.resultsByID[h.traceID], final)
		}
	}
}

// findStableRead returns the last read before start if the first one after end and all between them agree with it.
func (h *history) findStableRead(start, end time.Duration) *readEvent {
	var before, after *readEvent
	for _, read := range h.reads {
		if read.Status == http.StatusOK && read.End <= start && (before == nil || read.End > before.End) {
			before = read
		} else if read.Status == http.StatusOK && read.Start >= end && (after == nil || read.Start < after.Start) {
			after = read
		}
	}
	if before == nil || after == nil {
		return nil
	}
	hasChanged := slices.ContainsFunc(h.reads, func(read *readEvent) bool {
		isBetween := read.Status == http.StatusOK && read.End >= before.Start && read.Start <= after.End
		return isBetween && (read.getJudgment() != before.getJudgment() || read.Revision != before.Revision || len(read.TriggerNames) != len(before.TriggerNames))
	})
	if hasChanged {
		return nil
	}
	return before
}

func (c *checker) checkSearchResults(h *history, search *searchEvent, results []searchResult, read *readEvent) {
	filter := search.Filter
	isExpected := read.Status == http.StatusOK && (len(read.Spans) > 0 || !search.NeedsSpan) &&
		(filter.TraceStatus == "" || filter.TraceStatus == read.TraceStatus) && (filter.Gap == "" || filter.Gap == read.Gap)
	isRight := len(results) == 0
	if isExpected { // A search may count a span twice that was sent twice.
		isRight = len(results) == 1 && results[0].judgment == read.getJudgment() && results[0].SpanCount >= len(read.Spans)
	}
	if !isRight {
		c.reportViolation(searchDisagrees, "trace %s: search %s on %s at %s has %+v, but a read has %s", h.traceID, search.Query, search.Node, search.Start, results, describeRead(read))
	}
}

func (c *checker) checkExports(h *history) {
	var latest *exportEvent
	var exportedSpans []span
	for _, export := range h.exports {
		c.Counts["export_"+export.TraceStatus]++
		read := &readEvent{exchange: exchange{Node: "the export", Start: export.ReceivedAt, End: export.ReceivedAt}, Spans: export.Spans}
		(&readChecker{c, h, read}).checkSpans()
		if export.FinishedAt.IsZero() || !slices.Contains([]string{"complete", "incomplete"}, export.TraceStatus) {
			c.reportViolation(invalidResponse, "trace %s: the export has %+v", h.traceID, *export)
		}
		if latest == nil || !export.FinishedAt.Before(latest.FinishedAt) {
			latest = export
		}
		exportedSpans = append(exportedSpans, export.Spans...)
	}
	final := h.findFinalRead()
	switch {
	case !c.hasExport || final == nil || h.deletion != nil:
	case final.Status == http.StatusNotFound && latest != nil:
		c.reportViolation(exportDisagrees, "trace %s was exported, but is not stored", h.traceID)
	case !final.isFinished():
	case latest == nil:
		c.reportViolation(exportDisagrees, "trace %s was not exported: %s", h.traceID, describeRead(final))
	case latest.judgment != final.getJudgment() || !containsAll(exportedSpans, final.Spans):
		c.reportViolation(exportDisagrees, "trace %s: the export ends with %v at %s and has all spans: %t, but a read has %s",
			h.traceID, latest.judgment, latest.ReceivedAt, containsAll(exportedSpans, final.Spans), describeRead(final))
	case slices.ContainsFunc(h.exports, func(export *exportEvent) bool { return export.TraceStatus == "complete" }):
		// The export does not say which triggers it covers, so only the first counts.
		c.checkCompleteCopy(h, &readEvent{exchange: exchange{Node: "the export", Status: http.StatusOK}, TraceStatus: "complete", Spans: exportedSpans})
	}
}

// checkCompleteCopy applies to a copy of a trace what applies to a complete read.
func (c *checker) checkCompleteCopy(h *history, copied *readEvent) {
	for _, write := range h.listAbsentWrites(copied) {
		(&readChecker{c, h, copied}).checkAbsentWrite(write)
	}
}

func (c *checker) checkBackups(h *history) {
	for _, backup := range h.backups {
		restored := &backup.readEvent
		c.Counts[fmt.Sprint("backup_", restored.Status, restored.TraceStatus)]++
		(&readChecker{c, h, restored}).checkSpans()
		if restored.TraceStatus == "complete" {
			c.checkCompleteCopy(h, restored)
		}
		if restored.Status == http.StatusNotFound && h.mayBeDeleted(restored.End) {
			continue
		}
		for _, earlier := range h.reads {
			if earlier.End < restored.Start && !isInBackup(earlier, restored) {
				c.reportViolation(backupDisagrees, "trace %s: the backup from %s has %s, but a read at %s has %s",
					h.traceID, restored.Start, describeRead(restored), earlier.End, describeRead(earlier))
				break
			}
		}
	}
}

// isInBackup reports whether a backup has what a read before its start had. It waits for the deferred traces.
func isInBackup(earlier, restored *readEvent) bool {
	if earlier.Final && (earlier.Status != restored.Status || earlier.getJudgment() != restored.getJudgment() || !containsAll(restored.Missing, earlier.Missing)) {
		return false
	}
	return earlier.Revision == 0 && !earlier.Deferred || restored.isFinished() && containsAll(restored.Spans, earlier.Spans)
}

// mayBeDeleted reports whether a deletion of the trace had started by a time.
func (h *history) mayBeDeleted(at time.Duration) bool {
	return h.deletion != nil && h.deletion.Start < at
}

// checkDeletion applies to the requests that start after the deletion has returned. The final searches are compared with the final read.
func (c *checker) checkDeletion(h *history) {
	if h.deletion == nil {
		return
	}
	if c.Counts["deleted_traces"]++; h.deletion.Status != http.StatusNoContent {
		c.reportViolation(invalidResponse, "trace %s: its deletion has status %d after the drain: %s", h.traceID, h.deletion.Status, h.deletion.Error)
		return
	}
	checkExchange := func(operation string, later exchange, successStatus int) {
		if later.Start > h.deletion.End && later.Status == successStatus {
			c.reportViolation(deletionUndone, "trace %s was deleted at %s, but %s on %s at %s has status %d", h.traceID, h.deletion.End, operation, later.Node, later.Start, later.Status)
		}
	}
	for _, read := range h.reads {
		checkExchange("a read", read.exchange, http.StatusOK)
	}
	for _, backup := range h.backups {
		checkExchange("a backup", backup.exchange, http.StatusOK)
	}
	for _, trigger := range h.triggers {
		checkExchange("a trigger", trigger.exchange, http.StatusAccepted)
	}
	for _, export := range h.exports {
		// A request that had started may take long to arrive, above all from a coordinator that is paused.
		start := export.ReceivedAt - maxAnswerTime
		if start > h.deletion.End && !c.hasCoordinatorOutage(start, export.ReceivedAt) {
			c.reportViolation(deletionUndone, "trace %s was deleted at %s, but was exported at %s", h.traceID, h.deletion.End, export.ReceivedAt)
		}
	}
}

func (c *checker) hasCoordinatorOutage(start, end time.Duration) bool {
	for node := range c.probes {
		if isCoordinator(node) && hasOutage(c.getProbes(node, start, end)) {
			return true
		}
	}
	return false
}

func (c *checker) checkStorm(outcome *stormEvent) {
	c.Counts["storm_accepted"], c.Counts["storm_unstored"], c.Counts["storm_failed"] = outcome.AcceptedCount, outcome.UnstoredCount, outcome.FailedCount
	for kind, traceIDs := range map[string][]string{lostTrigger: outcome.AbsentIDs, undetectedGap: outcome.EmptyIDs, unfinishedTrace: outcome.UnfinishedIDs} {
		for _, traceID := range traceIDs {
			c.reportViolation(kind, "trace %s of the storm, in the final search", traceID)
		}
	}
}
