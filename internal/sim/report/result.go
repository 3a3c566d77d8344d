// Package report holds the measurements of a run. A Result is the mergeable form that each machine produces, and a
// Report is the final form, with percentiles and rates.
package report

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const (
	resultVersion  = 1
	maxResultBytes = 256 << 20
	// A run is invalid if more than maxLateShare of its spans or triggers are more than lateThreshold late.
	lateThreshold = 100 * time.Millisecond
	maxLateShare  = 0.01
)

// Fault is a fault as it happened.
type Fault struct {
	Action string `json:"action"`
	Target string `json:"target"`
	// Nodes names the coordinators, or with Agent the hosts.
	Nodes []string `json:"nodes"`
	Agent bool     `json:"agent"`
	// StartS and EndS are scenario times. A fault ends when its processes run and are reachable again.
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
}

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

func (l *Lateness) merge(other *Lateness) {
	*l = Lateness{l.Count + other.Count, l.LateCount + other.LateCount, max(l.MaxMS, other.MaxMS)}
}

func (l *Lateness) getLateShare() float64 { return float64(l.LateCount) / float64(max(1, l.Count)) }

// Traffic describes all that the generator submitted.
type Traffic struct {
	Spans     Lateness `json:"spans"`
	Triggers  Lateness `json:"triggers"`
	SpanBytes int64    `json:"span_bytes"`
	// DroppedRecordCount counts what the library or the OTLP exporter could not deliver to an agent.
	DroppedRecordCount int64 `json:"dropped_record_count"`
}

// Merge adds the traffic of other.
func (t *Traffic) Merge(other *Traffic) {
	t.Spans.merge(&other.Spans)
	t.Triggers.merge(&other.Triggers)
	t.SpanBytes += other.SpanBytes
	t.DroppedRecordCount += other.DroppedRecordCount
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
	Traffic        Traffic     `json:"traffic"`
	Resources      Resources   `json:"resources"`
	Faults         []Fault     `json:"faults"`
	Outcomes       *Outcomes   `json:"outcomes"`
	// Errors make the run invalid, such as a fault that could not be injected.
	Errors []string `json:"errors"`
}

// Merge adds the result of other machines of the same run.
func (r *Result) Merge(other *Result) error {
	if !reflect.DeepEqual(r.Run, other.Run) {
		return errors.New("the scenario, start time, machine count or declared faults differ from those of the first result")
	}
	for _, index := range other.MachineIndexes {
		if slices.Contains(r.MachineIndexes, index) {
			return fmt.Errorf("machine %d appears in two results", index)
		}
	}
	r.MachineIndexes = append(r.MachineIndexes, other.MachineIndexes...)
	r.Deployment.CoreCount += other.Deployment.CoreCount
	r.Traffic.Merge(&other.Traffic)
	r.Resources.merge(&other.Resources)
	r.Faults = append(r.Faults, other.Faults...)
	r.Outcomes.Merge(other.Outcomes)
	r.Errors = append(r.Errors, other.Errors...)
	return nil
}

// WriteFile writes the result as gzip-compressed JSON.
func (r *Result) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write result: %w", err)
	}
	r.Version = resultVersion
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close(), file.Close())
}

// ReadResult reads a file that Result.WriteFile wrote.
func ReadResult(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read result: %w", err)
	}
	defer file.Close()
	result, err := decodeResult(file)
	if err != nil {
		return nil, fmt.Errorf("read result %s: %w", path, err)
	}
	return result, nil
}

func decodeResult(compressed io.Reader) (*Result, error) {
	decompressor, err := gzip.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(decompressor, maxResultBytes))
	if err != nil {
		return nil, err
	}
	var result Result
	if err := json.Unmarshal(content, &result); err != nil {
		return nil, err
	}
	if result.Version != resultVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", result.Version, resultVersion)
	}
	expected, actual := NewOutcomes(&result.Run.Scenario, result.Run.ExternalFaults), result.Outcomes
	if actual == nil || len(actual.Windows) != len(expected.Windows) || len(actual.Seconds) != len(expected.Seconds) ||
		!maps.EqualFunc(expected.Triggers, actual.Triggers, func(_, trigger *TriggerOutcomes) bool { return trigger != nil }) {
		return nil, errors.New("the outcomes do not match the scenario")
	}
	expected.Merge(actual)
	result.Outcomes = expected
	return &result, nil
}
