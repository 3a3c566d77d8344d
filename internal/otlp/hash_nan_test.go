package otlp_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestContentHashIsTheSameForEveryNaN(t *testing.T) {
	hashValue := func(value float64) uint64 {
		return otlp.HashContent(&otlp.Source{}, otlptest.Marshal(otlptest.NewSpan(1, "name", otlptest.NewAttribute("key", value))))
	}
	for _, bits := range []uint64{0x7FF8000000000000, 0xFFF8000000000000} { // Those of Java, and of an x86 division.
		require.Equal(t, hashValue(math.NaN()), hashValue(math.Float64frombits(bits)), "bits %x", bits)
	}
	require.NotEqual(t, hashValue(math.NaN()), hashValue(math.Inf(1)))
}
