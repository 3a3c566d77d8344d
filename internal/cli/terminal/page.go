package terminal

import (
	"io"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
)

// PrintPage writes one row per search result.
func PrintPage(output io.Writer, page client.Page) error {
	if len(page.Traces) == 0 {
		_, err := io.WriteString(output, "No stored trace matches.\n")
		return err
	}
	table := NewTable(output, "TRACE ID", "TRIGGERED", "STATUS", "TRIGGERS", "DURATION", "SPANS", "HOSTS", "ROOT SPAN")
	for _, trace := range page.Traces {
		table.AddRow(trace.TraceID, trace.AcceptedAt.Local().Format(timeLayout), trace.Status,
			truncateText(strings.Join(trace.TriggerNames, ","), maxNameCharacters),
			FormatDuration(time.Duration(trace.DurationMS*float64(time.Millisecond))), trace.SpanCount, trace.HostCount,
			truncateText(trace.RootService+" "+trace.RootName, maxNameCharacters))
	}
	if page.NextPageToken != "" {
		table.AddSection("For the next page, add --page-token " + page.NextPageToken)
	}
	return table.Flush()
}
