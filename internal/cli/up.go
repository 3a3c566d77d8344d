package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/cli/terminal"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	startTimeout = 3 * time.Minute
	// drainTimeout exceeds the 6 s for which a trace waits for OTLP exporters.
	drainTimeout      = 7 * time.Second
	drainPollInterval = 100 * time.Millisecond
)

func newUpCommand() *cobra.Command {
	var layout clusterLayout
	var withDemo bool
	options := localcluster.Options{DefaultPorts: true}
	command := newCommand("up", "Run a local cluster until SIGINT or SIGTERM", func(command *cobra.Command, _ []string) error {
		// A closed terminal or pipe must not skip the cleanup. Under nohup, SIGHUP stays ignored.
		ctx, stop := signal.NotifyContext(command.Context(), slices.DeleteFunc([]os.Signal{syscall.SIGHUP, syscall.SIGPIPE}, signal.Ignored)...)
		defer stop()
		if withDemo {
			options.CoordinatorFlags = append(options.CoordinatorFlags, "--indexed-attributes=payment.id")
		}
		cluster, err := startCluster(ctx, command.Flags(), &layout, options)
		if err != nil {
			return err
		}
		defer cluster.Close()
		printCluster(command.OutOrStdout(), cluster, options.DataDirectory)
		err = superviseCluster(ctx, command.OutOrStdout(), cluster, withDemo)
		drainCluster(command.OutOrStdout(), cluster)
		return err
	})
	flags := command.Flags()
	layout.registerFlags(flags)
	flags.StringVar(&options.DataDirectory, "data-dir", "retrace-data", "directory for traces, logs and cluster.json; the same one resumes the cluster")
	flags.BoolVar(&withDemo, "demo", false, "also run sample services that trigger their slow and failed requests")
	flags.StringArrayVar(&options.AgentFlags, "agent-flag", nil, "flag for every agent, as in --agent-flag=--rules=rules.yaml; repeatable")
	flags.StringArrayVar(&options.CoordinatorFlags, "coordinator-flag", nil, "flag for every coordinator, as in --coordinator-flag=--retention=1h; repeatable")
	return command
}

func startCluster(ctx context.Context, flags *pflag.FlagSet, layout *clusterLayout, options localcluster.Options) (*localcluster.Cluster, error) {
	if options.DataDirectory == "" {
		return nil, errors.New("--data-dir is empty")
	}
	layoutPath := filepath.Join(options.DataDirectory, layoutFile)
	binary, err := os.Executable()
	if err := errors.Join(err, layout.restore(flags, layoutPath), layout.validate()); err != nil {
		return nil, err
	}
	options.Binary, options.HostNames, options.BufferBytes = binary, localcluster.GetHostNames(layout.agents), layout.bufferBytes
	options.Coordinators, options.Shards, options.BasePort = layout.coordinators, layout.shards, layout.basePort
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := layout.save(layoutPath); err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

func printCluster(output io.Writer, cluster *localcluster.Cluster, dataDirectory string) {
	const maxListedAgents = 8
	fmt.Fprintf(output, "Retrace is ready (coordinators: %d, agents: %d). Press Ctrl-C to stop it.\n\n", len(cluster.Coordinators), len(cluster.Agents))
	fmt.Fprintf(output, "Web UI and API  %s\nAll nodes       %s\n\n", cluster.Coordinators[0].APIURL, filepath.Join(dataDirectory, "cluster.json"))
	table := terminal.NewTable(output, "AGENT", "OTLP/HTTP", "OTLP/GRPC", "RETRACE_SOCKET")
	for _, node := range cluster.Agents[:min(len(cluster.Agents), maxListedAgents)] {
		table.AddRow(node.Name, node.HTTPURL, node.GRPCAddress, node.SocketPath)
	}
	table.Flush()
	fmt.Fprintln(output)
}

// superviseCluster reports the nodes that exit, and runs the demo, until ctx ends.
func superviseCluster(ctx context.Context, output io.Writer, cluster *localcluster.Cluster, withDemo bool) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range slices.Concat(cluster.Coordinators, cluster.Agents) {
		group.Go(func() error {
			select {
			case <-ctx.Done():
			case <-node.Exited():
				fmt.Fprintf(output, "%s exited and is not restarted. Its log is %s, and cluster.json has its command.\n", node.Name, node.LogPath)
			}
			return nil
		})
	}
	if withDemo {
		group.Go(func() error { return runDemo(ctx, output, cluster) })
	}
	<-ctx.Done()
	return group.Wait()
}

// drainCluster lets pending traces finish before the buffers are deleted. A further signal ends the wait.
func drainCluster(output io.Writer, cluster *localcluster.Cluster) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	pendingCount := countFinishableTraces(ctx, cluster)
	if pendingCount > 0 {
		fmt.Fprintf(output, "Waiting up to %s for traces that are collecting (%d). Press Ctrl-C to stop now.\n", drainTimeout, pendingCount)
	}
	for pendingCount > 0 && wait.Sleep(ctx, drainPollInterval) {
		pendingCount = countFinishableTraces(ctx, cluster)
	}
}

// countFinishableTraces returns the pending traces of the shards that have a leader, or 0 without a prompt answer.
func countFinishableTraces(ctx context.Context, cluster *localcluster.Cluster) (count int) {
	const statusTimeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for _, node := range cluster.Coordinators {
		if status, err := node.Client.GetStatus(ctx); err == nil {
			for _, shard := range status.Shards {
				count += shard.PendingCount
			}
			break
		}
	}
	return count
}
