package membership

import "github.com/dalmora-pay/retrace/internal/settings"

// GetSettings returns the cached cluster settings, which are immutable and never nil.
func (c *Cluster) GetSettings() *settings.Settings { return c.cache.current.Load().settings }

// getSettings supplies the defaults for a cluster that was never updated.
func (s *clusterState) getSettings() *settings.Settings {
	if s.Settings != nil {
		return s.Settings
	}
	defaults := settings.NewDefault()
	if s.Topology != nil {
		defaults.ClusterID = s.Topology.ClusterID
	}
	return defaults
}
