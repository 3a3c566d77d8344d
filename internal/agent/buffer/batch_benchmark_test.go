package buffer

import (
	"math/rand/v2"
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
)

// BenchmarkSteadyBatch handles the 48 keys of 24 ms at 2,000 triggers/s on 84 shards, as one section for each shard and as one batch.
func BenchmarkSteadyBatch(b *testing.B) {
	const shardCount, keyCount = 84, 48
	f, random := newFixture(b), rand.New(rand.NewPCG(1, 2))
	f.SetCluster("cluster", shardCount)
	var sections [shardCount]model.Feed
	var acks [shardCount]model.FeedAck
	drawSections := func() {
		for shard := range sections {
			sections[shard] = model.Feed{FeedHeader: model.FeedHeader{Shard: uint32(shard)}, Keys: sections[shard].Keys[:0]}
			acks[shard].Shard = uint32(shard)
		}
		for range keyCount {
			section := &sections[random.IntN(shardCount)]
			section.Keys = section.Keys.Append(model.FeedKey(random.Uint64() >> 24))
		}
	}
	send := func(*model.Report) {}
	b.Run("sections", func(b *testing.B) {
		for b.Loop() {
			drawSections()
			for shard := range sections {
				if len(sections[shard].Keys) > 0 {
					f.HandleFeed(&sections[shard], send, &acks[shard])
				}
			}
			for shard := range acks {
				f.FinishAck(send, &acks[shard])
			}
		}
	})
	b.Run("merged", func(b *testing.B) {
		var batch model.FeedBatch
		for b.Loop() {
			drawSections()
			batch.Reset()
			for shard := range sections {
				if classes := batch.AddKeys(&sections[shard]); classes != 0 {
					batch.Sections = append(batch.Sections, model.BatchSection{Feed: &sections[shard], Classes: classes})
				}
			}
			f.HandleBatch(&batch, send, func(shard uint32) *model.FeedAck { return &acks[shard] })
			f.PrepareBatchAck(new(model.BatchAck), func(shard int) { f.FinishAck(send, &acks[shard]) })
		}
	})
}
