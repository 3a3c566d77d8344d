package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

const (
	// updateInterval is the time between the updates of a shard that has unsettled traces and writes no segment.
	updateInterval = 250 * time.Millisecond
	// leaderGrace is the time after an election or a pause in which no status becomes overdue. The watermark passes a dead host by then.
	leaderGrace = MaxLag + time.Second
	// batchDuration is the resolution of journal.batches.
	batchDuration = time.Second
)

// journal is the leader's side of the coverage log.
type journal struct {
	// log has every update that was taken, whether or not it is committed.
	log *coverage.Log
	// losses and clockJumps are for the next update.
	losses     []coverage.Interval
	clockJumps []coverage.ClockJump
	starts     coverage.Starts // Of the revisions since the last update.
	// written and feedPosition are those of coverage.Handover.
	written      manifest.Proof
	feedPosition uint64
	// batches describes the revisions of the late window. forgotten is the least proof that covers all earlier ones.
	batches   []revisionBatch
	forgotten manifest.Proof

	takenAt     time.Duration
	gapsDueAt   time.Duration // The end of the last wait for a gap.
	graceEndsAt time.Duration
	// silentHosts has each host with a silence in the log, or with an open departure.
	silentHosts []*Host
}

// revisionBatch describes the revisions of one batchDuration.
type revisionBatch struct {
	startedAt time.Duration
	required  manifest.Proof
	starts    coverage.Starts
}

func newJournal(now time.Duration, committed *coverage.Log) journal {
	j := journal{log: committed.Fork(), starts: coverage.NoStarts, written: manifest.EmptyProof, takenAt: never, gapsDueAt: never, graceEndsAt: now + leaderGrace}
	if handover, exists := committed.GetHandover(); exists {
		j.written, j.gapsDueAt = handover.Written, handover.GapsDueAt
	}
	j.forgotten = j.written
	return j
}

// getFleetProof returns what each host with no silence in the log has proved.
func (j *journal) getFleetProof() manifest.Proof {
	proof := j.log.GetWatermark().Proof
	if handover, exists := j.log.GetHandover(); exists {
		proof.AcknowledgedAt = max(proof.AcknowledgedAt, handover.Written.AcknowledgedAt)
	}
	return proof
}

// addClockJumps logs those of jumps that are new. They move the ends of the periods that have been written.
func (j *journal) addClockJumps(jumps ...coverage.ClockJump) {
	for _, jump := range jumps {
		if slices.Contains(j.log.GetClockJumps(), jump) {
			continue
		}
		correct := func(required *manifest.Proof) {
			shift := jump.Apply(required.VerifiedUntil) - required.VerifiedUntil
			required.VerifiedUntil, required.ReadUntil = required.VerifiedUntil+shift, required.ReadUntil+shift
		}
		j.clockJumps = append(j.clockJumps, jump)
		correct(&j.written)
		correct(&j.forgotten)
		for index := range j.batches {
			correct(&j.batches[index].required)
		}
	}
}

func (j *journal) hasUnverifiedRevision() bool { return !j.log.GetWatermark().Includes(j.written) }

// mayApply reports whether exception may apply to a revision that has been written.
func (j *journal) mayApply(exception *manifest.Exception) bool {
	proof := exception.GetLeastProof()
	if !proof.Includes(j.forgotten) {
		return true
	}
	return slices.ContainsFunc(j.batches, func(batch revisionBatch) bool {
		return !proof.Includes(batch.required) && batch.starts.Overlaps(exception)
	})
}

func (j *journal) addLoss(exception manifest.Exception) {
	if j.mayApply(&exception) {
		j.losses = append(j.losses, coverage.Interval{Exception: exception})
	}
}

// addOverwrites logs that a host has overwritten records of the traces with these hashes, whose keys entered the feed after since.
func (j *journal) addOverwrites(host string, since time.Duration, hashes []uint64) {
	if len(hashes) == 0 || j.written.AcknowledgedAt < since {
		return
	}
	slices.Sort(hashes)
	exception := manifest.NewLoss(host, model.ReasonHistoryExpired, manifest.MaxTime, manifest.MaxTime)
	exception.Proof.AcknowledgedAt, exception.Scope = since, manifest.ScopeOverwrite
	j.losses = append(j.losses, coverage.Interval{Exception: exception, Hashes: hashes})
}

// AddRevision must follow each revision that holds the answers of the current hosts to its key.
func (t *Tracker) AddRevision(now time.Duration, facts *manifest.Facts, hasGap bool) {
	j, starts := &t.journal, coverage.NewStarts(facts)
	end := t.CorrectTime(facts.End) // As a reader does.
	required := manifest.Proof{AcknowledgedAt: max(facts.FedAt, facts.TriggeredAt), ReadUntil: facts.GetReadDeadline() + end - facts.End, VerifiedUntil: end}
	j.written, j.starts = j.written.Union(required), j.starts.Union(starts)
	if hasGap {
		j.gapsDueAt = max(j.gapsDueAt, facts.WaitStart+status.MaxGapWait)
	}
	if last := len(j.batches) - 1; last >= 0 && now-j.batches[last].startedAt < batchDuration {
		batch := &j.batches[last]
		batch.required, batch.starts = batch.required.Union(required), batch.starts.Union(starts)
	} else {
		j.batches = append(j.batches, revisionBatch{now, required, starts})
	}
	for now-j.batches[0].startedAt > reservationWindow {
		j.forgotten, j.batches = j.forgotten.Union(j.batches[0].required), j.batches[1:]
	}
	t.RequestAnswers(now, end+t.summary.maxExportWait)
}

// GetCoverage returns the log with every update that has been taken.
func (t *Tracker) GetCoverage() *coverage.Log { return t.journal.log }

// AppendLosses appends the logged losses that overlap a revision, and those of the next update.
func (t *Tracker) AppendLosses(dst []manifest.Exception, id model.TraceID, facts *manifest.Facts) []manifest.Exception {
	dst = t.journal.log.AppendLosses(dst, id, facts)
	for index := range t.journal.losses {
		if loss := &t.journal.losses[index]; loss.Concerns(id, facts) {
			dst = append(dst, loss.Exception)
		}
	}
	return dst
}

// logLosses logs the host's losses for the revisions that were written without them. proof is what the host had proved before it
// reported them.
func (t *Tracker) logLosses(host *Host, proof manifest.Proof) {
	if host.IsFirstIncarnation && host.bufferStart >= proof.VerifiedUntil {
		host.bufferFloor = proof
	}
	proof.VerifiedUntil -= t.getIdleExportWait(host)
	for _, exception := range t.appendLosses(nil, host, true) {
		switch {
		case exception.To < proof.VerifiedUntil: // An earlier report had it, but the traces since the host's last answer may not.
			exception.Proof = manifest.Proof{AcknowledgedAt: proof.AcknowledgedAt, ReadUntil: manifest.MaxTime, VerifiedUntil: manifest.MaxTime}
		case exception.Proof.VerifiedUntil < proof.VerifiedUntil:
			exception.Proof = proof
		}
		if exception.Reason == model.ReasonBufferLost && exception.To >= proof.VerifiedUntil && t.journal.written != manifest.EmptyProof {
			// It also explains the visits that were still running.
			t.journal.losses = append(t.journal.losses, coverage.Interval{Exception: exception})
		} else {
			t.journal.addLoss(exception)
		}
	}
}

// recordDiscardedKeys logs that a host can no longer answer for the keys that the feed has discarded since its last answer.
func (t *Tracker) recordDiscardedKeys(host *Host) {
	discarded, proof := t.options.Log.getLastDiscarded(), t.getProof(host)
	if host.position < discarded.position && proof.AcknowledgedAt < discarded.time {
		t.journal.addLoss(manifest.Exception{Host: host.Name, Reason: model.ReasonUnreachable, Proof: proof, To: discarded.time + MaxLag})
		t.firstDeferralAt = max(t.firstDeferralAt, discarded.time+MaxLag)
	}
}

// IsUpdateDue reports whether TakeUpdate should be committed although the shard has nothing else to commit. hasPending says that
// some trace is pending, whose status may become due.
func (t *Tracker) IsUpdateDue(now time.Duration, hasPending bool) bool {
	j := &t.journal
	age, isWaiting := now-j.takenAt, j.hasUnverifiedRevision()
	if isWaiting && age >= t.Tick && t.summary.watermark.Includes(j.written) {
		return true
	}
	if age < updateInterval {
		return false
	}
	isWaiting = isWaiting || hasPending || j.log.GetWatermark().Time < j.gapsDueAt
	return isWaiting || len(j.losses)+len(j.clockJumps) > 0 || age >= maxRecordInterval || t.hasSilenceChanged(now)
}

// TakeUpdate returns the next update of the coverage log. The caller commits it after or with every revision that it has passed to
// AddRevision, and with a pending marker for each trace that has other reports. feedPosition is coverage.Handover.FeedPosition.
func (t *Tracker) TakeUpdate(now time.Duration, wallTime time.Time, feedPosition uint64) *coverage.Update {
	t.refreshSummary(now, t.summary.inputDelay)
	j := &t.journal
	previous := j.log.GetWatermark()
	watermark := coverage.Watermark{Proof: t.summary.watermark.Union(previous.Proof), Time: now, DueUntil: previous.DueUntil, UnixMicro: wallTime.UnixMicro()}
	if now >= j.graceEndsAt {
		watermark.DueUntil = now - t.summary.inputDelay - status.MaxDelay
	}
	silences := t.takeSilences(now, watermark.Proof) // It may add losses.
	update := &coverage.Update{
		Watermark: watermark, Starts: j.starts, Silences: silences, Losses: j.losses, ClockJumps: j.clockJumps,
		Handover: coverage.Handover{Written: j.written, Current: t.getCurrentProof(), GapsDueAt: j.gapsDueAt, FeedPosition: feedPosition},
	}
	j.log = j.log.Apply(now, coverage.Range{End: 1}, update) // This copy needs no positions.
	j.losses, j.clockJumps, j.starts, j.feedPosition, j.takenAt = nil, nil, coverage.NoStarts, feedPosition, now
	return update
}

// HasLostAnswersSince reports whether a host may have sent reports to an earlier leader after since that it cannot repeat now.
func (t *Tracker) HasLostAnswersSince(since time.Duration) bool {
	if t.summary.lostAnswersUntil == manifest.MaxTime {
		t.summary.lostAnswersUntil = never
		for _, host := range slices.Concat(t.hosts, t.history.formerHosts) {
			if host != nil && !host.isSynced && !host.isRetired() {
				t.summary.lostAnswersUntil = max(t.summary.lostAnswersUntil, host.floor.AcknowledgedAt+MaxLag)
			} else if host != nil && !host.IsFirstIncarnation {
				t.summary.lostAnswersUntil = max(t.summary.lostAnswersUntil, host.bufferStart)
			}
		}
	}
	return t.summary.lostAnswersUntil >= since
}
