package manifest

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// MaxTime follows every shard time.
	MaxTime = 5 * model.UnlimitedAge
	// MinTime precedes every shard time.
	MinTime = -MaxTime
)

// Facts dates a trace for the comparison with what hosts have proved.
//
// Invariant: Start <= End, and no time follows WrittenAt.
type Facts struct {
	// Start and End bound the request's period.
	Start, End time.Duration
	// TriggeredAt is the time from which a host must have watched the trace. It is when its latest trigger entered the feed.
	TriggeredAt time.Duration
	// DeferredAt is zero unless that trigger was deferred. It is then the time by which the hosts were told to pin the trace, and
	// TriggeredAt that of the grant. They are equal if the leader has lost the hosts' earlier answers.
	DeferredAt time.Duration
	// FedAt is the time at which the key last entered the feed, which a renewal also sets.
	FedAt     time.Duration
	WrittenAt time.Duration
	// DueFrom is the time of the oldest trigger or late record that has had no status.
	DueFrom time.Duration
	// WaitStart is the time from which the wait for the trace's gaps counts.
	WaitStart time.Duration
	// WatchDuration is the time from WrittenAt for which a late record is promised to add a revision. Manifest.DeriveWatch sets it.
	WatchDuration time.Duration
	// ExportWait is the setting export_wait.
	ExportWait time.Duration
	// HasMessage says that the trace has a message. No record says how many consumers that has, and one may be a stock SDK that has
	// never exported to its host. So every host must have read its input for ExportWait after the period.
	HasMessage bool
	// IsEdgeRequest says that the first model.LateWindow of the period only stands for earlier attempts of an outside caller.
	IsEdgeRequest bool
}

// DeriveWatch sets Facts.WatchDuration, which is not stored, from two wall times of one leader.
func (m *Manifest) DeriveWatch() {
	if m.Facts.WatchDuration = 0; m.WatchedUntilUnixMicro != 0 {
		m.Facts.WatchDuration = min(time.UnixMicro(m.WatchedUntilUnixMicro).Sub(time.UnixMicro(m.StoredAtUnixMicro)), model.LateWindow)
	}
}

// GetReadDeadline returns the time up to which each host must have read its input.
func (f *Facts) GetReadDeadline() time.Duration {
	if f.HasMessage {
		return f.End + f.ExportWait
	}
	return f.End
}

// GetInteriorStart returns the start of the period for a host that runs no edge service.
func (f *Facts) GetInteriorStart() time.Duration {
	if f.IsEdgeRequest {
		return f.Start + model.LateWindow
	}
	return f.Start
}

// Proof says how far one host, or the slowest of several, has accounted for the triggered traces.
type Proof struct {
	AcknowledgedAt time.Duration // For the keys that had entered the feed by this time,
	ReadUntil      time.Duration // it has reported every record that had reached its agent by this time,
	VerifiedUntil  time.Duration // and every span that had ended by this time.
}

var (
	// FullProof covers every trace.
	FullProof = Proof{MaxTime, MaxTime, MaxTime}
	// EmptyProof covers no trace.
	EmptyProof = Proof{MinTime, MinTime, MinTime}
)

// Covers reports whether the proof includes the trigger and the period.
func (p Proof) Covers(facts *Facts) bool {
	triggeredAt := facts.TriggeredAt
	if facts.DeferredAt != 0 && p.ReadUntil == MaxTime { // A host that has drained had no pin left for the grant.
		triggeredAt = facts.DeferredAt
	}
	return p.AcknowledgedAt >= triggeredAt && p.VerifiedUntil >= facts.End && p.ReadUntil >= facts.GetReadDeadline()
}

// Intersect returns what both proofs show.
func (p Proof) Intersect(other Proof) Proof {
	return Proof{min(p.AcknowledgedAt, other.AcknowledgedAt), min(p.ReadUntil, other.ReadUntil), min(p.VerifiedUntil, other.VerifiedUntil)}
}

// Union returns what one host has shown with two proofs.
func (p Proof) Union(other Proof) Proof {
	return Proof{max(p.AcknowledgedAt, other.AcknowledgedAt), max(p.ReadUntil, other.ReadUntil), max(p.VerifiedUntil, other.VerifiedUntil)}
}

// Includes reports whether p covers every trace that other covers.
func (p Proof) Includes(other Proof) bool { return p.Intersect(other) == other }

// Scope narrows the traces to which an Exception applies. Its values are those of manifestpb.Scope.
type Scope uint8

const (
	// ScopeAll is every trace.
	ScopeAll Scope = iota
	// ScopeInterior is for a host that is proved to run no edge service. It cannot have had an earlier attempt of an edge request.
	ScopeInterior
	// ScopeGap is the traces with a gap, which a host that has expired may explain.
	ScopeGap
	// ScopeOverwrite is one trace, of which the host has overwritten records.
	ScopeOverwrite
)

// Exception says that a host cannot account for the traces that started by To, except those that its Proof covers.
type Exception struct {
	Host   string
	Reason model.Reason
	Proof  Proof
	To     time.Duration
	Scope  Scope
	// IsOverflow says that a client has dropped records of unknown traces. A late loss counts as a late span does, so Proof must also
	// cover the time for which a trace is watched.
	IsOverflow bool
}

// GetLeastProof returns a proof that covers no trace to which the exception applies.
func (e *Exception) GetLeastProof() Proof {
	proof := e.Proof
	if e.IsOverflow && proof.VerifiedUntil != MaxTime {
		proof = proof.Intersect(Proof{proof.VerifiedUntil - maxWatchAge, MaxTime, proof.VerifiedUntil - maxWatchAge})
	}
	return proof
}

// maxWatchAge bounds the time from a trace's key to the end of its watch. The key of a renewal may follow the period by a minute.
const maxWatchAge = model.LateWindow + time.Minute

// NewLoss returns the exception for a host that may have lost the spans that ended between from and to.
func NewLoss(host string, reason model.Reason, from, to time.Duration) Exception {
	return Exception{Host: host, Reason: reason, Proof: Proof{MaxTime, MaxTime, from}, To: to}
}

// Overlaps reports whether the exception lasts into the period.
func (e *Exception) Overlaps(facts *Facts) bool {
	if e.Scope == ScopeInterior {
		return e.To >= facts.GetInteriorStart()
	}
	return e.To >= facts.Start
}

// AppliesTo reports whether the exception's host is unverified for a trace.
func (e *Exception) AppliesTo(facts *Facts, hasGap bool) bool {
	isProved := e.Scope != ScopeOverwrite && e.Proof.Covers(facts) && !e.hasLateLoss(facts)
	return e.Overlaps(facts) && !isProved && (e.Scope != ScopeGap || hasGap)
}

func (e *Exception) hasLateLoss(facts *Facts) bool {
	return e.IsOverflow && facts.WrittenAt+facts.WatchDuration > e.Proof.VerifiedUntil && !e.GetLeastProof().Covers(facts)
}

// DescribeMissing returns the entry of a trace to which the exception applies.
func (e *Exception) DescribeMissing() Missing {
	if e.Scope == ScopeOverwrite {
		return Missing{Host: e.Host, Reason: e.Reason, Cause: CauseOverwritten}
	}
	return Missing{Host: e.Host, Reason: e.Reason, Cause: CauseUnverified}
}

// HasGap reports whether a record of the trace refers to something absent.
func (m *Manifest) HasGap() bool {
	return slices.ContainsFunc(m.Gaps, func(gap Missing) bool { return !gap.IsUnverified() })
}

// IterateUnverified yields the elements of m.Exceptions that apply to the trace.
func (m *Manifest) IterateUnverified(yield func(*Exception) bool) {
	isExpired := func(exception Exception) bool { return exception.Scope == ScopeGap }
	hasGap := slices.ContainsFunc(m.Exceptions, isExpired) && (m.HasGap() || m.HasSuspectHost())
	for index := range m.Exceptions {
		if exception := &m.Exceptions[index]; exception.AppliesTo(&m.Facts, hasGap) && !yield(exception) {
			return
		}
	}
}

// ComputeStatus returns model.StatusComplete exactly if ListMissing is empty.
func (m *Manifest) ComputeStatus() model.Status {
	for range m.IterateUnverified {
		return model.StatusIncomplete
	}
	if len(m.Gaps) > 0 {
		return model.StatusIncomplete
	}
	return model.StatusComplete
}

// ListMissing returns the gaps and then the unverified hosts. It omits an unverified host or a permanent gap that adds nothing to an
// earlier entry.
func (m *Manifest) ListMissing() (missing []Missing) {
	isListed := map[Missing]bool{}
	addEntry := func(entry Missing, mayRepeat bool) {
		key := Missing{Host: entry.Host, Reason: entry.Reason, Confirmed: entry.Confirmed, SpanID: entry.SpanID}
		if mayRepeat && isListed[key] {
			return
		}
		isListed[key], isListed[Missing{Host: entry.Host, Reason: entry.Reason}] = true, true
		missing = append(missing, entry)
	}
	for _, gap := range m.Gaps {
		addEntry(gap, gap.IsPermanent())
	}
	for exception := range m.IterateUnverified {
		addEntry(exception.DescribeMissing(), true)
	}
	return missing
}
