package traversal

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// Effects performs the engine's I/O. No method blocks or calls the engine, and pointer arguments are valid only
// during the call. Messages to and from a host may be lost, but keep their order, except for the answers to fetches.
type Effects interface {
	SendPin(host *feed.Host, request *model.PinRequest)
	SendRelease(host *feed.Host, release *model.Release)
	// LoadRevisions starts a linearizable read. It is retried until it ends in one call of Engine.HandleLoaded.
	LoadRevisions(load Load)
	// StoreRevision is retried until it ends in one call of Engine.HandleCommitted. A finished revision ends the
	// pending trigger if triggerIndex is still the index of the trace's latest trigger. The Blocks stay valid.
	StoreRevision(revision *model.Revision, triggerIndex uint64)
	// DiscardTrace is StoreRevision for a finished trace that gets no revision.
	DiscardTrace(id model.TraceID, triggerIndex uint64)
	// AcceptTrigger answers a trigger whose spans are stored. It is called at most once for each requester.
	AcceptTrigger(requester Requester)
	// AbandonTrigger replaces AcceptTrigger if a host has not delivered its spans within MaxAcceptanceDelay.
	AbandonTrigger(requester Requester)
	// Reopen commits a nameless trigger, unless the term ends. host has new records of the trace, or is empty.
	Reopen(id model.TraceID, host string)
	// CountGaps receives the gaps of a trace when it first finishes.
	CountGaps(id model.TraceID, gaps []manifest.Missing)
}

// Requester is the caller's record of who awaits the answer to a trigger.
type Requester any

// Load identifies one read of a trace's revisions.
type Load struct {
	TraceID   model.TraceID
	WithData  bool
	IsScanned bool          // HandleLoadedRevision has passed all revisions.
	check     *pendingCheck // Nil if a trace awaits the result.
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
	ActiveTraces   int   // Unfinished traces that are not parked.
	ParkedTraces   int   // Traces whose spans are stored, and that wait for their status.
	AwaitingTraces int   // Newly triggered traces that await a load, or an answer or data from a responsive host.
	QueuedTraces   int   // Finished traces that wait to be reopened.
	HeldBytes      int64 // Span data in memory that was not passed to StoreRevision yet.
	RequestedBytes int64 // Credit of unanswered fetches.
	UnfetchedBytes int64 // Span data that responsive hosts have pinned and not sent.
}

// environment is what all parts of an Engine share.
type environment struct {
	Options
	effects    Effects
	tracker    *feed.Tracker
	traces     map[model.TraceID]*trace
	now        time.Duration
	exportWait time.Duration
	stats      Stats
	acceptanceTimes
}

// breadcrumbHopCount is the depth of a typical request.
const breadcrumbHopCount = 4

// isFeedFaster reports whether the feed reaches a trace's hosts before requests would, which take a tick for each hop.
func (e *environment) isFeedFaster() bool {
	return e.tracker.Tick > 0 && breadcrumbHopCount*e.tracker.Tick >= e.tracker.GetInterval()
}

// setCounted sets *flag to value and keeps *count equal to the count of set flags.
func setCounted(flag *bool, value bool, count *int) {
	if *flag != value {
		if *flag = value; value {
			*count++
		} else {
			*count--
		}
	}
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
