package wire

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

type sample struct {
	encoded []byte
	value   any
	// reencode decodes a body, and returns the value and its encoding.
	reencode func(body []byte) (any, []byte, error)
}

func newSample[T any](value T, appendMessage func([]byte, *T) []byte, decode func([]byte, *T) error) sample {
	return sample{appendMessage(nil, &value), value, func(body []byte) (any, []byte, error) {
		var decoded T
		if err := decode(body, &decoded); err != nil {
			return nil, nil, err
		}
		return decoded, appendMessage(nil, &decoded), nil
	}}
}

func newSampleReport() model.Report {
	return model.Report{
		TraceID: model.TraceID{1, 15: 2}, TriggerIndex: 300, PinID: 1 << 60, Version: 4, Flags: model.ReportAnswer | model.ReportReminder,
		SummaryID: 5, SeenSpanCount: 6, EvictedSpanCount: 3, SpanBytes: 7000, TraceAge: time.Second, OverwrittenAge: model.UnlimitedAge,
		StallDuration: time.Minute, ShardTime: time.Hour,
		PinnedAtUnixMicro: 8, Visits: []model.Visit{{CallID: 9, Caller: 10, Flags: model.VisitOpen}},
		Calls: []model.Call{{ID: 11, Callee: 12, Flags: model.CallDirect}}, Hints: []model.HostKey{13},
		StartUnixNano: 14, EndUnixNano: 15, Terms: model.AppendTerm(nil, model.TermService, "ledger"),
		ReleasedOffset: 16, EndOffset: 400, DataOffset: 17, Data: make([]byte, 280),
	}
}

func newSamples() map[Type]sample {
	header := model.FeedHeader{Shard: 1, Term: 2, Time: time.Hour, From: 3, To: 4, IsReplay: true}
	watermark := model.Watermark{Backlog: time.Second, WatchAge: model.UnlimitedAge}
	id := model.TraceID{1, 15: 2}
	return map[Type]sample{
		TypeHello:   newSample(Hello{Generation: 1 << 63, HostInfo: model.HostInfo{Name: "a", Addresses: []netip.Addr{netip.IPv6Loopback()}, Incarnation: 1<<63 + 1}}, AppendHello, DecodeHello),
		TypeRouting: newSample(Routing{ClusterID: "c", ShardCount: 2, Targets: []Target{{Name: "b", Channel: 7, Silent: true, Leading: []Leadership{{1, 7}}}}}, AppendRouting, DecodeRouting),
		TypeHeartbeat: newSample(model.HostStatus{SpanHistory: time.Minute, Wrapped: true, PinCount: 1, PinnedBytes: 2, PinCapacityBytes: 3, PinPressure: 0.5,
			RuleDrops: model.RuleDrops{Muted: 4, Limited: 5, RateLimited: 6, Expired: 7, QueueFull: 8, RecentRule: "error"}},
			AppendHeartbeat, DecodeHeartbeat),
		TypeClose:          newSample(Close{300}, AppendClose, DecodeClose),
		TypeAttach:         newSample(Attach{9, []ChannelID{DirectChannel, 300}}, AppendAttach, DecodeAttach),
		TypeTriggerRequest: newSample(model.TriggerRequest{RequestID: 1, TraceID: id, Name: "slow", Service: "ledger"}, AppendTriggerRequest, DecodeTriggerRequest),
		TypeTriggerResult:  newSample(model.TriggerResult{RequestID: 1, Outcome: model.OutcomeOverloaded}, AppendTriggerResult, DecodeTriggerResult),
		TypePinRequest:     newSample(model.PinRequest{TraceID: id, TriggerIndex: 1, PinID: 2, Offset: 3, Credit: 4, Fetch: true}, AppendPinRequest, DecodePinRequest),
		TypeReport:         newSample(newSampleReport(), AppendReport, DecodeReport),
		TypeRelease:        newSample(model.Release{TraceID: id, TriggerIndex: 1, PinID: 2, Version: 3, Offset: 4, Final: true}, AppendRelease, DecodeRelease),
		TypeFeed: newSample(model.Feed{
			FeedHeader: header, Keys: model.FeedKeys{}.Append(id.FeedKey()), DeferredKeys: model.FeedKeys{}.Append(6), Credit: 5, Grants: []model.Grant{{Name: "slow", PerSecond: 0.5}},
		}, AppendFeed, DecodeFeed),
		TypeBatchEnd: newSample(uint64(7), func(dst []byte, number *uint64) []byte { return AppendBatchEnd(dst, *number) }, DecodeBatchEnd),
		TypeBatchAck: newSample(model.BatchAck{Number: 7, Watermark: watermark, RetryDelay: time.Millisecond, HostLoad: model.HostLoad{InputLag: time.Second, PinShare: 0.5}}, AppendBatchAck, DecodeBatchAck),
		TypeGatewayAck: newSample(model.GatewayAck{
			FeedHeader: header, Watermark: watermark, Stragglers: []model.Straggler{{ConnectionID: 1, Time: time.Minute, To: 2, Backlog: time.Second, RetryDelay: time.Millisecond}},
			Lags: model.LagHistogram{2.5, 0.25},
		}, AppendGatewayAck, DecodeGatewayAck),
		TypeFeedAck: newSample(model.FeedAck{
			FeedHeader: header, Watermark: watermark, Position: 5, ShardTime: 2 * time.Hour,
			Matches: []model.TraceID{id}, Overwritten: []model.OverwrittenTrace{{Hash: id.Hash(), Age: time.Minute}},
			Refusals: []model.RefusalCount{{Name: "slow", Count: 8}}, HasCoverage: true, ExportWait: time.Second,
			Coverage: model.Coverage{HistoryAge: time.Hour, Losses: []model.LossInterval{
				{StartAge: model.UnlimitedAge, EndAge: time.Second, Reason: model.ReasonBufferLost},
				{StartAge: time.Second, Reason: model.ReasonSpansDropped, IsGapOnly: true, IsOverflow: true},
			}},
		}, AppendFeedAck, DecodeFeedAck),
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for messageType, expected := range newSamples() {
		body := expected.encoded[messageHeaderBytes:]
		actual, _, err := expected.reencode(body)
		if err != nil || Type(expected.encoded[0]) != messageType || !reflect.DeepEqual(actual, expected.value) {
			t.Errorf("type %d: decoded %+v with error %v, expected %+v", messageType, actual, err, expected.value)
		}
		// A protobuf may end after any field.
		isHandCoded := slices.Contains([]Type{TypeTriggerRequest, TypeTriggerResult, TypePinRequest, TypeReport, TypeRelease, TypeFeed}, messageType)
		for length := range len(body) {
			if actual, _, err := expected.reencode(body[:length]); err == nil && (isHandCoded || reflect.DeepEqual(actual, expected.value)) {
				t.Errorf("type %d: the first %d of %d bytes decode without an error", messageType, length, len(body))
			}
		}
	}
}

func FuzzMessages(f *testing.F) {
	samples := newSamples()
	for _, sample := range samples {
		f.Add(sample.encoded)
		f.Add(AppendOnChannel(nil, 1, Paced, func(dst []byte) []byte { return append(dst, sample.encoded...) }))
		f.Add(sample.encoded[:len(sample.encoded)-1])
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		for _, message := range ChannelMessages(frame) {
			messageType, body := message.Type, message.Body
			sample, known := samples[messageType]
			if !known {
				continue
			}
			if _, expected, err := sample.reencode(body); err == nil {
				if _, actual, err := sample.reencode(expected[messageHeaderBytes:]); err != nil || string(actual) != string(expected) {
					t.Fatalf("type %d: second encoding is %x with error %v, expected %x", messageType, actual, err, expected)
				}
			}
		}
	})
}

func BenchmarkReportRoundTrip(b *testing.B) {
	report, decoded := newSampleReport(), model.Report{}
	var message []byte
	b.ReportAllocs()
	for b.Loop() {
		message = AppendReport(message[:0], &report)
		if err := DecodeReport(message[messageHeaderBytes:], &decoded); err != nil {
			b.Fatal(err)
		}
	}
}

func TestLimitInlineCreditChangesOnlyLargeInlineCredits(t *testing.T) {
	var messages []byte
	for _, request := range []model.PinRequest{{Credit: 9000}, {Credit: 10}, {Credit: 9000, Fetch: true}} {
		messages = AppendPinRequest(messages, &request)
	}
	LimitInlineCredit(messages, 100)
	var expected []byte
	for _, request := range []model.PinRequest{{Credit: 100}, {Credit: 10}, {Credit: 9000, Fetch: true}} {
		expected = AppendPinRequest(expected, &request)
	}
	if string(messages) != string(expected) {
		t.Errorf("messages are %x, expected %x", messages, expected)
	}
}
