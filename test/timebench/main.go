// Command timebench runs a scenario on one Linux machine as retrace-sim does, and prints where the time went: the latency of
// each phase, when each node finished it, what the processors did, and what the slowest requests have in common.
// journal/where-the-time-goes.md explains the figures.
//
//	go run ./test/timebench --binary bin/retrace scenarios/production.yaml
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"

	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/runner"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

func main() {
	options := runner.Options{Machine: workload.Machine{Count: 1}}
	pflag.StringVar(&options.Binary, "binary", "", "`path` of the retrace executable")
	pflag.StringArrayVar(&options.Overrides, "set", nil, "override a scenario field, as `PATH=VALUE` (repeatable)")
	pflag.IntVar(&options.CoordinatorCount, "coordinators", 3, "coordinator `count`")
	pflag.IntVar(&options.ShardCount, "shards", 0, "shard `count` (default: that of a new cluster)")
	pflag.StringVar(&options.DataDirectory, "data-dir", "", "parent `directory` of the nodes' data (default: /dev/shm)")
	usesPerf := pflag.Bool("perf", false, "sample all processors with \"perf record\" for 10 s of the peak, which needs CAP_PERFMON")
	tracePath := pflag.String("execution-trace", "", "write 2 s of the first coordinator's Go execution trace to this `file`")
	if pflag.Parse(); pflag.NArg() != 1 {
		log.Fatal("usage: timebench [FLAG]... SCENARIO")
	}
	options.ScenarioPath = pflag.Arg(0)
	if err := measureScenario(options, *usesPerf, *tracePath); err != nil {
		log.Fatal(err)
	}
}

func measureScenario(options runner.Options, usesPerf bool, tracePath string) error {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt)
	defer cancel()
	loaded, err := scenario.Load(options.ScenarioPath, options.Overrides)
	if err != nil {
		return err
	}
	traffic := workload.New(loaded)
	nodes := &nodeMonitor{workload: traffic, peak: report.FindPeak(loaded), usesPerf: usesPerf, tracePath: tracePath}
	requests := newRequestLog(traffic, nodes)
	options.Generator.OnAnswer, options.OnFinishedTrace, options.WatchCluster = requests.recordAnswer, requests.recordTrace, nodes.watchCluster
	result, err := runner.Run(ctx, options, io.Discard, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	built := result.BuildReport()
	printVerdict(built)
	requests.printLatencies(result.Outcomes)
	requests.printFinishTimes(result.Leaders)
	requests.printSlowestRequests()
	requests.printSlowestHosts(built.Hosts)
	nodes.printUsage(built.Goodput)
	return errors.Join(nodes.err, built.CheckPassed())
}

func printVerdict(built *report.Report) {
	fmt.Printf("valid %t, %d hosts, %s; late spans %d of %d\n", built.Valid, built.AgentCount, built.CoordinatorStorage,
		built.Traffic.Spans.LateCount, built.Traffic.Spans.Count)
	var total report.Counts
	for _, trigger := range built.Triggers {
		total.Merge(&trigger.Counts)
	}
	fmt.Printf("offered %d refused %d whole %d complete %d; peak/s: %.0f of %.0f, %.0f pins, %.0f MB; history %.1f s; RSS %d MB\n",
		total.Offered, total.Refused, total.Whole, total.Complete, built.Goodput.TracesPerS, built.Goodput.OfferedPerS,
		built.Goodput.HostPinsPerS, built.Goodput.MegabytesPerS, built.MinHistoryS, built.CoordinatorPeakRSSBytes/1e6)
	for label, findings := range map[string]report.Findings{"VIOLATIONS": built.Violations, "refusals": built.RefusalReasons, "incomplete": built.IncompleteReasons} {
		counts := map[string]float64{}
		for kind, finding := range findings {
			counts[kind] = float64(finding.Count)
		}
		if len(counts) > 0 {
			fmt.Printf("%s: %s\n", label, formatHighest(counts, 4, 1))
		}
	}
	for _, findings := range []report.Findings{built.Violations, built.WholeIncompleteReasons} {
		for kind, finding := range findings {
			for _, sample := range finding.Samples[:min(1, len(finding.Samples))] {
				fmt.Printf("%s at %.1f s: %.160s\n", kind, sample.AtS, sample.Detail)
			}
		}
	}
}
