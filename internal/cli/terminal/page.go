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
	if slices.ContainsFunc(page.Traces, func(trace client.Summary) bool { return len(trace.MatchedSpans) > 0 }) {
		firstRow = append(firstRow, "FIRST SELECTED SPAN")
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
		if len(trace.MatchedSpans) > 0 {
			span := trace.MatchedSpans[0]
			row = append(row, truncateText(span.Service+" "+span.Name, maxNameCharacters)+" on "+span.Host)
		}
		table.AddRow(row...)
	}
	if page.DeferredTraces > 0 {
		table.AddSection(describeDeferredTraces(page.DeferredTraces))
	}
	if page.TimedOut {
		table.AddSection("The search ended at --read-time. It has read the traces back to " + page.CoveredFrom.Local().Format(timeLayout) + ", and older ones may match.")
	}
	if page.NextPageToken != "" {
		table.AddSection("For the next page, add --page-token " + page.NextPageToken)
	}
	return table.Flush()
}

func formatMilliseconds(milliseconds float64) string {
	return FormatDuration(time.Duration(milliseconds * float64(time.Millisecond)))
}
