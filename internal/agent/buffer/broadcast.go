package buffer

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const matchBatchSize = 128

// MatchBroadcast sets all fields of reply except Coverage, and reuses its Matches. shardCount is that of the cluster.
func (b *Buffer) MatchBroadcast(shardCount int, broadcast *model.Broadcast, reply *model.BroadcastReply) {
	reply.Matches = b.Match(broadcast.LastPassFingerprints, b.Match(broadcast.Fingerprints, reply.Matches[:0]))
	b.subscriptions.HandleBroadcast(time.Duration(b.clock.Now), shardCount, broadcast, reply)
}

// Match appends to dst each trace with a summary or a non-empty pin that has one of the fingerprints.
func (b *Buffer) Match(fingerprints []model.Fingerprint, dst []model.TraceID) []model.TraceID {
	for batch := range slices.Chunk(fingerprints, matchBatchSize) {
		b.pins.PrefetchBuckets(batch)
		b.ring.Prefetch(batch)
		b.pins.PrefetchSlots(batch)
		for _, fingerprint := range batch {
			start := len(dst)
			dst = b.pins.AppendMatches(b.ring.AppendMatches(dst, fingerprint), start, fingerprint)
		}
	}
	return dst
}

// GetCoverage returns the times for which the buffer's content is complete. The next call reuses Losses.
func (b *Buffer) GetCoverage() model.Coverage {
	b.losses = b.header.losses.AppendIntervals(b.losses[:0], b.clock.Now)
	return model.Coverage{HistoryAge: b.ring.GetEvictionTime().GetAge(b.clock.Now), Losses: b.losses}
}
