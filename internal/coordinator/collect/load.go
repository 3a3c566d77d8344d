package collect

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// This file continues a trace from its last revision.

// maxLateLoads limits the loads for late reports. A host that returns can have records of very many traces, which its pins keep safe.
const maxLateLoads = 512

// lateLoads holds the traces that no new trigger waits for.
type lateLoads struct {
	queue        []*trace
	loadingCount int
}

func (e *Engine) queueLateLoad(t *trace) {
	switch {
	case len(t.submissions) > 0 && t.submissions[len(t.submissions)-1].progress == submissionNew:
		e.startLoad(t, Load{NeedsReadIndex: true})
	case e.now < t.writeAt && !t.queue.isUrgent:
		e.timers.scheduleReview(t, t.writeAt)
	case !t.isLoadQueued:
		t.isLoadQueued, e.lateLoads.queue = true, append(e.lateLoads.queue, t)
	}
}

func (e *Engine) startLateLoads() {
	for len(e.lateLoads.queue) > 0 && e.lateLoads.loadingCount < maxLateLoads {
		t := popFront(&e.lateLoads.queue)
		if t.isLoadQueued = false; t.state == stateQueued {
			setCounted(&t.isLateLoad, true, &e.lateLoads.loadingCount)
			e.startLoad(t, Load{NeedsReadIndex: true})
		}
	}
}

func (e *Engine) startLoad(t *trace, load Load) {
	load.TraceID = t.id
	e.setState(t, stateLoading)
	e.effects.LoadRevisions(load)
}

// HandleLoaded passes the result of Effects.LoadRevisions: the trace's revisions in commit order, as they are stored.
func (e *Engine) HandleLoaded(now time.Duration, load Load, revisions []model.Revision) {
	e.now = now
	t := e.traces[load.TraceID]
	setCounted(&t.isLateLoad, false, &e.lateLoads.loadingCount)
	switch {
	case load.WithData && !load.IsScanned:
		t.evidence.ResetStructure()
		e.scanRevisions(t, revisions)
	case load.WithData:
	case len(revisions) > 0:
		// Without a readable revision the next one is numbered 1, and any data that hosts have released counts as lost.
		stored, _ := manifest.Read(&revisions[len(revisions)-1])
		t.last = lastRevision{header: revisions[len(revisions)-1].Header, manifest: &stored}
	default:
		t.last = lastRevision{}
	}
	e.setState(t, stateOpen)
	e.reviewTrace(t)
}

// HandleLoadedRevision passes one revision of a load with data that is too large to hold at once. isFirst starts the scan, or
// repeats it after a failed read. HandleLoaded follows the last one, with Load.IsScanned and no revisions.
func (e *Engine) HandleLoadedRevision(now time.Duration, load Load, revision model.Revision, isFirst bool) {
	e.now = now
	t := e.traces[load.TraceID]
	if isFirst {
		t.evidence.ResetStructure()
	}
	e.scanRevisions(t, []model.Revision{revision})
}

// scanRevisions adds the structure of stored spans.
func (e *Engine) scanRevisions(t *trace, revisions []model.Revision) {
	for index := range revisions {
		stored, _ := manifest.Decode(revisions[index].Manifest)
		for _, data := range revisions[index].Data {
			if int(data.HostIndex) >= len(stored.Hosts) { // The absent spans show as gaps.
				continue
			}
			host := &stored.Hosts[data.HostIndex]
			partIndex := e.addMember(t, e.tracker.GetHost(host.Name))
			if t.evidence.Parts[partIndex].SummaryTag == 0 { // Only an independent earlier collection met the host.
				t.evidence.AddFlags(partIndex, host.Flags&manifest.HostUncounted|manifest.HostUnlinked)
			}
			e.scanner.ScanBlocks(&t.evidence, partIndex, data.Blocks)
		}
	}
}

// activateTrace gives an open trace a collection with all its triggers and reports. It returns false if the trace has no trigger.
func (e *Engine) activateTrace(t *trace) bool {
	if t.collection == nil {
		isNamed := func(added *submission) bool { return added.Name != "" }
		if t.last.manifest == nil && !slices.ContainsFunc(t.submissions, isNamed) {
			if !e.awaitGrant(t) {
				e.discardTrace(t)
			}
			return false
		}
		e.PromoteTrace(t.id) // Otherwise a deferred trigger would hide the status.
		e.attachCollection(t)
		t.facts = manifest.Facts{Start: e.now - model.LateWindow, End: never, TriggeredAt: never, FedAt: never, DueFrom: t.openedAt, WaitStart: t.openedAt}
		t.previous = previousRevision{acceptedAtUnixMicro: t.last.header.AcceptedAtUnixMicro, facts: manifest.Facts{WrittenAt: manifest.MaxTime}}
		if t.last.manifest != nil && t.last.manifest.Status != 0 {
			stored := *t.last.manifest
			e.restoreRevision(t, &stored)
		}
		t.hasStaleAnswers = slices.ContainsFunc(t.submissions, func(added *submission) bool {
			return e.now-added.fedAt > feed.OverwriteRetention && !t.isResubmission(added)
		})
	} else if t.logState != logIdle && !t.isModified() {
		e.startRound(t)
	}
	t.hasStaleAnswers = t.hasStaleAnswers || e.hasLostKey(t)
	e.applySubmissions(t)
	e.foldQueue(t)
	return true
}

// restoreRevision gives an empty collection the records of stored, which is a copy of the manifest of t.last.
func (e *Engine) restoreRevision(t *trace, stored *manifest.Manifest) {
	isResumed := len(t.submissions) > 0 && t.submissions[0].resumed != nil
	if t.wasWatched = !stored.IsLive || !isResumed; !stored.IsLive {
		e.adoptFinalRevision(t, stored)
	}
	stored.Facts.End = e.tracker.CorrectTime(stored.Facts.End)
	t.evidence.Restore(stored, &t.last.header, t.last.structure)
	t.facts, t.triggers, t.latestHost = stored.Facts, append(t.triggers, stored.Triggers...), stored.Progress.LatestHost
	t.previous = describePrevious(&t.last.header, stored)
	for index := range stored.Hosts {
		t.members = append(t.members, member{peer: e.fetcher.getPeer(e.tracker.GetHost(stored.Hosts[index].Name))})
	}
	for _, name := range stored.Progress.AwaitedHosts {
		m := e.expectReport(t, e.tracker.GetHost(name))
		m.sessionCount = m.getHost().SessionCount - 1 // checkMembers sends the request.
	}
	e.startRound(t)
}

func describePrevious(header *model.TraceHeader, stored *manifest.Manifest) previousRevision {
	return previousRevision{
		number: header.Revision, acceptedAtUnixMicro: header.AcceptedAtUnixMicro, status: stored.Status, facts: stored.Facts,
		gaps: stored.Gaps, exceptions: stored.Exceptions, awaitedHosts: stored.Progress.AwaitedHosts, storedAtUnixMicro: stored.StoredAtUnixMicro,
		firstFinishedAtUnixMicro: stored.FirstFinishedAtUnixMicro, watchedUntilUnixMicro: stored.WatchedUntilUnixMicro, grantedAtUnixMicro: stored.GrantedAtUnixMicro,
	}
}

// startRound restarts the time for a status if users could see one before the trace was opened again.
func (e *Engine) startRound(t *trace) {
	previous := &t.previous
	if previous.status == model.StatusCollecting || previous.number == 0 || t.facts.DueFrom >= t.openedAt {
		return
	}
	// Without a submission, only the log before openedAt decides. A judgement takes time for each failed host, and a waiting trace has many reviews.
	if len(t.submissions) == 0 {
		if previous.judgedBefore == t.openedAt || previous.facts.WrittenAt != manifest.MaxTime && previous.facts.WrittenAt > t.openedAt {
			return
		}
		previous.judgedBefore = t.openedAt
	}
	judged := manifest.Manifest{
		Status: previous.status, IsLive: previous.facts.WrittenAt != manifest.MaxTime, Facts: previous.facts, Gaps: previous.gaps,
		Exceptions: previous.exceptions, StoredAtUnixMicro: previous.storedAtUnixMicro,
	}
	state := status.State{Log: e.tracker.GetCoverage()}.Before(t.openedAt)
	if len(t.submissions) > 0 { // A submission may have overtaken an update.
		state = e.effects.GetTraceState(t.id).Before(t.openedAt)
	}
	isTriggered := slices.ContainsFunc(t.submissions, func(added *submission) bool { return added.Name != "" && !added.IsResubmissionOf(t.triggers) })
	if status.Judge(t.id, &judged, state) != status.PhaseSettled && (!isTriggered || !state.WasOverdue(&previous.facts)) {
		return
	}
	if t.facts.DueFrom = t.openedAt; judged.Status == model.StatusComplete { // A late span does not repeat a wait that has failed.
		t.facts.WaitStart = t.openedAt
	}
	if previous.firstFinishedAtUnixMicro == 0 {
		previous.firstFinishedAtUnixMicro = cmp.Or(judged.FirstFinishedAtUnixMicro, judged.FinishedAtUnixMicro)
	}
}
