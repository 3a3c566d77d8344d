package coverage

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/revision/coverage/coveragepb"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/manifest/manifestpb"
)

// Encode returns the update as a coveragepb.Update.
func (u *Update) Encode() []byte {
	return encodeMessage(&coveragepb.Update{
		Watermark: encodeWatermark(u.Watermark), Handover: encodeHandover(u.Handover),
		OldestStart: int64(u.Starts.All), OldestInteriorStart: int64(u.Starts.Interior),
		Silences: convertList(u.Silences, encodeSilence), Losses: convertList(u.Losses, encodeInterval), ClockJumps: convertList(u.ClockJumps, encodeClockJump),
	})
}

// DecodeUpdate is the inverse of Update.Encode.
func DecodeUpdate(data []byte) (*Update, error) {
	var message coveragepb.Update
	if err := proto.Unmarshal(data, &message); err != nil {
		return nil, fmt.Errorf("decode coverage update of %d bytes: %w", len(data), err)
	}
	return &Update{
		Watermark: decodeWatermark(message.Watermark), Handover: decodeHandover(message.Handover),
		Starts:   Starts{time.Duration(message.OldestStart), time.Duration(message.OldestInteriorStart)},
		Silences: convertList(message.Silences, decodeSilence), Losses: convertList(message.Losses, decodeInterval),
		ClockJumps: convertList(message.ClockJumps, decodeClockJump),
	}, nil
}

// Encode returns the log as a coveragepb.Log.
func (l *Log) Encode() []byte {
	return encodeMessage(&coveragepb.Log{
		Watermarks: convertList(l.watermarks, encodeWatermark), IsTruncated: l.isTruncated, Handover: encodeHandover(l.handover),
		Silences: convertList(l.silences, encodeSilence), Open: convertList(l.open, encodeInterval), Closed: convertList(l.closed, encodeInterval),
		ClockJumps: convertList(l.clockJumps, encodeClockJump),
	})
}

// DecodeLog is the inverse of Log.Encode.
func DecodeLog(data []byte) (*Log, error) {
	var message coveragepb.Log
	if err := proto.Unmarshal(data, &message); err != nil {
		return nil, fmt.Errorf("decode coverage log of %d bytes: %w", len(data), err)
	}
	return &Log{
		watermarks: convertList(message.Watermarks, decodeWatermark), isTruncated: message.IsTruncated, handover: decodeHandover(message.Handover),
		silences: convertList(message.Silences, decodeSilence), open: convertList(message.Open, decodeInterval), closed: convertList(message.Closed, decodeInterval),
		clockJumps: convertList(message.ClockJumps, decodeClockJump),
	}, nil
}

func encodeMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil { // Only a host name that is not UTF-8 causes this, and none is admitted.
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}

func convertList[From, To any](list []From, convert func(From) To) (converted []To) {
	for _, element := range list {
		converted = append(converted, convert(element))
	}
	return converted
}

func encodeWatermark(w Watermark) *coveragepb.Watermark {
	return &coveragepb.Watermark{
		Proof: w.ToMessage(), Time: int64(w.Time), DueUntil: int64(w.DueUntil), WallTime: w.UnixMicro, AppliedAt: int64(w.AppliedAt), Position: w.Position,
	}
}

func decodeWatermark(m *coveragepb.Watermark) Watermark {
	return Watermark{
		Proof: manifest.ConvertProof(m.GetProof()), Time: time.Duration(m.GetTime()), DueUntil: time.Duration(m.GetDueUntil()),
		UnixMicro: m.GetWallTime(), AppliedAt: time.Duration(m.GetAppliedAt()), Position: m.GetPosition(),
	}
}

func encodeHandover(h Handover) *coveragepb.Handover {
	return &coveragepb.Handover{Written: h.Written.ToMessage(), Current: h.Current.ToMessage(), GapsDueAt: int64(h.GapsDueAt), FeedPosition: h.FeedPosition}
}

func decodeHandover(m *coveragepb.Handover) Handover {
	return Handover{
		Written: manifest.ConvertProof(m.GetWritten()), Current: manifest.ConvertProof(m.GetCurrent()),
		GapsDueAt: time.Duration(m.GetGapsDueAt()), FeedPosition: m.GetFeedPosition(),
	}
}

func encodeSilence(s Silence) *coveragepb.Silence {
	exceptions := convertList(s.Exceptions, func(exception manifest.Exception) *manifestpb.Exception { return exception.ToMessage() })
	return &coveragepb.Silence{Host: s.Host, FeedPosition: s.FeedPosition, IsListed: s.IsListed, HasLagged: s.HasLagged, Exceptions: exceptions}
}

func decodeSilence(m *coveragepb.Silence) Silence {
	return Silence{Host: m.Host, FeedPosition: m.FeedPosition, IsListed: m.IsListed, HasLagged: m.HasLagged, Exceptions: convertList(m.Exceptions, manifest.ConvertException)}
}

func encodeInterval(i Interval) *coveragepb.Interval {
	return &coveragepb.Interval{
		Exception: i.ToMessage(), Hashes: i.Hashes, WrittenUntil: int64(i.WrittenUntil), AddedAt: int64(i.AddedAt), RemovedAt: int64(i.RemovedAt),
		StartPosition: i.Positions.Start, EndPosition: i.Positions.End,
	}
}

func decodeInterval(m *coveragepb.Interval) Interval {
	return Interval{
		Exception: manifest.ConvertException(m.Exception), Hashes: m.Hashes, WrittenUntil: time.Duration(m.WrittenUntil),
		AddedAt: time.Duration(m.AddedAt), RemovedAt: time.Duration(m.RemovedAt), Positions: Range{m.StartPosition, m.EndPosition},
	}
}

func encodeClockJump(j ClockJump) *coveragepb.ClockJump {
	return &coveragepb.ClockJump{From: int64(j.From), At: int64(j.At), Missed: int64(j.Missed)}
}

func decodeClockJump(m *coveragepb.ClockJump) ClockJump {
	return ClockJump{From: time.Duration(m.From), At: time.Duration(m.At), Missed: time.Duration(m.Missed)}
}
