package terminal

import (
	"io"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
)

// PrintPage writes one row per search result.
func PrintPage(output io.Writer, page client.Page) error {
	firstRow := []any{"TRACE ID", "TRIGGERED", "STATUS", "TRIGGERS", "DURATION", "SPANS", "HOSTS", "ROOT SPAN"}
	if len(page.Traces) == 0 {
		firstRow = []any{"No stored trace matches."}
	}
	table := NewTable(output, firstRow...)
	for _, trace := range page.Traces {
		if trace.ConfirmedLoss {
			trace.Status += " (confirmed loss)"
		}
		table.AddRow(trace.TraceID, trace.AcceptedAt.Local().Format(timeLayout), trace.Status,
			truncateText(strings.Join(trace.TriggerNames, ","), maxNameCharacters),
			FormatDuration(time.Duration(trace.DurationMS*float64(time.Millisecond))), trace.SpanCount, trace.HostCount,
			truncateText(trace.RootService+" "+trace.RootName, maxNameCharacters))
	}
	if len(page.PossibleMatches) > 0 {
		table.AddSection("These traces have too many distinct values to index them all, and may match:")
	}
	for _, id := range page.PossibleMatches {
		table.AddRow(id)
	}
	if page.NextPageToken != "" {
		table.AddSection("For the next page, add --page-token " + page.NextPageToken)
	}
	return table.Flush()
}
