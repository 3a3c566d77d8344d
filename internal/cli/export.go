package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/terminal"
	"github.com/dalmora-pay/retrace/internal/model"
)

func newExportCommand() *cobra.Command {
	return newParentCommand("export", "Manage the traces that the OTLP export destination refused",
		newRefusedCommand(),
		newSelectionCommand("resend", "Export refused traces again", "queued for export", (*client.Client).ResendRefusedTraces),
		newSelectionCommand("discard", "Remove refused traces from the list; they stay stored", "removed from the list", (*client.Client).DiscardRefusedTraces))
}

func newRefusedCommand() *cobra.Command {
	var limit int
	command := newClientCommand("refused", "List refused traces, newest first", func(ctx context.Context, s *session) error {
		list, err := s.client.ListRefusedTraces(ctx, limit)
		if err != nil {
			return err
		}
		return s.printResult(list, func() error {
			table := terminal.NewTable(s.output, "TRACE ID", "REFUSED", "QUEUED", "REASON")
			for _, trace := range list.Traces {
				table.AddRow(trace.TraceID.String(), trace.RefusedAt.Format(time.RFC3339), strconv.FormatBool(trace.Queued), trace.Reason)
			}
			table.AddSection(fmt.Sprintf("%d of %d refused traces", len(list.Traces), list.Count))
			return table.Flush()
		})
	})
	command.Flags().IntVar(&limit, "limit", 100, "maximum number of traces")
	return command
}

func newSelectionCommand(name, summary, effect string, apply func(*client.Client, context.Context, client.TraceSelection) (int, error)) *cobra.Command {
	return newClientCommand(name+" all|TRACE_ID[,TRACE_ID...]", summary, func(ctx context.Context, s *session) error {
		selection, err := parseSelection(s.arguments[0])
		if err != nil {
			return err
		}
		count, err := apply(s.client, ctx, selection)
		if err != nil {
			return err
		}
		if count == 0 && !selection.All {
			return fmt.Errorf("'retrace export refused' does not list %s", s.arguments[0])
		}
		return s.printResult(map[string]int{"count": count}, func() error {
			_, err := fmt.Fprintf(s.output, "Traces %s: %d\n", effect, count)
			return err
		})
	})
}

func parseSelection(text string) (selection client.TraceSelection, err error) {
	if text == "all" {
		return client.TraceSelection{All: true}, nil
	}
	for element := range strings.SplitSeq(text, ",") {
		id, err := model.ParseTraceID(strings.TrimSpace(element))
		if err != nil {
			return selection, err
		}
		selection.TraceIDs = append(selection.TraceIDs, id)
	}
	return selection, nil
}
