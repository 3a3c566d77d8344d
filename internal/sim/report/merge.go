package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
)

const (
	resultVersion  = 3
	maxResultBytes = 256 << 20
)

// MergeResultFiles merges one or more files that Result.WriteFile wrote.
func MergeResultFiles(paths []string) (*Result, error) {
	var merger Merger
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read result: %w", err)
		}
		if err := merger.AddResult(bytes.NewReader(content)); err != nil {
			return nil, fmt.Errorf("merge %s: %w", path, err)
		}
	}
	return merger.Finish(), nil
}

// Merger merges the results of the machines of a run.
type Merger struct{ merged *Result }

// AddResult adds the output of Result.Encode.
func (m *Merger) AddResult(encoded io.Reader) error {
	result, err := decodeResult(encoded)
	if err == nil && m.merged != nil {
		return m.merged.merge(result)
	}
	m.merged = result
	return err
}

// Finish follows at least one AddResult, and no failed one. The run is invalid unless every machine is present.
func (m *Merger) Finish() *Result {
	merged := m.merged
	if count := len(merged.MachineIndexes); count < merged.Run.MachineCount {
		firstMissing := 0
		for slices.Contains(merged.MachineIndexes, firstMissing) {
			firstMissing++
		}
		merged.Errors = append(merged.Errors, fmt.Sprintf("only %d of %d machines have a result; the first missing is machine %d",
			count, merged.Run.MachineCount, firstMissing))
	}
	return merged
}

// merge adds the result of other machines of the same run.
func (r *Result) merge(other *Result) error {
	if !reflect.DeepEqual(r.Run, other.Run) || len(r.Leaders) != len(other.Leaders) {
		return errors.New("the scenario, start time, machine count, shard count or declared faults differ from those of the first result")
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
	for _, fault := range other.Faults {
		r.mergeFault(fault)
	}
	r.Outcomes.Merge(other.Outcomes)
	r.Errors = append(r.Errors, other.Errors...)
	return nil
}

func (r *Result) mergeFault(added Fault) {
	index := slices.IndexFunc(r.Faults, func(fault Fault) bool { return fault.Occurrence == added.Occurrence })
	if index < 0 {
		r.Faults = append(r.Faults, added)
		return
	}
	fault := &r.Faults[index]
	fault.Nodes, fault.StartS, fault.EndS = append(fault.Nodes, added.Nodes...), min(fault.StartS, added.StartS), max(fault.EndS, added.EndS)
}

// WriteFile writes the output of Encode.
func (r *Result) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write result: %w", err)
	}
	return errors.Join(r.Encode(file), file.Close())
}

// Encode writes the result as gzip-compressed JSON.
func (r *Result) Encode(output io.Writer) error {
	r.Version = resultVersion
	compressor := gzip.NewWriter(output)
	return errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close())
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
	actual := result.Outcomes
	if actual == nil || len(actual.Seconds) != countSeconds(&result.Run.Scenario) {
		return nil, errors.New("the time series does not match the length of the scenario")
	}
	if fleet := result.Run.Scenario.Fleet; fleet.Services < 1 || fleet.Services > fleet.Hosts || !actual.HostLags.hasLength(fleet.Hosts) || result.Run.MachineCount < 1 {
		return nil, errors.New("the hosts do not match the scenario")
	}
	expected := NewOutcomes(&result.Run.Scenario, result.Run.ExternalFaults, len(result.Leaders))
	if len(actual.Windows) != len(expected.Windows) || len(actual.Shards) != len(expected.Shards) ||
		!maps.EqualFunc(expected.Triggers, actual.Triggers, hasEqualSeconds) {
		return nil, errors.New("the outcomes do not match the scenario")
	}
	expected.Merge(actual)
	result.Outcomes = expected
	return &result, nil
}

func hasEqualSeconds(expected, actual *TriggerOutcomes) bool {
	return actual != nil && len(actual.UnaffectedSeconds) == len(expected.UnaffectedSeconds)
}
