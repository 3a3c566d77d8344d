package collect_test

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	edgeService   = "edge"
	outsideSpanID = 1 << 40 // The parent of its entry spans.
)

// simulatedRequest is the oracle's record of what a request wrote, or will write.
type simulatedRequest struct {
	*committedTrace
	cluster        *simulatedCluster
	hasClientSpans bool
	isEdgeRequest  bool // Each visit with no call is an attempt of a caller outside the fleet.
	maxPadding     int
	lastID         uint64
	visits         []*simulatedVisit
	lastRecordAt   time.Duration

	triggers []simulatedTrigger
	// finishedCount is the count of triggers that have a finished revision.
	finishedCount     int
	hasCompletedWhole bool
	// declaredSpans holds the ended spans that were absent from a revision that listed their host.
	declaredSpans map[uint64]bool
}

// simulatedTrigger is a committed trigger with a name.
type simulatedTrigger struct {
	source      string
	committedAt time.Duration
}

// simulatedVisit is one execution on one host, and the call that led to it.
type simulatedVisit struct {
	host       *simulatedHost
	start, end time.Duration
	spanID     uint64
	spans      []writtenSpan
	callCount  uint32
	call       *simulatedCall // Nil for the root.
	isKilled   bool           // Its process died before it had exported the end.
	killedAt   time.Duration  // Zero unless a random fault set isKilled.
}

type writtenSpan struct {
	id      uint64
	endedAt time.Duration
}

type simulatedCall struct {
	caller                                         *simulatedVisit
	sentAt                                         time.Duration
	isProxied, isMessage, isUnrecorded, isTimedOut bool

	id           model.CallID // Zero if the call carries no breadcrumb.
	parentSpanID uint64
}

func (c *simulatedCluster) addRequest() *simulatedRequest {
	return &simulatedRequest{committedTrace: c.addTrace(), cluster: c, declaredSpans: map[uint64]bool{}}
}

// deliverRecord runs add when a record that a visit wrote at writtenAt reaches its agent.
func (r *simulatedRequest) deliverRecord(visit *simulatedVisit, writtenAt time.Duration, add func()) {
	host := visit.host
	delay := inputDelays[host.input] * 2 / 3
	if host.input == model.InputStock {
		delay = r.cluster.drawDuration(r.cluster.drawDuration(5 * time.Second))
	}
	r.cluster.scheduleAt(writtenAt+delay, func() {
		if !visit.isKilled {
			r.lastRecordAt = r.cluster.now
			add()
		}
	})
}

func (r *simulatedRequest) addSpan(visit *simulatedVisit, parent uint64, kind otlp.SpanKind, endedAt time.Duration) uint64 {
	r.lastID++
	span := simulatedSpan{id: r.lastID, parent: parent, kind: kind, endedAt: endedAt, padding: r.maxPadding - r.cluster.random.IntN(r.maxPadding/2+1)}
	span.isEdgeEntry = parent == outsideSpanID
	visit.spans = append(visit.spans, writtenSpan{span.id, endedAt})
	r.deliverRecord(visit, endedAt, func() { visit.host.addSpan(r.id, visit.start, span) })
	return span.id
}

// announceRole registers a role when the visit starts, which only a connected host can do.
func (r *simulatedRequest) announceRole(visit *simulatedVisit, role model.HostRoles) {
	r.cluster.scheduleAt(visit.start, func() {
		if host := visit.host; host.session != nil && host.Roles&role == 0 {
			host.Roles |= role
			r.cluster.publishRegistry()
		}
	})
}

// addVisit plans the records of a visit that serves call, or of the root.
func (r *simulatedRequest) addVisit(host *simulatedHost, call *simulatedCall, start, end time.Duration) *simulatedVisit {
	visit := &simulatedVisit{host: host, start: start, end: end, call: call}
	r.visits = append(r.visits, visit)
	inbound, parentSpanID := model.Visit{Flags: model.VisitRoot}, uint64(0)
	if call == nil && r.isEdgeRequest {
		inbound, parentSpanID = model.Visit{Flags: model.VisitRemoteParent, ParentSpanID: encodeSpanID(outsideSpanID)}, outsideSpanID
	} else if call != nil {
		inbound, parentSpanID = model.Visit{CallID: call.id, Caller: call.caller.host.key}, call.parentSpanID
		if call.id == 0 || host.input == model.InputStock {
			inbound = model.Visit{Flags: model.VisitRemoteParent, ParentSpanID: encodeSpanID(parentSpanID)}
			r.announceRole(visit, model.RoleUnlinked)
		}
		if call.isMessage {
			inbound.Flags |= model.VisitMessage
			r.announceRole(visit, model.RoleConsumer)
		}
	}
	visit.spanID = r.addSpan(visit, parentSpanID, otlp.SpanKindServer, end)
	r.cluster.logEvent("trace %d: span %d with parent %d on %s (input %d) from %v to %v, call %+v", r.id[15], visit.spanID, parentSpanID, host.Name, host.input, start, end, call.describe())
	if host.input != model.InputStock {
		event := model.Event{TraceID: r.id, Kind: model.EventVisitStart, VisitID: visit.spanID, Visit: inbound}
		r.deliverRecord(visit, start, func() { host.addVisit(start, event) })
		r.deliverRecord(visit, end+1, func() {
			event.Kind, event.SpanCount, event.CallCount = model.EventVisitEnd, uint32(len(visit.spans)), visit.callCount
			host.addVisit(start, event)
		})
	}
	return visit
}

func (c *simulatedCall) describe() (description simulatedCall) {
	if c != nil {
		description = *c
		description.caller = nil
	}
	return description
}

// addCall plans the caller's records of a call that reaches callee.
func (r *simulatedRequest) addCall(call simulatedCall, callee *simulatedHost) *simulatedCall {
	caller := call.caller
	switch call.parentSpanID = caller.spanID; {
	case call.isUnrecorded:
		return &call
	case r.hasClientSpans && call.isMessage:
		call.parentSpanID = r.addSpan(caller, caller.spanID, otlp.SpanKindProducer, call.sentAt)
	case r.hasClientSpans:
		call.parentSpanID = r.addSpan(caller, caller.spanID, otlp.SpanKindClient, caller.end)
	}
	if caller.host.input == model.InputStock {
		return &call
	}
	r.lastID++
	call.id = model.CallID(r.lastID)
	caller.callCount++
	record := model.Call{ID: call.id, SpanID: encodeSpanID(call.parentSpanID)}
	result := record
	switch {
	case call.isMessage:
		record.Flags, result.Flags = model.CallMessage, model.CallMessage
	case caller.host.input != model.InputLibrary || callee.input != model.InputLibrary:
	case !call.isProxied:
		record.Callee, record.Flags = callee.key, model.CallDirect
		result = record
	default:
		if record.Flags = model.CallAwaitingResult; !call.isTimedOut {
			result.Callee = callee.key
		}
	}
	r.deliverRecord(caller, call.sentAt, func() { caller.host.addCall(r.id, record) })
	r.deliverRecord(caller, caller.end, func() { caller.host.addCall(r.id, result) })
	return &call
}

func (r *simulatedRequest) trigger(source string) {
	c := r.cluster
	c.scheduleOnLeader(c.now, c.term, func() {
		c.logEvent("trace %d: trigger on %s", r.id[15], source)
		r.triggers = append(r.triggers, simulatedTrigger{source: source, committedAt: c.now})
		r.submitAttempt(len(r.triggers) - 1)
	})
}

// resubmitTrigger repeats the latest trigger if its source has sent no other. A trace keeps one ID for each name and source.
func (r *simulatedRequest) resubmitTrigger() {
	c := r.cluster
	c.scheduleOnLeader(c.now, c.term, func() {
		last := len(r.triggers) - 1
		hasSameSource := func(trigger simulatedTrigger) bool { return trigger.source == r.triggers[last].source }
		if last >= 0 && !slices.ContainsFunc(r.triggers[:last], hasSameSource) {
			c.logEvent("trace %d: resubmission", r.id[15])
			r.submitAttempt(last)
		}
	})
}

func (r *simulatedRequest) submitAttempt(index int) {
	source := r.triggers[index].source
	r.cluster.commitTrigger(r.id, model.Trigger{ID: model.TriggerID(index + 1), Name: "slow", Host: source, FromCoordinator: source == "coordinator"})
}

func encodeSpanID(id uint64) [8]byte { return [8]byte(binary.BigEndian.AppendUint64(nil, id)) }
