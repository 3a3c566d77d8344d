package terminal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
)

func TestWaterfallOmitsSupersededSpan(t *testing.T) {
	partial, final := formatSpan("partial", 1, 0, 3, 100, 0), formatSpan("final", 1, 0, 3, 100, 132)
	expected := printSpans(t, client.Trace{}, final)
	require.Equal(t, expected, printSpans(t, client.Trace{}, partial, final))
	require.Equal(t, expected, printSpans(t, client.Trace{}, final, partial))

	for _, other := range []string{
		formatSpan("other ID", 2, 0, 3, 100, 132), formatSpan("other kind", 1, 0, 2, 100, 132),
		formatSpan("other start", 1, 0, 3, 101, 132), formatSpan("no end", 1, 0, 3, 100, 0),
	} {
		require.Contains(t, printSpans(t, client.Trace{}, partial, other), "partial", other)
	}
	twoHosts := client.Trace{SpanHosts: []client.SpanRun{{Host: "a", SpanCount: 1}, {Host: "b", SpanCount: 1}}}
	require.Contains(t, printSpans(t, twoHosts, partial, final), "partial")
}
