package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	maxNamesPerProblem = 5
	// minHistorySeconds is also the threshold of the alert RetraceHistoryShort.
	minHistorySeconds = 10
	// These are also the thresholds of the alerts RetraceAnswersSlow and RetraceTracesUnverified.
	maxSlowAnswerShare, maxUnverifiedShare = 0.1, 0.5
	// minProblemRate is more than two cases in 10 s, so that one trigger does not decide the health of a quiet cluster.
	minProblemRate = 0.25
)

// assessHealth sets Problems and Health from the other fields of status.
func assessHealth(status *model.ClusterStatus) {
	status.Health, status.Problems = model.HealthOK, []model.Problem{}
	for _, problem := range slices.Concat(listFailures(status), listDegradations(status), listSlowness(status), listExportProblems(status.Coordinators)) {
		if problem.Cause != "" {
			status.Problems = append(status.Problems, problem)
			status.Health = status.Problems[0].Severity
		}
	}
}

// listFailures returns a problem with an empty Cause for each check that passes.
func listFailures(status *model.ClusterStatus) []model.Problem {
	if status.ClusterID == "" {
		return []model.Problem{{
			Severity: model.HealthFailing, Code: "not_initialized", Cause: "This coordinator belongs to no cluster yet.",
			Impact: "Triggers and reads fail.", Remedy: "Start all coordinators, then run `retrace admin init`.",
		}}
	}
	return []model.Problem{{
		Severity: model.HealthFailing, Code: "no_leader",
		Cause: describeMatches("Shards without a leader", status.Shards, func(s model.ShardStatus) (any, bool) { return s.Shard, s.Leader == "" }),
		Impact: "Through this coordinator, triggers and reads of their traces fail, and so does every search. " +
			"Accepted triggers finish when a leader returns.",
		Remedy: "Start or reconnect coordinators until each shard has a majority. If their disks are lost, see `retrace admin force-recovery`.",
	}, {
		Severity: model.HealthFailing, Code: "storage_full",
		Cause:  describeMatches("Shards that are out of storage", status.Shards, func(s model.ShardStatus) (any, bool) { return s.Shard, s.StorageFull }),
		Impact: "Triggers are refused on these shards, so their requests are not stored. Reads still work.",
		Remedy: "Free or add disk space until each coordinator has --min-free-disk, raise --max-shard-size if it is set, or shorten --retention. A stalled export also prevents deletion.",
	}}
}

// listDegradations is like listFailures.
func listDegradations(status *model.ClusterStatus) []model.Problem {
	// A drained or decommissioned host is not part of any total.
	hosts := slices.DeleteFunc(slices.Clone(status.Hosts), func(host model.AgentStatus) bool { return host.Left && !host.Expired })
	isEveryNodeReachable := !slices.ContainsFunc(status.Coordinators, func(node model.CoordinatorStatus) bool { return !node.Reachable })
	return []model.Problem{{
		Severity: model.HealthDegraded, Code: "coordinator_unreachable",
		Cause: describeMatches("Coordinators that "+status.ReportedBy+" cannot reach", status.Coordinators,
			func(node model.CoordinatorStatus) (any, bool) { return node.Name, !node.Reachable }),
		Impact: "Their shards have fewer copies, and stop without a majority.",
		Remedy: "Start them or repair the network. For a machine that is gone, run `retrace admin replace`.",
	}, {
		Severity: model.HealthDegraded, Code: "coordinator_not_ready",
		Cause: describeMatches("Coordinators that are not ready", status.Coordinators,
			func(node model.CoordinatorStatus) (any, bool) {
				return node.Name, node.Reachable && !node.Ready && node.Reason != reasonNoLeader
			}),
		Impact: "Their shards have fewer up-to-date copies.",
		Remedy: "Wait until they have caught up. If that does not happen, read their logs.",
	}, {
		Severity: model.HealthDegraded, Code: "coordinator_paired",
		Cause: describeMatches("Coordinators that still depend on one peer", status.Coordinators,
			func(node model.CoordinatorStatus) (any, bool) {
				return node.Name, node.PairedWith != "" && isEveryNodeReachable
			}),
		Impact: "Their shards stop if that peer is cut off.",
		Remedy: "Wait before you stop another coordinator. If this lasts, repair the network between the coordinators.",
	}, {
		Severity: model.HealthDegraded, Code: "fragments_degraded",
		Cause: describeMatches("Shards with absent, damaged or unverified fragments or S3 objects", status.Shards,
			func(s model.ShardStatus) (any, bool) { return s.Shard, s.DegradedBytes > 0 }),
		Impact: "Their traces survive fewer faults, and one with too few intact fragments or a damaged object cannot be read.",
		Remedy: "Start all coordinators and wait for the repair. If this lasts, read the leader's log. For fragments or objects that are gone, see `retrace admin force-recovery`.",
	}, {
		Severity: model.HealthDegraded, Code: "traces_deferred",
		Cause:  describeMatches("Shards whose deferred traces need over 2 s", status.Shards, func(s model.ShardStatus) (any, bool) { return s.Shard, s.DrainSeconds > 2 }),
		Impact: "Those traces exist only on their hosts until they are collected. A host that fails before then loses its spans of them.",
		Remedy: "Wait for the backlog to drain. If it keeps growing, limit the busiest name in the setting trigger_limits, or add coordinators.",
	}, {
		Severity: model.HealthDegraded, Code: "triggers_refused",
		Cause: describeMatches("Trigger names with refusals in the last 10 s", status.Triggers,
			func(counts model.TriggerCounts) (any, bool) { return counts.Name, counts.RefusedPerSecond > 0 }),
		Impact: "Some triggers are refused, so their requests are not stored.",
		Remedy: "Unless storage is the cause, limit the busiest name in the setting trigger_limits, or add coordinators. If no shard has load 1, an agent has too many waiting triggers: raise its --buffer-size.",
	}, {
		Severity: model.HealthDegraded, Code: "settings_not_applied",
		Cause: describeMatches("Hosts that cannot apply all cluster settings", hosts,
			func(host model.AgentStatus) (any, bool) { return host.Host, host.Connected && host.HasSettingsError }),
		Impact: "Requests that match a rule may not be stored.",
		Remedy: "Read settings_error in the status of their agents. Remove some rules, or raise --buffer-size.",
	}, {
		Severity: model.HealthDegraded, Code: "rule_triggers_dropped",
		Cause: describeMatches("Hosts on which a rule dropped triggers in the last minute", hosts,
			func(host model.AgentStatus) (any, bool) {
				return fmt.Sprintf("%s: rule %q", host.Host, host.RuleDrops.RecentRule), host.Connected && host.RuleDrops.RecentRule != ""
			}),
		Impact: "Requests that matched the rule are not stored.",
		Remedy: "For rate_limited, narrow the rule or raise its max_per_second. For expired and queue_full, find out why the cluster accepted no triggers.",
	}, {
		Severity: model.HealthDegraded, Code: "host_disconnected",
		Cause: describeMatches("Hosts whose agent is silent", hosts,
			func(host model.AgentStatus) (any, bool) { return host.Host, !host.Connected && !host.Left }),
		Impact: "Their spans cannot be collected, and traces that they may have served are incomplete.",
		Remedy: "Start their agents or repair the network. A host that is gone leaves the fleet after --host-expiry.",
	}, {
		Severity: model.HealthDegraded, Code: "host_expired",
		Cause: describeMatches("Hosts that expired without a drain", hosts,
			func(host model.AgentStatus) (any, bool) { return host.Host, host.Expired }),
		Impact: "They are outside the fleet. If they still serve requests, those spans are not collected, and a trace may not list them as missing.",
		Remedy: "Start their agents or repair the network. For a host that is gone, run `retrace admin decommission`.",
	}, {
		Severity: model.HealthDegraded, Code: "history_short",
		Cause: describeMatches(fmt.Sprintf("Hosts with under %d s of history", minHistorySeconds), hosts,
			func(host model.AgentStatus) (any, bool) {
				description := host.Host
				if len(host.HeaviestServices) > 1 {
					description += fmt.Sprintf(" (most spans from %q)", host.HeaviestServices[0].Name)
				}
				return description, host.Connected && host.Wrapped && host.HistorySeconds < minHistorySeconds
			}),
		Impact: "They may overwrite the spans of a slow request before its trigger arrives.",
		Remedy: "Raise --buffer-size on these hosts, or reduce the spans of their heaviest service.",
	}}
}

// listSlowness is like listFailures.
func listSlowness(status *model.ClusterStatus) []model.Problem {
	outcomes, acceptedPerSecond := status.OutcomesPerSecond, 0.0
	for _, counts := range status.Triggers {
		acceptedPerSecond += counts.AcceptedPerSecond
	}
	return []model.Problem{{
		Severity: model.HealthDegraded, Code: "coordinator_slow",
		Cause: describeMatches("Coordinators that have given work to others because they are slow", status.Coordinators,
			func(node model.CoordinatorStatus) (any, bool) {
				return fmt.Sprintf("%s: %.0f%%", node.Name, 100*node.ShedShare), node.ShedShare > 0
			}),
		Impact: "The cluster has less capacity for a storm.",
		Remedy: "Compare their processors, disks and networks with the others'. The work returns by itself once they keep up.",
	}, {
		Severity: model.HealthDegraded, Code: "answers_slow",
		Cause:  describeShare(fmt.Sprintf("Triggers whose answer took %s or more", model.SlowAnswerDelay), outcomes.SlowAnswers, acceptedPerSecond, maxSlowAnswerShare),
		Impact: "Callers wait, and get `stored: false` or a timeout. Until those spans are stored, they exist only on their hosts.",
		Remedy: "Find the stage that waits in retrace_coordinator_stage_seconds: the hosts, the log or the store.",
	}, {
		Severity: model.HealthDegraded, Code: "traces_unverified",
		Cause:  describeShare("Traces with no gap that ended unverified", outcomes.Unverified, outcomes.Unverified+outcomes.Complete, maxUnverifiedShare),
		Impact: "They are probably whole, but some host has not proved that it has no spans of them, so they are incomplete.",
		Remedy: "Read `missing` in one of them for the host and the reason.",
	}}
}

// describeShare returns a sentence with the share that one rate is of another, or "" unless that exceeds maxShare.
func describeShare(subject string, perSecond, totalPerSecond, maxShare float64) string {
	if perSecond < minProblemRate || perSecond <= maxShare*totalPerSecond {
		return ""
	}
	return fmt.Sprintf("%s in the last 10 s: %.0f%%.", subject, 100*perSecond/max(totalPerSecond, perSecond))
}

// listExportProblems is like listFailures.
func listExportProblems(nodes []model.CoordinatorStatus) []model.Problem {
	return []model.Problem{{
		Severity: model.HealthDegraded, Code: "export_failing",
		Cause: describeMatches("Coordinators whose export fails", nodes, func(node model.CoordinatorStatus) (any, bool) {
			return fmt.Sprintf("%s for %s: %q", node.Name, time.Duration(node.ExportStalledSeconds)*time.Second, node.ExportError), node.ExportError != ""
		}),
		Impact: "New traces do not reach the destination. They do not expire either, so the store may fill and refuse triggers.",
		Remedy: "Repair the destination, --export-endpoint or --export-header. The export then resumes with no loss.",
	}, {
		Severity: model.HealthDegraded, Code: "export_refused",
		Cause: describeMatches("Coordinators with traces that the export destination refused", nodes, func(node model.CoordinatorStatus) (any, bool) {
			return fmt.Sprintf("%s: %d", node.Name, node.ExportRefusedCount), node.ExportRefusedCount > 0
		}),
		Impact: "The destination lacks these traces.",
		Remedy: "Run `retrace export refused` for the reasons, then `retrace export resend all` or `retrace export discard all`.",
	}, {
		Severity: model.HealthDegraded, Code: "export_discarded",
		Cause: describeMatches("Coordinators with spans that the export destination discarded in the last 10 minutes", nodes, func(node model.CoordinatorStatus) (any, bool) {
			return fmt.Sprintf("%s: %d, %.250q", node.Name, node.ExportDiscardedSpanCount, node.ExportDiscardReason), node.ExportDiscardedSpanCount > 0
		}),
		Impact: "Some traces are partial at the destination, whatever their retrace.status says. Retrace still has their spans, but OTLP forbids a retry.",
		Remedy: "Raise the destination's limit that the message names. The coordinator's log has the other messages.",
	}}
}

// describeMatches returns a sentence with the count and the first names of the items that match, or "" if none does.
func describeMatches[Item any](subject string, items []Item, checkItem func(Item) (name any, isMatch bool)) string {
	var names []string
	for _, item := range items {
		if name, isMatch := checkItem(item); isMatch {
			names = append(names, fmt.Sprint(name))
		}
	}
	matchCount := len(names)
	if matchCount == 0 {
		return ""
	}
	if matchCount > maxNamesPerProblem {
		names = append(names[:maxNamesPerProblem], "…")
	}
	return fmt.Sprintf("%s: %d of %d (%s).", subject, matchCount, len(items), strings.Join(names, ", "))
}
