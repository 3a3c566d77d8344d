package model

import "time"

// Health is the overall state of a cluster, or the severity of a Problem.
type Health string

const (
	// HealthOK says that no problem is known.
	HealthOK Health = "healthy"
	// HealthDegraded says that traces are stored, but with less redundancy or coverage than configured.
	HealthDegraded Health = "degraded"
	// HealthFailing says that some triggers or reads fail now.
	HealthFailing Health = "failing"
)

// Problem is one cause of a state other than HealthOK. Its texts are sentences for an operator.
type Problem struct {
	Severity Health `json:"severity"`
	Code     string `json:"code"`
	Cause    string `json:"cause"`
	Impact   string `json:"impact"`
	Remedy   string `json:"remedy"`
}

// ClusterStatus describes the cluster as one coordinator sees it.
type ClusterStatus struct {
	ClusterID      string              `json:"cluster_id"`
	ClusterVersion int                 `json:"cluster_version"`
	ReportedBy     string              `json:"reported_by"`
	Health         Health              `json:"health"`
	Problems       []Problem           `json:"problems"` // The most severe first.
	Coordinators   []CoordinatorStatus `json:"coordinators"`
	Shards         []ShardStatus       `json:"shards"`
	Hosts          []AgentStatus       `json:"hosts"`
	// Triggers counts decisions since each coordinator started. It keeps what ReportedBy last heard from a coordinator
	// that has stopped or restarted since.
	Triggers []TriggerCounts `json:"triggers"`
	// OutcomesPerSecond has averages of about the last 10 s.
	OutcomesPerSecond OutcomeCounts `json:"outcomes_per_s"`
}

// CoordinatorStatus describes one coordinator node.
type CoordinatorStatus struct {
	Name      string `json:"name"`
	Zone      string `json:"zone,omitempty"`
	Address   string `json:"address"`
	Reachable bool   `json:"reachable"`
	Ready     bool   `json:"ready"`
	Reason    string `json:"reason,omitempty"` // Why the node is not ready.
	// ShedShare is the fraction of its usual work that a slow node has given to others.
	ShedShare float64 `json:"shed_share"`
	// PairedWith names a node without which some replica of this one can form no majority.
	PairedWith string `json:"paired_with,omitempty"`
	// Version and SettingsRevision are zero for an unreachable node.
	Version          string `json:"version"`
	SettingsRevision uint64 `json:"settings_revision"`
	// The export fields cover the shards that the node leads. ExportError is set once one of them has stalled for 10 s.
	ExportError          string  `json:"export_error,omitempty"`
	ExportStalledSeconds float64 `json:"export_stalled_s,omitempty"`
	ExportRefusedCount   int     `json:"export_refused_count,omitempty"`
	// ExportDiscardedSpanCount sums the node's partial successes until 10 minutes pass without one. ExportDiscardReason is their last message.
	ExportDiscardedSpanCount int64  `json:"export_discarded_span_count,omitempty"`
	ExportDiscardReason      string `json:"export_discard_reason,omitempty"`
	// StartedAt is when the node began to count ClusterStatus.Triggers, on its own clock. It is zero for an unreachable node.
	StartedAt time.Time `json:"started_at,omitzero"`
}

// ShardStatus describes one shard, as reported by its leader.
type ShardStatus struct {
	Shard        int      `json:"shard"`
	Leader       string   `json:"leader"` // Empty if no reachable node leads the shard.
	Term         uint64   `json:"term"`
	Replicas     []string `json:"replicas"`
	PendingCount int      `json:"pending_count"`
	// DeferredCount is the part of PendingCount that waits on its hosts, and DrainSeconds the expected time for it.
	DeferredCount int     `json:"deferred_count"`
	DrainSeconds  float64 `json:"drain_s"`
	// GrantedCount is the part of PendingCount that was deferred, and is being collected.
	GrantedCount int `json:"granted_count"`
	// The deferred and granted traces were accepted from BacklogStart to BacklogEnd, on the shard's own clock.
	BacklogStart time.Duration `json:"backlog_start_ns"`
	BacklogEnd   time.Duration `json:"backlog_end_ns"`
	// Load is the backlog relative to its limit. Deferrals or refusals start at 1.
	Load float64 `json:"load"`
	// StorageFull says that the shard refuses all triggers for lack of space.
	StorageFull bool `json:"storage_full"`
	// DegradedBytes is the size of the fragments that are unreachable, damaged or yet to be added.
	DegradedBytes int64 `json:"degraded_bytes,omitempty"`
}

// AgentStatus describes one registered or connected host, from its last heartbeat.
type AgentStatus struct {
	Host             string    `json:"host"`
	Services         []string  `json:"services"`
	Connected        bool      `json:"connected"` // It is false 3 s after the last heartbeat, or 10 s if its gateway fell silent too.
	Left             bool      `json:"left"`      // The host has drained or expired, so it no longer belongs to the fleet.
	Expired          bool      `json:"expired"`   // The host has left without a drain, and is not decommissioned.
	HistorySeconds   float64   `json:"history_s"`
	Wrapped          bool      `json:"wrapped"`
	PinCount         uint64    `json:"pin_count"`
	WaitingPinCount  uint64    `json:"waiting_pin_count"` // The pins of deferred traces. The host has their only copy.
	PinnedBytes      uint64    `json:"pinned_bytes"`
	PinPressure      float64   `json:"pin_pressure"`
	Version          string    `json:"version"`
	SettingsRevision uint64    `json:"settings_revision"`
	RuleDrops        RuleDrops `json:"rule_drops"`
	HasSettingsError bool      `json:"has_settings_error,omitempty"`
	// HeaviestServices is that of the last HostStatus.
	HeaviestServices []ServiceUsage `json:"heaviest_services,omitempty"`
	// LastHeardAt is on the clock of ClusterStatus.ReportedBy. It is zero if that node has never heard from the agent.
	LastHeardAt time.Time `json:"last_heard_at,omitzero"`
}

// TriggerCounts counts the decisions for one trigger name.
type TriggerCounts struct {
	Name     string `json:"name"`
	Accepted uint64 `json:"accepted"`
	Refused  uint64 `json:"refused"`
	// Limited counts those that the setting trigger_limits refused.
	Limited uint64 `json:"limited"`
	// Muted is the part of Limited that was refused because the name is muted.
	Muted uint64 `json:"muted"`
	// The rates are averages of about the last 10 s.
	AcceptedPerSecond float64 `json:"accepted_per_s"`
	RefusedPerSecond  float64 `json:"refused_per_s"`
	LimitedPerSecond  float64 `json:"limited_per_s"`
	MutedPerSecond    float64 `json:"muted_per_s"`
}

// SlowAnswerDelay is the time from a trigger's admission after which its answer counts as slow. No answer waits longer for the store.
const SlowAnswerDelay = 1500 * time.Millisecond

// OutcomeCounts counts how admitted triggers ended.
type OutcomeCounts struct {
	// SlowAnswers took SlowAnswerDelay or more.
	SlowAnswers float64 `json:"slow_answers"`
	// Complete and Unverified count traces by their first status. An unverified one is incomplete, and has no gap.
	Complete   float64 `json:"complete"`
	Unverified float64 `json:"unverified"`
}

// AddScaled adds factor times other.
func (c *OutcomeCounts) AddScaled(other OutcomeCounts, factor float64) {
	c.SlowAnswers += factor * other.SlowAnswers
	c.Complete += factor * other.Complete
	c.Unverified += factor * other.Unverified
}

// GetBacklog returns the count of deferred traces, and the expected time until all are collected.
func (s *ClusterStatus) GetBacklog() (count int, drainTime time.Duration) {
	for _, shard := range s.Shards {
		count, drainTime = count+shard.DeferredCount, max(drainTime, time.Duration(shard.DrainSeconds*float64(time.Second)))
	}
	return count, drainTime
}
