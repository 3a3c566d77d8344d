package wire

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

func drawFingerprints(count int) []model.Fingerprint {
	random, fingerprints := rand.New(rand.NewPCG(1, 0)), make([]model.Fingerprint, count)
	for index := range fingerprints {
		fingerprints[index] = model.Fingerprint(random.Uint32())
	}
	return fingerprints
}

func TestFingerprintsRoundTrip(t *testing.T) {
	for _, fingerprints := range [][]model.Fingerprint{
		nil, {0}, {math.MaxUint32}, {7, 7, 0}, slices.Repeat([]model.Fingerprint{math.MaxUint32, 0}, 512), drawFingerprints(5000),
	} {
		expected := slices.Sorted(slices.Values(fingerprints))
		reader := codec.NewReader(appendFingerprints(nil, fingerprints))
		require.Equal(t, expected, readFingerprints(&reader, nil))
		require.NoError(t, reader.Finish())
	}
}

func TestFingerprintOfLargePassTakesThreeBytes(t *testing.T) {
	require.InDelta(t, 3, float64(len(appendFingerprints(nil, drawFingerprints(750))))/750, 0.02)
}

func TestInvalidFingerprintsAreRejected(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"count exceeds the codes": {0xff, 0xff, 0xff, 0xff, 0x0f, 1, 1},
		"truncated remainder":     {1, 3, 1, 0, 0},
		"value exceeds 32 bits":   {1, 5, 4, 0, 0, 0, 0},
	} {
		reader := codec.NewReader(encoded)
		readFingerprints(&reader, nil)
		require.Error(t, reader.Finish(), name)
	}
}

func BenchmarkReadFingerprints(b *testing.B) {
	fingerprints := drawFingerprints(750)
	encoded := appendFingerprints(nil, fingerprints)
	for b.Loop() {
		reader := codec.NewReader(encoded)
		fingerprints = readFingerprints(&reader, fingerprints[:0])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(fingerprints)), "ns/fingerprint")
}
