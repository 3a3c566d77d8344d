package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// HandleCommitted says that the revisions of these traces from Effects.StoreRevision are committed. The caller has
// already added every trigger that precedes them in the log.
func (e *Engine) HandleCommitted(now time.Duration, ids ...model.TraceID) {
	e.setTime(now)
	for batch := range slices.Chunk(ids, PrefetchBatchLength) {
		var accesses [PrefetchBatchLength]Access
		for index, id := range batch {
			accesses[index].TraceID = id
		}
		e.PrefetchTraces(accesses[:len(batch)])
		for _, id := range batch {
			e.applyCommit(id)
		}
	}
}

func (e *Engine) applyCommit(id model.TraceID) {
	t := e.traces.findTrace(id)
	if t == nil || t.storingStatus == 0 {
		return
	}
	status, hasLaterTrigger := t.storingStatus, t.triggerIndex > t.storedTriggerIndex
	t.storingStatus = 0
	for _, m := range t.members {
		if m.release.pinID != 0 {
			e.release = model.Release{
				TraceID: id, TriggerIndex: t.storedTriggerIndex, PinID: m.release.pinID, Version: m.release.version,
				Offset: m.release.offset, Final: m.release.isFinal && !hasLaterTrigger,
			}
			e.effects.SendRelease(m.peer.key, &e.release)
		}
	}
	switch {
	case status == model.StatusCollecting:
		e.reviewTrace(t)
	case hasLaterTrigger:
		t.load = loadNotStarted // The trace continues as if the trigger had arrived after the commit.
		e.loadRevisions(t)
		e.reviewTrace(t)
	default:
		if status == model.StatusComplete {
			e.stats.CompleteTraces++
		}
		e.removeTrace(t)
	}
}

func (e *Engine) storeCollectingRevision(t *trace) {
	if t.needsSettling() || t.graph.unmatchedCount > 0 {
		e.scanSpans(t) // The data leaves memory, and the finish may need its structure.
	} else {
		t.structure.isPartial = true
	}
	e.describeTrace(t, false)
	e.storeRevision(t)
}

func (e *Engine) storeFinishedRevision(t *trace, findings manifest.Findings, unverified []manifest.UnverifiedHost) {
	if t.hasFinalAge(findings.Gaps, unverified) {
		t.flags |= manifest.TraceVerified
	}
	e.describeTrace(t, true)
	e.manifest.Progress.Unverified = unverified
	e.manifest.Finish(findings)
	if t.needsSettling() || len(unverified) > 0 || !t.isQuiescent() {
		t.addTerm(model.TermLastPass, nil)
		e.scheduleLastPass(t.id, &e.manifest, t.triggeredAt, t.requestStart, func(peers []uint32) []uint32 {
			for _, m := range t.members {
				if m.hasAge && !m.isAwaited() {
					peers = append(peers, m.peer.number)
				}
			}
			return peers
		})
	}
	e.storeRevision(t)
}

// describeTrace sets e.manifest to the manifest of a collecting revision.
func (e *Engine) describeTrace(t *trace, isFinishing bool) {
	result := &e.manifest
	result.Status, result.Evidence, result.Broadcast = model.StatusCollecting, manifest.EvidenceExact, t.hasBroadcast
	result.StoredAtUnixMicro = e.options.GetWallTime().UnixMicro()
	result.Triggers, result.Hosts, result.Missing, result.Warnings = result.Triggers[:0], result.Hosts[:0], nil, nil
	result.Progress = manifest.Progress{
		Flags: t.flags, SpanKibibytes: uint32(t.spanBytes >> 10), TriggeredAt: e.getShardTime(t.waitStart),
		OpenCalls: t.graph.appendOpenCalls(nil), Unverified: t.storedUnverified,
	}
	if t.graph.indirectCount > 0 {
		result.Progress.Flags |= manifest.TraceIndirectCall
	}
	for _, trigger := range t.triggers {
		if trigger.Name != "" {
			result.Triggers = append(result.Triggers, trigger)
		}
	}
	for _, m := range t.members {
		if m.hasSkipped && t.revision == 0 {
			m.Flags |= manifest.HostHistoryExpired // Retention deleted the revision that the release referred to.
		}
		if m.isAwaited() && !m.isDelivered() || isFinishing && m.isRunning && e.isDown(t, m.peer.key) {
			result.Progress.AwaitedHosts = append(result.Progress.AwaitedHosts, m.Name)
		}
		if m.SummaryTag != 0 || m.Flags != 0 || m.endOffset > 0 {
			m.manifestIndex = uint32(len(result.Hosts))
			result.Hosts = append(result.Hosts, m.Host)
		}
	}
	if t.flags&manifest.TraceHintSpans != 0 || len(result.Hosts) == 0 {
		result.Evidence = manifest.EvidenceInferred
	}
}

// storeRevision stores e.manifest with the held data, and prepares the releases that follow its commit.
func (e *Engine) storeRevision(t *trace) {
	t.revision++
	t.storingStatus, t.storedTriggerIndex = e.manifest.Status, t.triggerIndex
	revision := &e.revision
	revision.Header = model.TraceHeader{
		TraceID: t.id, Revision: t.revision, Status: e.manifest.Status, ConfirmedLoss: e.manifest.HasConfirmedLoss(),
		AcceptedAtUnixMicro: t.acceptedAtUnixMicro, StartUnixNano: t.startUnixNano, EndUnixNano: t.endUnixNano,
		HostCount: uint32(len(e.manifest.Hosts)), Terms: append(revision.Header.Terms[:0], t.terms...),
	}
	for index, trigger := range e.manifest.Triggers {
		if index == 0 || trigger.Name != e.manifest.Triggers[index-1].Name {
			revision.Header.Terms = model.AppendTerm(revision.Header.Terms, model.TermTrigger, trigger.Name)
		}
	}
	for _, m := range t.members {
		revision.Header.SpanCount += m.SpanCount
		m.release = pendingRelease{}
		if t.storingStatus != model.StatusCollecting {
			m.prepareRelease(!m.isUnfetched)
		}
	}
	if t.flags&manifest.TraceHintSpans != 0 && !t.structure.isPartial {
		revision.Header.SpanCount = t.structure.countDistinctSpans() // Hosts also count the spans that an SDK sent again.
	}
	revision.Manifest, revision.Data = e.manifest.Append(revision.Manifest[:0]), revision.Data[:0]
	for _, held := range t.chunks {
		revision.Data = append(revision.Data, model.HostData{HostIndex: held.member.manifestIndex, Blocks: held.blocks})
		if t.storingStatus == model.StatusCollecting {
			held.member.prepareRelease(false)
		}
	}
	e.effects.StoreRevision(revision, t.triggerIndex)
	clear(revision.Data)
	e.dropChunks(t)
}

func (m *member) prepareRelease(isFinal bool) {
	m.release = pendingRelease{pinID: m.pinID, offset: m.offset, version: m.version, isFinal: isFinal}
}
