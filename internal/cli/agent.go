package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/agent"
	"github.com/dalmora-pay/retrace/internal/system/tuning"
)

func newAgentCommand() (command *cobra.Command) {
	var agentConfig agent.Config
	var idleAfterTakeover bool
	command = newNodeCommand("agent", "Run the agent that buffers the spans of this host",
		func(ctx context.Context, logger *slog.Logger, registry *prometheus.Registry) error {
			agentConfig.Version = command.Root().Version
			err := runAgent(ctx, agentConfig, logger, registry)
			if err == nil && idleAfterTakeover {
				debug.FreeOSMemory()
				<-ctx.Done()
			}
			return err
		})
	agentConfig.RegisterFlags(command.Flags())
	command.Flags().BoolVar(&idleAfterTakeover, "idle-after-takeover", false,
		"once another agent has taken over, wait for a signal instead of exiting; for supervisors that restart any process that exits")
	return command
}

// runAgent returns after SIGINT, after the drain that SIGTERM starts, or after a takeover. ctx ends with either signal.
func runAgent(ctx context.Context, agentConfig agent.Config, logger *slog.Logger, registry *prometheus.Registry) (err error) {
	stops, reloads := make(chan os.Signal, 2), make(chan os.Signal, 1)
	signal.Notify(stops, os.Interrupt, syscall.SIGTERM)
	signal.Notify(reloads, syscall.SIGHUP)
	if ctx.Err() != nil {
		return nil
	}
	agent.TuneRuntime(agentConfig)
	_ = tuning.ReleaseExecutablePages() // Best effort. Recovery and waiting triggers can fill the heap during Start.
	agentConfig.OnReady = func() {
		if _, err := daemon.SdNotify(false, fmt.Sprintf("MAINPID=%d\n%s", os.Getpid(), daemon.SdNotifyReady)); err != nil {
			logger.Warn("notifying systemd failed", "error", err)
		}
	}
	node, err := agent.Start(agentConfig, logger, registry)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	_ = tuning.ReleaseExecutablePages() // The pages that only Start used.
	var drained <-chan struct{}
	for {
		select {
		case received := <-stops:
			if received != syscall.SIGTERM || drained != nil {
				return nil
			}
			drained = node.StartDrain()
		case <-drained:
			return nil
		case err := <-node.Replaced():
			return err
		case <-reloads:
			node.Reload()
		}
	}
}
