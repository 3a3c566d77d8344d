package feed

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// MaxLag is the lag at which traces stop waiting for a host.
	MaxLag = 10 * time.Second
	// A host is responsive up to a lag of maxResponsiveLag. If over a quarter of the hosts lag by more, but by less than
	// maxOverloadLag, the leader is the likelier cause, and they count as responsive too.
	maxResponsiveLag = 500 * time.Millisecond
	maxOverloadLag   = 4 * time.Second
	// firstReplyWait is how long a trace waits for responsive hosts that are not candidates. Their reply would show a host's
	// very first unlinked visit.
	firstReplyWait = 250 * time.Millisecond

	refreshDelayPerHost = 10 * time.Microsecond
	maxRefreshInterval  = 100 * time.Millisecond

	// Traces whose periods start within one exceptionStep share a list of exceptions.
	exceptionStep = 30 * time.Second
)

// summary is the state of all hosts at one moment, so that a trace's status costs no time per host.
type summary struct {
	refreshedAt time.Duration
	isStale     bool

	// The progress of the slowest awaited host.
	overall    progress
	byRole     [manifest.RoleCount]progress
	byService  map[manifest.ServiceKey]progress
	responsive progress

	watchStart time.Duration
	exceptions map[exceptionsKey]*manifest.Exceptions
	latest     *manifest.Exceptions // The element of exceptions for latestKey.
	latestKey  exceptionsKey
}

type exceptionsKey struct {
	duration       time.Duration
	includeAwaited bool
}

// Refresh updates the state from which waits and exceptions are computed, if that is due. inputDelay is the time for
// which acks may have waited at the leader, which is not the hosts' lag.
func (t *Tracker) Refresh(now, inputDelay time.Duration) {
	t.inputDelay = inputDelay
	age := now - t.summary.refreshedAt
	if age >= maxRefreshInterval || t.summary.isStale && age >= refreshDelayPerHost*time.Duration(len(t.hosts)) {
		t.refreshSummary(now)
		t.overwritten.discardExpired(now)
	}
}

func (t *Tracker) refreshSummary(now time.Duration) {
	s, unlimited := &t.summary, progress{manifest.MaxTime, manifest.MaxTime}
	if s.byService == nil {
		s.byService, s.exceptions = map[manifest.ServiceKey]progress{}, map[exceptionsKey]*manifest.Exceptions{}
	}
	clear(s.byService)
	clear(s.exceptions)
	*s = summary{refreshedAt: now, overall: unlimited, responsive: unlimited, watchStart: now - model.LateWindow, byService: s.byService, exceptions: s.exceptions}
	for bit := range s.byRole {
		s.byRole[bit] = unlimited
	}
	t.classifyHosts(now)
	for _, host := range t.hosts {
		if !host.isAwaited {
			continue
		}
		s.overall.includeHost(host.progress)
		s.watchStart = max(s.watchStart, host.watchStart)
		if host.isResponsive {
			s.responsive.includeHost(host.progress)
		}
		for bit, roles := 0, host.getRoles(); bit < manifest.RoleCount; bit++ {
			if roles&(1<<bit) != 0 {
				s.byRole[bit].includeHost(host.progress)
			}
		}
		for _, service := range host.Services {
			slowest := host.progress
			if other, exists := s.byService[service]; exists {
				slowest.includeHost(other)
			}
			s.byService[service] = slowest
		}
	}
	if t.timedOutAt != 0 && s.overall.verifiedUntil >= t.timedOutAt {
		t.timedOutAt = 0
		t.ReturnCount++
	}
}

func (t *Tracker) classifyHosts(now time.Duration) {
	responsiveLag, laggingCount := maxResponsiveLag+t.getInterval(), 0
	for _, host := range t.hosts {
		if host.lag = max(now-t.inputDelay-host.dueSince, 0); host.lag > responsiveLag && host.lag < maxOverloadLag && !host.HasLeft {
			laggingCount++
		}
	}
	if laggingCount > max(len(t.hosts)/4, 1) {
		responsiveLag = maxOverloadLag
	}
	for _, host := range t.hosts {
		wasAwaited := host.isAwaited
		if host.isAwaited = host.lag < MaxLag && !host.HasLeft; host.isAwaited && !wasAwaited {
			t.ReturnCount++
		}
		if host.isResponsive = host.isAwaited && host.lag <= responsiveLag; !host.isResponsive {
			host.laggedAt = now
		}
	}
}

// EstimateWait returns zero if every awaited candidate of a trace has verified its period and has acknowledged the
// trigger at fedAt. Otherwise it returns the time after which to ask again.
func (t *Tracker) EstimateWait(now time.Duration, facts *manifest.Facts, fedAt time.Duration) time.Duration {
	s, slowest := &t.summary, progress{manifest.MaxTime, manifest.MaxTime}
	isSufficient := func(p progress) bool { return p.acknowledgedAt >= fedAt && p.verifiedUntil >= facts.End }
	if isSufficient(s.overall) {
		return 0
	}
	for bit, roles := 0, facts.GetCandidateRoles(); bit < manifest.RoleCount; bit++ {
		if roles&(1<<bit) != 0 {
			slowest.includeHost(s.byRole[bit])
		}
	}
	for _, service := range facts.CalleeServices {
		if other, exists := s.byService[service]; exists {
			slowest.includeHost(other)
		}
	}
	if isSufficient(slowest) && (s.responsive.acknowledgedAt >= fedAt || now >= fedAt+firstReplyWait) {
		return 0
	}
	if exportsEndAt := facts.End + slowest.acknowledgedAt - slowest.verifiedUntil; exportsEndAt > now {
		return exportsEndAt - now + t.getInterval()
	}
	return max((now-max(fedAt, min(slowest.acknowledgedAt, s.responsive.acknowledgedAt)))/2, 1) // The wait grows with the lag.
}

// GetExceptions returns the exceptions that can apply to a period from start on. They include the awaited hosts only
// if includeAwaited is set, so a caller that does not set it has had zero from EstimateWait.
func (t *Tracker) GetExceptions(start time.Duration, includeAwaited bool) *manifest.Exceptions {
	s := &t.summary
	key := exceptionsKey{max(s.refreshedAt-start, 0).Truncate(exceptionStep) + exceptionStep, includeAwaited}
	if includeAwaited {
		t.timedOutAt = s.refreshedAt
	}
	if key == s.latestKey {
		return s.latest
	}
	exceptions, exists := s.exceptions[key]
	if !exists {
		var list []manifest.Exception
		for _, host := range t.hosts {
			list = host.appendExceptions(list, s.refreshedAt-key.duration, includeAwaited)
		}
		exceptions = manifest.NewExceptions(list)
		s.exceptions[key] = exceptions
	}
	s.latest, s.latestKey = exceptions, key
	return exceptions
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

// GetServices returns the services of the host with this name key.
func (t *Tracker) GetServices(key model.HostKey) []manifest.ServiceKey {
	if host := t.byKey[key]; host != nil {
		return host.Services
	}
	return nil
}

// GetWatchStart returns the time from which every awaited host still watches the triggers.
func (t *Tracker) GetWatchStart() time.Duration { return t.summary.watchStart }

// GetLateWindow returns the time for which all awaited hosts currently watch a trigger.
func (t *Tracker) GetLateWindow() time.Duration { return t.summary.refreshedAt - t.summary.watchStart }
