package model

import (
	"encoding/binary"
	"time"
)

const (
	// LateWindow is the longest time after a trigger in which a span on any host adds a revision.
	LateWindow = 10 * time.Minute
	// FeedKeyBytes is the encoded size of a FeedKey.
	FeedKeyBytes = 5
)

// FeedKey is the 40-bit fingerprint of a trace in the trigger feed and in a host's set of overwritten traces.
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

// Feed is a batch of one shard's trigger feed. A position is the Raft index of an entry with triggers. The leader sends
// a batch to all hosts at least once per second, and replays older ones to a host that has missed some.
//
// A host handles every Feed in the same way, in any order. It drains its input, pins each trace of the shard that has
// one of the keys, watches the keys for traces that arrive later, sends the updates of its pins and then one FeedAck.
type Feed struct {
	Shard uint32
	Term  uint64
	// Time is the shard time at which To was the latest position. It is zero in a replay that ends before that position.
	Time time.Duration
	// Keys holds the triggers after position From, up to and including position To. A host whose position is at least
	// From sets it to To, even if that lowers it.
	From, To uint64
	Keys     FeedKeys
	// Resync asks the host to send a reminder for each firm pin of the shard, and to list each unanswered match again.
	Resync bool
	// Grants replaces the shard's earlier grants. They expire after GrantDuration.
	Grants []Grant
}

// GrantDuration is the time for which a Grant applies.
const GrantDuration = 2 * time.Second

// Grant limits the rate at which each host submits triggers with one name to one shard. The host refuses the others
// itself. A name with no grant has no limit.
type Grant struct {
	Name      string
	PerSecond float64
}

// FeedAck answers a Feed. Its ages are relative to the moment at which the host sends it.
type FeedAck struct {
	// These fields are copied from the Feed.
	Shard    uint32
	Term     uint64
	Time     time.Duration
	From, To uint64
	Resync   bool

	// Position is the host's position before this Feed. It is zero for a new buffer or another cluster.
	Position uint64
	// Number is one more than in the host's previous ack for the shard, unless it has since restarted or discarded a
	// report. UpdateCount counts the reports without ReportAnswer that it has sent to the shard since that ack. From
	// these two fields the leader detects any lost message.
	Number      uint64
	UpdateCount uint32
	// ShardTime is a lower bound of the current shard time: the highest sum of a Feed.Time and the time since the host
	// received it. It lets a new leader account for the time in which the shard had none.
	ShardTime time.Duration

	// Matches lists traces that match a key of this Feed, or that have arrived since the previous ack and may be watched.
	// It omits a trace whose pin a leader has requested, and one whose records all had a final release. The leader
	// answers each with a PinRequest, or with a final Release whose PinID is zero if the trace was not triggered.
	Matches []TraceID
	// Overwritten lists the keys of this Feed for which the host has discarded records that no pin or revision holds.
	Overwritten []OverwrittenTrace

	// InputDelay is the host's export wait: every span that ended on the host before that age has arrived, or is
	// covered by a loss interval.
	InputDelay time.Duration
	// WatchAge is the time since the host received the newest key that it no longer watches, or UnlimitedAge.
	WatchAge time.Duration
	Coverage Coverage

	// Refusals counts the triggers that the host has refused under a Grant since the previous ack.
	Refusals []RefusalCount
}

// OverwrittenTrace is a match in a host's set of overwritten traces.
type OverwrittenTrace struct {
	Key FeedKey
	Age time.Duration // The trace's last record on the host is at least this old.
}

// RefusalCount counts the refused triggers of one name.
type RefusalCount struct {
	Name  string
	Count uint32
}
