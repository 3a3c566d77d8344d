package command

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/sim/fleet"
)

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{Use: "fleet", Short: "Run a scenario on many machines, and show where its time went"}
	command.AddCommand(newFleetRunCommand(), newFleetTableCommand())
	return command
}

func newFleetRunCommand() *cobra.Command {
	var options fleet.Options
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Perform one machine's part of a run on a new cluster; start it on every machine",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Run.ScenarioPath = arguments[0]
			built, err := fleet.Run(command.Context(), options, command.ErrOrStderr(), newLogger(command))
			if built == nil {
				return err
			}
			built.PrintSummary(command.OutOrStdout())
			return errors.Join(err, built.CheckPassed())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Index, "index", 0, "`index` of this machine, from 0; the first --coordinators machines run one coordinator each")
	flags.StringVar(&options.HostPrefix, "host-prefix", "", "`prefix` that, followed by its index, is a machine's host name")
	flags.IntVar(&options.AgentMachineCount, "agent-machines", 0, "`count` of the further machines, which run agents")
	flags.StringVar(&options.OutputDirectory, "output-dir", "", "`directory` that receives all results on the first agent machine")
	flags.StringVar(&options.Interface, "interface", "", "`name` of the network interface that carries the cluster's traffic")
	flags.StringVar(&options.ListenAddress, "listen-address", "0.0.0.0", "`address` on which a coordinator listens")
	flags.IntVar(&options.Port, "port", 7480, "first of four consecutive `port`s")
	flags.DurationVar(&options.StartTimeout, "start-timeout", 50*time.Second, "fail on all machines unless they are ready within this time")
	registerRunFlags(flags, &options.Run)
	registerScheduleFlags(flags, &options.Run)
	dataDirectory := flags.Lookup("data-dir")
	dataDirectory.Usage = "`directory` in which this machine's nodes get a new data directory"
	options.Run.DataDirectory, dataDirectory.DefValue = "/var/tmp", "/var/tmp"
	cobra.CheckErr(command.MarkFlagRequired("index"))
	return command
}

func newFleetTableCommand() *cobra.Command {
	var limitMicros float64
	command := &cobra.Command{
		Use:   "table DIRECTORY",
		Short: "Print where the time of a run went, from the --output-dir of its first agent machine",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if limitMicros <= 0 {
				return errors.New("--limit-us must be positive")
			}
			return fleet.PrintTable(command.OutOrStdout(), arguments[0], limitMicros)
		},
	}
	command.Flags().Float64Var(&limitMicros, "limit-us", 0, "least coordinator CPU time that one trace of the scenario could need, in `microseconds`")
	cobra.CheckErr(command.MarkFlagRequired("limit-us"))
	return command
}
