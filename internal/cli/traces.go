package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/terminal"
)

func newTriggerCommand() *cobra.Command {
	var name string
	var wait bool
	command := newClientCommand("trigger TRACE_ID", "Collect and store the trace of a recent request", func(ctx context.Context, s *session) error {
		id, err := client.ParseTraceID(s.arguments[0])
		if err != nil {
			return err
		}
		if err := s.client.Trigger(ctx, id, name); err != nil {
			return err
		}
		if wait {
			if err := showTrace(ctx, s, id, true); err != nil {
				return fmt.Errorf("the trigger is accepted, but --wait, which needs the --url of a coordinator, failed: %w", err)
			}
			return nil
		}
		return s.printResult(map[string]any{"trace_id": id, "status": "accepted"}, func() error {
			_, err := fmt.Fprintf(s.output, "Trigger %q accepted for trace %s.\n", name, id)
			return err
		})
	})
	command.Flags().StringVar(&name, "name", "manual", "trigger name")
	command.Flags().BoolVar(&wait, "wait", false, "wait until the trace is finished, and print it")
	return command
}

func newGetCommand() *cobra.Command {
	var wait bool
	command := newClientCommand("get TRACE_ID", "Print a trace as a waterfall", func(ctx context.Context, s *session) error {
		id, err := client.ParseTraceID(s.arguments[0])
		if err != nil {
			return err
		}
		return showTrace(ctx, s, id, wait)
	})
	command.Flags().BoolVar(&wait, "wait", false, "wait until the trace is finished")
	return command
}

func showTrace(ctx context.Context, s *session, id client.TraceID, wait bool) error {
	getTrace := s.client.GetTrace
	if wait {
		getTrace = s.client.WaitForTrace
	}
	trace, err := getTrace(ctx, id)
	if err != nil {
		return err
	}
	return s.printResult(trace, func() error { return terminal.PrintTrace(s.output, trace) })
}

func newListCommand() *cobra.Command {
	var query client.Query
	var from, to string
	var onlyConfirmedLoss bool
	command := newClientCommand("list", "Search stored traces, newest first", func(ctx context.Context, s *session) error {
		if err := errors.Join(parseTimeFlag("from", from, &query.From), parseTimeFlag("to", to, &query.To)); err != nil {
			return err
		}
		page, err := s.client.ListTraces(ctx, query)
		if err != nil {
			return err
		}
		return s.printResult(page, func() error { return terminal.PrintPage(s.output, page) })
	})
	flags := command.Flags()
	command.PreRun = func(*cobra.Command, []string) {
		if flags.Changed("confirmed-loss") {
			query.ConfirmedLoss = &onlyConfirmedLoss
		}
	}
	flags.StringVar(&from, "from", "", "earliest trigger time: RFC 3339, or an age such as 15m")
	flags.StringVar(&to, "to", "", "end of the trigger times: RFC 3339, or an age such as 5m")
	flags.StringVar(&query.Trigger, "trigger", "", "trigger name")
	flags.StringVar(&query.Service, "service", "", "service that took part")
	flags.StringVar(&query.Operation, "operation", "", "name of an entry span of --service")
	flags.StringVar(&query.Status, "status", "", "collecting, complete or incomplete")
	flags.BoolVar(&onlyConfirmedLoss, "confirmed-loss", false, "a host on the request's path is missing; =false selects the other traces")
	flags.BoolVar(&query.HasError, "has-error", false, "some span has status ERROR")
	flags.DurationVar(&query.MinDuration, "min-duration", 0, "shortest trace duration")
	flags.DurationVar(&query.MaxDuration, "max-duration", 0, "longest trace duration")
	flags.StringArrayVar(&query.Attributes, "attribute", nil, "KEY=VALUE, for a key in the coordinators' --indexed-attributes; repeatable")
	flags.IntVar(&query.Limit, "limit", 20, "page size, at most 1000")
	flags.StringVar(&query.PageToken, "page-token", "", "continue after the page that printed this token")
	return command
}

func parseTimeFlag(name, text string, target *time.Time) error {
	if text == "" {
		return nil
	}
	if age, err := time.ParseDuration(text); err == nil {
		*target = time.Now().Add(-age.Abs())
	} else if target.UnmarshalText([]byte(text)) != nil {
		return fmt.Errorf("--%s is %q, expected a time such as 2027-01-08T10:00:00Z or an age such as 15m", name, text)
	}
	return nil
}
