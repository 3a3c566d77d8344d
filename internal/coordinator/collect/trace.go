package collect

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/evidence"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// state is described in the package comment.
type state uint8

const (
	stateQueued state = iota
	stateLoading
	stateOpen
	stateWriting
	stateParked
	stateRemoved // It has left the engine, but a queue or a timer may still refer to it.
)

// logState says what the shard's log has of a trace, once every result of TakeCommit so far is applied.
type logState uint8

const (
	logIdle     logState = iota // It is not pending.
	logUnmarked                 // It is not pending, and the next Commit marks it.
	logPending
)

// trace is one trace in memory. Its records are the fold of its last revision and of the reports since, of which those in queue are
// not applied yet.
type trace struct {
	// collection is nil before the first fold, and after a revision that leaves nothing expected.
	*collection
	// These share a cache line with it.
	state    state
	logState logState
	queue    reportQueue

	id        model.TraceID
	timerTick int64 // Zero if no timer is set.
	last      lastRevision

	// submissions holds the triggers that are not answered or not applied, in the order of the log.
	submissions []*submission
	// triggerIndex is at least the Raft index of the latest submission, and less than that of the next.
	triggerIndex uint64
	// fedAt is the time up to which the current hosts must have answered before a revision.
	fedAt time.Duration
	// collectedUntil is the fedAt of the last round that had all that its hosts could deliver in time.
	collectedUntil time.Duration
	// openedAt is when the trace last stopped being idle, and writeAt the earliest time of its next revision.
	openedAt, writeAt time.Duration
	// parkedUntil ends stateParked.
	parkedUntil time.Duration

	releases []pendingRelease // For the commit of the revision in flight.
	delivery delivery
	hinted   []model.HostKey // The hosts that have been sent a hint, or have reported.

	unfedCount int32  // Of its submissions in Engine.unfed.
	generation uint32 // Counts detached collections, which invalidates queued references to their members.
	// The trace counts in Stats.CreditedTraces, in Stats.GrantedTraces and in lateLoads.loadingCount, and is in lateLoads.queue.
	isCredited, isGranted, isLateLoad, isLoadQueued bool
	// isUncounted says that Effects.CountFinished gets the trace after its eviction.
	isUncounted bool
	isUnsettled bool // It counts in Stats.UnsettledTraces.
}

// lastRevision is the latest revision of a trace, without its data.
type lastRevision struct {
	header model.TraceHeader
	// manifest is nil if there is no revision, or if no further report is expected. It has no Status if it is unreadable.
	manifest  *manifest.Manifest
	structure *evidence.Structure // It may be nil.
}

// submission is a committed trigger.
type submission struct {
	model.Trigger
	trace     *trace
	index     uint64
	fedAt     time.Duration
	answerAt  time.Duration
	requester Requester // Nil once it is answered, and for a nameless or resumed trigger.
	progress  submissionProgress
	// deferredAt and grantedAtUnixMicro are zero unless the trigger was deferred. fedAt is then that of its grant.
	deferredAt         time.Duration
	grantedAtUnixMicro int64
	// resumed is not nil for a trigger that was pending before its key entered the feed: at an election, or at its grant.
	resumed *resumption
}

type submissionProgress uint8

const (
	submissionNew     submissionProgress = iota
	submissionApplied                    // It is in the trace's facts.
	submissionWritten                    // A revision has the current hosts' answers to it.
)

// resumption holds the times of such a trace.
type resumption struct {
	pendingSince, triggeredAt time.Duration
	position                  uint64 // Of its key in the feed.
}

// collection holds the records of a trace that exchanges messages with its hosts.
type collection struct {
	evidence evidence.Trace
	members  []member // Parallel to evidence.Parts.
	// responsiveCount counts the members that are awaited and responsive.
	responsiveCount int

	copiedCount int   // Length of the prefix of evidence.Chunks that does not alias a network frame.
	heldBytes   int64 // Of evidence.Chunks.
	// modifiedAt is the time of the first change that the last revision lacks, or never.
	modifiedAt  time.Duration
	isOversized bool

	facts      manifest.Facts
	triggers   []model.Trigger // Named ones.
	latestHost string          // See manifest.Progress.
	previous   previousRevision
	// renewingSince is the time of an unanswered Effects.RenewKey, or never.
	renewingSince time.Duration
	// lostAnswersSince is the time since which an earlier leader may have had reports of the trace, or manifest.MaxTime.
	lostAnswersSince time.Duration
	// wasWatched says that the trace is unchanged since a revision for which every host had watched its key.
	wasWatched bool
	// hasStaleAnswers says that the tracker may have forgotten an overwrite before the first fold, or the feed the key before
	// the first revision.
	hasStaleAnswers bool
}

// never stands for a time that has not occurred.
const never = manifest.MinTime

// previousRevision is what the next revision takes over from the last one.
type previousRevision struct {
	number              uint32 // Zero if there is none.
	acceptedAtUnixMicro int64
	status              model.Status
	// facts has a WrittenAt of manifest.MaxTime unless the revision is live.
	facts        manifest.Facts
	exceptions   []manifest.Exception
	gaps         []manifest.Missing
	awaitedHosts []string
	// judgedBefore is the last trace.openedAt for which startRound has judged it.
	judgedBefore time.Duration

	storedAtUnixMicro        int64
	firstFinishedAtUnixMicro int64
	watchedUntilUnixMicro    int64
	grantedAtUnixMicro       int64
}

// extendPeriod makes the period include a record or a trigger of a host.
func (c *collection) extendPeriod(end time.Duration, host string) {
	if end > c.facts.End {
		c.facts.End, c.latestHost = end, host
	}
}

func (c *collection) isModified() bool { return c.modifiedAt != never }

func (c *collection) markModified(now time.Duration) {
	if !c.isModified() {
		c.modifiedAt, c.wasWatched = now, false
	}
}

// member is the exchange with one host about one trace.
type member struct {
	peer *peer

	// The pin. offset <= endOffset, and the stream below offset is held or stored.
	incarnation    uint64
	pinID          uint64
	offset         uint64
	endOffset      uint64
	version        uint32
	releasedOffset uint64
	// The stream below countedOffset has about countedSpanBytes of uncompressed spans.
	countedOffset, countedSpanBytes uint64

	credit         uint32 // Of a fetch. Included in Stats.RequestedBytes.
	requestedIndex uint64
	triggerIndex   uint64        // The highest in a report.
	awaitedSince   time.Duration // Of the first request that is unanswered.
	requestedAt    time.Duration
	sessionCount   uint32

	// isUnanswered says that the host holds something of the trace, and owes its report.
	isUnanswered bool
	isFetching   bool
	isQueued     bool // It waits for the budget of a fetch.
	// isResponsive says that the member is awaited and its host is responsive. Only then does it count as backlog.
	isResponsive bool
	isReleased   bool // A revision has the final release of everything that the host has reported.
}

func (m *member) getHost() *feed.Host { return m.peer.host }

func (m *member) isUnfetched() bool { return m.offset < m.endOffset }

// isAwaited reports whether the trace expects an answer or data from the host.
func (m *member) isAwaited() bool { return m.isUnanswered || m.isUnfetched() }
