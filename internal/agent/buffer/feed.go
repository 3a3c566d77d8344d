package buffer

import (
	"iter"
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
	single       model.FeedBatch // The batch of HandleFeed.
	// announcedCoverage is the version for which PrepareBatchAck has last marked all shards. hasRewound makes it mark them again.
	announcedCoverage coverageVersion
	hasRewound        bool
}

type shardState struct {
	credit       uint32
	sentCoverage coverageVersion
	timedAt      summary.Time // The arrival of the latest section.
	// classes and ack belong to the shard's section in the batch that is being handled. Otherwise classes is empty.
	classes model.KeyClassSet
	ack     *model.FeedAck
}

// coverageVersion identifies the content of model.FeedAck.Coverage and ExportWait.
type coverageVersion struct {
	lossVersion    uint64
	historyStart   summary.Time
	exportWait     time.Duration
	mayReceiveOTLP bool
	hasEvicted     bool
}

// SetCluster must precede HandleFeed. It discards the feed positions of another cluster. After a split, each new shard continues from the
// position of its ancestor.
func (b *Buffer) SetCluster(clusterID string, shardCount int) {
	hash := xxhash.Sum64String(clusterID) + uint64(shardCount)
	switch storedCount := b.trailer.clusterHash - xxhash.Sum64String(clusterID); {
	case storedCount > 0 && storedCount <= MaxShardCount && max(int(storedCount), shardCount)%min(int(storedCount), shardCount) == 0:
		// A coordinator with a lower count has missed the split, and sends no feed.
		for shard := int(storedCount); shard < shardCount; shard++ {
			b.trailer.shards[shard] = b.trailer.shards[shard%int(storedCount)]
			b.trailer.clusterHash = hash
		}
	default:
		clear(b.trailer.shards[:])
		b.feed.keyCache.Reset()
		b.trailer.clusterHash = hash
	}
	b.feed.shards = make([]shardState, shardCount)
	b.feed.announcedCoverage = coverageVersion{}
	b.pins.SetShardCount(shardCount)
	b.pins.SetBreadcrumbKey(breadcrumb.NewKey(clusterID))
}

// HandleFeed is HandleBatch for one section.
func (b *Buffer) HandleFeed(feed *model.Feed, send func(*model.Report), ack *model.FeedAck) {
	batch := &b.feed.single
	batch.Reset()
	batch.Sections = append(batch.Sections, model.BatchSection{Feed: feed, Classes: batch.AddKeys(feed)})
	b.HandleBatch(batch, send, func(uint32) *model.FeedAck { return ack })
}

// HandleBatch pins and watches the traces of a batch, and passes their reports to send as FlushReports does. For each section
// it sets the header and the position of the shard's ack, and appends to its Overwritten.
func (b *Buffer) HandleBatch(batch *model.FeedBatch, send func(*model.Report), getAck func(shard uint32) *model.FeedAck) {
	for _, section := range batch.Sections {
		state := &b.feed.shards[section.Shard]
		state.credit = section.Credit
		state.classes = section.Classes
		state.ack = getAck(section.Shard)
		state.ack.FeedHeader = section.FeedHeader
		state.ack.Position = b.trailer.shards[section.Shard].position
	}
	b.feed.share.addKeys(b.clock.Now, batch.CountKeys())
	b.prepareFilter()
	for _, class := range [model.KeyClassCount]model.KeyClass{model.KeyDeferred, model.KeyReport, model.KeyRenewal} { // A grant follows its deferral.
		b.findMatches(class, batch.Keys[class])
		b.pinMatches(class, b.getSectionHeader, send)
	}
	for _, section := range batch.Sections {
		state, shard := &b.feed.shards[section.Shard], &b.trailer.shards[section.Shard]
		if shard.position >= section.From {
			shard.position = section.To
		}
		state.ack.ShardTime = shard.advanceTime(section.Time, b.clock.Now, state.timedAt.GetAge(b.clock.Now))
		state.timedAt = b.clock.Now
		state.classes = 0
	}
}

// findMatches watches keys, appends their traces to b.feed.matches, and lists the overwritten ones in their acks.
func (b *Buffer) findMatches(class model.KeyClass, keys []model.FeedKey) {
	for len(keys) > 0 {
		candidates := b.feed.candidates[:0]
		for len(keys) > 0 && len(candidates) < keyBatchSize/2 {
			count := min(len(keys), keyBatchSize)
			candidates = b.watchKeys(candidates, class, keys[:count])
			keys = keys[count:]
		}
		for chunk := range slices.Chunk(candidates, keyBatchSize) {
			b.matchKeys(class, chunk)
		}
	}
	b.feed.matches = slices.DeleteFunc(b.feed.matches, func(id model.TraceID) bool {
		isFalseMatch := !b.feed.shards[id.Shard(len(b.feed.shards))].classes.Contains(class)
		// A stored summary reports its next record without a key.
		return isFalseMatch || class == model.KeyRenewal && b.ring.GetWatch(id) == ring.WatchStored
	})
}

func (b *Buffer) getSectionHeader(shard int) model.FeedHeader {
	return b.feed.shards[shard].ack.FeedHeader
}

// Resync makes a reminder due for each firm pin of the shard, and lists its arrivals again.
func (b *Buffer) Resync(shard int) { b.pins.Resync(shard) }

// PrepareBatchAck follows FlushReports. It sets the watermark and the retry delay of ack, and passes each shard for which FinishAck
// has matches, new coverage or a lowered position to markDue.
func (b *Buffer) PrepareBatchAck(ack *model.BatchAck, markDue func(shard int)) {
	state := &b.feed
	b.pins.MarkDueShards(markDue)
	version := b.updateCoverage()
	ack.Watermark = b.getWatermark()
	ack.RetryDelay = ack.Backlog
	if version != state.announcedCoverage || state.hasRewound {
		state.announcedCoverage = version
		state.hasRewound = false
		for shard := range state.shards {
			markDue(shard)
		}
	}
}

// FinishAck completes an ack that HandleBatch has started, except for Refusals. It follows FlushReports. It passes the
// reports of the shard's arrivals to send.
func (b *Buffer) FinishAck(send func(*model.Report), ack *model.FeedAck) {
	state := &b.feed
	ack.Matches = slices.DeleteFunc(b.pins.AppendArrivals(ack.Matches[:0], int(ack.Shard)), func(id model.TraceID) bool {
		isTriggered := state.keyCache.ContainsKey(id.FeedKey())
		if isTriggered && (!b.IsDeferred(id) || !b.pins.PinWaiting(id)) {
			state.matches = append(state.matches, id)
		}
		return isTriggered
	})
	getHeader := func(int) model.FeedHeader { return model.FeedHeader{Shard: ack.Shard, From: ack.To, To: ack.To} }
	b.pinMatches(model.KeyReport, getHeader, func(report *model.Report) {
		b.pins.TrackArrivalReport(report.TraceID)
		send(report)
	})
	ack.Matches = b.pins.AppendUnreported(ack.Matches, int(ack.Shard))

	version := b.updateCoverage()
	position := b.trailer.shards[ack.Shard].position
	if isRewound := position < ack.To && ack.Position >= ack.From; isRewound && !ack.IsReplay {
		ack.From = ack.To // An idle shard has no next section that would show the gap.
		ack.Position = position
	}
	ack.ExportWait = version.exportWait
	ack.Watermark = b.getWatermark()
	ack.RetryDelay = ack.Backlog
	sent := &state.shards[ack.Shard].sentCoverage
	if ack.HasCoverage = ack.IsReplay || version != *sent; ack.HasCoverage {
		*sent, ack.Coverage = version, b.GetCoverage()
		if ack.Coverage.HistoryAge = state.historyStart.GetAge(b.clock.Now); version.hasEvicted {
			ack.Coverage.HistoryAge = min(ack.Coverage.HistoryAge, model.MaxWrappedHistoryAge)
		}
	}
}

// updateCoverage does the part of an ack that is common to all shards.
func (b *Buffer) updateCoverage() coverageVersion {
	state, now := &b.feed, b.clock.Now
	if b.pins.TakeReplayRequest() {
		b.rewindFeed()
	}
	b.expireTriggers()
	if forgottenAt := b.overwritten.GetForgottenTime(); forgottenAt > state.historyStart {
		state.historyStart = forgottenAt.Add(forgottenAt.GetAge(now) / historyMarginDivisor)
	}
	b.recordRetries()
	return coverageVersion{b.header.losses.GetVersion(), state.historyStart, b.getExportWait(), b.mayReceiveOTLP(), b.ring.GetEvictionTime() != 0}
}

// expireTriggers keeps each key for the export wait, model.MinWatchDuration and the age of the input that has not been read.
func (b *Buffer) expireTriggers() {
	backlog := max(b.getRetryDelay(), b.header.exportDelay, b.options.GetInputLag())
	b.triggers.Expire(b.clock.Now, b.exportWait+model.MinWatchDuration+backlog, model.WatchDuration)
}

// getWatermark returns a Backlog that has only the retry delay.
func (b *Buffer) getWatermark() model.Watermark {
	return model.Watermark{Backlog: b.getInputDelay() - b.getExportWait(), WatchAge: b.triggers.GetForgottenTime().GetAge(b.clock.Now)}
}

// rewindFeed makes each leader replay its late window. It avoids position zero, which stands for a new buffer.
func (b *Buffer) rewindFeed() {
	b.feed.hasRewound = true
	for index := range b.feed.shards {
		b.trailer.shards[index].position = min(b.trailer.shards[index].position, 1)
	}
}

// One section lowers the estimate of the shard time by at most minDriftStep, or by the time since the previous section over
// driftDivisor. Without that, the estimate of a host with a fast clock would move ahead without bound.
const (
	minDriftStep = 2 * time.Millisecond
	driftDivisor = 1000
	// maxDriftInterval exceeds the time after which a gateway repeats the time of an idle shard, for up to 240 shards.
	maxDriftInterval = time.Minute
)

// advanceTime takes a Feed.Time and the time since the previous one, and returns model.FeedAck.ShardTime.
func (shard *shardPosition) advanceTime(feedTime time.Duration, now summary.Time, interval time.Duration) time.Duration {
	if feedTime == 0 {
		return shard.getTime(now)
	}
	estimate := max(shard.getTime(now), feedTime)
	step := max(min(interval, maxDriftInterval)/driftDivisor, minDriftStep)
	shard.timeOffset = max(estimate-step, feedTime) - time.Duration(now)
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
		cache.RebuildFilter(b.overwritten, b.iterateHeldTraces)
	}
}

// iterateHeldTraces yields each trace of the ring and of a waiting pin at least once.
func (b *Buffer) iterateHeldTraces(yield func(model.TraceID) bool) {
	for _, traces := range []iter.Seq[model.TraceID]{b.ring.IterateTraces, b.pins.IterateWaiting} {
		for id := range traces {
			if !yield(id) {
				return
			}
		}
	}
}

func (b *Buffer) setFingerprints(keys []model.FeedKey) {
	b.fingerprints = slices.Grow(b.fingerprints[:0], len(keys))[:len(keys)]
	for index, key := range keys {
		b.fingerprints[index] = key.Fingerprint()
	}
}

// watchKeys watches up to keyBatchSize keys, and appends those of traces that the host may have had to candidates.
func (b *Buffer) watchKeys(candidates []model.FeedKey, class model.KeyClass, keys []model.FeedKey) []model.FeedKey {
	b.setFingerprints(keys)
	b.triggers.Prefetch(b.fingerprints)
	b.feed.keyCache.Prefetch(b.fingerprints)
	b.triggers.Add(keys)
	start := len(candidates)
	candidates = append(candidates, keys...)
	if class == model.KeyDeferred {
		return candidates[:start+len(b.feed.keyCache.AddDeferredKeys(candidates[start:]))]
	}
	return candidates[:start+len(b.feed.keyCache.AddKeys(candidates[start:]))]
}

// matchKeys appends the traces of up to keyBatchSize keys to b.feed.matches and to the Overwritten of their acks.
func (b *Buffer) matchKeys(class model.KeyClass, keys []model.FeedKey) {
	b.setFingerprints(keys)
	b.ring.PrefetchBuckets(b.fingerprints)
	b.overwritten.Prefetch(b.fingerprints...)
	mayGrant := class != model.KeyDeferred && b.pins.GetWaitingCount() > 0
	if mayGrant {
		b.pins.PrefetchBuckets(b.fingerprints)
		b.pins.PrefetchSlots(b.fingerprints)
	}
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
	if mayGrant {
		matches = b.appendWaitingMatches(matches, start, keys)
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
			trace := model.OverwrittenTrace{Hash: overwrite.Hash, Age: overwrite.ArrivedBy.GetAge(b.clock.Now)}
			if shard := &b.feed.shards[trace.Shard(len(b.feed.shards))]; !isPinned && !isStored && shard.classes.Contains(class) {
				shard.ack.Overwritten = append(shard.ack.Overwritten, trace)
			}
		}
	}
	b.feed.matches = matches
}

// appendWaitingMatches appends the waiting pins of keys that matches[start:] lacks.
func (b *Buffer) appendWaitingMatches(matches []model.TraceID, start int, keys []model.FeedKey) []model.TraceID {
	ringEnd := len(matches)
	for _, key := range keys {
		matches = b.pins.AppendWaiting(matches, key)
	}
	added := slices.DeleteFunc(matches[ringEnd:], func(id model.TraceID) bool { return slices.Contains(matches[start:ringEnd], id) })
	return matches[:ringEnd+len(added)]
}

// isStoredRemainder reports whether the ring has evicted only the start of a trace's summary, and a final release has covered it all.
func (b *Buffer) isStoredRemainder(id model.TraceID) bool {
	if b.ring.GetWatch(id) != ring.WatchStored {
		return false
	}
	return b.ring.ReadTrace(id, summary.Summary{}, math.MaxInt, spanVisitor(func(*otlp.Source, []byte) {})).Truncated
}

// pinMatches pins and reports the traces in b.feed.matches.
func (b *Buffer) pinMatches(class model.KeyClass, getHeader func(shard int) model.FeedHeader, send func(*model.Report)) {
	state := &b.feed
	state.share.matchCount += float32(len(state.matches))
	for batch := range slices.Chunk(state.matches, keyBatchSize) {
		b.PrefetchForPins(batch)
		for _, id := range batch {
			shard := id.Shard(len(state.shards))
			header, credit := getHeader(shard), state.shards[shard].credit
			switch class {
			case model.KeyRenewal:
				header.From = header.To // The section may be merged with one that has new keys.
			case model.KeyDeferred:
				// A stored trace has nothing to pin, and reports its next record by itself.
				if b.ring.GetWatch(id) == ring.WatchStored || b.pins.PinWaiting(id) {
					continue
				}
				credit = 0
			}
			if b.ring.GetWatch(id) == ring.WatchStored {
				// A revision may have this summary under another incarnation, so a report would reopen the finished trace.
				if header.IsReplay && b.header.losses.IsInBufferLoss(b.ring.GetSummary(id).ID) {
					continue
				}
				credit = 0 // The leader fetches the spans if the store no longer has them.
			}
			if report := b.pins.PinMatch(id, &header, credit); report != nil {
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

// IsDeferred implements pin.InputInfo.
func (b *Buffer) IsDeferred(id model.TraceID) bool { return b.feed.keyCache.IsDeferred(id.FeedKey()) }

// watchNewTrace follows the first record of a summary.
func (b *Buffer) watchNewTrace(id model.TraceID) {
	if b.MayBeTriggered(id) && !b.pins.AddArrival(id) {
		b.RecordLoss(b.getInputDelay()+b.options.GetInputLag(), false)
	}
}
