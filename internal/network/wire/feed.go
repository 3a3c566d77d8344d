package wire

import (
	"encoding/binary"
	"math"
	"slices"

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

func appendWatermark(dst []byte, watermark model.Watermark) []byte {
	return appendAge(appendAge(dst, watermark.Backlog), watermark.WatchAge)
}

func readWatermark(reader *codec.Reader) model.Watermark {
	return model.Watermark{Backlog: readAge(reader), WatchAge: readAge(reader)}
}

// shareScale is the encoded value of a share of 1.
const shareScale = 1 << 16

func appendShare(dst []byte, share float32) []byte {
	return binary.AppendUvarint(dst, uint64(share*shareScale))
}

func readShare(reader *codec.Reader) float32 { return float32(reader.ReadUvarint()) / shareScale }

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

// AppendBatchEnd appends a TypeBatchEnd message, which follows the sections of a gateway's batch.
func AppendBatchEnd(dst []byte, number uint64) []byte {
	dst, bodyOffset := beginMessage(dst, TypeBatchEnd)
	return endMessage(binary.AppendUvarint(dst, number), bodyOffset)
}

// DecodeBatchEnd decodes the body of a TypeBatchEnd message.
func DecodeBatchEnd(body []byte, number *uint64) error {
	reader := codec.NewReader(body)
	*number = reader.ReadUvarint()
	return finishMessage(&reader)
}

// AppendBatchAck appends a TypeBatchAck message.
func AppendBatchAck(dst []byte, ack *model.BatchAck) []byte {
	dst, bodyOffset := beginMessage(dst, TypeBatchAck)
	dst = appendWatermark(binary.AppendUvarint(dst, ack.Number), ack.Watermark)
	dst = appendAge(dst, ack.RetryDelay)
	return endMessage(appendShare(appendAge(dst, ack.InputLag), ack.PinShare), bodyOffset)
}

// DecodeBatchAck decodes the body of a TypeBatchAck message.
func DecodeBatchAck(body []byte, ack *model.BatchAck) error {
	reader := codec.NewReader(body)
	ack.Number, ack.Watermark = reader.ReadUvarint(), readWatermark(&reader)
	ack.RetryDelay = readAge(&reader)
	ack.HostLoad = model.HostLoad{InputLag: readAge(&reader), PinShare: readShare(&reader)}
	return finishMessage(&reader)
}

// AppendGatewayAck appends a TypeGatewayAck message.
func AppendGatewayAck(dst []byte, ack *model.GatewayAck) []byte {
	dst, bodyOffset := beginMessage(dst, TypeGatewayAck)
	dst = binary.AppendUvarint(appendWatermark(appendFeedHeader(dst, &ack.FeedHeader), ack.Watermark), uint64(len(ack.Stragglers)))
	for _, straggler := range ack.Stragglers {
		dst = appendAge(appendUvarints(dst, straggler.ConnectionID, uint64(straggler.Time), straggler.To), straggler.Backlog)
		dst = appendAge(dst, straggler.RetryDelay)
	}
	lags := ack.Lags[:]
	if end := slices.Index(lags, 0); end >= 0 {
		lags = lags[:end]
	}
	dst = binary.AppendUvarint(dst, uint64(len(lags)))
	for _, share := range lags {
		dst = appendShare(dst, share)
	}
	return endMessage(dst, bodyOffset)
}

// DecodeGatewayAck decodes the body of a TypeGatewayAck message.
func DecodeGatewayAck(body []byte, ack *model.GatewayAck) error {
	reader := codec.NewReader(body)
	ack.FeedHeader, ack.Watermark, ack.Stragglers = readFeedHeader(&reader), readWatermark(&reader), ack.Stragglers[:0]
	for range reader.ReadCount(4) {
		ack.Stragglers = append(ack.Stragglers, model.Straggler{
			ConnectionID: reader.ReadUvarint(), Time: reader.ReadDuration(), To: reader.ReadUvarint(),
			Backlog: readAge(&reader), RetryDelay: readAge(&reader),
		})
	}
	clear(ack.Lags[:])
	for index := range min(reader.ReadCount(1), len(ack.Lags)) {
		ack.Lags[index] = readShare(&reader)
	}
	return finishMessage(&reader)
}

// AppendFeedAck appends a TypeFeedAck message.
func AppendFeedAck(dst []byte, ack *model.FeedAck) []byte {
	dst, bodyOffset := beginMessage(dst, TypeFeedAck)
	dst = appendWatermark(appendFeedHeader(dst, &ack.FeedHeader), ack.Watermark)
	dst = appendUvarints(dst, ack.Position, uint64(ack.ShardTime), uint64(len(ack.Matches)))
	for _, id := range ack.Matches {
		dst = append(dst, id[:]...)
	}
	dst = binary.AppendUvarint(dst, uint64(len(ack.Overwritten)))
	for _, overwritten := range ack.Overwritten {
		dst = appendAge(binary.LittleEndian.AppendUint64(dst, overwritten.Hash), overwritten.Age)
	}
	dst = binary.AppendUvarint(dst, uint64(len(ack.Refusals)))
	for _, refusal := range ack.Refusals {
		dst = binary.AppendUvarint(codec.AppendBytes(dst, refusal.Name), uint64(refusal.Count))
	}
	if dst = codec.AppendBool(dst, ack.HasCoverage); ack.HasCoverage {
		dst = binary.AppendUvarint(appendAge(appendAge(dst, ack.ExportWait), ack.Coverage.HistoryAge), uint64(len(ack.Coverage.Losses)))
		for _, loss := range ack.Coverage.Losses {
			dst = appendAge(appendAge(dst, loss.StartAge), loss.EndAge)
			dst = codec.AppendBool(codec.AppendBool(dst, loss.Reason == model.ReasonBufferLost), loss.IsGapOnly)
		}
	}
	if ack.RetryDelay > 0 || slices.ContainsFunc(ack.Refusals, func(refusal model.RefusalCount) bool { return refusal.IsMuted }) {
		dst = binary.AppendUvarint(dst, uint64(len(ack.Refusals)))
		for _, refusal := range ack.Refusals {
			dst = codec.AppendBool(dst, refusal.IsMuted)
		}
	}
	return endMessage(appendOptionalAge(dst, ack.RetryDelay), bodyOffset)
}

// DecodeFeedAck decodes the body of a TypeFeedAck message.
func DecodeFeedAck(body []byte, ack *model.FeedAck) error {
	reader := codec.NewReader(body)
	*ack = model.FeedAck{
		FeedHeader: readFeedHeader(&reader), Watermark: readWatermark(&reader), Position: reader.ReadUvarint(), ShardTime: reader.ReadDuration(),
		Matches: ack.Matches[:0], Overwritten: ack.Overwritten[:0], Refusals: ack.Refusals[:0], Coverage: model.Coverage{Losses: ack.Coverage.Losses[:0]},
	}
	for range reader.ReadCount(len(model.TraceID{})) {
		ack.Matches = append(ack.Matches, reader.ReadTraceID())
	}
	for range reader.ReadCount(2) {
		ack.Overwritten = append(ack.Overwritten, model.OverwrittenTrace{Hash: reader.ReadFixed64(), Age: readAge(&reader)})
	}
	for range reader.ReadCount(2) {
		ack.Refusals = append(ack.Refusals, model.RefusalCount{Name: reader.ReadString(), Count: reader.ReadUvarint32()})
	}
	if ack.HasCoverage = reader.ReadBool(); ack.HasCoverage {
		ack.ExportWait, ack.Coverage.HistoryAge = readAge(&reader), readAge(&reader)
		for range reader.ReadCount(4) {
			loss := model.LossInterval{StartAge: readAge(&reader), EndAge: readAge(&reader), Reason: model.ReasonSpansDropped}
			if reader.ReadBool() {
				loss.Reason = model.ReasonBufferLost
			}
			loss.IsGapOnly = reader.ReadBool()
			ack.Coverage.Losses = append(ack.Coverage.Losses, loss)
		}
	}
	if reader.HasMore() {
		flags := reader.ReadBytes()
		for index := range min(len(flags), len(ack.Refusals)) {
			ack.Refusals[index].IsMuted = flags[index] == 1
		}
	}
	ack.RetryDelay = readOptionalAge(&reader)
	return finishMessage(&reader)
}
