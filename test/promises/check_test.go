package main

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// sampleRecord is a correct history: spans on hosts a and b, one accepted and one refused trigger, and two reads.
type sampleRecord struct {
	writeA, writeB    writeEvent
	accepted, refused triggerEvent
	early, final      readEvent
	probeA, probeB    probeEvent
	extraEvents       []event
	globalEvents      []event // These keep their trace ID.
}

func newExchange(node string, second, status int) exchange {
	start := time.Duration(second) * time.Second
	return exchange{Node: node, Start: start, End: start + time.Millisecond, Status: status}
}

func newSampleRecord() *sampleRecord {
	spanA, spanB := span{"0a", 1}, span{"0b", 2}
	return &sampleRecord{
		writeA:   writeEvent{exchange: newExchange("a", 1, 200), Input: inputLibrary, Spans: []span{spanA}},
		writeB:   writeEvent{exchange: newExchange("b", 1, 200), Input: inputLibrary, Spans: []span{spanB}},
		accepted: triggerEvent{exchange: newExchange("a", 2, 202), Name: "first"},
		refused:  triggerEvent{exchange: newExchange("a", 2, 429), Name: "second"},
		early:    readEvent{exchange: newExchange("c", 2, 200), TraceStatus: "collecting", Gap: gapNone, TriggerNames: []string{"first"}},
		final: readEvent{
			exchange: newExchange("c", 30, 200), Final: true, TraceStatus: "complete", Gap: gapNone, Revision: 1,
			TriggerNames: []string{"first"}, Spans: []span{spanA, spanB},
		},
		probeA: probeEvent{exchange: newExchange("a", 31, 200), agentStatus: agentStatus{BufferBytes: 10e6}, Final: true, Ready: true, RSSBytes: 43e6},
		probeB: probeEvent{exchange: newExchange("b", 31, 200), Final: true, Ready: true},
	}
}

func (r *sampleRecord) listEvents() []event {
	return append(r.extraEvents, []event{
		{Write: &r.writeA}, {Write: &r.writeB}, {Trigger: &r.accepted}, {Trigger: &r.refused},
		{Read: &r.early}, {Read: &r.final}, {Probe: &r.probeA}, {Probe: &r.probeB},
	}...)
}

// declareFault adds a fault in the syntax of --fault. The record starts at the Unix time 1000.
func (r *sampleRecord) declareFault(text string) {
	fault, err := parseFault(text)
	if err != nil {
		panic(err)
	}
	startedAt := time.Unix(1000, 0)
	r.extraEvents = append(r.extraEvents, event{StartedAt: &startedAt}, event{Fault: fault})
}

// overwriteSpansOfB removes the spans of host b, whose ring holds historySeconds.
func (r *sampleRecord) overwriteSpansOfB(historySeconds float64) {
	r.removeSpansOfB("b", "evicted")
	r.probeB.Wrapped, r.probeB.HistorySeconds = true, historySeconds
	for second := range 10 {
		probe := r.probeB
		probe.exchange, probe.Final = newExchange("b", second, 200), false
		r.extraEvents = append(r.extraEvents, event{Probe: &probe})
	}
}

// restartHostB adds the probes before and after an outage.
func (r *sampleRecord) restartHostB(stopSecond, startSecond int) {
	r.extraEvents = append(r.extraEvents, event{Probe: &probeEvent{exchange: newExchange("b", stopSecond, 200), ProcessStart: 1, Ready: true}})
	for second := startSecond; second < 31; second++ {
		r.extraEvents = append(r.extraEvents, event{Probe: &probeEvent{exchange: newExchange("b", second, 200), Ready: true}})
	}
}

// acceptSecondTrigger makes the trigger "second" an accepted one at this second.
func (r *sampleRecord) acceptSecondTrigger(second int) {
	r.refused.exchange, r.final.TriggerNames = newExchange("a", second, 202), []string{"first", "second"}
}

// removeSpansOfB makes the final read incomplete, with one entry in missing.
func (r *sampleRecord) removeSpansOfB(listedHost, reason string) {
	r.final.Spans, r.final.TraceStatus, r.final.Missing = r.final.Spans[:1], "incomplete", []missingHost{{Host: listedHost, Reason: reason}}
	r.final.Gap = gapSuspected
}

func (r *sampleRecord) listHostB() {
	r.final.TraceStatus, r.final.Missing = "incomplete", []missingHost{{Host: "b", Reason: "unreachable"}}
}

func (r *sampleRecord) listStockHostB() {
	r.listHostB()
	r.writeB.Input = inputStock
}

// revokeCompleteStatus makes the early read complete, and lists the disconnected host b in the final read.
func (r *sampleRecord) revokeCompleteStatus() {
	r.early.exchange = newExchange("c", 3, 200)
	r.early.Spans, r.early.TraceStatus, r.probeB.Ready = r.final.Spans, "complete", false
	r.listHostB()
}

// omitUnreferencedExport makes host b export at this second, and removes its span from the complete trace.
func (r *sampleRecord) omitUnreferencedExport(second int) {
	r.final.Spans, r.writeB.exchange, r.writeB.Input, r.writeB.Unreferenced = r.final.Spans[:1], newExchange("b", second, 200), inputStock, true
}

// pollWhileCollecting repeats the early read in each second from firstSecond to lastSecond.
func (r *sampleRecord) pollWhileCollecting(firstSecond, lastSecond int) {
	for second := firstSecond; second <= lastSecond; second++ {
		read := r.early
		read.exchange, read.Spans = newExchange("c", second, 200), r.final.Spans
		r.extraEvents = append(r.extraEvents, event{Read: &read})
	}
	r.final.exchange = newExchange("c", lastSecond+1, 200)
}

// deferUntil makes the answer stored: false, and every read so far deferred if it starts before grantSecond.
func (r *sampleRecord) deferUntil(grantSecond int) {
	r.accepted.Unstored, r.final.WasGranted = true, true
	for _, e := range append(r.extraEvents, event{Read: &r.early}) {
		if e.Read != nil && e.Read.Start < time.Duration(grantSecond)*time.Second {
			e.Read.Deferred, e.Read.Gap, e.Read.Spans = true, "", nil
		}
	}
}

// addListing adds a final search with these results for the modified trace, and with the right one for the other.
func (r *sampleRecord) addListing(filter judgment, results ...judgment) {
	search := &searchEvent{exchange: newExchange("c", 40, 200), Filter: filter}
	if filter.TraceStatus != "incomplete" {
		search.Results = []searchResult{{judgment{"complete", gapNone}, "correct", 2}}
	}
	for _, result := range results {
		search.Results = append(search.Results, searchResult{result, "modified", 2})
	}
	r.globalEvents = append(r.globalEvents, event{Search: search})
}

// addEmptySearch adds a search that finds nothing, between an earlier read and the final one.
func (r *sampleRecord) addEmptySearch(earlier readEvent) {
	earlier.exchange, earlier.Final = newExchange("c", 10, 200), false
	r.extraEvents = append(r.extraEvents, event{Read: &earlier}, event{Search: &searchEvent{exchange: newExchange("c", 11, 200)}})
}

// addExport also exports the other trace.
func (r *sampleRecord) addExport(finishedSecond int64, status string, spans []span) {
	export := &exportEvent{judgment: judgment{status, gapNone}, FinishedAt: time.Unix(finishedSecond, 0), Spans: spans}
	other := &exportEvent{judgment: r.final.getJudgment(), FinishedAt: time.Unix(1, 0), Spans: r.final.Spans}
	r.globalEvents = append(r.globalEvents, event{TraceID: "modified", Export: export}, event{TraceID: "correct", Export: other}, event{ExportEnd: new(time.Minute)})
}

func (r *sampleRecord) addBackup(second int, restored readEvent) {
	restored.exchange, restored.Final = newExchange("the backup", second, restored.Status), false
	r.extraEvents = append(r.extraEvents, event{Backup: &backupEvent{restored}})
}

func (r *sampleRecord) addDeletion(second int) {
	r.extraEvents = append(r.extraEvents, event{Deletion: new(newExchange("c", second, 204))})
}

// killServiceB removes the span of host b, to which no record refers, from the complete trace.
func (r *sampleRecord) killServiceB(mayNotHaveStarted bool) {
	r.final.Spans, r.writeB.Input, r.writeB.Status = r.final.Spans[:1], inputService, 0
	r.writeB.Unreferenced, r.writeB.MayNotHaveStarted = true, mayNotHaveStarted
}

func TestCheckerDetectsEachViolation(t *testing.T) {
	for _, test := range []struct {
		name     string
		modify   func(*sampleRecord)
		expected []string // In alphabetical order.
	}{
		{"correct record", func(*sampleRecord) {}, nil},
		{"404 after 202", func(r *sampleRecord) { r.early = readEvent{exchange: newExchange("c", 3, 404)} }, []string{lostTrigger}},
		{"404 concurrent with 202", func(r *sampleRecord) { r.early = readEvent{exchange: newExchange("c", 2, 404)} }, nil},
		{"second accepted trigger is absent", func(r *sampleRecord) { r.refused.Status = 202 }, []string{lostTrigger}},
		{"collecting after the drain", func(r *sampleRecord) { r.final.TraceStatus = "collecting" }, []string{unfinishedTrace}},
		{"collecting for 40 s", func(r *sampleRecord) { r.pollWhileCollecting(3, 43) }, nil},
		{"collecting for 41 s", func(r *sampleRecord) { r.pollWhileCollecting(3, 44) }, []string{unfinishedTrace}},
		{"collecting for 41 s, of which 2 s have no answer", func(r *sampleRecord) { r.pollWhileCollecting(3, 20); r.pollWhileCollecting(22, 44) }, nil},
		{"collecting for 41 s with a second trigger", func(r *sampleRecord) {
			r.pollWhileCollecting(3, 44)
			r.acceptSecondTrigger(20)
			for _, e := range r.extraEvents[18:] {
				e.Read.TriggerNames = r.final.TriggerNames
			}
		}, []string{unfinishedTrace}},
		{"202 before the spans are stored", func(r *sampleRecord) { r.early.exchange = newExchange("c", 3, 200) }, []string{acceptedBeforeStored}},
		{"stored: false after the wait", func(r *sampleRecord) {
			r.early.exchange, r.accepted.Unstored = newExchange("c", 4, 200), true
			r.accepted.End += 1500 * time.Millisecond
		}, nil},
		{"stored: false at once", func(r *sampleRecord) { r.accepted.Unstored = true }, []string{needlesslyUnstored}},
		{"stored: false for a deferred trace", func(r *sampleRecord) { r.early.exchange = newExchange("c", 3, 200); r.deferUntil(10) }, nil},
		{"stored: true for a deferred trace", func(r *sampleRecord) {
			r.early.exchange = newExchange("c", 3, 200)
			r.deferUntil(10)
			r.accepted.Unstored = false
		}, []string{acceptedBeforeStored}},
		{"collecting for 40 s after the grant", func(r *sampleRecord) { r.pollWhileCollecting(3, 100); r.deferUntil(60) }, nil},
		{"collecting for 41 s after the grant", func(r *sampleRecord) { r.pollWhileCollecting(3, 101); r.deferUntil(60) }, []string{unfinishedTrace}},
		{"deferred with a gap", func(r *sampleRecord) { r.deferUntil(10); r.early.Gap = gapNone }, []string{invalidResponse}},
		{"deferred span overwritten before a partition", func(r *sampleRecord) {
			r.overwriteSpansOfB(2)
			r.declareFault("partition,1006,1010,b")
			r.deferUntil(20)
		}, []string{lostAfterAcceptance}},
		{"deferred span overwritten before a power loss", func(r *sampleRecord) {
			r.overwriteSpansOfB(2)
			r.declareFault("power_loss,1006,1010,b")
			r.deferUntil(20)
		}, nil},
		{"span lost in a power loss after stored: true", func(r *sampleRecord) {
			r.removeSpansOfB("b", "buffer_lost")
			r.declareFault("power_loss,1006,1010,b")
		}, []string{acceptedBeforeStored}},
		{"deferred span overwritten on a healthy host", func(r *sampleRecord) { r.overwriteSpansOfB(2); r.deferUntil(20) }, []string{lostAfterAcceptance}},
		{"no gap field", func(r *sampleRecord) { r.early.Gap = "" }, []string{invalidResponse}},
		{"complete with a gap", func(r *sampleRecord) { r.final.Gap = gapSuspected }, []string{invalidResponse}},
		{"confirmed gap with no confirmed host", func(r *sampleRecord) { r.overwriteSpansOfB(1.3); r.final.Gap = gapConfirmed }, []string{invalidResponse}},
		{"no gap without a referenced span", func(r *sampleRecord) { r.overwriteSpansOfB(1.3); r.final.Gap = gapNone }, []string{undetectedGap}},
		{"no gap without an unreferenced span", func(r *sampleRecord) {
			r.overwriteSpansOfB(1.3)
			r.final.Gap, r.writeB.Unreferenced = gapNone, true
		}, nil},
		{"202 without the spans of a partitioned host", func(r *sampleRecord) {
			r.early.exchange, r.early.Spans = newExchange("c", 3, 200), r.final.Spans[:1]
			r.declareFault("partition,1001,1005,b")
		}, nil},
		{"503 after the drain", func(r *sampleRecord) { r.final = readEvent{exchange: newExchange("c", 30, 503), Final: true} }, []string{unfinishedTrace}},
		{"complete without a span", func(r *sampleRecord) { r.final.Spans = r.final.Spans[:1] }, []string{lostAfterAcceptance, silentlyPartial}},
		{"complete without a refused span", func(r *sampleRecord) { r.final.Spans, r.writeB.Status = r.final.Spans[:1], 503 }, []string{unreportedDrop}},
		{"confirmed host with every span", func(r *sampleRecord) {
			r.listHostB()
			r.final.Missing[0].Confirmed, r.final.Gap, r.probeB.Ready = true, gapConfirmed, false
		}, []string{wronglyConfirmed}},
		{"whole trace lists a healthy host", (*sampleRecord).listHostB, []string{wronglyIncomplete}},
		{"whole trace lists a disconnected host", func(r *sampleRecord) { r.listHostB(); r.probeB.Ready = false }, nil},
		{"whole trace lists a drop of a disconnected host", func(r *sampleRecord) {
			r.listHostB()
			r.final.Missing[0].Reason, r.probeB.Ready = "spans_dropped", false
		}, []string{wronglyIncomplete}},
		{"exact with a stock span", func(r *sampleRecord) { r.writeB.Input = inputStock }, []string{invalidResponse}},
		{"wrong host listed", func(r *sampleRecord) { r.removeSpansOfB("a", "evicted") }, []string{acceptedBeforeStored, lostAfterAcceptance, unlistedHost}},
		{"healthy host listed", func(r *sampleRecord) { r.removeSpansOfB("b", "unreachable") }, []string{acceptedBeforeStored, lostAfterAcceptance, unexplainedLoss}},
		{"host without coordinators listed", func(r *sampleRecord) { r.removeSpansOfB("b", "unreachable"); r.probeB.Ready = false }, []string{lostAfterAcceptance}},
		{"partitioned host listed", func(r *sampleRecord) { r.removeSpansOfB("b", "unreachable"); r.declareFault("partition,1001,1030,b") }, nil},
		{"wrapped host listed", func(r *sampleRecord) { r.removeSpansOfB("b", "evicted"); r.probeB.Wrapped = true }, nil},
		{"disconnected host wraps before a later read", func(r *sampleRecord) {
			r.early.Spans, r.early.TraceStatus, r.early.Missing = r.final.Spans[:1], "incomplete", []missingHost{{Host: "b", Reason: "unreachable"}}
			r.early.Gap = gapSuspected
			r.removeSpansOfB("b", "evicted")
			r.probeB.Ready, r.probeB.Wrapped = false, true
		}, nil},
		{"disconnected host reports a false eviction later", func(r *sampleRecord) {
			r.early.Spans, r.early.TraceStatus, r.early.Missing = r.final.Spans[:1], "incomplete", []missingHost{{Host: "b", Reason: "unreachable"}}
			r.early.Gap = gapSuspected
			r.removeSpansOfB("b", "evicted")
			r.declareFault("partition,1001,1030,b")
		}, []string{unexplainedLoss}},
		{"restart with the buffer loses spans", func(r *sampleRecord) { r.removeSpansOfB("b", "buffer_lost"); r.probeB.Start = 0 }, []string{unexplainedLoss}},
		{"late span on a host of the trace is never stored", func(r *sampleRecord) { r.omitUnreferencedExport(20); r.writeB.Node = "a" }, []string{silentlyPartial}},
		{"late span on another host is never stored", func(r *sampleRecord) { r.omitUnreferencedExport(20); r.final.LateWindow = time.Minute }, []string{silentlyPartial}},
		{"complete without an export in the export wait", func(r *sampleRecord) { r.omitUnreferencedExport(7) }, []string{silentlyPartial}},
		{"complete without an export after the late window", func(r *sampleRecord) { r.omitUnreferencedExport(8) }, nil},
		{"complete without a late referenced export", func(r *sampleRecord) { r.omitUnreferencedExport(8); r.writeB.Unreferenced = false }, []string{silentlyPartial}},
		{"complete without an export that waited for the agent", func(r *sampleRecord) { r.omitUnreferencedExport(1); r.writeB.End = 9 * time.Second }, []string{unreportedDrop}},
		{"first finished read lacks a span", func(r *sampleRecord) { r.early.Spans, r.early.TraceStatus = r.final.Spans[:1], "complete" }, []string{silentlyPartial}},
		{"complete without a span that precedes the second trigger", func(r *sampleRecord) {
			r.omitUnreferencedExport(20)
			r.acceptSecondTrigger(21)
		}, []string{lostAfterAcceptance, silentlyPartial}},
		{"complete without a span that follows the second trigger", func(r *sampleRecord) { r.omitUnreferencedExport(20); r.acceptSecondTrigger(10) }, nil},
		{"second trigger finds a disconnected host", func(r *sampleRecord) {
			r.early.Spans, r.early.TraceStatus, r.probeB.Ready = r.final.Spans, "complete", false
			r.listHostB()
			r.acceptSecondTrigger(10)
		}, nil},
		{"young span overwritten", func(r *sampleRecord) { r.overwriteSpansOfB(1.4) }, []string{lostAfterAcceptance}},
		{"span beyond 75% of the history overwritten", func(r *sampleRecord) { r.overwriteSpansOfB(1.3) }, nil},
		{"young span overwritten while coordinators are down", func(r *sampleRecord) {
			r.probeB.Ready = false
			r.overwriteSpansOfB(2)
			r.declareFault("power_loss,1002,1010")
		}, []string{lostAfterAcceptance}},
		{"young span overwritten in an upgrade", func(r *sampleRecord) {
			r.overwriteSpansOfB(2)
			r.extraEvents[2].Probe.ProcessStart++
			r.declareFault("upgrade,1002,1003,b")
		}, []string{lostAfterAcceptance}},
		{"young span overwritten in a restart", func(r *sampleRecord) { r.overwriteSpansOfB(2); r.extraEvents[2].Probe.ProcessStart++ }, nil},
		{"young span overwritten in a partition", func(r *sampleRecord) { r.overwriteSpansOfB(2); r.declareFault("partition,1002,1010,a,b") }, nil},
		{"young span overwritten before a partition", func(r *sampleRecord) {
			r.overwriteSpansOfB(2)
			r.declareFault("partition,1006,1010,b")
		}, []string{lostAfterAcceptance}},
		{"span lost in a power loss", func(r *sampleRecord) { r.removeSpansOfB("b", "buffer_lost"); r.declareFault("power_loss,1002,1003,b") }, nil},
		{"span lost in an outage", func(r *sampleRecord) { r.removeSpansOfB("b", "buffer_lost"); r.declareFault("outage,1002,1003,b") }, []string{unexplainedLoss}},
		{"complete after a power loss", func(r *sampleRecord) { r.final.Spans = r.final.Spans[:1]; r.declareFault("power_loss,1002,1003,b") }, []string{silentlyPartial}},
		{"whole trace lists a failed host of another client", func(r *sampleRecord) {
			r.listHostB()
			r.final.Missing[0].Host = "web-7"
			r.declareFault("power_loss,1002,1003,web-*")
		}, nil},
		{"whole trace lists a host that failed later", func(r *sampleRecord) { r.listHostB(); r.declareFault("partition,1031,1032,b") }, []string{wronglyIncomplete}},
		{"whole trace lists a host during the retries after its outage", func(r *sampleRecord) { r.listStockHostB(); r.restartHostB(-20, -15) }, nil},
		{"whole trace lists a host after those retries", func(r *sampleRecord) { r.listStockHostB(); r.restartHostB(-25, -21) }, []string{wronglyIncomplete}},
		{"whole trace lists a library host 4 s after its outage", func(r *sampleRecord) { r.listHostB(); r.restartHostB(-8, -4) }, []string{wronglyIncomplete}},
		{"late answer of a coordinator without power", func(r *sampleRecord) {
			r.refused.Node, r.refused.End = "http://c", r.refused.End+maxAnswerTime
			r.declareFault("power_loss,1002,1003")
		}, nil},
		{"incomplete without a host", func(r *sampleRecord) { r.final.TraceStatus = "incomplete" }, []string{invalidResponse}},
		{"read status 500", func(r *sampleRecord) { r.early.Status = 500 }, []string{invalidResponse}},
		{"read status 429 at once", func(r *sampleRecord) { r.early.Status = 429 }, []string{invalidResponse}},
		{"read status 429 after the wait for memory", func(r *sampleRecord) { r.early.Status, r.early.End = 429, r.early.End+readBudgetTimeout }, nil},
		{"trigger status 500", func(r *sampleRecord) { r.refused.Status = 500 }, []string{invalidResponse}},
		{"span twice", func(r *sampleRecord) { r.final.Spans = append(r.final.Spans, r.final.Spans[0]) }, []string{duplicateSpan}},
		{"span of another request", func(r *sampleRecord) { r.final.Spans = append(r.final.Spans, span{"0c", 3}) }, []string{foreignSpan}},
		{"changed content", func(r *sampleRecord) { r.final.Spans[0].Digest++ }, []string{alteredSpan, lostAfterAcceptance, silentlyPartial}},
		{"refused trigger listed", func(r *sampleRecord) { r.final.TriggerNames = []string{"first", "second"} }, []string{refusalRecorded}},
		{"stored after refusals only", func(r *sampleRecord) { r.accepted.Status = 429 }, []string{refusalRecorded, untriggeredTrace}},
		{"answer after 10 s", func(r *sampleRecord) { r.refused.End += maxAnswerTime }, []string{lateAnswer}},
		{"late answer of a paused node", func(r *sampleRecord) { r.refused.End += maxAnswerTime; r.probeA.Start = 0 }, nil},
		{"404 after 200", func(r *sampleRecord) {
			r.accepted.Status, r.final = 503, readEvent{exchange: newExchange("c", 30, 404), Final: true}
		}, []string{readRegression}},
		{"revision decreases", func(r *sampleRecord) { r.early.Revision = 2 }, []string{readRegression}},
		{"span disappears", func(r *sampleRecord) {
			r.early.Spans, r.probeB.Wrapped = r.final.Spans, true
			r.removeSpansOfB("b", "evicted")
		}, []string{readRegression}},
		{"complete becomes incomplete", (*sampleRecord).revokeCompleteStatus, []string{readRegression}},
		{"complete becomes incomplete during a trigger", func(r *sampleRecord) { r.revokeCompleteStatus(); r.accepted.End = r.early.End }, []string{readRegression}},
		{"complete becomes incomplete with a renewed watch", func(r *sampleRecord) { r.revokeCompleteStatus(); r.final.LateWindow++ }, []string{readRegression}},
		{"complete becomes incomplete after a resubmission", func(r *sampleRecord) {
			r.revokeCompleteStatus()
			r.accepted.End, r.final.LateWindow = r.early.End, time.Second
		}, []string{readRegression}},
		{"search agrees", func(r *sampleRecord) { r.addListing(judgment{TraceStatus: "complete"}, r.final.getJudgment()) }, nil},
		{"search has another gap", func(r *sampleRecord) { r.addListing(judgment{}, judgment{"complete", gapSuspected}) }, []string{searchDisagrees}},
		{"search omits the trace", func(r *sampleRecord) { r.addListing(judgment{Gap: gapNone}) }, []string{searchDisagrees}},
		{"search has the trace twice", func(r *sampleRecord) { r.addListing(judgment{}, r.final.getJudgment(), r.final.getJudgment()) }, []string{searchDisagrees}},
		{"search has the trace under another status", func(r *sampleRecord) { r.addListing(judgment{TraceStatus: "incomplete"}, r.final.getJudgment()) }, []string{searchDisagrees}},
		{"search omits the trace between equal reads", func(r *sampleRecord) { r.addEmptySearch(r.final) }, []string{searchDisagrees}},
		{"search omits the trace while it changes", func(r *sampleRecord) {
			read := r.final
			read.TraceStatus = "collecting"
			r.addEmptySearch(read)
		}, nil},
		{"export agrees", func(r *sampleRecord) { r.addExport(1, "incomplete", nil); r.addExport(2, "complete", r.final.Spans) }, nil},
		{"export ends with another status", func(r *sampleRecord) { r.addExport(2, "incomplete", nil); r.addExport(1, "complete", r.final.Spans) }, []string{exportDisagrees}},
		{"export lacks a span", func(r *sampleRecord) { r.addExport(1, "complete", r.final.Spans[:1]) }, []string{exportDisagrees}},
		{"export has a foreign span", func(r *sampleRecord) { r.addExport(1, "complete", append(r.final.Spans, span{"0c", 3})) }, []string{foreignSpan}},
		{"backup agrees", func(r *sampleRecord) { r.addBackup(40, r.final) }, nil},
		{"backup lacks the trace", func(r *sampleRecord) { r.addBackup(40, readEvent{exchange: exchange{Status: 404}}) }, []string{backupDisagrees}},
		{"backup lacks a trace with no revision", func(r *sampleRecord) { r.addBackup(3, readEvent{exchange: exchange{Status: 404}}) }, nil},
		{"backup lacks a deferred trace", func(r *sampleRecord) { r.deferUntil(10); r.addBackup(3, readEvent{exchange: exchange{Status: 404}}) }, []string{backupDisagrees}},
		{"backup is complete without a span", func(r *sampleRecord) {
			restored := r.final
			restored.Spans = restored.Spans[:1]
			r.addBackup(3, restored)
		}, []string{silentlyPartial}},
		{"404 after a deletion", func(r *sampleRecord) {
			r.addDeletion(20)
			r.final = readEvent{exchange: newExchange("c", 30, 404), Final: true}
		}, nil},
		{"200 after a deletion", func(r *sampleRecord) { r.addDeletion(20) }, []string{deletionUndone}},
		{"400 for a trigger with no deletion", func(r *sampleRecord) { r.refused.Status = 400 }, []string{invalidResponse}},
		{"complete without the span of a killed service", func(r *sampleRecord) { r.killServiceB(false) }, []string{unreportedDrop}},
		{"complete without a visit that may not have started", func(r *sampleRecord) { r.killServiceB(true) }, nil},
		{"storm lacks an accepted trace", func(r *sampleRecord) {
			r.extraEvents = append(r.extraEvents, event{Storm: &stormEvent{AbsentIDs: []string{"01"}}})
		}, []string{lostTrigger}},
		{"library write waits", func(r *sampleRecord) { r.writeA.End += maxLibraryWriteTime }, []string{blockedService}},
		{"memory over budget", func(r *sampleRecord) { r.probeA.RSSBytes = 44e6 }, []string{memoryExceeded}},
		{"pin after the drain", func(r *sampleRecord) { r.probeB.PinCount = 1 }, []string{leakedPin}},
		{"no final read", func(r *sampleRecord) { r.final.Final = false }, []string{unusableRecord}},
	} {
		t.Run(test.name, func(t *testing.T) {
			record := newSampleRecord()
			test.modify(record)
			events := record.globalEvents
			for _, e := range record.listEvents() {
				e.TraceID = "modified"
				events = append(events, e)
			}
			for _, e := range newSampleRecord().listEvents() { // A usable record needs one complete trace.
				if e.TraceID = "correct"; e.Probe == nil {
					events = append(events, e)
				}
			}
			result := checkRecord(events)
			if actual := slices.Sorted(maps.Keys(result.Violations)); !slices.Equal(actual, test.expected) {
				t.Errorf("expected violations %v, actual %v", test.expected, actual)
			}
			if count := result.Counts["wrongly_incomplete_traces"]; (count == 1) != slices.Contains(test.expected, wronglyIncomplete) {
				t.Errorf("wrongly_incomplete_traces is %d with violations %v", count, test.expected)
			}
		})
	}
}

func TestMalformedFaultIsRejected(t *testing.T) {
	for _, text := range []string{"", "partition,1", "flood,1,2", "outage,now,2", "outage,2,1", "outage,1,2,["} {
		if _, err := parseFault(text); err == nil {
			t.Errorf("expected an error for %q", text)
		}
	}
}

func TestEmptyRecordIsUnusable(t *testing.T) {
	if actual := checkRecord(nil).Violations; actual[unusableRecord] == nil {
		t.Errorf("expected %s, actual %v", unusableRecord, actual)
	}
}
