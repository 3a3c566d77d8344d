package buffer

import (
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// MaxShardCount is the number of feed positions that a buffer stores.
	MaxShardCount = 4096
	// keyBatchSize is the number of keys whose cache misses overlap.
	keyBatchSize = 64
	// A key is watched for the export wait plus minWatchDuration at any trigger rate.
	minWatchDuration = 4 * time.Second
)

// shardPosition is what a host has received of one shard's feed.
type shardPosition struct {
	position   uint64
	timeOffset time.Duration // The highest Feed.Time minus the time of its arrival, or zero.
}

// SetCluster must precede HandleFeed. It discards the feed positions of another cluster.
func (b *Buffer) SetCluster(clusterID string, shardCount int) {
	if hash := xxhash.Sum64String(clusterID) + uint64(shardCount); hash != b.trailer.clusterHash {
		clear(b.trailer.shards[:])
		b.trailer.clusterHash = hash
	}
	b.shardCount = shardCount
	b.pins.SetShardCount(shardCount)
	b.pins.SetBreadcrumbKey(breadcrumb.NewKey(clusterID))
}

// HandleFeed pins and watches the traces of a batch, and then passes the reports that are due to send, as FlushReports
// does. It sets all fields of ack except Number, UpdateCount and Refusals, and reuses its lists.
func (b *Buffer) HandleFeed(feed *model.Feed, send func(*model.Report), ack *model.FeedAck) {
	shard, now := &b.trailer.shards[feed.Shard], b.clock.Now
	ack.Shard, ack.Term, ack.Time, ack.From, ack.To, ack.Resync = feed.Shard, feed.Term, feed.Time, feed.From, feed.To, feed.Resync
	ack.Position, ack.Matches, ack.Overwritten = shard.position, ack.Matches[:0], ack.Overwritten[:0]
	if feed.Resync {
		b.pins.Resync(int(feed.Shard))
	}
	for keys := range slices.Chunk(feed.Keys, keyBatchSize*model.FeedKeyBytes) {
		b.matchKeys(keys, ack)
	}
	b.pinMatches(ack)
	b.pins.FlushReports(send)
	ack.Matches = b.pins.AppendUnreported(ack.Matches, int(feed.Shard))
	if shard.position >= feed.From {
		shard.position = feed.To
	}
	ack.ShardTime = shard.advanceTime(feed.Time, now)
	b.triggers.Expire(now, b.exportWait+minWatchDuration, model.LateWindow)
	ack.InputDelay, ack.WatchAge = b.getInputDelay(), b.triggers.GetForgottenTime().GetAge(now)
	ack.Coverage = b.GetCoverage()
}

// advanceTime takes a Feed.Time and returns model.FeedAck.ShardTime.
func (shard *shardPosition) advanceTime(feedTime time.Duration, now summary.Time) time.Duration {
	if offset := feedTime - time.Duration(now); feedTime != 0 && (shard.timeOffset == 0 || offset > shard.timeOffset) {
		shard.timeOffset = offset
	}
	if shard.timeOffset == 0 {
		return 0
	}
	return shard.timeOffset + time.Duration(now)
}

// matchKeys watches up to keyBatchSize keys, and appends their traces to ack.Matches and ack.Overwritten.
func (b *Buffer) matchKeys(encoded model.FeedKeys, ack *model.FeedAck) {
	keys := make([]model.FeedKey, keyBatchSize)[:encoded.Len()]
	b.fingerprints = slices.Grow(b.fingerprints[:0], len(keys))[:len(keys)]
	for index := range keys {
		key := encoded.At(index)
		keys[index], b.fingerprints[index] = key, key.Fingerprint()
	}
	b.ring.PrefetchBuckets(b.fingerprints)
	b.overwritten.Prefetch(b.fingerprints...)
	b.triggers.Prefetch(b.fingerprints)
	liveCandidates, start := b.ring.FilterFingerprints(b.fingerprints), len(ack.Matches)
	b.fingerprints = b.fingerprints[:0]
	for rest := liveCandidates; rest != 0; rest &= rest - 1 {
		b.fingerprints = append(b.fingerprints, keys[bits.TrailingZeros64(rest)].Fingerprint())
	}
	b.ring.Prefetch(b.fingerprints)
	overwrittenCandidates := b.overwritten.FilterKeys(keys)
	b.triggers.Add(keys)
	for ; liveCandidates != 0; liveCandidates &= liveCandidates - 1 {
		ack.Matches = b.ring.AppendMatches(ack.Matches, keys[bits.TrailingZeros64(liveCandidates)])
	}
	for ; overwrittenCandidates != 0; overwrittenCandidates &= overwrittenCandidates - 1 {
		key := keys[bits.TrailingZeros64(overwrittenCandidates)]
		if state, arrivedBy := b.overwritten.Find(key); state != fingerprint.StateAbsent {
			id, isWhole := b.pins.FindPin(key)
			if id != (model.TraceID{}) && !slices.Contains(ack.Matches[start:], id) {
				ack.Matches = append(ack.Matches, id)
			}
			if !isWhole {
				ack.Overwritten = append(ack.Overwritten, model.OverwrittenTrace{Key: key, Age: arrivedBy.GetAge(b.clock.Now)})
			}
		}
	}
}

// pinMatches pins the traces in ack.Matches, and keeps those that the leader must answer.
func (b *Buffer) pinMatches(ack *model.FeedAck) {
	listed := ack.Matches[:0]
	for batch := range slices.Chunk(ack.Matches, keyBatchSize) {
		b.PrefetchForPins(batch)
		for _, id := range batch {
			if id.Shard(b.shardCount) == int(ack.Shard) && b.ring.GetWatch(id) != ring.WatchStored && b.pins.PinMatch(id) {
				listed = append(listed, id)
			}
		}
	}
	ack.Matches = listed
}

// watchNewTrace follows the first record of a summary.
func (b *Buffer) watchNewTrace(id model.TraceID) {
	if b.triggers.MayContain(id.FeedKey()) && !b.pins.AddArrival(id) {
		b.RecordLoss(b.getInputDelay(), false)
	}
}
