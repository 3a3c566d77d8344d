package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A revision stores the exceptions that are final when it is written: losses, the limits of the hosts' history, and past departures.

const (
	// Traces whose periods start within one exceptionStep share a list of exceptions.
	exceptionStep  = 30 * time.Second
	maxCachedLists = 64
)

// Exceptions is a list that many revisions share. It is immutable, and may have some that do not apply to a trace.
type Exceptions struct {
	List    []manifest.Exception
	encoded []byte
}

// Encode returns the value of model.Revision.Shared. Each call returns the same slice, so that a segment stores it once.
func (e *Exceptions) Encode() []byte {
	if e.encoded == nil {
		e.encoded = manifest.EncodeExceptions(e.List)
	}
	return e.encoded
}

// exceptionCache holds lists of exceptions until a host changes, so that a revision costs no time per host.
type exceptionCache map[exceptionsKey]*Exceptions

type exceptionsKey struct {
	since         time.Duration
	isEdgeRequest bool
	withHistory   bool
}

// discardUntil discards the lists to which an exception that ends at until belongs.
func (c exceptionCache) discardUntil(until time.Duration) {
	maps.DeleteFunc(c, func(key exceptionsKey, _ *Exceptions) bool { return key.since <= until })
}

// discardExceptions follows a change of the hosts that have left.
func (t *Tracker) discardExceptions() {
	t.exceptions.discardUntil(manifest.MaxTime)
	t.history.hasChanged = true
}

// GetExceptions returns the final exceptions that can apply to a trace. A host's history matters only at the trigger, after which it
// watches the key, so a revision that only adds late records is written without withHistory.
func (t *Tracker) GetExceptions(facts *manifest.Facts, withHistory bool) *Exceptions {
	key := exceptionsKey{facts.Start.Truncate(exceptionStep), facts.IsEdgeRequest, withHistory}
	if facts.Start <= 0 {
		key.since -= exceptionStep
	}
	if exceptions, exists := t.exceptions[key]; exists {
		return exceptions
	}
	if t.exceptions == nil || len(t.exceptions) == maxCachedLists {
		t.exceptions = exceptionCache{}
	}
	t.exceptions[key] = &Exceptions{List: t.listExceptions(key)}
	return t.exceptions[key]
}

func (t *Tracker) listExceptions(key exceptionsKey) (list []manifest.Exception) {
	if t.history.knownSince != never && key.withHistory {
		list = append(list, manifest.NewLoss(coverage.ForgottenHosts, model.ReasonHistoryExpired, never, t.history.knownSince))
	}
	for _, host := range slices.Concat(t.hosts, t.history.formerHosts) {
		if host == nil {
			continue
		}
		if host.HasLeft && !host.isDepartureOpen {
			list = t.appendSilence(list, host)
		}
		if host.getLatestLoss() >= key.since {
			list = t.appendLosses(list, host, key.withHistory)
		}
	}
	period := manifest.Facts{Start: key.since, IsEdgeRequest: key.isEdgeRequest}
	return slices.DeleteFunc(t.history.appendConflicts(list, key.since), func(exception manifest.Exception) bool { return !exception.Overlaps(&period) })
}

// appendLosses appends what the host has reported that it cannot account for.
func (t *Tracker) appendLosses(dst []manifest.Exception, host *Host, withHistory bool) []manifest.Exception {
	scope := t.getScope(host)
	for listed := range host.iterateLosses {
		exception := manifest.NewLoss(host.Name, listed.Reason, listed.From, listed.To)
		if exception.IsOverflow = listed.IsOverflow; listed.Reason != model.ReasonBufferLost { // An earlier buffer may have had other services.
			exception.Scope = scope
		}
		dst = append(dst, exception)
	}
	if host.HistoryStart != never && withHistory {
		exception := manifest.NewLoss(host.Name, model.ReasonHistoryExpired, never, host.HistoryStart)
		exception.Scope = scope
		dst = append(dst, exception)
	}
	return dst
}

func (t *Tracker) getScope(host *Host) manifest.Scope {
	if host.mayHaveEdgeService(t.declarations) {
		return manifest.ScopeAll
	}
	return manifest.ScopeInterior
}
