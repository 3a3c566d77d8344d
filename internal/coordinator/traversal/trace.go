package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/evidence"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// trace is the state of one unfinished trace.
type trace struct {
	// collection is nil while the trace is parked, or only awaits its first load.
	*collection
	// parked is not nil if it describes the trace as it is now, and a revision holds all its data.
	parked *parkedRevision

	id        model.TraceID
	timerTick int64 // Zero if no timer is set.

	triggers          []model.Trigger
	origins           []origin      // Those that have not been asked yet.
	pins              []reportedPin // Those that hosts reported during a load.
	firstTriggerIndex uint64
	triggerIndex      uint64
	joinedIndex       uint64        // Of the latest trigger that this round finishes. A later one starts another round.
	namedAt           time.Duration // Of the latest named trigger that it finishes.
	acceptedAt        time.Duration // Of the oldest unfinished trigger.
	fedAt             time.Duration // Awaited candidates must acknowledge the feed up to this time.
	waitStart         time.Duration // Of the wait for gaps.

	facts manifest.Facts

	acceptedAtUnixMicro int64        // Of the first trigger ever.
	loadNumber          uint64       // Of the load in flight, or zero.
	storedReturnCount   int          // feed.Tracker.ReturnCount when the revision in flight was written.
	revision            uint32       // The number of the last revision that was loaded or stored.
	storingStatus       model.Status // Of the revision in flight, or zero.

	isLoaded     bool // The trace continues from its last revision, or has none that matters.
	isRenewing   bool // The trace awaits a nameless trigger that enters it in the feed again.
	isResumed    bool // An earlier leader accepted the trigger.
	isNamed      bool // An unfinished trigger has a name.
	isNamedAgain bool // Such a trigger follows joinedIndex.
	wasFinished  bool // Some revision is finished.

	// The trace counts in these fields of Stats and of reopener.
	isAwaiting, isReopened bool
}

// origin is a host from which a trigger came.
type origin struct {
	name       string
	hasRecords bool // The host has reported records that no revision holds.
	isResumed  bool // An earlier leader accepted the trigger, and may have stored the host's part.
}

// isFinishing reports whether a finished revision is in flight. No message changes such a trace.
func (t *trace) isFinishing() bool { return t.storingStatus > model.StatusCollecting }

// markModified says that the last revision does not describe the trace, or does not release all its pins.
func (t *trace) markModified(now time.Duration) {
	if t.parked = nil; !t.isModified {
		t.isModified, t.modifiedAt = true, now
	}
}

// parkedRevision is the small record of a trace that only waits.
type parkedRevision struct {
	header       model.TraceHeader
	records      []byte // From manifest.Manifest.AppendRecords.
	structure    evidence.Structure
	hasStructure bool
}

// collection is the state of a trace that exchanges messages with its hosts.
type collection struct {
	collectionState
	evidence evidence.Trace
	inline   struct {
		members [evidence.InlineLength]member
		chunks  [evidence.InlineLength]chunk
	}
}

type collectionState struct {
	generation uint32   // Invalidates queued references to members.
	members    []member // Parallel to evidence.Parts.
	// responsiveCount counts the members that are awaited and responsive.
	responsiveCount int

	chunks       []chunk // Received and not stored.
	copiedCount  int     // Length of the prefix of chunks that does not alias a network frame.
	scannedCount int     // Length of the prefix of chunks that the structure includes.
	heldBytes    int64
	modifiedAt   time.Duration

	isModified   bool
	isOversized  bool
	hasStructure bool // The structure includes all stored spans.
}

// chunk is a sequence of whole blocks from one member.
type chunk struct {
	memberIndex int
	blocks      []byte
}

const (
	maxPooledCollections = 1 << 14
	// The pool loses an eighth of its collections in each poolDecayInterval, so that the heap shrinks after a storm.
	poolDecayInterval = time.Second
)

// collectionPool reuses the memory of collections.
type collectionPool struct {
	unused    []*collection
	decayedAt time.Duration
}

func (p *collectionPool) takeCollection() (c *collection) {
	if last := len(p.unused) - 1; last >= 0 {
		c, p.unused[last], p.unused = p.unused[last], nil, p.unused[:last]
	} else {
		c = new(collection)
		c.members, c.chunks = c.inline.members[:], c.inline.chunks[:]
	}
	c.collectionState = collectionState{generation: c.generation, members: c.members[:0], chunks: c.chunks[:0], hasStructure: true}
	c.evidence.Reset()
	return c
}

func (p *collectionPool) returnCollection(c *collection) {
	if c.generation++; len(p.unused) < maxPooledCollections && c.evidence.IsSmall() {
		p.unused = append(p.unused, c)
	}
}

func (p *collectionPool) decayPool(now time.Duration) {
	if now-p.decayedAt >= poolDecayInterval {
		p.unused, p.decayedAt = slices.Delete(p.unused, 0, (len(p.unused)+7)/8), now
	}
}
