// Package command defines the command line of retrace-sim.
package command

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

// NewRoot returns the retrace-sim command.
func NewRoot() *cobra.Command {
	root := &cobra.Command{
		Use:          "retrace-sim",
		Short:        "Run a scenario on a cluster of real Retrace processes and check every outcome",
		SilenceUsage: true,
	}
	root.PersistentFlags().Bool("verbose", false, "log connection and export errors of the simulated services")
	root.AddCommand(newRunCommand(), newMergeCommand(), newGoodputCommand(), newPlotCommand(), newFleetCommand(), newServiceCommand())
	return root
}

func newLogger(command *cobra.Command) *slog.Logger {
	level := slog.LevelInfo
	if verbose, _ := command.Flags().GetBool("verbose"); verbose {
		level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
}

// publishReport prints the summary, and writes the report unless path is empty.
func publishReport(command *cobra.Command, built *report.Report, path string) error {
	built.PrintSummary(command.OutOrStdout())
	if path == "" {
		return nil
	}
	return built.WriteFile(path)
}
