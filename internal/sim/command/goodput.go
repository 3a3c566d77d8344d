package command

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/sim/goodput"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/runner"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

type goodputCommand struct {
	options           runner.Options
	search            goodput.Search
	phaseIndex        int
	minCompleteRatio  float64
	requiresSustained bool
	reportDirectory   string
	best              report.Goodput
}

func newGoodputCommand() *cobra.Command {
	var g goodputCommand
	command := &cobra.Command{
		Use:   "goodput SCENARIO",
		Short: "Search for the highest rate of one trigger phase at which every trigger name stays complete",
		Args:  cobra.ExactArgs(1),
		RunE:  g.runSearch,
	}
	flags := command.Flags()
	flags.IntVar(&g.phaseIndex, "phase", 0, "`index` of the phase whose rate_per_s varies (default: the one with the highest rate)")
	flags.Float64Var(&g.minCompleteRatio, "min-complete-ratio", 0.999, "complete `ratio` that each trigger name must reach")
	flags.BoolVar(&g.requiresSustained, "sustained", false, "also require that 99% of the traces of each trigger name are stored within 2 s")
	flags.Float64Var(&g.search.Precision, "precision", 0.05, "stop when the passing and failing rates differ by this `share`")
	flags.IntVar(&g.search.MaxRuns, "max-runs", 10, "stop after this `count` of runs")
	flags.StringVar(&g.reportDirectory, "report-dir", "goodput-reports", "`directory` for the report of each run")
	registerRunFlags(flags, &g.options)
	return command
}

func (g *goodputCommand) runSearch(command *cobra.Command, arguments []string) error {
	g.options.ScenarioPath, g.options.Machine.Count = arguments[0], 1
	if err := g.prepareSearch(command.Flags().Changed("phase")); err != nil {
		return err
	}
	bounds, err := g.search.FindBounds(func(rate float64) (bool, error) { return g.tryRate(command, rate) })
	if err != nil {
		return err
	}
	if bounds.HighestPassing == 0 {
		return fmt.Errorf("no rate passed; the lowest tested was %v", bounds.LowestFailing)
	}
	upperBound := "no tested rate failed"
	if bounds.LowestFailing > 0 {
		upperBound = fmt.Sprintf("%.0f failed", bounds.LowestFailing)
	}
	fmt.Fprintf(command.OutOrStdout(), "highest passing triggers.%d.rate_per_s: %.0f (%s)\ngoodput: %.0f traces/s, %.0f host pins/s, %.1f MB/s, %s\n",
		g.phaseIndex, bounds.HighestPassing, upperBound, g.best.TracesPerS, g.best.HostPinsPerS, g.best.MegabytesPerS, g.best.Verdict)
	return nil
}

func (g *goodputCommand) prepareSearch(hasPhaseFlag bool) error {
	if isValid := g.search.MaxRuns > 0 && g.search.Precision > 0 && g.minCompleteRatio > 0 && g.minCompleteRatio <= 1; !isValid {
		return errors.New("--max-runs and --precision must be positive, and --min-complete-ratio must be in (0, 1]")
	}
	s, err := scenario.Load(g.options.ScenarioPath, g.options.Overrides)
	if err != nil {
		return err
	}
	for index, phase := range s.Triggers {
		if !hasPhaseFlag && phase.RatePerS > s.Triggers[g.phaseIndex].RatePerS {
			g.phaseIndex = index
		}
	}
	if g.phaseIndex < 0 || g.phaseIndex >= len(s.Triggers) || s.Triggers[g.phaseIndex].RatePerS == 0 {
		return fmt.Errorf("the scenario has no phase %d with a positive rate_per_s", g.phaseIndex)
	}
	g.search.FirstRate = s.Triggers[g.phaseIndex].RatePerS
	return os.MkdirAll(g.reportDirectory, 0o755)
}

// tryRate returns an error for a violation, because that is a defect at any rate.
func (g *goodputCommand) tryRate(command *cobra.Command, rate float64) (bool, error) {
	options := g.options
	options.Overrides = append(slices.Clone(options.Overrides), fmt.Sprintf("triggers.%d.rate_per_s=%v", g.phaseIndex, rate))
	result, err := runner.Run(command.Context(), options, command.ErrOrStderr(), newLogger(command))
	if err != nil {
		return false, err
	}
	built := result.BuildReport()
	if err := publishReport(command, built, filepath.Join(g.reportDirectory, fmt.Sprintf("rate-%.0f.json", rate))); err != nil {
		return false, err
	}
	if built.ViolationCount > 0 {
		return false, fmt.Errorf("rate %v: %w", rate, built.CheckPassed())
	}
	if reason := goodput.CheckReport(built, g.minCompleteRatio, g.requiresSustained); reason != nil {
		fmt.Fprintf(command.OutOrStdout(), "rate %v failed: %v\n\n", rate, reason)
		return false, nil
	}
	fmt.Fprintf(command.OutOrStdout(), "rate %v passed\n\n", rate)
	g.best = built.Goodput
	return true, nil
}
