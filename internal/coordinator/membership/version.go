package membership

import (
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model/version"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const versionCheckInterval = time.Second

// getClusterVersion is never below version.Oldest, because all nodes restart together to reach that version.
func (s *clusterState) getClusterVersion() int { return max(s.ClusterVersion, version.Oldest) }

func checkClusterVersion(clusterVersion int) error {
	return version.NewBuild("").CheckSupported(clusterVersion)
}

// GetClusterVersion returns a version that every coordinator supports. It never decreases.
func (c *Cluster) GetClusterVersion() int { return c.cache.getState().getClusterVersion() }

// GetBuild describes this node's binary.
func (c *Cluster) GetBuild() version.Build { return version.NewBuild(c.config.Release) }

// raiseClusterVersion runs on the metadata leader while its binary supports more than the stored cluster version. Storing
// version.Oldest too makes an earlier release refuse the data.
func (c *Cluster) raiseClusterVersion() {
	for wait.SleepAligned(c.ctx, versionCheckInterval) {
		if state := c.metadata.state.Load(); state.Topology != nil && state.ClusterVersion < version.Newest && c.getLedMetadataGroup() != nil {
			if err := c.commitCommonVersion(c.ctx, state); err != nil {
				c.logger.Debug("raise cluster version", "error", err)
			}
		}
	}
}

// commitCommonVersion needs an answer from every member.
func (c *Cluster) commitCommonVersion(ctx context.Context, state *clusterState) error {
	identities, err := callNodes[nodeIdentity](ctx, requestTimeout, c, state.Topology.listAddresses(), identityPath, struct{}{})
	if err != nil {
		return err
	}
	common := getCommonVersion(identities)
	if common <= state.ClusterVersion {
		return nil
	}
	c.logger.Info("every coordinator supports a higher cluster version", "cluster_version", common)
	return c.commitChange(ctx, changeRequest{Command: command{RaiseVersion: &versionChange{common, state.Topology.Version}}})
}

func getCommonVersion(identities []nodeIdentity) int {
	return slices.MinFunc(identities, func(a, b nodeIdentity) int { return a.Build.Newest - b.Build.Newest }).Build.Newest
}
