// Package subscription remembers the fingerprints of recent broadcasts and lists the traces that arrive for them
// later, so that a leader need not send a fingerprint in each pass. It is the host side of model.Broadcast.
//
// Invariant: if a reply's Number is one more than that of the shard's previous reply, its Matches include each trace of
// that shard whose first record arrived between the two while its fingerprint was subscribed. Discarding any state
// therefore only has to skip a number, after which the leader sends a full broadcast.
//
// A Table is not safe for concurrent use. It holds memory only while broadcasts arrive.
package subscription

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// maxArrivalCount bounds the unreported arrivals of all shards together.
	maxArrivalCount = 1 << 16
	// After idleTimeout with no new subscription, no leader relies on the table.
	idleTimeout = 2 * model.SubscriptionDuration
)

// Table holds the subscriptions of one host. The parameter now is a monotonic clock that survives a restart of the
// process.
type Table struct {
	filterBytes  int
	filter       filter
	rotatedAt    time.Duration
	subscribedAt time.Duration
	streams      []replyStream // Indexed by shard.
}

// replyStream is the state of the replies to one shard.
type replyStream struct {
	lastNumber uint64 // Zero before the first reply.
	arrivals   []model.TraceID
}

// NewTable returns an empty table. The rate of false matches is about 3% with 2 filterBytes for each fingerprint that
// is subscribed within model.SubscriptionDuration.
func NewTable(filterBytes int) *Table { return &Table{filterBytes: filterBytes} }

// HandleBroadcast subscribes to broadcast.Fingerprints, appends the shard's arrivals to reply.Matches and sets the other
// fields of reply except Coverage. The caller has passed every record that reached the host to HandleFirstRecord.
func (t *Table) HandleBroadcast(now time.Duration, shardCount int, broadcast *model.Broadcast, reply *model.BroadcastReply) {
	reply.Shard, reply.Term, reply.Sequence = broadcast.Shard, broadcast.Term, broadcast.Sequence
	reply.IsFull, reply.Number = broadcast.IsFull, 0
	if int(broadcast.Shard) >= shardCount {
		return
	}
	if len(t.streams) != shardCount {
		t.streams = make([]replyStream, shardCount)
	}
	t.addSubscriptions(now, broadcast.Fingerprints)
	stream := &t.streams[broadcast.Shard]
	if stream.lastNumber == 0 {
		stream.lastNumber = uint64(now) // Above every number of an earlier stream, because a reply takes over 1 ns.
	}
	stream.lastNumber++
	reply.Number, reply.Matches = stream.lastNumber, append(reply.Matches, stream.arrivals...)
	stream.arrivals = stream.arrivals[:0]
}

func (t *Table) addSubscriptions(now time.Duration, fingerprints []model.Fingerprint) {
	if len(fingerprints) == 0 {
		return
	}
	if t.filter == nil {
		t.filter, t.rotatedAt = newFilter(t.filterBytes), now
	}
	if now-t.rotatedAt > model.SubscriptionDuration {
		t.filter.rotateGenerations()
		t.rotatedAt = now
	}
	t.filter.addFingerprints(fingerprints)
	t.subscribedAt = now
}

// HandleFirstRecord must follow each record that creates a trace's summary.
func (t *Table) HandleFirstRecord(id model.TraceID) {
	if t.filter == nil || !t.filter.mayContain(id.Fingerprint()) {
		return
	}
	switch stream := &t.streams[id.Shard(len(t.streams))]; {
	case stream.lastNumber == 0:
	case len(stream.arrivals) >= maxArrivalCount/len(t.streams):
		*stream = replyStream{}
	default:
		stream.arrivals = append(stream.arrivals, id)
	}
}

// ReleaseIfIdle frees the table's memory if all subscriptions have expired. The owner calls it periodically.
func (t *Table) ReleaseIfIdle(now time.Duration) {
	if now-t.subscribedAt > idleTimeout {
		t.filter, t.streams = nil, nil
	}
}
