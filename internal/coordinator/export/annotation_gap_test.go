package export

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
)

func TestExportedSpansHaveTheGapOfTheirTrace(t *testing.T) {
	t.Parallel()
	source, destination := newTestSource(), startDestination(t, acceptAll)
	source.addRevision(model.TraceID{1}, model.StatusComplete, "whole")
	source.addRevision(model.TraceID{2}, model.StatusIncomplete, "partial")
	source.exportAll(t, destination.url)
	require.ElementsMatch(t, []string{"whole|none", "partial|confirmed"}, destination.describeSpans("retrace.gap"))
}

func TestUnverifiedHostsDoNotDisplaceAGapFromTheAnnotation(t *testing.T) {
	missing := slices.Repeat([]client.Missing{{Host: "other", Reason: "unreachable", Unverified: true}}, maxListedMissingCount)
	missing = append(missing, client.Missing{Host: "caller", Reason: "call_unresolved"})
	require.Contains(t, string(EncodeAnnotation(&client.Trace{Missing: missing})), "caller=call_unresolved,other=unreachable")
}
