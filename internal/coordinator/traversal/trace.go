package traversal

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/coordinator/broadcast"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	maxTermBytes = 64 << 10
	inlineLength = 8
	// maxPooledLength bounds the lists of a trace whose memory is reused.
	maxPooledLength = 128
)

// trace is the state of one active traversal.
type trace struct {
	lifecycle
	evidence
	// inline is the first memory of the lists, so that a typical trace is one heap object. The fields with no pointer
	// are last, because the garbage collector does not scan them.
	inline struct {
		memberList                     [2 * inlineLength]*member
		chunks                         [inlineLength]chunk
		edges                          [inlineLength]edge
		members                        [inlineLength]member
		memberKeys, edgeKeys, termKeys [2 * inlineLength]uint64
		terms                          [32 * inlineLength]byte
	}
}

func newTrace() *trace {
	t := new(trace)
	inline := &t.inline
	for index := range inline.members {
		inline.memberList[index] = &inline.members[index]
	}
	t.members, t.memberIndex.keys, t.chunks = inline.memberList[:0], inline.memberKeys[:0], inline.chunks[:0]
	t.graph.edges, t.graph.index.keys = inline.edges[:0], inline.edgeKeys[:0]
	t.terms, t.termIndex.keys = inline.terms[:0], inline.termKeys[:0]
	return t
}

// allocateMember extends the member list by one element, whose content is undefined. Members never move, and the
// list keeps them beyond its length for reuse.
func (t *trace) allocateMember() *member {
	index := len(t.members)
	if index == cap(t.members) || t.members[:index+1][index] == nil {
		block := new([inlineLength]member)
		for offset := range block {
			t.members = append(t.members, &block[offset])
		}
	}
	t.members = t.members[:index+1]
	return t.members[index]
}

type loadState uint8

const (
	loadNotStarted loadState = iota
	loadRunning
	loadDone
)

// lifecycle is the part of a trace that a load of its revisions keeps.
type lifecycle struct {
	timerTick int64 // Zero if no timer is set.
	id        model.TraceID

	firstTriggerIndex   uint64
	triggerIndex        uint64
	triggers            []model.Trigger
	triggeredAt         time.Duration // When this engine received the latest trigger.
	waitStart           time.Duration // Of the latest named trigger, which may precede this engine.
	settlesAt           time.Duration // The end of the latest trigger's settle window.
	acceptedAtUnixMicro int64         // Of the first trigger.
	requestStart        time.Duration // Real time. No host saw the trace before it.

	load               loadState
	revision           uint32       // The number of the last revision that was loaded or stored.
	storingStatus      model.Status // Of the revision in flight, or zero.
	storedTriggerIndex uint64

	passes          []*broadcast.Pass // Ended passes, in order.
	joinedPass      *broadcast.Pass   // The pass that has not ended, or nil.
	subscribedAt    time.Duration     // Real time of the latest ended pass that had the fingerprint.
	replyDeadline   time.Duration     // minReplyWait after the trace first lacked only replies, or zero.
	minSequence     uint64            // An earlier pass was sent before the trace last changed.
	connectionCount uint32            // Engine.connectionCount when no member had a newer connection.
	isFirstPassLate bool
	hasBroadcast    bool
	isResumed       bool // An earlier leader accepted the latest trigger.
	isSettled       bool // The settle window of the latest trigger has ended.
	needsRefresh    bool // Some member may have answered only for an earlier trigger.
	isAwaiting      bool
}

// evidence is what hosts and earlier revisions say about a trace.
type evidence struct {
	generation  uint32 // Invalidates queued references to members.
	members     []*member
	memberIndex keyIndex
	graph       callGraph
	flags       manifest.TraceFlags

	// Counts of members.
	unansweredCount int
	excludedCount   int // The part of unansweredCount plus unfetchedCount that was due to silent or slow hosts at the last review.
	unfetchedCount  int
	runningCount    int

	chunks      []chunk // Received and not stored.
	copiedCount int     // Length of the prefix of chunks that does not alias a network frame.
	heldBytes   int64
	heldSince   time.Duration
	spanBytes   uint64 // Estimated uncompressed size of all accepted data.
	isOversized bool

	startUnixNano uint64
	endUnixNano   uint64
	terms         model.Terms
	termIndex     keyIndex
	structure     spanStructure

	storedUnverified  []manifest.UnverifiedHost
	wasVerified       bool // An earlier revision finished with some host's part.
	mayHaveRedelivery bool // An indirect call was in progress after the members answered.
	hasGrown          bool // Some span is in no earlier revision.
	isAgeUnknown      bool // A host lost records, so the request may be older than requestStart.
}

// chunk is a sequence of whole blocks from one member.
type chunk struct {
	member    *member
	blocks    []byte
	isScanned bool
}

func (t *trace) resetEvidence() {
	t.evidence = evidence{
		generation: t.generation + 1,
		members:    t.members[:0], memberIndex: t.memberIndex.reuseMemory(),
		graph:  callGraph{edges: t.graph.edges[:0], index: t.graph.index.reuseMemory()},
		chunks: t.chunks[:0], terms: t.terms[:0], termIndex: t.termIndex.reuseMemory(),
		structure: spanStructure{links: t.structure.links[:0]},
	}
}

func (t *trace) isSmall() bool {
	return max(cap(t.members), cap(t.graph.edges), cap(t.chunks), cap(t.structure.links)) <= maxPooledLength
}

func (t *trace) findMember(key model.HostKey) *member {
	if index := t.memberIndex.findKey(uint64(key)); index >= 0 {
		return t.members[index]
	}
	return nil
}

// isQuiescent reports whether every member has delivered everything, every visit has ended and every call is matched.
func (t *trace) isQuiescent() bool {
	return t.unansweredCount+t.unfetchedCount+t.runningCount+t.graph.unmatchedCount == 0 && !t.needsRefresh
}

// needsSettling reports whether a stock SDK may take part in the trace, so that spans may arrive seconds late.
func (t *trace) needsSettling() bool {
	lacksRoot := t.flags&manifest.TraceRootFound == 0 && t.graph.unmatchedCount == 0 && t.unansweredCount <= t.excludedCount
	return lacksRoot || t.flags&(manifest.TraceHintSpans|manifest.TraceRemoteParent) != 0
}

// mayHideHosts reports whether the request may have reached a host that no breadcrumb names.
func (t *trace) mayHideHosts() bool {
	return t.needsSettling() || t.flags&manifest.TraceIndirectCall != 0 || t.graph.indirectCount > 0 ||
		t.graph.awaitingCount > 0 && t.runningCount == 0
}

func (t *trace) addTerm(kind model.TermKind, value []byte) {
	if len(t.terms) >= maxTermBytes {
		return
	}
	if _, isNew := t.termIndex.addKey(xxhash.Sum64(value) + uint64(kind)); isNew {
		t.terms = model.AppendTerm(t.terms, kind, value)
	}
}

// mergeSearchFields adds the time range and the terms of a report or a revision.
func (t *trace) mergeSearchFields(startUnixNano, endUnixNano uint64, terms model.Terms) {
	if startUnixNano != 0 && (t.startUnixNano == 0 || startUnixNano < t.startUnixNano) {
		t.startUnixNano = startUnixNano
	}
	t.endUnixNano = max(t.endUnixNano, endUnixNano)
	for kind, value := range terms.All() {
		if kind != model.TermTrigger { // Each revision derives these from its triggers.
			t.addTerm(kind, value)
		}
	}
}
