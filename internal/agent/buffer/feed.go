package buffer

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	// MaxShardCount is the number of feed positions that a buffer stores.
	MaxShardCount = 4096
	// keyBatchSize is the number of keys whose cache misses overlap.
	keyBatchSize = 64
	// The key cache has an entry of 4 bytes for each bytesPerCachedKey of the buffer. From 64 MB on, a key stays for the
	// export wait at 120,000 triggers/s.
	bytesPerCachedKey = 64
	maxCachedKeyCount = 1 << 20
	// filterShare is the inverse of the size of the key cache's filter relative to the buffer's.
	filterShare = 60
	// The traces of a buffer above maxFilteredBytes would set most bits of the key cache's filter, and make rebuilding it a
	// long pause (journal/agent-cpu.md).
	maxFilteredBytes = 128_000_000
	// The reported start of the history is later than the true one by its age divided by historyMarginDivisor, so that
	// it is sent again only when the true one has passed it.
	historyMarginDivisor = 8
)

// shardPosition is what a host has received of one shard's feed.
type shardPosition struct {
	position   uint64
	timeOffset time.Duration // The highest Feed.Time minus the time of its arrival, or zero.
}

// feedState is the volatile state of the feed.
type feedState struct {
	keyCache     *fingerprint.KeyCache
	candidates   [2 * keyBatchSize]model.FeedKey
	matches      []model.TraceID
	overwrites   []fingerprint.Match
	historyStart summary.Time
	shards       []shardState
	share        pinShare
}

type shardState struct {
	credit       uint32
	sentCoverage coverageVersion
}

// coverageVersion identifies the content of model.FeedAck.Coverage and ExportWait.
type coverageVersion struct {
	lossVersion    uint64
	historyStart   summary.Time
	exportWait     time.Duration
	mayReceiveOTLP bool
	hasEvicted     bool
}

// SetCluster must precede HandleFeed. It discards the feed positions of another cluster.
func (b *Buffer) SetCluster(clusterID string, shardCount int) {
	if hash := xxhash.Sum64String(clusterID) + uint64(shardCount); hash != b.trailer.clusterHash {
		clear(b.trailer.shards[:])
		b.feed.keyCache.Reset()
		b.trailer.clusterHash = hash
	}
	b.feed.shards = make([]shardState, shardCount)
	b.pins.SetShardCount(shardCount)
	b.pins.SetBreadcrumbKey(breadcrumb.NewKey(clusterID))
}

// HandleFeed pins and watches the traces of a feed, and passes their reports to send as FlushReports does. It sets the
// header and the position of the shard's ack, and appends to its Overwritten.
func (b *Buffer) HandleFeed(feed *model.Feed, send func(*model.Report), ack *model.FeedAck) {
	shard := &b.trailer.shards[feed.Shard]
	ack.FeedHeader, ack.Position, b.feed.shards[feed.Shard].credit = feed.FeedHeader, shard.position, feed.Credit
	b.feed.share.addKeys(b.clock.Now, feed.Keys.Len())
	b.prepareFilter()
	for rest := feed.Keys; len(rest) > 0; {
		candidates := b.feed.candidates[:0]
		for len(rest) > 0 && len(candidates) < keyBatchSize/2 {
			size := min(len(rest), keyBatchSize*model.FeedKeyBytes)
			candidates, rest = b.watchKeys(candidates, rest[:size]), rest[size:]
		}
		for keys := range slices.Chunk(candidates, keyBatchSize) {
			b.matchKeys(keys, ack)
		}
	}
	if feed.IsRenewal() { // A stored summary reports its next record without a key.
		b.feed.matches = slices.DeleteFunc(b.feed.matches, func(id model.TraceID) bool { return b.ring.GetWatch(id) == ring.WatchStored })
	}
	b.pinMatches(&ack.FeedHeader, send)
	if shard.position >= feed.From {
		shard.position = feed.To
	}
	ack.ShardTime = shard.advanceTime(feed.Time, b.clock.Now)
}

// Resync makes a reminder due for each firm pin of the shard, and lists its arrivals again.
func (b *Buffer) Resync(shard int) { b.pins.Resync(shard) }

// FinishAck completes an ack that HandleFeed has started, except for Refusals. It follows FlushReports. It passes the
// reports of the shard's arrivals to send.
func (b *Buffer) FinishAck(send func(*model.Report), ack *model.FeedAck) {
	state, now := &b.feed, b.clock.Now
	ack.Matches = slices.DeleteFunc(b.pins.AppendArrivals(ack.Matches[:0], int(ack.Shard)), func(id model.TraceID) bool {
		isTriggered := state.keyCache.ContainsKey(id.FeedKey())
		if isTriggered {
			state.matches = append(state.matches, id)
		}
		return isTriggered
	})
	b.pinMatches(&model.FeedHeader{Shard: ack.Shard, From: ack.To, To: ack.To}, func(report *model.Report) {
		b.pins.TrackArrivalReport(report.TraceID)
		send(report)
	})
	ack.Matches = b.pins.AppendUnreported(ack.Matches, int(ack.Shard))

	if b.pins.TakeReplayRequest() {
		b.rewindFeed()
	}
	b.triggers.Expire(now, b.exportWait+model.MinWatchDuration, model.WatchDuration)
	ack.ExportWait = b.getExportWait()
	ack.RetryDelay = b.getInputDelay() - ack.ExportWait
	ack.Watermark = model.Watermark{Backlog: ack.RetryDelay, WatchAge: b.triggers.GetForgottenTime().GetAge(now)}
	if forgottenAt := b.overwritten.GetForgottenTime(); forgottenAt > state.historyStart {
		state.historyStart = forgottenAt.Add(forgottenAt.GetAge(now) / historyMarginDivisor)
	}
	b.recordRetries()
	version := coverageVersion{b.header.losses.GetVersion(), state.historyStart, ack.ExportWait, b.mayReceiveOTLP(), b.ring.GetEvictionTime() != 0}
	sent := &state.shards[ack.Shard].sentCoverage
	if ack.HasCoverage = ack.IsReplay || version != *sent; ack.HasCoverage {
		*sent, ack.Coverage = version, b.GetCoverage()
		if ack.Coverage.HistoryAge = state.historyStart.GetAge(now); version.hasEvicted {
			ack.Coverage.HistoryAge = min(ack.Coverage.HistoryAge, model.MaxWrappedHistoryAge)
		}
	}
}

// rewindFeed makes each leader replay its late window. It avoids position zero, which stands for a new buffer.
func (b *Buffer) rewindFeed() {
	for index := range b.feed.shards {
		b.trailer.shards[index].position = min(b.trailer.shards[index].position, 1)
	}
}

// maxDriftStep is the most by which one section lowers the estimate of the shard time. Without it, the estimate of a
// host with a fast clock would move ahead without bound.
const maxDriftStep = 2 * time.Millisecond

// advanceTime takes a Feed.Time and returns model.FeedAck.ShardTime.
func (shard *shardPosition) advanceTime(feedTime time.Duration, now summary.Time) time.Duration {
	if feedTime == 0 {
		return shard.getTime(now)
	}
	estimate := max(shard.getTime(now), feedTime)
	shard.timeOffset = max(estimate-maxDriftStep, feedTime) - time.Duration(now)
	return estimate
}

func (shard *shardPosition) getTime(now summary.Time) time.Duration {
	if shard.timeOffset == 0 {
		return 0
	}
	return max(shard.timeOffset+time.Duration(now), 0)
}

// GetShardTime implements pin.InputInfo.
func (b *Buffer) GetShardTime(id model.TraceID) time.Duration {
	if len(b.feed.shards) == 0 {
		return 0
	}
	return b.trailer.shards[id.Shard(len(b.feed.shards))].getTime(b.clock.Now)
}

func newKeyCache(sizeBytes int64) *fingerprint.KeyCache {
	filterBytes := 0
	if sizeBytes <= maxFilteredBytes {
		filterBytes = int(sizeBytes / filterShare)
	}
	return fingerprint.NewKeyCache(filterBytes, int(min(sizeBytes/bytesPerCachedKey, maxCachedKeyCount)))
}

func (b *Buffer) prepareFilter() {
	if cache := b.feed.keyCache; cache.NeedsRebuild() {
		cache.RebuildFilter(b.overwritten, b.ring.IterateTraces)
	}
}

func (b *Buffer) setFingerprints(keys []model.FeedKey) {
	b.fingerprints = slices.Grow(b.fingerprints[:0], len(keys))[:len(keys)]
	for index, key := range keys {
		b.fingerprints[index] = key.Fingerprint()
	}
}

// watchKeys watches up to keyBatchSize keys, and appends those of traces that the host may have had to candidates.
func (b *Buffer) watchKeys(candidates []model.FeedKey, encoded model.FeedKeys) []model.FeedKey {
	keys := make([]model.FeedKey, keyBatchSize)[:encoded.Len()]
	for index := range keys {
		keys[index] = encoded.At(index)
	}
	b.setFingerprints(keys)
	b.triggers.Prefetch(b.fingerprints)
	b.feed.keyCache.Prefetch(b.fingerprints)
	b.triggers.Add(keys)
	return append(candidates, b.feed.keyCache.AddKeys(keys)...)
}

// matchKeys appends the traces of up to keyBatchSize keys to b.feed.matches and ack.Overwritten.
func (b *Buffer) matchKeys(keys []model.FeedKey, ack *model.FeedAck) {
	b.setFingerprints(keys)
	b.ring.PrefetchBuckets(b.fingerprints)
	b.overwritten.Prefetch(b.fingerprints...)
	matches := b.feed.matches
	liveCandidates, start := b.ring.FilterFingerprints(b.fingerprints), len(matches)
	b.fingerprints = b.fingerprints[:0]
	for rest := liveCandidates; rest != 0; rest &= rest - 1 {
		b.fingerprints = append(b.fingerprints, keys[bits.TrailingZeros64(rest)].Fingerprint())
	}
	b.ring.Prefetch(b.fingerprints)
	overwrittenCandidates := b.overwritten.FilterKeys(keys)
	for ; liveCandidates != 0; liveCandidates &= liveCandidates - 1 {
		matches = b.ring.AppendMatches(matches, keys[bits.TrailingZeros64(liveCandidates)])
	}
	for ; overwrittenCandidates != 0; overwrittenCandidates &= overwrittenCandidates - 1 {
		key := keys[bits.TrailingZeros64(overwrittenCandidates)]
		b.feed.overwrites = b.overwritten.AppendMatches(b.feed.overwrites[:0], key)
		for _, overwrite := range b.feed.overwrites {
			id, isWhole := b.pins.FindPin(key)
			if id != (model.TraceID{}) && !slices.Contains(matches[start:], id) {
				matches = append(matches, id)
			}
			isPinned := isWhole && id.Hash() == overwrite.Hash
			isStoredRemainder := func(id model.TraceID) bool { return id.Hash() == overwrite.Hash && b.isStoredRemainder(id) }
			isStored := overwrite.State == fingerprint.StateLost && slices.ContainsFunc(matches[start:], isStoredRemainder)
			if !isPinned && !isStored {
				ack.Overwritten = append(ack.Overwritten, model.OverwrittenTrace{Hash: overwrite.Hash, Age: overwrite.ArrivedBy.GetAge(b.clock.Now)})
			}
		}
	}
	b.feed.matches = matches
}

// isStoredRemainder reports whether the ring has evicted only the start of a trace's summary, and a final release has covered it all.
func (b *Buffer) isStoredRemainder(id model.TraceID) bool {
	if b.ring.GetWatch(id) != ring.WatchStored {
		return false
	}
	return b.ring.ReadTrace(id, summary.Summary{}, math.MaxInt, spanVisitor(func(*otlp.Source, []byte) {})).Truncated
}

// pinMatches pins and reports the traces in b.feed.matches.
func (b *Buffer) pinMatches(header *model.FeedHeader, send func(*model.Report)) {
	state := &b.feed
	state.share.matchCount += float32(len(state.matches))
	for batch := range slices.Chunk(state.matches, keyBatchSize) {
		b.PrefetchForPins(batch)
		for _, id := range batch {
			if id.Shard(len(state.shards)) != int(header.Shard) {
				continue
			}
			credit := state.shards[header.Shard].credit
			if b.ring.GetWatch(id) == ring.WatchStored {
				// A revision may have this summary under another incarnation, so a report would reopen the finished trace.
				if header.IsReplay && b.header.losses.IsInBufferLoss(b.ring.GetSummary(id).ID) {
					continue
				}
				credit = 0 // The leader fetches the spans if the store no longer has them.
			}
			if report := b.pins.PinMatch(id, header, credit); report != nil {
				send(report)
			}
		}
	}
	state.matches = state.matches[:0]
}

// MayBeTriggered implements pin.InputInfo.
func (b *Buffer) MayBeTriggered(id model.TraceID) bool { return b.triggers.MayContain(id.FeedKey()) }

// HasRecentKey implements pin.InputInfo. The key cache can be shorter than the late window.
func (b *Buffer) HasRecentKey(id model.TraceID) bool {
	return b.feed.keyCache.ContainsKey(id.FeedKey()) || b.triggers.HasReliableMatch(id.FeedKey())
}

// watchNewTrace follows the first record of a summary.
func (b *Buffer) watchNewTrace(id model.TraceID) {
	if b.MayBeTriggered(id) && !b.pins.AddArrival(id) {
		b.RecordLoss(b.getInputDelay(), false)
	}
}
