package command

import (
	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/sim/plot"
	"github.com/dalmora-pay/retrace/internal/sim/report"
)

func newPlotCommand() *cobra.Command {
	command := &cobra.Command{Use: "plot", Short: "Draw reports as SVG"}
	outputPath := command.PersistentFlags().String("output", "plot.svg", "SVG `file` to write")
	addPlot := func(use, description string, arguments cobra.PositionalArgs, write func(string, []*report.Report) error) {
		command.AddCommand(&cobra.Command{Use: use, Short: description, Args: arguments, RunE: func(_ *cobra.Command, paths []string) (err error) {
			reports := make([]*report.Report, len(paths))
			for index, path := range paths {
				if reports[index], err = report.ReadReport(path); err != nil {
					return err
				}
			}
			return write(*outputPath, reports)
		}})
	}
	addPlot("goodput REPORT...", "Plot goodput against offered load", cobra.MinimumNArgs(1), plot.WriteGoodput)
	addPlot("scaling REPORT...", "Plot goodput against coordinator count", cobra.MinimumNArgs(1), plot.WriteScaling)
	addPlot("latency REPORT", "Plot pin latency over time, with faults marked", cobra.ExactArgs(1),
		func(path string, reports []*report.Report) error { return plot.WriteLatency(path, reports[0]) })
	return command
}
