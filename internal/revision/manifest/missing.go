package manifest

import (
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest/manifestpb"
)

// Cause says which record, or which lack of proof, is behind an entry of a trace's missing hosts. Its values are stored.
type Cause manifestpb.Cause

// causeDetails describes each cause. The zero value is an entry that only Missing.ReleasedDetail describes.
const (
	CauseEvicted           = Cause(manifestpb.Cause_CAUSE_EVICTED)
	CauseBufferLost        = Cause(manifestpb.Cause_CAUSE_BUFFER_LOST)
	CauseOverwritten       = Cause(manifestpb.Cause_CAUSE_OVERWRITTEN)
	CauseRecordsDropped    = Cause(manifestpb.Cause_CAUSE_RECORDS_DROPPED)
	CausePinCapacity       = Cause(manifestpb.Cause_CAUSE_PIN_CAPACITY)
	CauseSizeLimit         = Cause(manifestpb.Cause_CAUSE_SIZE_LIMIT)
	CauseNoAnswer          = Cause(manifestpb.Cause_CAUSE_NO_ANSWER)
	CauseVisitEndAbsent    = Cause(manifestpb.Cause_CAUSE_VISIT_END_ABSENT)
	CauseVisitAbsent       = Cause(manifestpb.Cause_CAUSE_VISIT_ABSENT)
	CauseCallAbsent        = Cause(manifestpb.Cause_CAUSE_CALL_ABSENT)
	CauseCalleeAbsent      = Cause(manifestpb.Cause_CAUSE_CALLEE_ABSENT)
	CauseParentAbsent      = Cause(manifestpb.Cause_CAUSE_PARENT_ABSENT)
	CauseLocalParentAbsent = Cause(manifestpb.Cause_CAUSE_LOCAL_PARENT_ABSENT)
	CauseRootAbsent        = Cause(manifestpb.Cause_CAUSE_ROOT_ABSENT)
	CauseNoSpan            = Cause(manifestpb.Cause_CAUSE_NO_SPAN)
	CauseUnverified        = Cause(manifestpb.Cause_CAUSE_UNVERIFIED)
	CauseOverdue           = Cause(manifestpb.Cause_CAUSE_OVERDUE)

	CauseLostSegment           = Cause(manifestpb.Cause_CAUSE_LOST_SEGMENT)
	CauseLostFragment          = Cause(manifestpb.Cause_CAUSE_LOST_FRAGMENT)
	CauseLostSegmentOrFragment = Cause(manifestpb.Cause_CAUSE_LOST_SEGMENT_OR_FRAGMENT)
	CauseEarlierSpansExpired   = Cause(manifestpb.Cause_CAUSE_EARLIER_SPANS_EXPIRED)
	CauseEarlierStorageLoss    = Cause(manifestpb.Cause_CAUSE_EARLIER_STORAGE_LOSS)
	CauseUnfinishedBackup      = Cause(manifestpb.Cause_CAUSE_UNFINISHED_BACKUP)
	CauseUnfinishedCollection  = Cause(manifestpb.Cause_CAUSE_UNFINISHED_COLLECTION)
	CauseDamagedBackup         = Cause(manifestpb.Cause_CAUSE_DAMAGED_BACKUP)
	CauseSalvaged              = Cause(manifestpb.Cause_CAUSE_SALVAGED)
	CauseFinishedPart          = Cause(manifestpb.Cause_CAUSE_FINISHED_PART)
	CauseCollectingPart        = Cause(manifestpb.Cause_CAUSE_COLLECTING_PART)
)

var causeDetails = map[Cause]string{
	CauseBufferLost:        "the agent lost its buffer before the spans were stored",
	CauseOverwritten:       "a part of the trace left the buffer before it was stored",
	CauseRecordsDropped:    "records of this trace did not reach the buffer",
	CausePinCapacity:       "the pin arena and the spill directory were full",
	CauseSizeLimit:         "the trace passed the size cap",
	CauseNoAnswer:          "no answer before the timeout",
	CauseVisitEndAbsent:    "a visit has no end record",
	CauseVisitAbsent:       "the host has no record of a call that was sent to it",
	CauseCallAbsent:        "the host has no record of a call that it sent",
	CauseCalleeAbsent:      "no host recorded the callee; if it is not traced, add the destination to external_destinations",
	CauseParentAbsent:      "no host holds the span's parent; if the caller is not traced, add the service to edge_services",
	CauseLocalParentAbsent: "the span's parent in the same process has not ended, or was not exported",
	CauseRootAbsent:        "no host holds the root",
	CauseNoSpan:            "no host holds a span of this trace",
	CauseUnverified:        "the host cannot prove that it had no further span",
	CauseOverdue:           "the request was still active, or was triggered again, when its status was due",

	CauseLostSegment:           "a lost segment may have held a revision of this trace",
	CauseLostFragment:          "a lost fragment may have held spans of this trace",
	CauseLostSegmentOrFragment: "a lost segment may have held spans of this trace",
	CauseEarlierSpansExpired:   "earlier spans of this trace have expired",
	CauseEarlierStorageLoss:    "spans of an earlier revision of this trace are, or may be, lost",
	CauseUnfinishedBackup:      "the backup was taken while this trace was being collected",
	CauseUnfinishedCollection:  "a collection of this trace has no finished revision",
	CauseDamagedBackup:         "a damaged file of the backup may have held spans of this trace",
	CauseSalvaged:              "a forced recovery lost the record of this trace, and its spans were found in the bucket",
	CauseFinishedPart:          "a restore has not stored the later revisions of this trace",
	CauseCollectingPart:        "a restore has not stored the end of a collection of this trace",
}

// IsOnListedHost reports whether the entry's host owes a record that may still arrive.
func (cause Cause) IsOnListedHost() bool {
	return cause == CauseVisitEndAbsent || cause == CauseVisitAbsent || cause == CauseCallAbsent
}

// IsOnUnknownHost reports whether the entry's host holds a record that refers to an absent one, which may still arrive.
func (cause Cause) IsOnUnknownHost() bool {
	return cause == CauseCalleeAbsent || cause == CauseParentAbsent || cause == CauseLocalParentAbsent || cause == CauseRootAbsent
}

// Missing names a host whose spans are, or may be, absent. For a gap on an unknown host, it names the host that holds
// the dangling record.
type Missing struct {
	Host      string
	Reason    model.Reason
	Cause     Cause
	Confirmed bool // A record proves that spans of Host are absent.
	// IsInherited says that the entry comes from a revision whose records the trace no longer derives it from.
	IsInherited bool
	SpanID      [8]byte // The span whose parent or callee is absent, or zero.
	Destination string  // The text that declares the absent callee, or the service of the span with no parent.
	// LostSpanCount and TotalSpanCount describe CauseEvicted.
	LostSpanCount, TotalSpanCount uint32
	// ReleasedDetail is the text of an entry that an earlier release stored.
	ReleasedDetail string
}

// GetDetail returns the explanation for users.
func (m Missing) GetDetail() string {
	detail := causeDetails[m.Cause]
	if m.ReleasedDetail != "" {
		detail = m.ReleasedDetail
	} else if m.Cause == CauseEvicted {
		detail = fmt.Sprintf("%d of %d spans overwritten", m.LostSpanCount, m.TotalSpanCount)
	}
	if m.IsInherited {
		detail += " (from an earlier revision)"
	}
	return detail
}

// IsUnverified reports whether no record refers to anything absent on the entry's host, which only lacks proof.
func (m Missing) IsUnverified() bool { return m.Cause == CauseUnverified || m.Cause == CauseOverdue }

// IsPermanent reports whether every later revision repeats the gap. Each revision derives its other gaps from its records.
func (m Missing) IsPermanent() bool { return m.Reason == model.ReasonStorageLost || m.IsInherited }

// MarkPermanent returns a copy of the gap for which IsPermanent is true.
func (m Missing) MarkPermanent() Missing {
	m.IsInherited = m.Reason != model.ReasonStorageLost
	return m
}

// ListPermanentGaps returns the gaps that the next revision repeats.
func (m *Manifest) ListPermanentGaps() []Missing {
	return slices.DeleteFunc(slices.Clone(m.Gaps), func(gap Missing) bool { return !gap.IsPermanent() })
}

// GetDefaultReason returns the reason of an absent record that no failure explains.
func (cause Cause) GetDefaultReason() model.Reason {
	switch cause {
	case CauseVisitEndAbsent:
		return model.ReasonStillRunning
	case CauseVisitAbsent, CauseCalleeAbsent:
		return model.ReasonCallUnresolved
	case CauseCallAbsent:
		return model.ReasonSpansDropped
	default:
		return model.ReasonParentNotFound
	}
}
