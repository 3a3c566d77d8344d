package wire

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

func TestSortedKeysRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var keys []model.FeedKey
		for _, key := range rapid.SliceOfN(rapid.Uint64Range(0, 1<<keyBits-1), 0, 300).Draw(t, "keys") {
			keys = append(keys, model.FeedKey(key))
		}
		expected := slices.Compact(slices.Sorted(slices.Values(keys)))
		encoded := appendSortedKeys(nil, keys)
		reader := codec.NewReader(encoded)
		require.Equal(t, expected, readSortedKeys(nil, &reader))
		require.NoError(t, reader.Finish())

		truncated := codec.NewReader(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")])
		readSortedKeys(nil, &truncated)
		require.Error(t, truncated.Finish())
	})
}

// batchFixture is a gateway's encoder for the leaders of shardCount shards.
type batchFixture struct {
	BatchEncoder
	now      time.Duration
	sections []model.Feed
	random   *rand.Rand
}

func newBatchFixture(shardCount int) *batchFixture {
	f := &batchFixture{random: rand.New(rand.NewPCG(1, 2)), sections: make([]model.Feed, shardCount)}
	for shard := range f.sections {
		f.sections[shard] = model.Feed{FeedHeader: model.FeedHeader{Shard: uint32(shard), Term: 3, To: 5_000_000}, Credit: 32 << 10}
	}
	f.encodeBatch(time.Hour, 0)
	return f
}

// encodeBatch returns the message for one section of each shard, with keyCount keys in all.
func (f *batchFixture) encodeBatch(interval time.Duration, keyCount int) []byte {
	f.now += interval
	for shard := range f.sections {
		f.sections[shard].Keys = f.sections[shard].Keys[:0]
	}
	for range keyCount {
		section := &f.sections[f.random.IntN(len(f.sections))]
		section.Keys = section.Keys.Append(model.FeedKey(f.random.Uint64() >> 24))
	}
	for shard := range f.sections {
		section := &f.sections[shard]
		section.Time = f.now
		section.From = section.To
		section.To += uint64(min(len(section.Keys), 1))
		f.AddSection(f.now, ChannelID(shard%21), section)
	}
	return f.AppendBatch(nil, f.now)
}

func TestBatchSizeFollowsItsKeysAndNotTheShardCount(t *testing.T) {
	for _, shardCount := range []int{84, 4096} {
		f := newBatchFixture(shardCount)
		require.Empty(t, f.encodeBatch(time.Second, 0))
		require.Less(t, len(f.encodeBatch(time.Second, 1)), 25)
		idleBytes := 0
		for range 1100 {
			idleBytes += len(f.encodeBatch(time.Second, 0))
		}
		require.Less(t, idleBytes/1100, 30)
	}
	f := newBatchFixture(84)
	require.Less(t, len(f.encodeBatch(40*time.Millisecond, 2400)), 2400*4)
}

// A decoder that starts with a table at any moment receives the later keys in their classes, and follows each shard's sections.
func TestDecoderFollowsTheSections(t *testing.T) {
	const shardCount = 3
	rapid.Check(t, func(t *rapid.T) {
		var (
			encoder          BatchEncoder
			decoder          *BatchDecoder
			now              time.Duration
			latest           [shardCount]ShardFeed
			isContinuous     [shardCount]bool // No section since the last decoded one has had a gap.
			expected, actual model.FeedBatch
			pendingClasses   [shardCount]model.KeyClassSet
			pendingFrom      [shardCount]uint64
		)
		decode := func(message []byte) {
			actual.Reset()
			for _, body := range Messages(message) {
				require.NoError(t, decoder.Decode(body, shardCount, &actual))
			}
		}
		flush := func(*rapid.T) {
			message := encoder.AppendBatch(nil, now)
			if decoder != nil {
				decode(message)
				for class, keys := range expected.Keys {
					require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(keys))), actual.Keys[class])
				}
				var actualClasses [shardCount]model.KeyClassSet
				for _, section := range actual.Sections {
					actualClasses[section.Shard] = section.Classes
					require.Equal(t, pendingFrom[section.Shard], section.From)
					require.Equal(t, latest[section.Shard].Time.Truncate(time.Millisecond), section.Time)
				}
				require.Equal(t, pendingClasses, actualClasses)
				for shard, entry := range latest {
					decoded := decoder.GetShard(shard)
					require.Equal(t, []any{entry.Channel, entry.Term, entry.To, entry.Credit}, []any{decoded.Channel, decoded.Term, decoded.To, decoded.Credit})
				}
			}
			expected.Reset()
			clear(pendingClasses[:])
			clear(isContinuous[:])
		}
		drawKeys := func(label string) (keys model.FeedKeys) {
			for range rapid.IntRange(0, 2).Draw(t, label) {
				keys = keys.Append(model.FeedKey(rapid.Uint64Range(0, 1<<keyBits-1).Draw(t, "key")))
			}
			return keys
		}
		t.Repeat(map[string]func(*rapid.T){
			"flush": flush,
			"attach": func(*rapid.T) {
				if decoder == nil {
					decoder = new(BatchDecoder)
				}
				decode(encoder.AppendTable(nil))
				require.Empty(t, actual.Sections)
			},
			"add": func(t *rapid.T) {
				now += time.Duration(rapid.IntRange(0, 2e9).Draw(t, "interval"))
				shard := rapid.IntRange(0, shardCount-1).Draw(t, "shard")
				next := latest[shard]
				next.Shard, next.From, next.Time = uint32(shard), next.To, now
				switch rapid.IntRange(0, 8).Draw(t, "change") {
				case 0:
					next.Term++
					next.Time /= 2
				case 1:
					next.Channel++
				case 2:
					next.From = rapid.Uint64Range(0, 9).Draw(t, "from")
				case 3:
					next.Credit++
				}
				next.To = next.From + rapid.Uint64Range(0, 2).Draw(t, "entries")
				next.Keys, next.DeferredKeys = drawKeys("keys"), drawKeys("deferred keys")
				if !encoder.CanAdd(next.Channel, &next.Feed) {
					flush(t)
				}
				encoder.AddSection(now, next.Channel, &next.Feed)
				if !isContinuous[shard] {
					pendingFrom[shard] = next.From
				}
				latest[shard], isContinuous[shard] = next, encoder.shards[shard].isDue
				pendingClasses[shard] |= expected.AddKeys(&next.Feed)
			},
		})
	})
}

func FuzzBatchDecoder(f *testing.F) {
	f.Add(newBatchFixture(4).encodeBatch(time.Second, 20)[messageHeaderBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var batch model.FeedBatch
		if new(BatchDecoder).Decode(body, 4, &batch) == nil {
			require.LessOrEqual(t, len(batch.Sections), 4)
			for _, keys := range batch.Keys {
				require.True(t, slices.IsSorted(keys))
			}
		}
	})
}

// BenchmarkBatch has 84 shards and the keys of 40 ms at 60,000 and at 2,000 triggers/s.
func BenchmarkBatch(b *testing.B) {
	for name, keyCount := range map[string]int{"storm": 2400, "steady": 80} {
		f := newBatchFixture(84)
		table, message := f.AppendTable(nil), f.encodeBatch(40*time.Millisecond, keyCount)
		var separate []byte
		for index := range f.sections {
			separate = AppendOnChannel(separate, 1, Paced, func(dst []byte) []byte { return AppendFeed(dst, &f.sections[index]) })
		}
		b.Run(name+"/encode", func(b *testing.B) {
			for b.Loop() {
				f.encodeBatch(40*time.Millisecond, keyCount)
			}
			b.ReportMetric(float64(len(message)), "B/batch")
			b.ReportMetric(float64(len(separate)), "B/sections")
		})
		b.Run(name+"/decode", func(b *testing.B) {
			var decoder BatchDecoder
			var batch model.FeedBatch
			require.NoError(b, decoder.Decode(table[messageHeaderBytes:], 84, &batch))
			for b.Loop() {
				require.NoError(b, decoder.Decode(message[messageHeaderBytes:], 84, &batch))
			}
		})
	}
}
