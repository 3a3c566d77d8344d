package fieldcodec

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

// buildMessages returns messages of each kind, each preceded by a byte with its Kind.
func buildMessages() [][]byte {
	source := otlptest.NewSource("checkout", otlptest.NewAttribute("host.name", strings.Repeat("h", 200)))
	messages := [][]byte{append([]byte{byte(KindResource)}, source.Resource...), append([]byte{byte(KindScope)}, source.Scope...)}
	for index, value := range []any{
		"", "10.0.12.7", "fd00:12:ab::1", "123e4567-e89b-12d3-a456-426614174000", 7, 1.5, true, "/payments/refunds/0123456789abcdef/status",
		"", "10.0.12.7", "/payments/refunds/fedcba98765/status", strings.Repeat("0", 64), strings.Repeat("1", 65), strings.Repeat("frame", 30),
	} {
		attributes := []*commonpb.KeyValue{otlptest.NewAttribute("url.path", value), otlptest.NewAttribute("http.request.header.id", value)}
		span := otlptest.NewSpan(1, "work", attributes[:index%3]...)
		span.Flags, span.Events = 0x100, slices.Repeat([]*tracepb.Span_Event{{TimeUnixNano: uint64(index), Attributes: attributes}}, index%4)
		messages = append(messages, append([]byte{byte(KindSpan)}, otlptest.Marshal(span)...))
	}
	return messages
}

// encodeMessages takes messages as buildMessages returns them.
func encodeMessages(encoder *Encoder, messages [][]byte) (sequence []byte) {
	encoder.Reset(append(StartInput(nil), slices.Concat(messages...)...))
	start := PaddingBytes
	for _, message := range messages {
		sequence = encoder.AppendMessage(sequence, Kind(message[0])%kindNested, start+1, start+len(message))
		start += len(message)
	}
	return sequence
}

// encoderPair encodes each sequence with and without the assembly. Both encoders keep the slots of earlier sequences.
type encoderPair struct{ fast, portable Encoder }

func (pair *encoderPair) requireRoundTrip(t testing.TB, messages [][]byte) (sequence []byte) {
	sequence = encodeMessages(&pair.fast, messages)
	defer func(isSupported bool) { usesAssembly = isSupported }(usesAssembly)
	usesAssembly = false
	require.Equal(t, encodeMessages(&pair.portable, messages), sequence)
	decoder := new(Decoder)
	decoder.Reset()
	reader := codec.NewReader(sequence)
	for index, expected := range messages {
		if kind, actual := decoder.ReadMessage(&reader); kind != Kind(expected[0])%kindNested || !bytes.Equal(expected[1:], actual) {
			t.Fatalf("message %d: expected %x, actual kind %d and %x", index, expected, kind, actual)
		}
	}
	require.NoError(t, reader.Finish())
	return sequence
}

// decodeSequence returns the total size of the messages in a sequence.
func decodeSequence(sequence []byte) (totalBytes int, err error) {
	decoder, reader := new(Decoder), codec.NewReader(sequence)
	for decoder.Reset(); reader.HasMore(); {
		_, message := decoder.ReadMessage(&reader)
		totalBytes += len(message)
	}
	return totalBytes, reader.Finish()
}

func TestAlteredMessagesAreRestored(t *testing.T) {
	random, originals, pair := rand.New(rand.NewPCG(1, 2)), buildMessages(), new(encoderPair)
	for range 3000 {
		messages := make([][]byte, 1+random.IntN(20))
		for index := range messages {
			messages[index] = slices.Clone(originals[random.IntN(len(originals))])
			for range random.IntN(3) {
				messages[index][random.IntN(len(messages[index]))] ^= 1 << random.IntN(8)
			}
		}
		sequence := pair.requireRoundTrip(t, messages)
		sequence[random.IntN(len(sequence))] ^= 1 << random.IntN(8)
		totalBytes, _ := decodeSequence(sequence)
		require.LessOrEqual(t, totalBytes, MaxBytes)
	}
}

// TestRandomAttributesAreRestored covers each length of keys and values around the limits of encodeShortFields.
func TestRandomAttributesAreRestored(t *testing.T) {
	random, pair := rand.New(rand.NewPCG(3, 4)), new(encoderPair)
	drawText := func(template []byte) string {
		text, alphabet := slices.Clone(template), []string{"0123456789abcdef", "09af:", "0a:-", "xyz/"}[random.IntN(4)]
		start := random.IntN(len(text) + 1)
		middle := make([]byte, random.IntN(12))
		for index := range middle {
			middle[index] = alphabet[random.IntN(len(alphabet))]
		}
		return string(slices.Replace(text, start, start+random.IntN(min(len(text)-start, 12)+1), middle...))
	}
	for range 2000 {
		template := bytes.Repeat([]byte{"a:x"[random.IntN(3)]}, random.IntN(75))
		keys := []string{"", "url.path", drawText(nil), drawText(template)}
		values := []any{"", 7, true, string(template)}
		messages := make([][]byte, 1+random.IntN(8))
		for index := range messages {
			span := otlptest.NewSpan(1, drawText(nil))
			span.StartTimeUnixNano = random.Uint64() >> random.IntN(64)
			span.EndTimeUnixNano = span.StartTimeUnixNano + random.Uint64()>>random.IntN(64)
			for range random.IntN(6) {
				values = append(values, drawText(template), random.Int()>>random.IntN(64))
				span.Attributes = append(span.Attributes, otlptest.NewAttribute(keys[random.IntN(len(keys))], values[random.IntN(len(values))]))
			}
			messages[index] = append([]byte{byte(KindSpan)}, otlptest.Marshal(span)...)
		}
		pair.requireRoundTrip(t, messages)
	}
}

func TestMessageWithMoreKeysThanSlots(t *testing.T) {
	span := otlptest.NewSpan(1, "work")
	for index := range maxSlotCount + 100 {
		span.Attributes = append(span.Attributes, otlptest.NewAttribute(fmt.Sprint(index), index))
	}
	new(encoderPair).requireRoundTrip(t, slices.Repeat([][]byte{append([]byte{byte(KindSpan)}, otlptest.Marshal(span)...)}, 2))
}

func TestSequencePastMaxBytesIsAnError(t *testing.T) {
	message := append([]byte{byte(KindSpan)}, otlptest.Marshal(&tracepb.Span{Name: strings.Repeat("n", 1000)})...)
	_, err := decodeSequence(encodeMessages(new(Encoder), slices.Repeat([][]byte{message}, MaxBytes/1000+1)))
	require.Error(t, err)
}

func FuzzRoundTrip(f *testing.F) {
	separator := []byte("\xff\xfe")
	f.Add(bytes.Join(buildMessages(), separator))
	f.Fuzz(func(t *testing.T, joined []byte) {
		messages := bytes.Split(joined[:min(len(joined), MaxBytes)], separator)
		new(encoderPair).requireRoundTrip(t, slices.DeleteFunc(messages, func(message []byte) bool { return len(message) == 0 }))
	})
}

func FuzzDecoder(f *testing.F) {
	f.Add(new(encoderPair).requireRoundTrip(f, buildMessages()))
	f.Fuzz(func(t *testing.T, sequence []byte) {
		totalBytes, _ := decodeSequence(sequence)
		require.LessOrEqual(t, totalBytes, MaxBytes)
	})
}
