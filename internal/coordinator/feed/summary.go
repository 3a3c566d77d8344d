package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const (
	// MaxLag is the lag at which the watermark stops waiting for a host.
	MaxLag = 10 * time.Second
	// maxInputLag is the same for a host that answers but is behind with its input. It leaves the export wait before a status is due.
	maxInputLag = 30 * time.Second
	// A host is responsive up to a lag of maxResponsiveLag. It is current if that also holds with the delay of its input.
	maxResponsiveLag = 500 * time.Millisecond

	refreshDelayPerHost = 10 * time.Microsecond
)

// summary is the state of all hosts at one moment, so that a trace costs no time per host.
type summary struct {
	refreshedAt, inputDelay                 time.Duration
	isStale, areWaitsStale                  bool
	areAllKeysReserved, areMostHostsCurrent bool
	// currentUntil is the time at which the first current host that follows no gateway stops being one, unless it answers.
	currentUntil time.Duration
	// maxExportWait is the longest export wait.
	maxExportWait time.Duration

	// watermark is the proof of the slowest awaited host, and current that of the slowest current host.
	watermark, current manifest.Proof
	// answeredUntil, collectedUntil and reportedUntil are the results of GetAnsweredTime, GetCollectedTime and GetReportedTime.
	answeredUntil, collectedUntil, reportedUntil time.Duration
	// lostAnswersUntil caches HasLostAnswersSince, and is manifest.MaxTime until that is called.
	lostAnswersUntil time.Duration
}

// Refresh updates the state from which the times of the fleet are computed, if that is due. inputDelay is the time for
// which acks may have waited at the leader, which is not the hosts' lag.
func (t *Tracker) Refresh(now, inputDelay time.Duration) {
	age := now - t.summary.refreshedAt
	isStale := t.summary.isStale || now-inputDelay > t.summary.currentUntil
	if age >= waitingInterval || isStale && age >= refreshDelayPerHost*time.Duration(len(t.individuals)) {
		t.refreshSummary(now, inputDelay)
		t.discardExpiredOverwrites(now)
	}
}

func (t *Tracker) refreshSummary(now, inputDelay time.Duration) {
	s := &t.summary
	s.refreshedAt, s.inputDelay, s.isStale, s.lostAnswersUntil = now, inputDelay, false, manifest.MaxTime
	s.areAllKeysReserved = t.options.Log.countWindowKeys(now) <= t.getReservedKeyLimit()
	if s.areWaitsStale {
		s.maxExportWait, s.areWaitsStale = 0, false
		for _, host := range t.hosts {
			if host != nil && !host.HasLeft {
				s.maxExportWait = max(s.maxExportWait, host.ExportWait)
			}
		}
	}
	s.watermark = newUniformProof(t.sentAt)
	responsiveLag := maxResponsiveLag + t.GetInterval() - t.Tick
	for _, g := range t.gateways {
		if g.lag = max(now-inputDelay-g.dueSince, 0); g.followerCount > 0 && g.lag > responsiveLag {
			t.stopAllFollowing(g)
		} else if g.followerCount > 0 {
			s.watermark = s.watermark.Intersect(g.getProof(s.maxExportWait))
		}
	}
	t.individuals = slices.DeleteFunc(t.individuals, func(host *Host) bool {
		host.isIndividual = !host.isFollowing && !host.HasLeft
		return !host.isIndividual
	})
	s.answeredUntil, s.collectedUntil, s.reportedUntil = s.watermark.AcknowledgedAt, s.watermark.ReadUntil, s.watermark.ReadUntil
	s.current = s.watermark
	t.classifyIndividuals(now, responsiveLag)
	settledAt := t.GetSettledTime()
	s.answeredUntil, s.collectedUntil = min(s.answeredUntil, settledAt), min(s.collectedUntil, settledAt)
}

func (t *Tracker) classifyIndividuals(now, responsiveLag time.Duration) {
	s := &t.summary
	var lagging []*Host // Those that answer, but late.
	s.currentUntil = manifest.MaxTime
	currentCount := len(t.byKey) - len(t.individuals)
	for _, host := range t.individuals {
		host.lag = max(now-s.inputDelay-host.dueSince, 0)
		if isAwaited := host.lag < MaxLag; isAwaited != host.isAwaited {
			host.isAwaited = isAwaited
			t.discardExceptions()
		}
		if host.isResponsive = host.lag <= responsiveLag; host.isResponsive {
			s.answeredUntil = min(s.answeredUntil, host.acknowledgedAt)
		} else {
			host.laggedAt = now
		}
		if host.isAwaited && host.acknowledgedAt-host.drainedUntil < maxInputLag {
			s.watermark = s.watermark.Intersect(t.getProof(host))
		}
		reportedUntil := host.GetReportedTime()
		if host.isAwaited {
			s.reportedUntil = min(s.reportedUntil, reportedUntil)
		}
		if host.lag+host.acknowledgedAt-reportedUntil <= responsiveLag {
			s.collectedUntil, s.current = min(s.collectedUntil, reportedUntil), s.current.Intersect(t.getProof(host))
			currentCount++
			if host.dueSince != manifest.MaxTime {
				s.currentUntil = min(s.currentUntil, host.dueSince+responsiveLag-(host.acknowledgedAt-reportedUntil))
			}
		} else if host.isAwaited && !host.isResponsive && now-s.inputDelay-host.answeredAt < responsiveLag {
			lagging = append(lagging, host)
		}
	}
	s.areMostHostsCurrent = 2*currentCount >= len(t.byKey)
	if len(lagging) > currentCount { // The fleet is overloaded. To write each trace before most of its hosts have answered would add to that.
		slices.SortFunc(lagging, func(a, b *Host) int { return cmp.Compare(b.acknowledgedAt, a.acknowledgedAt) })
		s.collectedUntil = min(s.collectedUntil, lagging[(len(lagging)-currentCount-1)/2].acknowledgedAt)
	}
}

// RequestAnswers makes a section due if dueAt has passed, unless an unanswered one reaches it.
func (t *Tracker) RequestAnswers(now, dueAt time.Duration) {
	t.isSectionDue = t.isSectionDue || dueAt <= now && (t.sentAt < dueAt || t.sentAt <= t.summary.answeredUntil && t.summary.collectedUntil < dueAt)
}

// GetWatchStart returns the time from which every host still watches the triggers.
func (t *Tracker) GetWatchStart() time.Duration {
	start := max(t.watchStart, t.summary.refreshedAt-model.LateWindow)
	if until := t.history.watch.UnwatchedUntil; until != 0 {
		return max(start, until)
	}
	return start
}

// GetLateWindow returns the time for which all hosts currently watch a trigger.
func (t *Tracker) GetLateWindow() time.Duration { return t.summary.refreshedAt - t.GetWatchStart() }

// AreMostHostsCurrent reports whether a host that lags is an exception.
func (t *Tracker) AreMostHostsCurrent() bool { return t.summary.areMostHostsCurrent }

// GetExportWait returns the longest export wait in the fleet.
func (t *Tracker) GetExportWait() time.Duration { return t.summary.maxExportWait }

// GetAnsweredTime returns the time up to which all responsive hosts have pinned the feed, and the gateways have written it to the others.
func (t *Tracker) GetAnsweredTime() time.Duration { return t.summary.answeredUntil }

// GetCollectedTime returns the time up to which all current hosts have reported the input that had reached them.
func (t *Tracker) GetCollectedTime() time.Duration { return t.summary.collectedUntil }

// GetReportedTime is GetCollectedTime for all awaited hosts.
func (t *Tracker) GetReportedTime() time.Duration { return t.summary.reportedUntil }

// GetWatermark returns what all awaited hosts have proved.
func (t *Tracker) GetWatermark() manifest.Proof { return t.summary.watermark }
