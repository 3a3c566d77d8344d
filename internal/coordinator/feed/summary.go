package feed

import (
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const (
	// MaxLag is the lag at which traces stop waiting for a host.
	MaxLag = 10 * time.Second
	// maxUnrelatedWait is the longest wait of an acceptance for a host to which no record of the trace refers. It leaves time for
	// a commit before the requester's timeout, so that one lagging host cannot fail the triggers of all others.
	maxUnrelatedWait = 6 * time.Second
	// A host is responsive up to a lag of maxResponsiveLag.
	maxResponsiveLag = 500 * time.Millisecond
	// answerTickCount is the usual time from a section to its acks.
	answerTickCount = 3

	refreshDelayPerHost = 10 * time.Microsecond
)

// summary is the state of all hosts at one moment, so that a trace's status costs no time per host.
type summary struct {
	refreshedAt, inputDelay time.Duration
	isStale, areWaitsStale  bool
	areAllKeysReserved      bool

	// followers is the progress of the slowest gateway, without the export wait of its hosts.
	followers progress
	// maxExportWait is the longest export wait.
	maxExportWait time.Duration
	// individuals is the progress of the slowest awaited host that follows no gateway.
	individuals progress
	// firstRepliesAt is the time up to which all responsive hosts have acknowledged the feed.
	firstRepliesAt time.Duration
	// reportedUntil is the result of GetReportedTime.
	reportedUntil time.Duration
}

// Refresh updates the state from which waits and exceptions are computed, if that is due. inputDelay is the time for
// which acks may have waited at the leader, which is not the hosts' lag.
func (t *Tracker) Refresh(now, inputDelay time.Duration) {
	age := now - t.summary.refreshedAt
	if age >= waitingInterval || t.summary.isStale && age >= refreshDelayPerHost*time.Duration(len(t.individuals)) {
		t.refreshSummary(now, inputDelay)
		t.overwritten.discardExpired(now)
	}
}

func (t *Tracker) refreshSummary(now, inputDelay time.Duration) {
	s := &t.summary
	s.refreshedAt, s.inputDelay, s.isStale, s.followers = now, inputDelay, false, unlimitedProgress
	t.exceptions.discardUntil(math.MinInt64) // Those that include awaited hosts.
	s.areAllKeysReserved = t.options.Log.countWindowKeys(now) <= t.getReservedKeyLimit()
	responsiveLag := maxResponsiveLag + t.GetInterval()
	for _, g := range t.gateways {
		if g.lag = max(now-inputDelay-g.dueSince, 0); g.followerCount > 0 && g.lag > responsiveLag {
			t.stopAllFollowing(g)
		} else if g.followerCount > 0 {
			s.followers.include(progress{g.acknowledgedAt, g.drainedUntil})
		}
	}
	t.individuals = slices.DeleteFunc(t.individuals, func(host *Host) bool {
		host.isIndividual = !host.isFollowing && !host.HasLeft
		return !host.isIndividual
	})
	t.classifyIndividuals(now, responsiveLag)
	if s.areWaitsStale {
		s.maxExportWait = 0
		for _, host := range t.hosts {
			if s.areWaitsStale = false; host != nil && !host.HasLeft {
				s.maxExportWait = max(s.maxExportWait, host.ExportWait)
			}
		}
	}
	if t.hasTimedOut && min(s.followers.VerifiedUntil-s.maxExportWait, s.individuals.VerifiedUntil) >= t.timedOutAt {
		t.hasTimedOut = false
		t.ReturnCount++
	}
}

func (t *Tracker) classifyIndividuals(now, responsiveLag time.Duration) {
	s := &t.summary
	s.individuals, s.firstRepliesAt, s.reportedUntil = unlimitedProgress, s.followers.AcknowledgedAt, s.followers.VerifiedUntil
	for _, host := range t.individuals {
		host.lag = max(now-s.inputDelay-host.dueSince, 0)
		if isAwaited := host.lag < MaxLag; isAwaited != host.isAwaited {
			if host.isAwaited = isAwaited; isAwaited {
				t.ReturnCount++
			}
			t.discardExceptions()
		}
		if host.isResponsive = host.lag <= responsiveLag; host.isResponsive {
			s.firstRepliesAt = min(s.firstRepliesAt, host.acknowledgedAt)
		} else {
			host.laggedAt = now
		}
		if host.isAwaited {
			s.individuals.include(host.getProgress())
		}
		if host.isSilent = min(host.lag, now-s.inputDelay-host.answeredAt) >= maxResyncWait; host.DelaysAcceptance() {
			reportedUntil := host.GetReportedTime()
			if host.lag+host.acknowledgedAt-reportedUntil >= maxUnrelatedWait { // Unlike now, the lag excludes pauses of the leader.
				reportedUntil = max(reportedUntil, now-s.inputDelay-maxUnrelatedWait)
			}
			s.reportedUntil = min(s.reportedUntil, reportedUntil)
		}
	}
}

// EstimateWait returns zero if every awaited host has verified the period of a trace and has acknowledged the
// trigger at fedAt. Otherwise it returns the time after which to ask again.
func (t *Tracker) EstimateWait(now time.Duration, facts *manifest.Facts, fedAt time.Duration) time.Duration {
	s := &t.summary
	slowest := progress{s.followers.AcknowledgedAt, s.followers.VerifiedUntil - s.maxExportWait}
	if slowest.include(s.individuals); slowest.AcknowledgedAt >= fedAt && slowest.VerifiedUntil >= facts.End {
		return 0
	}
	return t.requestAnswers(now, max(fedAt, facts.End+s.maxExportWait), slowest.AcknowledgedAt)
}

// EstimateAnswerWait is EstimateWait for the acks of all responsive hosts, of the feed up to dueAt.
func (t *Tracker) EstimateAnswerWait(now, dueAt time.Duration) time.Duration {
	if t.GetAnsweredTime() >= dueAt {
		return 0
	}
	return t.requestAnswers(now, dueAt, t.summary.firstRepliesAt)
}

// requestAnswers makes a section due unless an unanswered one reaches dueAt. It returns the expected wait.
func (t *Tracker) requestAnswers(now, dueAt, acknowledgedAt time.Duration) time.Duration {
	t.isSectionDue = t.isSectionDue || dueAt <= now && (t.sentAt < dueAt || t.sentAt <= acknowledgedAt)
	return max(dueAt-now+answerTickCount*t.Tick, (now-dueAt)/2, t.Tick, 1) // The wait grows with the lag.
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

// GetExportWait returns the longest export wait in the fleet.
func (t *Tracker) GetExportWait() time.Duration { return t.summary.maxExportWait }

// GetAnsweredTime returns the time up to which all responsive hosts have acknowledged the feed.
func (t *Tracker) GetAnsweredTime() time.Duration { return min(t.summary.firstRepliesAt, t.sentAt) }

// GetReportedTime returns the time up to which each host that delays acceptances has reported the input that had reached it,
// or has had maxUnrelatedWait to do so.
func (t *Tracker) GetReportedTime() time.Duration {
	return min(t.summary.reportedUntil, t.GetSettledTime())
}
