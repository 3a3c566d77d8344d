package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// This file keeps the coverage log's open intervals equal to what the hosts have not proved. The departure of a host stays open for as
// long as the host may still answer. It then becomes a loss, which later revisions store themselves.

const (
	// silenceInterval is the least time between two updates for the progress of a listed host.
	silenceInterval = time.Second
	// minReplyTime is the least time that a host that was behind gets to answer a new leader.
	minReplyTime = 4 * time.Second
)

// journalEntry is the state of one host in the coverage log.
type journalEntry struct {
	// floor is what the host had proved before its cursor: to an earlier leader, with an earlier buffer, or by being outside the fleet.
	floor manifest.Proof
	// bufferFloor is its proof before the first report of a buffer that the registry took for its first one.
	bufferFloor manifest.Proof
	// describedIncarnation is the buffer of its last report of losses.
	describedIncarnation uint64
	logged               coverage.Silence
	loggedAt             time.Duration
	hasLagged            bool // Since loggedAt. See coverage.Silence.
	// absence is not nil from the return of an expired host until it has answered the feed.
	absence *absence
	// wasSilent says that the host was behind at the election, and has not answered since.
	wasSilent       bool
	isDepartureOpen bool
	// isDepartureUncorrected says that LeftAt comes from an age, at a shard time that may have lacked an outage.
	isDepartureUncorrected bool
	// isSucceeded says that a later host with the name of this former one has reported its losses.
	isSucceeded bool
	closesAt    time.Duration // Of a retirement.
}

// absence is a period in which a host was outside the fleet.
type absence struct{ leftAt, returnedAt time.Duration }

func newUniformProof(at time.Duration) manifest.Proof {
	return manifest.Proof{AcknowledgedAt: at, ReadUntil: at, VerifiedUntil: at}
}

// isRetired reports whether the host has left after a drain.
func (h *Host) isRetired() bool { return h.HasLeft && !h.IsExpired && !h.IsUnregistered }

func (t *Tracker) getProof(host *Host) manifest.Proof {
	floor := host.floor
	if host.isFollowing {
		floor = floor.Union(t.journal.log.GetWatermark().Proof)
	}
	return host.getCursor().getProof(host.ExportWait).Union(floor)
}

// getIdleExportWait returns the wait that a host with idle stock SDKs no longer imposes, but owes if it fails.
func (t *Tracker) getIdleExportWait(host *Host) time.Duration {
	if host.Roles&model.RoleIdleExporter == 0 {
		return 0
	}
	return t.exportWait
}

// appendSilence appends what the host has not proved.
func (t *Tracker) appendSilence(dst []manifest.Exception, host *Host) []manifest.Exception {
	exception := manifest.Exception{Host: host.Name, Reason: model.ReasonUnreachable, Proof: t.getProof(host), To: manifest.MaxTime}
	if !host.isAwaited && !host.isRetired() {
		exception.Proof.VerifiedUntil -= t.getIdleExportWait(host)
	}
	if host.absence != nil {
		earlier := exception
		earlier.To, exception.Proof = host.absence.leftAt, exception.Proof.Union(newUniformProof(host.absence.returnedAt))
		dst = append(dst, earlier)
		earlier.To, earlier.Scope = host.absence.returnedAt, manifest.ScopeGap
		dst = append(dst, earlier)
	}
	if host.HasLeft {
		exception.To = t.boundDeparture(host)
	}
	if host.isRetired() {
		exception.Proof.ReadUntil, exception.Scope = manifest.MaxTime, t.getScope(host)
		if exception.Proof.VerifiedUntil >= exception.To {
			exception.Proof.VerifiedUntil = manifest.MaxTime
		}
	}
	dst = append(dst, exception)
	if host.IsExpired { // It may still serve requests, and so explain a gap.
		exception.To, exception.Scope = exception.To+model.LateWindow, manifest.ScopeGap
		dst = append(dst, exception)
	}
	return dst
}

func (j *journal) addSilentHost(host *Host) {
	if !slices.Contains(j.silentHosts, host) {
		j.silentHosts = append(j.silentHosts, host)
	}
}

func (j *journal) openDeparture(now time.Duration, host *Host) {
	host.isDepartureOpen, host.closesAt = true, now+MaxLag // Its last acks may still arrive.
	j.addSilentHost(host)
}

func (h *Host) isDepartureDue(now time.Duration) bool {
	return h.isDepartureOpen && (h.isRetired() && now >= h.closesAt || now >= h.LeftAt+model.LateWindow && !h.isRetired())
}

// closeDeparture turns what a host that has left has not proved into a loss.
func (t *Tracker) closeDeparture(host *Host) {
	if host.isDepartureOpen || len(host.logged.Exceptions) > 0 {
		t.logDeparture(host)
	}
	host.isDepartureOpen = false
	t.discardExceptions()
}

func (t *Tracker) logDeparture(host *Host) {
	for _, exception := range t.appendSilence(nil, host) {
		t.journal.addLoss(exception)
	}
}

// recordReturn precedes the registration of a host that had left.
func (t *Tracker) recordReturn(now time.Duration, host *Host) {
	if host.isDepartureOpen && !host.isRetired() {
		host.absence = &absence{host.LeftAt, now}
	} else {
		t.forgiveAbsence(now, host, host)
	}
	host.isDepartureOpen = false
	t.discardExceptions()
}

// forgiveAbsence raises the floor of a host to the time from which it owes an answer. former describes its departure.
func (t *Tracker) forgiveAbsence(now time.Duration, host, former *Host) {
	if former.isRetired() {
		t.closeDeparture(former)
		host.floor, host.absence = host.floor.Union(t.journal.getFleetProof()), nil
		return
	}
	host.floor = t.getProof(former).Union(newUniformProof(now - model.LateWindow))
	host.absence, host.position = &absence{former.LeftAt, now}, min(host.position, former.position)
}

// succeedFormerHost gives a new host the state of the one with its name that the registry lacks.
func (t *Tracker) succeedFormerHost(now time.Duration, host, former *Host) {
	host.logged, former.logged = former.logged, coverage.Silence{}
	t.journal.addSilentHost(host)
	if former.isDepartureOpen {
		former.isDepartureOpen, host.floor, host.position = false, former.floor, min(host.position, former.position)
	} else {
		t.forgiveAbsence(now, host, former)
	}
}

// restoreSilences gives each host the proof that the log has of it.
func (t *Tracker) restoreSilences(now time.Duration) {
	for _, silence := range t.journal.log.GetSilences() {
		first := &silence.Exceptions[0]
		host := t.FindKnownHost(model.HashHostName(silence.Host))
		if host == nil {
			host = newHost(silence.Host)
			host.HasLeft, host.IsExpired, host.LeftAt = true, true, min(first.To, now+maxRecordInterval)
			t.addFormerHost(now, host)
		}
		host.logged, host.wasSilent, host.floor, host.position = silence, true, first.Proof, min(silence.FeedPosition, t.journal.feedPosition)
		if first.Proof.VerifiedUntil == manifest.MaxTime || first.Proof.ReadUntil == manifest.MaxTime { // It had drained.
			host.floor = first.Proof.Intersect(newUniformProof(first.Proof.AcknowledgedAt))
		}
		if first.To != manifest.MaxTime && !host.HasLeft {
			host.absence = &absence{first.To, t.options.CommittedAt}
		}
		if host.HasLeft {
			t.journal.openDeparture(now, host)
		} else if silence.IsListed {
			host.dueSince = now - MaxLag
		} else {
			host.floor = host.floor.Union(t.journal.log.GetWatermark().Proof)
			host.dueSince = max(host.floor.AcknowledgedAt, now-MaxLag+minReplyTime)
		}
		t.journal.addSilentHost(host)
	}
}

// getCurrentProof returns coverage.Handover.Current.
func (t *Tracker) getCurrentProof() manifest.Proof {
	return t.summary.current.Intersect(t.journal.written)
}

// describeSilence returns no exception for a host that has all that the fleet has proved.
func (t *Tracker) describeSilence(host *Host, watermark manifest.Proof) coverage.Silence {
	silence, proof := coverage.Silence{Host: host.Name, FeedPosition: host.getCursor().position}, t.getProof(host)
	if host.HasLeft {
		silence.IsListed = host.isDepartureOpen
	} else {
		silence.IsListed = !host.isFollowing && !proof.Includes(watermark)
	}
	if silence.IsListed || !host.HasLeft && (proof.AcknowledgedAt < t.journal.written.AcknowledgedAt || !proof.Includes(t.getCurrentProof())) {
		silence.Exceptions = t.appendSilence(nil, host)
	}
	return silence
}

// needsUpdate reports whether the log must get silence in place of what it has of the host. An earlier proof is safe to keep.
func (h *Host) needsUpdate(now time.Duration, silence *coverage.Silence) bool {
	hasSameEnd := func(a, b manifest.Exception) bool { return a.To == b.To && a.Scope == b.Scope }
	if silence.IsListed != h.logged.IsListed || !slices.EqualFunc(silence.Exceptions, h.logged.Exceptions, hasSameEnd) {
		return true
	}
	return silence.IsListed && now-h.loggedAt >= silenceInterval && !slices.Equal(silence.Exceptions, h.logged.Exceptions)
}

// takeSilences returns the changes for an update with this watermark.
func (t *Tracker) takeSilences(now time.Duration, watermark manifest.Proof) (changes []coverage.Silence) {
	j := &t.journal
	candidates := slices.Concat(j.silentHosts, t.individuals)
	j.silentHosts = j.silentHosts[:0]
	isVisited := make(map[*Host]bool, len(candidates))
	for _, host := range candidates {
		if isVisited[host] {
			continue
		}
		isVisited[host] = true
		if host.isDepartureDue(now) {
			t.closeDeparture(host)
		}
		silence := t.describeSilence(host, watermark)
		if !silence.IsListed && !host.HasLeft {
			host.floor = host.floor.Union(watermark)
		}
		if host.needsUpdate(now, &silence) {
			silence.HasLagged, host.hasLagged = host.hasLagged, false
			host.logged, host.loggedAt = silence, now
			changes = append(changes, silence)
		}
		if c := host.getCursor(); len(silence.Exceptions) > 0 {
			host.hasLagged = host.hasLagged || !host.isInherited && c.lag+c.acknowledgedAt-c.drainedUntil >= coverage.MinUnreachableLag
			j.silentHosts = append(j.silentHosts, host)
		}
	}
	return changes
}

// hasSilenceChanged reports whether a host has been listed, has returned or has left since the last update.
func (t *Tracker) hasSilenceChanged(now time.Duration) bool {
	watermark := t.journal.log.GetWatermark().Proof
	hasChanged := func(host *Host) bool {
		silence := t.describeSilence(host, watermark)
		return host.isDepartureDue(now) || host.needsUpdate(now, &silence)
	}
	return slices.ContainsFunc(t.journal.silentHosts, hasChanged)
}
