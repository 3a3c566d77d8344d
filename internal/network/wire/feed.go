package wire

import (
	"encoding/binary"
	"math"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

func appendFeedHeader(dst []byte, header *model.FeedHeader) []byte {
	return codec.AppendBool(appendUvarints(dst, uint64(header.Shard), header.Term, uint64(header.Time), header.From, header.To), header.IsReplay)
}

func readFeedHeader(reader *codec.Reader) model.FeedHeader {
	return model.FeedHeader{
		Shard: reader.ReadUvarint32(), Term: reader.ReadUvarint(), Time: reader.ReadDuration(),
		From: reader.ReadUvarint(), To: reader.ReadUvarint(), IsReplay: reader.ReadBool(),
	}
}

// AppendFeed appends a TypeFeed message.
func AppendFeed(dst []byte, feed *model.Feed) []byte {
	dst, bodyOffset := beginMessage(dst, TypeFeed)
	dst = codec.AppendBytes(appendFeedHeader(dst, &feed.FeedHeader), feed.Keys)
	dst = codec.AppendBytes(dst, feed.DeferredKeys)
	return endMessage(appendFeedOptions(dst, feed), bodyOffset)
}

// DecodeFeed decodes the body of a TypeFeed message.
func DecodeFeed(body []byte, feed *model.Feed) error {
	reader := codec.NewReader(body)
	feed.FeedHeader = readFeedHeader(&reader)
	feed.Keys = readFeedKeys(&reader)
	feed.DeferredKeys = readFeedKeys(&reader)
	readFeedOptions(&reader, feed)
	return finishMessage(&reader)
}

func readFeedKeys(reader *codec.Reader) model.FeedKeys {
	keys := reader.ReadBytes()
	if len(keys)%model.FeedKeyBytes != 0 {
		reader.Fail()
	}
	return keys
}

// appendFeedOptions appends the fields of a section that change rarely. A gateway forwards them only when they do.
func appendFeedOptions(dst []byte, feed *model.Feed) []byte {
	dst = appendUvarints(dst, uint64(feed.Credit), uint64(len(feed.Grants)))
	for _, grant := range feed.Grants {
		dst = binary.LittleEndian.AppendUint64(codec.AppendBytes(dst, grant.Name), math.Float64bits(grant.PerSecond))
	}
	return dst
}

// readFeedOptions must not alias the body, because a BatchDecoder keeps the fields.
func readFeedOptions(reader *codec.Reader, feed *model.Feed) {
	feed.Credit = reader.ReadUvarint32()
	feed.Grants = feed.Grants[:0]
	for range reader.ReadCount(9) {
		feed.Grants = append(feed.Grants, model.Grant{Name: reader.ReadString(), PerSecond: math.Float64frombits(reader.ReadFixed64())})
	}
}
