package wire

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// fillFields gives every field of value a nonzero value. The numbers differ, so that exchanged fields show.
func fillFields(value reflect.Value, counter *int64) {
	*counter++
	switch value.Interface().(type) {
	case netip.Addr:
		value.Set(reflect.ValueOf(netip.MustParseAddr("fe80::1%eth0")))
		return
	case model.Reason:
		value.SetString(string(model.ReasonBufferLost))
		return
	case time.Duration:
		value.SetInt(*counter * int64(time.Millisecond))
		return
	}
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			fillFields(field, counter)
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillFields(value.Elem(), counter)
	case kind == reflect.Slice || kind == reflect.Array:
		if kind == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for index := range value.Len() {
			fillFields(value.Index(index), counter)
		}
	case kind == reflect.String:
		value.SetString(time.Duration(*counter).String())
	case kind == reflect.Bool:
		value.SetBool(true)
	case value.CanFloat():
		value.SetFloat(float64(*counter) / 256)
	case value.CanInt():
		value.SetInt(*counter)
	default:
		value.SetUint(uint64(*counter))
	}
}

func requireAllFieldsArrive[Message any](t *testing.T, appendMessage func([]byte, *Message) []byte, decode func([]byte, *Message) error) {
	t.Helper()
	var expected, actual Message
	fillFields(reflect.ValueOf(&expected).Elem(), new(int64))
	if hello, isHello := any(&expected).(*Hello); isHello {
		hello.Reincarnated = false // Only the registry sets it.
	}
	require.NoError(t, decode(appendMessage(nil, &expected)[messageHeaderBytes:], &actual))
	require.Equal(t, expected, actual)
}

// It fails for a field that is added to a type and not to wire.proto.
func TestProtobufMessagesCarryEveryField(t *testing.T) {
	requireAllFieldsArrive(t, AppendHello, DecodeHello)
	requireAllFieldsArrive(t, AppendRouting, DecodeRouting)
	requireAllFieldsArrive(t, AppendHeartbeat, DecodeHeartbeat)
	requireAllFieldsArrive(t, AppendAttach, DecodeAttach)
	requireAllFieldsArrive(t, AppendClose, DecodeClose)
	requireAllFieldsArrive(t, AppendBatchAck, DecodeBatchAck)
	requireAllFieldsArrive(t, AppendGatewayAck, DecodeGatewayAck)
	requireAllFieldsArrive(t, AppendFeedAck, DecodeFeedAck)
}

func TestServiceNameThatIsNotUTF8IsAnnounced(t *testing.T) {
	var actual Hello
	encoded := AppendHello(nil, &Hello{HostInfo: model.HostInfo{Services: []string{"pay\xff\xfe"}}})
	require.NoError(t, DecodeHello(encoded[messageHeaderBytes:], &actual))
	require.Equal(t, []string{"pay\ufffd\ufffd"}, actual.Services)
}

func BenchmarkBatchAckRoundTrip(b *testing.B) {
	ack := model.BatchAck{Number: 100_000, Watermark: model.Watermark{Backlog: time.Millisecond, WatchAge: time.Minute}}
	var message []byte
	b.ReportAllocs()
	for b.Loop() {
		message = AppendBatchAck(message[:0], &ack)
		if err := DecodeBatchAck(message[messageHeaderBytes:], &ack); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkReleaseRoundTrip(b *testing.B) {
	release := model.Release{TriggerIndex: 100_000, PinID: 1 << 32, Version: 2, Offset: 1000, Final: true}
	var message []byte
	for b.Loop() {
		message = AppendRelease(message[:0], &release)
		if err := DecodeRelease(message[messageHeaderBytes:], &release); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDecodeFeedAck(b *testing.B) {
	ack := model.FeedAck{FeedHeader: model.FeedHeader{Term: 2, Time: time.Hour, From: 99_999, To: 100_000}, Position: 99_999, Matches: []model.TraceID{{1}}}
	body := AppendFeedAck(nil, &ack)[messageHeaderBytes:]
	b.ReportAllocs()
	for b.Loop() {
		if err := DecodeFeedAck(body, &ack); err != nil {
			b.Fatal(err)
		}
	}
}
