package coverage

import (
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const (
	// historyDuration is the time for which the log keeps earlier versions. A host's return concerns the traces of the late window.
	historyDuration = model.LateWindow + 5*time.Minute
	// endedLagDuration is the time for which it keeps a lag that has ended. The reports of that host are stored by then.
	endedLagDuration = time.Minute
	// minWatermarkCount lets a quiet shard date the status of its older traces.
	minWatermarkCount = 4096
	// maxClosedCount bounds the snapshot to a few megabytes. A week of a fleet with a fault every minute has a sixth of it.
	maxClosedCount = 1 << 16
	// maxHashCount bounds the hashes of all closed intervals to the same size.
	maxHashCount = 1 << 19
)

// Starts holds the least start of the periods of several revisions.
type Starts struct {
	All      time.Duration
	Interior time.Duration // For an exception with manifest.ScopeInterior.
}

// NoStarts describes no revision.
var NoStarts = Starts{manifest.MaxTime, manifest.MaxTime}

// NewStarts describes one revision.
func NewStarts(facts *manifest.Facts) Starts { return Starts{facts.Start, facts.GetInteriorStart()} }

// Union describes the revisions of both.
func (s Starts) Union(other Starts) Starts {
	return Starts{min(s.All, other.All), min(s.Interior, other.Interior)}
}

// Overlaps reports whether exception lasts into the period of one of the revisions.
func (s Starts) Overlaps(exception *manifest.Exception) bool {
	if exception.Scope == manifest.ScopeInterior {
		return exception.To >= s.Interior && s != NoStarts
	}
	return exception.To >= s.All && s != NoStarts
}

// Update is what a leader has learned since its previous one.
type Update struct {
	Watermark Watermark
	Handover  Handover
	Starts    Starts // Of the revisions since the previous update.
	// Silences replaces those of the same hosts.
	Silences []Silence
	// Losses are closed intervals. Apply sets their times and positions.
	Losses     []Interval
	ClockJumps []ClockJump
}

// Apply returns the log after an update that commits at now, when the store holds the positions in stored. Only the latest version of
// a log may be extended.
func (l *Log) Apply(now time.Duration, stored Range, update *Update) *Log {
	next := *l
	watermark := update.Watermark
	watermark.UnixMicro += (now - watermark.Time).Microseconds()
	previous := l.GetWatermark()
	now = max(now, l.GetNextVersion()) // The commands of one proposal share their time.
	watermark.AppliedAt, watermark.Position = now, stored.End
	watermark.Proof, watermark.DueUntil = watermark.Union(previous.Proof), max(watermark.DueUntil, previous.DueUntil)
	watermark.Time = max(watermark.Time, previous.Time)
	next.watermarks, next.handover = append(l.watermarks, watermark), update.Handover
	if len(update.ClockJumps) > 0 {
		next.clockJumps = slices.Concat(l.clockJumps, update.ClockJumps)
	}
	next.applyLosses(now, stored.End, update)
	next.addEndedLags(now, update)
	next.applySilences(now, stored.End, update)
	next.forgetVersions(now)
	next.closed = next.closed[sort.Search(len(next.closed), func(index int) bool { return next.closed[index].Positions.End > stored.Start }):]
	return &next
}

// findStartPosition returns a position before which proof covers every revision.
func (l *Log) findStartPosition(proof manifest.Proof) int64 {
	writtenAt := min(proof.AcknowledgedAt, proof.VerifiedUntil, proof.ReadUntil-model.MaxExportWait)
	for _, jump := range slices.Backward(l.clockJumps) {
		if writtenAt >= jump.From && writtenAt <= jump.At+jump.Missed {
			writtenAt = jump.From
		}
	}
	return l.findView(writtenAt).GetWatermark().Position
}

func (l *Log) applyLosses(now time.Duration, endPosition int64, update *Update) {
	if len(update.Losses) == 0 {
		return
	}
	l.closed = slices.Clone(l.closed)
	for _, loss := range update.Losses {
		loss.WrittenUntil, loss.AddedAt, loss.RemovedAt = l.GetWatermark().Time, now, manifest.MaxTime
		loss.Positions = Range{l.findStartPosition(loss.GetLeastProof()), endPosition}
		recent := l.findClosedSince(now - historyDuration)
		if index := slices.IndexFunc(recent, loss.continues); index >= 0 {
			loss.Exception = mergeExceptions(recent[index].Exception, loss.Exception)
			loss.AddedAt, loss.Positions.Start = recent[index].AddedAt, min(loss.Positions.Start, recent[index].Positions.Start)
			index += len(l.closed) - len(recent)
			l.closed = slices.Delete(l.closed, index, index+1)
		}
		l.closed = append(l.closed, loss)
	}
	l.limitClosed()
}

// continues reports whether the interval is a later report of the same loss, which has grown.
func (i *Interval) continues(earlier Interval) bool {
	isSameKind := earlier.Host == i.Host && earlier.Reason == i.Reason && earlier.Scope == i.Scope && earlier.IsOverflow == i.IsOverflow &&
		i.Scope != manifest.ScopeOverwrite
	return isSameKind && i.Proof.Includes(earlier.Proof) && i.Proof.VerifiedUntil <= earlier.To
}

// mergeExceptions returns an exception that applies wherever one of the two does.
func mergeExceptions(first, second manifest.Exception) manifest.Exception {
	first.Proof, first.To, first.IsOverflow = first.Proof.Intersect(second.Proof), max(first.To, second.To), first.IsOverflow || second.IsOverflow
	return first
}

// addEndedLags keeps the silences that update replaces, if their hosts lagged and were not listed.
func (l *Log) addEndedLags(now time.Duration, update *Update) {
	l.open = slices.Clip(l.open) // Earlier versions share it.
	for _, changed := range update.Silences {
		index, exists := slices.BinarySearchFunc(l.silences, changed.Host, func(silence Silence, host string) int { return strings.Compare(silence.Host, host) })
		if !exists || l.silences[index].IsListed || !changed.HasLagged {
			continue
		}
		for _, exception := range l.silences[index].Exceptions {
			l.open = append(l.open, Interval{Exception: exception, WrittenUntil: manifest.MaxTime, AddedAt: now, RemovedAt: now})
		}
	}
}

func (l *Log) applySilences(now time.Duration, endPosition int64, update *Update) {
	if len(l.open)+len(update.Silences) == 0 {
		return
	}
	l.open = slices.DeleteFunc(slices.Clone(l.open), func(interval Interval) bool {
		return interval.RemovedAt < now-historyDuration || interval.isEndedLag() && interval.RemovedAt < now-endedLagDuration
	})
	isChanged := make(map[string]bool, len(update.Silences))
	for index := range update.Silences {
		isChanged[update.Silences[index].Host] = true
	}
	for index := range l.open {
		interval := &l.open[index]
		if interval.RemovedAt != manifest.MaxTime {
			continue
		}
		if update.Starts.Overlaps(&interval.Exception) {
			interval.Positions.End = endPosition
		}
		if isChanged[interval.Host] {
			interval.RemovedAt = now
		}
	}
	if len(update.Silences) == 0 {
		return
	}
	l.silences = slices.DeleteFunc(slices.Clone(l.silences), func(silence Silence) bool { return isChanged[silence.Host] })
	for _, silence := range update.Silences {
		if len(silence.Exceptions) > 0 {
			l.silences = append(l.silences, silence)
		}
		for index := 0; silence.IsListed && index < len(silence.Exceptions); index++ {
			exception := silence.Exceptions[index]
			positions := Range{l.findStartPosition(exception.Proof), endPosition}
			l.open = append(l.open, Interval{Exception: exception, WrittenUntil: manifest.MaxTime, AddedAt: now, RemovedAt: manifest.MaxTime, Positions: positions})
		}
	}
	slices.SortFunc(l.silences, func(a, b Silence) int { return strings.Compare(a.Host, b.Host) })
}

// forgetVersions keeps the last watermark that precedes the historyDuration, which is the version at its start.
func (l *Log) forgetVersions(now time.Duration) {
	expiredCount := len(l.findView(now-historyDuration).watermarks) - 1
	if expiredCount = min(expiredCount, len(l.watermarks)-minWatermarkCount); expiredCount > 0 {
		l.watermarks, l.isTruncated = l.watermarks[expiredCount:], true
	}
}

// limitClosed widens the oldest intervals to keep the bounds. No earlier version may share l.closed.
func (l *Log) limitClosed() {
	hashCount := 0
	for index := len(l.closed) - 1; index >= 0; index-- {
		if hashCount += len(l.closed[index].Hashes); hashCount > maxHashCount && len(l.closed[index].Hashes) > 0 {
			l.closed[index].Hashes, l.closed[index].Scope = nil, manifest.ScopeAll
		}
	}
	for len(l.closed) > maxClosedCount {
		oldest, merged := &l.closed[0], &l.closed[1]
		merged.Exception = mergeExceptions(merged.Exception, oldest.Exception)
		merged.Host, merged.Reason, merged.Scope, merged.Hashes = ForgottenHosts, model.ReasonHistoryExpired, manifest.ScopeAll, nil
		merged.AddedAt, merged.Positions.Start = min(merged.AddedAt, oldest.AddedAt), min(merged.Positions.Start, oldest.Positions.Start)
		l.closed = l.closed[1:]
	}
}
