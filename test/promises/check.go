package main

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"
)

// The kinds of violation. docs/guarantees.md maps them to the promises.
const (
	lostTrigger          = "lost_trigger"
	unfinishedTrace      = "unfinished_trace"
	silentlyPartial      = "silently_partial"
	unlistedHost         = "unlisted_host"
	unreportedDrop       = "unreported_drop"
	unexplainedLoss      = "unexplained_loss"
	lostAfterAcceptance  = "lost_after_acceptance"
	acceptedBeforeStored = "accepted_before_stored"
	needlesslyUnstored   = "needlessly_unstored"
	undetectedGap        = "undetected_gap"
	wronglyConfirmed     = "wrongly_confirmed"
	wronglyIncomplete    = "wrongly_incomplete"
	invalidResponse      = "invalid_response"
	duplicateSpan        = "duplicate_span"
	foreignSpan          = "foreign_span"
	alteredSpan          = "altered_span"
	refusalRecorded      = "refusal_recorded"
	lateAnswer           = "late_answer"
	untriggeredTrace     = "untriggered_trace"
	readRegression       = "read_regression"
	blockedService       = "blocked_service"
	memoryExceeded       = "memory_exceeded"
	leakedPin            = "leaked_pin"
	searchDisagrees      = "search_disagrees"
	exportDisagrees      = "export_disagrees"
	backupDisagrees      = "backup_disagrees"
	deletionUndone       = "deletion_undone"
	unusableRecord       = "unusable_record"
)

const (
	maxAnswerTime = 10 * time.Second
	maxFinishTime = 40 * time.Second
	// minUnstoredTime is how long a trigger that is not deferred must wait for its spans before the answer stored: false.
	// The cluster waits 1.5 s from the commit.
	minUnstoredTime = time.Second
	// maxPollLatency is the latency above which a read may have waited for an election.
	maxPollLatency = 250 * time.Millisecond
	// readBudgetTimeout is how long a read waits for memory before it gets 429.
	readBudgetTimeout = 5 * time.Second
	// exportWait is the time after a trigger for which a host waits for the exports of stock SDKs.
	exportWait = 6 * time.Second
	// libraryMargin is how long the period of a request without stock SDKs may precede its start: 0.9 s, and 1 s in which a stall counts.
	libraryMargin = 2 * time.Second
	// exportTimeout is the pause of an agent after which exports fail.
	exportTimeout = 10 * time.Second
	// After failed exports, stock SDKs retry for firstRetryDelay plus the outage, or newBufferRetryDelay if its length is unknown.
	firstRetryDelay     = 8 * time.Second
	newBufferRetryDelay = 20 * time.Second
	// maxDeliveryTime is the time that an export may take to reach the socket of its agent.
	maxDeliveryTime = time.Second
	// maxLibraryWriteTime separates a wait for the agent from scheduling delay on a busy machine.
	maxLibraryWriteTime = 2 * time.Second
	// maxProbeTime is the latency above which a node counts as paused.
	maxProbeTime = time.Second
	// maxLateSpanDelay is the time after which the loss of a buffer no longer excuses the loss of a late span.
	maxLateSpanDelay = time.Minute
	// maxReconnectTime bounds the time for which the library writes to the queue of an earlier incarnation.
	maxReconnectTime = time.Second
	maxExampleCount  = 3
	unlimitedTime    = time.Duration(math.MaxInt64 / 2)
)

type violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// verdict is the result of a check. Counts shows what the record exercised.
type verdict struct {
	Violations           map[string]*violation `json:"violations"`
	Counts               map[string]int        `json:"counts"`
	MaxAnswerSeconds     float64               `json:"max_answer_s"`
	MaxCollectingSeconds float64               `json:"max_collecting_s"`
	MaxAgentRSSBytes     float64               `json:"max_agent_rss_bytes"`
}

// history holds the events of one trace.
type history struct {
	traceID  string
	writes   []*writeEvent
	triggers []*triggerEvent
	reads    []*readEvent
	deletion *exchange
	searches []*searchEvent
	exports  []*exportEvent
	backups  []*backupEvent

	isWronglyIncomplete bool // In some read.
}

type checker struct {
	verdict
	probes        map[string][]*probeEvent // By node, in time order.
	faults        []*declaredFault
	stockHosts    map[string]bool // The hosts to which a stock SDK sent spans.
	startedAt     time.Time
	failedExports []*writeEvent
	listings      []listing
	hasExport     bool
}

func (c *checker) reportViolation(kind, format string, arguments ...any) {
	if c.Violations[kind] == nil {
		c.Violations[kind] = &violation{}
	}
	entry := c.Violations[kind]
	if entry.Count++; entry.Count <= maxExampleCount {
		entry.Examples = append(entry.Examples, fmt.Sprintf(format, arguments...))
	}
}

// checkRecord is a pure function of the record.
func checkRecord(events []event) verdict {
	c := checker{verdict: verdict{Violations: map[string]*violation{}, Counts: map[string]int{}}, probes: map[string][]*probeEvent{}, stockHosts: map[string]bool{}}
	histories := map[string]*history{}
	for _, e := range events {
		if e.TraceID != "" && histories[e.TraceID] == nil {
			histories[e.TraceID] = &history{traceID: e.TraceID}
		}
		switch h := histories[e.TraceID]; {
		case e.StartedAt != nil:
			c.startedAt = *e.StartedAt
		case e.Fault != nil:
			c.faults = append(c.faults, e.Fault)
		case e.Probe != nil:
			c.probes[e.Probe.Node] = append(c.probes[e.Probe.Node], e.Probe)
		case e.ExportEnd != nil:
			c.hasExport = true
		case e.Storm != nil:
			c.checkStorm(e.Storm)
		case h == nil && e.Search != nil:
			c.addListing(e.Search)
		case h == nil:
			c.reportViolation(unusableRecord, "an event has no trace_id")
		case e.Write != nil:
			h.writes = append(h.writes, e.Write)
			if e.Write.Status != http.StatusOK && !e.Write.Input.usesQueue() {
				c.failedExports = append(c.failedExports, e.Write)
			}
			c.stockHosts[e.Write.Node] = c.stockHosts[e.Write.Node] || e.Write.Input == inputStock
		case e.Trigger != nil:
			h.triggers = append(h.triggers, e.Trigger)
		case e.Read != nil:
			h.reads = append(h.reads, e.Read)
		case e.Deletion != nil:
			h.deletion = e.Deletion
		case e.Search != nil:
			h.searches = append(h.searches, e.Search)
		case e.Export != nil:
			h.exports = append(h.exports, e.Export)
		case e.Backup != nil:
			h.backups = append(h.backups, e.Backup)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(c.probes)) {
		c.checkResources(c.probes[node])
	}
	for _, traceID := range slices.Sorted(maps.Keys(histories)) {
		c.checkHistory(histories[traceID])
	}
	if c.Counts["final_complete"] == 0 || c.Counts["final_probes"] == 0 {
		c.reportViolation(unusableRecord, "the record has no complete trace or no final probe")
	}
	if len(c.faults) > 0 && c.startedAt.IsZero() {
		c.reportViolation(unusableRecord, "the record has no start time to which the declared faults can be related")
	}
	return c.verdict
}

func getMemoryLimit(bufferBytes float64) float64 { return 1.1*bufferBytes + 32e6 }

func (c *checker) checkResources(probes []*probeEvent) {
	for _, probe := range probes {
		c.MaxAgentRSSBytes = max(c.MaxAgentRSSBytes, probe.RSSBytes)
		if limit := getMemoryLimit(probe.BufferBytes); probe.RSSBytes > limit {
			c.reportViolation(memoryExceeded, "agent %s at %s: rss_bytes=%.0f exceeds %.0f", probe.Node, probe.Start, probe.RSSBytes, limit)
		}
		if !probe.Final {
			continue
		}
		c.Counts["final_probes"]++
		if probe.Status != http.StatusOK {
			c.reportViolation(unusableRecord, "agent %s did not answer after the drain: %s", probe.Node, probe.Error)
		} else if probe.PinCount > 0 || probe.PinnedBytes > 0 {
			c.reportViolation(leakedPin, "agent %s after the drain: pin_count=%d pinned_bytes=%d", probe.Node, probe.PinCount, probe.PinnedBytes)
		}
	}
}

// getProbes returns the node's probes that overlap [start, end], and one more on each side.
func (c *checker) getProbes(node string, start, end time.Duration) []*probeEvent {
	probes := c.probes[node]
	first, _ := slices.BinarySearchFunc(probes, start, func(probe *probeEvent, at time.Duration) int { return int(probe.End - at) })
	last, _ := slices.BinarySearchFunc(probes, end, func(probe *probeEvent, at time.Duration) int { return int(probe.Start - at) })
	return probes[max(first-1, 0):min(last+1, len(probes))]
}

// hasOutage reports whether the probes show that a node was down, paused, restarted or cut off from the client.
func hasOutage(probes []*probeEvent) bool {
	return slices.ContainsFunc(probes, func(probe *probeEvent) bool {
		return probe.isUnanswered() || probe.ProcessStart != probes[0].ProcessStart
	})
}

// hasLostBuffer reports whether spans that the agent received at start may have left its buffer by end.
func (c *checker) hasLostBuffer(host string, start, end time.Duration) bool {
	return c.hasBufferChanged(host, start, end, true)
}

// hasNewBuffer is hasLostBuffer without the wraps of the ring, which a pin outlasts.
func (c *checker) hasNewBuffer(host string, start, end time.Duration) bool {
	return c.hasBufferChanged(host, start, end, false)
}

func (c *checker) hasBufferChanged(host string, start, end time.Duration, includesWraps bool) bool {
	if c.hasDeclaredFault(host, start, end, faultPowerLoss) {
		return true
	}
	incarnation := ""
	for _, probe := range c.probes[host] {
		switch {
		case probe.Status != http.StatusOK:
		case includesWraps && probe.Wrapped && probe.HistorySeconds < (probe.End-start).Seconds():
			return true
		case probe.End < start || incarnation == "":
			incarnation = probe.Incarnation
		case probe.Incarnation != incarnation:
			return true
		case probe.Start > end:
			return false
		}
	}
	return false
}
