package model

// ClusterStatus describes the cluster as one coordinator sees it.
type ClusterStatus struct {
	ClusterID    string              `json:"cluster_id"`
	Coordinators []CoordinatorStatus `json:"coordinators"`
	Shards       []ShardStatus       `json:"shards"`
	Hosts        []AgentStatus       `json:"hosts"`
	// Triggers counts decisions since each reachable coordinator started.
	Triggers []TriggerCounts `json:"triggers"`
}

// CoordinatorStatus describes one coordinator node.
type CoordinatorStatus struct {
	Name      string `json:"name"`
	Zone      string `json:"zone,omitempty"`
	Address   string `json:"address"`
	Reachable bool   `json:"reachable"`
	Ready     bool   `json:"ready"`
	Reason    string `json:"reason,omitempty"` // Why the node is not ready.
}

// ShardStatus describes one shard, as reported by its leader.
type ShardStatus struct {
	Shard        int      `json:"shard"`
	Leader       string   `json:"leader"` // Empty if no reachable node leads the shard.
	Term         uint64   `json:"term"`
	Replicas     []string `json:"replicas"`
	PendingCount int      `json:"pending_count"`
	// Load is the backlog relative to its limit. Refusals start at 1.
	Load float64 `json:"load"`
}

// AgentStatus describes one registered or connected host, from its last heartbeat.
type AgentStatus struct {
	Host           string   `json:"host"`
	Services       []string `json:"services"`
	Connected      bool     `json:"connected"`
	HistorySeconds float64  `json:"history_s"`
	Wrapped        bool     `json:"wrapped"`
	PinCount       uint64   `json:"pin_count"`
	PinnedBytes    uint64   `json:"pinned_bytes"`
	PinPressure    float64  `json:"pin_pressure"`
}

// TriggerCounts counts the decisions for one trigger name.
type TriggerCounts struct {
	Name     string `json:"name"`
	Accepted uint64 `json:"accepted"`
	Refused  uint64 `json:"refused"`
}
