package membership

import (
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const maxExpiryInterval = time.Second

// absenceKey identifies one period in which a host is silent or, with a departure, has left.
type absenceKey struct {
	name      string
	departure Departure
}

// absences holds the duration of each period, as far as the metadata leader has observed it.
type absences map[absenceKey]time.Duration

// advanceTime returns the absences after elapsed, and the command that they call for.
func (a absences) advanceTime(hosts []*HostRecord, isResponsive map[string]bool, elapsed, expiry time.Duration) (absences, *command) {
	next, change := absences{}, &command{}
	for _, host := range hosts {
		key := absenceKey{host.Name, host.Departure}
		if !host.HasDeparted() && isResponsive[host.Name] || host.Departure.IsArchived {
			continue
		}
		if previous, wasAbsent := a[key]; wasAbsent {
			next[key] = previous + elapsed
		} else {
			next[key] = 0
		}
		switch {
		case !host.HasDeparted() && next[key] >= expiry:
			change.ExpireHosts = append(change.ExpireHosts, host.Name)
		case host.Departure.Cause == CauseExpired && next[key] >= model.LateWindow:
			change.ArchiveHosts = append(change.ArchiveHosts, host.Name)
		case host.HasDeparted() && next[key] >= model.LateWindow:
			change.PurgeHosts = append(change.PurgeHosts, host.Name)
		}
	}
	return next, change
}

// expireHosts runs on the metadata leader, which exists only with a quorum. A new leader starts counting from zero, so
// no host expires early.
func (c *Cluster) expireHosts() {
	var absent absences
	var term uint64
	interval := min(c.config.HostExpiry/10, maxExpiryInterval)
	for polledAt := time.Now(); wait.Sleep(c.ctx, interval); {
		group := c.getLedMetadataGroup()
		if group == nil {
			continue
		}
		if current := group.GetStatus().Term; current != term {
			absent, term = nil, current
		}
		state, elapsed := c.cache.getState(), min(time.Since(polledAt), interval+requestTimeout) // Excludes a pause of this process.
		polledAt = time.Now()
		var change *command
		if absent, change = absent.advanceTime(state.Hosts, c.pollHosts(state), elapsed, c.config.HostExpiry); !change.isEmpty() {
			err := group.ProposeAndWait(c.ctx, encodeVersioned(change))
			c.logger.Info("expire hosts", "expired_count", len(change.ExpireHosts), "archived_count", len(change.ArchiveHosts),
				"purged_count", len(change.PurgeHosts), "error", err)
		}
	}
}

// pollHosts returns the hosts that some coordinator hears. It asks the others only about those that this node does not hear.
func (c *Cluster) pollHosts(state *clusterState) map[string]bool {
	isResponsive := c.getResponsiveNames()
	var silent []string
	for _, host := range state.Hosts {
		if !host.HasDeparted() && !isResponsive[host.Name] {
			silent = append(silent, host.Name)
		}
	}
	if len(silent) == 0 {
		return isResponsive
	}
	heard, err := callNodes[[]string](c.ctx, requestTimeout, c, state.Topology.listAddresses(), responsiveHostsPath, silent)
	if err != nil {
		c.logger.Debug("list responsive hosts", "error", err)
	}
	for _, name := range slices.Concat(heard...) {
		isResponsive[name] = true
	}
	return isResponsive
}

func (c *Cluster) getResponsiveNames() map[string]bool {
	names := map[string]bool{}
	for _, host := range c.fleet.ListResponsiveHosts() {
		names[host.Name] = true
	}
	return names
}

func (c *Cluster) serveResponsiveHosts(_ context.Context, names []string) ([]string, error) {
	isResponsive := c.getResponsiveNames()
	return slices.DeleteFunc(names, func(name string) bool { return !isResponsive[name] }), nil
}
