// Package status derives what users see of a trace from its facts and its shard's coverage log. Reads, search, export and backup all
// call Judge, so they agree. It reads no clock and performs no I/O.
//
// A trace is in one phase:
//
//   - unsettled: the leader knows of spans that it has not stored, some host may still report one, or a gap may still close.
//   - overdue: it is unsettled although its status is due. It is incomplete until it settles.
//   - settled: a watermark covers it. It is complete exactly if it has no gap and no exception applies.
//
// Invariants:
//   - A pending trace is judged by the log as it was before the trace became pending. A later watermark may have passed a report that
//     no revision holds yet.
//   - A settled status changes only with a new trigger or revision, when a host returns, when a host with model.RoleIdleExporter
//     fails within its export wait of the period, or when a client's queue overflows while the trace is watched.
//   - A trace is incomplete exactly if it lists a missing host.
package status

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// MaxDelay is the time from a trigger after which its status is due. It leaves a second of the promised 40 s for the commit.
const MaxDelay = 39 * time.Second

// Phase says how far the verification of a trace is.
type Phase uint8

// The package comment describes the phases.
const (
	PhaseUnsettled Phase = iota
	PhaseOverdue
	PhaseSettled
)

// State is a shard's replicated state for one trace, at one moment. The revision that is judged with it must be read afterwards.
type State struct {
	Log *coverage.Log
	// Triggers lists the pending triggers. A nameless one stands for a report that no revision holds yet.
	Triggers []model.Trigger
	// PendingSince is the time of the oldest of them.
	PendingSince time.Duration
	IsDeferred   bool
	// isHeldBack says that Before has returned an earlier version than it was asked for, because the trace is pending.
	isHeldBack bool
}

func (s *State) getView() coverage.View {
	if len(s.Triggers) > 0 {
		return s.Log.GetView(s.PendingSince)
	}
	return s.Log.GetView(manifest.MaxTime)
}

// Before returns the state without new triggers, and without the updates of the log from version on.
func (s State) Before(version time.Duration) State {
	isHeldBack := len(s.Triggers) > 0 && s.PendingSince < version
	if isHeldBack {
		version = s.PendingSince
	}
	return State{Log: s.Log, Triggers: []model.Trigger{{}}, PendingSince: version, isHeldBack: isHeldBack}
}

// MayBeHeldBack reports whether being pending can give a trace a status that it would otherwise have left, which is not complete.
func (s *State) MayBeHeldBack(expected model.Status) bool {
	isNamed := func(trigger model.Trigger) bool { return trigger.Name != "" }
	if expected == model.StatusCollecting && slices.ContainsFunc(s.Triggers, isNamed) {
		return true
	}
	return len(s.Triggers) > 0 && s.Log.HasUpdateSince(s.PendingSince)
}

// WasOverdue reports whether the status of a trace was due before the trace became pending.
func (s *State) WasOverdue(facts *manifest.Facts) bool {
	return facts.DueFrom <= s.getView().GetWatermark().DueUntil
}

// findNewTrigger returns a pending named trigger that stored lacks, or nil.
func (s *State) findNewTrigger(stored *manifest.Manifest) *model.Trigger {
	for index := range s.Triggers {
		if trigger := &s.Triggers[index]; trigger.Name != "" && !trigger.IsResubmissionOf(stored.Triggers) {
			return trigger
		}
	}
	return nil
}

// Judge makes the manifest of a trace's last revision final: it is no longer live, and its Status, Gaps and Exceptions are what
// users see. It does not modify the memory that stored refers to.
func Judge(id model.TraceID, stored *manifest.Manifest, state State) Phase {
	newTrigger := state.findNewTrigger(stored)
	phase := PhaseSettled
	if stored.IsLive {
		phase = applyCoverage(id, stored, state)
	} else if stored.Status == model.StatusCollecting {
		phase = PhaseUnsettled
	}
	if newTrigger != nil && (phase == PhaseSettled || state.IsDeferred || state.WasOverdue(&stored.Facts)) {
		phase = PhaseUnsettled
	}
	switch stored.IsLive = false; phase {
	case PhaseUnsettled:
		stored.Status, stored.FinishedAtUnixMicro = model.StatusCollecting, 0
	case PhaseOverdue:
		handover, _ := state.Log.GetHandover()
		if newTrigger != nil || !handover.Current.Covers(&stored.Facts) || stored.ComputeStatus() == model.StatusComplete {
			stored.Gaps = append(stored.Gaps, describeOverdue(stored, newTrigger))
		}
		if stored.HasGap() && (newTrigger != nil || handover.Current.VerifiedUntil < min(stored.Facts.TriggeredAt, stored.Facts.End)) {
			addExporterHosts(stored)
		}
		stored.Status = model.StatusIncomplete
	case PhaseSettled:
		stored.FinishedAtUnixMicro = cmp.Or(stored.FinishedAtUnixMicro, stored.StoredAtUnixMicro)
	}
	return phase
}

// applyCoverage adds the log's exceptions to a live manifest, and sets its status if it is settled.
func applyCoverage(id model.TraceID, stored *manifest.Manifest, state State) Phase {
	facts, view, latest := &stored.Facts, state.getView(), state.Log.GetWatermark()
	facts.End = state.Log.CorrectTime(facts.End)
	judged := *stored
	addExceptions(&judged, view.AppendExceptions(nil, id, facts))
	gapsDueAt := facts.WaitStart + GetGapWait(&judged)
	if coveredAt, isCovered := view.FindCoveringTime(facts, gapsDueAt); isCovered && stored.Status != model.StatusCollecting {
		*stored = judged
		stored.Status = stored.ComputeStatus()
		stored.FinishedAtUnixMicro = max(coveredAt, stored.StoredAtUnixMicro+max(gapsDueAt-facts.WrittenAt, 0).Microseconds())
		if dueAt := state.Log.FindDueTime(facts); dueAt != 0 && max(dueAt, stored.StoredAtUnixMicro) < stored.FinishedAtUnixMicro { // It was overdue.
			stored.FirstFinishedAtUnixMicro = cmp.Or(stored.FirstFinishedAtUnixMicro, max(dueAt, stored.StoredAtUnixMicro))
		}
		return PhaseSettled
	}
	if facts.DueFrom > latest.DueUntil || stored.Status == model.StatusCollecting {
		*stored = judged
		return PhaseUnsettled
	}
	addExceptions(stored, view.ListOverdueExceptions(id, facts))
	stored.FinishedAtUnixMicro = stored.StoredAtUnixMicro + max(facts.DueFrom+MaxDelay-facts.WrittenAt, 0).Microseconds()
	return PhaseOverdue
}

// describeOverdue names the host of the trigger or record that is not verified. If that is unknown, it names the host that pinned last.
func describeOverdue(stored *manifest.Manifest, newTrigger *model.Trigger) manifest.Missing {
	entry := manifest.Missing{Reason: model.ReasonStillRunning, Cause: manifest.CauseOverdue}
	switch {
	case newTrigger != nil && !newTrigger.FromCoordinator:
		entry.Host = newTrigger.Host
	case stored.Progress.LatestHost != "":
		entry.Host = stored.Progress.LatestHost
	case len(stored.Hosts) > 0:
		entry.Host = slices.MaxFunc(stored.Hosts, func(a, b manifest.Host) int { return cmp.Compare(a.PinnedAtUnixMicro, b.PinnedAtUnixMicro) }).Name
	case len(stored.Triggers) > 0:
		entry.Host = stored.Triggers[0].Host
	}
	return entry
}

// addExporterHosts follows describeOverdue. It names each other host of the trace with a stock SDK, whose exporter may still hold
// the absent span.
func addExporterHosts(stored *manifest.Manifest) {
	first := stored.Gaps[len(stored.Gaps)-1]
	for index := range stored.Hosts {
		if host := &stored.Hosts[index]; host.Flags&manifest.HostUncounted != 0 && host.Name != first.Host {
			stored.Gaps = append(stored.Gaps, manifest.Missing{Host: host.Name, Reason: first.Reason, Cause: first.Cause})
		}
	}
}

// JudgeRevision applies Judge to the last revision of a trace, and also sets the gap in its header.
func JudgeRevision(revision *model.Revision, state State) (Phase, error) {
	stored, err := manifest.Read(revision)
	if err != nil {
		return PhaseSettled, err
	}
	wasLive, storedStatus := stored.IsLive, stored.Status
	phase := Judge(revision.Header.TraceID, &stored, state)
	if wasLive || stored.Status != storedStatus {
		stored.Write(revision)
	}
	revision.Header.Gap = GetGap(&stored, revision.Header.SpanCount)
	return phase, nil
}

// JudgeSuperseded gives a revision the status that it had when its successor was started. It is collecting if it had none.
func JudgeSuperseded(revision, successor *model.Revision, log *coverage.Log) error {
	stored, err := manifest.Read(revision)
	if err != nil || !stored.IsLive {
		return err
	}
	next, err := manifest.Decode(successor.Manifest)
	if err != nil {
		return err
	}
	state := State{Log: log}.Before(next.Facts.DueFrom)
	if !log.HasVersion(next.Facts.DueFrom) {
		state = State{Log: log}
	}
	hadStatus := next.Facts.DueFrom != stored.Facts.DueFrom && stored.Status != model.StatusCollecting
	if Judge(revision.Header.TraceID, &stored, state); !hadStatus {
		markCollecting(&stored)
	} else if stored.Status == model.StatusCollecting { // The leader saw an update that had not committed yet.
		stored.Status = stored.ComputeStatus()
	}
	stored.FinishedAtUnixMicro = min(stored.FinishedAtUnixMicro, next.StoredAtUnixMicro-1) // An export's destination orders by it.
	stored.Write(revision)
	return nil
}

// Detach makes a live revision final whose coverage log is lost.
func Detach(revision *model.Revision) error {
	stored, err := manifest.Read(revision)
	if err != nil || !stored.IsLive {
		return err
	}
	unknown := manifest.NewLoss(coverage.ForgottenHosts, model.ReasonHistoryExpired, manifest.MinTime, manifest.MaxTime)
	if stored.IsLive, stored.Exceptions = false, append(stored.Exceptions, unknown); stored.Status != model.StatusCollecting {
		stored.Status = model.StatusIncomplete
	}
	stored.Write(revision)
	return nil
}

// JudgeSettled is JudgeRevision for a copy that outlasts the wait, as in an export or a backup. A revision that is not settled becomes
// collecting, even if it is overdue. It reports whether waiting would change nothing.
func JudgeSettled(revision *model.Revision, state State) (isFinal bool) {
	stored, err := manifest.Read(revision)
	if err != nil || !stored.IsLive {
		return true
	}
	isPartial := stored.Status == model.StatusCollecting
	phase := Judge(revision.Header.TraceID, &stored, state)
	if phase != PhaseSettled {
		markCollecting(&stored)
	}
	stored.Write(revision)
	// The status can change when the trace stops being pending, with no new revision and no further update of the log.
	mayChange := state.isHeldBack && state.Log.MayHaveChanged(state.PendingSince, revision.Header.TraceID, &stored.Facts, true)
	return phase == PhaseSettled && !mayChange || isPartial
}

func markCollecting(judged *manifest.Manifest) {
	judged.Status, judged.FinishedAtUnixMicro = model.StatusCollecting, 0
	judged.Gaps = slices.DeleteFunc(judged.Gaps, func(gap manifest.Missing) bool { return gap.Cause == manifest.CauseOverdue })
}
