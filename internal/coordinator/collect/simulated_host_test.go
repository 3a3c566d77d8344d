package collect_test

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const (
	reminderInterval = 8 * time.Second
	maxPinWait       = 30 * time.Minute // After it, a waiting pin asks for its grant.
	watermarkTimeout = 5 * time.Second
	// The records that reach a buffer within catchUpDuration of its creation may have waited for the late window.
	catchUpDuration = time.Second
)

var inputDelays = map[model.InputKind]time.Duration{model.InputPlugin: 300 * time.Millisecond, model.InputStock: settings.DefaultExportWait}

// simulatedHost implements the agent's side of the protocol in package model.
type simulatedHost struct {
	feed.Registration
	simulatedBuffer
	cluster     *simulatedCluster
	key         model.HostKey
	service     string
	input       model.InputKind
	incarnation uint64

	isStopped bool
	// session is nil while the host is cut off. leaderSession is the one that the leader's node knows.
	session, leaderSession              *simulatedSession
	newestSessionID, disconnectionCount uint64
	extraDelay                          time.Duration // Of each message to the host.
	dropsInputUntil                     time.Duration
	overflowedAt                        time.Duration // The start of the first overflow, or zero.
	// idleUntil is the arrival of the first span of a stock SDK that the host no longer waited for. It is zero if there is no such SDK.
	idleUntil                    time.Duration
	absences                     []simulatedLoss // From an expiry to the return.
	discardsUpdates, needsResync bool
	hasMissedGrant               bool          // It may have, because it was cut off for longer than the feed keeps a key.
	isArenaFull                  bool          // Reports have model.ReportPinCapacity and no data.
	missedShardTime              time.Duration // Real time since the start of the buffer that the shard time lacks.
}

// simulatedBuffer is the state that a host loses with its buffer.
type simulatedBuffer struct {
	traces                   [8]hostTrace // By the last byte of the ID.
	lastID                   uint64
	createdAt                time.Duration
	minFeedDelay             time.Duration // By which model.Report.ShardTime is early.
	historyStart, watchStart time.Duration
	losses                   []simulatedLoss
	killTimes                []time.Duration // Of the plug-ins that have not timed out yet.
	position                 uint64
	ack                      model.FeedAck // For the latest feed.
	credit                   uint32
	isCoverageSent           bool
	overflowsUntil           time.Duration
	overflowedSpans          []overflowedSpan
}

type simulatedLoss struct {
	from, to   time.Duration
	reason     model.Reason
	isOverflow bool
}

type overflowedSpan struct {
	traceID   model.TraceID
	id        uint64
	droppedAt time.Duration
}

type hostTrace struct {
	summary       *simulatedSummary
	pin           *simulatedPin
	overwrittenAt time.Duration // The last record of a discarded summary, or zero.
	isWatched     bool
	isDeferred    bool // It has had only deferred keys.
	isMatchDue    bool
}

type simulatedSummary struct {
	id                      uint64
	startedAt, lastRecordAt time.Duration
	spans                   []simulatedSpan
	evictedCount            int
	// acceptedCount is the length of spans at the last acceptance of a trigger, unless the host has had a fault since.
	acceptedCount           int
	visits                  []model.Event
	calls                   []model.Call
	flags                   model.ReportFlags
	isStored, hasBeenStored bool
}

type simulatedSpan struct {
	id, parent  uint64
	kind        otlp.SpanKind
	padding     int
	isEdgeEntry bool
	endedAt     time.Duration // Zero stands for its arrival.
	block       []byte
}

type simulatedPin struct {
	id, triggerIndex           uint64
	version                    uint32
	evictedCount               int
	releasedOffset, sentOffset uint64
	credit                     int
	isRequested, isMatchOnly   bool
	isWaiting                  bool // It sends nothing until a request or a key that is not deferred.
	createdAt, requestedAt     time.Duration
}

func encodeSpanBlock(id model.TraceID, span simulatedSpan) []byte {
	var encoded []byte
	padding := make([]byte, span.padding)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding) // Incompressible.
	for index, value := range [][]byte{id[:], binary.BigEndian.AppendUint64(nil, span.id), nil, binary.BigEndian.AppendUint64(nil, span.parent), padding} {
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, protowire.Number(index+1), protowire.BytesType), value)
	}
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, 6, protowire.VarintType), uint64(span.kind))
	var encoder block.Encoder
	if span.isEdgeEntry {
		encoder.AddSpan(otlptest.NewSource(edgeService), encoded)
	} else {
		encoder.AddSpan(&otlp.Source{}, encoded)
	}
	return encoder.AppendBlock(nil)
}

// record changes the summary of a trace for a record of work that started at startedAt.
func (h *simulatedHost) record(id model.TraceID, startedAt time.Duration, change func(*simulatedSummary)) {
	state, now := &h.traces[id[15]], h.cluster.now
	if h.isStopped || now < h.dropsInputUntil {
		return
	}
	if state.summary == nil {
		h.lastID++
		state.summary = &simulatedSummary{id: h.lastID, startedAt: startedAt}
	}
	summary := state.summary
	if state.pin == nil && (summary.hasBeenStored || state.isWatched) {
		h.createPin(id)
		state.isMatchDue, state.pin.isMatchOnly = !summary.hasBeenStored, !summary.hasBeenStored
		if state.isDeferred && !summary.hasBeenStored && h.cluster.drawBool(0.8) { // The exact set of recent keys has it.
			state.isMatchDue, state.pin.isWaiting = false, true
		}
	}
	summary.startedAt, summary.lastRecordAt, summary.isStored = min(summary.startedAt, startedAt), now, false
	if change(summary); state.pin == nil {
		return
	}
	if state.pin.version++; state.pin.isRequested {
		h.sendReport(id, h.cluster.term, 0, false)
	} else if summary.hasBeenStored && !state.pin.isWaiting {
		h.sendReport(id, h.cluster.term, model.ReportReminder, false)
	}
}

func (h *simulatedHost) addSpan(id model.TraceID, startedAt time.Duration, span simulatedSpan) {
	span.block, span.endedAt = encodeSpanBlock(id, span), cmp.Or(span.endedAt, h.cluster.now)
	if h.cluster.now < h.overflowsUntil {
		h.overflowedSpans = append(h.overflowedSpans, overflowedSpan{id, span.id, h.cluster.now})
	}
	h.record(id, startedAt, func(summary *simulatedSummary) {
		h.resumeExportWait()
		if summary.spans = append(summary.spans, span); h.input == model.InputStock {
			summary.flags |= model.ReportHintSpans
		}
	})
}

// resumeExportWait follows the arrival of a span.
func (h *simulatedHost) resumeExportWait() {
	if c := h.cluster; h.idleUntil > c.now {
		h.idleUntil, h.isCoverageSent = c.now, false
		c.scheduleAt(c.now+settings.DefaultExportWait, func() {
			if h.session != nil {
				h.Roles &^= model.RoleIdleExporter
				c.publishRegistry()
			}
		})
	}
}

// replaceOrAppend keeps the index of an updated breadcrumb, as summary.Breadcrumbs.Merge does.
func replaceOrAppend[Element any](list []Element, element Element, isMatch func(Element) bool) []Element {
	index := slices.IndexFunc(list, isMatch)
	if index < 0 {
		return append(list, element)
	}
	list[index] = element
	return list
}

func (h *simulatedHost) addCall(id model.TraceID, call model.Call) {
	h.record(id, h.cluster.now, func(summary *simulatedSummary) {
		summary.calls = replaceOrAppend(summary.calls, call, func(listed model.Call) bool { return listed.ID == call.ID })
	})
}

func (h *simulatedHost) addVisit(startedAt time.Duration, event model.Event) {
	h.record(event.TraceID, startedAt, func(summary *simulatedSummary) {
		summary.visits = replaceOrAppend(summary.visits, event, func(listed model.Event) bool { return listed.VisitID == event.VisitID })
	})
}

func (h *simulatedHost) evictSpans() {
	for index, state := range h.traces {
		if summary := state.summary; summary != nil {
			h.checkEviction(index)
			summary.evictedCount = len(summary.spans)
		}
	}
}

// evictAfterReading calls evict once no key that a gateway has written to the host waits unread.
func (h *simulatedHost) evictAfterReading(evict func()) {
	if session := h.session; session != nil && session.keysReadAt >= h.cluster.now {
		h.cluster.scheduleAt(session.keysReadAt+1, func() { h.evictAfterReading(evict) })
	} else {
		evict()
	}
}

func (h *simulatedHost) evictSummaries() {
	h.evictSpans()
	for index := range h.traces {
		if state := &h.traces[index]; state.summary != nil && state.pin == nil {
			if !state.summary.isStored {
				state.overwrittenAt = state.summary.lastRecordAt
			}
			state.summary = nil
		}
	}
}

func (h *simulatedHost) evictFingerprints() {
	h.evictSummaries()
	h.historyStart, h.isCoverageSent = h.cluster.now, false
	for index := range h.traces {
		h.traces[index].overwrittenAt = 0
	}
}

func (h *simulatedHost) endWatches() {
	h.watchStart = h.cluster.now
	for index := range h.traces {
		h.traces[index].isWatched = false
	}
}

func (h *simulatedHost) dropInput(duration time.Duration) {
	h.dropsInputUntil, h.isCoverageSent = max(h.dropsInputUntil, h.cluster.now+duration), false
	h.losses = append(h.losses, simulatedLoss{from: h.cluster.now - inputDelays[h.input], to: h.cluster.now + duration, reason: model.ReasonSpansDropped})
}

// overflowQueue is dropInput by a client.
func (h *simulatedHost) overflowQueue(duration time.Duration) {
	h.dropInput(duration)
	h.overflowedAt = cmp.Or(h.overflowedAt, h.cluster.now)
	h.losses[len(h.losses)-1].isOverflow, h.overflowsUntil = true, max(h.overflowsUntil, h.cluster.now+duration)
}

// hasReportedOverflow reports whether the queue dropped a span before a time, and the host has outlived that with its buffer.
func (h *simulatedHost) hasReportedOverflow(traceID model.TraceID, spanID uint64, before time.Duration) bool {
	return !h.isStopped && slices.ContainsFunc(h.overflowedSpans, func(span overflowedSpan) bool {
		return span.traceID == traceID && span.id == spanID && span.droppedAt < before
	})
}

// awaitWatermark delays the host's coverage until a killed plug-in has timed out, and then records a loss.
func (h *simulatedHost) awaitWatermark() {
	c, watermark, incarnation := h.cluster, h.cluster.now-inputDelays[h.input], h.incarnation
	h.killTimes = append(h.killTimes, c.now)
	c.scheduleAt(c.now+watermarkTimeout, func() {
		if h.incarnation == incarnation {
			h.killTimes, h.losses = h.killTimes[1:], append(h.losses, simulatedLoss{from: watermark, to: c.now, reason: model.ReasonSpansDropped})
			h.isCoverageSent = false
		}
	})
}

// getBacklog returns model.Watermark.Backlog.
func (h *simulatedHost) getBacklog() time.Duration {
	if len(h.killTimes) == 0 {
		return 0
	}
	return h.cluster.now - h.killTimes[0]
}

func (h *simulatedHost) createBuffer() {
	h.incarnation++
	h.Incarnation, h.IsFirstIncarnation = h.incarnation, h.incarnation == 1
	h.simulatedBuffer = simulatedBuffer{
		lastID: h.cluster.random.Uint64() >> 1, historyStart: -model.UnlimitedAge, watchStart: -model.UnlimitedAge,
		createdAt: h.cluster.now, minFeedDelay: model.UnlimitedAge,
		losses: []simulatedLoss{{from: -model.UnlimitedAge, to: h.cluster.now, reason: model.ReasonBufferLost}},
	}
}

func (h *simulatedHost) loseBuffer() {
	h.createBuffer()
	h.dropsInputUntil = 0
	h.cluster.publishRegistry()
	h.setConnected(h.session != nil)
}

// setConnected starts or ends a fault of the host's own connection, which excuses a loss after an acceptance.
func (h *simulatedHost) setConnected(isConnected bool) {
	for _, state := range h.traces {
		if state.summary != nil {
			state.summary.acceptedCount = 0
		}
	}
	h.replaceSession(isConnected)
}

func (h *simulatedHost) replaceSession(isConnected bool) {
	c, previous := h.cluster, h.session
	if h.session = nil; previous != nil { // The gateway notices at once, or only by its timeout.
		c.scheduleAt(c.now+[]time.Duration{0, sessionTimeout}[c.random.IntN(2)], previous.close)
	}
	if h.disconnectionCount++; isConnected && !h.isStopped {
		if h.HasLeft {
			h.absences = append(h.absences, simulatedLoss{from: h.LeftAt, to: c.now})
		}
		h.HasLeft, h.IsExpired = false, false
		c.publishRegistry()
		h.session = c.gateways[c.random.IntN(len(c.gateways))].openSession(h)
		return
	}
	count := h.disconnectionCount
	c.scheduleAt(c.now+time.Minute, func() {
		if h.disconnectionCount == count && !h.HasLeft {
			h.HasLeft, h.IsExpired, h.LeftAt, h.DepartureID = true, true, c.now, count
			c.publishRegistry()
			c.scheduleAt(c.now+model.LateWindow, c.publishRegistry)
		}
	})
}

func (h *simulatedHost) wasOutsideFleet(at time.Duration) bool {
	return h.HasLeft && h.LeftAt < at || slices.ContainsFunc(h.absences, func(absence simulatedLoss) bool { return absence.from < at && at < absence.to })
}

func (h *simulatedHost) stop() {
	h.isStopped = true
	h.setConnected(false)
}

func (h *simulatedHost) leaveFleet(lastSpanAt time.Duration) {
	h.HasLeft, h.LeftAt, h.DepartureID = true, lastSpanAt, h.disconnectionCount+1
	h.stop()
	h.cluster.publishRegistry()
}

func (h *simulatedHost) hasPins() bool {
	return !h.isStopped && slices.ContainsFunc(h.traces[:], func(state hostTrace) bool { return state.pin != nil })
}

// getWakeTime returns the time at which the last waiting pin asks for its grant, or zero.
func (h *simulatedHost) getWakeTime() (at time.Duration) {
	for _, state := range h.traces {
		if state.pin != nil && state.pin.isWaiting && h.hasMissedGrant {
			at = max(at, state.pin.createdAt+maxPinWait)
		}
	}
	return at
}

func (h *simulatedHost) createPin(id model.TraceID) {
	h.lastID++
	state := &h.traces[id[15]]
	if state.pin = (&simulatedPin{id: h.lastID, createdAt: h.cluster.now, requestedAt: h.cluster.now}); state.summary != nil {
		state.pin.evictedCount = state.summary.evictedCount
	}
	h.scheduleReminder(id, state.pin)
}

func (h *simulatedHost) scheduleReminder(id model.TraceID, pin *simulatedPin) {
	h.cluster.scheduleAt(h.cluster.now+reminderInterval, func() {
		if h.traces[id[15]].pin != pin || h.isStopped {
			return
		}
		if pin.isWaiting && h.cluster.now-pin.createdAt >= maxPinWait {
			pin.isWaiting = false
		}
		if h.cluster.now-pin.requestedAt >= reminderInterval && !pin.isWaiting {
			h.sendReport(id, h.cluster.term, model.ReportReminder, false)
		}
		h.scheduleReminder(id, pin)
	})
}

func (h *simulatedHost) handlePin(term uint64, request model.PinRequest) {
	state := &h.traces[request.TraceID[15]]
	if state.pin == nil {
		h.createPin(request.TraceID)
	}
	state.pin.isMatchOnly = false
	h.answerRequest(term, request)
}

func (h *simulatedHost) answerRequest(term uint64, request model.PinRequest) {
	state := &h.traces[request.TraceID[15]]
	pin := state.pin
	if pin.triggerIndex != 0 && request.TriggerIndex > pin.triggerIndex && state.summary != nil {
		state.summary.flags |= model.ReportPreviouslyStored
	}
	pin.triggerIndex, pin.credit, state.isMatchDue = max(pin.triggerIndex, request.TriggerIndex), int(request.Credit), false
	pin.isWaiting, pin.isRequested, pin.requestedAt, pin.sentOffset = false, true, h.cluster.now, pin.releasedOffset
	if request.PinID == pin.id {
		pin.sentOffset = max(pin.sentOffset, request.Offset)
	}
	h.sendReport(request.TraceID, term, model.ReportAnswer, request.Fetch)
}

func (h *simulatedHost) getAge(at time.Duration) time.Duration {
	return min(max(h.cluster.now-at, 0), model.UnlimitedAge)
}

func (s *simulatedSummary) describeBreadcrumbs(report *model.Report) (isRunning bool) {
	missingSpanCount, missingCallCount := -len(s.spans), -len(s.calls)
	for _, event := range s.visits {
		if event.Kind == model.EventVisitStart {
			event.Visit.Flags, isRunning = event.Visit.Flags|model.VisitOpen, true
		}
		missingSpanCount, missingCallCount = missingSpanCount+int(event.SpanCount), missingCallCount+int(event.CallCount)
		report.Visits = append(report.Visits, event.Visit)
	}
	if report.Calls = slices.Clone(s.calls); missingSpanCount > 0 {
		report.Flags |= model.ReportRecordsDropped | model.ReportSpansDropped
	} else if missingCallCount > 0 || !isRunning && s.flags&model.ReportHintSpans == 0 && missingSpanCount+missingCallCount < 0 {
		report.Flags |= model.ReportRecordsDropped
	}
	return isRunning
}

func (h *simulatedHost) sendReport(id model.TraceID, term uint64, kind model.ReportFlags, isFetch bool) {
	state := &h.traces[id[15]]
	pin, incarnation := state.pin, h.incarnation
	pin.sentOffset = max(pin.sentOffset, pin.releasedOffset)
	report := model.Report{
		TraceID: id, TriggerIndex: pin.triggerIndex, PinID: pin.id, Version: pin.version, Flags: kind,
		ReleasedOffset: pin.releasedOffset, DataOffset: pin.sentOffset, ShardTime: max(h.cluster.now-h.minFeedDelay, 0),
		PinnedAtUnixMicro: pin.createdAt.Microseconds(),
	}
	if state.overwrittenAt != 0 {
		report.Flags, report.OverwrittenAge = report.Flags|model.ReportOverwritten, h.getAge(state.overwrittenAt)
	}
	if summary := state.summary; summary != nil {
		report.Flags |= summary.flags
		report.SummaryID, report.TraceAge = summary.id, h.getAge(summary.startedAt)
		report.SeenSpanCount, report.EvictedSpanCount = uint32(len(summary.spans)), uint32(pin.evictedCount)
		if isRunning := summary.describeBreadcrumbs(&report); isRunning && summary.startedAt <= h.createdAt+catchUpDuration {
			report.StallDuration = model.LateWindow
		}
		for _, span := range summary.spans[pin.evictedCount:] {
			fits := len(span.block) <= pin.credit || isFetch && report.Data == nil
			if kind != model.ReportReminder && report.EndOffset == pin.sentOffset && fits {
				report.Data = append(report.Data, span.block...)
				pin.sentOffset, pin.credit = pin.sentOffset+uint64(len(span.block)), pin.credit-len(span.block)
			}
			report.EndUnixNano = max(report.EndUnixNano, uint64(span.endedAt))
			report.EndOffset, report.Terms = report.EndOffset+uint64(len(span.block)), model.AppendTerm(report.Terms[:0], model.TermService, h.service)
		}
	}
	if h.isArenaFull {
		report.Flags, report.Data, report.EndOffset, pin.sentOffset = report.Flags|model.ReportPinCapacity, nil, 0, 0
		state.pin = nil
	}
	if report.SpanBytes = report.EndOffset; kind == 0 && h.discardsUpdates {
		h.needsResync = true
		return
	}
	h.sendToLeader(term, isFetch, func(view *feed.Host) {
		for _, body := range wire.Messages(wire.AppendReport(nil, &report)) {
			if err := h.cluster.engine.HandleReport(h.cluster.getShardTime(), view, incarnation, body); err != nil {
				h.cluster.reportViolation("decode report: %v", err)
			}
		}
	})
}

func (h *simulatedHost) handleRelease(release model.Release) {
	state := &h.traces[release.TraceID[15]]
	pin, summary := state.pin, state.summary
	if pin == nil || pin.id != release.PinID {
		return
	}
	if release.Discard {
		if pin.triggerIndex <= release.TriggerIndex {
			state.pin, state.isMatchDue = nil, false
		}
		return
	}
	pin.isMatchOnly = false
	isFinal := release.Final && pin.triggerIndex <= release.TriggerIndex
	isDeleted := isFinal && pin.version <= release.Version
	if pin.releasedOffset = max(pin.releasedOffset, release.Offset); summary != nil {
		offset := uint64(0)
		for _, span := range summary.spans[pin.evictedCount:] {
			isStored := h.cluster.traces[release.TraceID[15]].spanHosts[span.id] == h.Name
			if (offset < release.Offset || isDeleted) && !isStored && h.cluster.maxTraceBytes == model.MaxTraceBytes {
				h.cluster.reportViolation("host %s released span %d, which no committed revision holds", h.Name, span.id)
			}
			offset += uint64(len(span.block))
		}
		if isFinal {
			summary.flags, summary.hasBeenStored, summary.isStored = summary.flags|model.ReportPreviouslyStored, true, isDeleted
		}
	}
	if isDeleted {
		state.pin, state.isMatchDue = nil, false
	} else if isFinal {
		pin.isRequested = false
		h.sendReport(release.TraceID, h.cluster.term, model.ReportReminder, false)
	}
}

func (h *simulatedHost) handleBatch(sections []model.Feed, number uint64) {
	for index := range sections {
		h.handleFeed(&sections[index])
	}
	h.sendAck()
	session, ack := h.session, model.BatchAck{Number: number, Watermark: model.Watermark{Backlog: h.getBacklog(), WatchAge: h.getAge(h.watchStart)}}
	session.sendToGateway(func() {
		if session.gateway.merger.HandleAck(session.gateway.cluster.now, session.receiver, &ack) {
			session.gateway.settleBatches()
		}
	})
}

func (h *simulatedHost) handleFeed(section *model.Feed) {
	if section.Term < h.ack.Term {
		return
	}
	h.ack.FeedHeader, h.ack.Position, h.credit = section.FeedHeader, h.position, section.Credit
	if section.Time != 0 {
		h.minFeedDelay = min(h.minFeedDelay, h.cluster.now-section.Time)
	}
	if h.position >= section.From {
		h.position = section.To
	}
	for _, trace := range h.cluster.traces {
		if (h.needsResync || section.IsReplay && section.Time != 0) && h.traces[trace.id[15]].pin != nil && !h.traces[trace.id[15]].pin.isWaiting {
			h.sendReport(trace.id, section.Term, model.ReportReminder, false)
		}
		h.matchTrace(trace.id, section)
	}
	if h.needsResync = false; section.IsReplay {
		h.isCoverageSent = false
		h.sendAck()
	}
}

// sendAck reports an arrival if the exact set of recent keys still has it, and otherwise lists it.
func (h *simulatedHost) sendAck() {
	ack := h.ack
	h.ack.IsReplay, h.ack.Overwritten = false, nil
	for _, trace := range h.cluster.traces {
		if state := &h.traces[trace.id[15]]; state.isMatchDue && h.cluster.drawBool(0.5) {
			ack.Matches, state.isMatchDue = append(ack.Matches, trace.id), false
		} else if state.isMatchDue {
			h.pinMatch(trace.id, model.FeedHeader{Term: ack.Term, From: ack.To, To: ack.To})
		}
	}
	ack.WatchAge, ack.HasCoverage, h.isCoverageSent = h.getAge(h.watchStart), !h.isCoverageSent, true
	if !ack.HasCoverage && len(ack.Matches)+len(ack.Overwritten) == 0 {
		return
	}
	ack.Backlog, ack.ShardTime = h.getBacklog(), max(h.cluster.now-h.minFeedDelay, 0)
	ack.ExportWait, ack.Coverage = inputDelays[h.input], model.Coverage{HistoryAge: h.getAge(h.historyStart)}
	if h.idleUntil > h.cluster.now {
		ack.ExportWait = 0
	}
	for _, loss := range h.losses {
		ack.Coverage.Losses = append(ack.Coverage.Losses, model.LossInterval{
			StartAge: h.getAge(loss.from), EndAge: h.getAge(loss.to) + h.missedShardTime, Reason: loss.reason, IsOverflow: loss.isOverflow,
		})
		h.isCoverageSent = h.isCoverageSent && loss.to <= h.cluster.now // The loss still grows.
	}
	sent := ack // Only an ack that is sent escapes to the heap.
	h.sendToLeader(anyTerm, false, func(view *feed.Host) {
		if sent.IsReplay && h.cluster.losesTime {
			h.cluster.correctClock(&sent)
		}
		h.cluster.engine.HandleAck(h.cluster.getShardTime(), view, &sent)
	})
}

func containsKey(keys model.FeedKeys, id model.TraceID) bool {
	for index := range keys.Len() {
		if keys.At(index) == id.FeedKey() {
			return true
		}
	}
	return false
}

func (h *simulatedHost) matchTrace(id model.TraceID, section *model.Feed) {
	state, isReported := &h.traces[id[15]], containsKey(section.Keys, id)
	if !isReported && !containsKey(section.DeferredKeys, id) {
		return
	}
	state.isDeferred, state.isWatched = !isReported && (state.isDeferred || !state.isWatched), true
	switch {
	case state.summary == nil || state.summary.isStored:
	case isReported || h.isArenaFull:
		h.pinMatch(id, section.FeedHeader)
	case state.pin == nil:
		h.createPin(id)
		state.pin.isMatchOnly, state.pin.isWaiting = true, true
	}
	if state.overwrittenAt != 0 {
		h.ack.Overwritten = append(h.ack.Overwritten, model.OverwrittenTrace{Hash: id.Hash(), Age: h.getAge(state.overwrittenAt)})
	}
}

// wakePins asks for the grant of each waiting pin, as in a drain.
func (h *simulatedHost) wakePins() {
	for _, trace := range h.cluster.traces {
		if pin := h.traces[trace.id[15]].pin; pin != nil && pin.isWaiting {
			pin.isWaiting = false
			h.sendReport(trace.id, h.cluster.term, model.ReportReminder, false)
		}
	}
}

func (h *simulatedHost) pinMatch(id model.TraceID, header model.FeedHeader) {
	state, request := &h.traces[id[15]], model.PinRequest{TraceID: id, TriggerIndex: header.To, Credit: h.credit}
	if state.isMatchDue = false; state.pin == nil {
		h.createPin(id)
		state.pin.isMatchOnly = true
	} else if pin := state.pin; pin.isRequested {
		if !pin.isMatchOnly || pin.triggerIndex > header.From {
			return
		}
		request.PinID, request.Offset = pin.id, pin.sentOffset
	}
	h.answerRequest(header.Term, request)
}
