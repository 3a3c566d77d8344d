package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const (
	// Traces whose periods start within one exceptionStep share a list of exceptions.
	exceptionStep  = 30 * time.Second
	maxCachedLists = 64
	// maxCurrentLag is the most by which the reported input of a host with no fault is behind.
	maxCurrentLag = 1500 * time.Millisecond
	// ForgottenHosts stands for the hosts that left the fleet before the shard's knowledge of it begins.
	ForgottenHosts = "(forgotten hosts)"
)

// exceptionCache holds lists of exceptions until a host changes, so that a trace's status costs no time per host.
type exceptionCache map[exceptionsKey]*manifest.Exceptions

type exceptionsKey struct {
	since          time.Duration
	exportWait     time.Duration
	includeAwaited bool
	declarations   *settings.Matcher
}

// discardUntil discards the lists to which an exception that ends at until belongs.
func (c exceptionCache) discardUntil(until time.Duration) {
	maps.DeleteFunc(c, func(key exceptionsKey, _ *manifest.Exceptions) bool { return key.since <= until || key.includeAwaited })
}

// discardExceptions follows a change of the hosts that are not awaited.
func (t *Tracker) discardExceptions() {
	t.exceptions.discardUntil(manifest.MaxTime)
	t.history.hasChanged = true
}

// GetExceptions returns the exceptions that can apply to a period from start on. They include an awaited host only
// if includeAwaited is set and the host has not reached GetCurrentTime. A caller that does not set it has had zero from EstimateWait.
func (t *Tracker) GetExceptions(start time.Duration, includeAwaited bool) *manifest.Exceptions {
	return t.GetEdgeExceptions(start, includeAwaited, nil, 0)
}

// GetCurrentTime returns a time up to which each host with no fault has answered the feed and reported its input.
func (t *Tracker) GetCurrentTime() time.Duration {
	return t.summary.refreshedAt - t.summary.inputDelay - maxCurrentLag - t.GetInterval()
}

// GetEdgeExceptions is GetExceptions with two independent adjustments, for edge requests and for traces with a message.
//
// declarations is not nil for an edge request. The first model.LateWindow of its period only stands for earlier attempts of an
// outside caller. Each of those entered through an edge service, so the hosts of those services prove that there was none, and
// the history of any other host need only cover the rest of the period.
//
// exportWait is positive for a trace with a message, whose consumer may be a stock SDK that has not exported yet. The exceptions
// of a silent host then start as early as if its own export wait were at least exportWait.
func (t *Tracker) GetEdgeExceptions(start time.Duration, includeAwaited bool, declarations *settings.Matcher, exportWait time.Duration) *manifest.Exceptions {
	key := exceptionsKey{(start - exceptionStep).Truncate(exceptionStep), exportWait, includeAwaited, declarations}
	if start > 0 {
		key.since = start.Truncate(exceptionStep)
	}
	if includeAwaited {
		t.hasTimedOut, t.timedOutAt = true, t.summary.refreshedAt
	}
	if exceptions, exists := t.exceptions[key]; exists {
		return exceptions
	}
	var list []manifest.Exception
	if knownSince := t.history.knownSince; knownSince >= key.since {
		list = append(list, manifest.Exception{
			Host: ForgottenHosts, Reason: model.ReasonHistoryExpired, Roles: model.RoleUnlinked, From: never, To: knownSince, AcknowledgedAt: manifest.MaxTime,
		})
	}
	for _, host := range slices.Concat(t.hosts, t.history.formerHosts) {
		if host == nil {
			continue
		}
		firstIndex := len(list)
		list = host.appendExceptions(list, key.since, includeAwaited && t.isLagging(host))
		host.applyExportWait(list[firstIndex:], exportWait)
		if declarations != nil && host.HistoryStart >= key.since && host.HistoryStart != never && !host.mayHaveEdgeService(declarations) {
			list[len(list)-1].To -= model.LateWindow // The exception for the history is the last one.
		}
	}
	list = t.history.appendConflicts(list, key.since)
	if t.exceptions == nil || len(t.exceptions) == maxCachedLists {
		t.exceptions = exceptionCache{}
	}
	t.exceptions[key] = manifest.NewExceptions(list)
	return t.exceptions[key]
}

// applyExportWait starts the exceptions for the silence of h as early as if its own export wait were at least exportWait.
func (h *Host) applyExportWait(exceptions []manifest.Exception, exportWait time.Duration) {
	if exportWait <= h.ExportWait || h.HasLeft && !h.IsExpired {
		return
	}
	for index := range exceptions {
		if exception := &exceptions[index]; exception.Reason == model.ReasonUnreachable && exception.From != manifest.MaxTime {
			exception.From = max(exception.From-(exportWait-h.ExportWait), never)
		}
	}
}

// ExplainAbsence returns why the host with this name may lack a record of a trace, or the empty reason.
func (t *Tracker) ExplainAbsence(name string, facts *manifest.Facts) model.Reason {
	var buffer [4]manifest.Exception
	exceptions := t.GetHost(name).appendExceptions(buffer[:0], facts.Start, false)
	for index := range exceptions {
		if facts.IsAffectedBy(&exceptions[index]) {
			return exceptions[index].Reason
		}
	}
	return ""
}
