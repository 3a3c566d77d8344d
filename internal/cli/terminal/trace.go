package terminal

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/dalmora-pay/retrace/client"
)

var gapExplanations = map[string]string{
	client.GapNone:      " (no record refers to an absent span)",
	client.GapSuspected: " (a record refers to something that is absent)",
	client.GapConfirmed: " (a record proves that spans are absent)",
}

func describeCertainty(trace *client.Trace, missing client.Missing) string {
	hasGap := trace.Gap == client.GapSuspected || trace.Gap == client.GapConfirmed
	switch {
	case missing.Confirmed:
		return "confirmed"
	case hasGap && !missing.Unverified:
		return "suspected"
	}
	return "unverified"
}

// PrintTrace writes the trace's status, triggers, missing hosts, warnings and waterfall.
func PrintTrace(output io.Writer, trace *client.Trace) error {
	spans, whole, err := parseSpans(trace)
	if err != nil {
		return fmt.Errorf("decode the spans of trace %s: %w", trace.TraceID, err)
	}
	table := NewTable(output, "Trace", trace.TraceID)
	table.AddRow("Status", fmt.Sprintf("%s (evidence: %s, spans: %d, hosts: %d)", trace.Status, trace.Evidence, len(spans), len(trace.Hosts)))
	if trace.Deferred {
		table.AddRow("Deferred", "the hosts have pinned the spans, and their collection has not been granted yet")
	}
	if trace.Gap != "" {
		table.AddRow("Gap", trace.Gap+gapExplanations[trace.Gap])
	}
	if !trace.WatchedUntil.IsZero() {
		table.AddRow("Watched", "for late spans until "+trace.WatchedUntil.Local().Format(timeLayout))
	}
	for _, trigger := range trace.Triggers {
		table.AddRow("Trigger", fmt.Sprintf("%s on %s at %s", trigger.Name, trigger.Host, trigger.AcceptedAt.Local().Format(timeLayout)))
	}
	if trace.TriggersTruncated {
		table.AddRow("Trigger", "further triggers may not be listed")
	}
	for _, warning := range trace.Warnings {
		table.AddRow("Warning", warning.Kind+" "+strings.TrimSpace(warning.Host+" "+warning.SpanID))
	}
	if len(trace.Missing) > 0 {
		table.AddSection("MISSING HOST", "REASON", "LOSS", "SPAN", "DESTINATION", "DETAIL")
	}
	for _, missing := range trace.Missing {
		table.AddRow(missing.Host, missing.Reason, describeCertainty(trace, missing), cmp.Or(missing.SpanID, "-"), cmp.Or(missing.Destination, "-"), missing.Detail)
	}
	if len(spans) > 0 {
		addWaterfall(table, spans, whole)
	}
	return table.Flush()
}
