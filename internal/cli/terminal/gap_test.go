package terminal

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
)

func TestOutputSeparatesGapsFromUnverifiedHosts(t *testing.T) {
	var output strings.Builder
	require.NoError(t, PrintTrace(&output, &client.Trace{
		Status: client.StatusIncomplete, Gap: client.GapSuspected, ResourceSpans: []byte("[]"),
		Missing: []client.Missing{{Host: "caller", Reason: "call_unresolved"}, {Host: "other", Reason: "unreachable", Unverified: true}},
	}))
	require.NoError(t, PrintPage(&output, client.Page{Traces: []client.Summary{
		{Status: client.StatusIncomplete, Gap: client.GapNone, TriggerNames: []string{"slow"}, SpanDurationMS: new(5.0), DurationMS: 7},
	}}))
	actual := strings.Join(strings.Fields(output.String()), " ")
	for _, expected := range []string{
		"Gap suspected (", "caller call_unresolved suspected", "other unreachable unverified",
		"STATUS GAP TRIGGERS SPAN DURATION DURATION", "incomplete none slow 5",
	} {
		require.Contains(t, actual, expected)
	}
}
