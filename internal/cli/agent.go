package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/agent"
	"github.com/dalmora-pay/retrace/internal/tuning"
)

func newAgentCommand() *cobra.Command {
	var agentConfig agent.Config
	command := newNodeCommand("agent", "Run the agent that buffers the spans of this host",
		func(ctx context.Context, logger *slog.Logger, registry *prometheus.Registry) error {
			return runAgent(ctx, agentConfig, logger, registry)
		})
	agentConfig.RegisterFlags(command.Flags())
	return command
}

func runAgent(ctx context.Context, agentConfig agent.Config, logger *slog.Logger, registry *prometheus.Registry) error {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	defer signal.Stop(reloads)
	agent.TuneRuntime(agentConfig)
	_ = tuning.ReleaseExecutablePages() // Best effort. Recovery and waiting triggers can fill the heap during Start.
	node, err := agent.Start(agentConfig, logger, registry)
	if err != nil {
		return err
	}
	defer node.Close()
	_ = tuning.ReleaseExecutablePages() // The pages that only Start used.
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-reloads:
			_ = node.ReloadRules() // It logs a failure and keeps the old rules.
		}
	}
}
