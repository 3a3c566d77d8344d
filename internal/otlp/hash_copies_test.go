package otlp_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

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

func TestContentHashIgnoresWhatTheAgentOrACollectorRemovesFromALink(t *testing.T) {
	hashLink := func(link *tracepb.Span_Link) uint64 {
		span := otlptest.NewSpan(1, "name")
		span.Links = []*tracepb.Span_Link{link}
		encoded := otlptest.Marshal(span)
		original := bytes.Clone(encoded)
		defer func() { require.Equal(t, original, encoded) }()
		return otlp.HashContent(&otlp.Source{}, encoded)
	}
	expected := hashLink(&tracepb.Span_Link{})
	require.Equal(t, expected, hashLink(&tracepb.Span_Link{TraceState: "retrace=1"}))
	require.Equal(t, expected, hashLink(&tracepb.Span_Link{TraceId: make([]byte, 16), SpanId: make([]byte, 8)}))
	require.NotEqual(t, expected, hashLink(&tracepb.Span_Link{SpanId: []byte{7: 1}}))
	require.NotEqual(t, expected, hashLink(&tracepb.Span_Link{TraceState: "a=1"}))
	require.Equal(t, hashLink(&tracepb.Span_Link{TraceState: "a=1"}), hashLink(&tracepb.Span_Link{TraceState: "retrace=1,a=1"}))
}
