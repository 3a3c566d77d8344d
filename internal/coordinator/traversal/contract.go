package traversal

import (
	"cmp"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/broadcast"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Host is the coordinator's view of one agent. The engine does not modify it.
type Host struct {
	Key         model.HostKey // The name key.
	Name        string
	Services    []string
	Incarnation uint64
	// FirstIncarnation says that the registry has known no other incarnation of the host, so the start of this one
	// lost no buffer.
	FirstIncarnation bool
	Connected        bool
	LastMessageAt    time.Duration // On the engine's clock.
	// SpanHistory is the age of the oldest span in the host's ring, or zero if the ring has not wrapped.
	SpanHistory time.Duration
}

// Fleet lists the hosts that are registered or connected.
type Fleet interface {
	// Resolve returns the host with this name key or address key, or nil.
	Resolve(key model.HostKey) *Host
	// GetHosts returns all hosts.
	GetHosts() []*Host
}

// Effects performs the engine's I/O. No method blocks or calls the engine, and pointer arguments are valid only
// during the call. Messages to hosts may be lost, repeated or reordered.
type Effects interface {
	SendPin(host model.HostKey, request *model.PinRequest)
	SendRelease(host model.HostKey, release *model.Release)
	broadcast.Sender
	// LoadRevisions starts a linearizable read of the trace's revisions with their data. It is retried until it
	// ends in one call of Engine.HandleLoaded.
	LoadRevisions(id model.TraceID)
	// StoreRevision is retried until it ends in one call of Engine.HandleCommitted. A finished revision ends the
	// pending trigger if triggerIndex is still the index of the trace's latest trigger. The Blocks stay valid.
	StoreRevision(revision *model.Revision, triggerIndex uint64)
	// Reopen proposes a nameless trigger from host. It may fail, because the host repeats its reminder.
	Reopen(id model.TraceID, host model.HostKey)
}

// Options configures an Engine. A zero duration or size selects the default in parentheses.
type Options struct {
	Shard uint32
	Term  uint64
	// ShardTimeOffset is the replicated shard time minus the parameter now, before any pause.
	ShardTimeOffset time.Duration
	// CollectingDelay is how long a waiting trace holds spans before it stores a collecting revision (2 s).
	CollectingDelay time.Duration
	// SettleWindow is how long after a trigger spans of stock SDKs are expected (6 s).
	SettleWindow time.Duration
	// HeartbeatTimeout is the silence after which a host is not expected to answer (4 s).
	HeartbeatTimeout time.Duration
	// UnreachableTimeout is the silence after which a trace finishes without a host that it needs (20 s).
	UnreachableTimeout time.Duration
	// TraceTimeout is how long after a trigger a trace waits for open visits and unmatched calls (35 s).
	TraceTimeout time.Duration
	// LastPassDelay is the time from a trigger to the last broadcast pass of a finished trace (36 s).
	LastPassDelay time.Duration
	// MaxTraceBytes caps the uncompressed spans of one trace (model.MaxTraceBytes).
	MaxTraceBytes uint64
	// GetWallTime supplies the time that a manifest displays (time.Now). It can only lengthen the period that hosts must prove.
	GetWallTime func() time.Time
}

func (o *Options) applyDefaults() {
	o.CollectingDelay = cmp.Or(o.CollectingDelay, 2*time.Second)
	o.SettleWindow = cmp.Or(o.SettleWindow, 6*time.Second)
	o.HeartbeatTimeout = cmp.Or(o.HeartbeatTimeout, 4*time.Second)
	o.UnreachableTimeout = cmp.Or(o.UnreachableTimeout, 20*time.Second)
	o.TraceTimeout = cmp.Or(o.TraceTimeout, 35*time.Second)
	o.LastPassDelay = cmp.Or(o.LastPassDelay, 36*time.Second)
	o.MaxTraceBytes = cmp.Or(o.MaxTraceBytes, model.MaxTraceBytes)
	if o.GetWallTime == nil {
		o.GetWallTime = time.Now
	}
}

// Stats holds the engine's backlog, and counters since its creation.
type Stats struct {
	ActiveTraces     int
	AwaitingTraces   int   // Traces that await an answer or data from a responsive host.
	HeldBytes        int64 // Span data in memory that was not passed to StoreRevision yet.
	RequestedBytes   int64 // Credit of unanswered requests.
	UnfetchedBytes   int64 // Span data that hosts have pinned and not sent.
	BroadcastBacklog int   // Traces in passes that have not ended.
	LastPassBacklog  int   // Finished traces that await their last pass.

	CompleteTraces        uint64
	PinRequests           uint64 // Including fetches and retries.
	Fetches               uint64
	BroadcastFingerprints uint64
}
