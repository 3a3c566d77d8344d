package terminal

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/dalmora-pay/retrace/internal/model"
)

// PrintStatus writes the tables of coordinators, shards, hosts and trigger counts.
func PrintStatus(output io.Writer, status model.ClusterStatus) error {
	table := NewTable(output, "Cluster", cmp.Or(status.ClusterID, "not initialized: run 'retrace admin init'"))
	table.AddRow("Version", status.ClusterVersion)
	table.AddRow("State", status.Health)
	if count, drainTime := status.GetBacklog(); count > 0 {
		table.AddRow("Backlog", fmt.Sprintf("%d deferred traces, for about %s", count, drainTime.Round(time.Second)))
	}
	for _, problem := range status.Problems {
		table.AddSection("Cause", problem.Cause)
		table.AddRow("Impact", problem.Impact)
		table.AddRow("Remedy", problem.Remedy)
	}
	table.AddSection("COORDINATOR", "ADDRESS", "ZONE", "VERSION", "SETTINGS", "STATE")
	for _, node := range status.Coordinators {
		table.AddRow(node.Name, node.Address, cmp.Or(node.Zone, "-"), cmp.Or(node.Version, "-"), formatRevision(node.SettingsRevision, node.Reachable), describeCoordinator(node))
	}
	table.AddSection("SHARD", "LEADER", "TERM", "PENDING", "DEFERRED", "LOAD", "REPLICAS")
	for _, shard := range status.Shards {
		table.AddRow(shard.Shard, cmp.Or(shard.Leader, "none"), shard.Term, shard.PendingCount, shard.DeferredCount, formatShare(shard.Load), strings.Join(shard.Replicas, ", "))
	}
	table.AddSection("HOST", "STATE", "HISTORY", "PINS", "PINNED", "PRESSURE", "VERSION", "SETTINGS", "LAST HEARD", "SERVICES")
	for _, host := range status.Hosts {
		addHostRow(table, host)
	}
	addServiceUsages(table, status.Hosts)
	addRuleDrops(table, status.Hosts)
	if len(status.Triggers) > 0 {
		table.AddSection("TRIGGER", "ACCEPTED", "REFUSED", "LIMITED", "ACCEPTED/S", "REFUSED/S")
	}
	for _, counts := range status.Triggers {
		table.AddRow(counts.Name, counts.Accepted, counts.Refused, counts.Limited, fmt.Sprintf("%.1f", counts.AcceptedPerSecond), fmt.Sprintf("%.1f", counts.RefusedPerSecond))
	}
	if len(status.Triggers) > 0 {
		table.AddSection(describeTotals(status.Coordinators))
	}
	return table.Flush()
}

// describeTotals says which triggers the totals may lack.
func describeTotals(coordinators []model.CoordinatorStatus) string {
	var lastStart time.Time
	for _, node := range coordinators {
		if node.StartedAt.IsZero() {
			return "The counts are partial: " + node.Name + " did not answer."
		}
		if node.StartedAt.After(lastStart) {
			lastStart = node.StartedAt
		}
	}
	return "The totals may lack triggers before " + lastStart.Local().Format(timeLayout) + ", when a coordinator last started."
}

// addServiceUsages lists the heaviest services of the hosts on which several services share a full buffer.
func addServiceUsages(table Table, hosts []model.AgentStatus) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host model.AgentStatus) bool {
		return !host.Connected || !host.Wrapped || len(host.HeaviestServices) < 2
	})
	if len(hosts) > 0 {
		table.AddSection("SHARED HOST", "SERVICE", "SPANS", "HISTORY")
	}
	for _, host := range hosts {
		for _, usage := range host.HeaviestServices {
			table.AddRow(host.Host, truncateText(usage.Name, maxNameCharacters), humanize.Bytes(usage.BytesPerSecond)+"/s", fmt.Sprintf("%.0fs", usage.HistorySeconds))
		}
	}
}

func addRuleDrops(table Table, hosts []model.AgentStatus) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host model.AgentStatus) bool { return host.RuleDrops == model.RuleDrops{} })
	if len(hosts) > 0 {
		table.AddSection("DROPPED BY RULES ON", "MUTED", "LIMITED", "RATE LIMITED", "EXPIRED", "QUEUE FULL")
	}
	for _, host := range hosts {
		drops := host.RuleDrops
		table.AddRow(host.Host, drops.Muted, drops.Limited, drops.RateLimited, drops.Expired, drops.QueueFull)
	}
}

func describeCoordinator(node model.CoordinatorStatus) string {
	switch {
	case !node.Reachable:
		return "unreachable"
	case !node.Ready:
		return "not ready: " + node.Reason
	}
	return "ready"
}

func addHostRow(table Table, host model.AgentStatus) {
	services := truncateText(strings.Join(host.Services, ", "), maxNameCharacters)
	version, lastHeard := cmp.Or(host.Version, "-"), "-"
	if !host.LastHeardAt.IsZero() {
		lastHeard = host.LastHeardAt.Local().Format("15:04:05 MST")
	}
	if !host.Connected {
		state := "disconnected"
		if host.Expired {
			state = "expired"
		} else if host.Left {
			state = "left"
		}
		table.AddRow(host.Host, state, "-", "-", "-", "-", version, "-", lastHeard, services)
		return
	}
	history := fmt.Sprintf("%.0fs", host.HistorySeconds)
	if !host.Wrapped {
		history += " (not full)"
	}
	table.AddRow(host.Host, "connected", history, host.PinCount, humanize.Bytes(host.PinnedBytes), formatShare(host.PinPressure),
		version, host.SettingsRevision, lastHeard, services)
}

func formatShare(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func formatRevision(revision uint64, isKnown bool) string {
	if !isKnown {
		return "-"
	}
	return fmt.Sprint(revision)
}
