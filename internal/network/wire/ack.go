package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire/wirepb"
)

// shareScale is the encoded value of a share of 1.
const shareScale = 1 << 16

func encodeShare(share float32) uint32 { return uint32(share * shareScale) }

func decodeShare(encoded uint32) float32 { return float32(encoded) / shareScale }

// AppendBatchEnd appends a TypeBatchEnd message, which follows the sections of a gateway's batch.
func AppendBatchEnd(dst []byte, number uint64) []byte {
	return appendProtobuf(dst, TypeBatchEnd, &wirepb.BatchEnd{Number: number})
}

// DecodeBatchEnd decodes the body of a TypeBatchEnd message.
func DecodeBatchEnd(body []byte, number *uint64) error {
	var message wirepb.BatchEnd
	err := proto.Unmarshal(body, &message)
	*number = message.Number
	return err
}

// AppendBatchAck appends a TypeBatchAck message.
func AppendBatchAck(dst []byte, ack *model.BatchAck) []byte {
	return appendProtobuf(dst, TypeBatchAck, &wirepb.BatchAck{
		Number: ack.Number, Backlog: encodeAge(ack.Backlog), WatchAge: encodeAge(ack.WatchAge), RetryDelay: encodeAge(ack.RetryDelay),
		InputLag: encodeAge(ack.InputLag), PinShare: encodeShare(ack.PinShare),
	})
}

// DecodeBatchAck decodes the body of a TypeBatchAck message.
func DecodeBatchAck(body []byte, ack *model.BatchAck) error {
	var message wirepb.BatchAck
	err := proto.Unmarshal(body, &message)
	*ack = model.BatchAck{
		Number: message.Number, RetryDelay: decodeAge(message.RetryDelay),
		Watermark: model.Watermark{Backlog: decodeAge(message.Backlog), WatchAge: decodeAge(message.WatchAge)},
		HostLoad:  model.HostLoad{InputLag: decodeAge(message.InputLag), PinShare: decodeShare(message.PinShare)},
	}
	return err
}

// PeekShard returns the shard index that starts the body of a TypeFeedAck or TypeGatewayAck message.
func PeekShard(body []byte) int {
	reader := codec.NewReader(body)
	return int(reader.ReadUvarint32())
}

// appendShardAck puts the shard before the protobuf, so that a hub routes the message without decoding it.
func appendShardAck(dst []byte, messageType Type, shard uint32, value proto.Message) []byte {
	dst, bodyOffset := beginMessage(dst, messageType)
	return endProtobuf(binary.AppendUvarint(dst, uint64(shard)), bodyOffset, value)
}

// shardAck is the protobuf of appendShardAck.
type shardAck interface {
	proto.Message
	GetHeader() *wirepb.AckHeader
}

func decodeShardAck(body []byte, value shardAck) (model.FeedHeader, model.Watermark, error) {
	shard, length := binary.Uvarint(body)
	if length <= 0 {
		return model.FeedHeader{}, model.Watermark{}, errors.New("ack has no shard")
	}
	if err := proto.Unmarshal(body[length:], value); err != nil {
		return model.FeedHeader{}, model.Watermark{}, err
	}
	header := value.GetHeader()
	if header == nil {
		return model.FeedHeader{}, model.Watermark{}, errors.New("ack has no header")
	}
	return model.FeedHeader{Shard: uint32(shard), Term: header.Term, Time: time.Duration(header.Time), From: header.From, To: header.To, IsReplay: header.IsReplay},
		model.Watermark{Backlog: decodeAge(header.Backlog), WatchAge: decodeAge(header.WatchAge)}, nil
}

func encodeAckHeader(header *model.FeedHeader, watermark model.Watermark) *wirepb.AckHeader {
	return &wirepb.AckHeader{
		Term: header.Term, Time: int64(header.Time), From: header.From, To: header.To, IsReplay: header.IsReplay,
		Backlog: encodeAge(watermark.Backlog), WatchAge: encodeAge(watermark.WatchAge),
	}
}

// AppendGatewayAck appends a TypeGatewayAck message.
func AppendGatewayAck(dst []byte, ack *model.GatewayAck) []byte {
	lags := ack.Lags[:]
	if end := slices.Index(lags, 0); end >= 0 {
		lags = lags[:end]
	}
	return appendShardAck(dst, TypeGatewayAck, ack.Shard, &wirepb.GatewayAck{
		Header: encodeAckHeader(&ack.FeedHeader, ack.Watermark), LagShares: convertEach(lags, encodeShare),
		Stragglers: convertEach(ack.Stragglers, func(straggler model.Straggler) *wirepb.Straggler {
			return &wirepb.Straggler{
				ConnectionId: straggler.ConnectionID, Time: int64(straggler.Time), To: straggler.To,
				Backlog: encodeAge(straggler.Backlog), RetryDelay: encodeAge(straggler.RetryDelay),
			}
		}),
	})
}

// DecodeGatewayAck decodes the body of a TypeGatewayAck message.
func DecodeGatewayAck(body []byte, ack *model.GatewayAck) error {
	var message wirepb.GatewayAck
	header, watermark, err := decodeShardAck(body, &message)
	if err != nil {
		return err
	}
	*ack = model.GatewayAck{FeedHeader: header, Watermark: watermark, Stragglers: ack.Stragglers[:0]}
	for _, straggler := range message.Stragglers {
		ack.Stragglers = append(ack.Stragglers, model.Straggler{
			ConnectionID: straggler.ConnectionId, Time: time.Duration(straggler.Time), To: straggler.To,
			Backlog: decodeAge(straggler.Backlog), RetryDelay: decodeAge(straggler.RetryDelay),
		})
	}
	copy(ack.Lags[:], convertEach(message.LagShares, decodeShare))
	return nil
}

// AppendFeedAck appends a TypeFeedAck message.
func AppendFeedAck(dst []byte, ack *model.FeedAck) []byte {
	message := wirepb.FeedAck{
		Header: encodeAckHeader(&ack.FeedHeader, ack.Watermark), Position: ack.Position, ShardTime: int64(ack.ShardTime), RetryDelay: encodeAge(ack.RetryDelay),
		Matches: make([]byte, 0, len(ack.Matches)*len(model.TraceID{})),
		Refusals: convertEach(ack.Refusals, func(refusal model.RefusalCount) *wirepb.Refusal {
			return &wirepb.Refusal{Name: toUTF8(refusal.Name), Count: refusal.Count, IsMuted: refusal.IsMuted}
		}),
	}
	for _, id := range ack.Matches {
		message.Matches = append(message.Matches, id[:]...)
	}
	for _, overwritten := range ack.Overwritten {
		message.OverwrittenHashes = append(message.OverwrittenHashes, overwritten.Hash)
		message.OverwrittenAges = append(message.OverwrittenAges, encodeAge(overwritten.Age))
	}
	if ack.HasCoverage {
		message.Coverage = &wirepb.Coverage{
			ExportWait: encodeAge(ack.ExportWait), HistoryAge: encodeAge(ack.Coverage.HistoryAge), Losses: convertEach(ack.Coverage.Losses, encodeLoss),
		}
	}
	return appendShardAck(dst, TypeFeedAck, ack.Shard, &message)
}

// DecodeFeedAck decodes the body of a TypeFeedAck message.
func DecodeFeedAck(body []byte, ack *model.FeedAck) error {
	var message wirepb.FeedAck
	header, watermark, err := decodeShardAck(body, &message)
	if err != nil {
		return err
	}
	if len(message.Matches)%len(model.TraceID{}) != 0 || len(message.OverwrittenHashes) != len(message.OverwrittenAges) {
		return fmt.Errorf("ack has %d bytes of trace IDs, and %d ages for %d overwritten traces", len(message.Matches), len(message.OverwrittenAges), len(message.OverwrittenHashes))
	}
	*ack = model.FeedAck{
		FeedHeader: header, Watermark: watermark, Position: message.Position, ShardTime: time.Duration(message.ShardTime),
		RetryDelay: decodeAge(message.RetryDelay), Matches: ack.Matches[:0], Overwritten: ack.Overwritten[:0],
		Refusals: convertEach(message.Refusals, func(refusal *wirepb.Refusal) model.RefusalCount {
			return model.RefusalCount{Name: refusal.Name, Count: refusal.Count, IsMuted: refusal.IsMuted}
		}),
	}
	for id := range slices.Chunk(message.Matches, len(model.TraceID{})) {
		ack.Matches = append(ack.Matches, model.TraceID(id))
	}
	for index, hash := range message.OverwrittenHashes {
		ack.Overwritten = append(ack.Overwritten, model.OverwrittenTrace{Hash: hash, Age: decodeAge(message.OverwrittenAges[index])})
	}
	if coverage := message.Coverage; coverage != nil {
		ack.HasCoverage = true
		ack.ExportWait = decodeAge(coverage.ExportWait)
		ack.Coverage = model.Coverage{HistoryAge: decodeAge(coverage.HistoryAge), Losses: convertEach(coverage.Losses, decodeLoss)}
	}
	return nil
}

func encodeLoss(loss model.LossInterval) *wirepb.Loss {
	return &wirepb.Loss{
		StartAge: encodeAge(loss.StartAge), EndAge: encodeAge(loss.EndAge), IsBufferLost: loss.Reason == model.ReasonBufferLost, IsGapOnly: loss.IsGapOnly,
		IsOverflow: loss.IsOverflow,
	}
}

func decodeLoss(message *wirepb.Loss) model.LossInterval {
	loss := model.LossInterval{
		StartAge: decodeAge(message.StartAge), EndAge: decodeAge(message.EndAge), Reason: model.ReasonSpansDropped, IsGapOnly: message.IsGapOnly,
		IsOverflow: message.IsOverflow,
	}
	if message.IsBufferLost {
		loss.Reason = model.ReasonBufferLost
	}
	return loss
}
