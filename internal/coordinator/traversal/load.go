package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// load is a call of Effects.LoadRevisions that has no result yet.
type load struct {
	reminders []reminder
	// isStale says that a traversal started after the load, so the result may lack a revision.
	isStale bool
}

// HandleLoaded passes the result of Effects.LoadRevisions: the trace's revisions in commit order, which the engine
// keeps. The caller must have been the shard's leader when the result was read.
func (e *Engine) HandleLoaded(now time.Duration, id model.TraceID, revisions []model.Revision) {
	e.setTime(now)
	finished, t := e.loads[id], e.traces.findTrace(id)
	delete(e.loads, id)
	switch {
	case finished == nil:
	case t == nil && !finished.isStale:
		e.answerReminders(id, finished.reminders, revisions)
	case t == nil && len(finished.reminders) > 0:
		e.startLoad(id).reminders = finished.reminders
	case t == nil || t.load != loadRunning:
	case finished.isStale:
		e.startLoad(id)
	default:
		t.load = loadDone
		if stored, isValid := decodeLastManifest(revisions); isValid {
			e.restoreTrace(t, &stored, revisions)
		}
		e.reviewTrace(t)
	}
}

// loadRevisions loads the earlier revisions of an active trace, once.
func (e *Engine) loadRevisions(t *trace) {
	if t.load == loadNotStarted && t.storingStatus == 0 {
		t.load = loadRunning
		e.startLoad(t.id)
	}
}

func (e *Engine) startLoad(id model.TraceID) *load {
	running := e.loads[id]
	if running == nil {
		running = new(load)
		e.loads[id] = running
		e.effects.LoadRevisions(id)
	}
	return running
}

// decodeLastManifest returns false if there is no revision that a traversal can continue from. The next revision is
// then numbered 1, and any data that hosts have released counts as lost.
func decodeLastManifest(revisions []model.Revision) (manifest.Manifest, bool) {
	if len(revisions) == 0 {
		return manifest.Manifest{}, false
	}
	stored, err := manifest.Decode(revisions[len(revisions)-1].Manifest)
	return stored, err == nil
}

// restoreTrace replaces the evidence of a trace with that of its last revision, and asks every host again, so that each
// report is judged against what is stored.
func (e *Engine) restoreTrace(t *trace, stored *manifest.Manifest, revisions []model.Revision) {
	pinnedPeers := make([]*peer, len(t.members))
	for index, m := range t.members {
		pinnedPeers[index] = m.peer
	}
	e.discardEvidence(t)
	t.passes = nil // A new member would take a pass that it matched for proof that it held nothing.
	pendingTriggers := t.triggers
	isNamed := func(trigger model.Trigger) bool { return trigger.Name != "" }
	if stored.Status != model.StatusComplete && !slices.ContainsFunc(pendingTriggers, isNamed) {
		e.continueWait(t, stored.Progress.TriggeredAt) // A late span does not repeat a wait that has already failed.
	}
	t.restoreFields(stored, revisions)
	for _, host := range stored.Hosts {
		e.restoreMember(t, host, slices.Contains(stored.Progress.AwaitedHosts, host.Name))
	}
	for _, name := range stored.Progress.AwaitedHosts {
		e.addNamedMember(t, model.HashHostName(name), name)
	}
	for _, call := range stored.Progress.OpenCalls {
		e.restoreCall(t, call)
	}
	for _, p := range pinnedPeers {
		e.addNamedMember(t, p.key, p.name)
	}
	for _, trigger := range pendingTriggers {
		t.triggers = model.MergeTrigger(t.triggers, trigger)
		e.addOrigin(t, trigger)
	}
}

func (t *trace) restoreFields(stored *manifest.Manifest, revisions []model.Revision) {
	header := &revisions[len(revisions)-1].Header
	t.revision, t.acceptedAtUnixMicro, t.triggers = header.Revision, header.AcceptedAtUnixMicro, stored.Triggers
	t.mergeSearchFields(header.StartUnixNano, header.EndUnixNano, header.Terms)
	t.flags, t.spanBytes = stored.Progress.Flags, uint64(stored.Progress.SpanKibibytes)<<10
	t.hasBroadcast = t.hasBroadcast || stored.Broadcast
	t.storedUnverified = stored.Progress.Unverified
	t.wasVerified, t.isAgeUnknown = t.flags&manifest.TraceVerified != 0, t.flags&manifest.TraceAgeLost != 0
	for _, name := range stored.Progress.AwaitedHosts {
		isListed := slices.ContainsFunc(t.storedUnverified, func(host manifest.UnverifiedHost) bool { return host.Name == name })
		if stored.Status == model.StatusIncomplete && !isListed { // The revision proved nothing about this host's history.
			t.storedUnverified = append(t.storedUnverified, manifest.UnverifiedHost{
				Name: name, Reason: model.ReasonUnreachable, Confirmed: true, Required: true,
			})
		}
	}
	t.structure.unscanned = revisions
}

func (e *Engine) restoreMember(t *trace, host manifest.Host, isAwaited bool) {
	m := e.addNamedMember(t, model.HashHostName(host.Name), host.Name)
	m.Host = host
	setCounted(&m.isRunning, host.Flags&manifest.HostRunning != 0, &t.runningCount)
	m.wasStored = !isAwaited && !m.isRunning && (t.wasVerified || t.flags&manifest.TraceHintSpans == 0)
	m.isSealed = m.wasStored
}

func (e *Engine) restoreCall(t *trace, call manifest.OpenCall) {
	edge := t.graph.getEdge(call.ID, false)
	if call.Recorded {
		e.followCall(t, edge, call.Call, call.Caller)
	}
	if call.Visited != 0 {
		t.graph.recordVisit(edge, model.Visit{CallID: call.ID, Caller: call.Caller}, call.Visited, e.addMember(t, call.Caller))
	}
}
