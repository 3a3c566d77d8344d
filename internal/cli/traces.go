package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/terminal"
)

func newTriggerCommand() *cobra.Command {
	var name string
	var wait bool
	command := newClientCommand("trigger TRACE_ID", "Collect and store the trace of a recent request", func(ctx context.Context, s *session) error {
		id, err := client.FindTraceID(s.arguments[0])
		if err != nil {
			return err
		}
		result, err := s.client.SubmitTrigger(ctx, client.TriggerRequest{TraceID: id, Name: name})
		if err != nil {
			return err
		}
		if wait {
			if err := showTrace(ctx, s, id, true); err != nil {
				return fmt.Errorf("the trigger is accepted, but --wait, which needs the --url of a coordinator, failed: %w", err)
			}
			return nil
		}
		return s.printResult(map[string]any{"trace_id": id, "status": "accepted", "stored": result.Stored}, func() error {
			note := ""
			if !result.Stored {
				note = " Its spans are not stored yet."
			}
			_, err := fmt.Fprintf(s.output, "Trigger %q accepted for trace %s.%s\n", name, id, note)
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
		id, err := client.FindTraceID(s.arguments[0])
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
