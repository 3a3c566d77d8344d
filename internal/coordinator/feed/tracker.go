// Package feed sends a shard's triggers to every host, and turns the hosts' answers into updates of the coverage log.
// It is deterministic, performs no I/O and, apart from Log, is not thread-safe. A Tracker's times are shard times.
//
// A leader sends each section once to each gateway. A gateway's Merger turns its agents' acks into one position and a list
// of stragglers. The leader's Tracker therefore keeps one cursor for each gateway, and one for each host that lags, is
// silent or has a new session. Its recurring work grows with those, not with the fleet.
//
// Invariants:
//   - A host's cursor advances only while it is synced: on its current session it has answered a replay up to the then latest
//     position, and a session loses no message until it ends.
//   - A host's losses are recorded before the cursor passes them.
//   - Each loss or silence that concerns a trace is in the exceptions of its last revision, or in the coverage log.
package feed

import (
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const (
	// waitingInterval is the time between the sections without keys while a shard has traces.
	waitingInterval = 100 * time.Millisecond
	// IdleInterval is that time otherwise.
	IdleInterval = time.Second
)

// Sender delivers sections, or ends the sessions that lose them. Its arguments are valid only during the call.
type Sender interface {
	SendFeed(section *model.Feed)
	SendReplay(host *Host, section *model.Feed)
	// HasBacklog reports whether the connection of the host's session has so much to send that a replay should wait.
	HasBacklog(host *Host) bool
}

// Options configures a Tracker.
type Options struct {
	Shard uint32
	Term  uint64
	Log   *Log
	// ShardCount divides maxReservedKeys.
	ShardCount int
	// Record is the last committed result of TakeRecord, or nil. CommittedAt is the time of the last committed command.
	Record      []byte
	CommittedAt time.Duration
	Coverage    *coverage.Log
	// OldestPendingPosition is the least position of a pending trigger, or zero. It counts only if Coverage has no update.
	OldestPendingPosition uint64
	ReplayBytesPerSecond  int64
}

// Tracker is the leader's side of the feed for one term.
type Tracker struct {
	options Options
	filter  keyFilter
	sender  Sender
	section model.Feed

	electionPosition       uint64
	sentPosition, position uint64
	sentAt, keysSentAt     time.Duration // Of the last section for all hosts, and the last with keys.
	sentTimes              sectionTimes
	lastSectionTime        time.Duration // Including replays.
	pausedSectionTime      time.Duration // The lastSectionTime at the leader's last long pause.
	isSectionDue           bool          // A trace waits for a later section than the last.
	// Periodic sections go out when the shard time plus Phase is a multiple of the interval, so that those of all shards
	// share a batch.
	Phase time.Duration
	// Tick is the time between the node's batches.
	Tick time.Duration

	resyncEndsAt  time.Duration // See maxResyncWait.
	replayQueue   []*Host
	replaysSentAt time.Duration // When the replays so far would have been sent at ReplayBytesPerSecond.

	hostTable
	gateways []*gateway
	// individuals includes each host of the fleet that follows no gateway.
	individuals []*Host

	summary       summary
	exceptions    exceptionCache
	history       history
	overwritten   overwrittenSet
	renewal       renewal
	watchStart    time.Duration // Every host watches the triggers from then on.
	journal       journal
	historyBounds historyBounds
	// firstDeferralAt is the time after which the tracker has every host's answer to the deferred keys.
	firstDeferralAt time.Duration
	// wasFeedEmpty says that the shard had had no trigger at the election.
	wasFeedEmpty bool

	declarations *settings.Matcher
	exportWait   time.Duration // The setting.
}

// NewTracker returns a tracker of the registered hosts, none of which has a session.
func NewTracker(now time.Duration, options Options, registrations []Registration, sender Sender) *Tracker {
	position := options.Log.GetPosition()
	t := &Tracker{
		options: options, filter: options.Log.buildFilter(position), sender: sender,
		section:          model.Feed{FeedHeader: model.FeedHeader{Shard: options.Shard, Term: options.Term}},
		electionPosition: position, sentPosition: position, position: position, sentAt: never, keysSentAt: never, watchStart: never,
		resyncEndsAt: now + maxResyncWait, renewal: renewal{startedAt: never, sentAt: never}, journal: newJournal(now, options.Coverage),
		wasFeedEmpty: position == 0, firstDeferralAt: max(now, 1),
		hostTable: hostTable{hosts: make([]*Host, 1), byKey: map[model.HostKey]*Host{}, byAddress: map[model.HostKey]addressOwners{}},
	}
	t.journal.feedPosition = position
	if handover, exists := options.Coverage.GetHandover(); exists {
		t.journal.feedPosition = min(position, handover.FeedPosition)
	} else if options.OldestPendingPosition > 0 {
		t.journal.feedPosition = options.OldestPendingPosition - 1
	}
	t.SetSettings(settings.NewDefault())
	for _, registration := range registrations {
		t.SetHost(now, registration).isInherited = true
	}
	t.restoreRecord(now)
	t.journal.addClockJumps(t.history.clock.ClockJumps...)
	t.restoreSilences(now)
	t.summary.areWaitsStale = true
	t.refreshSummary(now, 0)
	return t
}

// SetSettings applies the cluster settings to the exceptions from now on.
func (t *Tracker) SetSettings(current *settings.Settings) {
	t.declarations, t.exportWait = settings.NewMatcher(current), time.Duration(current.ExportWait)
	t.exceptions.discardUntil(manifest.MaxTime)
}

// IsTriggered reports whether the trace may have had a trigger in the late window.
func (t *Tracker) IsTriggered(id model.TraceID) bool { return t.filter.mayContain(id.FeedKey()) }

// AddTrigger makes the triggers up to position due. It returns a time that only the sections with them reach.
func (t *Tracker) AddTrigger(now time.Duration, id model.TraceID, position uint64) (fedAt time.Duration) {
	if position > t.position && t.filter.isFull() {
		t.filter = t.options.Log.buildFilter(t.position)
	}
	t.position = max(t.position, position)
	t.filter.addKey(id.FeedKey())
	return t.GetNextSectionTime(now)
}

// HasSent reports whether the gateways have been sent the triggers up to position.
func (t *Tracker) HasSent(position uint64) bool { return t.sentPosition >= position }

// HasDiscarded reports whether a host that returns may no longer get the key at position.
func (t *Tracker) HasDiscarded(position uint64) bool {
	return position <= t.options.Log.getLastDiscarded().position
}

// GetPosition returns the position of the latest trigger.
func (t *Tracker) GetPosition() uint64 { return t.position }

// GetResumePosition returns the position after which the hosts answer the feed again, in the first replays of the term.
func (t *Tracker) GetResumePosition() uint64 { return t.journal.feedPosition }

// GetNextSectionTime returns the earliest time of the sections that have not been sent yet.
func (t *Tracker) GetNextSectionTime(now time.Duration) time.Duration {
	return max(now, t.lastSectionTime+1)
}

// SetGrants sets model.Feed.Grants of the following sections.
func (t *Tracker) SetGrants(grants []model.Grant) { t.section.Grants = grants }

// SetCredit sets model.Feed.Credit of the following sections.
func (t *Tracker) SetCredit(credit uint32) { t.section.Credit = credit }

// GetInterval returns the time between the batches that bring keys to a host.
func (t *Tracker) GetInterval() time.Duration {
	return max(GetBatchInterval(len(t.byKey)/max(len(t.gateways), 1)), t.Tick)
}

// SendDueSections sends the replays and the section that are due. hasTraces says that some trace may wait for the answers.
func (t *Tracker) SendDueSections(now time.Duration, hasTraces bool) {
	t.sendReplays(now)
	interval, period := t.GetInterval(), IdleInterval
	if hasTraces || t.journal.hasUnverifiedRevision() {
		period = waitingInterval
	}
	switch {
	case t.position > t.sentPosition && now >= t.keysSentAt+interval-t.Tick:
		t.keysSentAt = now
	case t.isSectionDue && now >= t.sentAt+interval+t.Tick:
	case (now+t.Phase).Truncate(period) > t.sentAt+t.Phase && now >= t.keysSentAt+interval+t.Tick:
	default:
		return
	}
	t.prepareSection(now, t.sentPosition, 0, math.MaxInt)
	t.broadcastSection(now)
	t.renewReservedKeys(now)
}

func (t *Tracker) broadcastSection(now time.Duration) {
	t.sentPosition, t.sentAt, t.isSectionDue, t.section.IsReplay = t.position, t.section.Time, false, false
	t.sentTimes.addTime(t.sentAt)
	t.forEachCursor(func(c *cursor) { c.dueSince = min(c.dueSince, now) })
	t.sender.SendFeed(&t.section)
}

func (t *Tracker) forEachCursor(update func(*cursor)) {
	for _, g := range t.gateways {
		update(&g.cursor)
	}
	for _, host := range t.individuals {
		update(&host.cursor)
	}
}

func (t *Tracker) prepareSection(now time.Duration, from, deferredFrom uint64, maxKeyCount int) {
	section := &t.section
	section.From, section.Time = from, 0
	if section.Keys, section.DeferredKeys, section.To = t.options.Log.getAllKeys(from, deferredFrom, t.position, maxKeyCount); section.To == t.position {
		t.lastSectionTime = t.GetNextSectionTime(now)
		section.Time = t.lastSectionTime
	}
}

// HandleAck records what a host's own ack says. It arrived on the current session, and the caller has handled its matches.
func (t *Tracker) HandleAck(now time.Duration, host *Host, ack *model.FeedAck) {
	if ack.Term != t.options.Term {
		return
	}
	t.recordOverwrites(host, ack)
	if ack.IsReplay && !host.hasMinBufferStart {
		host.hasMinBufferStart, host.minBufferStart = true, t.boundBufferStart(ack.Position != 0)
	}
	t.watchStart = max(t.watchStart, now-ack.WatchAge)
	if ack.HasCoverage && ack.Time != 0 && ack.Time <= t.pausedSectionTime {
		// The ack has waited for the leader, so its ages date each loss late by the pause. A replay brings them again.
		t.stopFollowing(host)
		t.queueReplay(host)
		return
	}
	if ack.HasCoverage {
		t.recordCoverage(now, host, ack)
	}
	t.recordRetryDelay(host, ack.Time, ack.Backlog, ack.RetryDelay)
	if t.handleRewind(host, ack); !ack.IsReplay || host.isSynced {
		return
	}
	host.replay.recordPosition(ack)
	if host.position = min(host.position, ack.Position); ack.From <= host.position {
		host.position = ack.To
	}
	if host.position != ack.To || ack.Time == 0 {
		t.queueReplay(host)
		return
	}
	host.isRenewed, host.replay = false, replayState{}
	host.recordSilence(now)
	if host.isInherited { // Its services are known from now on.
		t.exceptions.discardUntil(host.getLatestLoss())
	}
	host.isSynced, host.isInherited, host.wasSilent, host.absence = true, false, false, nil
	host.gateway.candidates = append(host.gateway.candidates, host)
	t.advanceHost(host, ack.Time, ack.To, ack.Backlog)
}

func (t *Tracker) recordCoverage(now time.Duration, host *Host, ack *model.FeedAck) {
	proof := t.getProof(host)
	t.summary.areWaitsStale = t.summary.areWaitsStale || ack.ExportWait < host.ExportWait
	host.recordCoverage(now, ack)
	host.describedIncarnation = host.incarnation
	t.historyBounds.addReport(proof.AcknowledgedAt, host.HistoryStart)
	t.summary.maxExportWait = max(t.summary.maxExportWait, host.ExportWait)
	t.exceptions.discardUntil(host.getLatestLoss())
	t.markChanged(host)
	t.logLosses(host, proof)
}

func (t *Tracker) advanceHost(host *Host, at time.Duration, position uint64, backlog time.Duration) {
	if at > max(host.acknowledgedAt, 0) {
		host.advance(at, position, backlog, t.sentTimes.findNext(at))
		host.answeredAt = t.summary.refreshedAt
		t.markChanged(host)
		t.summary.isStale = true
	}
}

// markChanged must follow each change of a host's progress or coverage.
func (t *Tracker) markChanged(host *Host) {
	if !host.isAwaited {
		t.history.hasChanged = true
	}
}

// HandlePause excludes time in which the leader did not run from the hosts' lag, and from their time to reconnect.
func (t *Tracker) HandlePause(duration time.Duration) {
	if duration > maxResponsiveLag {
		t.pausedSectionTime = t.lastSectionTime
	}
	t.journal.graceEndsAt = max(t.journal.graceEndsAt, t.summary.refreshedAt+duration+min(duration, leaderGrace))
	if t.summary.refreshedAt < t.resyncEndsAt {
		t.resyncEndsAt += duration
	}
	t.forEachCursor(func(c *cursor) { c.dueSince = min(c.dueSince+duration, manifest.MaxTime) })
	for _, host := range t.individuals {
		host.answeredAt += duration
	}
}

// HandleClockJump repeats the conversions to shard time that were made while it lacked an outage of length missed.
func (t *Tracker) HandleClockJump(now, missed time.Duration) coverage.ClockJump {
	t.limitHistory(now)
	t.journal.graceEndsAt = max(t.journal.graceEndsAt, now+leaderGrace)
	for _, host := range slices.Concat(t.hosts, t.history.formerHosts) {
		if host == nil {
			continue
		}
		if host.HasLeft && host.isDepartureUncorrected {
			host.LeftAt += missed
		}
		if host.isSynced {
			t.stopFollowing(host)
			t.queueReplay(host)
		}
	}
	t.discardExceptions()
	jump := t.addClockJump(now, missed)
	t.journal.addClockJumps(jump)
	return jump
}
