// Package coverage is a shard's replicated record of what its hosts have proved.
//
// Any host may hold a span of any trace, so a trace is complete only once every host has accounted for it. That takes up to the
// export wait, and a silent host may never do it. To store that outcome with each trace would take a second revision for every trace,
// and another when a host returns. The log records it once for the shard instead, and package status applies it at read time:
//
//   - A Watermark says how far all hosts have proved, except those in an interval.
//   - An open Interval says what a silent host has not proved. It is withdrawn when the host catches up.
//   - A closed Interval is a loss that the leader learned after it had written revisions that the loss concerns. A later revision
//     holds the loss itself, in its exceptions.
//
// Invariants:
//   - An Update commits after, or with, every revision that was written before it was taken. Each report that preceded it is by then
//     in a revision, or its trace is pending.
//   - Watermarks never decrease. Every host of the fleet has a proof that includes the latest one, or has an open interval.
//   - A closed interval applies to no trace that its host had proved before the loss, unless it is an overflow and the trace was watched.
//   - Forgetting only widens intervals, so it never makes a trace complete.
//
// A Log is immutable, reads no clock and performs no I/O. A value of type time.Duration is a shard time.
package coverage

import (
	"slices"
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// ForgottenHosts stands for hosts whose names the shard no longer knows.
const ForgottenHosts = "(forgotten hosts)"

// MinUnreachableLag is the lag from which an overdue trace lists a host for which the watermark still waits.
const MinUnreachableLag = 2 * time.Second

// Watermark is the progress of the fleet at one moment.
type Watermark struct {
	manifest.Proof
	// Time is the moment up to which the leader had handled the hosts' messages.
	Time time.Duration
	// DueUntil is the latest manifest.Facts.DueFrom that can wait no longer for its status.
	DueUntil  time.Duration
	UnixMicro int64 // The wall time of AppliedAt.
	// AppliedAt is the time of the command, and Position the end of the store after it. Log.Apply sets both.
	AppliedAt time.Duration
	Position  int64
}

// Handover is where the next leader starts.
type Handover struct {
	// Written is the least proof that covers every revision so far. Each host with no Silence has acknowledged that much.
	Written manifest.Proof
	// Current is the part of Written that each host with no Silence has proved. It explains a trace that is overdue.
	Current manifest.Proof
	// GapsDueAt is the time by which the wait for every gap of those revisions has ended.
	GapsDueAt time.Duration
	// FeedPosition is the position up to which a revision holds the answers of those hosts, for every trigger.
	FeedPosition uint64
}

// Silence describes a host that is behind the watermark, behind the current hosts, or has not acknowledged the trigger of a revision.
type Silence struct {
	Host         string
	FeedPosition uint64 // Up to which the host has answered.
	// IsListed says that the watermark has passed the host, so that Exceptions are open intervals. Otherwise the watermark waits for
	// it, and its proof may be out of date.
	IsListed bool
	// HasLagged says that the host lagged by MinUnreachableLag during the silence that this one replaces.
	HasLagged bool
	// Exceptions is empty in an Update that ends the silence.
	Exceptions []manifest.Exception
}

// Range holds the store positions from Start up to End.
type Range struct{ Start, End int64 }

// Interval is an exception of one host for the revisions that were written by WrittenUntil.
type Interval struct {
	manifest.Exception
	// Hashes is sorted, and lists the model.TraceID.Hash of the traces of manifest.ScopeOverwrite.
	Hashes       []uint64
	WrittenUntil time.Duration
	// The interval is in force from AddedAt until RemovedAt. Log.Apply sets these and Positions, which holds every revision to which
	// it applies.
	AddedAt, RemovedAt time.Duration
	Positions          Range
}

// Concerns reports whether the interval lasts into the period of a trace, and lists the trace if it lists any.
func (i *Interval) Concerns(id model.TraceID, facts *manifest.Facts) bool {
	if !i.Overlaps(facts) {
		return false
	}
	if i.Scope != manifest.ScopeOverwrite {
		return true
	}
	_, isListed := slices.BinarySearch(i.Hashes, id.Hash())
	return isListed
}

// isEndedLag reports whether the interval was never in force. It describes a host that lagged, and that the watermark waited for.
func (i *Interval) isEndedLag() bool { return i.AddedAt == i.RemovedAt }

// ClockJump says that Missed was added to the shard time when that was At. The shard time had lacked it since From, because the
// shard had been without a leader.
type ClockJump struct {
	From   time.Duration `json:"from"`
	At     time.Duration `json:"at"`
	Missed time.Duration `json:"missed"`
}

// Apply converts a time to the clock after the jump.
func (jump ClockJump) Apply(at time.Duration) time.Duration {
	if at < jump.From || at > jump.At {
		return at
	}
	return at + jump.Missed
}

// Log is one version of the record. The zero value is that of a shard with no update.
type Log struct {
	watermarks []Watermark // In order.
	// isTruncated says that watermarks lacks earlier ones.
	isTruncated bool
	handover    Handover
	silences    []Silence  // In order of their hosts.
	open        []Interval // Includes those that were withdrawn in the historyDuration.
	closed      []Interval // In order of WrittenUntil.
	clockJumps  []ClockJump
}

var emptyWatermark = Watermark{Proof: manifest.EmptyProof, Time: manifest.MinTime, DueUntil: manifest.MinTime, AppliedAt: manifest.MinTime}

// Fork returns a copy that may be extended independently.
func (l *Log) Fork() *Log {
	forked := *l
	forked.watermarks = slices.Clip(l.watermarks)
	return &forked
}

// GetWatermark returns the latest watermark, which covers no trace if the log has none.
func (l *Log) GetWatermark() Watermark { return View{watermarks: l.watermarks}.GetWatermark() }

// GetHandover returns false if the log has no update.
func (l *Log) GetHandover() (_ Handover, exists bool) { return l.handover, len(l.watermarks) > 0 }

// GetSilences returns the hosts that are behind. The caller must not modify the result.
func (l *Log) GetSilences() []Silence { return l.silences }

// GetClockJumps returns the corrections of the shard time. The caller must not modify the result.
func (l *Log) GetClockJumps() []ClockJump { return l.clockJumps }

// CorrectTime converts a stored time to the current clock.
func (l *Log) CorrectTime(at time.Duration) time.Duration {
	for _, jump := range l.clockJumps {
		at = jump.Apply(at)
	}
	return at
}

// AppendLosses appends the exceptions of the closed intervals that overlap a trace.
func (l *Log) AppendLosses(dst []manifest.Exception, id model.TraceID, facts *manifest.Facts) []manifest.Exception {
	return View{before: manifest.MaxTime}.appendIntervals(dst, l.findClosedSince(facts.WrittenAt), id, facts)
}

func (l *Log) findClosedSince(writtenAt time.Duration) []Interval {
	return l.closed[sort.Search(len(l.closed), func(index int) bool { return l.closed[index].WrittenUntil >= writtenAt }):]
}

// View is the log as it was before one time.
type View struct {
	log    *Log
	before time.Duration
	// hasLaterIntervals adds the intervals of the updates from before on, including those that were withdrawn since.
	hasLaterIntervals bool
	watermarks        []Watermark
}

// GetView returns the log without the updates that were applied at before or later. If the log has forgotten that version, the view
// has no watermark.
func (l *Log) GetView(before time.Duration) View {
	if !l.HasVersion(before) {
		return View{log: l, before: before}
	}
	return l.findView(before)
}

// HasVersion reports whether the log still has the version that preceded a time.
func (l *Log) HasVersion(before time.Duration) bool { return before >= l.GetOldestVersion() }

// HasUpdateSince reports whether the view of a time lacks an update.
func (l *Log) HasUpdateSince(before time.Duration) bool { return l.GetWatermark().AppliedAt >= before }

// GetOldestVersion returns the earliest time for which HasVersion is true.
func (l *Log) GetOldestVersion() time.Duration { return l.GetWatermark().AppliedAt - historyDuration }

// GetNextVersion returns the time whose view is the whole log.
func (l *Log) GetNextVersion() time.Duration { return l.GetWatermark().AppliedAt + 1 }

// findView is GetView for a caller that needs only the watermarks.
func (l *Log) findView(before time.Duration) View {
	count := sort.Search(len(l.watermarks), func(index int) bool { return l.watermarks[index].AppliedAt >= before })
	return View{log: l, before: before, watermarks: l.watermarks[:count]}
}

// GetWatermark returns the latest watermark of the view.
func (v View) GetWatermark() Watermark {
	if len(v.watermarks) == 0 {
		return emptyWatermark
	}
	return v.watermarks[len(v.watermarks)-1]
}

// FindCoveringTime reports whether a watermark from notBefore on covers the trace. It returns the wall time of the first such
// watermark, or zero if the log has forgotten it.
func (v View) FindCoveringTime(facts *manifest.Facts, notBefore time.Duration) (unixMicro int64, isCovered bool) {
	index := sort.Search(len(v.watermarks), func(index int) bool {
		watermark := &v.watermarks[index]
		return watermark.Covers(facts) && watermark.AcknowledgedAt >= facts.FedAt && watermark.Time >= max(notBefore, facts.WrittenAt)
	})
	if index == len(v.watermarks) || index == 0 && v.log.isTruncated {
		return 0, index < len(v.watermarks)
	}
	return v.watermarks[index].UnixMicro, true
}

// FindDueTime returns the wall time of the first watermark by which the status of a trace was due. It returns zero if there is none,
// the log has forgotten it, or a trigger has followed it.
func (l *Log) FindDueTime(facts *manifest.Facts) (unixMicro int64) {
	if l.GetWatermark().DueUntil < facts.DueFrom {
		return 0
	}
	index := sort.Search(len(l.watermarks), func(index int) bool { return l.watermarks[index].DueUntil >= facts.DueFrom })
	if index == len(l.watermarks) || index == 0 && l.isTruncated || l.watermarks[index].Time < facts.TriggeredAt {
		return 0
	}
	return l.watermarks[index].UnixMicro
}

// AppendExceptions appends the exceptions of the intervals that overlap a trace, whether or not their proofs cover it.
func (v View) AppendExceptions(dst []manifest.Exception, id model.TraceID, facts *manifest.Facts) []manifest.Exception {
	dst = v.appendIntervals(dst, v.log.findClosedSince(facts.WrittenAt), id, facts)
	return v.appendIntervals(dst, v.log.open, id, facts)
}

// ListOverdueExceptions is AppendExceptions for a trace that can wait no longer. It adds the hosts that lag, and those that have been
// behind since the view, because a host that has returned may have a pending report.
func (v View) ListOverdueExceptions(id model.TraceID, facts *manifest.Facts) []manifest.Exception {
	v.hasLaterIntervals = true
	exceptions := v.AppendExceptions(nil, id, facts)
	for _, silence := range v.log.silences {
		if v.log.GetWatermark().Time-silence.Exceptions[0].Proof.ReadUntil >= MinUnreachableLag {
			exceptions = append(exceptions, silence.Exceptions...)
		}
	}
	return exceptions
}

func (v View) appendIntervals(dst []manifest.Exception, intervals []Interval, id model.TraceID, facts *manifest.Facts) []manifest.Exception {
	const maxReservedCount = 128
	for index := range intervals {
		interval := &intervals[index]
		if (interval.AddedAt < v.before || v.hasLaterIntervals) && interval.RemovedAt >= v.before && interval.Concerns(id, facts) {
			if len(dst) == cap(dst) { // In an incident, most open intervals concern every trace.
				dst = slices.Grow(dst, min(len(intervals)-index, maxReservedCount))
			}
			dst = append(dst, interval.Exception)
		}
	}
	return dst
}
