package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// A gateway sends the same bytes to all its agents. A BatchEncoder and each agent's BatchDecoder hold the same table of
// the shards' latest sections, and a TypeFeedBatch message lists only the entries that change. So the cost of a batch grows with
// its keys, and not with the shard count.

// TypeFeedBatch holds the merged sections of a gateway.
const TypeFeedBatch Type = 20

const (
	// SilentShardTimeout exceeds the interval between the sections of an idle shard.
	SilentShardTimeout = 1500 * time.Millisecond
	// An idle shard is listed after refreshPerShard times the shard count, and minRefreshInterval at the earliest, so that
	// hosts correct the drift of their clocks at a constant cost.
	refreshPerShard    = 250 * time.Millisecond
	minRefreshInterval = 5 * time.Second
)

// The flags of an entry follow its model.KeyClassSet.
const (
	entryIsSection  = 1 << (iota + model.KeyClassCount) // Without it, the entry only updates the table.
	entryIsSilent                                       // No section has arrived for SilentShardTimeout.
	entryHasOrigin                                      // The channel, the term and From follow.
	entryHasOptions                                     // The fields of appendFeedOptions follow.
)

// shardOrigin identifies the leader that has sent a section.
type shardOrigin struct {
	channel ChannelID
	term    uint64
}

// tableEntry is what both ends know of a shard.
type tableEntry struct {
	origin       shardOrigin
	position     uint64
	milliseconds int64 // model.Feed.Time
	isSilent     bool
	options      []byte // Nil until the shard's first section.
}

// encoderShard holds a shard's entry as it was sent, and as the sections since then have made it.
type encoderShard struct {
	sent, latest         tableEntry
	from                 uint64 // Of the first of those sections.
	classes              model.KeyClassSet
	isDue                bool // The next message lists the sections.
	receivedAt, listedAt time.Duration
}

// BatchEncoder merges the sections that a gateway receives. Its times are on any monotonic clock. The zero value is ready for use.
type BatchEncoder struct {
	shards  []encoderShard
	pending model.FeedBatch // It has only keys.
	options []byte          // Scratch space.
}

// CanAdd reports whether a section that arrived on channel continues the shard's sections in the next message, if there are any.
func (e *BatchEncoder) CanAdd(channel ChannelID, section *model.Feed) bool {
	if int(section.Shard) >= len(e.shards) {
		return true
	}
	shard := &e.shards[section.Shard]
	return !shard.isDue || shard.latest.isContinuedBy(channel, section)
}

func (entry *tableEntry) isContinuedBy(channel ChannelID, section *model.Feed) bool {
	return entry.origin == shardOrigin{channel, section.Term} && entry.position == section.From
}

// AddSection adds a section to the next message. It requires CanAdd, which holds after AppendBatch.
func (e *BatchEncoder) AddSection(now time.Duration, channel ChannelID, section *model.Feed) {
	e.shards = append(e.shards, make([]encoderShard, max(int(section.Shard)+1-len(e.shards), 0))...)
	shard := &e.shards[section.Shard]
	isContinuation := shard.latest.isContinuedBy(channel, section)
	if !shard.isDue {
		shard.from = section.From
	}
	e.options = appendFeedOptions(e.options[:0], section)
	hasNewOptions := !bytes.Equal(e.options, shard.latest.options)
	if hasNewOptions {
		shard.latest.options = bytes.Clone(e.options)
	}
	shard.latest.origin = shardOrigin{channel, section.Term}
	shard.latest.position = section.To
	shard.latest.milliseconds = section.Time.Milliseconds()
	shard.classes |= e.pending.AddKeys(section)
	shard.receivedAt = now

	hasChanged := !isContinuation || section.To != section.From || shard.classes != 0 || hasNewOptions
	isRefreshDue := now-shard.listedAt >= max(refreshPerShard*time.Duration(len(e.shards)), minRefreshInterval)
	hasGrants := len(section.Grants) > 0 // They expire unless they are repeated.
	if hasChanged || isRefreshDue || hasGrants {
		shard.isDue = true
		shard.listedAt = now
	}
}

// AppendBatch appends a TypeFeedBatch message with the changes since the previous one, unless there is none.
func (e *BatchEncoder) AppendBatch(dst []byte, now time.Duration) []byte {
	start := len(dst)
	dst, bodyOffset := beginMessage(dst, TypeFeedBatch)
	dst = codec.AppendBool(dst, false)
	previousIndex := -1
	for index := range e.shards {
		shard := &e.shards[index]
		next, from, flags := shard.sent, shard.sent.position, uint8(0)
		if shard.isDue {
			next, from, flags = shard.latest, shard.from, uint8(shard.classes)|entryIsSection
		}
		next.isSilent = next.options != nil && now-shard.receivedAt >= SilentShardTimeout
		if shard.isDue || next.isSilent != shard.sent.isSilent {
			dst = appendEntry(binary.AppendUvarint(dst, uint64(index-previousIndex)), &shard.sent, &next, from, flags)
			previousIndex = index
			shard.sent = next
			shard.classes = 0
			shard.isDue = false
		}
	}
	if previousIndex < 0 {
		return dst[:start]
	}
	dst = appendKeyLists(dst, &e.pending)
	e.pending.Reset()
	return endMessage(dst, bodyOffset)
}

// AppendTable appends a TypeFeedBatch message with no section, which lets a BatchDecoder read the later messages.
func (e *BatchEncoder) AppendTable(dst []byte) []byte {
	dst, bodyOffset := beginMessage(dst, TypeFeedBatch)
	dst = codec.AppendBool(dst, true)
	previousIndex := -1
	for index := range e.shards {
		if sent := &e.shards[index].sent; sent.options != nil {
			dst = appendEntry(binary.AppendUvarint(dst, uint64(index-previousIndex)), new(tableEntry), sent, sent.position, 0)
			previousIndex = index
		}
	}
	return endMessage(appendKeyLists(dst, new(model.FeedBatch)), bodyOffset)
}

func appendEntry(dst []byte, previous, next *tableEntry, from uint64, flags uint8) []byte {
	if next.isSilent {
		flags |= entryIsSilent
	}
	if next.origin != previous.origin || from != previous.position {
		flags |= entryHasOrigin
	}
	if !bytes.Equal(next.options, previous.options) {
		flags |= entryHasOptions
	}
	dst = append(dst, flags)
	if flags&entryHasOrigin != 0 {
		dst = appendUvarints(dst, uint64(next.origin.channel), next.origin.term, from)
	}
	dst = appendUvarints(dst, next.position-from, uint64(next.milliseconds-previous.milliseconds))
	if flags&entryHasOptions != 0 {
		dst = append(dst, next.options...)
	}
	return dst
}

// appendKeyLists ends the list of entries, and appends the keys of each class.
func appendKeyLists(dst []byte, batch *model.FeedBatch) []byte {
	dst = append(dst, 0)
	for _, keys := range batch.Keys {
		dst = appendSortedKeys(dst, keys)
	}
	return dst
}

// ShardFeed is a BatchDecoder's entry for one shard.
type ShardFeed struct {
	model.Feed           // The latest section that was listed, without keys. Its Time is rounded down to milliseconds.
	Channel    ChannelID // Of the leader that has sent it.
	IsSilent   bool
}

// BatchDecoder decodes the TypeFeedBatch messages of one connection, none of which may be skipped. The zero value is ready for use.
type BatchDecoder struct {
	shards []ShardFeed
}

// GetShard returns the entry of a shard, which is zero until the gateway has had a section of it.
func (d *BatchDecoder) GetShard(shard int) *ShardFeed {
	if shard >= len(d.shards) {
		return new(ShardFeed)
	}
	return &d.shards[shard]
}

// Decode decodes the body of a TypeFeedBatch message. The sections of batch are valid until the next call.
func (d *BatchDecoder) Decode(body []byte, shardCount int, batch *model.FeedBatch) error {
	reader := codec.NewReader(body)
	if isTable := reader.ReadBool(); isTable || len(d.shards) != shardCount {
		d.shards = make([]ShardFeed, shardCount)
	}
	batch.Reset()
	index := -1
	for step := reader.ReadUvarint32(); step != 0; step = reader.ReadUvarint32() {
		index += int(step)
		if index >= shardCount {
			return fmt.Errorf("feed is for shard %d with shard_count=%d", index, shardCount)
		}
		shard := &d.shards[index]
		shard.Shard = uint32(index)
		if flags := readEntry(&reader, shard); flags&entryIsSection != 0 {
			batch.Sections = append(batch.Sections, model.BatchSection{Feed: &shard.Feed, Classes: model.KeyClassSet(flags) & (entryIsSection - 1)})
		}
	}
	for class := range batch.Keys {
		batch.Keys[class] = readSortedKeys(batch.Keys[class], &reader)
	}
	return finishMessage(&reader)
}

func readEntry(reader *codec.Reader, shard *ShardFeed) (flags uint8) {
	flags = reader.ReadUint8()
	shard.IsSilent = flags&entryIsSilent != 0
	shard.From = shard.To
	if flags&entryHasOrigin != 0 {
		shard.Channel = ChannelID(reader.ReadUvarint32())
		shard.Term = reader.ReadUvarint()
		shard.From = reader.ReadUvarint()
	}
	// Both differences wrap around if they are negative.
	shard.To = shard.From + reader.ReadUvarint()
	shard.Time += time.Duration(reader.ReadUvarint()) * time.Millisecond
	if flags&entryHasOptions != 0 {
		readFeedOptions(reader, &shard.Feed)
	}
	return flags
}
