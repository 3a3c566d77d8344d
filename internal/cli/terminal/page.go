package terminal

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
)

const spanDurationColumn = 5

// PrintPage writes one row per search result.
func PrintPage(output io.Writer, page client.Page) error {
	firstRow := []any{"TRACE ID", "TRIGGERED", "STATUS", "GAP", "TRIGGERS", "DURATION", "SPANS", "HOSTS", "ROOT SPAN"}
	switch {
	case len(page.Traces) == 0 && page.NextPageToken != "":
		firstRow = []any{"No match among the traces that the search has read so far."}
	case len(page.Traces) == 0:
		firstRow = []any{"No stored trace matches."}
	case page.Traces[0].SpanDurationMS != nil:
		firstRow = slices.Insert(firstRow, spanDurationColumn, "SPAN DURATION")
	}
	table := NewTable(output, firstRow...)
	for _, trace := range page.Traces {
		row := []any{
			trace.TraceID, trace.AcceptedAt.Local().Format(timeLayout), trace.Status, cmp.Or(trace.Gap, "-"),
			truncateText(strings.Join(trace.TriggerNames, ","), maxNameCharacters),
			formatMilliseconds(trace.DurationMS), trace.SpanCount, trace.HostCount, truncateText(trace.RootService+" "+trace.RootName, maxNameCharacters),
		}
		if trace.SpanDurationMS != nil {
			row = slices.Insert(row, spanDurationColumn, any(formatMilliseconds(*trace.SpanDurationMS)))
		}
		table.AddRow(row...)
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

func formatMilliseconds(milliseconds float64) string {
	return FormatDuration(time.Duration(milliseconds * float64(time.Millisecond)))
}
