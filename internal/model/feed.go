package model

import (
	"encoding/binary"
	"time"
)

const (
	// LateWindow is the longest time after a trigger in which a span on any host adds a revision.
	LateWindow = 10 * time.Minute
	// WatchDuration is the time for which a host with enough capacity watches a key. It exceeds LateWindow, so that a leader can tell
	// a discard at the end of that window from the delayed report of one that was due.
	WatchDuration = LateWindow + 40*time.Second
	// MinWatchDuration plus the export wait is the time for which a host watches a key at any trigger rate.
	MinWatchDuration = 4 * time.Second
	// MaxExportWait is the highest value of the setting export_wait. A trigger must finish within 40 s.
	MaxExportWait = 30 * time.Second
	// FeedKeyBytes is the encoded size of a FeedKey.
	FeedKeyBytes = 5
)

// FeedKey is the 40-bit fingerprint of a trace in the trigger feed.
type FeedKey uint64

// FeedKey returns the upper 40 bits of Hash.
func (id TraceID) FeedKey() FeedKey { return FeedKey(id.Hash() >> 24) }

// Fingerprint returns TraceID.Fingerprint of the traces with this key.
func (key FeedKey) Fingerprint() Fingerprint { return Fingerprint(key >> 8) }

// FeedKeys is a list of little-endian keys of FeedKeyBytes each.
type FeedKeys []byte

// Append appends one key.
func (keys FeedKeys) Append(key FeedKey) FeedKeys {
	return binary.LittleEndian.AppendUint32(append(keys, byte(key)), uint32(key>>8))
}

// Len returns the count of keys.
func (keys FeedKeys) Len() int { return len(keys) / FeedKeyBytes }

// At returns the key at index.
func (keys FeedKeys) At(index int) FeedKey {
	encoded := keys[index*FeedKeyBytes:][:FeedKeyBytes]
	return FeedKey(binary.LittleEndian.Uint32(encoded[1:]))<<8 | FeedKey(encoded[0])
}

// Feed is a section of one shard's trigger feed. A position is the Raft index of an entry with triggers. The leader sends
// each section to all gateways, which merge the sections of all shards into batches, and replays older keys to a host
// that has a new session.
//
// A host handles every Feed in the same way, in any order. It pins and reports each trace of the shard that has one of the
// keys, and watches the keys for traces that arrive later.
type Feed struct {
	FeedHeader
	// Keys have the class KeyReport, or KeyRenewal if IsRenewal. DeferredKeys have the class KeyDeferred.
	Keys, DeferredKeys FeedKeys
	// Grants replaces the shard's earlier grants. They expire after GrantDuration.
	Grants []Grant
	// Credit is PinRequest.Credit for each match.
	Credit uint32
}

// IsRenewal reports whether the section adds no position, so that its keys are earlier ones that a host may have discarded.
func (feed *Feed) IsRenewal() bool { return feed.From == feed.To && feed.To != 0 }

// FeedHeader identifies a Feed.
type FeedHeader struct {
	Shard uint32
	Term  uint64
	// Time is the shard time at which To was the latest position. It is zero in a replay that ends before that position.
	Time time.Duration
	// The keys are those after position From, up to and including position To. A host whose position is at least From
	// sets it to To, even if that lowers it.
	From, To uint64
	// IsReplay says that the Feed is for one host, which answers with a FeedAck. If Time is not zero, the host first sends
	// a reminder for each firm pin of the shard.
	IsReplay bool
}

// GrantDuration is the time for which a Grant applies.
const GrantDuration = 2 * time.Second

// Grant limits the rate at which each host submits triggers with one name to one shard. The host refuses the others
// itself. A name with no grant has no limit.
type Grant struct {
	Name      string
	PerSecond float64
}

// BatchAck is a host's one answer to a gateway's batch. It follows every report and FeedAck that the batch has caused, and
// the updates of all pins.
type BatchAck struct {
	Number uint64
	Watermark
	RetryDelay time.Duration // See FeedAck.RetryDelay.
	HostLoad
}

// HostLoad is what admission needs to know of a host.
type HostLoad struct {
	// InputLag is the age of the oldest input that waits for the agent, also in a plug-in. Unlike Watermark.Backlog, it
	// excludes the time for which exporters may be in a backoff or are slow themselves.
	InputLag time.Duration
	// PinShare is the share of the feed's recent keys that the host has matched.
	PinShare float32
}

// LagStep is the resolution of a LagHistogram.
const LagStep = 25 * time.Millisecond

// LagHistogram holds at index i the sum of HostLoad.PinShare over the hosts that lag by at least i+1 times LagStep.
type LagHistogram [40]float32

// Watermark says how current a host's answer is. Its ages are relative to the moment of the answer.
type Watermark struct {
	// Backlog is the time for which input may have waited beyond FeedAck.ExportWait. Every span that ended on the host
	// before the sum of the two has arrived, or is covered by a loss interval.
	Backlog time.Duration
	// WatchAge is the time since the host received the newest key that it no longer watches, or UnlimitedAge.
	WatchAge time.Duration
}

// GatewayAck combines the BatchAck messages of a gateway's agents for one shard. Every agent that is not in Stragglers has
// acknowledged the Feed with this header. Watermark is the worst of theirs.
type GatewayAck struct {
	FeedHeader
	Watermark
	Stragglers []Straggler
	Lags       LagHistogram // Of all its agents that answer.
}

// Straggler is an agent that has not acknowledged a batch in time, or whose input is late.
type Straggler struct {
	ConnectionID uint64
	// Time and To are those of the last Feed of the term that the agent has acknowledged, or zero.
	Time time.Duration
	To   uint64
	// Backlog and RetryDelay are those of its last BatchAck.
	Backlog, RetryDelay time.Duration
}

// FeedAck is what a BatchAck cannot say to one shard. A host sends one for each replay, and otherwise only if it has
// coverage, matches, overwritten traces or refusals. Its ages are relative to the moment at which the host sends it.
type FeedAck struct {
	// FeedHeader is that of the shard's latest Feed that the host has received. A gateway merges consecutive sections, omits
	// those that change only Time, and rounds Time down to milliseconds.
	FeedHeader
	Watermark

	// Position is the host's position before that Feed. It is zero for a new buffer or another cluster. A value below From
	// asks for a replay.
	Position uint64
	// ShardTime is a lower bound of the current shard time: the highest sum of a Feed.Time and the time since the host
	// received it. It lets a new leader account for the time in which the shard had none.
	ShardTime time.Duration

	// Matches lists the traces that may be triggered and have no report yet: an arrival that only the inexact set of older
	// keys matches, or a pin whose update is delayed. The leader answers each with a PinRequest, or with a final Release
	// whose PinID is zero if the trace was not triggered.
	Matches []TraceID
	// Overwritten lists the traces with a key of the feed, of which the host has discarded records that no pin or revision holds.
	Overwritten []OverwrittenTrace
	// Refusals counts the triggers that the host has refused itself and not yet reported: under a Grant of this
	// shard, or for another cause in any shard.
	Refusals []RefusalCount

	// RetryDelay is the part of Backlog that covers the backoff of exporters after an outage. The host does not hold those spans.
	RetryDelay time.Duration

	// HasCoverage says that the next two fields are set. They are in the answer to a replay, and after each change.
	HasCoverage bool
	// ExportWait is the longest time for which an exporter on the host holds a span that has ended.
	ExportWait time.Duration
	Coverage   Coverage
}

// MaxWrappedHistoryAge is the highest Coverage.HistoryAge of a host that has evicted a summary. A stored trace leaves no
// fingerprint, so such a host cannot account for a trace that the store has lost since. Only such a trace's period reaches that age.
const MaxWrappedHistoryAge = UnlimitedAge / 2

// OverwrittenTrace is a match in a host's set of overwritten traces.
type OverwrittenTrace struct {
	// Hash is TraceID.Hash. The trace is the triggered one only if all of it is equal, not just the key.
	Hash uint64
	Age  time.Duration // The trace's last record on the host is at least this old.
}

// FeedKey returns the key that the trace has matched.
func (trace OverwrittenTrace) FeedKey() FeedKey { return FeedKey(trace.Hash >> 24) }

// Shard returns TraceID.Shard of the trace.
func (trace OverwrittenTrace) Shard(shardCount int) int {
	return int(uint32(trace.Hash) % uint32(shardCount))
}

// RefusalCount counts the refused triggers of one name.
type RefusalCount struct {
	Name    string
	Count   uint32
	IsMuted bool // The outcome was OutcomeMuted, not OutcomeOverloaded.
}
