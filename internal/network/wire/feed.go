package wire

import (
	"encoding/binary"
	"math"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// AppendFeed appends a TypeFeed message.
func AppendFeed(dst []byte, feed *model.Feed) []byte {
	dst, bodyOffset := beginMessage(dst, TypeFeed)
	dst = appendUvarints(dst, uint64(feed.Shard), feed.Term, uint64(feed.Time), feed.From, feed.To)
	dst = codec.AppendBytes(codec.AppendBool(dst, feed.Resync), feed.Keys)
	dst = binary.AppendUvarint(dst, uint64(len(feed.Grants)))
	for _, grant := range feed.Grants {
		dst = binary.LittleEndian.AppendUint64(codec.AppendBytes(dst, grant.Name), math.Float64bits(grant.PerSecond))
	}
	return endMessage(dst, bodyOffset)
}

// DecodeFeed decodes the body of a TypeFeed message.
func DecodeFeed(body []byte, feed *model.Feed) error {
	reader := codec.NewReader(body)
	feed.Shard, feed.Term, feed.Time = reader.ReadUvarint32(), reader.ReadUvarint(), reader.ReadDuration()
	feed.From, feed.To, feed.Resync = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadBool()
	if feed.Keys = reader.ReadBytes(); len(feed.Keys)%model.FeedKeyBytes != 0 {
		reader.Fail()
	}
	feed.Grants = feed.Grants[:0]
	for range reader.ReadCount(9) {
		feed.Grants = append(feed.Grants, model.Grant{Name: reader.ReadString(), PerSecond: math.Float64frombits(reader.ReadFixed64())})
	}
	return finishMessage(&reader)
}

// AppendFeedAck appends a TypeFeedAck message.
func AppendFeedAck(dst []byte, ack *model.FeedAck) []byte {
	dst, bodyOffset := beginMessage(dst, TypeFeedAck)
	dst = codec.AppendBool(appendUvarints(dst, uint64(ack.Shard), ack.Term, uint64(ack.Time), ack.From, ack.To), ack.Resync)
	dst = appendUvarints(dst, ack.Position, ack.Number, uint64(ack.UpdateCount), uint64(ack.ShardTime), uint64(len(ack.Matches)))
	for _, id := range ack.Matches {
		dst = append(dst, id[:]...)
	}
	dst = binary.AppendUvarint(dst, uint64(len(ack.Overwritten)))
	for _, overwritten := range ack.Overwritten {
		dst = appendAge(binary.AppendUvarint(dst, uint64(overwritten.Key)), overwritten.Age)
	}
	dst = appendAge(appendAge(appendAge(dst, ack.InputDelay), ack.WatchAge), ack.Coverage.HistoryAge)
	dst = binary.AppendUvarint(dst, uint64(len(ack.Coverage.Losses)))
	for _, loss := range ack.Coverage.Losses {
		dst = codec.AppendBool(appendAge(appendAge(dst, loss.StartAge), loss.EndAge), loss.Reason == model.ReasonBufferLost)
	}
	dst = binary.AppendUvarint(dst, uint64(len(ack.Refusals)))
	for _, refusal := range ack.Refusals {
		dst = binary.AppendUvarint(codec.AppendBytes(dst, refusal.Name), uint64(refusal.Count))
	}
	return endMessage(dst, bodyOffset)
}

// DecodeFeedAck decodes the body of a TypeFeedAck message.
func DecodeFeedAck(body []byte, ack *model.FeedAck) error {
	reader := codec.NewReader(body)
	ack.Shard, ack.Term, ack.Time = reader.ReadUvarint32(), reader.ReadUvarint(), reader.ReadDuration()
	ack.From, ack.To, ack.Resync = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadBool()
	ack.Position, ack.Number, ack.UpdateCount = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint32()
	ack.ShardTime = reader.ReadDuration()
	ack.Matches, ack.Overwritten = ack.Matches[:0], ack.Overwritten[:0]
	ack.Coverage.Losses, ack.Refusals = ack.Coverage.Losses[:0], ack.Refusals[:0]
	for range reader.ReadCount(len(model.TraceID{})) {
		ack.Matches = append(ack.Matches, reader.ReadTraceID())
	}
	for range reader.ReadCount(2) {
		ack.Overwritten = append(ack.Overwritten, model.OverwrittenTrace{Key: model.FeedKey(reader.ReadUvarint()), Age: readAge(&reader)})
	}
	ack.InputDelay, ack.WatchAge, ack.Coverage.HistoryAge = readAge(&reader), readAge(&reader), readAge(&reader)
	for range reader.ReadCount(3) {
		loss := model.LossInterval{StartAge: readAge(&reader), EndAge: readAge(&reader), Reason: model.ReasonSpansDropped}
		if reader.ReadBool() {
			loss.Reason = model.ReasonBufferLost
		}
		ack.Coverage.Losses = append(ack.Coverage.Losses, loss)
	}
	for range reader.ReadCount(2) {
		ack.Refusals = append(ack.Refusals, model.RefusalCount{Name: reader.ReadString(), Count: reader.ReadUvarint32()})
	}
	return finishMessage(&reader)
}
