package block

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

type sourcedSpan struct{ resource, scope, span string }

func encodeBlocks(blocks ...[]sourcedSpan) (stream []byte) {
	var encoder Encoder
	for _, spans := range blocks {
		for _, s := range spans {
			encoder.AddSpan(&otlp.Source{Resource: []byte(s.resource), Scope: []byte(s.scope)}, []byte(s.span))
		}
		stream = encoder.AppendBlock(stream)
	}
	return stream
}

func decodeBlocks(stream []byte) (spans []sourcedSpan, err error) {
	err = new(Decoder).ForEachSpan(stream, func(source *otlp.Source, span []byte) error {
		spans = append(spans, sourcedSpan{string(source.Resource), string(source.Scope), string(span)})
		return nil
	})
	return spans, err
}

func TestRoundTrip(t *testing.T) {
	random := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for name, test := range map[string]struct {
		spans    []sourcedSpan
		maxBytes int
	}{
		"no spans":             {nil, 0},
		"empty source":         {[]sourcedSpan{{"", "", "a"}}, 6},
		"source stored once":   {[]sourcedSpan{{"resource", "scope", "a"}, {"resource", "scope", "b"}}, 21},
		"changing source":      {[]sourcedSpan{{"r", "s", "a"}, {"r", "t", "b"}, {"rt", "", "c"}, {"r", "s", "d"}}, 26},
		"compressible":         {slices.Repeat([]sourcedSpan{{"r", "s", string(random[:500])}}, 10), 600},
		"incompressible":       {[]sourcedSpan{{"r", "s", string(random)}}, 5009},
		"past the MinLZ limit": {[]sourcedSpan{{"r", "s", strings.Repeat("a", 9<<20)}}, 9<<20 + 13},
	} {
		t.Run(name, func(t *testing.T) {
			if actual := len(encodeBlocks(test.spans)); actual > test.maxBytes {
				t.Errorf("expected at most %d bytes, actual %d", test.maxBytes, actual)
			}
			expected := slices.Concat(test.spans, test.spans)
			if actual, err := decodeBlocks(encodeBlocks(test.spans, test.spans)); err != nil || !slices.Equal(expected, actual) {
				t.Errorf("expected %d equal spans, actual %d spans and error %v", len(expected), len(actual), err)
			}
		})
	}
}

func TestVersion1Layout(t *testing.T) {
	expected := []byte("\x10\x07\x03r\x01s\x04ab")
	if actual := encodeBlocks([]sourcedSpan{{"r", "s", "ab"}}); !bytes.Equal(expected, actual) {
		t.Errorf("expected %q, actual %q", expected, actual)
	}
}

func TestMalformedStreamIsAnError(t *testing.T) {
	for name, stream := range map[string]string{
		"unknown version":       "\x40\x00",
		"missing length":        "\x10",
		"truncated payload":     "\x10\x07\x03r\x01s\x04a",
		"truncated span":        "\x10\x06\x03r\x01s\x04a",
		"span without a source": "\x10\x02\x02a",
		"corrupt MinLZ":         "\x11\x04\x00\x64\xff\xff",
		"Snappy header of 1 GB": "\x11\x06\x80\x80\x80\x80\x04\x00",
	} {
		if spans, err := decodeBlocks([]byte(stream)); err == nil || len(spans) > 0 {
			t.Errorf("%s: expected only an error, actual %q and %v", name, spans, err)
		}
	}
}

func TestVisitErrorStopsDecoding(t *testing.T) {
	expected, visitCount := errors.New("stop"), 0
	actual := new(Decoder).ForEachSpan(encodeBlocks([]sourcedSpan{{span: "a"}, {span: "b"}}), func(*otlp.Source, []byte) error {
		visitCount++
		return expected
	})
	if !errors.Is(actual, expected) || visitCount != 1 {
		t.Errorf("expected %v after 1 span, actual %v after %d", expected, actual, visitCount)
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add(encodeBlocks([]sourcedSpan{{"r", "s", "a"}}, []sourcedSpan{{"r", "", strings.Repeat("ab", 1000)}}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		expected, _ := decodeBlocks(stream)
		if actual, err := decodeBlocks(encodeBlocks(expected)); err != nil || !slices.Equal(expected, actual) {
			t.Errorf("expected %q after encoding again, actual %q and error %v", expected, actual, err)
		}
	})
}

func TestRealisticBlocksAreSmallAndExact(t *testing.T) {
	maxBytes := map[string]int{"full_size": 1200, "storm": 330, "go_client": 1650, "go_server": 1450, "node_server": 1050}
	for name, visits := range loadInputs(t) {
		expected := listSpans(&visits[0])
		stream := encodeBlocks(expected)
		require.LessOrEqual(t, len(stream), maxBytes[name], name)
		require.Equal(t, name == "storm", CountUncompressedBytes(stream) > 0, name)
		actual, err := decodeBlocks(stream)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

// TestVersion2IsDecoded reads a block that release f4a6daf wrote.
func TestVersion2IsDecoded(t *testing.T) {
	stream, err := os.ReadFile("testdata/go-server-version2.block")
	require.NoError(t, err)
	require.EqualValues(t, tagMixedSequence, stream[0])
	actual, err := decodeBlocks(stream)
	require.NoError(t, err)
	require.Equal(t, listSpans(&readSample(t, "go-server")[0]), actual)
}

func TestEachBlockHasItsOwnSources(t *testing.T) {
	span := strings.Repeat("\x2a\x04work", 200)
	blocks := [][]sourcedSpan{
		{{"r", "s", span}}, {{"r", "s", span}, {"r", "s", span}}, {{"r", "s", span}, {"r", "t", span}}, {{"r", "s", span}},
		{{"", "s", span}}, {{"", "", span}, {"q", "", span}, {"", "", span}},
	}
	stream := encodeBlocks(blocks...)
	require.Zero(t, CountUncompressedBytes(stream))
	actual, err := decodeBlocks(stream)
	require.NoError(t, err)
	require.Equal(t, slices.Concat(blocks...), actual)
}

func listSpans(v *visit) (spans []sourcedSpan) {
	for index, source := range v.sources {
		spans = append(spans, sourcedSpan{string(source.Resource), string(source.Scope), string(v.spans[index])})
	}
	return spans
}
