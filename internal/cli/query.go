package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/terminal"
)

func newMetricsCommand() *cobra.Command {
	var buildQuery func(text string) (client.SpanQuery, error)
	var step time.Duration
	command := newClientCommand("metrics TRACEQL", "Count spans, or compute their quantiles, by attribute over time", func(ctx context.Context, s *session) error {
		query, err := buildQuery(s.arguments[0])
		if err != nil {
			return err
		}
		metrics, err := s.client.GetMetrics(ctx, query, step)
		if err != nil {
			return err
		}
		return s.printResult(metrics, func() error { return terminal.PrintMetrics(s.output, metrics) })
	})
	command.Example = "  retrace metrics '{ status = error } | rate() by (resource.service.name)'\n" +
		"  retrace metrics --from 1h '{ name = \"POST /pay\" } | quantile_over_time(duration, .5, .99)'"
	buildQuery = addSpanQueryFlags(command)
	command.Flags().Var((*durationValue)(&step), "step", "length of one point; 0s divides the range into about 60")
	return command
}

func newCompareCommand() *cobra.Command {
	var buildQuery func(text string) (client.SpanQuery, error)
	var limit int
	command := newClientCommand("compare TRACEQL", "Show what distinguishes the selected spans from the others of their operations", func(ctx context.Context, s *session) error {
		query, err := buildQuery(s.arguments[0])
		if err != nil {
			return err
		}
		comparison, err := s.client.Compare(ctx, query, limit)
		if err != nil {
			return err
		}
		return s.printResult(comparison, func() error { return terminal.PrintComparison(s.output, comparison) })
	})
	command.Example = "  retrace compare '{ status = error }'\n  retrace compare --from 1h '{ resource.service.name = \"ledger\" && duration > 1s }'"
	buildQuery = addSpanQueryFlags(command)
	command.Flags().IntVar(&limit, "limit", 10, "count of values to show, at most 1000")
	return command
}

// addSpanQueryFlags adds the range and the read time to command. Call buildQuery once the flags are parsed.
func addSpanQueryFlags(command *cobra.Command) (buildQuery func(text string) (client.SpanQuery, error)) {
	var query client.SpanQuery
	var from, to string
	flags := command.Flags()
	flags.StringVar(&from, "from", "", "earliest start of a span: RFC 3339, or an age such as 1h; by default 15m before --to")
	flags.StringVar(&to, "to", "", "end of the start times: RFC 3339, or an age such as 5m; by default now")
	flags.Var((*durationValue)(&query.ReadTime), "read-time", "time after which the result is estimated from a sample of traces, at most 50s; 0s selects 1.5s")
	return func(text string) (client.SpanQuery, error) {
		query.TraceQL = text
		err := errors.Join(parseTimeFlag("from", from, &query.From), parseTimeFlag("to", to, &query.To))
		return query, err
	}
}
