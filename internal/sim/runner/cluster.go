package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/sim/fault"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	tmpfsDirectory = "/dev/shm"
	// minTmpfsBytes rules out the 64 MB that containers have by default.
	minTmpfsBytes = 1 << 30
	tmpfsMagic    = 0x01021994
)

// createDataDirectory creates a new directory in parent, because stored traces of an earlier run have the same IDs.
func createDataDirectory(parent string) (string, error) {
	if parent == "" {
		parent = os.TempDir()
		if usage, err := filesystem.GetUsage(tmpfsDirectory); err == nil && usage.FreeBytes >= minTmpfsBytes {
			parent = tmpfsDirectory
		}
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", fmt.Errorf("create --data-dir: %w", err)
	}
	return os.MkdirTemp(parent, "retrace-sim-")
}

// FindBinary returns the path of the retrace executable.
func (o *Options) FindBinary() (string, error) {
	path := o.Binary
	if path == "" {
		executable, err := os.Executable()
		if err != nil {
			return "", err
		}
		path = filepath.Join(filepath.Dir(executable), "retrace")
	}
	found, err := exec.LookPath(path)
	if err != nil {
		return "", fmt.Errorf("find the retrace binary (build both with \"go build -o bin/ ./cmd/...\", or set --binary): %w", err)
	}
	return found, nil
}

func (r *run) startCluster(ctx context.Context) (*localcluster.Cluster, error) {
	binary, err := r.options.FindBinary()
	if err != nil {
		return nil, err
	}
	options := localcluster.Options{
		Binary: binary, DataDirectory: r.dataDirectory, BufferBytesByHost: map[string]int64{},
		Shards: r.options.ShardCount, CoordinatorAddresses: r.options.CoordinatorAddresses,
		CredentialsDirectory: r.options.CredentialsDirectory,
		AgentFlags:           r.options.AgentFlags, CoordinatorFlags: r.options.CoordinatorFlags,
		CPUList: r.options.NodeCPUs, CoordinatorCPUList: r.options.CoordinatorCPUs,
		Niceness: r.options.NodeNiceness, BasePort: r.options.BasePort,
	}
	fault.ConfigureCluster(&options, r.scenario)
	if !r.options.hasExternalCoordinators() {
		options.Coordinators = r.options.CoordinatorCount
	}
	if retention := r.options.SoakRetention; retention > 0 {
		options.CoordinatorFlags = append([]string{"--retention=" + retention.String()}, options.CoordinatorFlags...)
	}
	for _, host := range r.hosts {
		options.HostNames = append(options.HostNames, r.workload.HostNames[host])
		options.BufferBytesByHost[r.workload.HostNames[host]] = r.scenario.Fleet.GetBufferBytes(host)
	}
	r.progress.printLine("starting %d agents and %d coordinators in %s", len(r.hosts), options.Coordinators, r.dataDirectory)
	return localcluster.Start(ctx, options)
}

// readToken returns an empty token without --token-file.
func (r *run) readToken() (token string, err error) {
	if r.options.TokenFile != "" {
		if token, err = httpapi.ReadToken(r.options.TokenFile); err != nil {
			return "", fmt.Errorf("read --token-file: %w", err)
		}
	}
	return token, nil
}

func (r *run) connectAPI(token string) *coordinatorAPI {
	urls := slices.Clone(r.options.APIURLs)
	for _, node := range r.cluster.Coordinators {
		urls = append(urls, node.APIURL)
	}
	return newCoordinatorAPI(urls, token, r.options.Machine.Index)
}

// prepareCoordinators returns their status without its hosts.
func (r *run) prepareCoordinators(ctx context.Context) (client.ClusterStatus, error) {
	status, err := r.api.getStatus(ctx)
	if err != nil {
		return status, fmt.Errorf("read the cluster status: %w", err)
	}
	if len(status.Shards) == 0 {
		return status, errors.New("the cluster has no shard: run \"retrace admin init\" first")
	}
	if err := r.checkSeedIsUnused(ctx); err != nil {
		return status, err
	}
	status.Hosts = nil
	return status, r.declareExternalDestination(ctx)
}

// readTopology asks the coordinators only on machine 0, because their status grows with the fleet.
func (r *run) readTopology(ctx context.Context) error {
	var status client.ClusterStatus
	err := r.broadcastValue(ctx, valueTopology, &status, func() (err error) {
		status, err = r.prepareCoordinators(ctx)
		return err
	})
	if err != nil {
		return err
	}
	for _, shard := range status.Shards {
		r.result.Leaders = append(r.result.Leaders, shard.Leader)
	}
	addresses := slices.Clone(r.options.CoordinatorAddresses)
	for _, node := range r.cluster.Coordinators {
		addresses = append(addresses, node.ClusterAddress)
	}
	r.api.locateReplicas(status, addresses)
	r.options.Generator.ClusterID = status.ClusterID
	r.result.Deployment = r.describeDeployment(status)
	return nil
}

// declareExternalDestination replaces the cluster setting external_destinations if the scenario has external calls.
func (r *run) declareExternalDestination(ctx context.Context) error {
	if !slices.ContainsFunc(r.scenario.Classes, func(class scenario.Class) bool { return class.ExternalProbability > 0 }) {
		return nil
	}
	err := r.api.callAnyCoordinator(ctx, nil, statusTimeout, func(ctx context.Context, node *client.Client) error {
		_, err := node.UpdateSettings(ctx, fmt.Appendf(nil, `{"external_destinations": [%q]}`, workload.ExternalPattern))
		return err
	})
	if err != nil {
		return fmt.Errorf("set external_destinations, which needs an admin token in --token-file: %w", err)
	}
	return nil
}

func (r *run) describeDeployment(status client.ClusterStatus) report.Deployment {
	deployment := report.Deployment{
		ScenarioName: filepath.Base(r.options.ScenarioPath), Overrides: r.options.Overrides,
		CoordinatorCount: len(status.Coordinators), ShardCount: len(status.Shards), CoordinatorStorage: "disk",
		CoreCount: runtime.NumCPU(), NodeCPUs: r.options.NodeCPUs, TickMS: 1000 * r.options.Generator.Tick.Seconds(),
	}
	for _, shard := range status.Shards {
		deployment.ReplicaCount = max(deployment.ReplicaCount, len(shard.Replicas))
	}
	var fileSystem syscall.Statfs_t
	if r.options.hasExternalCoordinators() {
		deployment.CoordinatorStorage = "external"
	} else if syscall.Statfs(r.dataDirectory, &fileSystem) == nil && fileSystem.Type == tmpfsMagic {
		deployment.CoordinatorStorage = "tmpfs"
	}
	return deployment
}

// reportCrashes invalidates the run if a node that no fault killed has exited.
func (r *run) reportCrashes() {
	for _, node := range slices.Concat(r.cluster.Coordinators, r.cluster.Agents) {
		wasKilled := slices.ContainsFunc(r.result.Faults, func(injected report.Fault) bool {
			isPermanent := injected.Action == scenario.ActionCrash || injected.Action == scenario.ActionRetire || injected.EndS >= r.scenario.GetEndTime().Seconds()
			return isPermanent && !injected.TargetsServices() && slices.Contains(injected.Nodes, node.Name)
		})
		if !node.IsRunning() && !wasKilled {
			if len(r.result.Errors) == 0 {
				r.progress.printLine("the log of %s ends with:\n%s", node.Name, node.ReadLogTail())
			}
			r.addError("%s exited unexpectedly", node.Name)
		}
	}
}
