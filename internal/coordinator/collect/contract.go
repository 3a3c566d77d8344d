package collect

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// Effects performs the engine's I/O. No method blocks or calls the engine, and pointer arguments are valid only
// during the call. Messages to and from a host may be lost, but keep their order, except for the answers to fetches.
type Effects interface {
	SendPin(host *feed.Host, request *model.PinRequest)
	SendRelease(host *feed.Host, release *model.Release)
	// LoadRevisions is retried until it ends in one call of Engine.HandleLoaded.
	LoadRevisions(load Load)
	// StoreRevision is retried until it ends in one call of Engine.HandleCommitted. Revisions commit in the order of the calls, and
	// before or with the next result of Engine.TakeCommit. The Blocks stay valid.
	StoreRevision(revision *model.Revision)
	// AnswerTrigger is called once for each requester, unless the term ends.
	AnswerTrigger(requester Requester, outcome model.Outcome)
	// RenewKey commits a nameless trigger, unless the term ends.
	RenewKey(id model.TraceID)
	// GrantTrace commits a nameless trigger with shard.Granted, unless the term ends.
	GrantTrace(id model.TraceID)
	// GetPending and GetTraceState return what the shard has committed, which the engine may not have been passed yet.
	GetPending(id model.TraceID) shard.PendingTrace
	GetTraceState(id model.TraceID) status.State
	// CountFinished receives a trace when it first has a status. judged has at least its Status and Gaps.
	CountFinished(id model.TraceID, judged *manifest.Manifest, gap model.Gap)
}

// Requester is the caller's record of who awaits the answer to a trigger.
type Requester any

// Load identifies one read of a trace's revisions.
type Load struct {
	TraceID  model.TraceID
	WithData bool
	// NeedsReadIndex says that the read must be linearizable. Otherwise a trigger that this leader has committed precedes it.
	NeedsReadIndex bool
	IsScanned      bool // HandleLoadedRevision has passed all revisions.
}

// Options configures an Engine.
type Options struct {
	// MaxTraceBytes caps the uncompressed spans of one trace.
	MaxTraceBytes uint64
	// GetWallTime supplies the times that a manifest displays.
	GetWallTime func() time.Time
}

// Stats holds the engine's backlog.
type Stats struct {
	ActiveTraces    int // Traces in memory that are not parked.
	ParkedTraces    int // Traces whose reports are all stored.
	UnsettledTraces int // Traces that are stored and not pending, and await their first status.
	// CreditedTraces awaits the commit of its spans since a trigger or a grant. GrantedTraces is the part of it from the backlog.
	CreditedTraces, GrantedTraces int
	HeldBytes                     int64 // Span data in memory that was not passed to StoreRevision yet.
	RequestedBytes                int64 // Credit of unanswered fetches.
	UnfetchedBytes                int64 // Span data that responsive hosts have pinned and not sent.
}

// environment is what all parts of an Engine share.
type environment struct {
	Options
	effects Effects
	tracker *feed.Tracker
	now     time.Duration
	stats   Stats
}

// setCounted sets *flag to value and keeps *count equal to the count of set flags.
func setCounted(flag *bool, value bool, count *int) {
	switch {
	case value && !*flag:
		*count++
	case !value && *flag:
		*count--
	}
	*flag = value
}

// popFront removes and returns the first element of a non-empty queue.
func popFront[Element any](queue *[]Element) Element {
	first := (*queue)[0]
	clear((*queue)[:1])
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil // An empty slice would retain its array.
	}
	return first
}
