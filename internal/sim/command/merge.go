package command

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

func newMergeCommand() *cobra.Command {
	var reportPath string
	command := &cobra.Command{
		Use:   "merge RESULT...",
		Short: "Merge the results of all machines of a run into one report",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			merged, err := report.MergeResultFiles(paths)
			if err != nil {
				return err
			}
			built := merged.BuildReport()
			return errors.Join(publishReport(command, built, reportPath), built.CheckPassed())
		},
	}
	command.Flags().StringVar(&reportPath, "report", "", "write the JSON report to this `file`")
	return command
}
