package terminal

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/dalmora-pay/retrace/client"
)

// PrintTrace writes the trace's status, triggers, missing hosts, warnings and waterfall.
func PrintTrace(output io.Writer, trace *client.Trace) error {
	spans, whole, err := parseSpans(trace)
	if err != nil {
		return fmt.Errorf("decode the spans of trace %s: %w", trace.TraceID, err)
	}
	table := NewTable(output, "Trace", trace.TraceID)
	table.AddRow("Status", fmt.Sprintf("%s (evidence: %s, spans: %d, hosts: %d)", trace.Status, trace.Evidence, len(spans), len(trace.Hosts)))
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
		certainty := "unverified"
		if missing.Confirmed {
			certainty = "confirmed"
		}
		table.AddRow(missing.Host, missing.Reason, certainty, cmp.Or(missing.SpanID, "-"), cmp.Or(missing.Destination, "-"), missing.Detail)
	}
	if len(spans) > 0 {
		addWaterfall(table, spans, whole)
	}
	return table.Flush()
}
