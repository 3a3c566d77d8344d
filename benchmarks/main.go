// Command benchmarks measures, in one run on Linux, what tracing costs a host: the Retrace agent beside the
// OpenTelemetry Collector, and the Go library beside the stock Go SDK. It also measures the export of stored traces.
// README.md describes the method.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

const bufferBytes = 1_000_000_000

func main() {
	only := flag.String("only", "", "run one part: library, agent, collector or export")
	duration := flag.Duration("duration", 8*time.Second, "length of each steady measurement; the other measurements scale with it")
	rowPattern := new(regexp.Regexp)
	flag.TextVar(rowPattern, "rows", regexp.MustCompile(""), "measure only the agent and export rows whose name matches this expression")
	flag.Parse()
	if *duration < time.Second {
		log.Fatalf("-duration=%s is below 1s", *duration)
	}
	if !slices.Contains([]string{"", "library", "agent", "collector", "export"}, *only) {
		log.Fatalf("-only=%q is not library, agent, collector or export", *only)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := runBenchmarks(ctx, *duration, rowPattern, func(part string) bool { return *only == "" || *only == part }); err != nil {
		log.Fatal(err)
	}
}

func runBenchmarks(ctx context.Context, duration time.Duration, rowPattern *regexp.Regexp, isSelected func(part string) bool) error {
	directory, err := os.MkdirTemp("", "retrace-benchmark-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	retraceBinary, collectorBinary := filepath.Join(directory, "retrace"), filepath.Join(directory, "collector")
	if err := buildBinary(ctx, retraceBinary, "..", "./cmd/retrace"); err != nil {
		return err
	}
	rulesPath := filepath.Join(directory, "rules.yaml")
	if err := os.WriteFile(rulesPath, []byte(noRules), 0o600); err != nil {
		return err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Binary: retraceBinary, DataDirectory: filepath.Join(directory, "data"), HostNames: localcluster.GetHostNames(1), Coordinators: 1, BufferBytes: bufferBytes,
		AgentFlags: []string{"--rules", rulesPath},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()

	var libraryRows, agentRows, collectorRows, exportRows []string
	if isSelected("library") {
		if libraryRows, err = measureLibraries(ctx, cluster.Agents[0], duration); err != nil {
			return err
		}
	}
	if isSelected("agent") {
		if agentRows, err = measureAgent(ctx, cluster.Agents[0], rulesPath, duration, rowPattern); err != nil {
			return err
		}
	}
	if isSelected("collector") {
		if err := buildBinary(ctx, collectorBinary, ".", "./collector"); err != nil {
			return err
		}
		if collectorRows, err = measureCollector(ctx, collectorBinary, duration); err != nil {
			return err
		}
	}
	for _, scheme := range []string{"http", "grpc"} {
		if isSelected("export") && rowPattern.MatchString(scheme) {
			row, err := measureExport(ctx, retraceBinary, scheme, int(duration.Seconds()*storedTracesPerSecond))
			if err != nil {
				return err
			}
			exportRows = append(exportRows, row)
		}
	}
	printTable(exportHeader, exportRows)
	printTable(libraryHeader, libraryRows)
	printTable(ingestHeader, append(agentRows, collectorRows...))
	return nil
}

func buildBinary(ctx context.Context, outputPath, moduleDirectory, packagePath string) error {
	log.Printf("building %s", packagePath)
	if output, err := exec.CommandContext(ctx, "go", "build", "-C", moduleDirectory, "-o", outputPath, packagePath).CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", packagePath, err, output)
	}
	return nil
}

// printTable aligns tab-separated cells.
func printTable(header string, rows []string) {
	if len(rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s\n", header)
	for _, row := range rows {
		fmt.Fprintln(table, row)
	}
	_ = table.Flush()
}
