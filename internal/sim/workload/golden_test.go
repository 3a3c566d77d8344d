package workload

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Measurements of different releases are comparable only while the spans stay the same.
func TestAttributePayloadIsStable(t *testing.T) {
	w := loadWorkload(t, "full-size-traces.yaml", "classes.0.span_bytes={uniform: [48, 6000]}", "classes.0.duration_ms=0")
	builder, encoder, digest := w.NewBuilder(), w.NewSpanEncoder(time.Unix(0, 0)), sha256.New()
	for index := range 200 {
		for _, visit := range builder.BuildRequest(Arrival{Stream: w.Streams[0], Index: index}).Visits {
			for spanIndex := range visit.SpanCount {
				encoded, _ := encoder.EncodeSpan(&visit, spanIndex)
				digest.Write(encoded)
			}
		}
	}
	require.Equal(t, "c26522e964ef877da07779f1c2431dfa", fmt.Sprintf("%.16x", digest.Sum(nil)))
}
