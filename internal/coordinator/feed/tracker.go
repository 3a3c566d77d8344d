// Package feed sends a shard's triggers to every host, and derives from the hosts' answers which of them are verified.
// It is deterministic, performs no I/O and, apart from Log, is not thread-safe. All times are shard times.
//
// Invariant: a host's progress advances only on an ack that follows, with no message lost, its answers for all earlier
// triggers and the updates of all its pins.
package feed

import (
	"cmp"
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// A shard with traces sends a batch every baseInterval for each hostsPerInterval hosts. Up to burstBatchCount batches
	// of a quiet shard go out at once.
	baseInterval     = 50 * time.Millisecond
	hostsPerInterval = 1024
	burstBatchCount  = 4
	idleInterval     = time.Second

	maxReplayKeys = 1 << 15
	replayBurst   = 100 * time.Millisecond
	replayTimeout = 2 * time.Second
)

// Sender delivers batches, or loses them. Its arguments are valid only during the call.
type Sender interface {
	SendFeed(batch *model.Feed)
	SendReplay(host model.HostKey, batch *model.Feed)
}

// Tracker is the leader's side of the feed for one term.
type Tracker struct {
	log    *Log
	filter keyFilter
	sender Sender
	batch  model.Feed

	replayBytesPerSecond int64
	replaysSentAt        time.Duration // When the replays so far would have been sent at that rate.

	hosts []*Host
	// byKey has name keys and address keys. An address that several hosts announce maps to nil.
	byKey map[model.HostKey]*Host

	firstPosition, sentPosition, position uint64
	sentAt                                time.Duration // Of the last batch to all hosts.
	lastBatchTime                         time.Duration // Including replays.
	burstEndsAt                           time.Duration // When the allowance for immediate batches is whole again.
	// Periodic batches go out when the shard time plus Phase is a multiple of the interval, so that those of all shards
	// share frames.
	Phase time.Duration
	// LeaderCount is the number of shards that the node leads. They share the allowance for immediate batches.
	LeaderCount int
	isImmediate bool

	// isClockVerified says that a host has kept its buffer, and so has measured the time, since an earlier term. Otherwise the
	// shard time may lack an outage of any length, and no age proves that a buffer is older than this term.
	isClockVerified bool
	firstBatchTime  time.Duration

	summary     summary
	inputDelay  time.Duration
	overwritten overwrittenSet
	timedOutAt  time.Duration // When a trace last finished without an awaited host that has not caught up since, or zero.
	// ReturnCount increases when a host that some trace had stopped waiting for answers again.
	ReturnCount int
}

// NewTracker returns a tracker with no host.
func NewTracker(shard uint32, term uint64, log *Log, replayBytesPerSecond int64, sender Sender) *Tracker {
	position := log.GetPosition()
	return &Tracker{
		log: log, filter: log.buildFilter(position), sender: sender, replayBytesPerSecond: replayBytesPerSecond,
		batch: model.Feed{Shard: shard, Term: term}, byKey: map[model.HostKey]*Host{},
		firstPosition: position, sentPosition: position, position: position, sentAt: -manifest.MaxTime, isClockVerified: position == 0,
	}
}

// SetHosts replaces the registered hosts.
func (t *Tracker) SetHosts(now time.Duration, registrations []Registration) {
	previous, previousHosts := t.byKey, t.hosts
	t.hosts, t.byKey = make([]*Host, 0, len(registrations)), make(map[model.HostKey]*Host, len(previous))
	for _, registration := range registrations {
		host := previous[model.HashHostName(registration.Name)]
		if host == nil {
			host = newHost(registration.Name, now)
			host.isInherited = len(previousHosts) == 0
		}
		host.Registration = registration
		t.hosts, t.byKey[host.Key] = append(t.hosts, host), host
		for _, key := range registration.Addresses {
			if owner, isTaken := t.byKey[key]; isTaken && owner != host && !host.HasLeft {
				t.byKey[key] = nil
			} else if !host.HasLeft {
				t.byKey[key] = host
			}
		}
	}
	for _, host := range previousHosts {
		if t.byKey[host.Key] == nil {
			host.isAwaited, host.isResponsive = false, false
		}
	}
	t.refreshSummary(now)
}

// Resolve returns the host with this name key or address key, or nil.
func (t *Tracker) Resolve(key model.HostKey) *Host { return t.byKey[key] }

// GetHost returns the host with this name. No trace waits for one that is not registered.
func (t *Tracker) GetHost(name string) *Host {
	host := t.byKey[model.HashHostName(name)]
	if host == nil {
		host = newHost(name, 0)
		host.isAwaited, host.isResponsive = false, false
	}
	return host
}

// IsTriggered reports whether the trace may have had a trigger in the late window.
func (t *Tracker) IsTriggered(id model.TraceID) bool {
	return t.filter.mayContain(id.FeedKey()) && t.log.Contains(id.FeedKey())
}

// AddTrigger makes the triggers up to position due. It returns a time that only the batches with them reach, and whether
// the trace may have had an earlier trigger in the late window.
func (t *Tracker) AddTrigger(now time.Duration, id model.TraceID, position uint64) (fedAt time.Duration, mayRepeat bool) {
	if position > t.position && t.filter.isFull() {
		t.filter = t.log.buildFilter(t.position)
	}
	t.position, mayRepeat = max(t.position, position), t.filter.mayContain(id.FeedKey())
	t.filter.addKey(id.FeedKey())
	return t.GetNextBatchTime(now), mayRepeat
}

// GetNextBatchTime returns the earliest time of the batches that have not been sent yet.
func (t *Tracker) GetNextBatchTime(now time.Duration) time.Duration {
	return max(now, t.lastBatchTime+1)
}

// SetGrants sets model.Feed.Grants of the following batches.
func (t *Tracker) SetGrants(grants []model.Grant) { t.batch.Grants = grants }

func (t *Tracker) getInterval() time.Duration {
	return baseInterval * time.Duration(1+len(t.hosts)/hostsPerInterval)
}

// SendDueBatch sends a batch to all hosts if one is due. hasTraces says that some trace may wait for the answers.
func (t *Tracker) SendDueBatch(now time.Duration, hasTraces bool) {
	interval, hasKeys := t.getInterval(), t.position > t.sentPosition
	period := idleInterval
	if hasTraces || hasKeys {
		period = interval
	}
	isPeriodic := (now + t.Phase).Truncate(period) > t.sentAt+t.Phase
	burstInterval := interval * time.Duration(max(t.LeaderCount/2, 1))
	if !isPeriodic && (!hasKeys || t.burstEndsAt > now+(burstBatchCount-1)*burstInterval) {
		return
	}
	if hasKeys {
		t.burstEndsAt = min(max(t.burstEndsAt, now)+burstInterval*5/4, now+(burstBatchCount+1)*burstInterval)
	}
	t.isImmediate = !isPeriodic
	t.prepareBatch(now, t.sentPosition, math.MaxInt)
	t.sentPosition, t.sentAt = t.position, t.batch.Time
	for _, host := range t.hosts {
		host.dueSince = min(host.dueSince, now)
	}
	t.sender.SendFeed(&t.batch)
}

// IsBatchImmediate reports whether the latest batch to all hosts was sent ahead of its period.
func (t *Tracker) IsBatchImmediate() bool { return t.isImmediate }

func (t *Tracker) prepareBatch(now time.Duration, from uint64, maxKeyCount int) {
	batch := &t.batch
	batch.From, batch.Time, batch.Resync = from, 0, false
	if batch.Keys, batch.To = t.log.appendKeys(batch.Keys[:0], from, t.position, maxKeyCount); batch.To == t.position {
		t.lastBatchTime = t.GetNextBatchTime(now)
		batch.Time, t.firstBatchTime = t.lastBatchTime, cmp.Or(t.firstBatchTime, t.lastBatchTime)
	}
}

// RecordReport must precede the handling of each report.
func (t *Tracker) RecordReport(now time.Duration, host *Host, incarnation uint64, flags model.ReportFlags) {
	if t.checkIncarnation(now, host, incarnation); flags&model.ReportAnswer == 0 {
		host.updateCount++
	}
}

// checkIncarnation discards the progress of a host that has lost its buffer, and with it the pins of its matches.
func (t *Tracker) checkIncarnation(now time.Duration, host *Host, incarnation uint64) {
	if host.hasAnswered && host.incarnation != incarnation {
		host.stream, host.progress = stream{}, progress{-manifest.MaxTime, -manifest.MaxTime}
		t.refreshSummary(now)
	}
}

// HandleAck records what an ack proves, and starts a replay if the host has missed a batch or lost a message. The caller
// has handled ack.Matches.
func (t *Tracker) HandleAck(now time.Duration, host *Host, incarnation uint64, ack *model.FeedAck) {
	for _, overwritten := range ack.Overwritten {
		t.RecordOverwritten(overwritten.Key, host, now-overwritten.Age)
	}
	if t.checkIncarnation(now, host, incarnation); !host.hasAnswered {
		host.stream = stream{incarnation: incarnation, hasAnswered: true, position: t.firstPosition, ackNumber: ack.Number}
		t.isClockVerified = t.isClockVerified || ack.Position != 0
		if host.isInherited && host.isAwaited {
			t.ReturnCount++
		}
	}
	isContiguous := ack.Number == host.ackNumber+1 && ack.UpdateCount == host.updateCount
	if host.isInSync && !isContiguous {
		host.SessionCount++
	}
	host.ackNumber, host.updateCount, host.isInSync = ack.Number, 0, isContiguous && (host.isInSync || ack.Resync)
	if host.position = min(host.position, ack.Position); ack.From <= host.position {
		host.position = ack.To
	}
	if ack.From == host.replayFrom && (ack.Resync || ack.Time == 0) {
		host.replayDeadline = 0
	}
	if ack.Time >= t.sentAt {
		host.dueSince = manifest.MaxTime
	} else if ack.Time != 0 {
		host.dueSince = max(host.dueSince, ack.Time)
	}
	t.summary.isStale = true
	if host.isInSync && host.position == ack.To && ack.Time != 0 {
		host.progress = progress{acknowledgedAt: ack.Time, verifiedUntil: ack.Time - ack.InputDelay}
		host.recordCoverage(now, t.getMinBufferStart(), ack)
	} else if now >= host.replayDeadline && t.replaysSentAt < now+replayBurst {
		t.prepareBatch(now, host.position, maxReplayKeys)
		t.batch.Resync = t.batch.Time != 0
		host.replayFrom, host.replayDeadline = host.position, now+replayTimeout+min(max(now-host.dueSince, 0), MaxLag)
		t.replaysSentAt = max(t.replaysSentAt, now) + time.Duration(len(t.batch.Keys))*time.Second/time.Duration(t.replayBytesPerSecond)
		t.sender.SendReplay(host.Key, &t.batch)
	}
}

func (t *Tracker) getMinBufferStart() time.Duration {
	if t.isClockVerified {
		return -manifest.MaxTime
	}
	return t.firstBatchTime
}

// HandlePause excludes time in which the leader did not run from the hosts' lag.
func (t *Tracker) HandlePause(duration time.Duration) {
	for _, host := range t.hosts {
		host.dueSince = min(host.dueSince+duration, manifest.MaxTime)
	}
}
