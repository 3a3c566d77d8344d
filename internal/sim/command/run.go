package command

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/sim/runner"
)

func newRunCommand() *cobra.Command {
	var options runner.Options
	var reportPath string
	command := &cobra.Command{
		Use:     "run SCENARIO",
		Short:   "Run a scenario; the exit status is 0 only for a valid run with no violation",
		Example: "  retrace-sim run scenarios/storm.yaml --set triggers.1.rate_per_s=118000 --report storm.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.ScenarioPath = arguments[0]
			return runScenario(command, options, reportPath)
		},
	}
	flags := command.Flags()
	flags.StringVar(&reportPath, "report", "", "write the JSON report to this `file`")
	flags.DurationVar(&options.SoakRetention, "soak-retention", 0, "run a soak test with this retention: check requests during the run, and fail if a resource of a node grows")
	registerRunFlags(flags, &options)
	flags.StringVar(&options.ResultPath, "result", "", "write this machine's input to \"retrace-sim merge\" to this `file`")
	registerDistributedFlags(flags, &options)
	return command
}

func runScenario(command *cobra.Command, options runner.Options, reportPath string) error {
	for _, path := range []string{reportPath, options.ResultPath} {
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return fmt.Errorf("create the directory of %s: %w", path, err)
		}
	}
	result, err := runner.Run(command.Context(), options, command.ErrOrStderr(), newLogger(command))
	if err != nil {
		return err
	}
	built := result.BuildReport()
	return errors.Join(publishReport(command, built, reportPath), built.CheckPassed())
}

func registerRunFlags(flags *pflag.FlagSet, options *runner.Options) {
	flags.SortFlags = false
	flags.StringArrayVar(&options.Overrides, "set", nil, "override a scenario field, as `PATH=VALUE` with a YAML value (repeatable)")
	flags.BoolVar(&options.RandomFaults, "random-faults", false, "replace the scenario's faults with overlapping faults drawn from its seed")
	flags.StringVar(&options.Binary, "binary", "", "`path` of the retrace executable (default: beside this one)")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` in which the run creates its data directory (default: /dev/shm, or else the temporary directory)")
	flags.BoolVar(&options.KeepData, "keep-data", false, "keep the data directory, with the nodes' logs, after the run")
	flags.IntVar(&options.CoordinatorCount, "coordinators", 3, "coordinator `count`")
	flags.IntVar(&options.ShardCount, "shards", 0, "shard `count` (default: that of a new cluster)")
	flags.IntVar(&options.BasePort, "base-port", 0, "give the nodes consecutive ports from this `port` (default: free ports)")
	flags.StringVar(&options.NodeCPUs, "node-cpus", "", "restrict agents and coordinators to this CPU `list`, such as 0-10 (Linux)")
	flags.StringVar(&options.CoordinatorCPUs, "coordinator-cpus", "", "restrict coordinators to this CPU `list` instead, to lower their capacity")
	flags.IntVar(&options.NodeNiceness, "node-niceness", 0, "lower the priority of agents and coordinators by this `increment`, so that they cannot delay the generator")
	flags.BoolVar(&options.KeepPriority, "keep-priority", false, "do not raise the generator's priority, which it otherwise does on Linux with CAP_SYS_NICE")
	flags.StringArrayVar(&options.AgentFlags, "agent-flag", nil, "add this `argument` to each agent's command line (repeatable)")
	flags.StringArrayVar(&options.CoordinatorFlags, "coordinator-flag", nil, "add this `argument` to each coordinator's command line (repeatable)")
	flags.StringVar(&options.CredentialsDirectory, "credentials-dir", "", "output `directory` of \"retrace admin credentials\"; enables mutual TLS and tokens")
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "save profiles of a coordinator, two agents and the generator at the peak in this `directory`")
	flags.DurationVar(&options.Generator.Tick, "tick", 0, "interval at which the generator writes due events; latencies include the wait for it (default: 2ms, or 5ms under heavy load)")
	flags.IntVar(&options.Generator.WorkerCount, "generator-workers", 0, "`count` of goroutines that write traffic (default: by the scenario's load)")
	flags.IntVar(&options.CheckWorkerCount, "check-workers", 0, "`count` of concurrent reads in the check (default: by the core and coordinator counts)")
}

func registerDistributedFlags(flags *pflag.FlagSet, options *runner.Options) {
	flags.StringSliceVar(&options.CoordinatorAddresses, "coordinator-addresses", nil, "cluster `addresses` of running coordinators; the run then starts only agents")
	flags.StringSliceVar(&options.APIURLs, "api-urls", nil, "API `URLs` of those coordinators, in the same order (default: port 7480 of each)")
	flags.StringVar(&options.TokenFile, "token-file", "", "`file` with a read token for those coordinators; profiles and external calls need an admin token (default: that of --credentials-dir)")
	flags.IntVar(&options.Machine.Index, "machine-index", 0, "`index` of this machine, from 0")
	flags.IntVar(&options.Machine.Count, "machine-count", 1, "`count` of machines that run agents")
	flags.StringVar(&options.ExchangeAddress, "exchange-address", "", "`host:port` on which machine 0 listens, to start the run, share the answers to triggers and merge the results")
	flags.DurationVar(&options.ClockOffset, "clock-offset", 0, "declare that the clocks of some machines are wrong by this much, such as 1h or -1h")
	flags.BoolVar(&options.SkipExternalFaults, "skip-external-faults", false, "omit the scenario's partitions and coordinator faults, in order to inject them from outside")
	registerScheduleFlags(flags, options)
}

// registerScheduleFlags registers what faults from outside need.
func registerScheduleFlags(flags *pflag.FlagSet, options *runner.Options) {
	flags.Int64Var(&options.StartUnixS, "start-time", 0, "start of the warmup in Unix `seconds`, equal on all machines (default: once all machines are ready)")
	flags.StringArrayVar(&options.DeclaredFaults, "declare-fault", nil, "declare a fault that is injected from outside, as `ACTION,ROLE=NAME,START_S,END_S` with ROLE coordinator, host or machine (repeatable)")
}
