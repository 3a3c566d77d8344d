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
	table.AddSection("SHARD", "LEADER", "TERM", "PENDING", "DEFERRED", "DRAIN", "LOAD", "REPLICAS")
	for _, shard := range status.Shards {
		table.AddRow(shard.Shard, cmp.Or(shard.Leader, "none"), shard.Term, shard.PendingCount, shard.DeferredCount, fmt.Sprintf("%.0fs", shard.DrainSeconds),
			formatShare(shard.Load), strings.Join(shard.Replicas, ", "))
	}
	table.AddSection("HOST", "STATE", "HISTORY", "PINS", "DEFERRED", "PINNED", "PRESSURE", "VERSION", "SETTINGS", "LAST HEARD", "SERVICES")
	for _, host := range status.Hosts {
		addHostRow(table, host)
	}
	addServiceUsages(table, status.Hosts)
	addRuleDrops(table, status.Hosts)
	if len(status.Triggers) > 0 {
		table.AddSection("TRIGGER", "ACCEPTED", "REFUSED", "LIMITED", "ACCEPTED/S", "REFUSED/S", "LIMITED/S", "MUTED/S")
	}
	for _, counts := range status.Triggers {
		table.AddRow(counts.Name, counts.Accepted, counts.Refused, counts.Limited, formatRate(counts.AcceptedPerSecond), formatRate(counts.RefusedPerSecond),
			formatRate(counts.LimitedPerSecond), formatRate(counts.MutedPerSecond))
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
	case node.ShedShare > 0:
		return "ready, slow: sheds " + formatShare(node.ShedShare)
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
		var pinCount, waitingPinCount any = "-", "-"
		if host.PinCount > 0 && (!host.Left || host.Expired) { // The last heartbeat says what is lost unless the host returns.
			pinCount, waitingPinCount = host.PinCount, host.WaitingPinCount
		}
		table.AddRow(host.Host, state, "-", pinCount, waitingPinCount, "-", "-", version, "-", lastHeard, services)
		return
	}
	history := fmt.Sprintf("%.0fs", host.HistorySeconds)
	if !host.Wrapped {
		history += " (not full)"
	}
	table.AddRow(host.Host, "connected", history, host.PinCount, host.WaitingPinCount, humanize.Bytes(host.PinnedBytes), formatShare(host.PinPressure),
		version, host.SettingsRevision, lastHeard, services)
}

func formatRate(perSecond float64) string { return fmt.Sprintf("%.1f", perSecond) }

func formatShare(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func formatRevision(revision uint64, isKnown bool) string {
	if !isKnown {
		return "-"
	}
	return fmt.Sprint(revision)
}
