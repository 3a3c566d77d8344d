package traversal_test

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/agent/subscription"
	"github.com/dalmora-pay/retrace/internal/block"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	reminderInterval     = 5 * time.Second
	simulatedFilterBytes = 256
)

// simulatedHost implements the agent's side of the protocol in package model.
type simulatedHost struct {
	traversal.Host
	cluster         *simulatedCluster
	summaries       map[model.TraceID]*simulatedSummary
	pins            map[model.TraceID]*simulatedPin
	subscriptions   *subscription.Table
	lastID          uint64
	horizon         time.Duration
	losses          []simulatedLoss
	extraDelay      time.Duration // Of each message in either direction.
	dropsHeartbeats bool
	dropsRequests   bool // Heartbeats arrive, but messages to the host do not.
}

type simulatedLoss struct {
	end      time.Duration
	interval model.LossInterval
}

type simulatedSummary struct {
	id           uint64
	createdAt    time.Duration
	spans        []simulatedSpan
	evictedCount int
	visits       []model.Visit
	calls        []model.Call
	flags        model.ReportFlags
}

type simulatedSpan struct {
	id, parent uint64
	kind       otlp.SpanKind
	traceState string
	padding    int
	age        time.Duration // From its start to the creation of its summary. A pin knows that only if it has read the span.
	block      []byte
}

type simulatedPin struct {
	id, triggerIndex           uint64
	version                    uint32
	evictedCount               int
	horizon                    time.Duration
	releasedOffset, sentOffset uint64
	credit                     int
	term                       uint64 // Of the leader that sent the last request, or zero.
	requestedAt                time.Duration
}

func encodeSpanBlock(id model.TraceID, span simulatedSpan) []byte {
	var encoded []byte
	padding := make([]byte, span.padding)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding) // Incompressible.
	for index, value := range [][]byte{
		id[:], binary.BigEndian.AppendUint64(nil, span.id), []byte(span.traceState),
		binary.BigEndian.AppendUint64(nil, span.parent), padding,
	} {
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, protowire.Number(index+1), protowire.BytesType), value)
	}
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, 6, protowire.VarintType), uint64(span.kind))
	var encoder block.Encoder
	encoder.AddSpan(&otlp.Source{}, encoded)
	return encoder.AppendBlock(nil)
}

// record changes the summary of a trace and reports the change if the trace is pinned or watched.
func (h *simulatedHost) record(id model.TraceID, change func(*simulatedSummary)) {
	summary := h.summaries[id]
	if summary == nil {
		h.lastID++
		summary = &simulatedSummary{id: h.lastID, createdAt: h.cluster.now}
		h.summaries[id] = summary
		h.subscriptions.HandleFirstRecord(id)
	}
	pin := h.pins[id]
	if pin == nil && summary.flags&model.ReportPreviouslyStored != 0 {
		pin = h.createPin(id)
	}
	change(summary)
	if pin == nil {
		return
	}
	pin.version++
	if pin.term == 0 {
		h.sendReport(id, pin, model.ReportReminder, false)
	} else {
		h.sendReport(id, pin, 0, false)
	}
}

func (h *simulatedHost) addSpan(id model.TraceID, span simulatedSpan, flags model.ReportFlags) {
	span.block = encodeSpanBlock(id, span)
	h.record(id, func(summary *simulatedSummary) {
		summary.spans = append(summary.spans, span)
		summary.flags |= flags
	})
}

func (h *simulatedHost) addCall(id model.TraceID, call model.Call) {
	h.record(id, func(summary *simulatedSummary) {
		if index := slices.IndexFunc(summary.calls, func(listed model.Call) bool { return listed.ID == call.ID }); index >= 0 {
			summary.calls[index] = call
		} else {
			summary.calls = append(summary.calls, call)
		}
	})
}

// startVisit records the start of a visit and returns the function that records its end.
func (h *simulatedHost) startVisit(id model.TraceID, visit model.Visit) (endVisit func()) {
	var startSummary *simulatedSummary
	var index int
	h.record(id, func(summary *simulatedSummary) {
		startSummary, index = summary, len(summary.visits)
		summary.visits = append(summary.visits, visit)
		summary.visits[index].Flags |= model.VisitOpen
	})
	return func() {
		h.record(id, func(summary *simulatedSummary) {
			if summary == startSummary {
				summary.visits[index] = visit
				return
			}
			summary.visits = append(summary.visits, visit)
			summary.flags |= model.ReportRecordsDropped // The counts in the end record do not match.
		})
	}
}

func (h *simulatedHost) evictSpans() {
	for _, summary := range h.summaries {
		summary.evictedCount = len(summary.spans)
	}
}

func (h *simulatedHost) evictSummaries() {
	h.evictSpans()
	maps.DeleteFunc(h.summaries, func(id model.TraceID, _ *simulatedSummary) bool { return h.pins[id] == nil })
	h.horizon = h.cluster.now
}

func (h *simulatedHost) loseBuffer() {
	h.summaries, h.pins = map[model.TraceID]*simulatedSummary{}, map[model.TraceID]*simulatedPin{}
	h.subscriptions = subscription.NewTable(simulatedFilterBytes)
	h.FirstIncarnation = h.Incarnation == 0
	h.Incarnation++
	h.lastID, h.horizon = h.cluster.random.Uint64()>>1, -model.UnlimitedAge // Incarnations share no pin ID.
	h.losses = nil
	h.addLoss(model.LossInterval{StartAge: model.UnlimitedAge, Reason: model.ReasonBufferLost})
	h.setConnected(h.Connected)
}

func (h *simulatedHost) addLoss(interval model.LossInterval) {
	h.losses = append(h.losses, simulatedLoss{h.cluster.now, interval})
}

func (h *simulatedHost) setConnected(isConnected bool) {
	h.Connected = isConnected
	if isConnected {
		h.LastMessageAt = h.cluster.getEngineTime()
		h.cluster.engine.HandleHostConnected(h.LastMessageAt, h.Key)
	}
}

func (h *simulatedHost) createPin(id model.TraceID) *simulatedPin {
	h.lastID++
	pin := &simulatedPin{id: h.lastID, horizon: h.horizon, requestedAt: h.cluster.now}
	if summary := h.summaries[id]; summary != nil {
		pin.evictedCount = summary.evictedCount
	}
	h.pins[id] = pin
	h.scheduleReminder(id, pin)
	return pin
}

func (h *simulatedHost) scheduleReminder(id model.TraceID, pin *simulatedPin) {
	h.cluster.schedule(reminderInterval, func() {
		if h.pins[id] != pin {
			return
		}
		if h.cluster.now-pin.requestedAt >= reminderInterval {
			h.sendReport(id, pin, model.ReportReminder, false)
		}
		h.scheduleReminder(id, pin)
	})
}

func (h *simulatedHost) handlePin(term uint64, request model.PinRequest) {
	pin := h.pins[request.TraceID]
	if pin == nil {
		pin = h.createPin(request.TraceID)
	}
	pin.triggerIndex, pin.credit = max(pin.triggerIndex, request.TriggerIndex), int(request.Credit)
	pin.term, pin.requestedAt, pin.sentOffset = term, h.cluster.now, pin.releasedOffset
	if request.PinID == pin.id {
		pin.sentOffset = max(pin.sentOffset, request.Offset)
	}
	h.sendReport(request.TraceID, pin, model.ReportAnswer, request.Fetch)
}

func (h *simulatedHost) getHistoryAge(horizon time.Duration) time.Duration {
	return min(h.cluster.now-horizon, model.UnlimitedAge)
}

func (h *simulatedHost) sendReport(id model.TraceID, pin *simulatedPin, kind model.ReportFlags, isFetch bool) {
	report := model.Report{
		TraceID: id, TriggerIndex: pin.triggerIndex, PinID: pin.id, Version: pin.version, Flags: kind,
		HistoryAge: h.getHistoryAge(pin.horizon), ReleasedOffset: pin.releasedOffset,
	}
	pin.sentOffset = max(pin.sentOffset, pin.releasedOffset)
	report.DataOffset = pin.sentOffset
	if summary := h.summaries[id]; summary != nil {
		report.Flags |= summary.flags
		report.SummaryID, report.TraceAge = summary.id, h.cluster.now-summary.createdAt
		report.SeenSpanCount, report.EvictedSpanCount = uint32(len(summary.spans)), uint32(pin.evictedCount)
		report.Visits, report.Calls = slices.Clone(summary.visits), slices.Clone(summary.calls)
		report.Terms = model.AppendTerm(nil, model.TermService, h.Services[0])
		for _, span := range summary.spans[pin.evictedCount:] {
			report.TraceAge = max(report.TraceAge, h.cluster.now-summary.createdAt+span.age)
			fits := len(span.block) <= pin.credit || isFetch && report.Data == nil
			if kind != model.ReportReminder && report.EndOffset == pin.sentOffset && fits {
				report.Data = append(report.Data, span.block...)
				pin.sentOffset, pin.credit = pin.sentOffset+uint64(len(span.block)), pin.credit-len(span.block)
			}
			report.EndOffset += uint64(len(span.block))
		}
	}
	report.SpanBytes = report.EndOffset
	term, incarnation := pin.term, h.Incarnation
	if kind != model.ReportAnswer {
		term = h.cluster.term
	}
	h.cluster.sendToLeader(h, term, func(now time.Duration) { h.cluster.engine.HandleReport(now, h.Key, incarnation, &report) })
}

func (h *simulatedHost) handleRelease(release model.Release) {
	id := release.TraceID
	pin, summary := h.pins[id], h.summaries[id]
	if pin == nil || pin.id != release.PinID {
		return
	}
	isFinal := release.Final && pin.triggerIndex <= release.TriggerIndex
	isDeleted := isFinal && pin.version <= release.Version
	pin.releasedOffset = max(pin.releasedOffset, release.Offset)
	if summary != nil {
		offset := uint64(0)
		for _, span := range summary.spans[pin.evictedCount:] {
			if offset < release.Offset || isDeleted {
				h.cluster.checkReleasedSpan(id, h, span.id)
			}
			offset += uint64(len(span.block))
		}
		if isFinal {
			summary.flags |= model.ReportPreviouslyStored
		}
	}
	if isDeleted {
		delete(h.pins, id)
	} else if isFinal {
		pin.term = 0
		h.sendReport(id, pin, model.ReportReminder, false)
	}
}

func (h *simulatedHost) handleBroadcast(message model.Broadcast) {
	var reply model.BroadcastReply
	reply.Coverage.HistoryAge = h.getHistoryAge(h.horizon)
	for _, loss := range h.losses {
		loss.interval.EndAge = h.cluster.now - loss.end
		loss.interval.StartAge = max(loss.interval.StartAge, loss.interval.EndAge)
		reply.Coverage.Losses = append(reply.Coverage.Losses, loss.interval)
	}
	for id := range h.summaries {
		if slices.Contains(message.Fingerprints, id.Fingerprint()) || slices.Contains(message.LastPassFingerprints, id.Fingerprint()) {
			reply.Matches = append(reply.Matches, id)
		}
	}
	slices.SortFunc(reply.Matches, compareTraceIDs)
	h.subscriptions.HandleBroadcast(h.cluster.now, 1, &message, &reply)
	incarnation := h.Incarnation
	h.cluster.sendToLeader(h, message.Term, func(now time.Duration) {
		h.cluster.engine.HandleBroadcastReply(now, h.Key, incarnation, &reply)
	})
}

func compareTraceIDs(a, b model.TraceID) int { return slices.Compare(a[:], b[:]) }
