package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/api"
	"github.com/dalmora-pay/retrace/internal/coordinator"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

// coordinatorConfig holds the flags of the coordinator command.
type coordinatorConfig struct {
	node             coordinator.Config
	api              api.Config
	memoryLimitBytes int64
}

func newCoordinatorCommand() *cobra.Command {
	var config coordinatorConfig
	command := newNodeCommand("coordinator", "Run a coordinator, which accepts triggers and collects, stores and serves traces", config.runCoordinator)
	command.PreRun = func(*cobra.Command, []string) { config.node.Membership.Release = command.Root().Version }
	config.node.RegisterFlags(command.Flags())
	config.api.RegisterFlags(command.Flags())
	bytesize.RegisterFlag(command.Flags(), &config.memoryLimitBytes, "memory-limit", 0,
		"memory budget of the process, in which collection comes before reads and export; 0 selects 80% of the container's or the machine's memory")
	return command
}

func (config *coordinatorConfig) runCoordinator(ctx context.Context, logger *slog.Logger, registry *prometheus.Registry) (err error) {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	defer signal.Stop(reloads)
	coordinator.TuneRuntime()
	if config.node.Budget, err = budget.NewForProcess(config.memoryLimitBytes, registry); err != nil {
		return err
	}
	config.node.Store.MemoryLimitBytes = config.node.Budget.GetUsage().LimitBytes
	server, err := api.Listen(config.api, config.node.Transport.CredentialsDirectory)
	if err != nil {
		return err
	}
	node, err := coordinator.Start(config.node, logger, registry)
	if err != nil {
		server.Close()
		return err
	}
	defer node.Close()
	defer server.Close()
	server.Serve(api.Dependencies{
		Backend: node, Storage: node, Export: node, Membership: node.Membership(), Metrics: registry, Budget: config.node.Budget,
		PrepareContext: node.PinShardCount,
	}, logger)
	logger.Info("coordinator started", "api_address", config.api.Address, "cluster_address", config.node.ClusterAddress)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-reloads:
			logger.Info("reloading tokens and certificates after SIGHUP")
			server.Reload()
			node.ReloadCredentials()
		}
	}
}
