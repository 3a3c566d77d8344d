package feed

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const (
	// A record is committed within minRecordInterval of a change, and at least once in maxRecordInterval.
	minRecordInterval = time.Second
	maxRecordInterval = time.Minute
	// A join waits only joinDelayPerHost for each host of the last record, which bounds the cost of many joins.
	joinDelayPerHost = 2 * time.Millisecond
	maxRecordedHosts = 1024
)

// record is what a new leader needs to know of the hosts that will not report their coverage to it. It goes into the exceptions of
// later revisions. The coverage log has what concerns the earlier ones.
type record struct {
	Time time.Duration `json:"time"`
	// KnownSince is the time from which every host that has belonged to the fleet is registered or in Hosts.
	KnownSince time.Duration `json:"known_since"`
	// MinBufferStart is the time of the last outage that the shard time may lack, because no buffer has outlived it.
	MinBufferStart time.Duration `json:"min_buffer_start"`
	watchRecord
	clockRecord
	// Hosts lists those that have left, are silent or are not in the registry.
	Hosts     []recordedHost `json:"hosts,omitempty"`
	Conflicts []nameConflict `json:"conflicts,omitempty"`
}

type recordedHost struct {
	Registration
	AcknowledgedAt time.Duration `json:"acknowledged_at"`
	VerifiedUntil  time.Duration `json:"verified_until"`
	hostCoverage
	IsFormer               bool `json:"former,omitempty"`
	IsSucceeded            bool `json:"succeeded,omitempty"`
	IsDepartureUncorrected bool `json:"uncorrected,omitempty"`
	// IsAwaited says that the host is listed only because the registry lacked it.
	IsAwaited bool `json:"awaited,omitempty"`
	// UnregisteredIncarnation is the incarnation of a host that the registry lacked, and otherwise zero.
	UnregisteredIncarnation uint64 `json:"unregistered,string,omitempty"`
	// Position is the position up to which the host has answered.
	Position uint64 `json:"position,omitempty"`
}

// history is what the tracker knows beyond the registered hosts.
type history struct {
	knownSince  time.Duration
	formerHosts []*Host        // No longer registered. They have left.
	conflicts   []nameConflict // In order of their ends.
	inherited   record         // The one that this term started from.
	// Some first ack of this term came from a buffer that has had the feed before, or from a new one.
	hasOldBuffer, hasNewBuffer bool
	recordedAt                 time.Duration
	hasChanged                 bool
	watch                      watchRecord
	clock                      clockRecord
	termStart                  time.Duration
	// hasJoin says that a host that the registry lacks has joined since the last record, which listed recordedCount hosts.
	hasJoin       bool
	recordedCount int
}

func (h *history) hasOnlyNewBuffers() bool { return h.hasNewBuffer && !h.hasOldBuffer }

// restoreRecord continues from Options.Record. Without a readable one, only the registry's memory is known.
func (t *Tracker) restoreRecord(now time.Duration) {
	var last record
	if json.Unmarshal(t.options.Record, &last) != nil {
		last = record{Time: never, KnownSince: never, MinBufferStart: never}
	}
	t.history = history{knownSince: last.KnownSince, inherited: last, watch: last.watchRecord, conflicts: last.Conflicts, hasChanged: true}
	if t.options.CommittedAt == 0 && last.Time == never { // A new shard has forgotten nothing.
		t.history.inherited.Time = now
	}
	t.startClockRecord(now, last.clockRecord)
	t.limitHistory(now)
	for index := range last.Hosts {
		t.restoreHost(now, &last.Hosts[index])
	}
}

func (t *Tracker) restoreHost(now time.Duration, entry *recordedHost) {
	host := t.byKey[model.HashHostName(entry.Name)]
	if host != nil && entry.IsAwaited {
		return
	}
	proof := manifest.Proof{AcknowledgedAt: entry.AcknowledgedAt, ReadUntil: entry.VerifiedUntil + entry.ExportWait, VerifiedUntil: entry.VerifiedUntil}
	isFormer := host == nil || entry.IsFormer
	if _, hasUpdate := t.options.Coverage.GetHandover(); hasUpdate { // The record may be ahead of the log, or behind it.
		if proof = proof.Intersect(t.journal.getFleetProof()); !isFormer && !host.HasLeft && !entry.HasLeft {
			host.hostCoverage = entry.hostCoverage
			return
		}
	}
	successor := host
	if isFormer {
		host = newHost(entry.Name)
		host.isSucceeded, host.isDepartureUncorrected = entry.IsSucceeded, entry.IsDepartureUncorrected
		host.Registration, host.incarnation = entry.Registration, entry.UnregisteredIncarnation
	} else if host.isSameDeparture(&entry.Registration) {
		host.LeftAt, host.isDepartureUncorrected = entry.LeftAt, entry.IsDepartureUncorrected
	}
	host.hostCoverage, host.floor, host.position = entry.hostCoverage, proof, min(entry.Position, t.journal.feedPosition)
	host.dueSince, host.isAwaited, host.isResponsive = now-MaxLag, false, false
	if !isFormer {
		return
	}
	if host.IsUnregistered = host.incarnation != 0; host.IsUnregistered && !host.HasLeft {
		// No registry will expire it. The shard time may also lack all the time since the last record.
		host.HasLeft, host.LeftAt = true, now+maxRecordInterval
		t.journal.openDeparture(now, host)
	}
	if t.addFormerHost(now, host); successor != nil && !host.isSucceeded && !host.isRetired() {
		t.forgiveAbsence(now, successor, host)
	}
}

// limitHistory handles a shard that had no leader for so long that the registry may have forgotten a host meanwhile. A shard that
// is younger than the late window cannot be one, even if its first leader committed no record.
func (t *Tracker) limitHistory(now time.Duration) {
	if now-max(t.history.inherited.Time, 0) > model.LateWindow {
		t.history.knownSince = max(t.history.knownSince, now-model.LateWindow)
		t.discardExceptions()
		t.journal.addLoss(manifest.Exception{
			Host: coverage.ForgottenHosts, Reason: model.ReasonHistoryExpired, Proof: t.journal.getFleetProof(), To: t.history.knownSince,
		})
	}
}

// boundBufferStart returns the earliest start that a host's buffer can prove at its first ack in the term. One that has never had
// the feed may date from an outage that the shard time lacks, so its age does not show that it precedes the last commit.
func (t *Tracker) boundBufferStart(hasHadFeed bool) time.Duration {
	h := &t.history
	if hasHadFeed || t.wasFeedEmpty {
		if !h.hasOldBuffer && h.clock.UncorrectedSince != nil { // Until this record, another outage would move the periods of this term too.
			h.recordedAt = never
		}
		h.hasOldBuffer, h.hasChanged = true, h.hasChanged || h.hasOnlyNewBuffers()
		return h.inherited.MinBufferStart
	}
	if !h.hasOldBuffer && !h.hasNewBuffer {
		h.recordedAt = never // The host's next ack would pass for that of an old buffer.
	}
	h.hasNewBuffer = true
	return t.options.CommittedAt
}

func (t *Tracker) addFormerHost(now time.Duration, host *Host) {
	if host.isAwaited, host.isResponsive = false, false; !host.HasLeft {
		host.HasLeft, host.LeftAt = true, now
	}
	h := &t.history
	if h.formerHosts = append(h.formerHosts, host); len(h.formerHosts) > maxRecordedHosts {
		h.knownSince, h.formerHosts = max(h.knownSince, h.formerHosts[0].LeftAt), slices.Delete(h.formerHosts, 0, 1)
	}
	t.discardExceptions()
}

// removeUnregisteredHost forgets a former host that the registry lacked, if host is that one and has kept its buffer. Otherwise the
// former one never answers.
func (t *Tracker) removeUnregisteredHost(host *Host) {
	index := slices.IndexFunc(t.history.formerHosts, func(former *Host) bool { return former.IsUnregistered && former.Key == host.Key })
	if index < 0 {
		return
	}
	if former := t.history.formerHosts[index]; former.incarnation != host.incarnation {
		t.logDeparture(former)
		return
	}
	t.history.formerHosts = slices.Delete(t.history.formerHosts, index, index+1)
	t.discardExceptions()
}

// IsClockCorrected reports whether a host that can measure the time without a leader has answered in this term.
func (t *Tracker) IsClockCorrected() bool { return t.history.hasOldBuffer }

// IsKnown reports whether the host with this name is registered, or remembered as a former one.
func (t *Tracker) IsKnown(name string) bool {
	return name == coverage.ForgottenHosts || t.FindKnownHost(model.HashHostName(name)) != nil
}

// TakeRecord returns the record to commit if one is due, and otherwise nil. One is due after NewTracker and after HandleClockJump,
// and the caller must commit it before any command with a later shard time.
func (t *Tracker) TakeRecord(now time.Duration) []byte {
	h := &t.history
	t.updateWatchRecord(now)
	minInterval := minRecordInterval
	if h.hasJoin {
		minInterval = min(minInterval, joinDelayPerHost*time.Duration(h.recordedCount))
	}
	if age := now - h.recordedAt; age < minInterval || age < maxRecordInterval && !h.hasChanged {
		return nil
	}
	h.recordedAt, h.hasChanged, h.hasJoin = now, false, false
	next := record{Time: now, watchRecord: h.watch, clockRecord: t.getClockRecord(now), KnownSince: h.knownSince, MinBufferStart: h.inherited.MinBufferStart}
	if next.Conflicts = h.conflicts; h.hasOnlyNewBuffers() {
		next.MinBufferStart = t.options.CommittedAt
	}
	for _, host := range slices.Concat(h.formerHosts, t.hosts) {
		if host == nil || host.isAwaited && !host.IsUnregistered {
			continue
		}
		proof := t.getProof(host)
		entry := recordedHost{
			Registration: host.Registration, AcknowledgedAt: proof.AcknowledgedAt, VerifiedUntil: proof.VerifiedUntil, hostCoverage: host.hostCoverage,
			IsFormer: host.Index == 0, IsAwaited: host.isAwaited, Position: host.getCursor().position,
			IsDepartureUncorrected: host.HasLeft && host.isDepartureUncorrected && !t.IsClockCorrected(),
		}
		if successor := t.byKey[host.Key]; entry.IsFormer && successor != nil { // The log has its losses by now.
			entry.IsSucceeded = host.isSucceeded || successor.isSynced && now-successor.startedAt >= MaxLag
			host.isSucceeded = entry.IsSucceeded
		}
		if host.IsUnregistered {
			entry.UnregisteredIncarnation = host.incarnation
		}
		next.Hosts = append(next.Hosts, entry)
	}
	// Silent hosts are omitted first. The next leader still finds them in the registry.
	slices.SortStableFunc(next.Hosts, func(a, b recordedHost) int { return cmp.Compare(getDepartureTime(&a), getDepartureTime(&b)) })
	if omittedCount := len(next.Hosts) - maxRecordedHosts; omittedCount > 0 {
		next.KnownSince, next.Hosts = max(next.KnownSince, getDepartureTime(&next.Hosts[omittedCount-1])), next.Hosts[omittedCount:]
	}
	h.recordedCount = len(next.Hosts)
	encoded, err := json.Marshal(next)
	if err != nil {
		panic(fmt.Sprintf("encode the coverage record of %d hosts: %v", len(next.Hosts), err))
	}
	return encoded
}

func getDepartureTime(host *recordedHost) time.Duration {
	if host.HasLeft {
		return host.LeftAt
	}
	return never
}
