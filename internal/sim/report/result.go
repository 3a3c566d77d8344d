// Package report holds the measurements of a run. A Result is the mergeable form that each machine produces, and a
// Report is the final form, with percentiles and rates.
package report

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/soak"
)

const (
	// A run is invalid if more than maxLateShare of its spans or triggers are more than lateThreshold late.
	lateThreshold = 100 * time.Millisecond
	maxLateShare  = 0.01
)

// Fault is a fault as it happened.
type Fault struct {
	// Occurrence is the index in scenario.PlanFaults, by which the records of several machines are merged.
	Occurrence int    `json:"occurrence"`
	Action     string `json:"action"`
	Target     string `json:"target"`
	// Nodes names the coordinators, or with Agent the hosts.
	Nodes []string `json:"nodes"`
	Agent bool     `json:"agent"`
	// StartS and EndS are scenario times. A fault ends when its processes run and are reachable again.
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
}

// IsFailure is false for routine operations, which must affect no request.
func (f *Fault) IsFailure() bool {
	return f.Action != scenario.ActionUpgrade && f.Action != scenario.ActionRetire
}

// TargetsServices reports whether the fault hit the service processes of its hosts, whose agents kept running.
func (f *Fault) TargetsServices() bool { return f.Target == scenario.TargetRandomService }

// Lateness compares the times of submissions with their schedule.
type Lateness struct {
	Count     int64   `json:"count"`
	LateCount int64   `json:"late_count"`
	MaxMS     float64 `json:"max_lateness_ms"`
}

// AddSamples records count submissions with the same lateness.
func (l *Lateness) AddSamples(lateness time.Duration, count int64) {
	if count == 0 {
		return
	}
	l.Count += count
	l.MaxMS = max(l.MaxMS, toMilliseconds(lateness))
	if lateness > lateThreshold {
		l.LateCount += count
	}
}

// Merge adds the samples of other.
func (l *Lateness) Merge(other *Lateness) {
	*l = Lateness{l.Count + other.Count, l.LateCount + other.LateCount, max(l.MaxMS, other.MaxMS)}
}

func (l *Lateness) getLateShare() float64 { return float64(l.LateCount) / float64(max(1, l.Count)) }

// IsInvalid reports whether too many submissions were late for a valid run.
func (l *Lateness) IsInvalid() bool { return l.getLateShare() > maxLateShare }

// Traffic describes all that the generator submitted.
type Traffic struct {
	Spans     Lateness `json:"spans"`
	Triggers  Lateness `json:"triggers"`
	SpanBytes int64    `json:"span_bytes"`
	// DroppedRecordCount counts what the library or the OTLP exporter could not deliver to an agent.
	DroppedRecordCount int64 `json:"dropped_record_count"`
	// LateMachines are the indexes of the machines whose own share of late submissions exceeds the limit.
	LateMachines []int `json:"late_machines,omitempty"`
}

// Merge adds the traffic of other.
func (t *Traffic) Merge(other *Traffic) {
	t.Spans.Merge(&other.Spans)
	t.Triggers.Merge(&other.Triggers)
	t.SpanBytes += other.SpanBytes
	t.DroppedRecordCount += other.DroppedRecordCount
	t.LateMachines = append(t.LateMachines, other.LateMachines...)
}

// CPU holds CPU seconds, or cores, by role.
type CPU struct {
	Agents       float64 `json:"agents"`
	Coordinators float64 `json:"coordinators"`
	Generator    float64 `json:"generator"`
}

// AddScaled returns c + factor * other.
func (c CPU) AddScaled(other CPU, factor float64) CPU {
	return CPU{c.Agents + factor*other.Agents, c.Coordinators + factor*other.Coordinators, c.Generator + factor*other.Generator}
}

// Resources describes what the processes used.
type Resources struct {
	AgentCount int `json:"agent_count"`
	CPUSeconds CPU `json:"cpu_s"`
	// PeakCores is the mean CPU use in the interval of FindPeak.
	PeakCores               CPU   `json:"peak_cores"`
	AgentPeakRSSBytes       int64 `json:"agent_peak_rss_bytes"`
	CoordinatorPeakRSSBytes int64 `json:"coordinator_peak_rss_bytes"`
	// MinHistoryS is the shortest sampled history of a buffer that had wrapped, or the run's length if none wrapped.
	MinHistoryS          float64 `json:"min_history_s"`
	AgentPeakPinnedBytes int64   `json:"agent_peak_pinned_bytes"`
	FinalPinCount        int64   `json:"final_pin_count"`
	CheckS               float64 `json:"check_s"`
}

func (r *Resources) merge(other *Resources) {
	r.AgentCount += other.AgentCount
	r.CPUSeconds = r.CPUSeconds.AddScaled(other.CPUSeconds, 1)
	r.PeakCores = r.PeakCores.AddScaled(other.PeakCores, 1)
	r.AgentPeakRSSBytes = max(r.AgentPeakRSSBytes, other.AgentPeakRSSBytes)
	r.CoordinatorPeakRSSBytes = max(r.CoordinatorPeakRSSBytes, other.CoordinatorPeakRSSBytes)
	r.MinHistoryS = min(r.MinHistoryS, other.MinHistoryS)
	r.AgentPeakPinnedBytes = max(r.AgentPeakPinnedBytes, other.AgentPeakPinnedBytes)
	r.FinalPinCount += other.FinalPinCount
	r.CheckS = max(r.CheckS, other.CheckS)
}

// Deployment describes what a run was measured on.
type Deployment struct {
	ScenarioName     string   `json:"scenario"`
	Overrides        []string `json:"overrides,omitempty"`
	CoordinatorCount int      `json:"coordinator_count"`
	ShardCount       int      `json:"shard_count"`
	ReplicaCount     int      `json:"replica_count"`
	// CoordinatorStorage is tmpfs, disk, or external for coordinators that the simulator did not start.
	CoordinatorStorage string `json:"coordinator_storage"`
	// CoreCount is the sum over the machines that run the simulator.
	CoreCount int     `json:"core_count"`
	NodeCPUs  string  `json:"node_cpus,omitempty"`
	TickMS    float64 `json:"tick_ms"`
}

// RunIdentity is equal on all machines of a run.
type RunIdentity struct {
	Scenario       scenario.Scenario `json:"scenario"`
	EpochUnixNano  int64             `json:"epoch_unix_nano"`
	MachineCount   int               `json:"machine_count"`
	ExternalFaults []Fault           `json:"external_faults"`
}

// Result holds the measurements of some machines of a run.
type Result struct {
	Version        int         `json:"version"`
	Run            RunIdentity `json:"run"`
	MachineIndexes []int       `json:"machine_indexes"`
	Deployment     Deployment  `json:"deployment"`
	// Leaders names the leader of each shard at the start of the run.
	Leaders   []string       `json:"leaders"`
	Traffic   Traffic        `json:"traffic"`
	Resources Resources      `json:"resources"`
	Faults    []Fault        `json:"faults"`
	Outcomes  *Outcomes      `json:"outcomes"`
	Soak      *soak.Analysis `json:"soak,omitempty"`
	// Errors make the run invalid, such as a fault that could not be injected.
	Errors []string `json:"errors"`
}
